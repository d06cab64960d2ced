// Moves a pane's mark to the next event of a kind, or to the next match of its filter.

import { readPath } from "../api.js";
import { number, sum, visible } from "../dom.js";
import { PathSource } from "./source.js";

export class Seeker {
  #pane;
  /** Steps run in turn, since each starts from the mark that the last one left. */
  #steps = Promise.resolve();
  /** The matches of the text in each bucket of the outline, once the strip has counted them. */
  matches = null;

  constructor(pane) {
    this.#pane = pane;
  }

  /** Marks the nearest node with an event of `kind`, or with any match if that is null, in `direction`. */
  seek(kind, direction, start = null) {
    const step = () => this.#seek(kind, direction, start ?? this.#pane.stepFrom(direction));
    this.#steps = this.#steps.then(step).catch((error) => this.#pane.say(error.message));
  }

  async #seek(kind, direction, start) {
    const pane = this.#pane;
    const { tree, leaf, firstDepth, signal } = pane.source;
    const filter = kind ? { ...pane.filter, kinds: [kind] } : pane.filter;
    const sought = new PathSource(tree, leaf, filter, firstDepth, signal);
    const [node] = (await (direction > 0 ? sought.from(start) : sought.upTo(start, 1))).nodes;
    if (!node)
      return pane.say(
        `No ${direction > 0 ? "later" : "earlier"} ${kind ? `${visible(kind)} event` : "match"}.`,
      );
    pane.mark(node.depth, kind);
    if (!kind && this.matches) await this.#sayRank(node.depth);
  }

  /** The buckets before the match are counted, so only its own is read. */
  async #sayRank(depth) {
    const { tree, leaf, firstDepth, signal } = this.#pane.source;
    const { counts, bucketDepths } = this.matches;
    const bucket = Math.floor((depth - firstDepth) / bucketDepths);
    const range = { from_depth: firstDepth + bucket * bucketDepths, to_depth: depth };
    const { nodes } = await readPath(tree, leaf, this.#pane.filter, range, signal);
    const before = sum(counts.slice(0, bucket)) + sum(nodes.slice(0, -1).map((node) => node.events.length));
    if (depth === this.#pane.marked) this.#pane.say(`Match ${number(before + 1)} of ${number(sum(counts))}`);
  }
}
