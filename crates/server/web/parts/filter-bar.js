// The choice of kinds and text. A change goes to the address, which builds the view again.

import { lastDescription } from "../api.js";
import { compact, count, form, h, put, visible } from "../dom.js";
import { filterValues, hasText, isFiltered, typedKinds } from "../filter.js";
import { changedLink, go, notePlace } from "../links.js";
import { byInterest, kindClass } from "./kinds.js";

const CHIPS = 10;
const SUGGESTIONS = 1000;

/**
 * Returns the bar, and `showKinds(description, chosen)` to fill it with the tree's kinds.
 * `extras` stand at its end, and a change of filter also sets the parameters in `resets`.
 */
export function filterBar({ tree, filter }, { extras = null, resets = {} } = {}) {
  let kinds = filter.kinds;
  let isPattern = filter.regex !== "" && filter.contains === "";
  const change = (values) => {
    notePlace();
    go(changedLink({ ...resets, ...values }));
  };
  const apply = (values) => {
    const [contains, regex] = isPattern ? ["", text.value] : [text.value, filter.contains && filter.regex];
    change({ contains, regex, digest: regex === filter.regex ? filter.digest : null, ...values });
  };
  const placeholder = () => (isPattern ? "Regular expression" : "Exact text in the body");
  const text = h("input", {
    id: "filter-text",
    type: "search",
    value: filter.contains || filter.regex,
    placeholder: placeholder(),
    "aria-label": "Text in the body",
    oninput: () => hasText(filter) && !text.value && apply(),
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
    list: "all-kinds",
    placeholder: "Kind…",
    "aria-label": "Add a kind",
  });

  const chip = (kind, events) => {
    const chosen = kinds.includes(kind);
    return h(
      "button",
      {
        type: "button",
        id: `chip-${encodeURIComponent(kind)}`,
        class: `chip ${kindClass(kind)}`,
        "aria-pressed": String(chosen),
        title: events == null ? kind : `${count(events, "event")} in the whole tree`,
        onclick: () => apply({ kinds: chosen ? kinds.filter((name) => name !== kind) : [...kinds, kind] }),
      },
      h("span", {}, visible(kind)),
      events != null && h("small", {}, compact(events)),
    );
  };
  const chips = h("div", { class: "chips" });
  const suggestions = h("datalist", { id: "all-kinds" });
  const clear = h("button", { type: "button", onclick: () => change(filterValues({})) }, "Clear");
  const submit = () => {
    const added = typedKinds(other.value);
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
    put(
      chips,
      [...shown].map((kind) => chip(kind, known.get(kind))),
    );
    put(
      suggestions,
      [...known.keys()].slice(0, SUGGESTIONS).map((value) => h("option", { value })),
    );
    if (focused) document.getElementById(focused)?.focus();
  };
  showKinds(lastDescription(tree));
  return { element, showKinds };
}
