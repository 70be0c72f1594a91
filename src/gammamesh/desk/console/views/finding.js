// What a disposition says about the source: its cause, nuclide, dose rate and container.

import { RequestError } from "../api.js";
import { html } from "../dom.js";
import { getDraft } from "../drafts.js";
import { state } from "../state.js";

const { form, input, label, option, select } = html;
/** A comma before three digits may separate thousands or decimals, so it is refused. */
const DOSE_RATE_PATTERN = /^(?![1-9]\d{0,2},\d{3}$)\d*[.,]?\d+$/;

/** Return an empty text if nothing is stated. */
export function describeFinding({ cause, nuclide, dose_rate_usv_h, container }) {
  const doseRate = dose_rate_usv_h != null && `${dose_rate_usv_h} µSv/h`;
  const parts = [state.site.incident_cause_labels[cause], nuclide, doseRate, container];
  return parts.filter(Boolean).join(", ");
}

/** Return the fields of a disposition that the operator has filled in for the incident `id`. */
export function readFinding(id) {
  const entries = Object.entries(getDraft(`finding:${id}`));
  const finding = Object.fromEntries(
    entries.map(([name, text]) => [name, text.trim()]).filter(([, text]) => text),
  );
  const { dose_rate_usv_h: text } = finding;
  if (text === undefined) return finding;
  if (!DOSE_RATE_PATTERN.test(text))
    throw new RequestError('"Dose rate" must be a number such as 0.35 or 1500.');
  return { ...finding, dose_rate_usv_h: Number(text.replace(",", ".")) };
}

/** It is a form of its own, so that sending a note does not clear it. */
export function renderFindingFields({ incident: id }) {
  const causes = Object.entries(state.site.incident_cause_labels);
  return form(
    { class: "field-grid finding", "data-draft": `finding:${id}` },
    label(
      "Cause",
      select(
        { name: "cause" },
        option({ value: "" }, "Not stated"),
        causes.map(([value, text]) => option({ value }, text)),
      ),
    ),
    label("Nuclide", input({ name: "nuclide", maxlength: 80 })),
    label("Dose rate (µSv/h)", input({ name: "dose_rate_usv_h", inputmode: "decimal" })),
    label("Container or plate", input({ name: "container", maxlength: 80 })),
  );
}
