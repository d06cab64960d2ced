// What the SQL box shows when it is opened. An edit lasts in this browser tab until it is run.

const EXAMPLE = "SELECT kind, count(*) AS events FROM events GROUP BY kind ORDER BY events DESC";

/** `query` is the address's, and null if that has none. */
const editOf = (tree, query) => JSON.stringify(["sql edit", tree, query]);
const lastOf = (tree) => JSON.stringify(["last sql", tree]);

export const draft = (tree, query) =>
  sessionStorage.getItem(editOf(tree, query)) ?? query ?? sessionStorage.getItem(lastOf(tree)) ?? EXAMPLE;

/** An address with no query shows the latest edit of any. */
export function noteEdit(tree, query, text) {
  for (const edited of [query, null]) sessionStorage.setItem(editOf(tree, edited), text);
}

export function forgetEdit(tree, query) {
  for (const edited of [query, null]) sessionStorage.removeItem(editOf(tree, edited));
}

export const noteRun = (tree, query) => sessionStorage.setItem(lastOf(tree), query);
