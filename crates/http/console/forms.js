// The query and report forms of a member node.

import { ProblemError, callApi } from "./api.js";
import { createBadge, createElement, createTable, formatName } from "./dom.js";

const VERDICT_TONES = { clear: "success", suspicious: "warning", known_fraud: "danger" };
const PLACEHOLDERS = {
  iban: "GB82 WEST 1234 5698 7654 32",
  uk_account: "12-34-56 98765432",
  us_account: "routing number, then account number",
  phone: "+44 20 7946 0958",
};
const RECEIPTS = {
  created: ["success", "Saved", "counts in verdicts within 5 seconds."],
  duplicate: ["neutral", "Already saved", "was saved before, with the same content."],
  retracted: ["warning", "Not saved", "is retracted and does not count. Use another ID."],
};

const createOptions = (names) => names.map((name) => new Option(formatName(name), name));
const createVerdictBadge = (verdict) => createBadge(VERDICT_TONES[verdict], formatName(verdict));

function createIdentifierRow(types) {
  const row = document.getElementById("identifier-row").content.firstElementChild.cloneNode(true);
  const [type, value, country, removeButton] = row.children;
  type.append(...createOptions(types));
  const updateInputs = () => {
    country.hidden = type.value !== "phone";
    value.placeholder = PLACEHOLDERS[type.value] ?? "";
  };
  type.addEventListener("change", updateInputs);
  updateInputs();
  removeButton.addEventListener("click", () => row.remove());
  return row;
}

function readIdentifiers(form) {
  return [...form.querySelectorAll(".identifier")].map((row) => {
    const [type, value, country] = row.children;
    return { type: type.value, value: value.value, country: (!country.hidden && country.value) || null };
  });
}

/** Returns the input for a problem's `field`, such as `currency` or `identifiers[1].value`. */
function findInput(form, field) {
  const match = /^identifiers\[(\d+)\]/.exec(field);
  return match ? form.querySelectorAll('[name="value"]')[match[1]] : form.elements.namedItem(field);
}

/** `submitForm` sends the request and returns the elements that show its result. */
function initializeForm(form, types, submitForm) {
  const addRow = () => form.querySelector(".identifiers").append(createIdentifierRow(types));
  form.querySelector(".add-identifier").addEventListener("click", addRow);
  addRow();
  const result = form.querySelector(".result");
  const submitButton = form.querySelector(".primary");
  // A result must not stay beside input that it does not belong to.
  form.addEventListener("input", () => result.replaceChildren());
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    for (const input of form.elements) input.removeAttribute("aria-invalid");
    result.replaceChildren();
    submitButton.disabled = true;
    try {
      result.replaceChildren(...(await submitForm(form)));
    } catch (error) {
      const isProblem = error instanceof ProblemError;
      const text = isProblem ? error.message : `No response (${error.message}). A retry is safe.`;
      result.replaceChildren(createElement("p", "error", text));
      if (isProblem) findInput(form, error.problem.field)?.setAttribute("aria-invalid", "true");
    } finally {
      submitButton.disabled = false;
    }
  });
}

async function submitQuery(form) {
  const identifiers = readIdentifiers(form);
  const startMs = performance.now();
  const answer = await callApi("/v1/verdicts", { identifiers });
  const elapsedMs = Math.round(performance.now() - startMs);
  const footer = createElement("p", "note", `Query ${answer.query_id}, ${elapsedMs} ms`);
  if (answer.status !== "verdict") {
    const text = `${formatName(answer.cause)}; a verdict needs ${answer.min_responders} members`;
    return [createElement("p", "", createBadge("neutral", "no verdict"), text), footer];
  }
  const rows = answer.identifiers.map((result, index) => [
    createElement("code", "", identifiers[index].value),
    createVerdictBadge(result.verdict),
    result.flagged_by,
    result.score_sum,
  ]);
  return [
    createElement("p", "", createVerdictBadge(answer.verdict), `from ${answer.responders} members`),
    createTable(["Identifier", "Verdict", "Flagged by", "Score sum"], rows),
    footer,
  ];
}

async function submitReport(form) {
  const fields = form.elements;
  const receipt = await callApi("/v1/reports", {
    report_id: fields.report_id.value,
    identifiers: readIdentifiers(form),
    category: fields.category.value,
    confirmed_at: new Date(fields.confirmed_at.value).toISOString(),
    amount_minor: fields.amount_minor.value ? Number(fields.amount_minor.value) : null,
    currency: fields.currency.value || null,
  });
  const [tone, label, text] = RECEIPTS[receipt.outcome];
  const reportId = createElement("code", "", receipt.report_id);
  return [createElement("p", "", createBadge(tone, label), reportId, ` ${text}`)];
}

/** Takes the choices of both forms from the node's OpenAPI document. */
export async function initializeForms() {
  const { schemas } = (await callApi("/openapi.json")).components;
  const types = schemas.Identifier.properties.type.enum;
  const reportForm = document.getElementById("report-form");
  reportForm.elements.category.append(...createOptions(schemas.ReportRequest.properties.category.enum));
  const localNow = new Date(Date.now() - new Date().getTimezoneOffset() * 60000);
  reportForm.elements.confirmed_at.value = localNow.toISOString().slice(0, 16);
  initializeForm(document.getElementById("query-form"), types, submitQuery);
  initializeForm(reportForm, types, submitReport);
}
