// Saves all that a view stands for, and not only the rows that it has loaded. The file is whole or absent.

import { count, h, put } from "../dom.js";
import { popoverButton } from "../parts/popover.js";

/** The file is gathered in the browser. */
const MOST_BYTES = 1e9;
const KEEP_FILE_MS = 60_000;

/** `pages(signal)` yields arrays of `what`: nodes or groups, from formats.js. */
export function saveButton({ name, what, description, pages }, leaving) {
  const status = h("p", { role: "status" });
  let saving = new AbortController();
  let running = 0;
  // A save goes on when its view is left, and tells of itself at the foot of the page. So does a failure that is on the
  // screen, since what has caused it may also end the view.
  leaving.addEventListener("abort", () => {
    if (running === 0 && !status.querySelector(".problem")?.checkVisibility()) return;
    const close = () => {
      saving.abort();
      line.remove();
    };
    const dismiss = h("button", { "aria-label": `Close the save of ${name}`, onclick: close }, "×");
    const line = document
      .getElementById("saves")
      .appendChild(h("div", {}, h("code", {}, name), status, dismiss));
  });

  const save = async ({ extension, header, line }) => {
    saving.abort();
    saving = new AbortController();
    const { signal } = saving;
    const parts = [header];
    let [items, bytes] = [0, 0];
    const stop = () => {
      saving.abort();
      put(status, "Stopped. Nothing was saved.");
    };
    const progress = h("span", {}, "Reading… ");
    put(status, progress, h("button", { class: "more", onclick: stop }, "Stop"));
    running++;
    try {
      for await (const page of pages(signal)) {
        parts.push(await stored(page.map(line)));
        signal.throwIfAborted();
        [items, bytes] = [items + page.length, bytes + parts.at(-1).size];
        if (bytes > MOST_BYTES)
          throw new Error("It is over 1 GB. Narrow the filter, or use the command line.");
        put(progress, `${count(items, what.noun)} so far… `);
      }
      signal.throwIfAborted();
      download(new Blob(parts), `${name}.${extension}`);
      put(status, `Saved ${count(items, what.noun)}.`);
    } catch (error) {
      if (signal.aborted) return;
      put(status, h("span", { class: "problem" }, `Nothing was saved. ${error.message}`));
      if (!status.checkVisibility()) button.click();
    } finally {
      running--;
    }
  };
  const choices = what.formats.map((format) => h("button", { onclick: () => save(format) }, format.name));
  const [button, panel] = popoverButton(
    { class: "save" },
    "Save",
    h("p", {}, description),
    h("div", { class: "actions" }, choices),
    status,
  );
  return [button, panel];
}

/** Chromium may silently spoil plain blobs past 500 MB in all. One from a stream is given room, or fails. */
const stored = (lines) => new Response(new Blob(lines).stream()).blob();

function download(blob, name) {
  const href = URL.createObjectURL(blob);
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), KEEP_FILE_MS);
}
