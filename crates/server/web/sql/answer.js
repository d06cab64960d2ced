// The answer to a query, as a table whose ids link to their paths.

import { count, h, number, put, visible } from "../dom.js";
import { pathLink } from "../links.js";
import { eventBody } from "../parts/body.js";
import { emptyState, thinnedNotice } from "../parts/notices.js";

const PAGE_ROWS = 200;
const CELL = { characters: 2_000, lines: 20 };
/** A column that is called an id, or a function that picks one of the tree's ids. */
const ID_NAME = /^([\w. ]*[._ ])?(id|parent)$|^(min|max|lag|lead|(first|last|nth)_value)\((\w+\.)?(id|parent)[,)]/;

/** `place.rows` is how many rows are listed. */
export function answerParts(tree, { columns, rows, thinned, unknown_kinds }, place) {
  const notices = [thinned && thinnedNotice(), Object.entries(unknown_kinds).map(unknownKindNotice)];
  if (rows.length === 0) return [notices, emptyState("No rows")];
  const [body, footer] = [h("tbody"), h("footer")];
  const showMore = () => {
    place.rows = Math.max(place.rows ?? 0, body.childElementCount + PAGE_ROWS);
    const more = rows.slice(body.childElementCount, place.rows);
    body.append(...more.map((row) => h("tr", {}, columns.map((column, at) => cell(tree, column, row[at])))));
    const shown = body.childElementCount;
    if (shown === rows.length) put(footer, count(shown, "row"));
    else put(footer, `${number(shown)} of ${count(rows.length, "row")}`, h("button", { onclick: showMore }, "Show more"));
  };
  showMore();
  const heading = h("tr", {}, columns.map(({ name, type }) => h("th", { title: type }, visible(name))));
  return [notices, h("div", { class: "sql-table", tabindex: 0 }, h("table", {}, h("thead", {}, heading), body)), footer];
}

function cell(tree, column, value) {
  if (value === null) return h("td", { class: "muted" }, "null");
  if (isId(column, value)) return h("td", {}, h("a", { href: pathLink(tree, value) }, value));
  const text = typeof value === "object" ? JSON.stringify(value) : String(value);
  return h("td", {}, text.length > CELL.characters ? eventBody({ body: text }, { size: CELL }) : visible(text));
}

/** A row's number or rank has this type too, but is small. */
const isId = ({ name, type }, value) =>
  type === "UInt64" && (ID_NAME.test(name) || BigInt(value) >= 2n ** 32n);

function unknownKindNotice([kind, nearest]) {
  return h(
    "div",
    { class: "notice warning", role: "status" },
    h("strong", {}, `This tree has no event of kind “${visible(kind)}”.`),
    nearest.length > 0 && h("span", {}, `Did you mean ${nearest.map(visible).join(" or ")}?`),
  );
}
