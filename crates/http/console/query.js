// The form that asks the consortium for a verdict.

import { ProblemError, callApi } from "./api.js";
import { createBadge, createElement, createTable, formatCount, formatName, formatTime } from "./dom.js";
import { initializeForm, markError } from "./forms.js";
import { createIdentifierText, initializeIdentifiers, normalizeIdentifiers, readIdentifiers } from "./identifiers.js";

const VERDICT_TONES = { clear: "success", suspicious: "warning", known_fraud: "danger" };

export function describeRefusal(cause, minResponders) {
  return {
    too_few_responders: `fewer than ${minResponders} members answered in time`,
    quorum_unreachable: "no majority of the aggregators answered in time",
    overloaded: "this node or the aggregators are overloaded",
  }[cause];
}

/** A `clear` that omits members or identifiers may miss a report, and is never green. */
function createVerdictBadge(verdict, isComplete) {
  if (verdict === "clear" && !isComplete) return createBadge("neutral", "clear, incomplete");
  return createBadge(VERDICT_TONES[verdict], formatName(verdict));
}

function describeMemberCounts({ complete, responders, members_counted: counted, member_count: total }) {
  if (!complete) return `Only ${counted} of ${total} members were checked. The others may have reports.`;
  const standby = counted > responders ? `, ${counted - responders} of them by standby` : "";
  return `All ${total} members were checked${standby}.`;
}

function createResultRow(entry, normalized, typed, isComplete) {
  const identifier = createIdentifierText(normalized ?? typed);
  if (entry.error) return [identifier, createBadge("neutral", "not checked"), "–", "–"];
  const badge = createVerdictBadge(entry.verdict, isComplete);
  if (entry.tampered) return [identifier, badge, "falsified by a member", "–"];
  return [identifier, badge, formatCount(entry.flagged_by, "member"), entry.score_sum];
}

async function submitQuery(form) {
  const identifiers = readIdentifiers(form);
  const normalized = await normalizeIdentifiers(identifiers);
  const startMs = performance.now();
  const answer = await callApi("POST", "/v1/verdicts", { body: { identifiers, skip_invalid: true } });
  const elapsedMs = Math.round(performance.now() - startMs);
  const footer = createElement("p", "note", `${formatTime(Date.now())}, ${elapsedMs} ms, query ${answer.query_id}`);
  if (answer.status !== "verdict") {
    const text = describeRefusal(answer.cause, answer.min_responders);
    return [createElement("p", "outcome", createBadge("neutral", "no verdict"), text), footer];
  }
  const errors = answer.identifiers
    .filter((entry) => entry.error)
    .map((entry) => createElement("p", "error", markError(form, new ProblemError(entry.error))));
  const rows = answer.identifiers.map((entry, index) =>
    createResultRow(entry, normalized[index], identifiers[index], answer.complete),
  );
  const badge = createVerdictBadge(answer.verdict, answer.complete && errors.length === 0);
  return [
    createElement("p", "outcome", badge, describeMemberCounts(answer)),
    createTable(["Normalized identifier", "Verdict", "Flagged by", "Score sum"], rows),
    ...errors,
    footer,
  ];
}

export function initializeQueryForm(schemas) {
  const form = document.getElementById("query-form");
  const maxCount = schemas.QueryRequest.properties.identifiers.maxItems;
  initializeIdentifiers(form, schemas.Identifier.properties.type.enum, maxCount);
  initializeForm(form, "Querying…", submitQuery);
}
