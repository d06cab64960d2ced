// Below a path's rows: where the user is, the last remark, and the ways to go elsewhere or to save it.

import { readPath } from "../api.js";
import { form, h, number } from "../dom.js";
import { popoverButton } from "../parts/popover.js";
import { PageSize } from "../request.js";
import { saveButton } from "../save/button.js";
import { PATH } from "../save/formats.js";
import { DEEPEST, parseDepth } from "./source.js";

const SAVED_DEPTHS_PER_PAGE = 25_000;
const KEYS = [
  ["j k", "mark the next or previous row"],
  ["n N", "next or previous match of the filter"],
  ["b", "branches of the marked node"],
  ["Tab", "links of the marked node"],
  ["Home End", "root or leaf"],
  ["/", "find text"],
];

export class Footer {
  #source;
  #position = h("span", { class: "position" });
  #remark = h("span", { class: "remark", role: "status" });

  constructor(source, { mark, jumpTo }) {
    this.#source = source;
    const depth = h("input", {
      inputmode: "numeric",
      placeholder: "Go to depth",
      "aria-label": "Go to depth",
    });
    const submit = () => {
      const wanted = parseDepth(depth.value.replace(/[\s,]/g, ""));
      const { firstDepth, lastDepth } = source;
      if (wanted !== null && wanted >= firstDepth && wanted <= lastDepth) mark(wanted);
      else this.say(`Depths go from ${number(firstDepth)} to ${number(lastDepth)}.`);
    };
    const end = (label, at) => h("button", { onclick: () => jumpTo(at) }, label);
    const keys = h(
      "dl",
      {},
      KEYS.map(([key, action]) => [h("dt", {}, h("kbd", {}, key)), h("dd", {}, action)]),
    );
    this.element = h(
      "footer",
      { class: "pane-footer" },
      this.#position,
      this.#remark,
      h(
        "div",
        { class: "tools" },
        end(source.firstDepth ? "Fork" : "Root", 0),
        end("Leaf", DEEPEST),
        form({}, submit, depth),
        this.#saveButton(),
        popoverButton({ class: "keys", "aria-label": "Keys" }, "?", keys),
      ),
    );
  }

  say(text) {
    this.#remark.textContent = text;
  }

  showPosition({ top, bottom }) {
    const range = `Depths ${number(top)} to ${number(bottom)} of ${number(this.#source.lastDepth)}`;
    this.#position.textContent = this.#source.isFiltered ? `${range}, matching nodes only` : range;
  }

  #saveButton() {
    const { tree, leaf, filter, firstDepth, isFiltered, signal } = this.#source;
    async function* pages(saving) {
      const size = new PageSize(SAVED_DEPTHS_PER_PAGE);
      for (let from_depth = firstDepth, length = Infinity; from_depth < length;) {
        yield await size.fit(async (depths, mostBytes) => {
          const range = { from_depth, to_depth: from_depth + depths - 1 };
          const page = await readPath(tree, leaf, filter, range, saving, mostBytes);
          [from_depth, length] = [range.to_depth + 1, page.length];
          return page.nodes;
        });
      }
    }
    const description = `Every ${isFiltered ? "matching " : ""}node from the ${firstDepth ? "fork" : "root"} to the leaf.`;
    return saveButton({ name: `${tree}-path-${leaf}`, what: PATH, description, pages }, signal);
  }
}
