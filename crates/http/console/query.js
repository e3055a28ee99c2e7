// The form that asks the consortium for a verdict.

import { ProblemError, callApi } from "./api.js";
import { createBadge, createElement, createTable, formatCount, formatTime } from "./dom.js";
import { initializeForm, markError } from "./forms.js";
import { checkIdentifiers, createIdentifierText, initializeIdentifiers, readIdentifiers } from "./identifiers.js";
import { createCaveatNotes, createVerdictBadge, explainResult } from "./policy.js";

export function describeRefusal(cause, minResponders) {
  return {
    too_few_responders: `fewer than ${minResponders} members could be counted; one that answers is left out if a cohort mate is late or absent, and not covered`,
    quorum_unreachable: "no majority of the aggregators answered in time",
    overloaded: "this node or the aggregators are overloaded",
  }[cause];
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
  // The valid identifiers are queried, if there is one.
  const normalized = await checkIdentifiers(identifiers, (_, list) => list.some(Boolean));
  const startMs = performance.now();
  const answer = await callApi("POST", "/v1/verdicts", { body: { identifiers, skip_invalid: true } });
  const elapsedMs = Math.round(performance.now() - startMs);
  const footer = createElement("p", "note", `${formatTime(Date.now())}, ${elapsedMs} ms, query ${answer.query_id}`);
  if (answer.status !== "verdict") {
    const text = describeRefusal(answer.cause, answer.min_responders);
    return [createElement("p", "outcome", createBadge("neutral", "no verdict"), text), footer];
  }
  if (answer.verdict !== "clear") document.dispatchEvent(new Event("flagged-query"));
  const errors = answer.identifiers
    .filter((entry) => entry.error)
    .map((entry) => markError(form, new ProblemError(entry.error)));
  const rows = answer.identifiers.map((entry, index) =>
    createResultRow(entry, normalized[index], identifiers[index], answer.complete),
  );
  const worst = answer.identifiers.filter((entry) => entry.verdict === answer.verdict);
  const explanations = new Set(worst.map(explainResult).filter(Boolean));
  const badge = createVerdictBadge(answer.verdict, answer.complete && errors.length === 0);
  return [
    createElement("p", "outcome", badge, describeMemberCounts(answer)),
    createTable(["Normalized identifier", "Verdict", "Flagged by", "Score sum"], rows),
    ...[...explanations].map((text) => createElement("p", "note", text)),
    ...createCaveatNotes(answer),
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
