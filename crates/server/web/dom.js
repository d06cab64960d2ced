// Building elements and formatting values. Strings only ever become text nodes, never markup.

/** An element. Attributes named `on...` are listeners; false and null attributes and children are left out. */
export function h(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes = {}, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (present(value)) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...children.flat(Infinity).filter(present));
  return element;
}

/** Replaces an element's children, by the rules of `h`. */
export function put(element, ...children) {
  element.replaceChildren();
  return fill(element, {}, children);
}

const present = (value) => value !== false && value != null;

/** A form whose submission runs `action` and never leaves the page. */
export function form(attributes, action, ...children) {
  const onsubmit = (event) => {
    event.preventDefault();
    action();
  };
  return h("form", { ...attributes, onsubmit }, ...children);
}

export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Copies `text`, and has the button that was pressed say so. */
export async function copy(text, button) {
  // Browsers offer the clipboard only over HTTPS and on localhost.
  if (!navigator.clipboard) {
    const write = (event) => {
      event.clipboardData.setData("text/plain", text);
      event.preventDefault();
    };
    addEventListener("copy", write, { once: true });
    document.execCommand("copy");
  } else {
    await navigator.clipboard.writeText(text);
  }
  button.dataset.label ??= button.textContent;
  button.textContent = "Copied";
  setTimeout(() => (button.textContent = button.dataset.label), 1500);
}

/** Calls `action` once, when `element` first comes into view. */
export function whenSeen(element, action) {
  const observer = new IntersectionObserver((entries) => {
    if (!entries.some((entry) => entry.isIntersecting)) return;
    observer.disconnect();
    action();
  });
  observer.observe(element);
}

export function isInView(element) {
  const { top, bottom } = element.getBoundingClientRect();
  return bottom >= 0 && top <= innerHeight;
}

export const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
export const number = new Intl.NumberFormat("en").format;
export const compact = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 }).format;
export const count = (amount, noun) => `${number(amount)} ${noun}${amount === 1 ? "" : "s"}`;
export const crashes = (amount) => `${number(amount)} ${amount === 1 ? "crash" : "crashes"}`;
export const shortId = (id) => (id.length > 10 ? `…${id.slice(-8)}` : id);

/** Only none and all are 0% and 100%. */
export function percent(share) {
  if (share > 0 && share < 0.01) return "<1%";
  return share > 0.99 && share < 1 ? ">99%" : `${Math.round(100 * share)}%`;
}

export function age(ms) {
  const seconds = Math.max(0, Date.now() - ms) / 1000;
  if (seconds < 60) return "just now";
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ago`;
  return seconds < 2 * 86_400
    ? `${Math.floor(seconds / 3600)} h ago`
    : `${Math.floor(seconds / 86_400)} days ago`;
}

export function byteSize(bytes) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${Number((bytes / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

/** Controls, what is drawn as nothing, and what is drawn as a plain space. */
const HIDDEN = /(?![\t\n \u3000])[\p{Cc}\p{Cf}\p{Z}\p{Default_Ignorable_Code_Point}\u2800]/v;
/** Its joiners and selectors change what is drawn. The look ahead spares other text the long list. */
const EMOJI = /(?=\p{Extended_Pictographic}|.\ufe0f\u20e3)\p{RGI_Emoji}/v;
const EMOJI_OR_HIDDEN = new RegExp(`(${EMOJI.source})|${HIDDEN.source}`, "gv");

/** Spells out the characters that are invisible or that reorder the text around them. CRLF is a line's end. */
export function visibleLines(text) {
  const spelled = (found, emoji) => emoji ?? escapeCode(found.codePointAt(0));
  return text.replaceAll("\r\n", "\n").replace(EMOJI_OR_HIDDEN, spelled);
}

/** The same on one line, for kinds, keys and messages. */
export const visible = (text) =>
  visibleLines(text.replace(/[\t\n]/g, (end) => escapeCode(end.charCodeAt(0))));

export function escapeCode(code) {
  if (code > 0xffff) return `\\u{${code.toString(16)}}`;
  return code > 0xff
    ? `\\u${code.toString(16).padStart(4, "0")}`
    : `\\x${code.toString(16).padStart(2, "0")}`;
}
