// DOM builders. Strings become text nodes; the content security policy forbids parsing any as HTML.
import { formatConstant, formatCount } from "./format.js";

const TONES = {
  RUNNING: "accent",
  COMMITTING: "accent",
  DRAINING: "accent",
  COMMITTED: "success",
  FINISHED: "success",
  HEALTHY: "success",
  ON_TRACK: "success",
  MET: "success",
  SUSPECT: "warning",
  AT_RISK: "warning",
  MISSED: "danger",
  FAILED: "danger",
  LOST: "danger",
};

export const getTone = (state) => TONES[state] ?? "neutral";
export const getJobState = (job) => (job.cancelled ? "CANCELLED" : job.state);
export const isActive = (job) => !["COMMITTED", "FAILED", "UNKNOWN"].includes(job.state);
export const findUnfinishedStage = (job) => job.stages.find(({ state }) => state !== "FINISHED");

/** Creates an element from a selector such as "div.card". Null and false children are skipped. */
export function createElement(selector, ...children) {
  const [tag, ...classNames] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classNames);
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

/** Replaces only the children that differ, so that a refresh keeps selections, focus and clicks. */
export function updateChildren(parent, ...children) {
  patchChildren(parent, createElement("div", children));
}

function patchChildren(current, expected) {
  const expectedNodes = [...expected.childNodes];
  expectedNodes.forEach((node, index) => {
    const existing = current.childNodes[index];
    if (!existing) current.append(node);
    else if (!existing.cloneNode().isEqualNode(node.cloneNode())) existing.replaceWith(node);
    else if (!existing.isEqualNode(node)) patchChildren(existing, node);
  });
  while (current.childNodes.length > expectedNodes.length) current.lastChild.remove();
}

export const createLink = (href, text) => Object.assign(createElement("a", text), { href });
/** `updateChildren` keeps a button's old handler unless its `name` differs. */
export const createButton = (text, onclick, name = "") =>
  Object.assign(createElement("button", text), { type: "button", name, onclick });

export const createCard = (title, ...content) =>
  createElement("section.card", createElement("h2", title), content);
export const createBadge = (state, tone = getTone(state)) =>
  createElement(`span.badge.${tone}`, formatConstant(state));

export function createNotice(tone, title, content) {
  return createElement(`div.notice.${tone}`, createElement("strong", title), content);
}

export function createStatistic(label, value, detail) {
  return createElement(
    "div.card",
    createElement("div.muted", label),
    createElement("strong", value),
    createElement("div.muted", detail),
  );
}

export function createMeter(fraction, tone = "accent") {
  const bar = createElement("div");
  bar.style.width = `${(100 * Math.min(1, fraction || 0)).toFixed(1)}%`;
  return createElement(`div.meter.${tone}`, bar);
}

/** Keeps its text in the history entry, so that Back and a reload restore it. */
export function createFilter(placeholder, onchange) {
  return Object.assign(createElement("input"), {
    type: "search",
    placeholder,
    ariaLabel: placeholder,
    value: history.state?.filter ?? "",
    oninput: (event) => {
      history.replaceState({ filter: event.target.value }, "");
      onchange();
    },
  });
}

export function matchesFilter(filter, ...fields) {
  return fields.join(" ").toLowerCase().includes(filter.value.toLowerCase());
}

/** Each column is [title, row => content] or [title, row => content, className]. */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createElement("div.muted", emptyText);
  const createRow = (tag, getContent) =>
    createElement(
      "tr",
      columns.map((column) =>
        createElement(column[2] ? `${tag}.${column[2]}` : tag, getContent(column)),
      ),
    );
  return createElement(
    "div.table",
    createElement(
      "table",
      createElement(
        "thead",
        createRow("th", ([title]) => title),
      ),
      createElement(
        "tbody",
        rows.map((row) => createRow("td", ([, getCell]) => getCell(row))),
      ),
    ),
  );
}

/** A table that shows `pageSize` more rows on request, and keeps them across refreshes. */
export class PagedTable {
  #columns;
  #pageSize;
  #maxRowCount;
  #rows = [];
  #emptyText = "";
  element = createElement("div");

  constructor(columns, pageSize) {
    this.#columns = columns;
    this.#pageSize = pageSize;
    this.#maxRowCount = pageSize;
  }

  updateRows(rows, emptyText) {
    this.#rows = rows;
    this.#emptyText = emptyText;
    const hiddenCount = rows.length - this.#maxRowCount;
    updateChildren(
      this.element,
      createTable(this.#columns, rows.slice(0, this.#maxRowCount), emptyText),
      hiddenCount > 0 &&
        createButton(`Show more (${formatCount(hiddenCount)} left)`, () => this.#addPage()),
    );
  }

  #addPage() {
    this.#maxRowCount += this.#pageSize;
    this.updateRows(this.#rows, this.#emptyText);
  }
}
