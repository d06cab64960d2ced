// A tree's matching nodes in id order, below those that have arrived since the search began.

import { searchEvents } from "../api.js";
import { count, h, put } from "../dom.js";
import { changedLink } from "../links.js";
import { columnHeads } from "../parts/node-row.js";
import { loadInto, thinnedNotice, unknownKindNotices } from "../parts/notices.js";
import { PageSize } from "../request.js";
import { saveButton } from "../save/button.js";
import { NODES } from "../save/formats.js";
import { Arrivals } from "../tree/arrivals.js";
import { TreeHead } from "../tree/head.js";
import { showLookup } from "../tree/lookup.js";
import { ListPlace, MOST_ROWS, PAGE_ROWS } from "../tree/place.js";
import { kindsSearched, nothingFound, resultRow } from "../tree/results.js";

/** A search for rare text in a huge tree asks before it goes on beyond this many short pages. */
const REQUESTS_PER_CLICK = 25;
const SAVED_PER_PAGE = 10_000;

export async function searchView(root, route, signal) {
  const head = new TreeHead(root, route, signal);
  const results = root.appendChild(h("section", { class: "results card" }));
  const key = route.params.get("key");
  if (key !== null) return Promise.all([showLookup(results, route.tree, key, signal), head.describe()]);
  const search = new Search(results, head, route, signal);
  const described = search.describe();
  if (head.isOfAllCrashes) await described;
  search.start(described);
  await described;
}

class Search {
  #rows = h("div", { role: "list" });
  #earlier = h("p", { class: "earlier", hidden: true });
  #footer = h("footer", {});
  #warnings = h("div", { class: "notices" });
  #arrivals;
  #size = new PageSize(SAVED_PER_PAGE);
  #kept;
  #described;
  /** The `nodes` of one snapshot that are listed, how many were `skipped`, their `kinds` and the next `cursor`. */
  #found = null;

  constructor(results, head, route, signal) {
    const { tree, filter, kept } = route;
    Object.assign(this, {
      tree,
      filter,
      head,
      signal,
      place: new ListPlace(results, this.#rows, route, signal),
    });
    this.#kept = kept;
    this.#arrivals = new Arrivals({ search: this.#search, row: this.#row, signal }, kept);
    results.append(columnHeads(), ...this.#arrivals.elements, this.#earlier, this.#rows, this.#footer);
    head.notices.append(this.#warnings);
    const description = "Every node that matches, with its matching events, however few are listed here.";
    const pages = (saving) => this.#allPages(saving);
    head.tools.append(...saveButton({ name: `${tree}-search`, what: NODES, description, pages }, signal));
  }

  async describe() {
    const { kinds } = await this.head.describe();
    this.filter = { ...this.filter, kinds };
  }

  /** What an empty list says depends on the tree, so it waits until that is `described`. */
  start(described) {
    this.#described = described;
    this.#found = this.#kept.found ??= { nodes: [], skipped: 0, kinds: this.filter.kinds, cursor: undefined };
    this.#warnOf(this.#kept.unknown);
    this.#loadUpTo(this.place.rows, this.place);
    this.head.follow({
      poll: () => this.#takeArrivals(),
      isEmpty: () => this.#found.cursor === null && this.#found.nodes.length + this.#arrivals.count === 0,
      describe: () => this.describe(),
    });
  }

  #readPage(filter, { limit = Infinity, ...paging }, signal) {
    return this.#size.fit((size, mostBytes) =>
      searchEvents(this.tree, filter, { ...paging, limit: Math.min(limit, size) }, signal, mostBytes),
    );
  }

  #search = async (paging, kinds) => {
    const page = await this.#readPage({ ...this.filter, kinds }, paging, this.signal);
    this.signal.throwIfAborted();
    this.#warnOf(page.unknown_kinds, page.thinned);
    return page;
  };

  #warnOf(unknown, thinned = this.#kept.thinned) {
    if (JSON.stringify(unknown) === JSON.stringify(this.#kept.unknown) && this.#warnings.firstChild) return;
    Object.assign(this.#kept, { unknown, thinned });
    put(this.#warnings, unknownKindNotices(unknown, this.filter), thinned && thinnedNotice());
  }

  #row = (node) => resultRow(this.tree, node, this.filter, this.signal);

  #showFound() {
    const { nodes, skipped } = this.#found;
    const added = nodes.slice(this.#rows.childElementCount);
    this.#rows.append(...added.map(this.#row));
    if (skipped === 0) return;
    const first = h(
      "a",
      { href: changedLink({ rows: null, top: null, last: null }) },
      "Start from the first",
    );
    put(this.#earlier, `${count(skipped, "earlier node")} not listed. `, first).hidden = false;
  }

  /** Loads `wanted` rows, and goes on to the ids `top` and `last`, as the tree may have gained nodes before them. */
  #loadUpTo(wanted, { top, last } = {}) {
    const found = this.#found;
    const isBefore = (node, id) => /^\d+$/.test(id) && (!node || BigInt(node.id) < BigInt(id));
    const isBeforePlace = (node) => isBefore(node, top) && !this.#arrivals.has(top);
    const missing = () => {
      const [rows, end] = [found.nodes.length, found.nodes.at(-1)];
      if (rows + found.skipped < wanted) return wanted - rows - found.skipped;
      if (isBeforePlace(end)) return Math.min(rows + found.skipped, MOST_ROWS);
      return isBefore(end, last) ? Math.min(rows, MOST_ROWS - rows) : 0;
    };
    return loadInto(this.#footer, "Searching…", async () => {
      // One token divides this list from the arrivals, so no node is in both.
      const until = await this.#arrivals.begin(found.kinds);
      // A kind of crash that came before the token is not among the arrivals, so the list must know of it.
      if (this.head.isOfAllCrashes && found.cursor === undefined) {
        await this.describe();
        found.kinds = this.filter.kinds;
      }
      for (let requests = 0; requests < REQUESTS_PER_CLICK && found.cursor !== null && missing() > 0;) {
        const page = await this.#search({ limit: missing(), cursor: found.cursor, until }, found.kinds);
        found.nodes.push(...page.nodes);
        found.cursor = page.cursor;
        if (found.nodes.length > MOST_ROWS && !this.#rows.firstChild)
          found.skipped += found.nodes.splice(0, found.nodes.filter(isBeforePlace).length - PAGE_ROWS).length;
        if (isBeforePlace(found.nodes.at(-1))) continue;
        requests++;
        this.#showFound();
      }
      this.#showFound();
      if (found.nodes.length === 0) await this.#described;
      this.#showFooter();
      this.place.restore();
    });
  }

  #showFooter() {
    const listed = this.#rows.childElementCount;
    const rows = listed + this.#found.skipped;
    const findMore = async () => {
      await this.#loadUpTo(rows + PAGE_ROWS);
      this.#rows.children[listed]?.querySelector("a").focus({ preventScroll: true });
    };
    const searched = kindsSearched(this.tree, this.filter);
    if (this.#found.cursor !== null)
      put(
        this.#footer,
        `${count(rows, "node")} so far`,
        h("button", { onclick: findMore }, "Find more"),
        searched,
      );
    else if (rows > 0 && this.#arrivals.count === 0)
      put(this.#footer, `${count(rows, "node")}, and no more`, searched);
    else if (rows > 0) put(this.#footer, `${count(rows, "node")} from before`, searched);
    else put(this.#footer, this.#arrivals.count > 0 ? searched : nothingFound(this.tree, this.filter));
  }

  async #takeArrivals() {
    const before = this.#arrivals.count;
    await this.#arrivals.take(this.filter.kinds);
    if (this.#arrivals.count > before && !this.#footer.querySelector(".waiting, .error, button"))
      this.#showFooter();
  }

  async *#allPages(signal) {
    const { filter } = this;
    for (let cursor; cursor !== null;) {
      const page = await this.#readPage(filter, { cursor }, signal);
      cursor = page.cursor;
      yield page.nodes;
    }
  }
}
