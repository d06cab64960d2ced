// A button that opens a small panel below it. Escape or a click elsewhere closes that.

import { h } from "../dom.js";

const MARGIN_PX = 8;

export function popoverButton(attributes, label, ...content) {
  const panel = h("div", { class: "popover card", popover: true }, content);
  const button = h("button", { type: "button", ...attributes }, label);
  button.popoverTargetElement = panel;
  panel.addEventListener("beforetoggle", () => requestAnimationFrame(place));
  const place = () => {
    const { left, top, bottom } = button.getBoundingClientRect();
    const fitsBelow = bottom + panel.offsetHeight + MARGIN_PX < innerHeight;
    panel.style.left = `${Math.max(MARGIN_PX, Math.min(left, innerWidth - panel.offsetWidth - MARGIN_PX))}px`;
    panel.style.top = `${fitsBelow ? bottom + 4 : Math.max(0, top - panel.offsetHeight - 4)}px`;
  };
  return [button, panel];
}

export function field(label, input) {
  return h("label", { class: "field" }, h("span", {}, label), input);
}
