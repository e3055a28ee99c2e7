// Builds elements and formats numbers. Strings only ever become text nodes, never markup.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function setChildren(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

export function createBadge(tone, text) {
  return createElement("span", `badge ${tone}`, text);
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement(
    "table",
    "",
    createElement("thead", "", createRow("th", headings)),
    createElement("tbody", "", ...rows.map((cells) => createRow("td", cells))),
  );
}

/** Formats `value` with up to `digits` decimals, or as a dash if it is null or undefined. */
export function formatNumber(value, digits = 0) {
  return value?.toLocaleString("en-US", { maximumFractionDigits: digits }) ?? "–";
}

export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  if (seconds < 172800) return `${Math.floor(seconds / 3600)} h`;
  return `${Math.floor(seconds / 86400)} days`;
}

/** Turns an API name such as `known_fraud` into `known fraud`. */
export function formatName(name) {
  return name.replaceAll("_", " ");
}

export function sumValues(values) {
  return values.reduce((sum, value) => sum + value, 0);
}
