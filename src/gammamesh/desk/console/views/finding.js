// What a disposition says about the source: its cause, nuclide, dose rate and container.

import { RequestError } from "../api.js";
import { html } from "../dom.js";
import { getDraft } from "../drafts.js";
import { state } from "../state.js";

const { form, input, label, option, select } = html;
const FIELD_NAMES = ["cause", "nuclide", "dose_rate_usv_h", "container"];
/** A comma before three digits may separate thousands or decimals, so it is refused. */
const DOSE_RATE_PATTERN = /^(?![1-9]\d{0,2},\d{3}$)\d*[.,]?\d+$/;

/** Return an empty text if nothing is stated. */
export function describeFinding({ cause, nuclide, dose_rate_usv_h, container }) {
  const doseRate = dose_rate_usv_h != null && `${dose_rate_usv_h} µSv/h`;
  const parts = [state.site.incident_cause_labels[cause], nuclide, doseRate, container];
  return parts.filter(Boolean).join(", ");
}

/** Return the typed fields of a finding's `draft`, whether or not they are valid. */
export function describeFindingDraft(draft) {
  const texts = FIELD_NAMES.map((name) => [name, draft[name]?.trim() || null]);
  return describeFinding(Object.fromEntries(texts));
}

function parseDoseRate(text) {
  if (!DOSE_RATE_PATTERN.test(text))
    throw new RequestError('"Dose rate" must be a number such as 0.35 or 1500.');
  return Number(text.replace(",", "."));
}

/** Return what the form shows: the recorded finding with the operator's edits. Empty is null. */
export function readFinding(incident, disposition) {
  const draft = getDraft(`finding:${incident.incident}`);
  // The cause that was given for an all-clear does not explain a threat.
  const isEscalation = disposition === "threat" && ["false", "innocent"].includes(incident.disposition);
  const readField = (name) => {
    if (!(name in draft)) return name === "cause" && isEscalation ? null : incident[name];
    const text = draft[name].trim();
    return text && name === "dose_rate_usv_h" ? parseDoseRate(text) : text || null;
  };
  return Object.fromEntries(FIELD_NAMES.map((name) => [name, readField(name)]));
}

/** It is a form of its own, so that sending a note does not clear it. */
export function renderFindingFields(incident) {
  const causes = Object.entries(state.site.incident_cause_labels);
  const getAttributes = (name) => ({ name, "data-stored": incident[name] });
  return form(
    { class: "field-grid finding", "data-draft": `finding:${incident.incident}` },
    label(
      "Cause",
      select(
        getAttributes("cause"),
        option({ value: "" }, "Not stated"),
        causes.map(([value, text]) => option({ value }, text)),
      ),
    ),
    label("Nuclide", input({ ...getAttributes("nuclide"), maxlength: 80 })),
    label("Dose rate (µSv/h)", input({ ...getAttributes("dose_rate_usv_h"), inputmode: "decimal" })),
    label("Container or plate", input({ ...getAttributes("container"), maxlength: 80 })),
  );
}
