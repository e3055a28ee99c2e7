// Signs in, polls the node's status, and renders the parts that both node types share.

import { renderAggregatorView } from "./aggregator.js";
import { callApi, clearToken, getToken, setToken } from "./api.js";
import { createBadge, createElement, createTable, formatDuration, formatNumber, setChildren } from "./dom.js";
import { initializeForms } from "./forms.js";
import { renderMemberView } from "./member.js";

const POLL_INTERVAL_MS = 1000;
const signInForm = document.getElementById("sign-in");

const formatMebibytes = (bytes) => `${formatNumber(bytes / 2 ** 20, 1)} MiB`;

function createLinkBadge(link) {
  if (!link.connected) return createBadge("danger", "disconnected");
  if (link.key_share_verified === false) return createBadge("danger", "wrong key share");
  return link.voting ? createBadge("success", "voting") : createBadge("warning", "recovering");
}

function listFaults(status) {
  const failedLinks = status.aggregators.filter((link) => link.dial_error);
  return [
    ...status.not_ready_reasons,
    ...(status.required_approval ? [status.required_approval] : []),
    ...(status.decline_cause ? [`the latest batch was not scored: ${status.decline_cause}`] : []),
    ...failedLinks.map((link) => `cannot connect to ${link.name}: ${link.dial_error}`),
  ];
}

function listFacts(status) {
  const { store } = status;
  const storeFacts = store && [
    ["Report store", `${store.role}, ${store.ready ? "up to date" : "not up to date"}`],
    ["Replicas connected", `${store.connected_nodes} of ${store.node_count}`],
    ["Flagged identifiers", formatNumber(store.identifier_count)],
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

function renderNode(status) {
  document.title = `${status.name} · Nilhaven`;
  setChildren("node-name", status.name);
  setChildren("node-summary", `${status.role} node, version ${status.version}`);
  setChildren("readiness", status.ready ? createBadge("success", "ready") : createBadge("danger", "not ready"));
  const faults = listFaults(status);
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
  location.reload();
}

async function pollStatus() {
  try {
    const status = await callApi("/v1/status");
    renderNode(status);
    await (status.role === "member" ? renderMemberView : renderAggregatorView)(status);
  } catch (error) {
    if (error.problem?.code === "unauthorized") return signOut();
    setChildren("readiness", createBadge("danger", "unreachable"));
    setChildren("banner", `The node does not respond (${error.message}). The figures below are stale.`);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

async function openConsole() {
  signInForm.inert = true;
  try {
    const { role } = await callApi("/v1/status");
    if (role === "member") await initializeForms();
    for (const element of document.querySelectorAll("[data-role]")) {
      if (element.dataset.role !== role) element.remove();
    }
  } catch (error) {
    clearToken();
    const isWrongToken = error.problem?.code === "unauthorized";
    setChildren("sign-in-error", isWrongToken ? "This is not the node's API token." : error.message);
    signInForm.hidden = signInForm.inert = false;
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

if (getToken()) openConsole();
else signInForm.hidden = false;
