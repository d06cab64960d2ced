// The latest of the nodes that were committed since a search began.

import { count, h, number, put } from "../dom.js";
import { afterClick } from "../parts/pointer.js";

const MOST_ARRIVALS = 300;
const READ_AT_ONCE = 3_000;

export class Arrivals {
  #head = h("div", { class: "arrivals-head", role: "status", hidden: true });
  #list = h("div", { class: "arrivals", role: "list", "aria-label": "New nodes" });
  elements = [this.#head, this.#list];
  #view;
  #kept;

  /** `view` has `search(paging, kinds)`, `row(node)` and `signal`. `kept` outlasts the view. */
  constructor(view, kept) {
    this.#view = view;
    // `began` and `since` are the first token and the latest. `nodes` has the latest first.
    this.#kept = kept.arrivals ??= { began: null, since: null, kinds: [], nodes: [], count: 0 };
    this.#list.append(...this.#kept.nodes.map(view.row));
    this.#showHead();
  }

  get count() {
    return this.#kept.count;
  }

  has(id) {
    return this.#kept.nodes.some((node) => node.id === id);
  }

  /** Resolves to the token after which nodes count as arrivals. */
  async begin(kinds) {
    if (this.#kept.began === null) {
      const { since } = await this.#view.search({ since: "now" }, kinds);
      Object.assign(this.#kept, { began: since, since, kinds });
    }
    return this.#kept.began;
  }

  /** Takes what is new. Nothing changes until all is read, so a failure loses and repeats nothing. */
  async take(kinds) {
    const kept = this.#kept;
    if (kept.began === null) return;
    try {
      const again = String(kinds.toSorted()) !== String(kept.kinds.toSorted()) ? await this.#readAgain(kinds) : null;
      const fresh = await this.#read(kept.since, kinds);
      // What has come since `again` is listed now, and counted next time.
      const { count, since } = again ?? { count: kept.count + fresh.count, since: fresh.since };
      const all = [...fresh.latest, ...(again?.latest ?? kept.nodes)];
      const nodes = [...Map.groupBy(all, (node) => node.id).values()].map(([first]) => first);
      this.#showRows(nodes.slice(0, MOST_ARRIVALS));
      Object.assign(kept, { count, since, kinds });
    } finally {
      this.#showHead();
    }
  }

  /** A new kind may have come before it was followed: in nodes that were missed, or in those that are counted. */
  async #readAgain(kinds) {
    const kept = this.#kept;
    const [followed, shown] = [new Set(kept.kinds), new Map(kept.nodes.map((node) => [node.id, node]))];
    const again = await this.#read(kept.began, kinds, (node) => {
      if (node.events.length > shown.get(node.id)?.events.length) shown.set(node.id, node);
      return !node.events.some(({ kind }) => followed.has(kind));
    });
    return { ...again, latest: [...again.latest, ...shown.values()] };
  }

  /** The `count` of all that came after the token, the `latest` of those that are wanted, and the next token. */
  async #read(since, kinds, isWanted = () => true) {
    const { search, signal } = this.#view;
    let [page, latest, found] = [{ cursor: null }, [], 0];
    do {
      page = await search({ since, cursor: page.cursor, limit: READ_AT_ONCE }, kinds);
      const { nodes } = page;
      [latest, found] = [[...latest, ...nodes.filter(isWanted)].slice(-MOST_ARRIVALS), found + nodes.length];
      await afterClick(signal);
      if (page.cursor !== null) this.#showHead(` Reading more: ${number(found)} so far…`);
    } while (page.cursor !== null);
    return { count: found, latest: latest.reverse(), since: page.since };
  }

  /** The row of a node that stays is left alone, with its selection and its opened trace. */
  #showRows(nodes) {
    const rows = new Map(this.#kept.nodes.map((node, at) => [node, this.#list.children[at]]));
    const staying = new Set(nodes);
    for (const [node, row] of rows) if (!staying.has(node)) row.remove();
    nodes.forEach((node, at) => {
      if (!rows.has(node)) this.#list.insertBefore(this.#view.row(node), this.#list.children[at] ?? null);
    });
    this.#kept.nodes = nodes;
  }

  #showHead(progress = "") {
    const title = count(this.count, "new node");
    const note =
      progress ||
      (this.count > MOST_ARRIVALS
        ? ` The latest ${MOST_ARRIVALS} are listed. Among those that came at once, a higher id counts as later.`
        : "");
    this.#head.hidden = this.count === 0 && !progress;
    if (this.#head.textContent !== title + note) put(this.#head, h("strong", {}, title), note);
  }
}
