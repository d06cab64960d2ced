// What a kind's name says: whether it ends a run, and its colour, which is the same wherever it appears.

import { h, visible } from "../dom.js";
import { splitKinds } from "../filter.js";

const HUES = 7;
const CRASH_WORDS = [
  "crash(ed|es)?|panic(ked|s)?|fatal|fail(ed|s|ures?)?|violat\\w+|assert(s|ions?)?|errors?|bugs?",
  "abort(ed|s)?|exceptions?|oom(kill(ed)?)?|deadlock(ed|s)?|coredump(ed|s)?",
  "(a|hwa|ka|l|m|t|ub)san|seg(mentation)?faults?|segv|sig(segv|abrt|bus|ill|fpe)",
];
const CRASH = new RegExp(`^(${CRASH_WORDS.join("|")})$`);
/** These are crashes only as the whole name: `send_SIGKILL` and `sanitizer_coverage` are none. */
const CRASH_NAMES = [
  "sig(kill|trap|sys)",
  "((hw|kernel)?address|thread|memory|leak|undefined(behaviou?r)?)?saniti[sz]ers?(reports?)?",
];
const CRASH_NAME = new RegExp(`^(${CRASH_NAMES.join("|")})$`, "i");
const PASS = /^(pass(ed|es)?|ok|success|succeeded)$/;

/**
 * Whole words count, as in `node_crash`, `AssertionError` and `IOError`. So `failover` is no crash.
 * A word may also be written as two, as in `ASan` and `core_dump`.
 */
function hasWord(kind, word) {
  const words = kind.replace(/(?<=[a-z])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z]{2})/g, " ").toLowerCase();
  const parts = words.split(/[^a-z]+/);
  return parts.some((part, at) => word.test(part) || (at > 0 && word.test(parts[at - 1] + part)));
}

export const soundsLikePass = (kind) => hasWord(kind, PASS);
export const soundsLikeCrash = (kind) =>
  (hasWord(kind, CRASH) && !soundsLikePass(kind)) || CRASH_NAME.test(kind.replace(/[^a-z]/gi, ""));

/** The kinds that end a run badly and well: those that the address names, or else those that sound so. */
export function outcomeKinds({ events_by_kind }, params = new URLSearchParams()) {
  const known = byInterest(Object.entries(events_by_kind)).map(([kind]) => kind);
  const chosen = (name, sounds) => (params.has(name) ? splitKinds(params.get(name)) : known.filter(sounds));
  const crash = chosen("crash", soundsLikeCrash);
  const pass = chosen("pass", soundsLikePass).filter((kind) => !crash.includes(kind));
  return { crash, pass };
}

/** Common names get the colour of their meaning, and others one that the name picks. */
export function kindClass(kind) {
  if (soundsLikeCrash(kind)) return "hue-crash";
  if (/^(fault|warn)/i.test(kind)) return "hue-fault";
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
