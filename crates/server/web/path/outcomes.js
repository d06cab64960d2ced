// How the runs below each node of a path ended.

import { readOutcomes } from "../api.js";
import { sum } from "../dom.js";

/** A lead of one run shows nothing: every path to a crash has that at its last fork. */
const LEAST_LEAD = 2;

export async function loadOutcomes(tree, leaf, kinds, signal) {
  const forks = await readOutcomes(tree, leaf, [...kinds.crash, ...kinds.pass], signal);
  const total = (counts, names) => sum(names.map((kind) => (Object.hasOwn(counts, kind) ? counts[kind] : 0)));
  const steps = forks.map(({ depth, counts }) => ({
    depth,
    crash: total(counts, kinds.crash),
    pass: total(counts, kinds.pass),
  }));
  return new Outcomes(steps, kinds);
}

class Outcomes {
  /** Each step has the crashes and passes below every node from its `depth` up to the next step. */
  constructor(steps, kinds) {
    Object.assign(this, { steps, kinds, hasPasses: steps[0].pass > 0 });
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
    const own = (kinds) => node.events.filter((event) => kinds.includes(event.kind)).length;
    const [crash, pass] = ["crash", "pass"].map((end) => here[end] - next[end] - own(this.kinds[end]));
    return crash + pass > 0 ? { crash, pass } : null;
  }

  /**
   * Where crashes became likely, as `rootline outcomes` marks it: the deepest of the steps below which they
   * outnumber the passes by most. It comes with the runs `outside` its subtree.
   */
  turningPoint() {
    const lead = ({ crash, pass }) => crash - pass;
    const [root] = this.steps;
    const step = this.steps.reduce((best, step) => (lead(step) >= lead(best) ? step : best));
    const outside = { crash: root.crash - step.crash, pass: root.pass - step.pass };
    return lead(step) >= LEAST_LEAD && -lead(outside) >= LEAST_LEAD ? { step, outside } : null;
  }
}
