// A lane of the strip: a label, a figure, a track over the path's depths, and buttons that step along it.

import { count, h, number, sum, svg } from "../dom.js";

/** The height of a bar for one event, as a share of its lane. */
const LOWEST_BAR = 0.4;
/** Bars that fill less of a lane than this are drawn bolder, so that a lone crash stands out. */
const SPARSE_SHARE = 0.02;
/** A pixel stands for hundreds of depths, so a click this near an end means the end itself. */
const END_PX = 6;

/** A track runs from 0 to 1 in both directions. This places depths on it. */
export class Scale {
  constructor(firstDepth, nodes) {
    Object.assign(this, { firstDepth, depths: Math.max(1, nodes - firstDepth) });
  }

  x(depth) {
    return Math.min(1, Math.max(0, (depth - this.firstDepth) / this.depths));
  }

  /** The depth under the pointer, with its fraction. */
  depthAt({ clientX, currentTarget }) {
    const { left, right, width } = currentTarget.getBoundingClientRect();
    const x = clientX < left + END_PX ? 0 : clientX > right - END_PX ? 1 : (clientX - left) / width;
    return this.firstDepth + x * this.depths;
  }
}

/** `step(direction)` and `open(depth)` move the list, and `tip(depth)` says what lies there. */
export function lane(attributes, { scale, name, label, figure, shapes, step, open, tip }) {
  const title = svg("title");
  const track = svg(
    "svg",
    {
      class: "track",
      viewBox: "0 0 1 1",
      preserveAspectRatio: "none",
      onclick: (event) => open(scale.depthAt(event)),
      onpointermove: (event) => (title.textContent = tip(scale.depthAt(event))),
    },
    title,
    shapes,
    svg("rect", { class: "in-view", y: -0.1, height: 1.2 }),
  );
  const button = (direction, word, arrow) => {
    const text = `${word} ${name}`;
    return h(
      "button",
      { class: "step", title: text, "aria-label": text, onclick: () => step(direction) },
      arrow,
    );
  };
  return h(
    "div",
    attributes,
    label,
    h("span", { class: "total" }, figure),
    track,
    button(-1, "Previous", "‹"),
    button(+1, "Next", "›"),
  );
}

/** A lane of events, from their `counts` in an outline's buckets. `seek(direction, depth)` finds the next one. */
export function eventLane(attributes, { scale, name, label, counts, bucketDepths, seek }) {
  const startOf = (bucket) => scale.firstDepth + bucket * bucketDepths;
  const middleOf = (bucket) =>
    (startOf(bucket) + Math.min(startOf(bucket + 1), scale.firstDepth + scale.depths)) / 2;
  const occupied = [...counts.keys()].filter((bucket) => counts[bucket] > 0);
  const most = Math.max(...counts);
  const bars = occupied.map((bucket) => {
    const top = (1 - LOWEST_BAR) * (1 - counts[bucket] / most);
    return `M${scale.x(startOf(bucket))} 1V${top}H${scale.x(startOf(bucket + 1))}V1z`;
  });
  const nearest = (depth) => {
    const distance = (bucket) => Math.abs(middleOf(bucket) - depth);
    return occupied.reduce((best, bucket) => (distance(bucket) < distance(best) ? bucket : best));
  };
  return lane(attributes, {
    scale,
    name,
    label,
    figure: number(sum(counts)),
    shapes: svg("path", {
      d: bars.join(""),
      class: occupied.length < SPARSE_SHARE * counts.length && "sparse",
    }),
    step: (direction) => seek(direction),
    open: (depth) => {
      const bucket = nearest(depth);
      if (depth > middleOf(bucket)) seek(-1, startOf(bucket + 1) - 1);
      else seek(+1, startOf(bucket));
    },
    tip: (depth) => `${count(counts[nearest(depth)], "event")} from depth ${number(startOf(nearest(depth)))}`,
  });
}
