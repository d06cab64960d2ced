// A tree may be dropped, and another created under its name. What a view shows is of one of them only.

import { readIncarnation } from "../api.js";
import { keepPolling } from "../parts/polling.js";

const CHECK_EVERY_MS = 2_000;

/** The incarnation that each name had last, which is null if it had no tree. */
const known = new Map();

/** A tree must be identified before anything else is read of it, or a change in between would be missed. */
export const isIdentified = (tree) => known.has(tree);

export async function identify(tree, signal) {
  known.set(tree, await readIncarnation(tree, signal));
}

/** Calls `changed` when the name gains or loses its tree, or has another. */
export function watchIdentity(tree, changed, signal) {
  const poll = async () => {
    const before = known.get(tree);
    await identify(tree, signal);
    if (known.get(tree) !== before) changed();
  };
  keepPolling({ poll, isWanted: () => !document.hidden, everyMs: CHECK_EVERY_MS }, signal);
}
