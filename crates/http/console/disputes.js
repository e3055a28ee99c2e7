// The queue of disputes about the member's reports, and the member's own disputes.

import { callApi, fetchResponse } from "./api.js";
import { createBadge, createButton, createElement, formatCount, formatTime } from "./dom.js";
import { initializeForm, parseId } from "./forms.js";
import { createIdentifierText, initializeIdentifiers, readIdentifiers } from "./identifiers.js";
import { addParameters, createPagedList, initializeListSection, runAction } from "./lists.js";
import { announceReportChange, confirmQuestion, confirmRetraction, createOutcome, createReportDetails, getReportPath } from "./report_view.js";
import { searchById } from "./reports.js";

const PAGE_SIZE = 10;
const HTTP_CREATED = 201;
/** Only a later decision can replace one. */
const DECISIONS = [
  { decision: "suspend", label: "Suspend", tone: "blue", state: "suspended", effect: "The reports stop counting for this identifier until you uphold or retract them." },
  { decision: "uphold", label: "Uphold…", tone: "neutral", state: "upheld", effect: "This dispute's suspension ends." },
  { decision: "retract", label: "Retract…", tone: "neutral", state: "retracted", effect: "The reports are erased." },
];
const queue = document.getElementById("incoming-disputes");
const allCheckbox = queue.querySelector("[name=all]");
const form = document.getElementById("dispute-form");

/** The IDs of the disputes that this page has opened, newest first. The API lists by ID, so they could be on any page. */
const openedIds = [];

/** For each card of the queue, the function that takes the IDs of reports that another card or view has changed. */
const changeHandlers = new WeakMap();

/** `createEntries(reportId)` returns the elements of one report. */
async function createReportList(reportIds, createEntries) {
  const fetchPage = async (start = 0) => {
    const results = await Promise.all(reportIds.slice(start, start + PAGE_SIZE).map((reportId) => createEntries(reportId)));
    return { entries: results.flat(), nextAfter: start + PAGE_SIZE < reportIds.length && start + PAGE_SIZE };
  };
  return createPagedList(await fetchPage(), fetchPage);
}

/** Reads the present state of a dispute. A page starts after the given ID. */
async function fetchIncomingDispute(id) {
  const after = (BigInt(`0x${id}`) - 1n).toString(16).padStart(id.length, "0");
  const [dispute] = (await callApi("GET", addParameters("/v1/incoming-disputes", { after, limit: 1 }))).disputes;
  if (dispute?.id !== id) throw new Error("the dispute is no longer listed");
  return dispute;
}

const listReportIds = (dispute) => [...dispute.report_ids, ...dispute.later_report_ids];
const fetchReport = (reportId) => callApi("GET", getReportPath(reportId));

/**
 * Shows every identifier of the reports that a retraction would erase now, and returns whether the user confirms it.
 * A decision names no revisions, so they are read again after the confirmation.
 */
async function confirmDisputeRetraction(dispute) {
  const [reportIds, shownReports] = [listReportIds(dispute), []];
  const createEntries = async (reportId) => {
    const report = await fetchReport(reportId);
    shownReports.push(report);
    return [createElement("article", "entry", createElement("code", "", reportId), createReportDetails(report))];
  };
  const text = reportIds.length ? "These reports are erased, with all of their identifiers:" : "No report has the disputed identifier any more.";
  const details = createElement("div", "", createElement("p", "", text), await createReportList(reportIds, createEntries));
  if (!(await confirmRetraction(reportIds, details, dispute.report_count + dispute.later_report_ids.length))) return false;
  const isAmended = async (shown) => (await fetchReport(shown.report_id)).revision !== shown.revision;
  const presentIds = listReportIds(await fetchIncomingDispute(dispute.id));
  if (JSON.stringify(presentIds) !== JSON.stringify(reportIds) || (await Promise.all(shownReports.map(isAmended))).includes(true)) {
    throw new Error("the reports have changed since the dialog showed them, and nothing is retracted; choose Retract again");
  }
  return true;
}

function confirmUphold(dispute) {
  const warning = createElement("p", "", "This cannot be undone: the dispute can no longer suspend the reports.");
  return confirmQuestion("Uphold the reports?", "Uphold reports", createSubject(dispute), warning);
}

function createSubject(dispute) {
  return dispute.identifier ? createIdentifierText(dispute.identifier) : createElement("p", "note", "No report has the disputed identifier any more.");
}

/** Returns the card of `dispute`. Its buttons keep their positions, so a double-click makes one decision. */
function createIncomingCard(dispute) {
  const [summary, error] = [createElement("div"), createElement("p", "error")];
  const reportList = createElement("div");
  const reportCount = createElement("summary");
  const reports = createElement("details", "", reportCount, reportList);
  const loadReports = async () => reports.open && reportList.replaceChildren(await createReportList(listReportIds(dispute), searchById));
  reports.addEventListener("toggle", () => runAction(reports, error, loadReports));
  const reloadDispute = async () => {
    dispute = await fetchIncomingDispute(dispute.id);
    renderState();
  };
  const sendDecision = async (decision) => {
    if (decision === "uphold" && !(await confirmUphold(dispute))) return;
    if (decision === "retract") {
      await reloadDispute();
      if (dispute.decision === "retract" || !(await confirmDisputeRetraction(dispute))) return;
    }
    const request = callApi("PUT", `/v1/incoming-disputes/${dispute.id}/decision`, { body: { decision } });
    dispute = await request.finally(() => announceReportChange(card, listReportIds(dispute)));
    renderState();
    await loadReports();
  };
  const buttons = DECISIONS.map(({ decision, label, effect }) =>
    Object.assign(createButton(label, () => runAction(card, error, () => sendDecision(decision))), { title: effect }),
  );
  const state = createElement("span");
  const renderState = () => {
    const index = DECISIONS.findIndex(({ decision }) => decision === dispute.decision);
    const isOverdue = Date.parse(dispute.review_ends_at) < Date.now();
    const undecided = isOverdue ? { tone: "danger", state: "overdue" } : { tone: "warning", state: "undecided" };
    const current = DECISIONS[index] ?? undecided;
    const isSuspendedByOther = dispute.suspended_count > 0 && dispute.decision !== "suspend";
    state.replaceChildren(isSuspendedByOther ? createBadge("warning", `${current.state}, but suspended by another dispute`) : createBadge(current.tone, current.state));
    reportCount.textContent = formatCount(dispute.report_count + dispute.later_report_ids.length, "report");
    buttons.forEach((button, buttonIndex) => (button.disabled = buttonIndex <= index));
    const times = `received ${formatTime(dispute.received_at)} · review by ${formatTime(dispute.review_ends_at)}`;
    summary.replaceChildren(createSubject(dispute), createElement("p", "note", times));
    const laterIds = dispute.later_report_ids.join(", ");
    if (laterIds) summary.append(createElement("p", "error", `The decision does not apply to the later reports ${laterIds}.`));
  };
  const card = createElement("article", "entry", createElement("div", "actions", ...buttons, state), summary, reports, error);
  changeHandlers.set(card, (reportIds) => {
    if (!reportIds.some((reportId) => listReportIds(dispute).includes(reportId))) return;
    reports.open = false;
    runAction(summary, error, reloadDispute);
  });
  renderState();
  return card;
}

function describeOwnDispute({ state, count, review_ends_at: reviewEnd }) {
  if (count) return `Flagged by ${formatCount(count.flagged_by, "member")}, of which ${count.reviewed_by} reviewed it in time. Query it for the current verdict.`;
  return {
    open: `Its count comes after ${formatTime(reviewEnd)}.`,
    cancelled: "The consortium has changed, so there is no count.",
    expired: "A member did not vote, so there is no count.",
  }[state];
}

function createOwnCard(dispute) {
  const badge = createBadge(dispute.state === "open" ? "blue" : "neutral", dispute.state);
  const heading = createElement("div", "actions", createElement("code", "", dispute.dispute_id), badge);
  return createElement("article", "entry", heading, createElement("p", "note", describeOwnDispute(dispute)));
}

async function fetchIncomingPage(after) {
  const page = await callApi("GET", addParameters("/v1/incoming-disputes", { after, pending: !allCheckbox.checked, limit: PAGE_SIZE }));
  return { entries: page.disputes.map(createIncomingCard), nextAfter: page.next_after };
}

const fetchHasPending = async () => (await callApi("GET", "/v1/dispute-summary")).has_pending;

async function fetchOwnPage(after) {
  const page = await callApi("GET", addParameters("/v1/disputes", { after, limit: PAGE_SIZE }));
  const opened = await Promise.all((after ? [] : openedIds).map((id) => callApi("GET", `/v1/disputes/${encodeURIComponent(id)}`)));
  const others = page.disputes.filter((dispute) => !openedIds.includes(dispute.dispute_id));
  return { entries: [...opened, ...others].map(createOwnCard), nextAfter: page.next_after };
}

export function initializeDisputes(schemas) {
  const loadQueue = initializeListSection("incoming-disputes", "No dispute waits for your decision.", fetchIncomingPage, fetchHasPending);
  allCheckbox.addEventListener("change", loadQueue);
  document.addEventListener("report-change", ({ detail }) => {
    for (const card of queue.querySelectorAll(".entry")) card.contains(detail.source) || changeHandlers.get(card)?.(detail.reportIds);
  });
  const loadOwn = initializeListSection("own-disputes", "You have opened no dispute.", fetchOwnPage);
  initializeIdentifiers(form, schemas.Identifier.properties.type.enum);
  initializeForm(form, "Opening…", async () => {
    const body = { dispute_id: parseId(form.elements.dispute_id), identifier: readIdentifiers(form)[0] };
    const addOpenedId = (response) => {
      if (!openedIds.includes(body.dispute_id)) openedIds.unshift(body.dispute_id);
      return response;
    };
    const { status, result: dispute } = await fetchResponse("POST", "/v1/disputes", { body }).then(addOpenedId).finally(loadOwn);
    form.reset();
    if (status === HTTP_CREATED) return [createOutcome("success", "Opened", body.dispute_id, "reaches every member that flags the identifier.")];
    const text = `has existed since ${formatTime(dispute.opened_at)}. ${describeOwnDispute(dispute)} A new review needs a new ID.`;
    return [createOutcome("neutral", "Already opened", body.dispute_id, text)];
  });
}
