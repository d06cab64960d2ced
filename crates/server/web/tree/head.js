// What a tree's views share: its size, the look-up, the tabs, the filter and the switch to follow it.

import { describeTree } from "../api.js";
import { form, h, put, shortId } from "../dom.js";
import { hasSelection, SELECTION, typedKinds } from "../filter.js";
import { causesLink, changedLink, go, pathLink, remember, treeLink } from "../links.js";
import { filterBar } from "../parts/filter-bar.js";
import { ALL_CRASHES, bugKinds, outcomeKinds, spelledOut } from "../parts/kinds.js";
import { afterClick } from "../parts/pointer.js";
import { keepPolling } from "../parts/polling.js";
import { field, popoverButton } from "../parts/popover.js";
import { boxText, fromBox } from "../parts/text-box.js";
import { treeFacts } from "../parts/tree-facts.js";
import { keepVerdictsFresh } from "../parts/verdicts.js";
import { showTabs, tabList } from "./tabs.js";

const DESCRIBE_EVERY_MS = 2_000;
/** A new filter starts a new list. */
const RESETS = { key: null, rows: null, top: null, last: null };

export class TreeHead {
  /** The right end of the row of tabs, for the view's own controls. */
  tools = h("div", { class: "tools" });
  notices = h("div", { class: "notices" });
  #route;
  #signal;
  #bar;
  #kinds;
  #saysNoNodes = false;
  #facts = h("span", { class: "facts" });
  #tabs = tabList();
  #follow = h("button", { class: "follow", title: "Show new matches as they are appended" }, "Follow");

  constructor(root, route, signal) {
    const { tree, filter, params } = route;
    [this.#route, this.#signal, this.#kinds] = [route, signal, filter.kinds];
    this.#bar = filterBar(route, { resets: RESETS });
    if (!params.has("key") && route.view !== "bugs") this.tools.append(...selectionButton(filter));
    this.#follow.ariaPressed = params.has("follow");
    this.#follow.addEventListener("click", () => this.#setFollowing(!this.#isFollowing));
    this.#showTabs();
    root.append(
      h(
        "header",
        { class: "view-head" },
        h("h1", {}, tree),
        this.#facts,
        lookupForm(tree, params.get("key")),
      ),
      this.#bar.element,
      hasSelection(filter) ? selectionSummary(tree, filter) : "",
      filter.digest ? digestSummary() : "",
      this.notices,
      h("div", { class: "tab-row" }, this.#tabs, this.tools),
    );
  }

  /**
   * Runs `poll` while the user follows. It also runs while the list `isEmpty()`, which promises to show what
   * comes, and what then comes switches following on.
   */
  follow({ poll, isEmpty, describe }) {
    const isWanted = () => this.#isFollowing || isEmpty();
    let describedAt = performance.now();
    const pollAndStay = async () => {
      const wasEmpty = isEmpty();
      if (performance.now() - describedAt >= DESCRIBE_EVERY_MS) {
        await describe();
        describedAt = performance.now();
      }
      await poll();
      if (wasEmpty && !isEmpty()) this.#setFollowing(true);
    };
    keepPolling({ poll: pollAndStay, isWanted, notices: this.notices }, this.#signal);
    // The first nodes may have come between the description and the list.
    keepPolling({ poll: describe, isWanted: () => this.#saysNoNodes && !isWanted() }, this.#signal);
    keepVerdictsFresh(isWanted, this.#signal);
    this.tools.append(this.#follow);
  }

  #setFollowing(isOn) {
    this.#follow.ariaPressed = isOn;
    remember({ follow: isOn ? 1 : null });
    this.#showTabs();
  }

  get #isFollowing() {
    return this.#follow.ariaPressed === "true";
  }

  /** Whether the view is of every kind of crash, also those that appear later, and not of kinds that were chosen. */
  get isOfAllCrashes() {
    const { view, filter, params } = this.#route;
    if (view !== "search") return filter.kinds.length === 0;
    return filter.kinds.length > 0 && String(filter.kinds) === params.get("implied");
  }

  /** Shows the tree's size and kinds afresh. Resolves to its description, and the kinds that the view is of. */
  async describe() {
    const description = await describeTree(this.#route.tree, this.#signal);
    await afterClick(this.#signal);
    const { view, filter } = this.#route;
    const crashKinds = view === "groups" ? outcomeKinds(description).crash : description.meanings.crash;
    let kinds = this.isOfAllCrashes ? [...new Set([...this.#kinds, ...crashKinds])] : this.#kinds;
    if (view === "bugs") kinds = spelledOut(description, bugKinds(description, filter.kinds));
    put(this.#facts, treeFacts(description));
    this.#saysNoNodes = description.nodes === 0;
    this.#bar.showKinds(description, kinds);
    this.#kinds = kinds;
    this.#showTabs();
    return { description, kinds };
  }

  #showTabs() {
    const { view, tree, filter, params } = this.#route;
    const isImplied = ["", ALL_CRASHES].includes(String(filter.kinds)) || this.isOfAllCrashes;
    const [current, follow] = [params.has("key") ? null : view, this.#isFollowing ? 1 : null];
    showTabs(this.#tabs, { tree, current, filter: { ...filter, kinds: this.#kinds }, isImplied, follow });
  }
}

function lookupForm(tree, key) {
  const name = "Node id or key";
  const input = h("input", {
    id: "lookup",
    value: boxText(key),
    placeholder: name,
    "aria-label": name,
    required: true,
  });
  return form(
    { class: "lookup" },
    () => go(treeLink(tree, { key: fromBox(input.value, key) })),
    input,
    h("button", {}, "Look up"),
  );
}

/** Chooses events by what came before them on their paths. */
function selectionButton(filter) {
  const input = (name, attributes) => h("input", { name, value: boxText(filter[name]), ...attributes });
  const problem = h(
    "p",
    { class: "problem", role: "alert", hidden: true },
    "Name the kind of the earlier event.",
  );
  const fields = form(
    {},
    () => {
      const values = Object.fromEntries(new FormData(fields));
      for (const name in values) values[name] = fromBox(values[name], filter[name]);
      for (const name of ["preceded_by", "not_preceded_by"])
        values[name] = typedKinds(values[name]).join(",");
      const lacksKind =
        (values.preceded_by_contains || values.within) && !values.preceded_by && !values.not_preceded_by;
      problem.hidden = !lacksKind;
      if (lacksKind) fields.elements.preceded_by.focus();
      else go(changedLink({ ...values, ...RESETS }));
    },
    field("Preceded by", input("preceded_by", { list: "all-kinds", placeholder: "kinds, such as fault" })),
    field("Not preceded by", input("not_preceded_by", { list: "all-kinds", placeholder: "kinds" })),
    field("whose body holds", input("preceded_by_contains", { placeholder: "any text" })),
    field("within", input("within", { pattern: "\\d+", placeholder: "any number of depths" })),
    field("Under the node", input("under", { pattern: "\\d+", placeholder: "id" })),
    problem,
    h("div", { class: "actions" }, h("button", { class: "primary" }, "Apply")),
  );
  return popoverButton({}, "Preceded by…", fields);
}

function digestSummary() {
  const without = h(
    "a",
    { href: changedLink({ digest: null, ...RESETS }) },
    "Show all that the pattern matches",
  );
  return h("p", { class: "selection" }, "Only one message, which is too long for a pattern. ", without);
}

function selectionSummary(tree, filter) {
  const { kinds, signature, under, preceded_by, not_preceded_by, preceded_by_contains, within } = filter;
  const parts = [
    signature && ["of bug ", h("a", { href: causesLink(tree, encodeURIComponent(signature), { kinds }) }, signature)],
    under && ["under node ", h("a", { href: pathLink(tree, encodeURIComponent(under)) }, shortId(under))],
    preceded_by && ["preceded by ", h("code", {}, preceded_by)],
    not_preceded_by && ["not preceded by ", h("code", {}, not_preceded_by)],
    preceded_by_contains && ["whose body holds ", h("code", {}, preceded_by_contains)],
    within && `at most ${within} depths above`,
  ];
  const without = changedLink({ ...Object.fromEntries(SELECTION.map((name) => [name, null])), ...RESETS });
  const words = parts.filter(Boolean).map((part, at) => [at > 0 && ", ", part]);
  return h(
    "p",
    { class: "selection" },
    "Only events ",
    words,
    ". ",
    h("a", { href: without }, "Search everywhere"),
  );
}
