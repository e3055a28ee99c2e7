// The form that saves a new report, or edits a saved one.

import { formatMajorUnits, parseAmount } from "./amount.js";
import { FieldError, callApi } from "./api.js";
import { createElement, createOptions } from "./dom.js";
import { clearResult, initializeForm, parseId } from "./forms.js";
import { checkIdentifiers, initializeIdentifiers, readIdentifiers } from "./identifiers.js";
import { announceReportChange, confirmQuestion, createOutcome, createReportDetails, createStateBadge, getReportPath, watchReportChanges } from "./report_view.js";

const form = document.getElementById("report-form");
const fields = form.elements;
const NEW_REPORT_TITLE = form.querySelector("h2").textContent;
/** The saved report that the form edits, with the texts that it has put in the fields. */
let editing;
let setIdentifiers;
/** Whether the user has typed into the form since it was reset or filled. */
let hasDraft = false;

/** Formats `time` for a `datetime-local` input, which drops the seconds. */
function formatLocalTime(time) {
  const date = new Date(time ?? NaN);
  if (Number.isNaN(date.getTime())) return "";
  return new Date(date - date.getTimezoneOffset() * 60000).toISOString().slice(0, 16);
}

function describeSuspension(report) {
  const values = report.suspended_identifiers?.map(({ value }) => value);
  if (!values) return [];
  const text = `A dispute suspends ${values.join(", ")}. Editing does not end that; decide the dispute instead.`;
  return [createStateBadge(report), createElement("span", "", text)];
}

/** The fields keep the revision that the user has opened. A retracted report has no suspension. */
async function updateSuspension(reportIds) {
  const edited = editing;
  if (!reportIds.includes(edited?.report.report_id)) return;
  const request = (edited.latestRequest = callApi("GET", getReportPath(edited.report.report_id)));
  const report = await request.catch((error) => (error.code === "report_retracted" ? {} : null));
  if (report && editing?.latestRequest === request) form.querySelector(".suspension").replaceChildren(...describeSuspension(report));
}

function setMode(newEditing) {
  [editing, hasDraft] = [newEditing, false];
  form.querySelector("h2").textContent = editing ? "Edit a report" : NEW_REPORT_TITLE;
  form.querySelector(".primary").textContent = editing ? "Save changes" : "Save report";
  fields.cancel.hidden = !editing;
  fields.report_id.readOnly = Boolean(editing);
  form.querySelector(".suspension").replaceChildren(...(editing ? describeSuspension(editing.report) : []));
}

/** Fills the form with the current revision of a report. */
export async function editReport(reportId) {
  const warning = createElement("p", "", "The report form has input that is not saved.");
  if (hasDraft && !(await confirmQuestion("Discard your draft?", "Discard draft", warning))) return;
  const report = await callApi("GET", getReportPath(reportId));
  // The API allows amounts that a JavaScript number would round.
  if (!Number.isSafeInteger(report.amount_minor ?? 0)) throw new Error("its loss is too large for the console; use `nilhaven report amend`");
  if (form.querySelector("fieldset").disabled) throw new Error("another report is being saved");
  form.reset();
  clearResult(form);
  const texts = {
    report_id: report.report_id,
    category: report.category,
    level: report.level ?? "",
    amount: report.currency ? formatMajorUnits(report) : "",
    currency: report.currency ?? "",
    confirmed_at: formatLocalTime(report.confirmed_at),
    expires_at: formatLocalTime(report.expires_at),
  };
  for (const name in texts) {
    fields[name].value = texts[name];
    texts[name] = fields[name].value;
  }
  setIdentifiers(report.identifiers);
  setMode({ report, texts });
  form.scrollIntoView({ block: "nearest" });
  fields.category.focus();
}

/** A field that the user has not changed keeps its saved value, which can be more precise than its text. */
const isUnchanged = (name) => editing?.texts[name] === fields[name].value;

function readTime(name) {
  if (isUnchanged(name)) return editing.report[name];
  return fields[name].value ? new Date(fields[name].value).toISOString() : undefined;
}

function readAmount() {
  if (!isUnchanged("amount") || !isUnchanged("currency")) return parseAmount(fields.amount.value, fields.currency.value);
  return { amount_minor: editing.report.amount_minor, currency: editing.report.currency };
}

/** Saves `report`, and returns the outcome and the saved `confirmed_at`, which defaults to now. */
async function saveReport(report, typedTime) {
  const sendReport = async (time) => {
    const body = { ...report, confirmed_at: time };
    return { ...(await callApi("POST", "/v1/reports", { body })), confirmed_at: time };
  };
  try {
    return await sendReport(new Date(typedTime || Date.now()).toISOString());
  } catch (error) {
    if (typedTime || error.code !== "report_id_conflict") throw error;
  }
  // An earlier submission got its own default time. The node compares the rest of the content.
  const saved = await callApi("GET", getReportPath(report.report_id)).catch((error) => {
    if (error.code !== "forbidden") throw error;
    const cause = "a report with this ID is already saved, perhaps by your earlier submission; comparing them needs the scope read";
    throw new FieldError("report_id", cause);
  });
  return sendReport(saved.confirmed_at);
}

async function amendReport(report) {
  // A retry must repeat the default, or it would conflict with its first attempt.
  const confirmedAt = readTime("confirmed_at") ?? (editing.defaultTime ??= new Date().toISOString());
  const body = { ...report, confirmed_at: confirmedAt, revision: editing.report.revision + 1 };
  try {
    return { ...body, ...(await callApi("PUT", getReportPath(report.report_id), { body })) };
  } catch (error) {
    if (error.field !== "revision") throw error;
    throw new Error("the report has changed since you opened it, and your changes are not saved; cancel, and edit it again");
  }
}

async function submitReport() {
  const reportId = editing?.report.report_id ?? parseId(fields.report_id);
  const identifiers = readIdentifiers(form);
  const optional = { ...readAmount(), expires_at: readTime("expires_at"), level: Number(fields.level.value) || undefined };
  const report = { report_id: reportId, identifiers, category: fields.category.value, ...optional };
  // A saved identifier stays valid, even if a new report could not have it.
  const isSaved = ({ type, value }) => editing?.report.identifiers.some((saved) => saved.type === type && saved.value === value);
  const normalized = await checkIdentifiers(identifiers, isSaved);
  const writing = editing ? amendReport(report) : saveReport(report, fields.confirmed_at.value);
  // Even a failed request can have saved it.
  const { outcome, confirmed_at, revision } = await writing.finally(() => announceReportChange(form, [reportId]));
  if (outcome === "retracted") {
    throw new FieldError("report_id", "this ID was retracted, so the report is not saved; use a new ID");
  }
  const shown = identifiers.map((typed, index) => ({ ...typed, ...normalized[index] }));
  const sent = { ...report, confirmed_at, revision, identifiers: shown };
  // A repeated save may find an amended report, and only the node knows of suspensions and the maximum age.
  const saved = await callApi("GET", getReportPath(reportId)).catch(() => null);
  const label = editing ? "Amended" : outcome === "created" ? "Saved" : "Already saved";
  const heading = createOutcome("success", label, reportId, describeEffect(saved ?? sent, outcome));
  form.reset();
  return [heading, createReportDetails(saved ?? sent)];
}

/** `report` has no `state` if it could not be read after the write with `outcome`. */
function describeEffect({ state, identifiers, expires_at: expiresAt, suspended_identifiers: suspended }, outcome) {
  if (!state && outcome !== "created") return "is stored; its present state could not be read.";
  if (identifiers.every(({ role }) => role === "victim")) return "flags nothing, because it names only victims.";
  if (state ? state === "expired" : Date.parse(expiresAt) <= Date.now()) return "flags nothing, because it has expired.";
  if (state === "suspended") return "flags nothing while a dispute suspends it.";
  const effect = outcome === "amended" ? "has changed in verdicts within 5 seconds" : "counts in verdicts within 5 seconds";
  return suspended ? `${effect}, except for its suspended identifiers.` : `${effect}.`;
}

export function initializeReportForm(schemas) {
  const { category, identifiers } = schemas.ReportRequest.properties;
  fields.category.append(...createOptions(category.enum));
  setIdentifiers = initializeIdentifiers(form, schemas.Identifier.properties.type.enum, identifiers.maxItems, { hasRoles: true });
  initializeForm(form, "Saving…", submitReport);
  form.addEventListener("input", () => (hasDraft = true));
  form.addEventListener("reset", () => setMode());
  fields.cancel.addEventListener("click", () => {
    form.reset();
    clearResult(form);
  });
  watchReportChanges(form, updateSuspension);
  // The result may still say that the report counts.
  watchReportChanges(form, (reportIds) => reportIds.includes(form.querySelector(".outcome code")?.textContent) && clearResult(form));
}
