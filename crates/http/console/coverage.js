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

function describeCoverage({ covered, reason, table_holders: tableHolders, key_holders: keyHolders }) {
  if (!covered) {
    const text = `Verdicts would omit your organization's reports if all of its nodes stopped. ${UNCOVERED_REASONS[reason]}`;
    return ["warning", "not covered", "Postpone maintenance.", text];
  }
  const holders = `${formatCount(tableHolders, "table holder")} and ${formatCount(keyHolders, "key holder")}`;
  if (Math.min(tableHolders, keyHolders) < MIN_SAFE_HOLDERS) {
    const text = `Only ${holders} can answer for your organization. Covering every query needs ${MIN_SAFE_HOLDERS} of each.`;
    return ["warning", "partly covered", "Postpone maintenance.", text];
  }
  const text = `If all of your organization's nodes stop, ${holders} keep its reports in verdicts.`;
  return ["success", "covered", "Safe for maintenance.", text];
}

export function renderCoverage(status) {
  const [tone, label, advice, text] = describeCoverage(status.coverage);
  const condition = tone === "success" ? ` Verdicts still need ${status.min_responders} other members running.` : "";
  const description = createElement("span", "", createElement("strong", "", advice), ` ${text}${condition}`);
  setChildren("coverage", createBadge(tone, label), description);
}
