// The form that registers or edits a known source.

import { html } from "../dom.js";
import { getDraft, isEdited } from "../drafts.js";
import {
  CLASS_LABELS,
  convertLimitsToDraft,
  describeConcurrentEdit,
  getKnownSourceDraftKey,
  WEEKDAYS,
} from "../known-source-draft.js";
import { findIncident, findKnownSource } from "../state.js";
import { renderOperatorButton } from "./parts.js";

const { a, button, div, form, h2, input, label, option, p, section, select, textarea } = html;
const SHAPES = { circle: "Circle", polygon: "Polygon", route: "Route" };

/** `incidentId`, if given, prefills the form. */
export function renderRegistration(incidentId) {
  const incident = incidentId && findIncident(incidentId);
  if (incidentId && !incident) return renderMissing(`Incident ${incidentId} is no longer open.`);
  const createDefaults = () => {
    if (!incident) return convertLimitsToDraft({});
    const { x_m, y_m, suggested_radius_m, suggested_max_strength_cps, revision } = incident;
    const limits = { radius_m: suggested_radius_m, max_strength_cps: suggested_max_strength_cps };
    return { ...convertLimitsToDraft({ x_m, y_m, ...limits }), incident: incidentId, revision };
  };
  return renderFormSection(
    "Register a source",
    incident &&
      p(
        { class: "notice quiet" },
        `Incident ${incidentId}, ${incident.location_text}. The strength tested against the limit is now ${incident.strength_cps.toLocaleString("en", { maximumFractionDigits: 1 })} cps.`,
      ),
    renderForm(createDefaults, ""),
  );
}

export function renderKnownSourceEditor(id) {
  const known = findKnownSource(id);
  if (!known) return renderMissing("This registration has ended.");
  const createDefaults = () => ({
    ...convertLimitsToDraft(known.limits),
    revision: known.revision,
    baseLimits: known.limits,
  });
  const isStale = getDraft(getKnownSourceDraftKey(), createDefaults).revision !== known.revision;
  return renderFormSection(
    "Edit a known source",
    isStale && p({ class: "notice warning" }, describeConcurrentEdit(known)),
    renderForm(createDefaults, id),
  );
}

/** One key for all titles keeps the form, and the focus in it, when its subject ends. */
const renderFormSection = (title, ...children) =>
  section({ "data-key": "known-source" }, h2(title), children);

/** What was typed for an incident or a registration that has ended can still be registered. */
function renderMissing(text) {
  if (!isEdited(getKnownSourceDraftKey()))
    return [a({ href: "#/known", class: "back" }, "← Known sources"), p({ class: "empty" }, text)];
  return renderFormSection(
    "Register a source",
    p({ class: "notice warning" }, `${text} You can still save this as a new registration.`),
    renderForm(null, ""),
  );
}

function renderField(text, name, attributes, isWide = false) {
  return label(
    { class: isWide && "wide", "data-key": name },
    text,
    input({ name, required: true, ...attributes }),
  );
}

const renderNumber = (text, name, limits) =>
  renderField(text, name, { type: "number", step: "any", ...limits });

const renderCheckbox = (text, name, classes = "check wide") =>
  label({ class: classes, "data-key": name }, input({ type: "checkbox", name }), text);

function renderForm(createDefaults, id) {
  const key = getKnownSourceDraftKey();
  const draft = getDraft(key, createDefaults);
  const placeholder = "Weld radiography, berth 4";
  return form(
    { "data-submit": "saveKnownSource", "data-draft": key, "data-key": key, class: "field-grid" },
    input({ type: "hidden", name: "id", value: id }),
    p(
      { class: "muted wide" },
      "Its alarms are still logged and shown. They stay quiet only within these limits.",
    ),
    renderField("Name", "name", { placeholder }, true),
    renderArea(draft.shape),
    renderNumber("Strength limit (cps)", "max_strength_cps", { min: 0.001 }),
    renderNumber("Sources at once", "source_count", { min: 1, max: 20, step: 1 }),
    renderField("Valid until", "expiry", { type: "datetime-local" }, true),
    renderRequiredClass(),
    renderCheckbox("Recurring: each visit closes by itself", "is_recurring"),
    renderCheckbox("Only at certain times", "has_schedule"),
    draft.has_schedule && renderSchedule(),
    div(
      { class: "buttons wide", "data-key": "buttons" },
      renderOperatorButton({ class: "primary", "data-guard": key }, id ? "Save" : "Register"),
      button({ type: "button", "data-action": "discardDraft" }, "Discard"),
    ),
  );
}

function renderRequiredClass() {
  const labels = Object.entries({ "": "Any", ...CLASS_LABELS });
  return label(
    { class: "wide", "data-key": "required_class" },
    "Isotope class (a visit sounds unless a spectrometer finds it)",
    select(
      { name: "required_class" },
      labels.map(([value, text]) => option({ value }, text)),
    ),
  );
}

function renderArea(shape) {
  const options = Object.entries(SHAPES).map(([value, text]) => option({ value }, text));
  const radiusFields = {
    circle: ["Radius (m)", "radius_m", { min: 0.1, max: 500 }],
    polygon: ["Margin (m)", "margin_m", { min: 0, max: 500 }],
    route: ["Half width (m)", "radius_m", { min: 0.1, max: 500 }],
  };
  return [
    label({ "data-key": "shape" }, "Area", select({ name: "shape" }, options)),
    renderNumber(...radiusFields[shape]),
    shape === "circle"
      ? [renderNumber("x (m)", "x_m"), renderNumber("y (m)", "y_m")]
      : label(
          { class: "wide", "data-key": "points" },
          "Points (x, y in meters, one a line)",
          textarea({ name: "points", rows: 4, required: true }),
        ),
    p(
      { class: "caveat wide", "data-key": "hint" },
      `Click the map to ${shape === "circle" ? "set the center" : "add a point"}.`,
    ),
  ];
}

function renderSchedule() {
  return [
    div(
      { class: "buttons wide", "data-key": "weekdays" },
      WEEKDAYS.map((name) => renderCheckbox(name, name, "check")),
    ),
    renderField("From", "start", { type: "time" }),
    renderField("To", "end", { type: "time" }),
    renderField("Time zone", "time_zone", {}, true),
  ];
}
