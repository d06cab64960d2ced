// What the lists of a tree's nodes and groups have in common.

import { lastDescription } from "../api.js";
import { h, visible } from "../dom.js";
import { filterValues, hasSelection, hasText, isFiltered } from "../filter.js";
import { go, pathLink, treeLink } from "../links.js";
import { compareButton } from "../parts/compare.js";
import { isThinned, soundsLikeCrash } from "../parts/kinds.js";
import { nodeRow } from "../parts/node-row.js";
import { emptyState } from "../parts/notices.js";
import { verdicts } from "../parts/verdicts.js";

/** A node that was found. Its path opens with the same text highlighted. */
export function resultRow(tree, node, { contains = "" }, signal) {
  const highlight = contains ? { contains, context: 1 } : {};
  const idLink = pathLink(tree, node.id, highlight);
  const row = nodeRow(tree, node, {
    depthLink: pathLink(tree, node.id, { ...highlight, at: node.depth }),
    idLink,
    found: contains,
    actions: compareButton(tree, node.id),
  });
  if (node.events.some((event) => soundsLikeCrash(event.kind)))
    row.querySelector(".events").append(verdicts(tree, node.id, signal));
  return leadsTo(row, () => idLink);
}

/** A click anywhere in `row` follows `link()`, unless it selects text or has a meaning of its own. */
export function leadsTo(row, link) {
  row.addEventListener("click", (event) => {
    const isOwn = event.composedPath().some((element) => element.matches?.("a, button"));
    if (!isOwn && getSelection().isCollapsed) go(link());
  });
  return row;
}

/** Says that text was sought in some kinds only, and offers the others. */
export function kindsSearched(tree, filter) {
  if (!hasText(filter) || filter.kinds.length === 0) return null;
  const everywhere = treeLink(tree, filterValues({ ...filter, kinds: [] }));
  const kinds = filter.kinds.map(visible).join(", ");
  return h(
    "span",
    {},
    `Only ${kinds} events were searched. `,
    h("a", { href: everywhere }, "Search all kinds"),
  );
}

const isOpen = (tree) => lastDescription(tree)?.state === "open";

export function nothingFound(tree, filter) {
  const { kinds, signature, ...others } = filter;
  const description = lastDescription(tree);
  const thinned = description ? kinds.filter((kind) => isThinned(description, kind)) : [];
  if (thinned.some((kind) => signature || description.meanings.crash.includes(kind)) && !isFiltered(others))
    return removedCrashes(tree);
  const isPartial = thinned.length > 0 || (kinds.length === 0 && Boolean(description?.pruned));
  if (!isFiltered(filter) && !isPartial)
    return isOpen(tree)
      ? emptyState("This tree has no events yet", "They show here as soon as an append is acknowledged.")
      : emptyState("This tree has no events");
  const searched = isPartial
    ? "Only the nodes that a pruning has left were searched. "
    : !hasSelection(filter) && "The whole tree was searched. ";
  const advice = filter.contains
    ? "Text must match exactly, also in upper and lower case."
    : [searched, isOpen(tree) && "A match shows here as soon as it is appended."];
  return emptyState("No event matches", kindsSearched(tree, filter) ?? advice);
}

export const REMOVED_CRASHES = "A pruning has removed the crashes";

export const removedCrashes = (tree) =>
  emptyState(REMOVED_CRASHES, h("a", { href: treeLink(tree) }, "List the nodes that are left"));

/** A crash is told only by its kind's name, so among other events there may be some. */
export function noCrashes(tree, hasEvents) {
  return emptyState(
    hasEvents ? "No kind of event is named like a crash" : "No crashes so far",
    isOpen(tree) && "Events of a kind like crash, panic or error show here as soon as they are appended. ",
    "If runs fail with another kind, choose it above. Or ",
    h("a", { href: treeLink(tree) }, "list the tree's nodes"),
    ".",
  );
}
