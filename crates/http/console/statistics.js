// The member's hit rate and outcomes, and the buttons that record the outcome of a flagged query.

import { formatAmount } from "./amount.js";
import { callApi } from "./api.js";
import { createButton, createElement, createTable, formatNumber } from "./dom.js";
import { initializeListSection, runAction } from "./lists.js";

const OUTCOMES = [
  { outcome: "fraud", label: "Fraud" },
  { outcome: "legitimate", label: "False alarm" },
];
let loadStatistics;

const formatRate = (rate, base) => (rate === null ? "" : `${formatNumber(100 * rate, 2)}% of ${base}`);

function createOutcomeRow(name, { count, amounts_minor: amounts }, rateText = "") {
  const texts = Object.entries(amounts).map(([currency, amount]) => formatAmount({ amount_minor: amount, currency }));
  return [name, formatNumber(count), [rateText, ...texts].filter(Boolean).join("; ")];
}

async function fetchStatistics() {
  const statistics = await callApi("GET", "/v1/statistics");
  const rows = [
    ["Verdicts", formatNumber(statistics.verdicts), ""],
    ["Hits", formatNumber(statistics.hits), formatRate(statistics.hit_rate, "verdicts")],
    ["Hits only from peers", formatNumber(statistics.peer_only_hits), ""],
    createOutcomeRow("Confirmed hits", statistics.confirmed_hits),
    createOutcomeRow("False alarms", statistics.false_alarms, formatRate(statistics.false_alarm_rate, "hits with an outcome")),
    createOutcomeRow("Missed fraud", statistics.missed_fraud),
  ];
  return { entries: [createTable(["Queries", "Count", "Share and amounts"], rows)] };
}

/** Returns the buttons that record the outcome of the flagged `query`. Replacing another outcome takes a further click. */
export function createOutcomeActions({ query_id: queryId, verdict }) {
  const [result, error] = [createElement("div", "note"), createElement("p", "error")];
  const sendOutcome = ({ outcome, label }, revision) =>
    runAction(container, error, async () => {
      const body = { outcomes: [{ query_id: queryId, verdict, outcome, revision }] };
      const { results } = await callApi("POST", "/v1/outcomes", { body });
      if (results[0] === "conflict") {
        const replace = createButton(`Replace with "${label}"`, () => sendOutcome({ outcome, label }, Date.now()));
        result.replaceChildren("This query already has an outcome. ", replace);
      } else {
        result.replaceChildren(`Recorded: ${label}.`);
        loadStatistics();
      }
    });
  const buttons = OUTCOMES.map((choice) => createButton(choice.label, () => sendOutcome(choice, 1)));
  const container = createElement("div", "", createElement("div", "actions", ...buttons), result, error);
  return container;
}

export function initializeStatistics() {
  loadStatistics = initializeListSection("statistics", "", fetchStatistics);
}
