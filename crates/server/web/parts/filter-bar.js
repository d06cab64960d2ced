// The choice of kinds and text. A change goes to the address, which builds the view again.

import { lastDescription } from "../api.js";
import { form, h, put, visible } from "../dom.js";
import { filterValues, hasText, isFiltered, typedKinds } from "../filter.js";
import { changedLink, go, notePlace } from "../links.js";
import { byInterest, chipFigure, kindClass } from "./kinds.js";
import { boxText, fromBox } from "./text-box.js";

const CHIPS = 10;
const SUGGESTIONS = 1000;

/** The bar that was built last, and `draft(filter)`: what the user has typed into it since it asked for that. */
let previous = null;

/**
 * Returns the bar, and `showKinds(description, chosen)` to fill it with the tree's kinds.
 * `extras` stand at its end, and a change of filter also sets the parameters in `resets`.
 * With `leavesOnEnter`, the keys that follow Enter go to the view and not into the box.
 */
export function filterBar({ view, tree, ids, filter }, { extras = null, resets = {}, leavesOnEnter = false } = {}) {
  let kinds = filter.kinds;
  const place = String([view, tree, ids]);
  const draft = previous?.place === place && previous.element.isConnected ? previous.draft(filter) : null;
  const given = draft?.given ?? (filter.contains || filter.regex);
  let isPattern = draft?.isPattern ?? (filter.regex !== "" && filter.contains === "");
  let asked = filter;
  const change = (values) => {
    asked = values;
    notePlace();
    go(changedLink({ ...resets, ...values }));
  };
  const apply = (values) => {
    const typed = fromBox(text.value, given);
    const [contains, regex] = isPattern ? ["", typed] : [typed, typed && filter.contains && filter.regex];
    change({ contains, regex, digest: regex === filter.regex ? filter.digest : null, ...values });
  };
  const placeholder = () => (isPattern ? "Regular expression" : "Exact text in the body");
  const text = h("input", {
    id: "filter-text",
    type: "search",
    value: draft?.text ?? boxText(given),
    placeholder: placeholder(),
    "aria-label": "Text in the body",
    oninput: () => hasText(asked) && !text.value && apply(),
  });
  const togglePattern = ({ target }) => {
    isPattern = !isPattern;
    target.ariaPressed = isPattern;
    text.placeholder = placeholder();
    text.focus();
  };
  const asPattern = h(
    "button",
    {
      type: "button",
      class: "pattern",
      title: "Read the text as a regular expression. (?i) ignores case.",
      "aria-label": "Regular expression",
      "aria-pressed": String(isPattern),
      onclick: togglePattern,
    },
    ".*",
  );
  const other = h("input", {
    id: "filter-kind",
    value: draft?.kind,
    list: "all-kinds",
    placeholder: "Kind…",
    "aria-label": "Add a kind",
  });

  /** A chip lasts while its figure changes, so that following disturbs no press and no focus. */
  const drawn = new Map();
  const chip = (kind, figure) => {
    const onclick = () =>
      apply({ kinds: kinds.includes(kind) ? kinds.filter((name) => name !== kind) : [...kinds, kind] });
    const attributes = {
      type: "button",
      id: `chip-${encodeURIComponent(kind)}`,
      class: `chip ${kindClass(kind)}`,
    };
    if (!drawn.has(kind))
      drawn.set(kind, h("button", { ...attributes, onclick }, h("span", {}, visible(kind)), h("small")));
    const button = drawn.get(kind);
    button.ariaPressed = kinds.includes(kind);
    button.title = figure?.title ?? kind;
    Object.assign(button.lastChild, { hidden: !figure, textContent: figure?.text ?? "" });
    return button;
  };
  const chips = h("div", { class: "chips" });
  const suggestions = h("datalist", { id: "all-kinds" });
  const clearAll = () => {
    text.value = other.value = "";
    change(filterValues({}));
  };
  const clear = h("button", { type: "button", onclick: clearAll }, "Clear");
  const submit = () => {
    const added = typedKinds(other.value);
    other.value = "";
    if (leavesOnEnter) document.activeElement.blur();
    apply(added.length > 0 && { kinds: [...new Set([...kinds, ...added])] });
  };
  const element = h(
    "div",
    { class: "filter-bar" },
    form(
      { role: "search" },
      submit,
      h("div", { class: "kind-filter" }, chips, other, suggestions),
      h(
        "div",
        { class: "text-filter" },
        text,
        asPattern,
        h("button", {}, "Filter"),
        isFiltered(filter) && clear,
      ),
    ),
    extras,
  );

  const showKinds = (description, chosen = kinds) => {
    kinds = chosen;
    const known = new Map(byInterest(Object.entries(description?.events_by_kind ?? {})));
    const shown = new Set([...[...known.keys()].slice(0, CHIPS), ...kinds]);
    const focused = chips.contains(document.activeElement) && document.activeElement.id;
    const buttons = [...shown].map((kind) => chip(kind, known.has(kind) ? chipFigure(description, kind) : null));
    if (
      buttons.length !== chips.childElementCount ||
      buttons.some((button, at) => button !== chips.children[at])
    )
      put(chips, buttons);
    const names = [...known.keys()].slice(0, SUGGESTIONS).sort();
    if (String(names) !== String([...suggestions.options].map((option) => option.value)))
      put(
        suggestions,
        names.map((value) => h("option", { value })),
      );
    if (focused) document.getElementById(focused)?.focus();
  };
  showKinds(lastDescription(tree));
  previous = {
    place,
    element,
    draft: (next) =>
      ["contains", "regex"].every((name) => next[name] === (asked[name] ?? ""))
        ? { given, isPattern, text: text.value, kind: other.value }
        : null,
  };
  return { element, showKinds };
}
