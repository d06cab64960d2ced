// One message: how often it occurs, its shortest reproduction and its newest occurrence.

import { age, h, number, percent, put } from "../dom.js";
import { bodyFilter, filterValues } from "../filter.js";
import { pathLink, treeLink } from "../links.js";
import { eventBody } from "../parts/body.js";
import { asFailures, kindBadge, kindClass, soundsLikeCrash } from "../parts/kinds.js";
import { verdicts } from "../parts/verdicts.js";
import { leadsTo } from "./results.js";

const SIZE = { characters: 300, lines: 3 };

/** A row lasts while its figures change, so that following disturbs no selection, focus or opened trace. */
export class GroupRow {
  #amount = h("strong");
  #added = h("span", { class: "added" });
  #share = h("meter", { "aria-hidden": "true" });
  #shallowest = h("a", { title: "The shortest reproduction" });
  #newest = h("a");
  #verdicts = h("div");
  #group = null;

  /** `countBefore` is the group's count when the view was opened. */
  constructor({ tree, filter }, group, countBefore, signal) {
    Object.assign(this, { tree, countBefore, signal });
    const members = treeLink(tree, filterValues({ ...filter, kinds: [group.kind], ...bodyFilter(group) }));
    const title = "List the nodes with this message";
    const isEmpty = group.body === "";
    const body = isEmpty
      ? h("i", { class: "muted" }, "no message")
      : eventBody(group, { found: filter.contains, size: SIZE });
    this.element = h(
      "div",
      { class: `group ${kindClass(group.kind)}`, role: "listitem" },
      h("div", { class: "amount" }, h("a", { href: members, title }, this.#amount), this.#added, this.#share),
      h(
        "div",
        { class: "message" },
        kindBadge(group.kind),
        " ",
        h("span", { class: "body-cell" }, body),
        this.#verdicts,
      ),
      h("div", { class: "shallowest" }, this.#shallowest),
      h("div", { class: "newest" }, this.#newest),
    );
    leadsTo(this.element, () => this.#shallowest.getAttribute("href"));
  }

  update(group, total) {
    const { tree, countBefore, signal } = this;
    const ending = soundsLikeCrash(group.kind) ? {} : { crash: asFailures([group.kind]) };
    const added = group.count - countBefore;
    this.#amount.textContent = number(group.count);
    this.#added.textContent = added === 0 ? "" : countBefore === 0 ? "new" : `+${number(added)}`;
    Object.assign(this.#share, { value: group.count / total, title: percent(group.count / total) });
    this.#shallowest.textContent = `depth ${number(group.shallowest_depth)}`;
    this.#shallowest.href = pathLink(tree, group.shallowest, ending);
    this.#newest.href = pathLink(tree, group.newest, ending);
    this.#newest.title = new Date(group.newest_ms).toLocaleString();
    if (group.shallowest !== this.#group?.shallowest && soundsLikeCrash(group.kind))
      put(this.#verdicts, verdicts(tree, group.shallowest, signal, "the shallowest"));
    this.#group = group;
    this.showAge();
  }

  showAge() {
    this.#newest.textContent = age(this.#group.newest_ms);
  }
}
