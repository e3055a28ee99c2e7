// Shows reports, and asks before a step that cannot be undone.

import { formatAmount } from "./amount.js";
import { createBadge, createElement, formatCount, formatName, formatNumber, formatTime, setChildren } from "./dom.js";
import { createIdentifierText } from "./identifiers.js";

/** A dialog's destructive button can open under the pointer, so it starts disabled for this long. */
const CONFIRMATION_DELAY_MS = 1000;
const MAX_TITLE_IDS = 3;

export const getReportPath = (reportId) => `/v1/reports/${encodeURIComponent(reportId)}`;

export function createOutcome(tone, label, id, text) {
  const description = createElement("span", "", createElement("code", "", id), ` ${text}`);
  return createElement("p", "outcome", createBadge(tone, label), description);
}

export function createStateBadge({ state, suspended_identifiers: suspended }) {
  if (state === "live" && suspended) return createBadge("warning", "partly suspended");
  return createBadge({ live: "blue", suspended: "warning" }[state] ?? "neutral", state);
}

export function createReportDetails(report) {
  const facts = [
    formatName(report.category),
    report.confirmed_at && `confirmed ${formatTime(report.confirmed_at)}`,
    report.expires_at && `expires ${formatTime(report.expires_at)}`,
    report.currency && `loss ${formatAmount(report)}`,
    report.level && `level ${report.level}`,
    report.revision > 1 && `revision ${report.revision}`,
  ];
  const summary = createElement("p", "note", facts.filter(Boolean).join(" · "));
  const createRow = (identifier) => {
    const row = createIdentifierText(identifier);
    const isSuspended = report.suspended_identifiers?.some(({ type, value }) => type === identifier.type && value === identifier.value);
    if (isSuspended) row.append(createElement("span", "note", " (suspended by a dispute)"));
    return row;
  };
  return createElement("div", "", ...report.identifiers.map(createRow), summary);
}

async function showDialog(id, buttonText) {
  const dialog = document.getElementById(id);
  dialog.returnValue = "";
  const button = Object.assign(dialog.querySelector(".destructive"), { textContent: buttonText, disabled: true });
  const timer = setTimeout(() => (button.disabled = false), CONFIRMATION_DELAY_MS);
  dialog.showModal();
  await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
  clearTimeout(timer);
  return dialog.returnValue === "confirm";
}

/** Returns whether the user confirms the retraction of `count` reports, which start with `reportIds` and which the element `details` describes. */
export function confirmRetraction(reportIds, details, count = reportIds.length) {
  setChildren("retraction-id", count > 0 && count <= MAX_TITLE_IDS ? reportIds.join(", ") : formatCount(count, "report"));
  setChildren("retraction-details", details);
  return showDialog("retraction-dialog", count === 1 ? "Retract report" : `Retract ${formatNumber(count)} reports`);
}

/** Returns whether the user answers the question `title` with the button `buttonText`. */
export function confirmQuestion(title, buttonText, ...details) {
  setChildren("question-title", title);
  setChildren("question-details", ...details);
  return showDialog("question-dialog", buttonText);
}

export function initializeDialogs() {
  for (const button of document.querySelectorAll("dialog > .actions > button")) {
    button.addEventListener("click", (event) => {
      // A later click of a double-click was aimed at the button that opened the dialog.
      if (event.detail <= 1) button.closest("dialog").close(button.value);
    });
  }
}

/** Tells the other views that `reportIds` have changed, or may have. `source` is an element of the view that knows. */
export function announceReportChange(source, reportIds) {
  document.dispatchEvent(new CustomEvent("report-change", { detail: { source, reportIds } }));
}

/** Calls `handleChange(reportIds)` after each change that does not come from within `view`. */
export function watchReportChanges(view, handleChange) {
  document.addEventListener("report-change", ({ detail }) => view.contains(detail.source) || handleChange(detail.reportIds));
}
