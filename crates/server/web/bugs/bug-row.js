// One bug: how often it crashes, what is known of it, and the way to its causes.

import { age, h, number, percent, put, visible } from "../dom.js";
import { causesLink, pathLink, treeLink } from "../links.js";
import { asFailures, wordsFor } from "../parts/kinds.js";
import { leadsTo } from "../tree/results.js";

/** A row lasts while its figures change, so that following disturbs no selection or focus. */
export class BugRow {
  #amount = h("a");
  #share = h("meter", { "aria-hidden": "true" });
  #text;
  #badges = h("span", { class: "badges" });
  #shallowest = h("a", { title: "The shortest reproduction" });
  #newest = h("a");

  constructor(tree, query, bug) {
    Object.assign(this, { tree, query });
    this.#text = h("a", { class: "bug-text", title: "Show its causes" }, bugText(bug));
    this.element = h(
      "div",
      { class: "group bug hue-crash", role: "listitem", "data-id": bug.signature },
      h("div", { class: "amount" }, this.#amount, this.#share),
      h("div", { class: "message" }, this.#text, this.#badges),
      h("div", { class: "shallowest" }, this.#shallowest),
      h("div", { class: "newest" }, this.#newest),
    );
    leadsTo(this.element, () => this.#text.getAttribute("href"));
  }

  update(bug, total, crashKinds) {
    const { tree } = this;
    const { kinds } = this.query;
    const isHere = bug.count > 0;
    this.element.classList.toggle("absent", !isHere);
    this.#amount.textContent = number(bug.count);
    this.#amount.title = `List its ${wordsFor(crashKinds).many}`;
    this.#amount.href = treeLink(tree, { kinds: crashKinds, signature: bug.signature, bug_kinds: kinds });
    this.#text.href = causesLink(tree, bug.signature, { kinds });
    Object.assign(this.#share, { value: bug.count / total || 0, title: percent(bug.count / total || 0) });
    const shown = JSON.stringify([bug.trend, bug.status, bug.returned, bug.link, bug.doubt, bug.isUncompared]);
    if (this.#badges.dataset.shown !== shown) put(this.#badges, badges(bug)).dataset.shown = shown;
    if (!isHere) return;
    this.#shallowest.textContent = bug.shallowest ? `depth ${number(bug.shallowest_depth)}` : "removed";
    this.#newest.textContent = age(bug.newest_ms);
    linkToPath(this.#shallowest, tree, bug.shallowest, kinds);
    linkToPath(this.#newest, tree, bug.newest, kinds);
  }
}

/** A pruning may have removed the node. */
function linkToPath(link, tree, node, kinds) {
  if (node) link.href = pathLink(tree, node, { crash: asFailures(kinds) });
  else link.removeAttribute("href");
}

export const bugText = ({ text }) => (text ? visible(text) : h("i", { class: "muted" }, "no message"));

export function badges({ trend, status = "none", returned, link, doubt, isUncompared }) {
  const names = [trend, returned ? "returned" : status !== "none" && status].filter(Boolean);
  return [
    names.map((name) => h("span", { class: `badge ${name}` }, name)),
    isUncompared && h("span", { class: "badge" }, "not compared"),
    Boolean(doubt) && h("span", { class: "badge new", title: doubt }, "may be new"),
    /^https?:\/\//.test(link) && h("a", { class: "ticket", href: link, rel: "noreferrer" }, visible(link)),
  ];
}
