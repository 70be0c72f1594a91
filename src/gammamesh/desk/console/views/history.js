// All incidents, closed ones included, and their exports.

import { html } from "../dom.js";
import { formatDateTime, formatStrength } from "../format.js";
import { resources, state } from "../state.js";
import {
  describeIncidentStatus,
  renderBadge,
  renderDownloadButton,
  renderIncidentLink,
  renderResource,
  renderTable,
} from "./parts.js";

const { div, h1, p } = html;
const MAX_ROW_COUNT = 200;

export function renderIncidentTable(incidents, emptyText) {
  const renderRow = (incident) => [
    renderIncidentLink(incident.incident),
    [
      renderBadge(describeIncidentStatus(incident)),
      incident.state === "closed" && div({ class: "muted" }, "closed"),
    ],
    formatDateTime(incident.opened_at),
    incident.location_text,
    formatStrength(incident),
    incident.acknowledged_by ?? (incident.needs_attention ? html.strong("Not acknowledged") : ""),
    incident.records.findLast((record) => record.text)?.text ?? "",
  ];
  return renderTable(
    ["Incident", "State", "Opened", "Location", "Strength", "Acknowledged by", "Last note"],
    incidents.map(renderRow),
    emptyText,
  );
}

export function renderHistory() {
  const incidents = resources.get(
    `api/incidents?all=true&limit=${MAX_ROW_COUNT}`,
    state.overview.revision,
  );
  return [
    div(
      { class: "buttons" },
      h1("Incident history"),
      div({ class: "push" }),
      renderDownloadButton("Export CSV", "api/incidents.csv?all=true", "incidents.csv"),
      renderDownloadButton("Export GeoJSON", "api/incidents.geojson?all=true", "incidents.geojson"),
    ),
    renderResource(incidents, (items) => [
      renderIncidentTable(items.toReversed(), "No incident so far."),
      items.length === MAX_ROW_COUNT &&
        p({ class: "muted" }, `These are the newest ${MAX_ROW_COUNT}. The exports have all.`),
    ]),
  ];
}
