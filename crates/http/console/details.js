// The form that counts an identifier's flaggers by category and recency.

import { callApi } from "./api.js";
import { createElement, formatCount } from "./dom.js";
import { initializeForm } from "./forms.js";
import { initializeIdentifiers, readIdentifiers } from "./identifiers.js";

function createDetails({ member_count: memberCount, flagged_by: flaggedBy, categories, recent, unspecified }) {
  const counts = [...Object.entries(categories), ["confirmed in the last 30 days", recent], ["without details", unspecified]];
  const lines = counts.filter(([, count]) => count > 0).map(([name, count]) => `${name.replaceAll("_", " ")}: ${count}`);
  const heading = createElement("strong", "", `Flagged by ${flaggedBy} of ${formatCount(memberCount, "member")}`);
  return [heading, ...lines.map((line) => createElement("p", "note", line))];
}

export function initializeDetails(schemas) {
  const form = document.getElementById("details-form");
  initializeIdentifiers(form, schemas.Identifier.properties.type.enum);
  initializeForm(form, "Asking every member…", async () => {
    const body = { identifier: readIdentifiers(form)[0] };
    return createDetails(await callApi("POST", "/v1/flag-details", { body }));
  });
}
