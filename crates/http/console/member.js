// The charts of a member node. They show this node's own queries and no other member.

import { callApi } from "./api.js";
import { createChart } from "./chart.js";
import { formatName, formatNumber, setChildren, sumValues } from "./dom.js";

const DEADLINE_MS = 200;
/** The node reports all latencies from this value on as this value. */
const MAX_LATENCY_MS = 255;
const RATE_AVERAGE_S = 5;

const formatLatency = (ms) => formatNumber(ms) + (ms >= MAX_LATENCY_MS ? "+" : "");
const countRefusals = (sample) => sumValues(Object.values(sample.refusals));
const countQueries = (sample) => sample.verdicts + countRefusals(sample);

export async function renderMemberView(status) {
  const { seconds, total } = await callApi("/v1/traffic");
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
      value: formatNumber(total.mean_responders, 1),
      unit: `of ${status.member_count} members`,
      note: `A verdict needs ${status.min_responders}`,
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
