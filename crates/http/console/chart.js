// A card with a current value and a line chart of the last two minutes.

import { createElement, formatNumber } from "./dom.js";

export const SAMPLE_COUNT = 120;
const HEIGHT = 100;

function createSvgElement(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}

/** Splits `values` at nulls into runs of [x, y] points. The last value is at the right edge. */
function splitIntoRuns(values, maximum) {
  const runs = [[]];
  values.forEach((value, index) => {
    const x = SAMPLE_COUNT - values.length + index;
    if (value === null) runs.push([]);
    else runs.at(-1).push([x, HEIGHT * (1 - value / maximum)]);
  });
  return runs.filter((run) => run.length > 0);
}

function createSeriesPaths({ tone, values }, maximum) {
  const runs = splitIntoRuns(values, maximum);
  // Repeating the first point makes a run of one value visible, as a dot.
  const line = runs.map((run) => `M${run[0]}L${run.join(" ")}`);
  const area = runs.map((run) => `M${run[0][0]},${HEIGHT}L${run.join(" ")}V${HEIGHT}Z`);
  return [
    createSvgElement("path", { class: `area ${tone}`, d: area.join("") }),
    createSvgElement("path", { class: `line ${tone}`, d: line.join("") }),
  ];
}

/** Each of `series` is {tone, values}, with one value per second. `threshold` is optional. */
export function createChart({ id, title, value, unit, note, series, threshold }) {
  const values = series.flatMap((entry) => entry.values);
  const maximum = Math.ceil(Math.max(1, threshold ?? 0, ...values));
  const svg = createSvgElement("svg", {
    viewBox: `0 0 ${SAMPLE_COUNT - 1} ${HEIGHT}`,
    preserveAspectRatio: "none",
    "aria-hidden": "true",
  });
  svg.append(...series.flatMap((entry) => createSeriesPaths(entry, maximum)));
  if (threshold !== undefined) {
    const d = `M0,${HEIGHT * (1 - threshold / maximum)}H${SAMPLE_COUNT - 1}`;
    svg.append(createSvgElement("path", { class: "threshold", d }));
  }
  const axisLabels = ["2 min ago", `scale 0 to ${formatNumber(maximum)}`, "now"];
  const card = createElement(
    "section",
    "card chart",
    createElement("h2", "", title),
    createElement("p", "value", value, createElement("small", "", unit)),
    createElement("p", "note", note),
    svg,
    createElement("p", "axis", ...axisLabels.map((label) => createElement("span", "", label))),
  );
  card.id = id;
  return card;
}
