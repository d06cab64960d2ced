// A tree's size in a few words.

import { byteSize, count, h, number } from "../dom.js";

/** Null unless the tree is due. */
export function dueText({ policy, policy_due, policy_due_s }) {
  if (!policy_due) return null;
  const [hours, minutes] = [3600, 60].map((unit) => Math.floor(policy_due_s / unit));
  const left = hours > 1 ? `about ${hours} h` : minutes > 0 ? `about ${minutes} min` : "under a minute";
  return `due to be ${policy.drop ? "dropped" : "pruned"} in ${left}`;
}

export function treeFacts(description) {
  const { nodes, max_depth, bytes, state } = description;
  const facts = [count(nodes, "node"), `depth ${number(max_depth)}`, byteSize(bytes)];
  if (state !== "open") facts.push(state);
  const due = dueText(description);
  return [facts.map((fact) => h("span", {}, fact)), due && h("span", { class: "due" }, due)];
}
