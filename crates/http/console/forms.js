// Runs a form's requests, and shows their results and errors.

import { ConnectionError } from "./api.js";
import { createElement } from "./dom.js";

const RETRYABLE_CODES = ["not_saved", "not_ready", "overloaded", "quota_exceeded"];

/** Returns the input for an API `field` path, and its name as the user sees it. */
function findInput(form, field) {
  const [isIdentifier, index = 0, name = "value"] = /^identifier(?:s\[(\d+)\]|\b)(?:\.(\w+))?/.exec(field) ?? [];
  if (!isIdentifier) {
    const input = form.elements.namedItem(field);
    return { input, label: input?.labels[0].firstChild.textContent.trim() };
  }
  const inputs = form.querySelectorAll(`.identifier [name="${name}"]`);
  const label = inputs.length > 1 ? `Identifier ${Number(index) + 1}` : "Identifier";
  return { input: inputs[index], label };
}

/** Marks the input that caused `error`, if there is one, and returns the error's text. */
export function markError(form, error) {
  const { input, label } = error.field ? findInput(form, error.field) : {};
  if (input) {
    input.setAttribute("aria-invalid", "true");
    return `${label}: ${error.message}`;
  }
  if (error instanceof ConnectionError) return `${error.message} The outcome is unknown; a retry is safe.`;
  if (error.code === "forbidden") {
    return `Not permitted: ${error.message}. Sign out, and sign in with a token that has this scope.`;
  }
  if (RETRYABLE_CODES.includes(error.code)) return `Not completed: ${error.message}. A retry is safe.`;
  return `The request failed: ${error.message}.`;
}

/**
 * Shows the elements that `sendRequest` returns as the result of `form`. The form is disabled
 * meanwhile, so a result never appears beside newer input.
 */
export async function runRequest(form, progressText, sendRequest) {
  const [fieldset, result] = [form.querySelector("fieldset"), form.querySelector(".result")];
  const previousFocus = document.activeElement;
  for (const input of form.elements) input.removeAttribute("aria-invalid");
  result.replaceChildren(createElement("p", "note", progressText));
  result.focus();
  fieldset.disabled = true;
  try {
    result.replaceChildren(...(await sendRequest(form)));
  } catch (error) {
    result.replaceChildren(createElement("p", "error", markError(form, error)));
  }
  fieldset.disabled = false;
  // Otherwise the user has moved to another part of the page.
  if (document.activeElement === result) (form.querySelector("[aria-invalid]") ?? previousFocus).focus();
}

export function clearResult(form) {
  form.querySelector(".result").replaceChildren();
}

/** Cancels a paste or drop `event` with several lines, which the browser would join into one value. */
function rejectMultilineText(form, event) {
  const text = (event.clipboardData ?? event.dataTransfer).getData("text/plain");
  if (!/[\r\n]/.test(text.trim())) return;
  event.preventDefault();
  const message = "Not inserted: the text has several lines. Enter one value in each field.";
  form.querySelector(".result").replaceChildren(createElement("p", "error", message));
}

export function initializeForm(form, progressText, sendRequest) {
  for (const type of ["paste", "drop"]) form.addEventListener(type, (event) => rejectMultilineText(form, event));
  form.addEventListener("input", (event) => {
    event.target.removeAttribute("aria-invalid");
    clearResult(form);
  });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runRequest(form, progressText, sendRequest);
  });
}
