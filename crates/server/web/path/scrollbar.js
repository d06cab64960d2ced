// The browser's scrollbar would measure only the rows that exist, so a slider over all depths replaces it.

import { h } from "../dom.js";

/** As in path.css. */
const THUMB_PX = 40;
const PADDING_PX = 2;

export class Scrollbar {
  element = h("input", { type: "range", class: "scrollbar", "aria-label": "Depth", tabindex: -1 });
  /** Where the pointer and the slider were when a drag began. */
  #grip = null;

  constructor(moveTo, released) {
    const bar = this.element;
    const slide = (value) => {
      const before = bar.valueAsNumber;
      bar.value = value;
      if (bar.valueAsNumber !== before) moveTo(bar.valueAsNumber);
    };
    const depthsPerPx = () => (bar.max - bar.min) / (bar.clientHeight - THUMB_PX - 2 * PADDING_PX);
    bar.addEventListener("input", () => moveTo(bar.valueAsNumber));
    // The slider itself would centre its thumb on the pointer, which is a jump of thousands of depths.
    bar.addEventListener("pointerdown", (event) => {
      if (event.button !== 0) return;
      event.preventDefault();
      bar.setPointerCapture(event.pointerId);
      const along = event.clientY - bar.getBoundingClientRect().top - PADDING_PX - THUMB_PX / 2;
      const pointedAt = Number(bar.min) + along * depthsPerPx();
      if (Math.abs(pointedAt - bar.valueAsNumber) > (THUMB_PX / 2 + PADDING_PX) * depthsPerPx())
        slide(pointedAt);
      this.#grip = { y: event.clientY, value: bar.valueAsNumber };
    });
    bar.addEventListener("pointermove", ({ clientY }) => {
      if (this.#grip) slide(this.#grip.value + (clientY - this.#grip.y) * depthsPerPx());
    });
    bar.addEventListener("lostpointercapture", () => {
      this.#grip = null;
      released();
    });
  }

  show({ top, atStart, atEnd }, { firstDepth: min, lastDepth: max }) {
    Object.assign(this.element, { min, max, disabled: atStart && atEnd });
    if (!this.#grip) this.element.value = atStart ? min : atEnd ? max : top;
  }
}
