// The combinations of earlier faults that predict one bug.

import { describeTree, listBugs, readCauses } from "../api.js";
import { badges, bugText } from "../bugs/bug-row.js";
import { causeCard, causeClass } from "../bugs/cause-card.js";
import { count, crashes, h, number, put, visible } from "../dom.js";
import { splitKinds } from "../filter.js";
import { bugsLink, changedLink, go, pathLink, treeLink } from "../links.js";
import { ALL_CRASHES, bugKinds, byInterest, kindClass, soundsLikePass, spelledOut } from "../parts/kinds.js";
import { emptyState, loadInto, sameCommand, unknownKindNotices, waiting } from "../parts/notices.js";

const CHIPS = 12;

export async function causesView(root, { tree, signature, filter, params }, signal) {
  root.append(waiting("Opening the bug…"));
  const description = await describeTree(tree, signal);
  const named = bugKinds(description, filter.kinds);
  const kinds = spelledOut(description, named);
  const { pruned, meanings } = description;
  const faults = meanings.fault.includes("fault") ? ["fault"] : meanings.fault;
  // A pruned tree has stored the causes only among `fault`, and against no other tree.
  const isChosen = params.has("of") && !pruned;
  const of = (isChosen ? splitKinds(params.get("of")) : faults).filter((kind) => !filter.kinds.includes(kind));
  const isGuessed = !isChosen && !of.includes("fault");
  const query = { kinds: named, of: isGuessed ? ["@fault"] : of, against: params.get("against") };
  const { bugs } = await listBugs(tree, query, signal);
  const bug = bugs.find((bug) => bug.signature === signature && bug.count > 0);
  if (!bug) return put(root, emptyState("No such bug", h("a", { href: bugsLink(tree) }, "See this tree's bugs")));

  const results = h("div", { class: "causes" });
  const shortest = { crash: filter.kinds };
  put(root, head(tree, bug, kinds, shortest), pruned ? storedNotice(of) : kindChoice(description, { kinds, of }), results);
  if (of.length === 0)
    return put(results, emptyState("No kind of event is named like a fault", "Choose the kinds that may cause it."));
  if (isGuessed || String(named) === ALL_CRASHES) {
    const options = `--kinds ${String(named) || "crash"} --of ${query.of}`;
    results.before(sameCommand([...kinds, ...of], `rootline causes ${tree} ${signature} ${visible(options)}`));
  }
  loadInto(results, "Comparing its crashes with the other runs…", async () => {
    const found = await readCauses(tree, signature, pruned ? { ...query, against: null } : query, signal);
    const pathTo = ({ example, example_events }) => {
      const cause = example_events.map((event) => event.depth);
      return pathLink(tree, example, { ...shortest, kinds: [...of, ...kinds], cause, at: cause[0] });
    };
    const ofShortest = found.causes.find((cause) => cause.example && cause.example_depth === bug.shallowest_depth);
    if (ofShortest) root.querySelector("#shortest").href = pathTo(ofShortest);
    const cards = found.causes.map((cause, at) => causeCard(cause, at, found.sampled, pathTo));
    put(results, unknownKindNotices(found.unknown_kinds, { of }), cards.length > 0 ? [shares(found), cards] : noCause(found));
  });
}

function head(tree, bug, kinds, shortest) {
  const facts = [
    h("a", { href: treeLink(tree, { kinds, signature: bug.signature }) }, crashes(bug.count)),
    bug.shallowest &&
      h(
        "a",
        { id: "shortest", href: pathLink(tree, bug.shallowest, shortest) },
        `the shortest has ${count(bug.shallowest_depth, "step")}`,
      ),
    h("code", { title: "Its signature" }, bug.signature),
  ];
  return h(
    "header",
    { class: "bug-head" },
    h("h1", {}, bugText(bug)),
    h("div", { class: "facts" }, facts, badges(bug)),
  );
}

const storedNotice = (of) =>
  of.includes("fault") &&
  h("p", { class: "muted" }, "These causes were found before the tree was pruned, among its events of the kind fault.");

function kindChoice({ events_by_kind }, { kinds, of }) {
  const others = byInterest(Object.entries(events_by_kind)).map(([kind]) => kind);
  const offered = others.filter((kind) => !kinds.includes(kind) && !soundsLikePass(kind)).slice(0, CHIPS);
  const chip = (kind) => {
    const chosen = of.includes(kind) ? of.filter((name) => name !== kind) : [...of, kind];
    const attributes = {
      id: `chip-${encodeURIComponent(kind)}`,
      class: `chip ${kindClass(kind)}`,
      "aria-pressed": String(of.includes(kind)),
      onclick: () => go(changedLink({ of: chosen })),
    };
    return h("button", attributes, h("span", {}, visible(kind)));
  };
  const chips = [...new Set([...offered, ...of])].map(chip);
  return h("div", { class: "chips" }, h("span", { class: "muted" }, "Causes are sought among"), chips);
}

/** One bar for all the sampled crashes, divided among their causes. */
function shares({ causes, unexplained, sampled, total }) {
  const part = (name, amount, hue) => {
    const element = h("span", { class: hue, title: `${name}: ${crashes(amount)}` }, name);
    element.style.flexGrow = amount;
    return amount > 0 && element;
  };
  const parts = causes.map((cause, at) => part(`Cause ${at + 1}`, cause.crashes, causeClass(at)));
  const examined = sampled < total ? `a sample of ${crashes(sampled)}` : crashes(sampled);
  return h(
    "figure",
    { class: "shares" },
    h("div", {}, parts, part("Unexplained", unexplained, "hue-log")),
    h("figcaption", {}, `Of ${examined}, ${number(unexplained)} unexplained. A cause is an association, and no proof.`),
  );
}

function noCause({ sampled }) {
  return emptyState(
    "The data shows no cause",
    `No faults come before its ${crashes(sampled)} more often than chance allows. `,
    "Crashes that fork from one run count as one, so more runs may show a cause.",
  );
}
