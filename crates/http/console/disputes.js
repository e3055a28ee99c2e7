// The queue of disputes about the member's reports, and the member's own disputes.

import { callApi } from "./api.js";
import { createBadge, createButton, createElement, formatCount, formatTime } from "./dom.js";
import { initializeForm, parseId } from "./forms.js";
import { createIdentifierText, initializeIdentifiers, readIdentifiers } from "./identifiers.js";
import { addParameters, createPagedList, initializeListSection, runAction } from "./lists.js";
import { announceReportChange, confirmRetraction, createOutcome, watchReportChanges } from "./report_view.js";
import { searchById } from "./reports.js";

const PAGE_SIZE = 10;
/** Only a later decision can replace one. */
const DECISIONS = [
  { decision: "suspend", label: "Suspend", tone: "blue", state: "suspended", effect: "The reports stop counting until you uphold or retract them." },
  { decision: "uphold", label: "Uphold", tone: "neutral", state: "upheld", effect: "The reports count, also if they were suspended." },
  { decision: "retract", label: "Retract…", tone: "neutral", state: "retracted", effect: "The reports are erased." },
];
const queue = document.getElementById("incoming-disputes");
const allCheckbox = queue.querySelector("[name=all]");
const form = document.getElementById("dispute-form");

async function createReportList({ report_ids: reportIds }) {
  const fetchPage = async (start = 0) => {
    const results = await Promise.all(reportIds.slice(start, start + PAGE_SIZE).map(searchById));
    return { entries: results.flat(), nextAfter: start + PAGE_SIZE < reportIds.length && start + PAGE_SIZE };
  };
  return createPagedList(await fetchPage(), fetchPage);
}

function createSubject(dispute) {
  return dispute.identifier ? createIdentifierText(dispute.identifier) : createElement("p", "note", "No report has the disputed identifier any more.");
}

/** Returns the card of `dispute`. Its buttons keep their positions, so a double-click makes one decision. */
function createIncomingCard(dispute) {
  const [summary, error] = [createElement("div"), createElement("p", "error")];
  const reportList = createElement("div");
  const reports = createElement("details", "", createElement("summary", "", formatCount(dispute.report_ids.length, "report")), reportList);
  const loadReports = async () => reports.open && reportList.replaceChildren(await createReportList(dispute));
  reports.addEventListener("toggle", () => runAction(reports, error, loadReports));
  const sendDecision = async (decision) => {
    if (decision === "retract" && !(await confirmRetraction(dispute.report_ids, createSubject(dispute)))) return;
    const request = callApi("PUT", `/v1/incoming-disputes/${dispute.id}/decision`, { body: { decision } });
    dispute = await request.finally(() => announceReportChange(card, dispute.report_ids));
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
    state.replaceChildren(createBadge(current.tone, current.state));
    buttons.forEach((button, buttonIndex) => (button.disabled = buttonIndex <= index));
    const times = `received ${formatTime(dispute.received_at)} · review by ${formatTime(dispute.review_ends_at)}`;
    summary.replaceChildren(createSubject(dispute), createElement("p", "note", times));
  };
  const card = createElement("article", "entry", createElement("div", "actions", ...buttons, state), summary, reports, error);
  renderState();
  return card;
}

function describeOwnDispute({ state, count, review_ends_at: reviewEnd }) {
  if (count) return `Flagged by ${formatCount(count.flagged_by, "member")}, of which ${count.reviewed_by} reviewed it in time. Query it for the current verdict.`;
  return {
    open: `Its count comes after ${formatTime(reviewEnd)}.`,
    cancelled: "A member has left the consortium, so there is no count.",
    expired: "A member did not vote, so there is no count.",
  }[state];
}

function createOwnCard(dispute) {
  const badge = createBadge(dispute.state === "open" ? "blue" : "neutral", dispute.state);
  const heading = createElement("div", "actions", createElement("code", "", dispute.dispute_id), badge);
  return createElement("article", "entry", heading, createElement("p", "note", describeOwnDispute(dispute)));
}

async function fetchPage(path, parameters, createCard) {
  const page = await callApi("GET", addParameters(path, { ...parameters, limit: PAGE_SIZE }));
  return { entries: page.disputes.map(createCard), nextAfter: page.next_after };
}

export function initializeDisputes(schemas) {
  const loadQueue = initializeListSection("incoming-disputes", "No dispute waits for your decision.", (after) =>
    fetchPage("/v1/incoming-disputes", { after, pending: !allCheckbox.checked }, createIncomingCard),
  );
  allCheckbox.addEventListener("change", loadQueue);
  watchReportChanges(queue, () => queue.querySelectorAll("details").forEach((reports) => (reports.open = false)));
  const loadOwn = initializeListSection("own-disputes", "You have opened no dispute.", (after) =>
    fetchPage("/v1/disputes", { after }, createOwnCard),
  );
  initializeIdentifiers(form, schemas.Identifier.properties.type.enum);
  initializeForm(form, "Opening…", async () => {
    const body = { dispute_id: parseId(form.elements.dispute_id), identifier: readIdentifiers(form)[0] };
    await callApi("POST", "/v1/disputes", { body }).finally(loadOwn);
    form.reset();
    return [createOutcome("success", "Opened", body.dispute_id, "reaches every member that flags the identifier.")];
  });
}
