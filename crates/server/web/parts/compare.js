// Choosing two nodes to compare. The first waits in a tray while the user looks for the second.

import { findNodes } from "../api.js";
import { count, form, h } from "../dom.js";
import { diffLink, go } from "../links.js";

const tray = document.getElementById("compare-tray");
let first = null;

export function compareButton(tree, id) {
  return h("button", { class: "compare", onclick: () => choose(tree, id) }, "Compare");
}

function choose(tree, id) {
  const pair = first?.tree === tree && first.id !== id ? [first.id, id] : null;
  first = pair ? null : { tree, id };
  showCompareTray(tree);
  if (pair) go(diffLink(tree, ...pair));
  else tray.querySelector("input").focus();
}

export function showCompareTray(tree) {
  tray.hidden = !first || first.tree !== tree;
  if (tray.hidden) return tray.replaceChildren();
  const input = h("input", {
    placeholder: "Id or key",
    "aria-label": "Id or key to compare with",
    required: true,
  });
  const problem = h("span", { class: "problem", role: "alert" });
  const submit = async () => {
    try {
      const { ids } = await findNodes(tree, input.value);
      if (ids.length === 1 && ids[0] !== first?.id) choose(tree, ids[0]);
      else if (ids.length === 1) problem.textContent = "That is the same node.";
      else if (ids.length === 0) problem.textContent = "No node has that id or key.";
      else problem.textContent = `${count(ids.length, "node")} have that key. Look it up on the tree's page.`;
    } catch (error) {
      problem.textContent = error.message;
    }
  };
  const cancel = () => {
    first = null;
    showCompareTray(tree);
  };
  tray.replaceChildren(
    form(
      {},
      submit,
      h("span", {}, "Comparing ", h("code", {}, first.id), ". Press Compare on another node, or name it:"),
      input,
      h("button", { class: "primary" }, "Show diff"),
      h("button", { type: "button", onclick: cancel }, "Cancel"),
      problem,
    ),
  );
}
