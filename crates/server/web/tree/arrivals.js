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

  /** `view` has `search(paging, kinds)`, `row(node)`, `isListed(id)` and `signal`. `kept` outlasts the view. */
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

  async begin(kinds) {
    if (this.#kept.began !== null) return;
    const { since } = await this.#view.search({ since: "now" }, kinds);
    Object.assign(this.#kept, { began: since, since, kinds });
  }

  /** Takes what is new. Kinds that were not followed so far are sought from the beginning. */
  async take(kinds) {
    const kept = this.#kept;
    if (kept.began === null) return;
    await this.#read(kept.since, kept.kinds, ({ since }) => (kept.since = since));
    const added = kinds.filter((kind) => !kept.kinds.includes(kind));
    if (added.length > 0) await this.#read(kept.began, added, () => (kept.kinds = kinds));
  }

  /** Nothing counts until all pages are here, so a failure among them loses and repeats nothing. */
  async #read(since, kinds, done) {
    const { search, row, isListed, signal } = this.#view;
    const shown = new Set(this.#kept.nodes.map(({ id }) => id));
    let [page, latest, found] = [{ cursor: null }, [], 0];
    try {
      do {
        page = await search({ since, cursor: page.cursor, limit: READ_AT_ONCE }, kinds);
        const fresh = page.nodes.filter(({ id }) => !shown.has(id) && !isListed(id));
        [latest, found] = [[...latest, ...fresh].slice(-MOST_ARRIVALS), found + fresh.length];
        await afterClick(signal);
        if (page.cursor !== null) this.#showHead(` Reading more: ${number(found)} so far…`);
      } while (page.cursor !== null);
      done(page);
      this.#kept.count += found;
      this.#kept.nodes = [...latest.reverse(), ...this.#kept.nodes].slice(0, MOST_ARRIVALS);
      this.#list.prepend(...latest.map(row));
      while (this.#list.childElementCount > MOST_ARRIVALS) this.#list.lastChild.remove();
    } finally {
      this.#showHead();
    }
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
