// DOM builders. Strings become text nodes; the content security policy forbids parsing any as HTML.
import { formatConstant, formatCount } from "./format.js";

const TONES = {
  RUNNING: "accent",
  COMMITTING: "accent",
  DRAINING: "accent",
  COMMITTED: "success",
  HEALTHY: "success",
  SUSPECT: "warning",
  FAILED: "danger",
  LOST: "danger",
};

export const getTone = (state) => TONES[state] ?? "neutral";
export const isActive = (job) => job.state !== "COMMITTED" && job.state !== "FAILED";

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

export function createFilter(placeholder, oninput) {
  return Object.assign(createElement("input"), {
    type: "search",
    placeholder,
    ariaLabel: placeholder,
    oninput,
  });
}

export function matchesFilter(filter, ...fields) {
  return fields.join(" ").toLowerCase().includes(filter.value.toLowerCase());
}

/** Each column is [title, row => content] or [title, row => content, "numeric"]. */
export function createTable(columns, rows, emptyText, maxRowCount = 200) {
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
        rows.slice(0, maxRowCount).map((row) => createRow("td", ([, getCell]) => getCell(row))),
      ),
    ),
    rows.length > maxRowCount &&
      createElement("div.muted", `and ${formatCount(rows.length - maxRowCount)} more`),
  );
}
