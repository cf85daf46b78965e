import { createElement } from "./components.js";

const TOOLTIP_OFFSET = 14;

export const getColor = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);

/** A canvas that fills its container's width and has a tooltip. Coordinates are CSS pixels. */
export class Chart {
  canvas = createElement("canvas");
  #tooltip = Object.assign(createElement("div.tooltip"), { hidden: true });
  element = createElement("div.chart", this.canvas, this.#tooltip);

  constructor(label, drawChart, describePoint) {
    Object.assign(this.canvas, { role: "img", ariaLabel: label });
    new ResizeObserver(() => requestAnimationFrame(drawChart)).observe(this.element);
    this.canvas.addEventListener("pointermove", ({ offsetX, offsetY }) =>
      this.#showTooltip(describePoint(offsetX, offsetY), offsetX, offsetY),
    );
    this.canvas.addEventListener("pointerleave", () => (this.#tooltip.hidden = true));
  }

  get width() {
    return this.element.clientWidth;
  }

  /** Clears and resizes the canvas, and returns its context. */
  beginFrame(height) {
    this.canvas.style.height = `${height}px`;
    this.canvas.width = this.width * devicePixelRatio;
    this.canvas.height = height * devicePixelRatio;
    const context = this.canvas.getContext("2d");
    context.scale(devicePixelRatio, devicePixelRatio);
    context.font = `11px ${getComputedStyle(document.body).fontFamily}`;
    context.textBaseline = "middle";
    return context;
  }

  #showTooltip(text, x, y) {
    const isLeftHalf = x < this.width / 2;
    Object.assign(this.#tooltip, { hidden: !text, textContent: text });
    Object.assign(this.#tooltip.style, {
      top: `${y + TOOLTIP_OFFSET}px`,
      left: isLeftHalf ? `${x + TOOLTIP_OFFSET}px` : "",
      right: isLeftHalf ? "" : `${this.width - x + TOOLTIP_OFFSET}px`,
    });
  }
}
