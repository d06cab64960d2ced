// Two paths side by side, from the node where they part.

import { commonAncestor, readNode } from "../api.js";
import { count, h, number, put } from "../dom.js";
import { pathLink } from "../links.js";
import { keyBadge, nodeRow } from "../parts/node-row.js";
import { waiting } from "../parts/notices.js";
import { Branches } from "../path/branches.js";
import { addFilters } from "../path/filters.js";
import { PathPane } from "../path/pane.js";

export async function diffView(root, route, signal) {
  const head = h("header", { class: "view-head" }, waiting("Finding where the paths part…"));
  const fork = h("div", { class: "fork card", role: "list", hidden: true });
  const sides = h("div", { class: "sides" });
  root.append(head, fork);
  const filters = addFilters(root, route, signal);
  const branches = new Branches(route, signal);
  root.append(h("div", { class: "with-branches" }, sides, branches.element));

  const showPaths = async (ancestor) => {
    const firstDepth = ancestor.id === null ? 0 : ancestor.depth + 1;
    const title = firstDepth
      ? `The paths part after depth ${number(ancestor.depth)}`
      : "The paths share no node";
    const facts = firstDepth
      ? `${count(firstDepth, "node")} in common, ending with this one`
      : "They have different roots";
    head.replaceChildren(h("h1", {}, title), h("span", { class: "facts" }, facts));
    const shown = route.ids.map((leaf, at) =>
      showSide(sides, route, leaf, branches, { firstDepth, side: "ab"[at] }, signal),
    );
    await Promise.all([...shown, firstDepth && showFork(fork, route, ancestor.id, signal)]);
  };
  await Promise.all([commonAncestor(route.tree, route.ids, signal).then(showPaths), filters]);
}

async function showFork(fork, { tree, ids }, id, signal) {
  const node = await readNode(tree, id, signal);
  fork.append(nodeRow(tree, node, { depthLink: pathLink(tree, ids[0], { at: node.depth }) }));
  fork.hidden = false;
}

async function showSide(sides, route, leaf, branches, part, signal) {
  const facts = h("span", { class: "facts" });
  const link = h("a", { href: pathLink(route.tree, leaf) }, h("code", {}, leaf));
  const pane = new PathPane(route, leaf, branches, signal, part);
  pane.element.prepend(
    h("header", { class: "side-head" }, h("h2", {}, part.side.toUpperCase()), link, facts),
  );
  sides.append(pane.element);
  const { key, depth } = await readNode(route.tree, leaf, signal);
  const ownNodes = `${count(depth + 1 - part.firstDepth, "node")} of its own`;
  put(facts, keyBadge(key), ownNodes);
}
