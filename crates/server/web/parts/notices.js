// What is shown in place of content: errors, empty states and waiting.

import { h, pause, visible, visibleLines } from "../dom.js";
import { splitKinds } from "../filter.js";
import { changedLink } from "../links.js";
import { isHealthy } from "../request.js";

const RECOVER_EVERY_MS = 3_000;

const TITLES = {
  bad_request: "The server cannot read this request",
  unauthorized: "This cluster needs a token",
  forbidden: "This token may not read",
  unknown_tree: "No such tree",
  unknown_node: "No such node",
  removed: "Removed by pruning",
  too_large: "Too much to show at once",
  corrupt: "Stored data is damaged",
  overloaded: "The cluster is busy",
  unavailable: "The cluster cannot answer now",
};

/** What an outage caused is tried again by itself, for as long as the notice is shown. */
export function errorNotice(error, retry) {
  const isFinal = ["bad_request", "unknown_tree", "unknown_node", "removed", "too_large"].includes(error.code);
  const notice = h(
    "div",
    { class: "notice error", role: "alert" },
    h("strong", {}, TITLES[error.code] ?? "Something went wrong"),
    h("span", { class: "lines" }, visibleLines(error.message)),
    error.code === "unknown_tree" && h("a", { href: "#/" }, "See all trees"),
    !isFinal && h("button", { onclick: retry }, "Try again"),
  );
  if (error.retryable) recover(notice, retry);
  return notice;
}

/** Calls `retry` once the server is healthy, unless `notice` has left the page by then. */
export async function recover(notice, retry) {
  do await pause(RECOVER_EVERY_MS);
  while (notice.isConnected && !(await isHealthy()));
  if (notice.isConnected) retry();
}

/** Runs `load`, which fills `element`. An error shows there instead, until another try succeeds. */
export async function loadInto(element, text, load) {
  element.replaceChildren(waiting(text));
  try {
    await load();
  } catch (error) {
    element.replaceChildren(errorNotice(error, () => loadInto(element, text, load)));
  }
}

/** One notice for each kind that the tree has never seen, with links that correct the filter. */
export function unknownKindNotices(unknown, filter) {
  return Object.entries(unknown ?? {}).map(([kind, nearest]) => {
    const corrected = (near) => {
      const correct = (kinds) => splitKinds(String(kinds ?? "")).map((name) => (name === kind ? near : name));
      const fields = ["kinds", "of", "preceded_by"].filter((field) => field in filter);
      return changedLink(Object.fromEntries(fields.map((field) => [field, correct(filter[field])])));
    };
    const links = nearest.flatMap((near, at) => [
      at > 0 && " or ",
      h("a", { href: corrected(near) }, visible(near)),
    ]);
    return h(
      "div",
      { class: "notice warning", role: "status" },
      h("strong", {}, `This tree has no event of kind “${visible(kind)}”.`),
      nearest.length > 0 && h("span", {}, "Did you mean ", links, "?"),
    );
  });
}

export function emptyState(title, ...advice) {
  return h("div", { class: "empty" }, h("strong", {}, title), h("p", {}, advice));
}

export function waiting(text) {
  return h("div", { class: "waiting", role: "status" }, text);
}

const KINDS_NAMED = 8;

export const someKinds = (kinds) =>
  kinds.slice(0, KINDS_NAMED).map(visible).join(", ") + (kinds.length > KINDS_NAMED ? ", …" : "");

const shellWord = (text) => (/^[\w@,.:/+-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`);

/** For kinds that the server has chosen. The command gets those of the `options` that are set, and lacks the `further` kinds. */
export function sameCommand(kinds, words, options, further = []) {
  const given = Object.entries(options).filter(([, value]) => String(value ?? ""));
  const all = ["rootline", ...words, ...given.flatMap(([name, value]) => [`--${name}`, String(value)])];
  const command = h("code", {}, visible(all.map(shellWord).join(" ")));
  const more = further.length > 0 && ` It also counts ${someKinds(further)}, which that command leaves out.`;
  return h("p", { class: "muted kinds-shown" }, `This counts the kinds ${someKinds(kinds)}, as `, command, " does.", more);
}

export const uncomparedNotice = (against, kinds) =>
  kinds.length > 0 &&
  h(
    "div",
    { class: "notice warning", role: "status" },
    `A pruning of ${against} has removed its crashes of these kinds, so their bugs may be new: ${someKinds(kinds)}.`,
  );

export const removedKindsNotice = (kinds) =>
  kinds.length > 0 &&
  h(
    "div",
    { class: "notice warning", role: "status" },
    `A pruning has removed crashes of these kinds, so they are left out: ${kinds.map(visible).join(", ")}.`,
  );

export const thinnedNotice = () =>
  h("div", { class: "notice warning", role: "status" }, "This tree was pruned. The nodes that were removed are not listed.");
