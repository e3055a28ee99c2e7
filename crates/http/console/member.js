// The charts of a member node. They show this node's own queries and no other member.

import { createChart } from "./chart.js";
import { renderCoverage } from "./coverage.js";
import { formatName, formatNumber, setChildren, sumValues } from "./dom.js";
import { describeRefusal } from "./query.js";

const DEADLINE_MS = 200;
/** The node reports all latencies from this value on as this value. */
const MAX_LATENCY_MS = 255;
const RATE_AVERAGE_S = 5;
/** An older verdict is no evidence that the consortium still answers. */
const VERDICT_MAX_AGE_S = 10;

const formatLatency = (ms) => formatNumber(ms) + (ms >= MAX_LATENCY_MS ? "+" : "");
const countRefusals = (sample) => sumValues(Object.values(sample.refusals));
const countQueries = (sample) => sample.verdicts + countRefusals(sample);

/** Returns the sample of the last second with a query, if there is one. */
const findLatestSample = (seconds) => seconds.findLast((sample) => countQueries(sample) > 0);

/** A member node knows of other members only through the outcomes of its own queries. */
export function assessMemberService(status, { seconds }) {
  const latest = findLatestSample(seconds);
  const isRecent = findLatestSample(seconds.slice(-VERDICT_MAX_AGE_S)) !== undefined;
  // A sample has no order, so one with a verdict does not show that the last query was refused.
  if (latest && countRefusals(latest) >= latest.verdicts && (isRecent || latest.verdicts === 0)) {
    const causes = Object.keys(latest.refusals).map((cause) => describeRefusal(cause, status.min_responders));
    const ageS = seconds.length - seconds.lastIndexOf(latest);
    return { tone: "danger", label: "queries refused", fault: `queries were refused ${ageS} s ago: ${causes.join(", and ")}` };
  }
  if (!isRecent) return { tone: "neutral", label: "ready, no recent queries" };
  return { tone: "success", label: "ready" };
}

export function renderMemberView(status, { seconds, total }) {
  renderCoverage(status);
  const responderCount = findLatestSample(seconds.slice(-VERDICT_MAX_AGE_S))?.mean_responders;
  const rates = seconds.map(countQueries);
  const recentRates = rates.slice(-RATE_AVERAGE_S);
  const causes = Object.entries(total.refusals).map(
    ([cause, count]) => `${formatNumber(count)} ${formatName(cause)}`,
  );
  const charts = [
    {
      id: "rate",
      title: "Queries",
      value: formatNumber(sumValues(recentRates) / Math.max(recentRates.length, 1), 1),
      unit: "per second",
      note: `${formatNumber(countQueries(total))} at this node in 2 min`,
      series: [{ tone: "accent", values: rates }],
    },
    {
      id: "latency",
      title: "Latency",
      value: formatLatency(total.p50_ms),
      unit: "ms median",
      note: `p99 ${formatLatency(total.p99_ms)} ms; deadline ${DEADLINE_MS} ms`,
      series: [
        { tone: "warning", values: seconds.map((sample) => sample.p99_ms) },
        { tone: "blue", values: seconds.map((sample) => sample.p50_ms) },
      ],
      threshold: DEADLINE_MS,
    },
    {
      id: "responders",
      title: "Responders",
      value: formatNumber(responderCount, 1),
      unit: `of ${status.member_count} members`,
      note: `${responderCount ? "In the latest verdicts" : "No current verdict"}; a verdict needs ${status.min_responders}`,
      series: [{ tone: "success", values: seconds.map((sample) => sample.mean_responders) }],
      threshold: status.min_responders,
    },
    {
      id: "refusals",
      title: "Refusals",
      value: formatNumber(countRefusals(total)),
      unit: "in 2 min",
      note: causes.join(", ") || "None",
      series: [{ tone: "danger", values: seconds.map(countRefusals) }],
    },
  ];
  setChildren("charts", ...charts.map(createChart));
}
