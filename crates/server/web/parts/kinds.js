// Whether a kind ends a run, as the server has said, and its colour, which is the same wherever it appears.

import { meaningOf } from "../api.js";
import { compact, count, h, visible } from "../dom.js";
import { splitKinds } from "../filter.js";

const HUES = 7;

export const soundsLikePass = (kind) => meaningOf(kind) === "pass";

export const soundsLikeCrash = (kind) => meaningOf(kind) === "crash";

export const ALL_CRASHES = "@crash";

export const otherCrashes = ({ meanings }) => meanings.crash.filter((kind) => kind !== "crash");

/** What a question about bugs names: the `chosen` kinds, none if the default `crash` will do, or else all crashes. */
export const bugKinds = ({ meanings }, chosen) =>
  chosen.length > 0 || meanings.crash.includes("crash") ? chosen : [ALL_CRASHES];

/** The kinds that such a question is about. */
export const spelledOut = ({ meanings }, kinds) =>
  kinds.length > 0 ? kinds.flatMap((kind) => (kind === ALL_CRASHES ? meanings.crash : kind)) : ["crash"];

/** Whether a pruning may have removed events of this kind. */
export const isThinned = ({ pruned }, kind) => Boolean(pruned) && !pruned.keep.kinds.includes(kind);

/**
 * The kinds that end a run badly and well: those that the address names, or else the server's.
 * A pruned tree can count only the kinds that it has kept whole. If those are no crashes, the server will say so.
 */
export function outcomeKinds(description, params = new URLSearchParams()) {
  const { events_by_kind, meanings } = description;
  const ranked = (kinds) => byInterest(kinds.map((kind) => [kind, events_by_kind[kind] ?? 0])).map(([kind]) => kind);
  const isWhole = (kind) => !isThinned(description, kind);
  const crashes = meanings.crash.some(isWhole) ? meanings.crash.filter(isWhole) : meanings.crash;
  const chosen = (name, kinds) => (params.has(name) ? splitKinds(params.get(name)) : ranked(kinds));
  const crash = chosen("crash", crashes).flatMap((kind) => (kind === ALL_CRASHES ? crashes : kind));
  const pass = chosen("pass", meanings.pass.filter(isWhole)).filter((kind) => !crash.includes(kind));
  return { crash, pass };
}

/** A kind's figure on a chip, and what it means. */
export function chipFigure(description, kind) {
  const events = description.events_by_kind[kind];
  return isThinned(description, kind)
    ? { text: `${compact(events)} left`, title: `A pruning has left ${count(events, "event")}` }
    : { text: compact(events), title: `${count(events, "event")} in the whole tree` };
}

/** Common names get the colour of their meaning, and others one that the name picks. */
export function kindClass(kind) {
  if (soundsLikeCrash(kind)) return "hue-crash";
  if (meaningOf(kind) === "fault" || /^warn/i.test(kind)) return "hue-fault";
  if (soundsLikePass(kind)) return "hue-pass";
  if (/^verdict/i.test(kind)) return "hue-3";
  if (/^(log|debug|trace|info)$/i.test(kind)) return "hue-log";
  return `hue-${[...kind].reduce((hash, letter) => (hash * 31 + letter.codePointAt(0)) % 65521, 0) % HUES}`;
}

export function kindBadge(kind) {
  const isLong = kind.length > 9;
  return h("span", { class: `kind ${kindClass(kind)}${isLong ? " long" : ""}`, title: kind }, visible(kind));
}

/** `[kind, events]` pairs: crashes from common to rare, then the others from rare to common, as these tell most. */
export function byInterest(pairs) {
  const crashes = pairs.filter(([kind]) => soundsLikeCrash(kind));
  const others = pairs.filter(([kind]) => !soundsLikeCrash(kind));
  return [...crashes.sort(([, a], [, b]) => b - a), ...others.sort(([, a], [, b]) => a - b)];
}
