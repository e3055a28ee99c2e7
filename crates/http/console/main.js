// Signs in, polls the node's status, and renders the parts that both node types share.

import { assessAggregatorService, renderAggregatorView } from "./aggregator.js";
import { loadCurrencies } from "./amount.js";
import { callApi, clearToken, getToken, setToken } from "./api.js";
import { initializeDetails } from "./details.js";
import { initializeDisputes } from "./disputes.js";
import { createBadge, createElement, createTable, formatDuration, formatNumber, setChildren } from "./dom.js";
import { initializeFlaggedQueries } from "./flagged_queries.js";
import { assessMemberService, renderMemberView } from "./member.js";
import { updatePolicy } from "./policy.js";
import { endRenewals, fetchClient, resumeSignIn, startSignIn } from "./oidc.js";
import { initializeQueryForm } from "./query.js";
import { initializeReportForm } from "./report_form.js";
import { initializeDialogs } from "./report_view.js";
import { initializeReportLists } from "./reports.js";
import { initializeStatistics } from "./statistics.js";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 3000;
/** A report is acknowledged once this many nodes, or all of a smaller group, have stored it. */
const DURABLE_COPY_COUNT = 3;
const signInForm = document.getElementById("sign-in");

const formatMebibytes = (bytes) => `${formatNumber(bytes / 2 ** 20, 1)} MiB`;

function createLinkBadge(link) {
  if (!link.connected) return createBadge("danger", "disconnected");
  if (link.key_share_verified === false) return createBadge("danger", "wrong key share");
  if (link.round_trip_ms === null) return createBadge("danger", "not responding");
  return link.voting ? createBadge("success", "voting") : createBadge("warning", "recovering");
}

const canSaveReports = (store) => store.connected_nodes >= Math.min(DURABLE_COPY_COUNT, store.node_count);

function listStoreFaults(store) {
  const pending = `identifiers with a provisional level: ${formatNumber(store.unscored_count)}`;
  const absence = `no report can be saved or retracted while ${store.connected_nodes} of ${store.node_count} replicas are connected`;
  return [
    ...(canSaveReports(store) ? [] : [absence]),
    ...(store.scoring_error ? [store.scoring_error, pending] : []),
    ...(store.storage_error ? [store.storage_error] : []),
    ...(store.clock_error ? [store.clock_error] : []),
  ];
}

function listFaults(status) {
  const failedLinks = status.aggregators.filter((link) => link.dial_error);
  return [
    ...status.not_ready_reasons,
    ...status.faults.map((fault) => fault.detail),
    ...(status.required_approval ? [status.required_approval] : []),
    ...(status.decline_cause ? [`the latest batch was not scored: ${status.decline_cause}`] : []),
    ...(status.store ? listStoreFaults(status.store) : []),
    ...failedLinks.map((link) => `cannot connect to ${link.name}: ${link.dial_error}`),
  ];
}

function listFacts(status) {
  const { store } = status;
  const storeFacts = store && [
    ["Report store", `${store.role}, ${store.ready ? "up to date" : "not up to date"}`],
    ...(status.max_report_age_days ? [["Reports count for", `${status.max_report_age_days} days`]] : []),
    ...(status.recommended_scorer ? [["Recommended scorer", store.scorer_differs_from_recommended ? "not in use" : "in use"]] : []),
    ["Replicas connected", `${store.connected_nodes} of ${store.node_count}`],
    ["Flagged identifiers", formatNumber(store.identifier_count)],
    ...(store.unscored_count ? [["Waiting for the scoring service", formatNumber(store.unscored_count)]] : []),
  ];
  return [
    ...(storeFacts ?? []),
    ["Uptime", formatDuration(status.uptime_s)],
    ["CPU time", `${formatNumber(status.cpu_us / 1e6, 1)} s`],
    ["Memory", formatMebibytes(status.rss_bytes)],
    ["Sent to other organizations", formatMebibytes(status.external_bytes_sent)],
    ["Manifest version", status.manifest_version],
    ["Manifest hash", createElement("code", "", status.manifest_hash.slice(0, 16))],
  ];
}

/** `service` says whether verdicts are available, which a ready node does not imply. */
function renderNode(status, service) {
  document.title = `${status.name} · Nilhaven`;
  setChildren("node-name", status.name);
  setChildren("node-summary", `${status.role} node, version ${status.version}`);
  const hasFault = status.faults.length > 0 || (status.store && !canSaveReports(status.store));
  const isDegraded = hasFault && service.tone !== "danger";
  const { tone, label } = isDegraded ? { tone: "warning", label: "degraded" } : service;
  setChildren("readiness", status.ready ? createBadge(tone, label) : createBadge("danger", "not ready"));
  const faults = listFaults(status).concat((status.ready && service.fault) || []);
  setChildren("banner", ...(faults.length ? [faults.join("; ")] : []));
  const rows = status.aggregators.map((link) => [
    link.name,
    link.committee,
    createLinkBadge(link),
    `${formatNumber(link.connected ? link.round_trip_ms : null, 1)} ms`,
  ]);
  setChildren("links", createTable(["Name", "Committee", "State", "Round trip"], rows));
  const createFact = ([name, value]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", value));
  setChildren("facts", ...listFacts(status).map(createFact));
}

/** Reloads the page, which also discards all data on it. */
function signOut() {
  clearToken();
  endRenewals();
  location.reload();
}

async function renderStatus() {
  const status = await callApi("GET", "/v1/status", { timeoutMs: POLL_TIMEOUT_MS });
  if (status.role === "member") {
    const traffic = await callApi("GET", "/v1/traffic", { timeoutMs: POLL_TIMEOUT_MS });
    renderNode(status, assessMemberService(status, traffic));
    renderMemberView(status, traffic);
    updatePolicy(status.manifest_version);
  } else {
    renderNode(status, assessAggregatorService(status));
    renderAggregatorView(status);
  }
}

async function pollStatus() {
  try {
    await renderStatus();
    document.body.classList.remove("stale");
  } catch (error) {
    // After the reload, the sign-in form says that the token was rejected.
    if (error.code === "unauthorized") return location.reload();
    document.body.classList.add("stale");
    setChildren("readiness", createBadge("danger", "unreachable"));
    setChildren("banner", `${error.message} The figures below are stale.`);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

/** Takes the forms' choices and limits from the node's OpenAPI document. */
async function initializeForms(manifestVersion) {
  const [{ components }] = await Promise.all([callApi("GET", "/openapi.json"), loadCurrencies(), updatePolicy(manifestVersion)]);
  initializeQueryForm(components.schemas);
  initializeReportForm(components.schemas);
  initializeReportLists(components.schemas);
  initializeDialogs();
  initializeDetails(components.schemas);
  initializeDisputes(components.schemas);
  initializeFlaggedQueries();
  initializeStatistics();
}

async function openConsole() {
  signInForm.inert = true;
  try {
    const { role, manifest_version: manifestVersion } = await callApi("GET", "/v1/status");
    if (role === "member") await initializeForms(manifestVersion);
    for (const element of document.querySelectorAll("[data-role]")) {
      if (element.dataset.role !== role) element.remove();
    }
  } catch (error) {
    clearToken();
    endRenewals();
    const isRejected = error.code === "unauthorized" && !error.message.includes("access token");
    setChildren("sign-in-error", isRejected ? "This token is revoked or expired, or not valid at this node." : error.message);
    signInForm.hidden = signInForm.inert = false;
    signInForm.elements.token.focus();
    signInForm.elements.token.select();
    return;
  }
  signInForm.remove();
  document.getElementById("console").hidden = false;
  await pollStatus();
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(signInForm.elements.token.value.trim());
  openConsole();
});
document.getElementById("sign-out").addEventListener("click", signOut);

const singleSignOnButton = document.getElementById("single-sign-on");
const showSignInError = (error) => setChildren("sign-in-error", error.message);
singleSignOnButton.addEventListener("click", () => startSignIn().catch(showSignInError));
// Without an answer, the form offers only API tokens.
fetchClient().then((client) => (singleSignOnButton.hidden = !client), () => {});

await resumeSignIn().catch(showSignInError);
if (getToken()) {
  openConsole();
} else {
  signInForm.hidden = false;
  signInForm.elements.token.focus();
}
