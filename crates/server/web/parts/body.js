// An event's body. A long one is shown in part until it is asked for, but is always copied whole.

import { copy, count, escapeCode, h, put, visibleLines } from "../dom.js";

export const SHORT = { characters: 600, lines: 6 };
/** For what the user came to read, such as the trace of the crash that a path ends in. */
export const LONG = { characters: 30_000, lines: 400 };
const BEFORE_MATCH = 100;
const MOST_HIGHLIGHTS = 1_000;

/** For each body that is cut, what shows it whole. */
const expanders = new WeakMap();

/** `found` is the text to highlight. A cut body shows the part around its first match. */
export function eventBody({ body, body_base64 }, { found = "", size = SHORT } = {}) {
  const isBinary = body_base64 != null;
  const text = isBinary
    ? atob(body_base64).replace(/[^ -~\t\r\n]/g, (byte) => escapeCode(byte.charCodeAt(0)))
    : body;
  const [start, end] = excerpt(text, found, size);
  const isCut = end - start < text.length;
  const gap = () => h("span", { class: "gap" }, "…");
  const shown = h(
    "span",
    { class: isBinary ? "body binary" : "body" },
    start > 0 && gap(),
    highlighted(text.slice(start, end), found),
    end < text.length && gap(),
  );
  const expand = () => {
    put(shown, highlighted(text, found));
    if (more === document.activeElement) more.nextSibling.focus({ preventScroll: true });
    more.remove();
  };
  const more =
    isCut && h("button", { class: "more", onclick: expand }, `all ${count(text.length, "character")}`);
  if (isCut) expanders.set(shown, expand);
  const onclick = ({ target }) => copy(text, target);
  const isLong = isCut || text.length > SHORT.characters || text.trimEnd().includes("\n");
  return [
    shown,
    isLong && h("span", { class: "body-actions" }, more, h("button", { class: "more", onclick }, "Copy")),
  ];
}

function excerpt(text, found, { characters, lines }) {
  const endFrom = (start) => {
    const kept = text.slice(start, start + characters).split("\n", lines);
    const end = start + kept.join("\n").replace(/[\r\ud800-\udbff]$/, "").length;
    return /^\s{0,2}$/.test(text.slice(end, end + 3)) ? text.length : end;
  };
  const match = text.indexOf(found);
  if (match + found.length <= endFrom(0)) return [0, endFrom(0)];
  const start = Math.max(0, match - BEFORE_MATCH, text.lastIndexOf("\n", match - 1) + 1);
  return [start, endFrom(start)];
}

function highlighted(text, found) {
  const pieces = found ? text.split(found) : [text];
  if (pieces.length > MOST_HIGHLIGHTS) pieces.push(pieces.splice(MOST_HIGHLIGHTS).join(found));
  return pieces.map((piece, at) => [at > 0 && h("mark", {}, visibleLines(found)), visibleLines(piece)]);
}

// A selection that takes in a gap is widened to the whole body before the browser copies it.
addEventListener("copy", () => {
  const selection = getSelection();
  if (selection.isCollapsed) return;
  const range = selection.getRangeAt(0).cloneRange();
  const gaps = [...document.querySelectorAll(".body > .gap")].filter((gap) => range.intersectsNode(gap));
  if (gaps.length === 0) return;
  for (const body of new Set(gaps.map((gap) => gap.parentNode))) {
    const [startsHere, endsHere] = [range.startContainer, range.endContainer].map((end) =>
      body.contains(end),
    );
    expanders.get(body)();
    if (startsHere) range.setStart(body, 0);
    if (endsHere) range.setEnd(body, body.childNodes.length);
  }
  selection.removeAllRanges();
  selection.addRange(range);
});
