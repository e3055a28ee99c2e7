// Reads identifiers from the rows of a form, and shows them as the node normalizes them.

import { ProblemError, callApi } from "./api.js";
import { createElement, createOptions, formatName } from "./dom.js";

const HINTS = {
  uk_account: "sort code, then account number",
  us_account: "routing number, then account number",
  in_account: "IFSC, then account number",
  br_account: "ISPB, branch, then account number with its check digit",
  au_account: "BSB, then account number",
  phone: "with + and calling code, or set Country",
};

const getInputs = (row) => row.querySelectorAll("select, input");

function showInputsOfType(row) {
  const [type, value, country] = getInputs(row);
  country.parentElement.hidden = type.value !== "phone";
  value.placeholder = HINTS[type.value] ?? "";
}

/**
 * Gives `form` one row. Its add button, if any, appends up to `maxCount` rows in total.
 * Returns a function that replaces the rows with those of a list of identifiers.
 */
export function initializeIdentifiers(form, types, maxCount = 1, { hasRoles = false } = {}) {
  const list = form.querySelector(".identifiers");
  const addButton = form.querySelector(".add-identifier");
  const handleRowChange = (focusedRow) => {
    addButton.disabled = list.children.length >= maxCount;
    getInputs(focusedRow)[0].focus();
    form.dispatchEvent(new Event("input"));
  };
  const createRow = (identifier) => {
    const row = document.getElementById("identifier-row").content.firstElementChild.cloneNode(true);
    const [type, value, , isVictim] = getInputs(row);
    type.append(...createOptions(types));
    if (!hasRoles) isVictim.parentElement.remove();
    if (identifier) [type.value, value.value, isVictim.checked] = [identifier.type, identifier.value, identifier.role === "victim"];
    type.addEventListener("change", () => showInputsOfType(row));
    showInputsOfType(row);
    row.querySelector("button").addEventListener("click", (event) => {
      // A later click of a double-click was aimed at the row that the first one removed.
      if (event.detail > 1) return;
      const adjacentRow = row.nextElementSibling ?? row.previousElementSibling;
      row.remove();
      handleRowChange(adjacentRow);
    });
    return row;
  };
  const setRows = (identifiers = [undefined]) => {
    list.replaceChildren(...identifiers.map((identifier) => createRow(identifier)));
    if (addButton) addButton.disabled = identifiers.length >= maxCount;
  };
  setRows();
  addButton?.addEventListener("click", () => handleRowChange(list.appendChild(createRow())));
  form.addEventListener("reset", () => setRows());
  return setRows;
}

/**
 * Returns the normalized form of each of `identifiers`, or null for an invalid one. If one is invalid and not
 * `isTolerated(identifier, normalizedList)`, it throws an `AggregateError` with the causes of all such.
 */
export async function checkIdentifiers(identifiers, isTolerated) {
  const body = { identifiers: identifiers.map(({ role, ...rest }) => rest) };
  const { identifiers: normalized, errors } = await callApi("POST", "/v1/normalizations", { body });
  const invalid = identifiers.filter((_, index) => !normalized[index]);
  const causes = errors.filter((_, index) => !isTolerated(invalid[index], normalized));
  if (causes.length) throw new AggregateError(causes.map((cause) => new ProblemError(cause)));
  return normalized;
}

export function createIdentifierText({ type, value, role }) {
  const label = `${formatName(type)}${role === "victim" ? " of a victim" : ""} `;
  return createElement("p", "", label, createElement("code", "", value));
}

export function readIdentifiers(form) {
  return [...form.querySelectorAll(".identifier")].map((row) => {
    const [type, value, country] = [...getInputs(row)].map((input) => input.value);
    const role = row.querySelector("[name=role]:checked")?.value;
    return { type, value, country: (type === "phone" && country) || null, role };
  });
}
