// Shows the view that the address names, and builds it anew whenever the address changes.

import { copy, h, shortId } from "./dom.js";
import { enterRoute, groupsLink } from "./links.js";
import { showCompareTray } from "./parts/compare.js";
import { emptyState, errorNotice } from "./parts/notices.js";
import { diffView } from "./views/diff.js";
import { groupsView } from "./views/groups.js";
import { pathView } from "./views/path.js";
import { searchView } from "./views/search.js";
import { treesView } from "./views/trees.js";

const VIEWS = { trees: treesView, groups: groupsView, search: searchView, path: pathView, diff: diffView };
const main = document.getElementById("view");
let leaving = new AbortController();

async function show() {
  leaving.abort();
  leaving = new AbortController();
  const { signal } = leaving;
  const route = enterRoute();
  const focused = document.activeElement?.id;
  showPlace(route);
  showCompareTray(route.tree);
  const root = h("div", { class: `view ${route.view}-view` });
  main.replaceChildren(root);
  main.scrollTop = 0;
  if (!VIEWS[route.view]) {
    root.append(
      emptyState("No such page", "The link may be cut short. ", h("a", { href: "#/" }, "See all trees")),
    );
    return;
  }
  try {
    await VIEWS[route.view](root, route, signal);
    // The control that was in use keeps the focus; otherwise the arrow keys scroll at once.
    const next = document.getElementById(focused) ?? root.querySelector(".scroller") ?? main;
    if (!signal.aborted && document.activeElement === document.body) next?.focus({ preventScroll: true });
  } catch (error) {
    if (signal.aborted) return;
    leaving.abort();
    root.replaceChildren(errorNotice(error, show));
  }
}

function showPlace({ view, tree, ids }) {
  const page = { path: "Path", diff: "Diff" }[view];
  const crumbs = [tree && h("a", { href: groupsLink(tree) }, tree), page && h("span", {}, page)];
  document.getElementById("crumbs").replaceChildren(...crumbs.filter(Boolean));
  document.title = [ids.map(shortId).join(" and "), tree, "Rootline"].filter(Boolean).join(" · ");
}

document.getElementById("copy-link").addEventListener("click", ({ target }) => copy(location.href, target));
document.querySelector("#silence button").addEventListener("click", show);

addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target.closest("input")) return;
  event.preventDefault();
  main.querySelector('[type="search"]')?.select();
});
addEventListener("hashchange", show);
show();
