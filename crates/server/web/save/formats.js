// Nodes and groups as lines of a file, in the command line's formats.

/** `time` may be a string of digits, which is a number again in the file. */
const jsonLine = (value) => `${JSON.stringify(value).replace(/"time":"(-?\d+)"/g, '"time":$1')}\n`;

/** Text that a spreadsheet would run as a formula gets a leading apostrophe, as does such text behind apostrophes. */
function text(value) {
  const bare = (value ?? "").replace(/^'+/, "");
  const isFormula = /^([\t\r]|[\s\x85]*[=+\-@])/.test(bare) && !/^-[\d.]*$/.test(bare);
  const cell = isFormula ? `'${value}` : (value ?? "");
  return /[",;\t\r\n]/.test(cell) ? `"${cell.replaceAll('"', '""')}"` : cell;
}

const csvLine = (cells) => `${cells.join(",")}\n`;

function nodeLines({ depth, id, key, events }, ...last) {
  const line = ({ kind, time, body, body_base64 }) =>
    csvLine([depth, id, text(key), text(kind), time, text(body), body_base64, ...last]);
  return (events.length > 0 ? events : [{}]).map(line).join("");
}

function groupLine({ kind, body, body_base64, count, shallowest, shallowest_depth, newest, newest_ms }) {
  return csvLine([
    text(kind),
    text(body),
    body_base64,
    count,
    shallowest,
    shallowest_depth,
    newest,
    newest_ms,
  ]);
}

const formats = (header, line) => [
  { name: "CSV", extension: "csv", header: `${header}\n`, line },
  { name: "JSON Lines", extension: "jsonl", header: "", line: jsonLine },
];

const NODE_HEADER = "depth,id,key,kind,time,body,body_base64";

export const PATH = { noun: "node", formats: formats(NODE_HEADER, (node) => nodeLines(node)) };
/** Nodes that are not one path name their parents. A root is its own, since pandas would round a column with a null. */
export const NODES = {
  noun: "node",
  formats: formats(`${NODE_HEADER},parent`, (node) => nodeLines(node, node.parent)).map((format) => ({
    ...format,
    line: (node) => format.line({ ...node, parent: node.parent ?? node.id }),
  })),
};
export const GROUPS = {
  noun: "group",
  formats: formats("kind,body,body_base64,count,shallowest,shallowest_depth,newest,newest_ms", groupLine),
};
