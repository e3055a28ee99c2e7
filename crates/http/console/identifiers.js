// Reads identifiers from the rows of a form, and shows them as the node normalizes them.

import { callApi } from "./api.js";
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

/** Gives `form` one row. Its add button, if any, appends up to `maxCount` rows in total. */
export function initializeIdentifiers(form, types, maxCount = 1) {
  const list = form.querySelector(".identifiers");
  const addButton = form.querySelector(".add-identifier");
  const handleRowChange = (focusedRow) => {
    addButton.disabled = list.children.length >= maxCount;
    getInputs(focusedRow)[0].focus();
    form.dispatchEvent(new Event("input"));
  };
  const createRow = () => {
    const row = document.getElementById("identifier-row").content.firstElementChild.cloneNode(true);
    const [type] = getInputs(row);
    type.append(...createOptions(types));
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
  list.append(createRow());
  if (!addButton) return;
  addButton.addEventListener("click", () => handleRowChange(list.appendChild(createRow())));
  form.addEventListener("reset", () => {
    list.replaceChildren(createRow());
    addButton.disabled = false;
  });
}

/** Returns the normalized form of each of `identifiers`, or null for an invalid one. */
export async function normalizeIdentifiers(identifiers) {
  return (await callApi("POST", "/v1/normalizations", { body: { identifiers } })).identifiers;
}

export function createIdentifierText({ type, value, role }) {
  const label = `${formatName(type)}${role === "victim" ? " of a victim" : ""} `;
  return createElement("p", "", label, createElement("code", "", value));
}

export function readIdentifiers(form) {
  return [...form.querySelectorAll(".identifier")].map((row) => {
    const [type, value, country] = [...getInputs(row)].map((input) => input.value);
    return { type, value, country: (type === "phone" && country) || null };
  });
}
