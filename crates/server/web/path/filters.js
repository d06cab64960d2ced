// The filter bar of a path or a diff, with its warnings about kinds that the tree has never seen.

import { describeTree, unknownKinds } from "../api.js";
import { h } from "../dom.js";
import { hasText } from "../filter.js";
import { changedLink, go } from "../links.js";
import { filterBar } from "../parts/filter-bar.js";
import { unknownKindNotices } from "../parts/notices.js";

/** Adds the bar to `root` at once, and resolves when it is complete. */
export async function addFilters(root, route, signal) {
  const { tree, filter, params } = route;
  const inContext = params.has("context");
  const context = h(
    "button",
    {
      id: "context",
      title: "Also show the events that do not hold the text",
      "aria-pressed": String(inContext),
      onclick: () => go(changedLink({ context: inContext ? null : 1 })),
    },
    "In context",
  );
  const options = hasText(filter) ? { extras: context } : { resets: { context: null } };
  const bar = filterBar(route, { ...options, leavesOnEnter: true });
  root.append(bar.element);
  const [description, unknown] = await Promise.all([
    describeTree(tree, signal),
    filter.kinds.length > 0 ? unknownKinds(tree, filter.kinds, signal) : {},
  ]);
  bar.showKinds(description);
  bar.element.after(...unknownKindNotices(unknown, filter));
}
