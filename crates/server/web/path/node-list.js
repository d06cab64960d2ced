// A list that scrolls through a path of any length.
//
// Only a few screens of rows exist, around the ones in view: a page is added at the edge that the user
// nears, and rows far behind are removed. Rows keep their natural heights, scrolling is the browser's own,
// and no element comes near the height at which browsers give up. A jump replaces all rows.

import { h } from "../dom.js";
import { errorNotice, waiting } from "../parts/notices.js";
import { Scrollbar } from "./scrollbar.js";
import { DEEPEST } from "./source.js";

const LOAD_WITHIN_PX = 3_000;
const KEEP_WITHIN_PX = 6_000;
/** Showing the position costs a layout and a repaint, which is too much for every frame. */
const REPORT_EVERY_MS = 80;

/** In a tall row, the crash or the match starts this far down the screen, below what led to it. */
const SOUGHT_SHARE = 0.4;
const SOUGHT = [".current mark", ".current", "mark", ".event.crash"];

const depthOf = (row) => Number(row.dataset.depth);

export class NodeList {
  #source;
  #view;
  #rows = h("div", { role: "list" });
  #notice = h("div", { class: "list-notice" }, waiting("Reading the path…"));
  /** The depths that the rows cover. */
  #from = 0;
  #to = -1;
  #nextJump = null;
  #isLoading = false;
  #hasFailed = false;
  /** The last jump's target, and where on the screen it was put. */
  #pin = null;
  #jumps = 0;
  #height = 0;
  #scrollbar = new Scrollbar(
    (depth) => this.jumpTo(depth),
    () => this.scroller.focus(),
  );

  /** `view` has `row(node)`, `empty()`, and `moved()`, which is told whenever other rows come into view. */
  constructor(source, view) {
    this.#source = source;
    this.#view = view;
    let report = null;
    const onscroll = () => {
      if (this.#pin) this.#pin.isHeld = this.#isPinHeld;
      report ??= setTimeout(() => {
        report = null;
        if (!source.signal.aborted) this.#moved();
      }, REPORT_EVERY_MS);
      this.#load();
    };
    this.scroller = h(
      "div",
      { class: "scroller", tabindex: 0, role: "region", "aria-label": "Nodes", onscroll },
      this.#rows,
    );
    this.element = h("div", { class: "node-list" }, this.scroller, this.#scrollbar.element, this.#notice);

    const resizes = new ResizeObserver(() => {
      this.#fit();
      this.#moved();
    });
    resizes.observe(this.scroller);
    source.signal.addEventListener("abort", () => resizes.disconnect());
  }

  /** Brings the first node at or after `depth` into view, `share` of the way down. */
  jumpTo(depth, share = 0) {
    this.#nextJump = { depth: Math.max(depth, this.#source.firstDepth), share };
    this.#jumps++;
    this.#hasFailed = false;
    this.#load();
  }

  /** Scrolls as little as shows the nearest loaded row from `depth` on in `direction`, and returns that. */
  reveal(depth, direction) {
    const isReached = (row) => (depthOf(row) - depth) * direction >= 0;
    const row = direction > 0 ? this.rows.find(isReached) : this.rows.findLast(isReached);
    row?.scrollIntoView({ block: "nearest" });
    return row;
  }

  get rows() {
    return [...this.#rows.children];
  }

  get isWhole() {
    return this.#from <= this.#source.firstDepth && this.#to >= this.#source.lastDepth;
  }

  /** Whether the list still is where its first jump put it. */
  get isUnmoved() {
    return this.#jumps === 1 && this.#isPinHeld;
  }

  get #isPinHeld() {
    return this.#pin?.isHeld && Math.abs(this.#offsetOf(this.#pin.row) - this.#pin.offset) <= 2;
  }

  /** The depth that a jump is on its way to, or null. */
  get destination() {
    return this.#nextJump?.depth ?? null;
  }

  /** The first and last depth in view, and whether the list's ends are; `null` while there are no rows. */
  get position() {
    if (!this.#rows.firstChild) return null;
    const { scrollTop, clientHeight } = this.scroller;
    const last = this.#rowAt(scrollTop + clientHeight - 1);
    return {
      top: depthOf(this.#rowAt(scrollTop + 1)),
      bottom: depthOf(last),
      showsLast: this.#to >= this.#source.lastDepth && last === this.#rows.lastChild,
      atStart: this.#from <= this.#source.firstDepth && scrollTop < 1,
      atEnd: this.#to >= this.#source.lastDepth && this.#pixelsBelow() < 1,
    };
  }

  /** The list shrinks when the strip arrives. The mark stays in view, and so does a jump's target if it was held. */
  #fit() {
    const [before, height] = [this.#height, this.scroller.clientHeight];
    const mark = this.#rows.querySelector(".marked");
    const wasInView = mark && this.#offsetOf(mark) >= 0 && this.#offsetOf(mark) < before;
    this.#height = height;
    if (this.#pin?.isHeld) this.#align(this.#pin);
    if (wasInView && this.#offsetOf(mark) > height - 1)
      this.scroller.scrollTop += this.#offsetOf(mark) + Math.min(mark.offsetHeight, height) - height;
  }

  #moved() {
    const position = this.position;
    if (position) this.#scrollbar.show(position, this.#source);
    this.#view.moved();
  }

  /** One load runs at a time, so a drag shows rows as it goes, and skips the places it has left. */
  async #load() {
    if (this.#isLoading || this.#hasFailed) return;
    this.#isLoading = true;
    this.element.setAttribute("aria-busy", "true");
    try {
      while (!this.#source.signal.aborted && (await this.#loadNext())) {
        this.#notice.replaceChildren(this.#rows.firstChild ? "" : this.#view.empty());
        this.#moved();
      }
    } catch (error) {
      this.#hasFailed = true;
      const retry = () => {
        this.#hasFailed = false;
        this.#notice.replaceChildren(waiting("Reading the path…"));
        this.#load();
      };
      this.#notice.replaceChildren(errorNotice(error, retry));
    }
    this.#isLoading = false;
    this.element.setAttribute("aria-busy", "false");
  }

  /** Resolves to false if nothing needs loading. */
  async #loadNext() {
    const source = this.#source;
    if (this.#nextJump) {
      await this.#jump(this.#nextJump);
    } else if (this.#from > source.firstDepth && this.scroller.scrollTop < LOAD_WITHIN_PX) {
      const page = await source.upTo(this.#from - 1);
      this.#from = page.from;
      this.#change(() => this.#rows.prepend(...page.nodes.map(this.#view.row)));
    } else if (this.#to < source.lastDepth && this.#pixelsBelow() < LOAD_WITHIN_PX) {
      const page = await source.from(this.#to + 1);
      this.#to = page.to;
      this.#change(() => this.#rows.append(...page.nodes.map(this.#view.row)));
    } else {
      return false;
    }
    return true;
  }

  async #jump(jump) {
    const isPastEnd = jump.depth >= DEEPEST;
    const [before, after] = await Promise.all([
      this.#source.upTo(jump.depth - 1),
      isPastEnd ? { nodes: [], to: DEEPEST } : this.#source.from(jump.depth),
    ]);
    if (this.#nextJump === jump) this.#nextJump = null;
    [this.#from, this.#to] = [before.from, after.to];
    this.#rows.replaceChildren(...[...before.nodes, ...after.nodes].map(this.#view.row));
    const row = this.#rows.children[before.nodes.length];
    this.#pin = null;
    if (this.#rows.firstChild)
      this.#align(row ? { row, share: jump.share } : { row: this.#rows.lastChild, share: null });
  }

  /** Puts `row` `share` of the way down, or with none shows the list's end. Its match or its crash stays in view. */
  #align({ row, share }) {
    const { scrollTop, scrollHeight, clientHeight } = this.scroller;
    const sought = (share !== 0 && SOUGHT.map((part) => row.querySelector(part)).find(Boolean)) || row;
    const showsSought = scrollTop + this.#offsetOf(sought) - SOUGHT_SHARE * clientHeight;
    this.scroller.scrollTop =
      share === null
        ? Math.min(scrollHeight - clientHeight, showsSought)
        : Math.max(row.offsetTop - share * clientHeight, showsSought);
    this.#pin = { row, share, offset: this.#offsetOf(row), isHeld: true };
  }

  #offsetOf(element) {
    return element.getBoundingClientRect().top - this.scroller.getBoundingClientRect().top;
  }

  /** Adds rows and removes far ones, while those in view stay where they are. */
  #change(addRows) {
    const anchor = this.#rowAt(this.scroller.scrollTop);
    const before = anchor?.getBoundingClientRect().top;
    const { scrollTop, clientHeight } = this.scroller;
    const rows = [...this.#rows.children];
    const first = rows.indexOf(this.#rowAt(scrollTop - KEEP_WITHIN_PX));
    const last = rows.indexOf(this.#rowAt(scrollTop + clientHeight + KEEP_WITHIN_PX));
    addRows();
    // The new rows may be among the far ones, if the user turned round while they were on their way.
    if (first > 0) {
      while (this.#rows.firstChild !== rows[first]) this.#rows.firstChild.remove();
      this.#from = depthOf(rows[first]);
    }
    if (last < rows.length - 1) {
      while (this.#rows.lastChild !== rows[last]) this.#rows.lastChild.remove();
      this.#to = depthOf(rows[last]);
    }
    // Browsers with scroll anchoring have mostly done this already, without disturbing a fling.
    const shift = anchor ? anchor.getBoundingClientRect().top - before : 0;
    if (Math.abs(shift) >= 1) this.scroller.scrollTop += shift;
  }

  #pixelsBelow() {
    return this.scroller.scrollHeight - this.scroller.scrollTop - this.scroller.clientHeight;
  }

  /** The row at this distance from the top of the rows, or the nearest one. */
  #rowAt(y) {
    const rows = this.#rows.children;
    let [low, high] = [0, rows.length - 1];
    while (low < high) {
      const middle = Math.ceil((low + high) / 2);
      if (rows[middle].offsetTop <= y) low = middle;
      else high = middle - 1;
    }
    return rows[low];
  }
}
