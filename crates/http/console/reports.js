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

/** Returns the present content of a report, or `null` if it is retracted. */
function fetchReport(reportId) {
  return callApi("GET", getReportPath(reportId)).catch((error) => {
    if (error.code !== "report_retracted") throw error;
    return null;
  });
}

function createReportCard(listed) {
  const reportId = listed.report_id;
  const [badge, details, error] = [createElement("span", "state"), createElement("div"), createElement("p", "error")];
  let shown;
  const renderReport = (report) => {
    shown = report;
    badge.replaceChildren(createStateBadge(report));
    details.replaceChildren(createReportDetails(report));
  };
  /** Asks again whenever the report has changed since the dialog showed it. Returns the outcome's text, unless the user cancels. */
  const confirmAndRetract = async () => {
    const report = await fetchReport(reportId);
    if (!report) return "was already retracted, and its content is erased.";
    const warning = report.revision === shown.revision ? "" : "This report has changed since you last saw it. This is its present content.";
    renderReport(report);
    const content = createElement("div", "list", createElement("p", "error", warning), createReportDetails(report));
    if (!(await confirmRetraction([reportId], content))) return;
    try {
      await callApi("DELETE", addParameters(getReportPath(reportId), { revision: report.revision }));
      return "is erased, and stops counting within 5 seconds.";
    } catch (error) {
      if (error.field !== "revision") throw error;
    } finally {
      announceReportChange(card, [reportId]);
    }
    return confirmAndRetract();
  };
  const retractReport = async () => {
    const text = await confirmAndRetract();
    if (!text) return;
    card.replaceChildren(createOutcome("neutral", "Retracted", reportId, text));
    card.tabIndex = -1;
    card.focus({ preventScroll: true });
  };
  const heading = createElement(
    "div",
    "actions",
    createElement("code", "", reportId),
    badge,
    createButton("Edit", () => runAction(card, error, () => editReport(reportId))),
    createButton("Retract…", () => runAction(card, error, retractReport)),
  );
  const card = createElement("article", "entry report", heading, details, error);
  renderReport(listed);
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
  const fetchIdentifierCount = async () => (await callApi("GET", "/v1/status")).store.identifier_count;
  const loadRecent = initializeListSection("recent-reports", "No report has been saved.", fetchRecentPage, fetchIdentifierCount);
  watchReportChanges(document.getElementById("recent-reports"), loadRecent);
}
