// Reads a path a page at a time, in either direction, with the server's narrowing.
//
// A page is `{ nodes, from, to }`: all the matching nodes with a depth from `from` to `to`, inclusive.

import { readPath } from "../api.js";
import { isFiltered } from "../filter.js";

export const PAGE_NODES = 150;
/** No path is longer. It stands for the leaf's depth until a reply has told it. */
export const DEEPEST = 10_000_000;
const MOST_NODES = 4 * PAGE_NODES;

export function parseDepth(text) {
  return /^\d+$/.test(text) ? Math.min(Number(text), DEEPEST) : null;
}

export class PathSource {
  /** The depths that a forward page covers; it follows how densely the matches lie. */
  #span;

  constructor(tree, leaf, filter, firstDepth, signal) {
    Object.assign(this, { tree, leaf, filter, firstDepth, signal, lastDepth: DEEPEST });
    this.isFiltered = isFiltered(filter);
    this.#span = this.isFiltered ? DEEPEST : PAGE_NODES;
  }

  /** The page that ends at `depth`. */
  async upTo(depth, size = PAGE_NODES) {
    const nodes = await this.#read(this.firstDepth, depth, size);
    return { nodes, from: nodes.length < size ? this.firstDepth : nodes[0].depth, to: depth };
  }

  /** The page that starts at `depth`. It is empty only if nothing matches from there on. */
  async from(depth) {
    for (let start = depth; ;) {
      // The server can keep a range's last nodes, not its first. So the range is guessed, and `last`
      // caps the reply: one that reaches the cap has lost its front, and calls for a shorter range.
      const nodes = await this.#read(start, start + this.#span - 1, MOST_NODES);
      const end = Math.min(start + this.#span - 1, this.lastDepth);
      const isCut = nodes.length === MOST_NODES;
      const covered = end - (isCut ? nodes[0].depth : start) + 1;
      this.#span = Math.min(
        DEEPEST,
        Math.max(PAGE_NODES, Math.ceil((covered * PAGE_NODES) / (nodes.length || 1))),
      );
      if (isCut) continue;
      if (nodes.length > PAGE_NODES)
        return { nodes: nodes.slice(0, PAGE_NODES), from: depth, to: nodes[PAGE_NODES].depth - 1 };
      if (nodes.length > 0 || end >= this.lastDepth) return { nodes, from: depth, to: end };
      start = end + 1;
    }
  }

  async #read(from_depth, to_depth, last) {
    if (from_depth > Math.min(to_depth, this.lastDepth)) return [];
    const reply = await readPath(
      this.tree,
      this.leaf,
      this.filter,
      { from_depth, to_depth, last },
      this.signal,
    );
    this.lastDepth = reply.length - 1;
    return reply.nodes;
  }
}
