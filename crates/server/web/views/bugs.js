// A tree's crashes, grouped into bugs by their signatures.

import { describeTree, listTrees } from "../api.js";
import { BugRow } from "../bugs/bug-row.js";
import { compareBugs } from "../bugs/comparison.js";
import { count, h, number, put } from "../dom.js";
import { bugChoice, changedLink, go } from "../links.js";
import { ALL_CRASHES, bugKinds, otherCrashes, wordsFor } from "../parts/kinds.js";
import {
  emptyState,
  loadInto,
  removedKindsNotice,
  sameCommand,
  someKinds,
  uncomparedNotice,
  unknownKindNotices,
} from "../parts/notices.js";
import { afterClick } from "../parts/pointer.js";
import { TreeHead } from "../tree/head.js";
import { ListPlace, PAGE_ROWS } from "../tree/place.js";
import { noCrashes, nothingFound, REMOVED_CRASHES, removedCrashes } from "../tree/results.js";

/** Marks, rules and the earlier tree change with no sign in this tree's description. */
const RELOAD_EVERY_MS = 8_000;

export async function bugsView(root, route, signal) {
  const head = new TreeHead(root, route, signal);
  const bugs = new Bugs(root.appendChild(h("section", { class: "results card" })), head, route, signal);
  await bugs.describe();
  bugs.start();
}

class Bugs {
  #summary = h("h2", { role: "status" });
  #top = h("header", { class: "results-head", hidden: true }, this.#summary);
  #list = h("div", { role: "list" });
  #footer = h("footer", {});
  #warnings = h("div", { class: "notices" });
  #rows = new Map();
  #description = null;
  /** Those of the query, or else those that the server will choose. */
  #kinds = [];
  #found = null;
  /** The kinds that were counted, and how many events the tree had of each just before. */
  #counted = null;
  #loadedAt = 0;
  #wanted;

  constructor(results, head, route, signal) {
    const { tree, filter } = route;
    const query = bugChoice(tree);
    Object.assign(this, { tree, filter, query, head, signal, place: new ListPlace(results, this.#list, route, signal) });
    this.#wanted = this.place.rows;
    results.append(this.#top, this.#list, this.#footer);
    head.notices.append(this.#warnings);
    head.tools.append(againstChoice(tree, query.against, signal), hideButton(query.hide));
  }

  async describe() {
    ({ description: this.#description, kinds: this.#kinds } = await this.head.describe());
    const chosen = (await this.#onlyEarlierTreeHasOtherCrashes()) ? [ALL_CRASHES] : this.filter.kinds;
    this.query.kinds = bugKinds(this.#description, chosen);
  }

  /** The bugs of such kinds are gone. Asking for them counts no further crash of this tree. */
  async #onlyEarlierTreeHasOtherCrashes() {
    const { filter, query, signal } = this;
    if (!query.against || filter.kinds.length > 0 || otherCrashes(this.#description).length > 0) return false;
    // The question about bugs says what is wrong with that tree.
    const earlier = await describeTree(encodeURIComponent(query.against), signal).catch(() => null);
    return earlier !== null && !earlier.meanings.truncated && otherCrashes(earlier).length > 0;
  }

  start() {
    loadInto(this.#footer, "Grouping the crashes…", () => this.#load());
    this.head.follow({
      poll: () => this.#found !== null && (this.#counted !== this.#events || this.#isOld) && this.#load(),
      isEmpty: () => this.#found?.total === 0,
      describe: () => this.describe(),
    });
  }

  get #isOld() {
    return performance.now() - this.#loadedAt >= RELOAD_EVERY_MS;
  }

  get #events() {
    const all = this.#description.events_by_kind;
    return JSON.stringify([Object.keys(all).length > 0, this.#kinds.map((kind) => [kind, all[kind]])]);
  }

  async #load() {
    const { tree, query, signal } = this;
    const counted = this.#events;
    const found = await compareBugs(tree, query, signal);
    await afterClick(signal);
    [this.#found, this.#counted, this.#loadedAt] = [found, counted, performance.now()];
    const unknown = !query.kinds.includes(ALL_CRASHES) && unknownKindNotices(found.unknown_kinds, query);
    const pruned = [removedKindsNotice(found.removed_kinds), uncomparedNotice(query.against, found.uncompared_kinds)];
    put(this.#warnings, unknown, pruned, this.#whichKinds());
    this.#show();
  }

  #whichKinds() {
    const { tree, filter, query } = this;
    const { kinds, uncompared_kinds } = this.#found;
    if (String(query.kinds) === ALL_CRASHES)
      return kinds.length > 1 && sameCommand(kinds, ["bugs", tree], query, uncompared_kinds);
    const others = otherCrashes(this.#description);
    if (!["", "crash"].includes(String(filter.kinds)) || others.length === 0) return null;
    const all = h("a", { href: changedLink({ kinds: ALL_CRASHES }) }, "Count them too");
    return h("p", { class: "muted kinds-shown" }, `Other kinds are named like crashes: ${someKinds(others)}. `, all);
  }

  #show() {
    const { total, total_bugs, new_bugs, uncompared_bugs, bugs } = this.#found;
    const rows = new Map();
    for (const bug of bugs.slice(0, this.#wanted)) {
      const row = this.#rows.get(bug.signature) ?? new BugRow(this.tree, this.query, bug);
      row.update(bug, total, this.#kinds);
      const there = this.#list.children[rows.size] ?? null;
      if (there !== row.element) this.#list.insertBefore(row.element, there);
      rows.set(bug.signature, row);
    }
    while (this.#list.childElementCount > rows.size) this.#list.lastChild.remove();
    this.#rows = rows;

    const marked = bugs.filter((bug) => bug.trend === "new" && bug.status !== "none" && !bug.returned).length;
    const fresh = this.query.against ? `, ${number(new_bugs + marked)} new${marked ? `, ${number(marked)} of them marked` : ""}` : "";
    const uncompared = uncompared_bugs > 0 ? `, ${number(uncompared_bugs)} not compared` : "";
    const { counted, group } = wordsFor(this.#kinds);
    const totals = `${counted(total)}, ${count(total_bugs, group)}${fresh}${uncompared}`;
    this.#summary.textContent = this.#hasOnlyRemoved ? REMOVED_CRASHES : totals;
    this.#top.hidden = total === 0 && bugs.length === 0;
    put(this.#footer, this.#rest());
    this.place.restore();
  }

  get #hasOnlyRemoved() {
    const { total, removed_kinds } = this.#found;
    return total === 0 && removed_kinds.some((kind) => this.#kinds.includes(kind));
  }

  #rest() {
    const { total, bugs } = this.#found;
    const showMore = () => {
      this.#wanted += PAGE_ROWS;
      this.#show();
    };
    if (this.#rows.size < bugs.length)
      return [`${number(this.#rows.size)} of ${number(bugs.length)}`, h("button", { onclick: showMore }, "Show more")];
    if (bugs.length > 0) return null;
    if (total > 0) return emptyState("Every bug is known or fixed");
    if (this.#hasOnlyRemoved) return removedCrashes(this.tree);
    const { kinds } = this.filter;
    if (kinds.length > 0 && !kinds.includes(ALL_CRASHES)) return nothingFound(this.tree, { kinds });
    return noCrashes(this.tree, this.#kinds.length === 0 && this.#description.nodes > 0);
  }
}

function againstChoice(tree, against, signal) {
  const option = (name) => h("option", { value: name, selected: name === against }, `Against ${name}`);
  const none = h("option", { value: "" }, "Compare with a tree…");
  const onchange = ({ target }) => go(changedLink({ against: target.value }));
  const attributes = { id: "against", "aria-label": "An earlier tree to compare with", onchange };
  const choice = h("select", attributes, none, against && option(against));
  const offer = (trees) => choice.append(...trees.filter((name) => ![tree, against].includes(name)).map(option));
  listTrees(signal).then(offer, () => (none.textContent = "The trees could not be listed"));
  return choice;
}

function hideButton(hide) {
  const onclick = () => go(changedLink({ hide: hide ? null : "known,fixed" }));
  const title = "Leave out the bugs that are marked as known or fixed, unless they have returned";
  return h("button", { id: "hide", title, "aria-pressed": String(Boolean(hide)), onclick }, "Hide known");
}
