// A press and its release are a click only if they meet the same element, so live updates wait between them.

import { pause } from "../dom.js";

let press = null;

addEventListener("pointerdown", ({ button }) => button === 0 && (press ??= Promise.withResolvers()), {
  capture: true,
});
for (const type of ["pointerup", "pointercancel", "pointermove", "contextmenu", "blur"]) {
  const release = (event) => {
    if (type === "pointermove" ? event.buttons : type === "blur" && event.target !== window) return;
    press?.resolve();
    press = null;
  };
  addEventListener(type, release, { capture: true });
}

/** Resolves once no button is down, and its click has been handled. Throws if that has left the view. */
export async function afterClick(signal) {
  while (press) await press.promise.then(() => pause(0));
  signal.throwIfAborted();
}
