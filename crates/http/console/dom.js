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

export function createButton(text, handleClick) {
  const button = createElement("button", "", text);
  button.type = "button";
  button.addEventListener("click", handleClick);
  return button;
}

export function createOptions(names) {
  return names.map((name) => new Option(formatName(name), name));
}

/** Each cell has its heading in `data-label`, for layouts that hide the heading row. */
export function createTable(headings, rows) {
  const createCell = (tag, content, index) => {
    const cell = createElement(tag, "", content);
    cell.dataset.label = headings[index];
    return cell;
  };
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((content, index) => createCell(tag, content, index)));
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

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** Formats an RFC 3339 string or Unix milliseconds in the browser's time zone. */
export function formatTime(time) {
  return new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" });
}

/** Turns API names such as `known_fraud` and `uk_account` into `known fraud` and `UK account`. */
export function formatName(name) {
  return name.replaceAll("_", " ").replace(/\b(iban|id|ip|uk|us)\b/, (acronym) => acronym.toUpperCase());
}

export function sumValues(values) {
  return values.reduce((sum, value) => sum + value, 0);
}
