// A tree's size in a few words.

import { byteSize, count, h, number } from "../dom.js";

export function treeFacts({ nodes, max_depth, bytes, state }) {
  const facts = [count(nodes, "node"), `depth ${number(max_depth)}`, byteSize(bytes)];
  return (state === "open" ? facts : [...facts, state]).map((fact) => h("span", {}, fact));
}
