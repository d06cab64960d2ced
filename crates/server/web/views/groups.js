// A tree's crashes, or the events of other kinds, grouped by their message.

import { countEvents, searchEvents } from "../api.js";
import { count, h, number, put } from "../dom.js";
import { digestOf, hasText } from "../filter.js";
import { remember } from "../links.js";
import { wordsFor } from "../parts/kinds.js";
import { loadInto, removedKindsNotice, unknownKindNotices } from "../parts/notices.js";
import { afterClick } from "../parts/pointer.js";
import { saveButton } from "../save/button.js";
import { GROUPS } from "../save/formats.js";
import { GroupRow } from "../tree/group-row.js";
import { TreeHead } from "../tree/head.js";
import { ListPlace, MOST_ROWS, PAGE_ROWS } from "../tree/place.js";
import { kindsSearched, noCrashes, nothingFound, removedCrashes } from "../tree/results.js";

/** Events of one commit share a time. The server takes the highest id among them as the newest. */
const newestFirst = (a, b) => b.newest_ms - a.newest_ms || Number(BigInt(b.newest) - BigInt(a.newest));

/** The server sends the largest first, which also settles the other orders' last ties. */
const ORDERS = new Map([
  ["count", { label: "Most", compare: () => 0 }],
  ["shallowest", { label: "Shallowest", compare: (a, b) => a.shallowest_depth - b.shallowest_depth }],
  ["newest", { label: "Newest", compare: newestFirst }],
]);
const AGE_EVERY_MS = 30_000;

const nameOf = ({ kind, body, body_base64 }) => JSON.stringify([kind, body, body_base64]);
const idOf = (group) => digestOf({ body: nameOf(group) });

export async function groupsView(root, route, signal) {
  const head = new TreeHead(root, route, signal);
  const results = root.appendChild(h("section", { class: "results card" }));
  const groups = new Groups(results, head, route, signal);
  await groups.describe();
  groups.start();
}

class Groups {
  #summary = h("h2", { role: "status" });
  #orders = h("div", { class: "segments", role: "group", "aria-label": "Order" });
  #top = h("header", { class: "results-head", hidden: true }, this.#summary, this.#orders);
  #list = h("div", { role: "list" });
  #footer = h("footer", {});
  #warnings = h("div", { class: "notices" });
  #rows = new Map();
  #counts = null;
  /** Has `before`: each group's count in the first answer. */
  #kept;
  /** The kinds that were counted, and a token from just before. */
  #counted = null;
  #hasEvents = false;
  #removedKinds = [];
  #order;
  #wanted;

  constructor(results, head, route, signal) {
    const { tree, filter, params, kept } = route;
    Object.assign(this, {
      tree,
      filter,
      head,
      signal,
      place: new ListPlace(results, this.#list, route, signal),
    });
    this.#kept = kept;
    this.#order = ORDERS.has(params.get("order")) ? params.get("order") : "count";
    this.#wanted = this.place.rows;
    for (const [order, { label }] of ORDERS) {
      const onclick = () => {
        remember({ order: order === "count" ? null : order });
        this.#order = order;
        this.#show();
      };
      this.#orders.append(h("button", { value: order, onclick }, label));
    }
    results.append(this.#top, this.#list, this.#footer);
    head.notices.append(this.#warnings);
    const description = "Every group, with its count and its shallowest and newest node.";
    const pages = () => {
      if (this.#counts === null) throw new Error("The events are not counted yet.");
      return [this.#ordered()];
    };
    head.tools.append(...saveButton({ name: `${tree}-groups`, what: GROUPS, description, pages }, signal));
  }

  async describe() {
    const { description, kinds } = await this.head.describe();
    this.filter = { ...this.filter, kinds };
    if (this.head.isOfAllCrashes && description.pruned)
      this.#removedKinds = description.meanings.crash.filter((kind) => !kinds.includes(kind));
    this.#hasEvents = Object.keys(description.events_by_kind).length > 0;
  }

  start() {
    const { head, signal } = this;
    loadInto(this.#footer, "Counting…", () => this.#count());
    head.follow({
      poll: async () => this.#counts !== null && (await this.#hasChanged()) && this.#count(),
      isEmpty: () => this.#counts?.total === 0,
      describe: () => this.describe(),
    });
    const ageing = setInterval(() => this.#rows.forEach((row) => row.showAge()), AGE_EVERY_MS);
    signal.addEventListener("abort", () => clearInterval(ageing));
  }

  /** Without a kind or a text, every event of the tree would be grouped. */
  get #isAimless() {
    return this.filter.kinds.length === 0 && !hasText(this.filter);
  }

  /** Asking what is new costs far less than counting again. */
  async #hasChanged() {
    const { kinds, since, hadEvents } = this.#counted;
    if (kinds !== String(this.filter.kinds.toSorted())) return true;
    if (this.#isAimless) return hadEvents !== this.#hasEvents;
    const page = await searchEvents(this.tree, this.filter, { since, limit: 1 }, this.signal);
    if (page.nodes.length > 0 || page.cursor !== null) return true;
    this.#counted.since = page.since;
    return false;
  }

  async #count() {
    const { tree, filter, signal } = this;
    let [since, counts] = [null, { total: 0, groups: [] }];
    if (!this.#isAimless) {
      ({ since } = await searchEvents(tree, filter, { since: "now" }, signal));
      counts = await countEvents(tree, filter, { group_by: "body" }, signal);
    }
    await afterClick(signal);
    const isFirst = this.#counts === null;
    this.#counted = { kinds: String(filter.kinds.toSorted()), since, hadEvents: this.#hasEvents };
    this.#counts = counts;
    if (isFirst && this.place.top !== null) {
      const top = this.#ordered().findIndex((group) => idOf(group) === this.place.top);
      this.#wanted = Math.max(this.#wanted, Math.min(top + PAGE_ROWS / 4, MOST_ROWS));
    }
    this.#kept.before ??= new Map(counts.groups.map((group) => [nameOf(group), group.count]));
    put(this.#warnings, unknownKindNotices(counts.unknown_kinds, filter), removedKindsNotice(this.#removedKinds));
    this.#show();
    this.place.restore();
  }

  #ordered() {
    return this.#counts.groups.toSorted(ORDERS.get(this.#order).compare);
  }

  #show() {
    const { total, groups } = this.#counts;
    const rows = new Map();
    for (const group of this.#ordered().slice(0, this.#wanted)) {
      const name = nameOf(group);
      const before = this.#kept.before.get(name) ?? 0;
      const row = this.#rows.get(name) ?? new GroupRow(this, group, before, this.signal);
      row.element.dataset.id ??= idOf(group);
      row.update(group, total);
      const there = this.#list.children[rows.size] ?? null;
      if (there !== row.element) this.#list.insertBefore(row.element, there);
      rows.set(name, row);
    }
    while (this.#list.childElementCount > rows.size) this.#list.lastChild.remove();
    this.#rows = rows;

    const events = wordsFor(groups.map((group) => group.kind)).counted(total);
    this.#summary.textContent = `${events}, ${count(groups.length, "message")}`;
    for (const button of this.#orders.children) button.ariaPressed = button.value === this.#order;
    this.#top.hidden = total === 0;
    const showMore = () => {
      this.#wanted += PAGE_ROWS;
      this.#show();
      this.place.restore();
    };
    const more = [
      `${number(rows.size)} of ${number(groups.length)}`,
      h("button", { onclick: showMore }, "Show more"),
    ];
    if (total === 0) put(this.#footer, this.#empty());
    else put(this.#footer, rows.size < groups.length && more, kindsSearched(this.tree, this.filter));
  }

  #empty() {
    if (!this.#isAimless) return nothingFound(this.tree, this.filter);
    return this.#removedKinds.length > 0 ? removedCrashes(this.tree) : noCrashes(this.tree, this.#hasEvents);
  }
}
