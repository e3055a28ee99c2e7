// The forms that save, find and retract the member's own reports.

import { formatAmount, parseAmount } from "./amount.js";
import { FieldError, callApi } from "./api.js";
import { createBadge, createButton, createElement, createOptions, setChildren } from "./dom.js";
import { formatCount, formatName, formatTime } from "./dom.js";
import { clearResult, initializeForm, runRequest } from "./forms.js";
import { createIdentifierText, initializeIdentifiers, normalizeIdentifiers, readIdentifiers } from "./identifiers.js";

const SEARCH_PAGE_SIZE = 20;
/** The dialog's destructive button can open under the pointer, so it starts disabled for this long. */
const RETRACTION_DELAY_MS = 1000;
const reportForm = document.getElementById("report-form");
const searchForm = document.getElementById("search-form");
const retractionDialog = document.getElementById("retraction-dialog");

const getReportPath = (reportId) => `/v1/reports/${encodeURIComponent(reportId)}`;

function createOutcome(tone, label, reportId, text) {
  const description = createElement("span", "", createElement("code", "", reportId), ` ${text}`);
  return createElement("p", "outcome", createBadge(tone, label), description);
}

function createReportDetails(report) {
  const facts = [
    formatName(report.category),
    report.confirmed_at && `confirmed ${formatTime(report.confirmed_at)}`,
    report.expires_at && `expires ${formatTime(report.expires_at)}`,
    report.currency && `loss ${formatAmount(report)}`,
    report.level && `level ${report.level}`,
  ];
  const summary = createElement("p", "note", facts.filter(Boolean).join(" · "));
  return createElement("div", "", ...report.identifiers.map(createIdentifierText), summary);
}

function parseReportId(input) {
  const reportId = input.value.trim();
  if (!reportId) throw new FieldError(input.name, "must not be blank");
  return reportId;
}

/** Saves `report`, and returns the outcome and, if known, the saved `confirmed_at`, which defaults to now. */
async function saveReport(report, typedTime) {
  const sendReport = async (time) => {
    const body = { ...report, confirmed_at: time };
    return { ...(await callApi("POST", "/v1/reports", { body })), confirmed_at: time };
  };
  let differsOnlyInTime;
  try {
    return await sendReport(new Date(typedTime || Date.now()).toISOString());
  } catch (error) {
    if (typedTime || error.code !== "report_id_conflict") throw error;
    differsOnlyInTime = error.field === "confirmed_at";
  }
  // An earlier submission got its own default time. The node compares the rest of the content.
  const saved = await callApi("GET", getReportPath(report.report_id)).catch((error) => {
    if (error.code !== "forbidden") throw error;
    if (differsOnlyInTime) return null;
    const cause = "a report with this ID is already saved, perhaps by your earlier submission; comparing them needs the scope read";
    throw new FieldError("report_id", cause);
  });
  return saved ? sendReport(saved.confirmed_at) : { outcome: "duplicate" };
}

async function submitReport(form) {
  const fields = form.elements;
  const reportId = parseReportId(fields.report_id);
  const amount = parseAmount(fields.amount.value, fields.currency.value);
  const identifiers = readIdentifiers(form);
  const normalized = await normalizeIdentifiers(identifiers);
  const report = { report_id: reportId, identifiers, category: fields.category.value, ...amount };
  // The other form's result may lack this report, which even a failed request can have saved.
  const saving = saveReport(report, fields.confirmed_at.value).finally(() => clearResult(searchForm));
  const { outcome, confirmed_at } = await saving;
  if (outcome === "retracted") {
    throw new FieldError("report_id", "this ID was retracted, so the report is not saved; use a new ID");
  }
  form.reset();
  return [
    createOutcome("success", outcome === "created" ? "Saved" : "Already saved", reportId, "counts in verdicts within 5 seconds."),
    createReportDetails({ ...report, confirmed_at, identifiers: identifiers.map((typed, index) => normalized[index] ?? typed) }),
  ];
}

async function confirmRetraction(report) {
  setChildren("retraction-id", report.report_id);
  setChildren("retraction-details", createReportDetails(report));
  retractionDialog.returnValue = "";
  const retractButton = retractionDialog.querySelector(".destructive");
  retractButton.disabled = true;
  const timer = setTimeout(() => (retractButton.disabled = false), RETRACTION_DELAY_MS);
  retractionDialog.showModal();
  await new Promise((resolve) => retractionDialog.addEventListener("close", resolve, { once: true }));
  clearTimeout(timer);
  return retractionDialog.returnValue === "retract";
}

/** Retracts `report` after a confirmation, and then shows the rest of `page`. */
async function retractReport(report, page) {
  if (!(await confirmRetraction(report))) return;
  // The other form may still say that this report counts.
  if (reportForm.querySelector(".outcome code")?.textContent === report.report_id) clearResult(reportForm);
  await runRequest(searchForm, "Retracting…", async () => {
    await callApi("DELETE", getReportPath(report.report_id));
    return [
      createOutcome("neutral", "Retracted", report.report_id, "is erased, and stops counting within 5 seconds."),
      ...createReportList({ ...page, reports: page.reports.filter((other) => other !== report) }),
    ];
  });
}

function createReportList(page) {
  const entries = page.reports.map((report) => {
    const heading = createElement(
      "div",
      "actions",
      createElement("code", "", report.report_id),
      createBadge(report.state === "live" ? "blue" : "neutral", report.state),
      createButton("Retract…", () => retractReport(report, page)),
    );
    return createElement("article", "report", heading, createReportDetails(report));
  });
  const showMore = () => runRequest(searchForm, "Searching…", () => searchByIdentifier(page));
  return page.next_after ? [...entries, createButton("Show more", showMore)] : entries;
}

async function searchByIdentifier(previousPage = { reports: [] }) {
  const body = { identifier: readIdentifiers(searchForm)[0], after: previousPage.next_after, limit: SEARCH_PAGE_SIZE };
  const page = await callApi("POST", "/v1/report-searches", { body });
  page.reports.unshift(...previousPage.reports);
  const count = `${page.next_after ? "more than " : ""}${formatCount(page.reports.length, "report")}`;
  return [createElement("p", "", `Your organization has ${count} on this identifier.`), ...createReportList(page)];
}

/** An ID that was saved through the API may have padding, so `reportId` is trimmed only if it is unknown. */
async function searchById(reportId) {
  try {
    return createReportList({ reports: [await callApi("GET", getReportPath(reportId))] });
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
  parseReportId(elements.value);
  return searchById(elements.value.value);
}

export function initializeReportForms(schemas) {
  const types = schemas.Identifier.properties.type.enum;
  const { category, identifiers } = schemas.ReportRequest.properties;
  reportForm.elements.category.append(...createOptions(category.enum));
  initializeIdentifiers(reportForm, types, identifiers.maxItems);
  initializeForm(reportForm, "Saving…", submitReport);
  initializeIdentifiers(searchForm, ["report_id", ...types]);
  initializeForm(searchForm, "Searching…", submitSearch);
  for (const button of retractionDialog.querySelectorAll("button")) {
    button.addEventListener("click", (event) => {
      // A later click of a double-click was aimed at the button that opened the dialog.
      if (event.detail <= 1) retractionDialog.close(button.value);
    });
  }
}
