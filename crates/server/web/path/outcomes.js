// How the runs below each node of a path ended.

import { readOutcomes } from "../api.js";
import { sum } from "../dom.js";

export async function loadOutcomes(tree, leaf, kinds, signal) {
  const reply = await readOutcomes(tree, leaf, [...kinds.crash, ...kinds.pass], kinds.crash, signal);
  const total = (counts, names) => sum(names.map((kind) => (Object.hasOwn(counts, kind) ? counts[kind] : 0)));
  const runs = (counts) => ({ crash: total(counts, kinds.crash), pass: total(counts, kinds.pass) });
  const steps = reply.forks.map(({ depth, counts, in_parent = {} }) => ({
    depth,
    ...runs(counts),
    inParent: runs(in_parent),
  }));
  return new Outcomes(steps, kinds, new Map(Object.entries(reply.turning_points)).get(kinds.crash[0]));
}

class Outcomes {
  /** Each step has the crashes and passes below every node from its `depth` up to the next step. */
  constructor(steps, kinds, turn) {
    Object.assign(this, { steps, kinds, turn, hasPasses: steps[0].pass > 0 });
  }

  /** The share of the runs below that crash. Where passes are not recorded, the share of all crashes. */
  share({ crash, pass }) {
    return crash / (this.hasPasses ? crash + pass : this.steps[0].crash) || 0;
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
