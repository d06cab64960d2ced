// Shows the view that the address names, and builds it anew whenever the address changes.

import { forgetDescriptions } from "./api.js";
import { copy, h, shortId } from "./dom.js";
import { bugsLink, enterRoute, forgetVisits } from "./links.js";
import { showCompareTray } from "./parts/compare.js";
import { emptyState, errorNotice, waiting } from "./parts/notices.js";
import { warnIfDue } from "./tree/due.js";
import { identify, isIdentified, watchIdentity } from "./tree/identity.js";
import { bugsView } from "./views/bugs.js";
import { causesView } from "./views/causes.js";
import { diffView } from "./views/diff.js";
import { groupsView } from "./views/groups.js";
import { pathView } from "./views/path.js";
import { searchView } from "./views/search.js";
import { sqlView } from "./views/sql.js";
import { treesView } from "./views/trees.js";

const VIEWS = {
  trees: treesView,
  bugs: bugsView,
  causes: causesView,
  groups: groupsView,
  search: searchView,
  sql: sqlView,
  path: pathView,
  diff: diffView,
};
const main = document.getElementById("view");
let leaving = new AbortController();

async function show() {
  leaving.abort();
  leaving = new AbortController();
  const { signal } = leaving;
  const route = enterRoute();
  showPlace(route);
  showCompareTray(route.tree);
  try {
    if (route.tree && !isIdentified(route.tree)) {
      main.replaceChildren(waiting("Opening the tree…"));
      await identify(route.tree, signal);
      signal.throwIfAborted();
    }
    await build(route, signal);
  } catch (error) {
    if (signal.aborted) return;
    leaving.abort();
    leaving = new AbortController();
    showError(errorNotice(error, show));
    if (isIdentified(route.tree)) watchIdentity(route.tree, showAnew, leaving.signal);
  }
}

/** The filter box stays, with what is being typed in it. */
function showError(notice) {
  const bar = main.querySelector(".filter-bar");
  if (!bar) return main.replaceChildren(h("div", { class: "view" }, notice));
  while (bar.nextSibling) bar.nextSibling.remove();
  for (const wait of main.querySelectorAll(".waiting")) wait.remove();
  bar.after(notice);
}

function showAnew() {
  forgetVisits();
  forgetDescriptions();
  show();
}

/** A view draws its controls before it first waits. So the one in use has the focus again before the next key. */
async function build(route, signal) {
  if (route.tree) watchIdentity(route.tree, showAnew, signal);
  warnIfDue(route.tree, signal);
  const { id, selectionStart, selectionEnd, selectionDirection } = document.activeElement;
  const root = h("div", { class: `view ${route.view}-view` });
  const built = (VIEWS[route.view] ?? unknownView)(root, route, signal);
  main.replaceChildren(root);
  main.scrollTop = 0;
  const inUse = id === main.id ? null : document.getElementById(id);
  inUse?.focus({ preventScroll: true });
  if (selectionStart != null) inUse?.setSelectionRange(selectionStart, selectionEnd, selectionDirection);
  await built;
  // With no control in use, the arrow keys scroll at once.
  const next = (id !== main.id && document.getElementById(id)) || (root.querySelector(".scroller") ?? main);
  if (!signal.aborted && document.activeElement === document.body) next.focus({ preventScroll: true });
}

function unknownView(root) {
  const trees = h("a", { href: "#/" }, "See all trees");
  root.append(emptyState("No such page", "The link may be cut short. ", trees));
}

function showPlace({ view, tree, ids }) {
  const page = { causes: "Causes", path: "Path", diff: "Diff" }[view];
  const crumbs = [tree && h("a", { href: bugsLink(tree) }, tree), page && h("span", {}, page)];
  document.getElementById("crumbs").replaceChildren(...crumbs.filter(Boolean));
  document.title = [ids.map(shortId).join(" and "), tree, "Rootline"].filter(Boolean).join(" · ");
}

document.getElementById("copy-link").addEventListener("click", ({ target }) => copy(location.href, target));
document.querySelector("#silence button").addEventListener("click", show);

addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target.closest("input, textarea")) return;
  event.preventDefault();
  main.querySelector('[type="search"]')?.select();
});
addEventListener("hashchange", show);
show();
