// Keeps a view up to date with a tree that grows.

import { pause } from "../dom.js";
import { errorNotice } from "./notices.js";

const POLL_EVERY_MS = 500;

/**
 * Runs `poll` again and again while `isWanted()`, until the view is left. A slow poll is followed by as long
 * a rest. An error shows among `notices`, if given, and only one that may pass is outlasted.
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
      rest = Math.max(everyMs, performance.now() - start);
    } catch (error) {
      notice?.remove();
      notice = notices?.appendChild(errorNotice(error, () => (isStopped = false)));
      isStopped = !error.retryable;
      rest = Math.max(everyMs, error.retryAfterMs ?? 0);
    }
  }
}
