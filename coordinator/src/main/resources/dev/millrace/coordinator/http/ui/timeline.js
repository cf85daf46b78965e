import { Chart, getColor } from "./chart.js";
import { createElement, updateChildren } from "./components.js";
import { formatAttemptName, formatConstant, formatCount, formatDuration } from "./format.js";
import { CATEGORY_LABELS, isVerificationReference, layOutAttempts } from "./timeline-layout.js";

const LABEL_WIDTH = 84;
const LABEL_HEIGHT = 15;
const AXIS_HEIGHT = 22;
const TICK_SPACING = 90;
const LANE_HEIGHT = 20;
const MAX_PLOT_HEIGHT = 480;
const MIN_EVENT_SIZE = 2.5; // Keeps one failure or backup visible among thousands of lanes.
const MIN_DRAG_DISTANCE = 8;
const MAX_MESSAGE_LENGTH = 300;

/** Attempts by worker and time. Dragging zooms in on a rectangle. */
export class Timeline {
  #chart = new Chart(
    "Timeline of attempts",
    () => this.#drawChart(),
    (x, y) => this.#describePoint(x, y),
  );
  #legend = createElement("div.row.legend.spacer");
  #zoomHint = createElement("span.legend", "Drag to zoom");
  #resetButton = Object.assign(createElement("button", "Reset zoom"), {
    hidden: true,
    onclick: () => this.#setZoom(null),
  });
  #layout = layOutAttempts(null, []);
  #elapsedMillis = 1;
  #zoom = null;

  element = createElement(
    "section.card.timeline",
    createElement(
      "div.row",
      createElement("h2", "Timeline"),
      this.#legend,
      this.#zoomHint,
      this.#resetButton,
    ),
    this.#chart.element,
  );

  constructor() {
    this.#chart.canvas.onpointerdown = (event) => this.#beginDrag(event);
  }

  updateData(job, attempts) {
    this.#layout = layOutAttempts(job, attempts);
    this.#elapsedMillis = Math.max(1, job.elapsedMillis);
    updateChildren(
      this.#legend,
      this.#layout.barsByCategory.map(([category, bars]) =>
        createLegendEntry(category, bars.length),
      ),
    );
    this.#drawChart();
  }

  /** Returns the visible times and lanes, and their scales. */
  #getViewport() {
    const laneCount = Math.max(1, this.#layout.laneCount);
    const range = this.#zoom ?? {
      start: 0,
      end: this.#elapsedMillis,
      firstLane: 0,
      endLane: laneCount,
    };
    const height = Math.min(MAX_PLOT_HEIGHT, laneCount * LANE_HEIGHT);
    const pixelsPerMilli = (this.#chart.width - LABEL_WIDTH) / (range.end - range.start);
    const laneHeight = height / (range.endLane - range.firstLane);
    return {
      ...range,
      height,
      laneHeight,
      pixelsPerMilli,
      toX: (millis) => LABEL_WIDTH + (millis - range.start) * pixelsPerMilli,
      toY: (lane) => (lane - range.firstLane) * laneHeight,
      toMillis: (x) => range.start + Math.max(0, x - LABEL_WIDTH) / pixelsPerMilli,
      toLane: (y) => Math.min(range.endLane, range.firstLane + Math.max(0, y) / laneHeight),
    };
  }

  #drawChart() {
    if (this.#chart.width <= LABEL_WIDTH) return;
    const viewport = this.#getViewport();
    const context = this.#chart.beginFrame(viewport.height + AXIS_HEIGHT);
    drawTimeAxis(context, viewport, this.#chart.width);
    drawWorkerLabels(context, viewport, this.#layout.workers);
    context.rect(LABEL_WIDTH, 0, this.#chart.width, viewport.height);
    context.clip();
    for (const [category, bars] of this.#layout.barsByCategory) {
      context.fillStyle = getColor(category);
      for (const bar of bars) {
        context.globalAlpha = bar.attempt.state === "RUNNING" ? 0.6 : 1;
        context.fillRect(...computeRectangle(bar, viewport));
      }
    }
  }

  #describePoint(x, y) {
    const viewport = this.#getViewport();
    if (x < LABEL_WIDTH || y > viewport.height) return null;
    const match = this.#layout.barsByCategory
      .flatMap(([, bars]) => bars)
      .findLast((bar) => {
        const [left, top, width, height] = computeRectangle(bar, viewport);
        return x >= left - 1 && x <= left + width + 1 && y >= top - 1 && y <= top + height + 1;
      });
    return match && describeBar(match);
  }

  #beginDrag({ offsetX: startX, offsetY: startY, pointerId, button }) {
    if (button !== 0) return;
    const { canvas, element } = this.#chart;
    const selection = element.appendChild(createElement("div.selection"));
    // A drag along one axis selects the whole of the other.
    const selectRange = (from, to, limit) =>
      Math.abs(to - from) < MIN_DRAG_DISTANCE
        ? [0, limit]
        : [Math.min(from, to), Math.max(from, to)];
    let bounds;
    canvas.setPointerCapture(pointerId);
    canvas.onpointermove = ({ offsetX, offsetY }) => {
      if (Math.hypot(offsetX - startX, offsetY - startY) < 2 * MIN_DRAG_DISTANCE) return;
      const [left, right] = selectRange(startX, offsetX, this.#chart.width);
      const [top, bottom] = selectRange(startY, offsetY, this.#getViewport().height);
      bounds = { left, right, top, bottom };
      Object.assign(selection.style, {
        left: `${left}px`,
        top: `${top}px`,
        width: `${right - left}px`,
        height: `${bottom - top}px`,
      });
    };
    canvas.onlostpointercapture = () => {
      canvas.onpointermove = null;
      selection.remove();
      if (bounds) this.#zoomToBounds(bounds);
    };
  }

  #zoomToBounds({ left, right, top, bottom }) {
    const { toMillis, toLane } = this.#getViewport();
    const zoom = {
      start: toMillis(left),
      end: toMillis(right),
      firstLane: Math.floor(toLane(top)),
      endLane: Math.ceil(toLane(bottom)),
    };
    if (zoom.end - zoom.start >= 1 && zoom.endLane > zoom.firstLane) this.#setZoom(zoom);
  }

  #setZoom(zoom) {
    this.#zoom = zoom;
    this.#resetButton.hidden = !zoom;
    this.#zoomHint.hidden = Boolean(zoom);
    this.#drawChart();
  }
}

function createLegendEntry(category, count) {
  const swatch = createElement("i");
  swatch.style.background = `var(--${category})`;
  return createElement("span", swatch, `${CATEGORY_LABELS[category]} ${formatCount(count)}`);
}

/** Returns [left, top, width, height], with a gap between bars wherever there is room for one. */
function computeRectangle(
  { start, end, lane, category },
  { toX, toY, pixelsPerMilli, laneHeight },
) {
  const minSize = category === "map" || category === "reduce" ? 0 : MIN_EVENT_SIZE;
  const width = Math.max(1, end - start) * pixelsPerMilli;
  return [
    toX(start),
    toY(lane),
    Math.max(minSize, width > 3 ? width - 1 : width),
    Math.max(minSize, laneHeight > 5 ? laneHeight - 2 : laneHeight),
  ];
}

function drawTimeAxis(context, { start, end, height, pixelsPerMilli, toX }, width) {
  const minStepMillis = Math.max(1, TICK_SPACING / pixelsPerMilli);
  const [unit, unitMillis] = minStepMillis > 30_000 ? ["min", 60_000] : ["s", 1000];
  const magnitude = unitMillis * 10 ** Math.floor(Math.log10(minStepMillis / unitMillis));
  const stepMillis = [1, 2, 5, 10]
    .map((factor) => factor * magnitude)
    .find((step) => step >= minStepMillis);
  for (let index = Math.ceil(start / stepMillis); index * stepMillis <= end; index++) {
    const x = Math.round(toX(index * stepMillis));
    context.fillStyle = getColor("border");
    context.fillRect(x, 0, 1, height + 4);
    context.fillStyle = getColor("muted");
    context.textAlign = x > width - TICK_SPACING / 4 ? "right" : "center";
    context.fillText(
      `${formatCount((index * stepMillis) / unitMillis)} ${unit}`,
      x,
      height + AXIS_HEIGHT - 8,
    );
  }
}

/** Labels as many workers as fit without overlap. */
function drawWorkerLabels(context, { height, toY }, workers) {
  context.fillStyle = getColor("muted");
  context.textAlign = "left";
  let minY = LABEL_HEIGHT / 3;
  for (const { id, centerLane } of workers) {
    const y = toY(centerLane);
    if (y >= minY && y <= height) {
      context.fillText(id, 0, y, LABEL_WIDTH - 8);
      minY = y + LABEL_HEIGHT;
    }
  }
}

function describeBar({ attempt, start, end }) {
  const reason =
    attempt.reason === "FIRST" ? "" : ` (${formatConstant(attempt.reason).toLowerCase()})`;
  const state = isVerificationReference(attempt) ? "FINISHED" : (attempt.phase ?? attempt.state);
  return [
    `${formatAttemptName(attempt)}${reason} on ${attempt.workerId}`,
    `${formatConstant(state)}, ${formatDuration(end - start)}`,
    attempt.state === "RUNNING" && attempt.partition?.description,
    attempt.message?.slice(0, MAX_MESSAGE_LENGTH),
  ]
    .filter(Boolean)
    .join("\n");
}
