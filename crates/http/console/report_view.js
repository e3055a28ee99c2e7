// Shows reports, and asks before they are retracted.

import { formatAmount } from "./amount.js";
import { createBadge, createElement, formatName, formatTime, setChildren } from "./dom.js";
import { createIdentifierText } from "./identifiers.js";

/** The dialog's destructive button can open under the pointer, so it starts disabled for this long. */
const RETRACTION_DELAY_MS = 1000;
const dialog = document.getElementById("retraction-dialog");

export const getReportPath = (reportId) => `/v1/reports/${encodeURIComponent(reportId)}`;

export function createOutcome(tone, label, id, text) {
  const description = createElement("span", "", createElement("code", "", id), ` ${text}`);
  return createElement("p", "outcome", createBadge(tone, label), description);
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
  return createElement("div", "", ...report.identifiers.map(createIdentifierText), summary);
}

/** Returns whether the user confirms the retraction of `reportIds`, which the element `details` describes. */
export async function confirmRetraction(reportIds, details) {
  setChildren("retraction-id", reportIds.join(", "));
  setChildren("retraction-details", details);
  dialog.returnValue = "";
  const retractButton = dialog.querySelector(".destructive");
  retractButton.textContent = reportIds.length === 1 ? "Retract report" : `Retract ${reportIds.length} reports`;
  retractButton.disabled = true;
  const timer = setTimeout(() => (retractButton.disabled = false), RETRACTION_DELAY_MS);
  dialog.showModal();
  await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
  clearTimeout(timer);
  return dialog.returnValue === "retract";
}

export function initializeRetractionDialog() {
  for (const button of dialog.querySelectorAll("button")) {
    button.addEventListener("click", (event) => {
      // A later click of a double-click was aimed at the button that opened the dialog.
      if (event.detail <= 1) dialog.close(button.value);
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
