// Runs a form's requests, and shows their results and errors.

import { ConnectionError, FieldError } from "./api.js";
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

export function parseId(input) {
  const id = input.value.trim();
  if (!id) throw new FieldError(input.name, "must not be blank");
  return id;
}

/** Marks `input` as invalid, and shows `message` in its row if it is part of an identifier. Without one, it is valid. */
function setInputError(input, message) {
  const row = input.closest(".identifier");
  row?.querySelector(".field-error")?.remove();
  for (const element of row?.querySelectorAll("[aria-invalid]") ?? [input]) element.removeAttribute("aria-invalid");
  if (!message) return;
  input.setAttribute("aria-invalid", "true");
  row?.append(createElement("p", "field-error", message));
}

/** Marks the input that caused `error`, if there is one, and returns an element with the error's text. */
export function markError(form, error) {
  const { input, label } = error.field ? findInput(form, error.field) : {};
  if (input) setInputError(input, error.message);
  return createElement("p", "error", input ? `${label}: ${error.message}` : describeError(error));
}

export function describeError(error) {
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
async function runRequest(form, progressText, sendRequest) {
  const [fieldset, result] = [form.querySelector("fieldset"), form.querySelector(".result")];
  const previousFocus = document.activeElement;
  clearInputErrors(form);
  result.replaceChildren(createElement("p", "note", progressText));
  result.focus();
  fieldset.disabled = true;
  try {
    result.replaceChildren(...(await sendRequest(form)));
  } catch (error) {
    result.replaceChildren(...(error.errors ?? [error]).map((cause) => markError(form, cause)));
  }
  fieldset.disabled = false;
  // Otherwise the user has moved to another part of the page.
  if (document.activeElement !== result) return;
  const invalidInput = form.querySelector("[aria-invalid]");
  if (invalidInput) return invalidInput.focus();
  previousFocus.focus({ preventScroll: true });
  result.scrollIntoView({ block: "nearest" });
}

function clearInputErrors(form) {
  for (const input of form.querySelectorAll("[aria-invalid]")) setInputError(input);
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
    setInputError(event.target);
    clearResult(form);
  });
  form.addEventListener("reset", () => clearInputErrors(form));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runRequest(form, progressText, sendRequest);
  });
}
