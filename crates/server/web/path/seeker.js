// Moves a pane's mark to the next event of a kind, or to the next match of its filter.

import { readPath } from "../api.js";
import { number, sum, visible } from "../dom.js";
import { hasText } from "../filter.js";
import { PathSource } from "./source.js";

export class Seeker {
  #pane;
  /** Steps run in turn, since each starts from the mark that the last one left. */
  #steps = Promise.resolve();
  /** The matches of the text in each bucket of the outline, once the strip has counted them. */
  matches = null;
  /** The match of the text that was stepped to last: a node with its matching events, and an index into those. */
  #current = null;

  constructor(pane) {
    this.#pane = pane;
  }

  /** Marks the nearest node with an event of `kind`, or with any match if that is null, in `direction`. */
  seek(kind, direction, start = null) {
    const step = () => this.#seek(kind, direction, start);
    this.#steps = this.#steps.then(step).catch((error) => this.#pane.say(error.message));
  }

  async #seek(kind, direction, start) {
    const pane = this.#pane;
    const { tree, leaf, firstDepth, signal } = pane.source;
    const isText = !kind && hasText(pane.filter);
    const from = start ?? pane.stepFrom(direction);
    if (
      isText &&
      start === null &&
      this.#current?.node.depth === pane.marked &&
      from === pane.marked + direction
    ) {
      const { node, index } = this.#current;
      if (node.events[index + direction]) return this.#show(node, index + direction);
    }
    const filter = kind ? { ...pane.filter, kinds: [kind] } : pane.filter;
    const sought = new PathSource(tree, leaf, filter, firstDepth, signal);
    const [node] = (await (direction > 0 ? sought.from(from) : sought.upTo(from, 1))).nodes;
    if (!node)
      return pane.say(
        `No ${direction > 0 ? "later" : "earlier"} ${kind ? `${visible(kind)} event` : "match"}.`,
      );
    if (isText) await this.#show(node, direction > 0 ? 0 : node.events.length - 1);
    else pane.mark(node.depth, kind);
  }

  async #show(node, index) {
    this.#current = { node, index };
    this.#pane.mark(node.depth);
    if (this.matches) await this.#sayRank(node.depth, index);
  }

  /** Which of a row's events is the current match, if any. The row may show other events too. */
  currentIn({ depth, events }) {
    if (this.#current?.node.depth !== depth) return -1;
    const { node, index } = this.#current;
    let next = 0;
    const isNext = (event) => JSON.stringify(event) === JSON.stringify(node.events[next]);
    return events.findIndex((event) => isNext(event) && next++ === index);
  }

  /** The buckets before the match are counted, so only its own is read. */
  async #sayRank(depth, index) {
    const { tree, leaf, firstDepth, signal } = this.#pane.source;
    const { counts, bucketDepths } = this.matches;
    const bucket = Math.floor((depth - firstDepth) / bucketDepths);
    const range = { from_depth: firstDepth + bucket * bucketDepths, to_depth: depth };
    const { nodes } = await readPath(tree, leaf, this.#pane.filter, { ...range, keys: "none" }, signal);
    const before = sum(counts.slice(0, bucket)) + sum(nodes.slice(0, -1).map((node) => node.events.length));
    if (depth === this.#pane.marked)
      this.#pane.say(`Match ${number(before + index + 1)} of ${number(sum(counts))}`);
  }
}
