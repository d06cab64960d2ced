// All trees, each with its size and its kinds.

import { describeTree, listTrees } from "../api.js";
import { count, h, isInView, pause, put, visible } from "../dom.js";
import { bugsLink, treeLink } from "../links.js";
import { byInterest, chipFigure, kindClass, soundsLikeCrash } from "../parts/kinds.js";
import { emptyState, loadInto, waiting } from "../parts/notices.js";
import { keepPolling } from "../parts/polling.js";
import { dueText, treeFacts } from "../parts/tree-facts.js";
import { currentToken } from "../token.js";

/** Describing a tree costs store reads, so a long list is shown a part at a time. */
const PAGE_TREES = 24;
const CHIPS = 6;
const LIST_EVERY_MS = 1_000;
/** A card is read again once half the time since its last change has passed, or this. */
const OLDEST_CARD_MS = 60_000;

export async function treesView(root, _route, signal) {
  root.append(waiting("Listing the trees…"));
  let trees = await listTrees(signal);
  if (trees.length === 0) put(root, noTrees());
  while (trees.length === 0) {
    await pause(LIST_EVERY_MS);
    trees = await listTrees(signal);
  }
  const cards = new Map();
  const cardOf = (tree) => cards.get(tree) ?? cards.set(tree, treeCard(tree, signal)).get(tree);
  const show = (most) => {
    const matching = trees.filter((tree) => tree.includes(name.value.trim().toLowerCase()));
    grid.replaceChildren(...matching.slice(0, most).map((tree) => cardOf(tree).element));
    if (matching.length === 0) grid.append(emptyState("No tree has that name"));
    more.hidden = matching.length <= most;
  };
  const name = h("input", {
    type: "search",
    placeholder: "Filter by name",
    "aria-label": "Filter by name",
    oninput: () => show(PAGE_TREES),
  });
  const more = h("button", { onclick: () => show(grid.childElementCount + PAGE_TREES) }, "Show more");
  const grid = h("div", { class: "tree-cards" });
  const facts = h("span", { class: "facts" }, count(trees.length, "tree"));
  root.replaceChildren(h("header", { class: "view-head" }, h("h1", {}, "Trees"), facts, name), grid, more);
  show(PAGE_TREES);
  const poll = async () => {
    const listed = await listTrees(signal);
    if (String(listed) !== String(trees)) {
      trees = listed;
      for (const tree of cards.keys()) if (!trees.includes(tree)) cards.delete(tree);
      facts.textContent = count(trees.length, "tree");
      show(Math.ceil(grid.childElementCount / PAGE_TREES) * PAGE_TREES);
    }
    await Promise.allSettled([...cards.values()].map((card) => card.refresh()));
  };
  keepPolling({ poll, isWanted: () => !document.hidden, everyMs: LIST_EVERY_MS }, signal);
}

function noTrees() {
  const url = new URL(".", location).href.replace(/\/$/, "");
  const token = currentToken() && "Set ROOTLINE_TOKEN to a token that may append. ";
  const shell = `printf 'key,parent_key,kind,time,body\\nboot,,log,0,started\\nrun-1,boot,crash,5,disk full\\n' > runs.csv
rootline import runs runs.csv --url ${url}`;
  const python = `import rootline

with rootline.Client("${url}").create_tree("runs").writer() as w:
    boot = w.append(None, [("log", "started")])
    w.append(boot, [("crash", "disk full")], key="run-1")`;
  return h(
    "div",
    { class: "first-steps" },
    emptyState("No trees yet", token, "The first shows here as soon as it is created."),
    h("h2", {}, "From a file"),
    h("pre", { class: "card" }, shell),
    h("h2", {}, "From Python"),
    h("pre", { class: "card" }, python),
  );
}

function treeCard(tree, signal) {
  const link = h("a", { href: bugsLink(tree) }, tree);
  const content = h("div");
  const chip = (description, kind) => {
    const { text, title } = chipFigure(description, kind);
    const href = (soundsLikeCrash(kind) ? bugsLink : treeLink)(tree, { kinds: kind });
    const attributes = { class: `chip ${kindClass(kind)}`, href, title };
    return h("a", attributes, h("span", {}, visible(kind)), h("small", {}, text));
  };
  let [shown, changedAt, readAt] = [null, 0, 0];
  const read = async () => {
    const description = await describeTree(tree, signal);
    const now = String([description.nodes, description.bytes, description.state, dueText(description)]);
    readAt = performance.now();
    if (shown === now) return;
    [shown, changedAt] = [now, readAt];
    const kinds = byInterest(Object.entries(description.events_by_kind));
    link.href = (description.meanings.crash.length > 0 ? bugsLink : treeLink)(tree);
    put(
      content,
      h("div", { class: "facts" }, treeFacts(description)),
      h("div", { class: "chips" }, kinds.slice(0, CHIPS).map(([kind]) => chip(description, kind))),
    );
  };
  loadInto(content, "Counting…", read);
  const element = h("article", { class: "tree-card card" }, h("h2", {}, link), content);
  const refresh = async () => {
    const isDue = performance.now() - readAt >= Math.min((readAt - changedAt) / 2, OLDEST_CARD_MS);
    if (shown !== null && isDue && element.isConnected && isInView(element)) await read();
  };
  return { element, refresh };
}
