// A filter: which events a view shows. Its fields have the same names in the address and in the API,
// except for `digest`, which the page applies to the server's answers.

/** What selects events by their place in the tree. A path takes none of it. */
export const SELECTION = ["signature", "under", "preceded_by", "not_preceded_by", "preceded_by_contains", "within"];
const FIELDS = ["kinds", "contains", "regex", "digest", ...SELECTION];

export const splitKinds = (text) => [...new Set((text ?? "").split(",").filter(Boolean))];
export const typedKinds = (text) => splitKinds(text.replace(/\s*,\s*/g, ",").trim());

export function parseFilter(params, { selects }) {
  const names = ["contains", "regex", ...(selects ? ["digest", ...SELECTION] : [])];
  const texts = names.map((name) => [name, params.get(name) ?? ""]);
  return { kinds: splitKinds(params.get("kinds")), ...Object.fromEntries(texts) };
}

/** Every field as a parameter, which is null where it is not set. */
export function filterValues(filter) {
  return Object.fromEntries(FIELDS.map((name) => [name, String(filter[name] ?? "") || null]));
}

export const isFiltered = (filter) => Object.values(filterValues(filter)).some(Boolean);
export const hasText = ({ contains, regex }) => Boolean(contains || regex);
export const hasSelection = (filter) => SELECTION.some((name) => filter[name]);

/** The server takes patterns of up to 4,096 bytes. */
const LONGEST_PATTERN = 4_000;
/** A pattern's end is tried at every place in a body, so on one that repeats itself a long end takes minutes. */
const LONGEST_END = 32;

/** The filter for exactly this event's body. If no pattern has room for it, one for its ends comes with a digest. */
export function bodyFilter(event) {
  const isBinary = event.body_base64 != null;
  const text = isBinary ? atob(event.body_base64) : event.body;
  const hex = (letter) => `\\x${letter.charCodeAt(0).toString(16).padStart(2, "0")}`;
  const escaped = (letter) =>
    letter < " " || (isBinary && letter > "~") ? hex(letter) : letter.replace(/[\\.+*?()|[\]{}^$]/, "\\$&");
  const encoder = new TextEncoder();
  const fitting = (letters, room) => {
    const pieces = letters.map(escaped);
    const end = pieces.findIndex((piece) => (room -= encoder.encode(piece).length) < 0);
    return end < 0 ? pieces : pieces.slice(0, end);
  };
  const anchored = (...pieces) => `${isBinary ? "(?-u)" : ""}^${pieces.flat().join("")}$`;
  const [first, last] = [text.slice(0, LONGEST_PATTERN + 1), text.slice(-LONGEST_PATTERN)].map((end) => [
    ...end,
  ]);
  const whole = fitting(first, LONGEST_PATTERN);
  if (whole.length === first.length) return { contains: "", regex: anchored(whole), digest: "" };
  const [start, end] = [fitting(first, LONGEST_PATTERN / 2), fitting(last.reverse(), LONGEST_END)];
  return { contains: "", regex: anchored(start, "(?s:.*)", end.reverse()), digest: digestOf(event) };
}

/** The events or groups whose body has the filter's digest, if it has one. */
export const withDigest = (events, { digest }) =>
  digest ? events.filter((event) => digestOf(event) === digest) : events;

/** Two 32-bit hashes. The browser's own digests need HTTPS. */
export function digestOf({ body, body_base64 }) {
  const text = body_base64 ?? body;
  const hash = (factor) => {
    let state = text.length;
    for (let at = 0; at < text.length; at++) {
      state = Math.imul(state ^ text.charCodeAt(at), factor);
      state ^= state >>> 15;
    }
    return (state >>> 0).toString(16).padStart(8, "0");
  };
  return hash(0x9e3779b1) + hash(0x85ebca6b);
}
