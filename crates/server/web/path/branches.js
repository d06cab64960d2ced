// The children of one node of a path: what each did first, and how the runs below it ended.

import { countEvents, describeTree, readChildren, readNode, readPath } from "../api.js";
import { count, h, number, put, visible, whenSeen } from "../dom.js";
import { diffLink, groupsLink, pathLink, remember } from "../links.js";
import { kindClass, outcomeKinds } from "../parts/kinds.js";
import { loadInto, thinnedNotice } from "../parts/notices.js";
import { nodeRow } from "../parts/node-row.js";

const PAGE_CHILDREN = 25;

export class Branches {
  element = h("aside", { class: "branches card", "aria-label": "Branches", hidden: true });
  #route;
  #signal;
  #closed = () => {};

  constructor(route, signal) {
    [this.#route, this.#signal] = [route, signal];
    this.element.addEventListener("keydown", ({ key }) => key === "Escape" && this.close());
  }

  /** Opens the node at `depth`, or "leaf", on the path to `leaf`. `closed` is told when the user is done. */
  open(leaf, depth, closed) {
    const { tree, view } = this.#route;
    this.#closed = closed;
    if (view === "path") remember({ branches: depth });
    const title = h(
      "h2",
      {},
      depth === "leaf" ? "Children of the leaf" : `Branches at depth ${number(depth)}`,
    );
    const close = h("button", { "aria-label": "Close the branches", onclick: () => this.close() }, "×");
    const content = h("div", { class: "branch-list" });
    put(this.element, h("header", {}, title, close), content).hidden = false;
    loadInto(content, "Reading the branches…", async () => {
      const [description, [node, next]] = await Promise.all([
        describeTree(tree, this.#signal),
        depth === "leaf"
          ? readNode(tree, leaf, this.#signal).then((node) => [node])
          : readPath(tree, leaf, {}, { from_depth: depth, to_depth: depth + 1 }, this.#signal).then(
              ({ nodes }) => nodes,
            ),
      ]);
      if (!node) return put(content, h("footer", {}, "The path ends before this depth."));
      this.#list(content, { leaf, node, next, kinds: outcomeKinds(description, this.#route.params) });
    });
  }

  close() {
    if (this.element.hidden) return;
    put(this.element).hidden = true;
    remember({ branches: null });
    this.#closed();
  }

  #list(content, fork) {
    const rows = h("div", { role: "list" }, fork.next && this.#branch(fork.next, fork));
    const footer = h("footer");
    const load = (cursor) =>
      loadInto(footer, "Reading the branches…", async () => {
        const page = await readChildren(
          this.#route.tree,
          fork.node.id,
          { limit: PAGE_CHILDREN, cursor },
          this.#signal,
        );
        const others = page.nodes.filter((child) => child.id !== fork.next?.id);
        rows.append(...others.map((child) => this.#branch(child, fork)));
        const branches = rows.childElementCount;
        if (page.cursor !== null) put(footer, h("button", { onclick: () => load(page.cursor) }, "Show more"));
        else if (page.thinned) put(footer, thinnedNotice());
        else if (branches === 0) put(footer, "Nothing was appended after this node.");
        else if (branches === 1 && fork.next) put(footer, "The path does not fork here.");
        else put(footer, branches === 1 ? "1 child" : `${number(branches)} children`);
      });
    put(content, rows, footer);
    load(null);
  }

  #branch(child, { leaf, next, kinds }) {
    const { tree } = this.#route;
    const isOnPath = child.id === next?.id;
    const link = pathLink(tree, child.id, { branches: "leaf" });
    const row = nodeRow(tree, child, { depthLink: link, idLink: link });
    const ends = h("div", { class: "ends" });
    const end = ({ kind, count: events, shallowest }) =>
      h(
        "span",
        { class: `end ${kindClass(kind)}` },
        h(
          "a",
          { href: pathLink(tree, shallowest), title: "Open the shallowest" },
          `${number(events)} ${visible(kind)}`,
        ),
        !isOnPath &&
          next &&
          h(
            "a",
            { href: diffLink(tree, leaf, shallowest), title: "Compare the shallowest with this path" },
            "diff",
          ),
      );
    const showEnds = async () => {
      const filter = { kinds: [...kinds.crash, ...kinds.pass], under: child.id };
      const { groups } = await countEvents(tree, filter, {}, this.#signal);
      const crashes = groups.filter(({ kind }) => kinds.crash.includes(kind));
      const messages = groupsLink(tree, { kinds: kinds.crash, under: child.id });
      put(
        ends,
        groups.map(end),
        crashes.some((group) => group.count > 1) && h("a", { href: messages }, "by message"),
      );
    };
    if (kinds.crash.length + kinds.pass.length > 0)
      whenSeen(ends, () => loadInto(ends, "Counting…", showEnds));
    row.append(ends);
    row.classList.toggle("on-path", isOnPath);
    if (isOnPath) row.querySelector(".names").prepend(h("strong", {}, "this path"));
    return row;
  }
}

/** The button of a row that opens its branches. `leaving` counts the outcomes in those that leave the path. */
export function branchesButton(leaving, onclick) {
  const ends = leaving && [
    leaving.crash > 0 && h("span", { class: "hue-crash" }, `✕${number(leaving.crash)}`),
    leaving.pass > 0 && h("span", { class: "hue-pass" }, `✓${number(leaving.pass)}`),
  ];
  const label = leaving
    ? `Other branches, with ${count(leaving.crash + leaving.pass, "run")}: ${number(leaving.crash)} crashing`
    : "Branches";
  const attributes = {
    class: leaving ? "forks known" : "forks",
    title: label,
    "aria-label": label,
    tabindex: -1,
    onclick,
  };
  return h("button", attributes, ends);
}
