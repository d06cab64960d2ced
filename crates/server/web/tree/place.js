// Keeps the user's place in a long list in the address: how many rows are loaded, and which is at the top.

import { keepPlace, notePlaceSoon } from "../links.js";

export const PAGE_ROWS = 100;
const MOST_ROWS = 10_000;
const main = document.getElementById("view");

export class ListPlace {
  #list;
  #top;
  #isRestored = false;

  /** The children of `list` are told apart by `data-id`. */
  constructor(list, params, signal) {
    this.#list = list;
    this.#top = params.get("top");
    /** How many rows to load at first. */
    this.rows = Math.min(Math.max(parseInt(params.get("rows")) || 0, PAGE_ROWS), MOST_ROWS);
    keepPlace(() => (this.#isRestored ? this.#values() : {}), signal);
    main.addEventListener("scroll", notePlaceSoon, { signal });
  }

  /** Call it when rows have been added. */
  restore() {
    if (!this.#isRestored)
      [...this.#list.children].find((row) => row.dataset.id === this.#top)?.scrollIntoView();
    this.#isRestored = true;
    notePlaceSoon();
  }

  #values() {
    const edge = main.getBoundingClientRect().top;
    const rows = [...this.#list.children];
    const isScrolled = this.#list.getBoundingClientRect().top < edge;
    return {
      rows: rows.length > PAGE_ROWS ? rows.length : null,
      top: isScrolled ? rows.find((row) => row.getBoundingClientRect().bottom > edge + 1)?.dataset.id : null,
    };
  }
}
