// The member's flagged queries of the last 24 hours.

import { callApi } from "./api.js";
import { createElement, formatCount, formatTime, setChildren } from "./dom.js";
import { createIdentifierText } from "./identifiers.js";
import { addParameters, initializeListSection } from "./lists.js";
import { createVerdictBadge, explainResult } from "./policy.js";
import { createOutcomeActions } from "./statistics.js";

const PAGE_SIZE = 10;

function createIdentifierResult({ identifier, result }) {
  const sums = `Flagged by ${formatCount(result.flagged_by, "member")}, with a score sum of ${result.score_sum}.`;
  const text = result.tampered ? "A member has falsified the result." : `${sums} ${explainResult(result)}`;
  return createElement("div", "", createIdentifierText(identifier), createElement("p", "note", text));
}

function createQueryCard(query) {
  const heading = createElement("div", "actions", createElement("code", "", query.payment_id ?? query.query_id), createVerdictBadge(query.verdict));
  const time = createElement("p", "note", formatTime(query.created_at));
  return createElement("article", "entry", heading, time, ...query.identifiers.map(createIdentifierResult), createOutcomeActions(query));
}

async function fetchPage(after) {
  const page = await callApi("GET", addParameters("/v1/flagged-queries", { after, limit: PAGE_SIZE }));
  const names = page.unreachable_nodes.join(", ");
  setChildren("flagged-warning", ...(names ? [`The queries of ${names} are missing: no answer.`] : []));
  return { entries: page.queries.map(createQueryCard), nextAfter: page.next_after };
}

export function initializeFlaggedQueries() {
  initializeListSection("flagged-queries", "No query was flagged.", fetchPage);
}
