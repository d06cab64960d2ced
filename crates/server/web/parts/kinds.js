// Whether a kind ends a run, as the server has said, and its colour, which is the same wherever it appears.

import { meaningOf } from "../api.js";
import { compact, count, crashes, h, visible } from "../dom.js";
import { splitKinds } from "../filter.js";

const HUES = 7;

export const soundsLikePass = (kind) => meaningOf(kind) === "pass";

export const soundsLikeCrash = (kind) => meaningOf(kind) === "crash";

const soundsLikeLog = (kind) => /^(log|debug|trace|info)$/i.test(kind);

/** Those of the kinds, which the user has grouped by, that may be how runs fail, whatever their names. */
export const asFailures = (kinds) =>
  kinds.filter((kind) => !soundsLikeLog(kind) && !["pass", "fault"].includes(meaningOf(kind)));

/** What to call the events of these kinds, and those of them that share a signature. */
export function wordsFor(kinds) {
  return kinds.every((kind) => kind === "crash" || soundsLikeCrash(kind))
    ? { one: "crash", many: "crashes", counted: crashes, group: "bug" }
    : { one: "event", many: "events", counted: (amount) => count(amount, "event"), group: "signature" };
}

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
 * A pruned tree can count only the kinds that it has kept whole. Its other kinds of crash are `removed`.
 */
export function outcomeKinds(description, params = new URLSearchParams()) {
  const { events_by_kind, meanings } = description;
  const ranked = (kinds) => byInterest(kinds.map((kind) => [kind, events_by_kind[kind] ?? 0])).map(([kind]) => kind);
  const isWhole = (kind) => !isThinned(description, kind);
  const chosen = (name) => (params.has(name) ? splitKinds(params.get(name)) : ranked(meanings[name]));
  const failing = chosen("crash").flatMap((kind) => (kind === ALL_CRASHES ? meanings.crash : kind));
  const pass = chosen("pass").filter((kind) => isWhole(kind) && !failing.includes(kind));
  return { crash: failing.filter(isWhole), pass, removed: failing.filter((kind) => !isWhole(kind)) };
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
  if (soundsLikeLog(kind)) return "hue-log";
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
