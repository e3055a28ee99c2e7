// Tells a member whether it is covered, and so whether it can stop its nodes for maintenance.

import { createBadge, createElement, formatCount, setChildren } from "./dom.js";

/** A holder's own query covers the owner only if a second holder of its kind confirms the answer. */
const MIN_SAFE_HOLDERS = 2;
const UNCOVERED_REASONS = {
  no_holders: "The manifest gives it no holders.",
  aggregators_unavailable: "No majority of the aggregators is connected and recovered.",
  holders_unreachable: "All of its table holders or all of its key holders are unreachable.",
  withdrawn: "Its holders lack acknowledged writes, as during an import.",
  publishing: "Its tables have not reached its holders yet.",
};

function describeCoverage(status) {
  const { covered, reason, table_holders: tableHolders, key_holders: keyHolders } = status.coverage;
  if (!covered) {
    const text = `Verdicts would omit your organization's reports if all of its nodes stopped. ${UNCOVERED_REASONS[reason]}`;
    return ["warning", "not covered", "Postpone maintenance.", text];
  }
  const holders = `${formatCount(tableHolders, "table holder")} and ${formatCount(keyHolders, "key holder")}`;
  if (Math.min(tableHolders, keyHolders) < MIN_SAFE_HOLDERS) {
    const text = `Only ${holders} can answer for your organization. Covering every query needs ${MIN_SAFE_HOLDERS} of each.`;
    return ["warning", "partly covered", "Postpone maintenance.", text];
  }
  const requirement = `Verdicts need ${status.min_responders} running members`;
  if (status.member_count <= status.min_responders) {
    return ["warning", "covered", "Maintenance stops all verdicts.", `${requirement}, which is all of them.`];
  }
  const text = `If all your nodes stop, ${holders} keep your reports in verdicts. ${requirement}.`;
  return ["success", "covered", "Safe for maintenance.", text];
}

export function renderCoverage(status) {
  const [tone, label, advice, text] = describeCoverage(status);
  const description = createElement("span", "", createElement("strong", "", advice), ` ${text}`);
  setChildren("coverage", createBadge(tone, label), description);
}
