// A box for one SQL query, and its answer.

import { askSql, describeTree } from "../api.js";
import { form, h, put } from "../dom.js";
import { advance } from "../links.js";
import { loadInto } from "../parts/notices.js";
import { answerParts } from "../sql/answer.js";
import { draft, forgetEdit, noteEdit, noteRun } from "../sql/drafts.js";
import { showTabs, tabList } from "../tree/tabs.js";

const main = document.getElementById("view");
/** As the user has dragged it. */
let boxHeight = "";

export async function sqlView(root, { tree, params, filter, kept }, signal) {
  let query = params.get("q");
  const box = h("textarea", { id: "sql", rows: 6, spellcheck: "false", "aria-label": "SQL query", required: true });
  [box.value, box.style.height] = [draft(tree, query), boxHeight];
  box.addEventListener("input", () => noteEdit(tree, query, box.value));
  signal.addEventListener("abort", () => (boxHeight = box.style.height));

  let running = new AbortController();
  let results = h("section", { hidden: true });
  const run = (visit) => {
    running.abort();
    running = new AbortController();
    noteRun(tree, query);
    // An earlier run that ends late has only its own element to write to.
    results.replaceWith((results = h("section", { class: "results card sql-results" })));
    return showAnswer(results, tree, query, visit, AbortSignal.any([signal, running.signal]));
  };
  // The view is not built anew, since the box would lose its scroll position and what can be undone.
  const submit = () => {
    forgetEdit(tree, query);
    query = box.value;
    forgetEdit(tree, query);
    run(advance({ q: query }));
  };
  const editor = form(
    { class: "sql-box" },
    submit,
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
  const isImplied = String(filter.kinds) === (params.get("implied") ?? "") || filter.kinds.length === 0;
  const tabs = showTabs(tabList(), { tree, current: "sql", filter, isImplied, follow: params.get("follow") });
  root.append(h("header", { class: "view-head" }, h("h1", {}, tree)), h("div", { class: "tab-row" }, tabs), editor, results);
  await Promise.all([refuseIfAbsent(tree, signal), query !== null && run(kept)]);
}

/** A query says by itself what else is wrong. */
const refuseIfAbsent = (tree, signal) =>
  describeTree(tree, signal).catch((error) => {
    if (error.code === "unknown_tree") throw error;
  });

/** The `visit` keeps the answer and the user's place in it, for the way back. */
function showAnswer(results, tree, query, visit, signal) {
  return loadInto(results, "Running…", async () => {
    visit.answer = await (visit.answer ?? askSql(tree, query, signal));
    signal.throwIfAborted();
    const place = (visit.place ??= {});
    const table = put(results, answerParts(tree, visit.answer, place)).querySelector(".sql-table");
    if (!table) return;
    if ("top" in place) [main.scrollTop, table.scrollLeft] = [place.top, place.left];
    const note = () => Object.assign(place, { top: main.scrollTop, left: table.scrollLeft });
    signal.addEventListener("abort", note);
  });
}
