// The charts and the member grid of an aggregator. Rates are differences between status polls.

import { SAMPLE_COUNT, createChart } from "./chart.js";
import { createElement, formatDuration, formatNumber, setChildren, sumValues } from "./dom.js";

const QUERY_FAULTS = {
  refused: { tone: "danger", label: "queries refused", describe: () => "its queries are refused" },
  incomplete: { tone: "warning", label: "verdicts incomplete", describe: (member) => `its verdicts are incomplete, and count ${member.members_counted}` },
};

const samples = [];
let previous = null;

const countAnswering = (status) => status.members.filter((member) => member.answering).length;

/** Appends to `samples`, with empty entries for the seconds in which no poll succeeded. */
function recordSample(status) {
  const current = {
    timeMs: performance.now(),
    queryCount: sumValues([...status.members, ...(status.staged_members ?? [])].map((member) => member.query_count)),
    cpuUs: status.cpu_us,
  };
  const elapsedS = previous ? (current.timeMs - previous.timeMs) / 1000 : 0;
  // A counter decreases when the node has restarted.
  const computeRate = (name, unit) =>
    previous && current[name] >= previous[name]
      ? (current[name] - previous[name]) / elapsedS / unit
      : null;
  for (let gap = Math.min(Math.round(elapsedS), SAMPLE_COUNT); gap > 1; gap--) samples.push({});
  samples.push({
    queryRate: computeRate("queryCount", 1),
    cpuPercent: computeRate("cpuUs", 1e4),
    answering: countAnswering(status),
  });
  samples.splice(0, samples.length - SAMPLE_COUNT);
  previous = current;
}

/** Returns the tone and the text of a member's tile. */
function describeMember(member, isCohortWhole, isNodeReady) {
  // Healthy members stop answering when the aggregators have no quorum.
  if (!isNodeReady) return ["neutral", member.connected_nodes > 0 ? "connected" : "not connected"];
  const absence = `absent ${formatDuration((member.absent_for_ms ?? 0) / 1000)}`;
  if (!member.answering && !member.covered) return ["danger", `${absence}, not covered`];
  const [tone, state] = member.answering ? ["success", "answering"] : ["blue", `${absence}, covered`];
  const fault = QUERY_FAULTS[member.queries];
  const text = [state, !isCohortWhole && "not counted", fault?.describe(member)].filter(Boolean).join(", ");
  return [fault?.tone ?? (isCohortWhole ? tone : "warning"), text];
}

function describeStagedMember(member) {
  if (!member.ready) return ["neutral", "staged, no ready node"];
  return ["neutral", member.covered ? "staged, can be activated" : "staged, not covered yet"];
}

function createMemberTile(member, [tone, state]) {
  return createElement(
    "div",
    `member ${tone}`,
    createElement("strong", "", member.name),
    createElement("p", "", state),
    createElement("p", "note", `${member.connected_nodes} nodes`),
    createElement("p", "note", `${formatNumber(member.query_count)} queries`),
  );
}

export function assessAggregatorService(status) {
  const count = countAnswering(status);
  if (count < status.min_responders) {
    const fault = `${count} of ${status.member_count} members answer this node, and a verdict needs ${status.min_responders}`;
    return { tone: "danger", label: "too few members", fault };
  }
  for (const [forecast, { tone, label }] of Object.entries(QUERY_FAULTS)) {
    const names = status.members.filter((member) => member.queries === forecast).map((member) => member.name);
    if (names.length > 0) return { tone, label, fault: `${label} for ${names.join(", ")}, because of absent members` };
  }
  return { tone: "success", label: "ready" };
}

/** The count depends on the querier, which is no holder in its own queries and has its own units. */
function describeCountedMembers({ members }) {
  const counts = members.map((member) => member.members_counted).filter(Number.isInteger);
  if (counts.length === 0) return "no member gets one";
  const [lowest, highest] = [Math.min(...counts), Math.max(...counts)];
  const range = lowest === highest ? `${lowest} are counted` : `${lowest} to ${highest} are counted, depending on who asks`;
  return `${range}, including covered ones${members.some((member) => member.queries === "refused") ? "; some queries are refused" : ""}`;
}

export function renderAggregatorView(status) {
  recordSample(status);
  const cohorts = [...Map.groupBy(status.members, (member) => member.cohort).values()];
  const isWhole = (cohort) => cohort.every((member) => member.answering || member.covered);
  const getValues = (name) => samples.map((sample) => sample[name] ?? null);
  const latest = samples.at(-1);
  const charts = [
    {
      id: "rate",
      title: "Queries",
      value: formatNumber(latest.queryRate),
      unit: "per second",
      note: "Coordinated by this node",
      series: [{ tone: "accent", values: getValues("queryRate") }],
    },
    {
      id: "answering",
      title: "Members answering",
      value: formatNumber(latest.answering),
      unit: `of ${status.member_count}`,
      note: status.ready
        ? `A verdict needs ${status.min_responders}; ${describeCountedMembers(status)}`
        : "Not meaningful while this node is not ready",
      series: [{ tone: "success", values: getValues("answering") }],
      threshold: status.min_responders,
    },
    {
      id: "cpu",
      title: "CPU",
      value: formatNumber(latest.cpuPercent, 1),
      unit: "% of one core",
      note: "User and system time",
      series: [{ tone: "blue", values: getValues("cpuPercent") }],
    },
  ];
  setChildren("charts", ...charts.map(createChart));
  const createCohort = (cohort) =>
    createElement("div", "cohort", ...cohort.map((each) => createMemberTile(each, describeMember(each, isWhole(cohort), status.ready))));
  const stagedTiles = (status.staged_members ?? []).map((each) => createMemberTile(each, describeStagedMember(each)));
  setChildren("cohorts", ...cohorts.map(createCohort), ...stagedTiles);
}
