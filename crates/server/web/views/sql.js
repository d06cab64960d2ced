// A box for one SQL query, and its answer as a table whose ids link to their paths.

import { askSql } from "../api.js";
import { count, form, h, number, put, visible } from "../dom.js";
import { bugsLink, go, groupsLink, pathLink, sqlLink, treeLink } from "../links.js";
import { emptyState, loadInto, thinnedNotice } from "../parts/notices.js";

const PAGE_ROWS = 200;
const CELL_CHARACTERS = 2_000;
const EXAMPLE = "SELECT kind, count(*) AS events FROM events GROUP BY kind ORDER BY events DESC";

export async function sqlView(root, { tree, params, kept }, signal) {
  const query = params.get("q");
  const box = h("textarea", { id: "sql", rows: 6, spellcheck: "false", "aria-label": "SQL query", required: true });
  box.value = query ?? EXAMPLE;
  const editor = form(
    { class: "sql-box" },
    () => go(sqlLink(tree, { q: box.value })),
    box,
    h(
      "div",
      { class: "sql-help" },
      h("span", { class: "muted" }, "Tables: nodes, events, path_to(ID), under(ID). Windows: OVER path, OVER subtree."),
      h("button", { class: "primary", title: "Ctrl+Enter" }, "Run"),
    ),
  );
  box.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) editor.requestSubmit();
  });
  const results = h("section", { class: "results card sql-results", hidden: query === null });
  root.append(h("header", { class: "view-head" }, h("h1", {}, tree)), tabs(tree), editor, results);
  if (query === null) return;
  await loadInto(results, "Running…", async () => {
    kept.answer ??= await askSql(tree, query, signal);
    put(results, answerParts(tree, kept.answer));
  });
}

function tabs(tree) {
  const others = [
    ["bugs", "Bugs", bugsLink(tree)],
    ["groups", "By message", groupsLink(tree)],
    ["search", "Nodes", treeLink(tree)],
  ];
  const links = others.map(([name, label, href]) => h("a", { id: `tab-${name}`, href }, label));
  const own = h("a", { id: "tab-sql", href: sqlLink(tree), "aria-current": "page" }, "SQL");
  return h("div", { class: "tab-row" }, h("nav", { class: "tabs", "aria-label": "Views of the tree" }, links, own));
}

function answerParts(tree, { columns, rows, thinned, unknown_kinds }) {
  const notices = [thinned && thinnedNotice(), Object.entries(unknown_kinds).map(unknownKindNotice)];
  if (rows.length === 0) return [notices, emptyState("No rows")];
  const [body, footer] = [h("tbody"), h("footer")];
  const showMore = () => {
    const more = rows.slice(body.childElementCount, body.childElementCount + PAGE_ROWS);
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
  return h("td", {}, visible(text.slice(0, CELL_CHARACTERS)), text.length > CELL_CHARACTERS && "…");
}

/** A row's number or rank has this type too, but is small. */
const isId = ({ name, type }, value) =>
  type === "UInt64" && (/(\b|_)(id|parent)\b/.test(name) || BigInt(value) >= 2n ** 32n);

function unknownKindNotice([kind, nearest]) {
  return h(
    "div",
    { class: "notice warning", role: "status" },
    h("strong", {}, `This tree has no event of kind “${visible(kind)}”.`),
    nearest.length > 0 && h("span", {}, `Did you mean ${nearest.map(visible).join(" or ")}?`),
  );
}
