// The member's flagged queries of the last 24 hours.

import { callApi } from "./api.js";
import { createBadge, createElement, formatCount, formatTime, setChildren } from "./dom.js";
import { createIdentifierText } from "./identifiers.js";
import { addParameters, initializeListSection } from "./lists.js";
import { createCaveatNotes, createVerdictBadge, explainResult } from "./policy.js";
import { createOutcomeActions } from "./statistics.js";

const PAGE_SIZE = 10;

function createIdentifierResult({ identifier, result }) {
  const sums = `Flagged by ${formatCount(result.flagged_by, "member")}, with a score sum of ${result.score_sum}.`;
  const text = result.tampered ? "A member has falsified the result." : `${sums} ${explainResult(result)}`;
  return createElement("div", "", createIdentifierText(identifier), createElement("p", "note", text));
}

function createQueryCard(query) {
  const heading = createElement("div", "actions", createElement("code", "", query.payment_id ?? query.query_id), createVerdictBadge(query.verdict));
  const notes = [createElement("p", "note", formatTime(query.created_at)), ...createCaveatNotes(query)];
  if (!query.complete) {
    heading.append(createBadge("neutral", "incomplete"));
    notes.push(createElement("p", "note", "Some members were not checked, and may have further reports."));
  }
  return createElement("article", "entry", heading, ...notes, ...query.identifiers.map(createIdentifierResult), createOutcomeActions(query));
}

async function fetchPage(after) {
  const page = await callApi("GET", addParameters("/v1/flagged-queries", { after, limit: PAGE_SIZE }));
  const names = page.unreachable_nodes.join(", ");
  const gapText = `Queries up to ${formatTime(page.missing_until)} may be missing: a node keeps only its newest, and none from before its start.`;
  const warnings = [
    names && `The queries of ${names} are missing: no answer. `,
    page.missing_until && createElement("span", "note", gapText),
  ].filter(Boolean);
  setChildren("flagged-warning", ...warnings);
  const emptyText = warnings.length ? "The nodes know of no flagged query." : undefined;
  return { entries: page.queries.map(createQueryCard), nextAfter: page.next_after, emptyText };
}

export function initializeFlaggedQueries() {
  const fetchHitCount = async () => (await callApi("GET", "/v1/statistics")).hits;
  document.addEventListener("flagged-query", initializeListSection("flagged-queries", "No query was flagged.", fetchPage, fetchHitCount));
}
