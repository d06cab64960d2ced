// One node, with a line for each event.

import { count, h, number, visible } from "../dom.js";
import { pathLink } from "../links.js";
import { eventBody, LONG, SHORT } from "./body.js";
import { kindBadge, soundsLikeCrash } from "./kinds.js";

// A node may have 65,536 events. These show at once, with those that stand out, and the others wait for a click.
const FIRST_EVENTS = 8;
const LAST_EVENTS = 4;
const NOTABLE_EVENTS = 12;
const MORE_EVENTS = 500;

/**
 * `depthLink` and `idLink` are where those lead, and `found` is the text to highlight.
 * With `wholeCrash`, a crash's trace is not cut short. The event at the index `current` stands out.
 */
export function nodeRow(tree, node, options) {
  const { depthLink, idLink, found = "", wholeCrash = false, current = -1, actions = null } = options;
  const line = (event) => {
    const element = eventLine(event, {
      found,
      size: wholeCrash && soundsLikeCrash(event.kind) ? LONG : SHORT,
    });
    element.classList.toggle("current", event === node.events[current]);
    return element;
  };
  const events = node.events.length > 0 ? eventLines(node.events, found, current, line) : noEvents();
  const isTall = node.events.length > FIRST_EVENTS || node.events.some(({ kind }) => soundsLikeCrash(kind));
  return h(
    "div",
    { class: isTall ? "node tall" : "node", role: "listitem", "data-depth": node.depth, "data-id": node.id },
    h(
      "a",
      { class: "depth", href: depthLink, title: "Show among all of the path's events" },
      number(node.depth),
    ),
    h("div", { class: "events" }, events),
    h(
      "div",
      { class: "names" },
      keyBadge(node.key),
      h(
        "a",
        { class: "id", href: idLink ?? pathLink(tree, node.id), title: "Show the path to this node" },
        node.id,
      ),
    ),
    actions,
  );
}

export const keyBadge = (key) => key != null && h("span", { class: "key", title: key }, visible(key));

export function columnHeads() {
  const heads = ["time", "kind", "body"].map((name) => h("span", { class: `${name}-head` }, name));
  return h(
    "div",
    { class: "node column-heads", "aria-hidden": "true" },
    h("span", { class: "depth" }, "depth"),
    h("div", { class: "events" }, h("div", { class: "event" }, heads)),
    h("span", { class: "names" }, "key and id"),
  );
}

const noEvents = () => h("div", { class: "no-events" }, "no events");

function eventLines(events, found, current, line) {
  if (events.length <= FIRST_EVENTS + LAST_EVENTS + NOTABLE_EVENTS) return events.map(line);
  const all = [...events.keys()];
  const lastOfKind = new Map(all.map((at) => [events[at].kind, at]));
  const notable = [
    all.filter((at) => soundsLikeCrash(events[at].kind)),
    found ? all.filter((at) => events[at].body?.includes(found)) : [],
    [...lastOfKind.values()],
    all.filter((at) => at === current),
  ];
  const ends = [all.slice(0, FIRST_EVENTS), all.slice(-LAST_EVENTS)];
  const shown = new Set([...ends, ...notable.map((some) => some.slice(0, NOTABLE_EVENTS))].flat());
  return [...shown]
    .sort((a, b) => a - b)
    .map((at, place, order) => [gap(events.slice((order[place - 1] ?? -1) + 1, at), line), line(events[at])]);
}

/** A button in place of `events`, which names their kinds. */
function gap(events, line) {
  if (events.length <= 1) return events.map(line);
  const kinds = [...new Set(events.map((event) => event.kind))];
  const label = `${count(events.length, "more event")}: ${kinds.slice(0, 3).map(visible).join(", ")}`;
  const onclick = ({ target }) =>
    target.replaceWith(...events.slice(0, MORE_EVENTS).map(line), ...gap(events.slice(MORE_EVENTS), line));
  return [h("button", { class: "more", onclick }, label, kinds.length > 3 && ", …")];
}

export function eventLine(event, showing) {
  const time = String(event.time ?? "");
  return h(
    "div",
    { class: soundsLikeCrash(event.kind) ? "event crash" : "event" },
    h("span", { class: time.length > 11 ? "time long" : "time" }, time),
    h("span", { class: "kind-cell" }, kindBadge(event.kind)),
    h("span", { class: "body-cell" }, eventBody(event, showing)),
  );
}
