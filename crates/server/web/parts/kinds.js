// What a kind's name says: whether it ends a run, and its colour, which is the same wherever it appears.

import { h, visible } from "../dom.js";
import { splitKinds } from "../filter.js";

const HUES = 7;
const CRASH_WORDS = [
  "crash(ed|es|ing)?|panic(ked|s|king)?|fatal|fail(ed|s|ing|ures?)?|violat\\w+|error(ed|s|ing)?|bugs?",
  "abort(ed|s|ing)?|exceptions?|oom(kill(ed)?)?|deadlock(ed|s|ing)?|coredump(ed|s)?",
  "(a|hwa|ka|l|m|t|ub)san|seg(mentation)?fault(ed|s|ing)?|segv|sig(segv|abrt|bus|ill|fpe)",
];
const CRASH = new RegExp(`^(${CRASH_WORDS.join("|")})$`);
/** These are crashes only as the whole name: `send_SIGKILL` and `sanitizer_coverage` are none. */
const CRASH_NAMES = [
  "sig(kill|trap|sys)",
  "((hw|kernel)?address|thread|memory|leak|undefined(behaviou?r)?)?saniti[sz]ers?(reports?)?",
];
const CRASH_NAME = new RegExp(`^(${CRASH_NAMES.join("|")})$`, "i");
/** A crash unless it is said to pass, before or after. */
const ASSERTION = /^assert(ed|s|ing|ions?)?$/;
const PASS = /^(pass(ed|es)?|ok|success|succeeded)$/;
const FAULT = /^(fault[sy]?|inject\w*|nemesis|chaos)$/;
/** As in `not_ok` and `passed_without_errors`. */
const DENIED = /(?<![a-z])(no|not|without)[^a-z\d]+[a-z]+/g;

/**
 * Where the name last has such a word, or -1. Whole words count, as in `node_crash`, `AssertionError` and `IOError`,
 * so `failover` is no crash. A word may also be written as two, as in `ASan` and `core_dump`.
 */
function lastPlaceOf(word, kind) {
  const words = kind.replace(/(?<=[a-z])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z]{2})/g, " ").toLowerCase();
  const parts = words.replace(DENIED, "").split(/[^a-z]+/);
  return parts.findLastIndex((part, at) => word.test(part) || (at > 0 && word.test(parts[at - 1] + part)));
}

/** Of two endings the later counts, as in `opt_pass_crash` and `crash_test_ok`. */
export const soundsLikePass = (kind) => lastPlaceOf(PASS, kind) > lastPlaceOf(CRASH, kind);

export const soundsLikeCrash = (kind) =>
  (!soundsLikePass(kind) && [CRASH, ASSERTION].some((word) => lastPlaceOf(word, kind) >= 0)) ||
  CRASH_NAME.test(kind.replace(/[^a-z]/gi, ""));

/**
 * The kinds that end a run badly and well: those that the address names, or else those that sound so.
 * A pruned tree can count only the kinds that it has kept whole, and the bugs of a sampled kind or of `crash`.
 */
export function outcomeKinds({ events_by_kind, kinds_truncated, pruned }, params = new URLSearchParams()) {
  const known = pruned ? [...pruned.keep.kinds] : byInterest(Object.entries(events_by_kind)).map(([kind]) => kind);
  if (pruned && !known.some(soundsLikeCrash)) known.push(...Object.keys(pruned.keep.sample).filter(soundsLikeCrash));
  if (pruned && !known.some(soundsLikeCrash)) known.push("crash");
  if (kinds_truncated && !pruned) known.push(...["crash", "pass"].filter((kind) => !known.includes(kind)));
  const chosen = (name, sounds) => (params.has(name) ? splitKinds(params.get(name)) : known.filter(sounds));
  const crash = chosen("crash", soundsLikeCrash);
  const pass = chosen("pass", soundsLikePass).filter((kind) => !crash.includes(kind));
  return { crash, pass };
}

/** A pruning keeps the bugs of `crash` and of each kind that it names, also where it removes their crashes. */
export function bugKinds(description) {
  const { pruned } = description;
  const stored = pruned ? [...Object.keys(pruned.keep.sample), "crash"].filter(soundsLikeCrash) : [];
  return [...new Set([...outcomeKinds(description).crash, ...stored])];
}

/** The kinds that may cause a crash: those that the address names, or else those that sound so. */
export function faultKinds({ events_by_kind, kinds_truncated, pruned }, params) {
  if (params.has("of")) return splitKinds(params.get("of"));
  const sounds = (kind) => lastPlaceOf(FAULT, kind) >= 0 && !soundsLikeCrash(kind);
  // A pruned tree has stored the causes of only this kind.
  if (pruned) return ["fault"];
  return [...new Set([...Object.keys(events_by_kind), ...(kinds_truncated ? ["fault"] : [])])].filter(sounds);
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
