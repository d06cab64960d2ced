// The path from the root to one node, and what was appended after it.

import { readNode } from "../api.js";
import { count, h, put } from "../dom.js";
import { compareButton } from "../parts/compare.js";
import { keyBadge } from "../parts/node-row.js";
import { keepVerdictsFresh, verdicts } from "../parts/verdicts.js";
import { Branches } from "../path/branches.js";
import { addFilters } from "../path/filters.js";
import { PathPane } from "../path/pane.js";
import { parseDepth } from "../path/source.js";

export async function pathView(root, route, signal) {
  const { tree, params } = route;
  const [leaf] = route.ids;
  const facts = h("span", { class: "facts" });
  const title = h("h1", {}, "Path to ", h("code", {}, leaf));
  const after = verdicts(tree, leaf, signal);
  root.append(h("header", { class: "view-head" }, title, facts, compareButton(tree, leaf), after));
  const filters = addFilters(root, route, signal);
  const branches = new Branches(route, signal);
  const pane = new PathPane(route, leaf, branches, signal);
  root.append(h("div", { class: "with-branches" }, pane.element, branches.element));
  const opened = params.get("branches") === "leaf" ? "leaf" : parseDepth(params.get("branches"));
  if (opened !== null) pane.openBranches(opened);

  keepVerdictsFresh(() => true, signal);
  const showFacts = ({ key, depth }) => put(facts, keyBadge(key), count(depth + 1, "node"));
  await Promise.all([readNode(tree, leaf, signal).then(showFacts), filters]);
}
