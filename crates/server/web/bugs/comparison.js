// A tree's bugs, compared with an earlier tree's as far as a pruning of that tree allows.

import { listBugs } from "../api.js";
import { ALL_CRASHES } from "../parts/kinds.js";

/**
 * The server leaves a kind out if either tree has lost its bugs. If this tree still has them, they are added here as
 * `isUncompared`, and their kind moves from `removed_kinds` to `uncompared_kinds`.
 */
export async function compareBugs(tree, query, signal) {
  const found = await listBugs(tree, query, signal);
  const alone = (kinds) => listBugs(tree, { kinds, hide: query.hide }, signal);
  const own = query.against && found.removed_kinds.length > 0 ? (await alone([ALL_CRASHES])).kinds : [];
  const kinds = found.removed_kinds.filter((kind) => own.includes(kind));
  if (kinds.length === 0) return { ...found, uncompared_kinds: [], uncompared_bugs: 0 };
  const rest = await alone(kinds);
  const bugs = [...found.bugs, ...rest.bugs.map((bug) => ({ ...bug, isUncompared: true }))];
  return {
    ...found,
    total: found.total + rest.total,
    total_bugs: found.total_bugs + rest.total_bugs,
    bugs: bugs.sort((a, b) => b.count - a.count),
    removed_kinds: found.removed_kinds.filter((kind) => !kinds.includes(kind)),
    uncompared_kinds: kinds,
    uncompared_bugs: rest.total_bugs,
  };
}
