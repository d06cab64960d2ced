// The lane that shows, for each depth, the share of the runs below it that crash.

import { count, form, h, number, percent, svg, visible } from "../dom.js";
import { typedKinds } from "../filter.js";
import { changedLink, go } from "../links.js";
import { field, popoverButton } from "../parts/popover.js";
import { lane } from "./lane.js";
import { KINDS_PER_CALL } from "./outcomes.js";

/** More steps than this would share pixels. */
const COLUMNS = 2_000;

/** `pane` has `mark(depth)`, `openFork(depth)`, `stepFrom(direction)` and `say(text)`. */
export function outcomeLane(outcomes, scale, pane) {
  const { steps, hasPasses } = outcomes;
  const corners = new Map(
    steps.map((step) => [Math.floor(scale.x(step.depth) * COLUMNS), 1 - outcomes.share(step)]),
  );
  const line = [...corners].map(([column, y]) => `H${column / COLUMNS}V${y}`).join("");
  const turn = outcomes.turningPoint();
  const turnsHere = turn && turn.step.depth >= scale.firstDepth;
  // The branches leave at the node before a step.
  const forks = steps.map((step) => step.depth - 1).filter((depth) => depth >= scale.firstDepth);
  const open = (depth, missing) => (depth === undefined ? pane.say(missing) : pane.openFork(depth));
  const stepAt = (depth) => steps[outcomes.indexAt(depth)];

  const element = lane(
    { class: "lane outcome-lane hue-crash" },
    {
      scale,
      name: "fork",
      label: kindsButton(outcomes.kinds, hasPasses ? "% crashing" : "% of crashes"),
      shapes: [
        svg("path", { class: "share", d: `M0 1${line}H1V1z` }),
        turnsHere && svg("path", { class: "turn", d: `M${scale.x(turn.step.depth)} 0V1` }),
      ],
      step: (direction) => {
        const from = pane.stepFrom(direction);
        const fork =
          direction > 0 ? forks.find((depth) => depth >= from) : forks.findLast((depth) => depth <= from);
        open(fork, `No ${direction > 0 ? "later" : "earlier"} fork has outcomes.`);
      },
      open: (depth) => {
        const nearer = (best, fork) => (Math.abs(fork - depth) < Math.abs(best - depth) ? fork : best);
        open(forks.reduce(nearer, forks[0]), "No fork here has outcomes.");
      },
      tip: (depth) => `Below depth ${number(Math.floor(depth))}: ${describe(outcomes, stepAt(depth))}`,
    },
  );
  const showDepth = (depth) => {
    const title = `Below depth ${number(depth)}: ${describe(outcomes, stepAt(depth))}`;
    Object.assign(element.querySelector(".total"), {
      textContent: percent(outcomes.share(stepAt(depth))),
      title,
    });
  };
  const reason = outcomes.seeksTurn
    ? "The runs show no place where crashes became likely."
    : `Where crashes became likely is sought among at most ${KINDS_PER_CALL} kinds. Name fewer at the lane's label.`;
  const none = hasPasses && !turn && h("p", { class: "no-finding" }, reason);
  return { element, showDepth, finding: turnsHere ? finding(outcomes, turn, pane) : none };
}

function describe(outcomes, step) {
  const share = percent(outcomes.share(step));
  return outcomes.hasPasses
    ? `${number(step.crash)} of ${count(step.crash + step.pass, "run")} crash (${share})`
    : `${number(step.crash)} of all ${number(outcomes.crashes)} crashes (${share})`;
}

function finding(outcomes, { step, toDepth, outside }, pane) {
  return h(
    "p",
    { class: "finding" },
    `Crashes become likely ${toDepth > step.depth ? "between" : "at"} `,
    h("button", { class: "more", onclick: () => pane.mark(step.depth) }, `depth ${number(step.depth)}`),
    toDepth > step.depth && ` and ${number(toDepth)}`,
    `: ${percent(outcomes.share(step))} of the ${count(step.crash + step.pass, "run")} below crash,`,
    ` and ${percent(outcomes.share(outside))} of the other ${number(outside.crash + outside.pass)}`,
    outcomes.hasOtherRoots ? " under this root." : ".",
  );
}

/** Says which kinds the lane counts, and lets the user name others. */
function kindsButton(kinds, label) {
  const [crash, pass] = [kinds.crash, kinds.pass].map((names) =>
    h("input", { value: names, list: "all-kinds" }),
  );
  const fields = form(
    {},
    () => go(changedLink({ crash: typedKinds(crash.value), pass: typedKinds(pass.value) })),
    h(
      "p",
      {},
      "The lane shows the share of the runs below each node that crash. Without passes, it shows the share of all crashes.",
    ),
    field("A run crashes with", crash),
    field("A run passes with", pass),
    h("div", { class: "actions" }, h("button", { class: "primary" }, "Apply")),
  );
  const title = `Crashes: ${visible(kinds.crash.join(", "))}. Passes: ${visible(kinds.pass.join(", ")) || "none"}.`;
  return popoverButton({ class: "lane-label", title }, label, fields);
}
