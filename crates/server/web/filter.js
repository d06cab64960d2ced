// A filter: which events a view shows. Its fields have the same names in the address and in the API.

/** What selects events by their place in the tree. A path takes none of it. */
export const SELECTION = ["under", "preceded_by", "not_preceded_by", "preceded_by_contains", "within"];
const FIELDS = ["kinds", "contains", "regex", ...SELECTION];

export const splitKinds = (text) => [...new Set((text ?? "").split(",").filter(Boolean))];
export const typedKinds = (text) => splitKinds(text.replace(/\s*,\s*/g, ",").trim());

export function parseFilter(params, { selects }) {
  const names = ["contains", "regex", ...(selects ? SELECTION : [])];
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

/** A pattern for exactly this event's body, or for its start if the whole is too long. */
export function bodyPattern({ body, body_base64 }) {
  const hex = (letter) => `\\x${letter.charCodeAt(0).toString(16).padStart(2, "0")}`;
  const isBinary = body_base64 != null;
  const encoder = new TextEncoder();
  let pattern = isBinary ? "(?-u)^" : "^";
  let bytes = pattern.length;
  for (const letter of isBinary ? atob(body_base64) : body) {
    const needsCode = letter < " " || (isBinary && letter > "~");
    const piece = needsCode ? hex(letter) : letter.replace(/[\\.+*?()|[\]{}^$]/, "\\$&");
    bytes += encoder.encode(piece).length;
    if (bytes > LONGEST_PATTERN) return { pattern, isExact: false };
    pattern += piece;
  }
  return { pattern: `${pattern}$`, isExact: true };
}
