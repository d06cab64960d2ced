// Keeps a view up to date with a tree that grows.

import { pause } from "../dom.js";
import { errorNotice } from "./notices.js";

const POLL_EVERY_MS = 500;
/** A poll may have been slow only because its node was frozen. */
const LONGEST_REST_MS = 3_000;

/**
 * Runs `poll` again and again while `isWanted()`, until the view is left. A slow poll is followed by a longer
 * rest. An error shows among `notices`, if given, and then only one that may pass is outlasted.
 */
export async function keepPolling({ poll, isWanted, notices, everyMs = POLL_EVERY_MS }, signal) {
  let notice = null;
  let isStopped = false;
  for (let rest = everyMs; ;) {
    await pause(rest);
    if (signal.aborted) return;
    if (isStopped) continue;
    const start = performance.now();
    try {
      if (isWanted()) await poll();
      notice?.remove();
      rest = Math.max(everyMs, Math.min(performance.now() - start, LONGEST_REST_MS));
    } catch (error) {
      if (signal.aborted) return;
      notice?.remove();
      notice = notices?.appendChild(errorNotice(error, () => (isStopped = false)));
      // Without a notice nobody could start it again. Only a token that was refused must not be asked for anew.
      isStopped = notices ? !error.retryable : ["unauthorized", "forbidden"].includes(error.code);
      rest = Math.max(everyMs, error.retryAfterMs ?? 0);
    }
  }
}
