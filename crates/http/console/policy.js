// Explains verdicts by the policy in the consortium's manifest.

import { callApi } from "./api.js";
import { createBadge, createElement, formatCount, formatName, setChildren } from "./dom.js";

const VERDICT_TONES = { clear: "success", suspicious: "warning", known_fraud: "danger" };
let policy, loadedVersion;

/** Loads the policy, unless that of `manifestVersion` is loaded or on its way. */
export async function updatePolicy(manifestVersion) {
  if (loadedVersion === manifestVersion) return;
  loadedVersion = manifestVersion;
  try {
    policy = (await callApi("GET", "/v1/manifest")).manifest.policy;
  } catch {
    // The next status poll tries again.
    loadedVersion = undefined;
    return;
  }
  const flaggers = formatCount(policy.known_fraud_flagged_by, "member");
  setChildren("policy", `a score sum of at least ${policy.known_fraud_score_sum}, or flags by at least ${flaggers}`);
}

/** A `clear` that omits members or identifiers may miss a report, and is never green. */
export function createVerdictBadge(verdict, isComplete = true) {
  if (verdict === "clear" && !isComplete) return createBadge("neutral", "clear, incomplete");
  return createBadge(VERDICT_TONES[verdict], formatName(verdict));
}

/** Returns a note for each field of `answer` which says that reports may count after their expiry, or by another maximum age. */
export function createCaveatNotes(answer) {
  const texts = [
    answer.may_include_expired && "A member was checked by standby or has had a power cut, so a report that has expired since it stopped may still count.",
    answer.may_use_former_report_age && "The maximum report age is changing, so a member may still count its reports by the previous one.",
  ];
  return texts.filter(Boolean).map((text) => createElement("p", "note", text));
}

/** Returns why a flagged identifier has its verdict, or "" if the loaded policy is not the one that applied. */
export function explainResult({ verdict, score_sum: sum, flagged_by: count, tampered }) {
  if (!policy || tampered || verdict === "clear") return "";
  const { known_fraud_score_sum: minSum, known_fraud_flagged_by: minCount } = policy;
  const reasons = [
    sum >= minSum && `the score sum of ${sum} reaches ${minSum}`,
    count >= minCount && `the number of flagging members reaches ${minCount}`,
  ].filter(Boolean);
  if (verdict === "known_fraud") return reasons.length ? `Known fraud, because ${reasons.join(", and ")}.` : "";
  return reasons.length ? "" : `Not known fraud, which takes a score sum of ${minSum}, or flags by ${formatCount(minCount, "member")}.`;
}
