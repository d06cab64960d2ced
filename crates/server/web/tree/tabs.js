// The links between a tree's lists and its SQL box. Each takes the filter along, also through a view that ignores it.

import { h } from "../dom.js";
import { filterValues } from "../filter.js";
import { bugsLink, groupsLink, sqlLink, treeLink } from "../links.js";

export const tabList = () => h("nav", { class: "tabs", "aria-label": "Views of the tree" });

/** The filter's kinds are `isImplied` if the page has chosen them by itself. */
export function showTabs(list, { tree, current, filter, isImplied, follow }) {
  const values = { ...filterValues(filter), follow };
  // Nodes must name the kinds that By message chose by itself. `implied` has the way back leave them open again.
  const named = { ...values, implied: isImplied ? filter.kinds : null };
  const tabs = [
    ["bugs", "Bugs", bugsLink(tree, { follow })],
    ["groups", "By message", groupsLink(tree, { ...values, kinds: isImplied ? null : filter.kinds })],
    ["search", "Nodes", treeLink(tree, named)],
    ["sql", "SQL", sqlLink(tree, named)],
  ];
  tabs.forEach(([name, label, href], at) => {
    const tab = h("a", { id: `tab-${name}`, "aria-current": name === current && "page" }, label);
    (list.children[at] ?? list.appendChild(tab)).href = href;
  });
  return list;
}
