// One cause as a picture: its faults on the way to the crash, and how common they are before crashes and elsewhere.

import { count, h, number, percent, visible } from "../dom.js";
import { badges } from "./bug-row.js";

const MOST_HUES = 7;

/** `pathTo(cause)` is the address of its shortest path. `words` name the events that it explains. */
export function causeCard(cause, at, sampled, pathTo, words) {
  const shortest = `Shortest path: ${count(cause.example_depth, "step")}`;
  return h(
    "article",
    { class: `cause-card card ${causeClass(at)}` },
    h(
      "header",
      {},
      h("h2", {}, `Cause ${at + 1}`),
      badges(cause),
      cause.example
        ? h("a", { class: "shortest", href: pathTo(cause) }, shortest)
        : h("span", { class: "shortest muted" }, "Its shortest path was removed by pruning"),
    ),
    chain(cause, words),
    h(
      "div",
      { class: "rates" },
      rate(`${words.many[0].toUpperCase()}${words.many.slice(1)} that it explains`, cause.crashes / sampled, `${number(cause.crashes)} of ${number(sampled)}`),
      rate("Before nodes at such depths", cause.base_rate, ""),
    ),
    2 * cause.unrelated < cause.crashes &&
      h("div", { class: "muted" }, `Most of those ${words.many} share these very faults, so they count as only ${cause.unrelated}.`),
  );
}

export const causeClass = (at) => `hue-${at % MOST_HUES}`;

/** The faults in a frame that says how they belong together, and an arrow from that to the crash. */
function chain({ events, ordered, same_target, span, within }, words) {
  const joint = () => h("span", { class: ordered ? "joint arrow" : "joint" }, ordered ? "then" : "and");
  const steps = events.map((text, at) => [at > 0 && joint(), h("span", { class: "step" }, visible(text))]);
  const bonds = [
    ordered && "in this order",
    same_target && "on the same target",
    events.length > 1 && `at most ${count(span, "step")} apart`,
  ];
  return h(
    "figure",
    { class: "chain" },
    h(
      "div",
      { class: "faults" },
      h("div", { class: "steps" }, steps),
      events.length > 1 && h("figcaption", {}, bonds.filter(Boolean).join(", ")),
    ),
    h("span", { class: "joint arrow lag" }, `within ${count(within, "step")}`),
    h("span", { class: "step hue-crash" }, words.one),
  );
}

function rate(label, share, detail) {
  const meter = h("meter", { value: share, "aria-label": label });
  // A sample cannot show that something never happens.
  const figure = share < 0.01 ? "<1%" : percent(share);
  return h("div", { class: "rate" }, h("span", {}, label), meter, h("strong", {}, figure), h("span", {}, detail));
}
