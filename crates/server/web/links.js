// The whole state of a view is in the address's fragment, so that any view can be shared.
// docs/guides/web.md lists the addresses. Every link is made here, and takes along what lasts within a tree.

import { parseFilter, splitKinds } from "./filter.js";

const ROUTE =
  /^#\/([a-z0-9][a-z0-9_-]*)(?:\/(groups|bugs|sql)|\/bugs\/([0-9a-f]{16})|\/path\/(\d+)|\/diff\/(\d+)\/(\d+))?\/?$/;
/** Browsers limit how often a page may change its address. */
const NOTE_EVERY_MS = 350;

function splitAddress() {
  const [place, ...query] = location.hash.split("?");
  return [place, new URLSearchParams(query.join("?"))];
}

/** The address that the view on the screen belongs to. The browser's changes a moment before the view does. */
let shown = null;
/** Each gives the parameters that say where the user is in one part of the view. */
let places = [];
let noteTimer = null;

/** What the latest views of this tab's history have read, so that Back shows them as they were left. */
const visits = new Map();
const KEPT_VISITS = 8;

function currentVisit() {
  if (!history.state) history.replaceState({ visit: Math.random() }, "");
  const { visit } = history.state;
  const kept = visits.get(visit) ?? {};
  visits.delete(visit);
  visits.set(visit, kept);
  if (visits.size > KEPT_VISITS) visits.delete(visits.keys().next().value);
  return kept;
}

export const forgetVisits = () => visits.clear();

/** The route for a view that is about to be built. The view may put into `kept` what it needs on the way back. */
export function enterRoute() {
  [shown, places] = [location.hash, []];
  return { ...readRoute(), kept: currentVisit() };
}

function readRoute() {
  const [place, params] = splitAddress();
  const [, tree, list, signature, ...captured] = ROUTE.exec(place) ?? [];
  const ids = captured.filter(Boolean);
  const ofTree = signature ? "causes" : (list ?? ["search", "path", "diff"][ids.length]);
  const view = tree ? ofTree : /^#?\/?$/.test(place) ? "trees" : "unknown";
  const filter = parseFilter(params, { selects: ids.length === 0 });
  return { view, tree, signature, ids, params, filter };
}

/**
 * How the user has set up the list of a tree's bugs. It lasts through all views of that tree, and ends with the tree.
 * The other views have `kinds` of their own, so their addresses carry the list's as `bug_kinds`.
 */
export function bugChoice(ofTree) {
  const { view, tree, params } = readRoute();
  if (tree !== ofTree) return { kinds: [], against: null, hide: null };
  const kinds = splitKinds(params.get(["bugs", "causes"].includes(view) ? "kinds" : "bug_kinds"));
  return { kinds, against: params.get("against"), hide: params.get("hide") };
}

function link(place, values = {}) {
  const given = Object.entries(values).filter(([, value]) => value != null && String(value) !== "");
  const query = new URLSearchParams(given).toString().replaceAll("%2C", ",");
  return query ? `${place}?${query}` : place;
}

function linkWithin(tree, place, values, nameOfKinds = "bug_kinds") {
  const { kinds, ...comparison } = bugChoice(tree);
  return link(`#/${tree}${place}`, { [nameOfKinds]: kinds, ...comparison, ...values });
}

export const bugsLink = (tree, values) => linkWithin(tree, "/bugs", values, "kinds");
export const causesLink = (tree, signature, values) => linkWithin(tree, `/bugs/${signature}`, values, "kinds");
export const treeLink = (tree, values) => linkWithin(tree, "", values);
export const groupsLink = (tree, values) => linkWithin(tree, "/groups", values);
export const sqlLink = (tree, values) => linkWithin(tree, "/sql", values);
export const pathLink = (tree, id, values) => linkWithin(tree, `/path/${id}`, values);
export const diffLink = (tree, a, b, values) => linkWithin(tree, `/diff/${a}/${b}`, values);

/** The current address with some parameters changed. An empty value removes one. */
export function changedLink(values) {
  const [place, params] = splitAddress();
  const hasKinds = "kinds" in values && ["groups", "search"].includes(readRoute().view);
  // Kinds that the user chooses become those of the bugs too. A link's kinds do not, nor does a filter that is cleared.
  const isChoice = hasKinds && values.kinds !== null && String(values.kinds) !== (params.get("kinds") ?? "");
  const replaced = { ...(hasKinds && { implied: null }), ...(isChoice && { bug_kinds: values.kinds }) };
  return link(place, { ...Object.fromEntries(params), ...replaced, ...values });
}

/** Shows an address. Asking for the one that is shown asks the server again. */
export function go(address) {
  if (new URL(address, location).href !== location.href) return void (location.hash = address);
  visits.delete(history.state?.visit);
  dispatchEvent(new HashChangeEvent("hashchange"));
}

/** Adds a changed address to the history without building the view again. Returns what is `kept` for it, which is empty. */
export function advance(values) {
  const address = new URL(changedLink(values), location);
  if (address.hash === location.hash) visits.delete(history.state?.visit);
  else history.pushState(null, "", address);
  shown = location.hash;
  return currentVisit();
}

/** Notes a change in the address without building the view again or adding to the history. */
export function remember(values) {
  const address = new URL(changedLink(values), location);
  if (location.hash !== shown || address.hash === shown) return;
  history.replaceState(history.state, "", address);
  shown = location.hash;
}

/** `place()` is asked where the user is whenever the address may be copied, changed or left. */
export function keepPlace(place, signal) {
  if (!signal.aborted) places.push(place);
}

export function notePlace() {
  if (places.length > 0) remember(Object.assign({}, ...places.map((place) => place())));
}

export function notePlaceSoon() {
  noteTimer ??= setTimeout(() => {
    noteTimer = null;
    notePlace();
  }, NOTE_EVERY_MS);
}

for (const type of ["click", "submit", "change", "blur"])
  addEventListener(type, notePlace, { capture: true });
