// The register of known sources, and the form that adds one.

import { html } from "../dom.js";
import { formatCount, formatDateTime, formatDuration, formatMeters } from "../format.js";
import { getUnixTime, state } from "../state.js";
import { renderBadge, renderOperatorButton, renderSection } from "./parts.js";

const { article, button, div, form, h3, header, input, label, p, span } = html;
const DEFAULT_RADIUS_M = 50;
const DEFAULT_DURATION_H = 8;
const STRENGTH_MARGIN = 1.5;

export function describeLimits({ radius_m, max_strength_cps, source_count }) {
  return `${formatCount(source_count, "source")} of up to ${max_strength_cps} cps, within ${formatMeters(radius_m)}`;
}

/** `incidentId`, if given, prefills the form. */
export function renderKnownSources(incidentId) {
  const known = state.overview.known_sources;
  return [
    renderSection(
      "Known sources",
      known.map(renderKnownSource),
      known.length === 0 && p({ class: "empty" }, "None is registered."),
    ),
    renderSection(
      "Register a source",
      renderForm(state.incidents.find((item) => item.incident === incidentId)),
    ),
  ];
}

function renderKnownSource({ id, limits, operator, valid_until }) {
  return article(
    { class: "card known quiet", "data-key": id },
    header(
      renderBadge({ label: "Known source", tone: "quiet", icon: "quiet" }),
      span({ class: "muted push" }, `ends in ${formatDuration(valid_until - getUnixTime())}`),
    ),
    h3(limits.name),
    p(describeLimits(limits)),
    p({ class: "muted" }, `Registered by ${operator} until ${formatDateTime(valid_until)}`),
    div(
      { class: "buttons" },
      button({ "data-action": "locate", "data-x": limits.x_m, "data-y": limits.y_m }, "Locate"),
      renderOperatorButton({ "data-action": "revokeKnownSource", "data-id": id }, "Revoke"),
    ),
  );
}

function renderForm(incident) {
  const position = state.pickedPosition ?? incident;
  const renderNumber = (text, name, value, limits) =>
    label(text, input({ type: "number", step: "any", required: true, name, value, ...limits }));
  return form(
    { "data-submit": "registerKnownSource", class: "field-grid" },
    p(
      { class: "muted wide" },
      "Its alarms are still logged and shown. They stay quiet unless the position, strength or number of sources exceeds these limits. Click the map to set the position.",
    ),
    label(
      { class: "wide" },
      "Name",
      input({
        name: "name",
        required: true,
        maxlength: 80,
        placeholder: "Weld radiography, berth 4",
      }),
    ),
    div(
      { class: "field-grid wide", "data-key": JSON.stringify(state.pickedPosition) },
      renderNumber("x (m)", "x_m", position?.x_m.toFixed(1)),
      renderNumber("y (m)", "y_m", position?.y_m.toFixed(1)),
    ),
    renderNumber("Radius (m)", "radius_m", DEFAULT_RADIUS_M, { min: 0.1, max: 500 }),
    renderNumber(
      "Strength limit (cps)",
      "max_strength_cps",
      incident && Math.ceil(STRENGTH_MARGIN * incident.strength_high_cps),
      { min: 0.001 },
    ),
    renderNumber("Number of sources", "source_count", 1, { min: 1, max: 20, step: 1 }),
    renderNumber("Valid for (hours)", "duration_h", DEFAULT_DURATION_H, { min: 0.01, max: 8784 }),
    renderOperatorButton({ class: "primary" }, "Register"),
  );
}
