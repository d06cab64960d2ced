// A path, or its part after a fork: the strip, the rows, the mark, and the ways to move that.

import { describeTree, readNode } from "../api.js";
import { count, h } from "../dom.js";
import { filterValues, hasText, isFiltered } from "../filter.js";
import { changedLink, go, keepPlace, notePlace, notePlaceSoon, pathLink, remember } from "../links.js";
import { outcomeKinds } from "../parts/kinds.js";
import { columnHeads, nodeRow } from "../parts/node-row.js";
import { emptyState } from "../parts/notices.js";
import { branchesButton } from "./branches.js";
import { Footer } from "./footer.js";
import { NodeList } from "./node-list.js";
import { loadOutcomes } from "./outcomes.js";
import { Seeker } from "./seeker.js";
import { DEEPEST, parseDepth, PathSource } from "./source.js";
import { Strip } from "./strip.js";

/** How far down the screen a node that was sought appears, so that what led to it shows too. */
const MARK_SHARE = 0.35;
const SCROLL_KEYS = ["ArrowUp", "ArrowDown", "PageUp", "PageDown"];
/** What has a use of its own for keys. */
const TAKES_KEYS = "input, dialog, .popover, .branches, .fork, .verdicts";

/** The pane that the keys move: the one that was used last, or else the first. */
let active = null;

export class PathPane {
  #list;
  #strip;
  #footer;
  #branches;
  #outcomes = null;
  /** What a link within the path keeps: the kinds that runs end with, and the cause. */
  #lasting;
  /** The address's parameters for the marked node's depth and the depth at the top of the screen. */
  #params;
  #marked;
  #opensAtLeaf;
  /** The depths of the faults that make up a cause. */
  #causes;
  #nodes = new WeakMap();
  seeker = new Seeker(this);

  /** A whole path opens at its leaf. A `side` of a diff opens at `firstDepth`, where the paths part. */
  constructor({ tree, filter, params }, leaf, branches, signal, { firstDepth = 0, side = "" } = {}) {
    this.#params = { at: side ? `${side}_at` : "at", top: side ? `${side}_top` : "top" };
    this.#opensAtLeaf = !side;
    this.#branches = branches;
    this.#causes = (params.get("cause") ?? "").split(",").map(parseDepth);
    this.#lasting = Object.fromEntries(["crash", "pass", "cause"].map((name) => [name, params.get(name)]));
    /** What is sought. In context, the rows also show the events that lack its text. */
    this.filter = filter;
    const shown = params.has("context") ? { kinds: filter.kinds } : filter;
    this.source = new PathSource(tree, leaf, shown, firstDepth, signal);
    this.#strip = new Strip(this);
    this.#list = new NodeList(this.source, {
      row: (node) => this.#row(node),
      empty: () => this.#empty(),
      moved: () => this.#moved(),
    });
    this.#footer = new Footer(this.source, {
      mark: (depth) => this.mark(depth),
      jumpTo: (depth) => this.#list.jumpTo(depth),
    });
    const rows = h("div", { class: "pane-rows" }, columnHeads(), this.#list.element);
    this.element = h("section", { class: "pane card" }, this.#strip.element, rows, this.#footer.element);
    if (active?.source.signal !== signal) active = this;
    for (const type of ["pointerdown", "focusin"]) this.element.addEventListener(type, () => (active = this));
    addEventListener("keydown", (event) => active === this && this.#press(event), { signal });
    addEventListener("copy", () => this.#warnOfPartialCopy(), { signal });

    const [at, top] = [this.#params.at, this.#params.top].map((name) => parseDepth(params.get(name)));
    this.#marked = at;
    if (params.get(this.#params.top) === "leaf") this.#list.jumpTo(DEEPEST);
    else if (top !== null) this.#list.jumpTo(top);
    else if (at !== null) this.#list.jumpTo(at, MARK_SHARE);
    else this.#list.jumpTo(this.#opensAtLeaf ? DEEPEST : firstDepth);
    keepPlace(() => this.#place(), signal);
    this.#strip.loadEvents();
    this.#strip.loadOutcomes(() => this.#readOutcomes(params));
  }

  say(text) {
    this.#footer.say(text);
  }

  get marked() {
    return this.#marked;
  }

  /** Marks the node at `depth`, and brings it into view. A filter that would hide its `kind` gains that. */
  mark(depth, kind = null) {
    const { kinds } = this.filter;
    if (kind && kinds.length > 0 && !kinds.includes(kind))
      return go(changedLink({ kinds: [...kinds, kind], [this.#params.at]: depth, [this.#params.top]: null }));
    this.#setMark(depth);
    this.#list.jumpTo(depth, MARK_SHARE);
  }

  openFork(depth) {
    this.mark(depth);
    this.openBranches(depth);
  }

  openBranches(depth) {
    this.#branches.open(this.source.leaf, depth, () => this.#list.scroller.focus());
  }

  /** A step starts beside the marked node if that is in view, and otherwise takes in the whole screen. */
  stepFrom(direction) {
    if (this.#isMarkInView) return this.#marked + direction;
    const { top, bottom } = this.#list.position ?? { top: this.source.firstDepth, bottom: DEEPEST };
    return direction > 0 ? top : bottom;
  }

  async #readOutcomes(params) {
    const { tree, leaf, firstDepth, signal } = this.source;
    const [description, { depth }] = await Promise.all([
      describeTree(tree, signal),
      readNode(tree, leaf, signal),
    ]);
    const kinds = outcomeKinds(description, params);
    if (kinds.crash.length === 0 || depth < firstDepth) return { removed: kinds.removed };
    this.#outcomes = await loadOutcomes(tree, leaf, kinds, description.events_by_kind, signal);
    for (const row of this.#list.rows)
      row.querySelector(".forks").replaceWith(this.#forks(this.#nodes.get(row)));
    this.#showMark();
    return { outcomes: this.#outcomes, nodes: depth + 1, removed: kinds.removed };
  }

  #forks(node) {
    return branchesButton(this.#outcomes?.leavingAt(node), () => this.openBranches(node.depth));
  }

  #row(node) {
    const { tree, leaf } = this.source;
    const { contains, regex } = this.filter;
    const context = hasText(this.filter) ? 1 : null;
    const row = nodeRow(tree, node, {
      depthLink: pathLink(tree, leaf, { at: node.depth, contains, regex, context, ...this.#lasting }),
      found: contains,
      wholeCrash: true,
      current: this.seeker.currentIn(node),
      actions: this.#forks(node),
    });
    row.addEventListener("click", ({ target }) => target.closest("a") || this.#setMark(node.depth));
    this.#nodes.set(row, node);
    row.classList.toggle("marked", node.depth === this.#marked);
    if (this.#causes.includes(node.depth)) markAsCause(row);
    setTabStops(row, false);
    return row;
  }

  #empty() {
    const { firstDepth, lastDepth } = this.source;
    if (firstDepth > lastDepth) return emptyState("This path ends here", "Its leaf lies on the other path.");
    const clear = h("a", { href: changedLink(filterValues({})) }, "Show all events");
    const nodes = count(lastDepth - firstDepth + 1, "node");
    return emptyState("No event matches", `The filter leaves none of these ${nodes}. `, clear);
  }

  #setMark(depth) {
    this.#marked = depth;
    this.say("");
    remember({ [this.#params.at]: depth, [this.#params.top]: null });
    this.#showMark();
  }

  /** A mark that a jump is on its way to counts as in view. */
  get #isMarkInView() {
    const { position, destination } = this.#list;
    if (this.#marked === null) return false;
    if (destination !== null) return destination === this.#marked;
    if (position === null) return false;
    return (
      (position.atStart || this.#marked >= position.top) &&
      (position.atEnd || this.#marked <= position.bottom)
    );
  }

  /** Only the marked row has Tab stops, and only while it is in view. So Tab soon leaves the list. */
  #showMark() {
    for (const row of this.#list.rows) {
      const isMarked = this.#nodes.get(row).depth === this.#marked;
      if (!isMarked && !row.classList.contains("marked")) continue;
      row.classList.toggle("marked", isMarked);
      setTabStops(row, isMarked && this.#isMarkInView);
    }
  }

  #moved() {
    const position = this.#list.position;
    if (!position) return;
    this.#footer.showPosition(position);
    this.#strip.showPosition({ ...position, depth: this.#isMarkInView ? this.#marked : position.top });
    this.#showMark();
    notePlaceSoon();
  }

  /**
   * A mark in view is the place, whatever the window's size or the filter. So is the leaf, and so is what the
   * address asked for until the user moves, although a filter may have left no row there.
   */
  #place() {
    const { position, destination, isUnmoved } = this.#list;
    if (position === null || isUnmoved) return {};
    const isAtLeaf = destination === null ? position.showsLast : destination >= DEEPEST;
    const isAsOpened = this.#opensAtLeaf ? isAtLeaf : destination === null && position.atStart;
    const isImplied = this.#marked === null ? isAsOpened : this.#isMarkInView;
    return { [this.#params.top]: isImplied ? null : isAtLeaf ? "leaf" : (destination ?? position.top) };
  }

  #press(event) {
    if (event.ctrlKey || event.metaKey || event.altKey || event.target.closest(TAKES_KEYS)) return;
    if (event.key === "Escape" && document.querySelector(":popover-open")) return;
    const { scroller } = this.#list;
    // The browser scrolls what has the focus once the key is handled.
    if (SCROLL_KEYS.includes(event.key) && !scroller.contains(event.target)) scroller.focus();
    const stepRow = (direction) => {
      const row = this.#list.reveal(this.stepFrom(direction), direction);
      if (row) this.#setMark(this.#nodes.get(row).depth);
    };
    const stepMatch = (direction) =>
      isFiltered(this.filter)
        ? this.seeker.seek(null, direction)
        : this.say("Choose a kind or a text to step through.");
    const action = {
      j: () => stepRow(+1),
      k: () => stepRow(-1),
      n: () => stepMatch(+1),
      N: () => stepMatch(-1),
      b: () => this.openBranches(this.#marked ?? "leaf"),
      Home: () => this.#list.jumpTo(0),
      End: () => this.#list.jumpTo(DEEPEST),
      Escape: () => this.#branches.close(),
    }[event.key];
    if (!action) return;
    event.preventDefault();
    scroller.focus();
    action();
    notePlace();
  }

  #warnOfPartialCopy() {
    const rows = this.#list.rows;
    const isSelected = (row) => getSelection().containsNode(row, true);
    if (rows.length > 1 && !this.#list.isWhole && isSelected(rows[0]) && isSelected(rows.at(-1)))
      this.say(`Only the ${count(rows.length, "row")} near the screen were copied. Save has them all.`);
  }
}

function markAsCause(row) {
  row.classList.add("cause");
  row.querySelector(".events").after(h("span", { class: "badge cause-label" }, "cause"));
}

function setTabStops(row, areOn) {
  for (const control of row.querySelectorAll("a, button")) control.tabIndex = areOn ? 0 : -1;
}
