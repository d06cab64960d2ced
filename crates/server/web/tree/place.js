// Keeps the user's place in a long list. The address names rows by id, since others may come between them.

import { keepPlace, notePlaceSoon } from "../links.js";

export const PAGE_ROWS = 100;
export const MOST_ROWS = 10_000;
const main = document.getElementById("view");

export class ListPlace {
  #results;
  #list;
  #kept;
  #isRestored = false;

  /** The rows in `results` are told apart by `data-id`. Those in `list` are loaded a page at a time. */
  constructor(results, list, { params, kept }, signal) {
    [this.#results, this.#list, this.#kept] = [results, list, kept];
    /** The ids of the row at the top of the screen, and of the last that was loaded. */
    [this.top, this.last] = [params.get("top"), params.get("last")];
    /** How many rows to load at least. */
    this.rows = Math.min(Math.max(parseInt(params.get("rows")) || 0, PAGE_ROWS), MOST_ROWS);
    keepPlace(() => (this.#isRestored ? this.#values() : {}), signal);
    main.addEventListener("scroll", notePlaceSoon, { signal });
    const noteUse = ({ target }) => {
      const row = target.closest("[data-id]");
      kept.used = row && {
        id: row.dataset.id,
        link: [...row.querySelectorAll("a")].indexOf(target.closest("a")),
      };
    };
    results.addEventListener("click", noteUse, { capture: true });
  }

  /** Call it when rows have been added. */
  restore() {
    if (!this.#isRestored) {
      const top = this.#row(this.top);
      top?.scrollIntoView();
      // Tab goes on from the row that was opened, or else from the first on the screen.
      const { id, link } = this.#kept.used ?? {};
      const next = this.#row(id)?.querySelectorAll("a")[Math.max(0, link)] ?? top?.querySelector("a");
      if ([document.body, main].includes(document.activeElement)) next?.focus({ preventScroll: true });
    }
    this.#isRestored = true;
    notePlaceSoon();
  }

  get #allRows() {
    return [...this.#results.querySelectorAll("[data-id]")];
  }

  #row(id) {
    return this.#allRows.find((row) => row.dataset.id === id);
  }

  #values() {
    const edge = main.getBoundingClientRect().top;
    const rows = this.#allRows;
    const isScrolled = rows[0]?.getBoundingClientRect().top < edge;
    const loaded = this.#list.childElementCount;
    return {
      rows: loaded > PAGE_ROWS ? loaded : null,
      top: isScrolled ? rows.find((row) => row.getBoundingClientRect().bottom > edge + 1)?.dataset.id : null,
      last: isScrolled ? this.#list.lastChild?.dataset.id : null,
    };
  }
}
