// The views that list, find and retract the member's own reports.

import { callApi } from "./api.js";
import { createButton, createElement, formatCount } from "./dom.js";
import { clearResult, initializeForm, parseId } from "./forms.js";
import { initializeIdentifiers, readIdentifiers } from "./identifiers.js";
import { addParameters, createPagedList, initializeListSection, runAction } from "./lists.js";
import { editReport } from "./report_form.js";
import { announceReportChange, confirmRetraction, createOutcome, createReportDetails } from "./report_view.js";
import { createStateBadge, getReportPath, watchReportChanges } from "./report_view.js";

const SEARCH_PAGE_SIZE = 20;
const RECENT_PAGE_SIZE = 10;
const searchForm = document.getElementById("search-form");

function createReportCard(report) {
  const error = createElement("p", "error");
  const retractReport = async () => {
    if (!(await confirmRetraction([report.report_id], createReportDetails(report)))) return;
    await callApi("DELETE", getReportPath(report.report_id)).finally(() => announceReportChange(card, [report.report_id]));
    card.replaceChildren(createOutcome("neutral", "Retracted", report.report_id, "is erased, and stops counting within 5 seconds."));
    card.tabIndex = -1;
    card.focus({ preventScroll: true });
  };
  const heading = createElement(
    "div",
    "actions",
    createElement("code", "", report.report_id),
    createStateBadge(report),
    createButton("Edit", () => runAction(card, error, () => editReport(report.report_id))),
    createButton("Retract…", () => runAction(card, error, retractReport)),
  );
  const card = createElement("article", "entry report", heading, createReportDetails(report), error);
  return card;
}

const convertPage = (page) => ({ entries: page.reports.map(createReportCard), nextAfter: page.next_after });

async function searchByIdentifier() {
  const [identifier] = readIdentifiers(searchForm);
  const summary = createElement("p");
  let count = 0;
  const fetchPage = async (after) => {
    const page = await callApi("POST", "/v1/report-searches", { body: { identifier, after, limit: SEARCH_PAGE_SIZE } });
    count += page.reports.length;
    summary.textContent = `Your organization has ${page.next_after ? "more than " : ""}${formatCount(count, "report")} on this identifier.`;
    return convertPage(page);
  };
  return [summary, createPagedList(await fetchPage(), fetchPage)];
}

/** An ID that was saved through the API may have padding, so `reportId` is trimmed only if it is unknown. */
export async function searchById(reportId) {
  try {
    return [createReportCard(await callApi("GET", getReportPath(reportId)))];
  } catch (error) {
    if (error.code === "report_retracted") {
      return [createOutcome("neutral", "Retracted", reportId, "was retracted, and its content is erased.")];
    }
    if (error.code === "report_not_found") {
      if (reportId !== reportId.trim()) return searchById(reportId.trim());
      return [createOutcome("neutral", "Not found", reportId, "is not one of your organization's report IDs.")];
    }
    throw error;
  }
}

function submitSearch({ elements }) {
  if (elements.type.value !== "report_id") return searchByIdentifier();
  parseId(elements.value);
  return searchById(elements.value.value);
}

async function fetchRecentPage(after) {
  return convertPage(await callApi("GET", addParameters("/v1/reports", { order: "newest", after, limit: RECENT_PAGE_SIZE })));
}

export function initializeReportLists(schemas) {
  initializeIdentifiers(searchForm, ["report_id", ...schemas.Identifier.properties.type.enum]);
  initializeForm(searchForm, "Searching…", submitSearch);
  watchReportChanges(searchForm, () => clearResult(searchForm));
  const loadRecent = initializeListSection("recent-reports", "No report has been saved.", fetchRecentPage);
  watchReportChanges(document.getElementById("recent-reports"), loadRecent);
}
