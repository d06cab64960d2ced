// Warns above every view of a tree that its policy is about to prune or drop it.

import { describeTree } from "../api.js";
import { keepPolling } from "../parts/polling.js";
import { dueText } from "../parts/tree-facts.js";

const CHECK_EVERY_MS = 10_000;
const notice = document.getElementById("due");

/** `tree` is undefined in a view of no tree. */
export function warnIfDue(tree, signal) {
  if (notice.dataset.tree !== tree) notice.hidden = true;
  if (!tree) return;
  const check = async (signal) => {
    const due = dueText(await describeTree(tree, signal));
    signal.throwIfAborted();
    const text = `${tree} is ${due}.`;
    if (due && notice.firstElementChild.textContent !== text) notice.firstElementChild.textContent = text;
    Object.assign(notice, { hidden: !due }).dataset.tree = tree;
  };
  // The view says what is wrong with a tree that cannot be described.
  check(signal).catch(() => signal.aborted || (notice.hidden = true));
  // With a signal of its own, no view takes an answer that is on its way for a fresh one.
  const own = AbortSignal.any([signal]);
  keepPolling({ poll: () => check(own), isWanted: () => !document.hidden, everyMs: CHECK_EVERY_MS }, signal);
}
