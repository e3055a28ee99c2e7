// The member's hit rate and outcomes, and the buttons that record the outcome of a flagged query.

import { formatAmount } from "./amount.js";
import { callApi } from "./api.js";
import { createButton, createElement, createTable, formatNumber } from "./dom.js";
import { addParameters, initializeListSection, runAction } from "./lists.js";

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
  return { entries: [createTable(["Queries", "Count", "Share and amounts"], rows)], isReplaceable: true };
}

function describeOutcome(saved) {
  const { label } = OUTCOMES.find(({ outcome }) => outcome === saved.outcome);
  const amount = Number.isSafeInteger(saved.amount_minor) ? formatAmount(saved) : "an amount that is too large to show";
  return `Recorded: ${label}${saved.currency ? `, ${amount}` : ""}.`;
}

/** Reads the present outcome of a query. A page has the IDs below `after`. */
async function fetchOutcome(queryId) {
  const after = (BigInt(`0x${queryId.replaceAll("-", "")}`) + 1n).toString(16).padStart(32, "0");
  const [query] = (await callApi("GET", addParameters("/v1/flagged-queries", { after, limit: 1 }))).queries;
  if (query?.query_id !== queryId) throw new Error("the query has another outcome, and is no longer listed; use `nilhaven outcome`");
  return query.outcome;
}

/** Returns the outcome of the flagged `query`, and the buttons that record one. Replacing it takes a further click, and keeps its amount. */
export function createOutcomeActions({ query_id: queryId, verdict, outcome: saved }) {
  const [result, error] = [createElement("div", "note"), createElement("p", "error")];
  /** Also offers to replace the saved outcome with `choice`, if that differs. */
  const renderOutcome = (choice) => {
    result.replaceChildren(saved ? describeOutcome(saved) : "");
    if (!saved || !choice || choice.outcome === saved.outcome) return;
    result.append(" ", createButton(`Replace with "${choice.label}"`, () => runAction(container, error, () => sendOutcome(choice))));
  };
  const sendOutcome = async (choice) => {
    // The API allows amounts that a JavaScript number would round.
    if (!Number.isSafeInteger(saved?.amount_minor ?? 0)) throw new Error("its amount is too large for the console; use `nilhaven outcome`");
    const record = { ...saved, query_id: queryId, verdict, outcome: choice.outcome, revision: (saved?.revision ?? 0) + 1 };
    const { results } = await callApi("POST", "/v1/outcomes", { body: { outcomes: [record] } });
    saved = results[0] === "conflict" ? await fetchOutcome(queryId) : record;
    renderOutcome(choice);
    loadStatistics();
  };
  const chooseOutcome = (choice) => runAction(container, error, () => (saved ? renderOutcome(choice) : sendOutcome(choice)));
  const buttons = OUTCOMES.map((choice) => createButton(choice.label, () => chooseOutcome(choice)));
  const container = createElement("div", "", createElement("div", "actions", ...buttons), result, error);
  renderOutcome();
  return container;
}

export function initializeStatistics() {
  loadStatistics = initializeListSection("statistics", "", fetchStatistics);
}
