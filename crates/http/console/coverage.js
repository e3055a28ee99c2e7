// Tells a member whether it is covered, and so whether it can stop its nodes for maintenance.

import { createBadge, createElement, formatCount, setChildren } from "./dom.js";

const MAINTENANCE_RISKS = {
  not_covered: "If all your nodes stopped, some verdicts would omit your reports and your cohort mates': covering every query needs 2 running holders of each kind.",
  others_not_covered: "If all your nodes stopped, some verdicts would omit another member, which is absent, and its cohort mates, even if they run.",
  queries_refused: "If all your nodes stopped, other members' queries would be refused, because too few members would count.",
  unknown: "No majority of the aggregators says whether others depend on your nodes. Ask an aggregator's operator if a member is absent.",
};
const UNCOVERED_REASONS = {
  no_holders: "The manifest gives it no holders.",
  aggregators_unavailable: "No majority of the aggregators is connected and recovered.",
  holders_unreachable: "All of its table holders or all of its key holders are unreachable.",
  withdrawn: "Its holders lack acknowledged writes, as during an import.",
  publishing: "Its tables have not reached its holders yet.",
};

function describeCoverage(status) {
  const { covered, reason, maintenance, table_holders: tableHolders, key_holders: keyHolders } = status.coverage;
  if (status.staged) {
    const readiness = covered ? "It is covered, and can be activated." : `It is not covered. ${UNCOVERED_REASONS[reason]}`;
    return ["neutral", "staged", "Your reports count in no verdict until your organization is activated.", readiness];
  }
  if (!covered) {
    const text = `Verdicts would omit your organization's reports, and its cohort mates', if all of its nodes stopped. ${UNCOVERED_REASONS[reason]}`;
    return ["warning", "not covered", "Postpone maintenance.", text];
  }
  const holders = `${formatCount(tableHolders, "table holder")} and ${formatCount(keyHolders, "key holder")}`;
  if (maintenance === "safe") {
    const text = `If all your nodes stop now, ${holders} keep your reports in verdicts, and no other member is affected.`;
    return ["success", "covered", "Safe for maintenance.", text];
  }
  const label = maintenance === "not_covered" ? "partly covered" : "covered";
  const text = `${holders} can answer for your organization. ${MAINTENANCE_RISKS[maintenance]}`;
  return ["warning", label, "Postpone maintenance.", text];
}

export function renderCoverage(status) {
  const [tone, label, advice, text] = describeCoverage(status);
  const description = createElement("span", "", createElement("strong", "", advice), ` ${text}`);
  setChildren("coverage", createBadge(tone, label), description);
}
