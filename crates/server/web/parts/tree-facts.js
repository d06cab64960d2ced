// A tree's size in a few words.

import { byteSize, count, h, number } from "../dom.js";

export function treeFacts({ nodes, max_depth, bytes, state, policy, policy_due }) {
  const facts = [count(nodes, "node"), `depth ${number(max_depth)}`, byteSize(bytes)];
  if (state !== "open") facts.push(state);
  if (policy_due) facts.push(`due to be ${policy.drop ? "dropped" : "pruned"}`);
  return facts.map((fact) => h("span", {}, fact));
}
