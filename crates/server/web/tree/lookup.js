// The node that a key or an id names, or a list if there are several.

import { findNodes, readNodes } from "../api.js";
import { count, h, put, visible } from "../dom.js";
import { pathLink } from "../links.js";
import { columnHeads } from "../parts/node-row.js";
import { emptyState, loadInto, thinnedNotice } from "../parts/notices.js";
import { resultRow } from "./results.js";

const PAGE_NODES = 50;

export function showLookup(results, tree, key, signal) {
  return loadInto(results, "Looking it up…", async () => {
    const { ids, thinned } = await findNodes(tree, key, signal);
    if (ids.length === 1) return location.replace(pathLink(tree, ids[0]));
    if (ids.length === 0)
      return put(results, thinned && thinnedNotice(), emptyState("No such node", `No node has the id or key “${visible(key)}”.`));
    const rows = h("div", { role: "list" });
    const footer = h("footer", {});
    const showMore = () =>
      loadInto(footer, "Reading the nodes…", async () => {
        const start = rows.childElementCount;
        const nodes = await readNodes(tree, ids.slice(start, start + PAGE_NODES), signal);
        rows.append(...nodes.map((node) => resultRow(tree, node, {}, signal)));
        const more = rows.childElementCount < ids.length && h("button", { onclick: showMore }, "Show more");
        put(footer, `${count(ids.length, "node")} go by “${visible(key)}”`, more);
      });
    put(results, thinned && thinnedNotice(), columnHeads(), rows, footer);
    await showMore();
  });
}
