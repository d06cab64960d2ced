// How the runs below each node of a path ended.

import { readOutcomes } from "../api.js";
import { sum } from "../dom.js";

/** The server counts the outcomes of this many kinds in one call. */
export const KINDS_PER_CALL = 64;

/** `inTree` counts the whole tree's events by kind, which may have other roots. */
export async function loadOutcomes(tree, leaf, kinds, inTree, signal) {
  const all = [...kinds.crash, ...kinds.pass];
  const replies = [];
  for (let start = 0; start < all.length; start += KINDS_PER_CALL) {
    const of = all.length <= KINDS_PER_CALL ? kinds.crash : null;
    replies.push(await readOutcomes(tree, leaf, all.slice(start, start + KINDS_PER_CALL), of, signal));
  }
  const total = (counts, names) => sum(names.map((kind) => (Object.hasOwn(counts, kind) ? counts[kind] : 0)));
  const runs = (counts) => ({ crash: total(counts, kinds.crash), pass: total(counts, kinds.pass) });
  const forks = replies.flatMap((reply) => reply.forks).sort((a, b) => a.depth - b.depth);
  // A reply's counts hold from one of its forks to its next, and no two replies share a kind.
  let counts = {};
  const steps = [...Map.groupBy(forks, (fork) => fork.depth)].map(([depth, here]) => {
    counts = here.reduce((merged, fork) => ({ ...merged, ...fork.counts }), counts);
    const inParent = here.reduce((merged, fork) => ({ ...merged, ...fork.in_parent }), {});
    return { depth, ...runs(counts), inParent: runs(inParent) };
  });
  const turns = new Map(Object.entries(replies[0].turning_points));
  const seeksTurn = replies.length === 1;
  return new Outcomes(
    { steps, kinds, seeksTurn, turn: seeksTurn && turns.get(kinds.crash[0]) },
    runs(inTree),
  );
}

class Outcomes {
  /** Each step has the crashes and passes below every node from its `depth` up to the next step. */
  constructor({ steps, kinds, seeksTurn, turn }, inTree) {
    // The tree was counted a moment before the steps.
    const [crashes, passes] = ["crash", "pass"].map((end) => Math.max(inTree[end], steps[0][end]));
    Object.assign(this, { steps, kinds, seeksTurn, turn, crashes, hasPasses: passes > 0 });
    this.hasOtherRoots = crashes + passes > steps[0].crash + steps[0].pass;
  }

  /** The share of the runs below that crash. Where passes are not recorded, the share of all crashes. */
  share({ crash, pass }) {
    return crash / (this.hasPasses ? crash + pass : this.crashes) || 0;
  }

  /** The place in `steps` of the one that holds at `depth`. */
  indexAt(depth) {
    let [low, high] = [0, this.steps.length - 1];
    while (low < high) {
      const middle = Math.ceil((low + high) / 2);
      if (this.steps[middle].depth <= depth) low = middle;
      else high = middle - 1;
    }
    return low;
  }

  /** The outcomes in the branches that leave the path at `node`, or null if there are none. */
  leavingAt(node) {
    const index = this.indexAt(node.depth);
    const [here, next] = this.steps.slice(index, index + 2);
    if (next?.depth !== node.depth + 1) return null;
    const [crash, pass] = ["crash", "pass"].map((end) => here[end] - next[end] - next.inParent[end]);
    return crash + pass > 0 ? { crash, pass } : null;
  }

  /** The step at which the server says that crashes became likely, and the runs `outside` its subtree; or null. */
  turningPoint() {
    if (!this.turn) return null;
    const [root, step] = [this.steps[0], this.steps[this.turn.fork]];
    const outside = { crash: root.crash - step.crash, pass: root.pass - step.pass };
    return { step, toDepth: this.turn.to_depth, outside };
  }
}
