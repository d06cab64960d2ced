// A tree's matching nodes in id order, below those that have arrived since the search began.

import { searchEvents } from "../api.js";
import { count, h, number, put } from "../dom.js";
import { columnHeads } from "../parts/node-row.js";
import { loadInto, unknownKindNotices } from "../parts/notices.js";
import { saveButton } from "../save/button.js";
import { NODES } from "../save/formats.js";
import { TreeHead } from "../tree/head.js";
import { showLookup } from "../tree/lookup.js";
import { ListPlace, PAGE_ROWS } from "../tree/place.js";
import { kindsSearched, nothingFound, resultRow } from "../tree/results.js";

/** A search for rare text in a huge tree asks before it goes on beyond this many short pages. */
const REQUESTS_PER_CLICK = 25;
/** A follower keeps this many new rows. It skips ahead when more come at once than it may read. */
const MOST_ARRIVALS = 300;
const MOST_READ_AT_ONCE = 3_000;
const SAVED_PER_PAGE = 10_000;

export async function searchView(root, route, signal) {
  const head = new TreeHead(root, route, signal);
  const results = root.appendChild(h("section", { class: "results card" }));
  const key = route.params.get("key");
  if (key !== null) showLookup(results, route.tree, key, signal);
  else new Search(results, head, route, signal);
  await head.describe();
}

class Search {
  #rows = h("div", { role: "list" });
  #arrivals = h("div", { class: "arrivals", role: "list", "aria-label": "New nodes" });
  #arrivalsHead = h("div", { class: "arrivals-head", role: "status", hidden: true });
  #footer = h("footer", {});
  #warnings = h("div", { class: "notices" });
  #ids = new Set();
  #cursor = null;
  /** Where following goes on from. */
  #since = null;
  #arrived = 0;
  #hasSkipped = false;
  #isComplete = false;

  constructor(results, head, { tree, filter, params }, signal) {
    Object.assign(this, { tree, filter, signal, place: new ListPlace(this.#rows, params, signal) });
    results.append(columnHeads(), this.#arrivalsHead, this.#arrivals, this.#rows, this.#footer);
    head.notices.append(this.#warnings);
    const description = "Every node that matches, with its matching events, however few are listed here.";
    const pages = (saving) => this.#allPages(saving);
    head.tools.append(...saveButton({ name: `${tree}-search`, what: NODES, description, pages }, signal));
    this.#loadUpTo(this.place.rows);
    head.follow({
      poll: () => this.#takeArrivals(),
      isEmpty: () => this.#isComplete && this.#ids.size === 0,
    });
  }

  #search(paging, signal = this.signal) {
    return searchEvents(this.tree, this.filter, paging, signal);
  }

  #row = (node) => resultRow(this.tree, node, this.filter, this.signal);

  #loadUpTo(wanted) {
    return loadInto(this.#footer, "Searching…", async () => {
      // Only a last page has a token, so one is taken first. What both then find is shown once.
      this.#since ??= (await this.#search({ since: "now" })).since;
      for (let requests = 0; requests < REQUESTS_PER_CLICK; requests++) {
        const page = await this.#search({
          limit: wanted - this.#rows.childElementCount,
          cursor: this.#cursor,
        });
        put(this.#warnings, unknownKindNotices(page.unknown_kinds, this.filter));
        this.#rows.append(...this.#unseen(page.nodes).map(this.#row));
        this.#cursor = page.cursor;
        if (this.#cursor === null || this.#rows.childElementCount >= wanted) break;
      }
      this.#isComplete = this.#cursor === null;
      this.#showFooter();
      this.place.restore();
    });
  }

  #unseen(nodes) {
    return nodes.filter(({ id }) => !this.#ids.has(id) && this.#ids.add(id));
  }

  #showFooter() {
    const rows = this.#rows.childElementCount;
    const findMore = async () => {
      await this.#loadUpTo(rows + PAGE_ROWS);
      this.#rows.children[rows]?.querySelector("a").focus({ preventScroll: true });
    };
    const searched = kindsSearched(this.tree, this.filter);
    if (this.#cursor !== null)
      put(
        this.#footer,
        `${count(rows, "node")} so far`,
        h("button", { onclick: findMore }, "Find more"),
        searched,
      );
    else if (rows > 0 && this.#arrived === 0)
      put(this.#footer, `${count(rows, "node")}, and no more`, searched);
    else if (rows > 0) put(this.#footer, `${count(rows, "node")} from before`, searched);
    else put(this.#footer, this.#arrived > 0 ? searched : nothingFound(this.tree, this.filter));
  }

  /** The token moves only once all its pages are here, so a failure among them loses nothing. */
  async #takeArrivals() {
    if (this.#since === null) return;
    const nodes = [];
    let page = { cursor: null };
    do {
      page = await this.#search({ since: this.#since, cursor: page.cursor, limit: MOST_READ_AT_ONCE });
      nodes.push(...page.nodes);
    } while (page.cursor !== null && nodes.length < MOST_READ_AT_ONCE);
    this.#since = page.cursor === null ? page.since : (await this.#search({ since: "now" })).since;
    this.#hasSkipped ||= page.cursor !== null;
    const fresh = this.#unseen(nodes);
    if (fresh.length === 0) return;
    this.#arrived += fresh.length;
    for (const { id } of fresh.splice(0, fresh.length - MOST_ARRIVALS)) this.#ids.delete(id);
    this.#arrivals.prepend(...fresh.reverse().map(this.#row));
    for (const row of [...this.#arrivals.children].slice(MOST_ARRIVALS)) {
      this.#ids.delete(row.dataset.id);
      row.remove();
    }
    put(this.#warnings, unknownKindNotices(page.unknown_kinds, this.filter));
    this.#arrivalsHead.hidden = false;
    put(
      this.#arrivalsHead,
      h("strong", {}, `${this.#hasSkipped ? "Over " : ""}${count(this.#arrived, "new node")}`),
      this.#hasSkipped
        ? " More came at once than a list can show, so some were skipped. By message counts them all."
        : this.#arrived > MOST_ARRIVALS &&
            ` The latest ${number(MOST_ARRIVALS)} are listed. Among those that came at once, a higher id counts as later.`,
    );
    if (!this.#footer.querySelector(".waiting, .error, button")) this.#showFooter();
  }

  async *#allPages(signal) {
    for (let cursor; cursor !== null;) {
      const page = await this.#search({ limit: SAVED_PER_PAGE, cursor }, signal);
      cursor = page.cursor;
      yield page.nodes;
    }
  }
}
