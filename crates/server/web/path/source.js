// Reads a path a page at a time, in either direction, with the server's narrowing.
//
// A page is `{ nodes, from, to }`: all the matching nodes with a depth from `from` to `to`, inclusive.

import { readPath } from "../api.js";
import { isFiltered } from "../filter.js";
import { PageSize } from "../request.js";

export const PAGE_NODES = 150;
/** No path is longer. It stands for the leaf's depth until a reply has told it. */
export const DEEPEST = 10_000_000;

export function parseDepth(text) {
  return /^\d+$/.test(text) ? Math.min(Number(text), DEEPEST) : null;
}

export class PathSource {
  /** The depths that a forward page covers; it follows how densely the matches lie. */
  #span;
  #size = new PageSize(PAGE_NODES);

  constructor(tree, leaf, filter, firstDepth, signal) {
    Object.assign(this, { tree, leaf, filter, firstDepth, signal, lastDepth: DEEPEST });
    this.isFiltered = isFiltered(filter);
    this.#span = this.isFiltered ? DEEPEST : PAGE_NODES;
  }

  /** The page that ends at `depth`. */
  upTo(depth, most = Infinity) {
    return this.#size.fit(async (size, mostBytes) => {
      const last = Math.min(size, most);
      const nodes = await this.#read(this.firstDepth, depth, last, mostBytes);
      return { nodes, from: nodes.length < last ? this.firstDepth : nodes[0].depth, to: depth };
    });
  }

  /** The page that starts at `depth`. It is empty only if nothing matches from there on. */
  from(depth) {
    return this.#size.fit((size, mostBytes) => this.#from(depth, size, mostBytes));
  }

  async #from(depth, size, mostBytes) {
    const cap = 4 * size;
    for (let start = depth; ;) {
      // The server can keep a range's last nodes, not its first. So the range is guessed, and `last`
      // caps the reply: one that reaches the cap has lost its front, and calls for a shorter range.
      const nodes = await this.#read(start, start + this.#span - 1, cap, mostBytes);
      const end = Math.min(start + this.#span - 1, this.lastDepth);
      const isCut = nodes.length === cap;
      const covered = end - (isCut ? nodes[0].depth : start) + 1;
      this.#span = Math.min(DEEPEST, Math.max(size, Math.ceil((covered * size) / (nodes.length || 1))));
      if (isCut) continue;
      if (nodes.length > size)
        return { nodes: nodes.slice(0, size), from: depth, to: nodes[size].depth - 1 };
      if (nodes.length > 0 || end >= this.lastDepth) return { nodes, from: depth, to: end };
      start = end + 1;
    }
  }

  async #read(from_depth, to_depth, last, mostBytes) {
    if (from_depth > Math.min(to_depth, this.lastDepth)) return [];
    const reply = await readPath(
      this.tree,
      this.leaf,
      this.filter,
      { from_depth, to_depth, last },
      this.signal,
      mostBytes,
    );
    this.lastDepth = reply.length - 1;
    return reply.nodes;
  }
}
