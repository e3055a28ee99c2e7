// Converts between amounts in major units, as users type them, and the API's `amount_minor`.

import { FieldError, callApi } from "./api.js";

/** ISO 4217 exponents by currency code. `Intl` differs from them, for example for IQD. */
let exponents;

export async function loadCurrencies() {
  exponents = new Map(Object.entries(await callApi("GET", "/console/currencies.json")));
}

/** Returns the `amount_minor` and `currency` fields of a report. */
export function parseAmount(amountText, currencyText) {
  const [amount, currency] = [amountText.trim(), currencyText.trim().toUpperCase()];
  if (!amount && !currency) return {};
  if (!amount) throw new FieldError("amount", "is required with a currency");
  const exponent = exponents.get(currency);
  if (exponent === undefined) throw new FieldError("currency", "expected an ISO 4217 code, such as GBP");
  // A comma is rejected, because "1,250" is ambiguous.
  const [, whole, fraction = ""] = /^(\d+)(?:\.(\d+))?$/.exec(amount) ?? [];
  if (!whole || fraction.length > exponent) {
    const example = (1250).toFixed(exponent);
    throw new FieldError("amount", `expected ${currency} in the form ${example}, without thousands separators`);
  }
  const amountMinor = Number(whole + fraction.padEnd(exponent, "0"));
  if (!Number.isSafeInteger(amountMinor)) throw new FieldError("amount", "is too large");
  return { amount_minor: amountMinor, currency };
}

/** Returns the text from which `parseAmount` gives `amountMinor`, if it knows `currency`. */
export function formatMajorUnits({ amount_minor: amountMinor, currency }) {
  const exponent = exponents.get(currency) ?? 0;
  const digits = String(amountMinor).padStart(exponent + 1, "0");
  return exponent ? `${digits.slice(0, -exponent)}.${digits.slice(-exponent)}` : digits;
}

export function formatAmount({ amount_minor: amountMinor, currency }) {
  const exponent = exponents.get(currency);
  if (exponent === undefined) return `${amountMinor} minor units of ${currency}`;
  const format = new Intl.NumberFormat("en-US", { minimumFractionDigits: exponent });
  // A string is formatted exactly, unlike a floating-point quotient.
  return `${format.format(`${amountMinor}E-${exponent}`)} ${currency}`;
}
