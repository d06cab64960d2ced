// A node never changes, so what is learnt about a finished run is appended as its children.

import { readChildren } from "../api.js";
import { h, isInView, put, whenSeen } from "../dom.js";
import { pathLink } from "../links.js";
import { eventBody } from "./body.js";
import { kindBadge } from "./kinds.js";
import { recover } from "./notices.js";
import { keepPolling } from "./polling.js";

const SHOWN = 3;
const SIZE = { characters: 200, lines: 2 };
const REFRESH_EVERY_MS = 5_000;

const refreshers = new WeakMap();

/** The first events of a node's children. They are read once the element is in view. */
export function verdicts(tree, id, signal, of = "this node") {
  const element = h("div", { class: "verdicts", title: `Appended as a child of ${of}` });
  let shown = null;
  const refresh = async () => {
    const { nodes, cursor } = await readChildren(tree, id, { limit: SHOWN }, signal);
    const answer = `${nodes.map((node) => node.id)} ${cursor === null}`;
    if (answer === shown) return;
    shown = answer;
    const events = nodes.flatMap((node) => node.events);
    const hasMore =
      cursor !== null || events.length > SHOWN || nodes.some((node) => node.events.length === 0);
    const all = h("a", { href: pathLink(tree, id, { branches: "leaf" }) }, "All children");
    put(element, events.slice(0, SHOWN).map(verdict), hasMore && h("div", { class: "verdict" }, all));
  };
  // An outage fails every row at once, so each says so quietly and none raises an alert.
  const load = () =>
    refresh().catch((error) => {
      if (shown !== null) return;
      put(element, h("div", { class: "muted", title: error.message }, "Its verdicts could not be read."));
      if (error.retryable) recover(element.firstChild, load);
    });
  refreshers.set(element, refresh);
  whenSeen(element, load);
  return element;
}

function verdict(event) {
  const body = h("span", { class: "body-cell" }, eventBody(event, { size: SIZE }));
  return h("div", { class: "verdict" }, kindBadge(event.kind), body);
}

/** A verdict often comes while the user looks at its crash. This reads those on the screen again. */
export function keepVerdictsFresh(isWanted, signal) {
  const poll = async () => {
    for (const element of document.querySelectorAll(".verdicts"))
      if (isInView(element)) await refreshers.get(element)();
  };
  keepPolling({ poll, isWanted: () => isWanted() && !document.hidden, everyMs: REFRESH_EVERY_MS }, signal);
}
