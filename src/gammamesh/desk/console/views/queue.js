// The side panel's default view: everything open, the most dangerous first.

import { listConditions } from "../attention.js";
import { html } from "../dom.js";
import { formatCount, formatDuration, formatEvidenceAge, formatInteger } from "../format.js";
import { INCIDENT_PAGE_SIZE, state } from "../state.js";
import { listUnverified, renderUnverified } from "./background.js";
import { renderIncidentCard } from "./incident-card.js";
import { listInspections, renderInspection } from "./inspections.js";
import {
  REGION_STATUSES,
  renderBadge,
  renderFacts,
  renderIncompleteNotice,
  renderSection,
} from "./parts.js";
import { listConflicts, renderConflict } from "./records.js";

const { a, article, button, div, h3, header, p, span } = html;
const MAX_CHIP_COUNT = 12;
const MAX_INSPECTION_COUNT = 20;

export function renderQueue() {
  const { problems, inspections } = state.overview;
  const emptyText = state.isConnected ? "No open incidents." : "None was open at the last update.";
  const renderItems = (title, items, renderItem) =>
    items.length > 0 && renderSection(title, items.map(renderItem));
  const conditions = state.isConnected ? listConditions() : [];
  const selectConditions = (kind) => conditions.filter((condition) => condition.kind === kind);
  return [
    renderSection(
      "Incidents",
      state.incidents.slice(0, state.listedIncidentCount).map(renderIncidentCard),
      renderPageControls(),
      renderIncompleteNotice() ||
        (state.incidents.length === 0 && p({ class: "empty" }, emptyText)),
    ),
    renderItems("Overruled records", listConflicts(), renderConflict),
    renderItems("Unwatched", selectConditions("unwatched"), renderRegionCondition),
    renderItems("Faults of this desk", problems, (text) => p({ class: "notice warning" }, text)),
    renderItems("Unverified", listUnverified(), renderUnverified),
    renderItems("Not yet decided", selectConditions("undecided"), renderRegionCondition),
    renderItems("To inspect", listInspections(MAX_INSPECTION_COUNT), renderInspection),
    inspections.length > MAX_INSPECTION_COUNT &&
      a({ href: "#/health" }, `All ${inspections.length} items`),
    state.isConnected && renderSection("Network", renderNetworkSummary()),
  ];
}

function renderPageControls() {
  const { incidents, listedIncidentCount } = state;
  if (incidents.length <= INCIDENT_PAGE_SIZE) return null;
  const unlisted = incidents.slice(listedIncidentCount);
  const waitingCount = unlisted.filter((incident) => incident.needs_attention).length;
  const renderButton = (label, count) =>
    button({ "data-action": "listIncidents", "data-count": count, "data-key": label }, label);
  return [
    unlisted.length > 0 &&
      p(
        { class: `notice ${waitingCount > 0 ? "warning" : "quiet"}` },
        `Not listed: ${formatCount(unlisted.length, "incident")}`,
        waitingCount > 0 ? `, ${formatInteger(waitingCount)} of them not acknowledged.` : ".",
      ),
    div(
      { class: "buttons" },
      unlisted.length > 0 && renderButton("Show more", listedIncidentCount + INCIDENT_PAGE_SIZE),
      listedIncidentCount > INCIDENT_PAGE_SIZE && renderButton("Show fewer", INCIDENT_PAGE_SIZE),
    ),
  ];
}

/** Return the age of the oldest evidence in `regions`, or null if one has none. */
export function getOldestEvidenceAge(regions) {
  const agesS = regions.map((index) => state.regions[index].evidence_age_s);
  return agesS.includes(null) ? null : Math.max(...agesS);
}

export function renderRegionCondition({ kind, cause, title, detail, regions }) {
  const status = REGION_STATUSES[kind];
  const renderChip = (index) => a({ class: "chip", href: `#/region/${index}` }, `Region ${index}`);
  return article(
    { class: `card ${kind} ${status.tone}`, "data-key": cause },
    header(
      renderBadge(status),
      span(formatCount(regions.length, "region")),
      span({ class: "muted push" }, formatEvidenceAge(getOldestEvidenceAge(regions))),
    ),
    h3(title),
    p(detail),
    div(
      { class: "buttons" },
      regions.slice(0, MAX_CHIP_COUNT).map(renderChip),
      regions.length > MAX_CHIP_COUNT &&
        a({ href: "#/health" }, `and ${regions.length - MAX_CHIP_COUNT} more`),
    ),
  );
}

function renderNetworkSummary() {
  const { silent_detectors, impaired_nodes, rain_fractions, unreported_regions } =
    state.overview.health;
  const peakRain = Math.max(...rain_fractions);
  const unknownCount = state.regions.filter((region) => region.is_unwatched).length;
  const unreportedCount = unreported_regions.filter((i) => !state.regions[i].is_unwatched).length;
  const isUnknown = unreported_regions.length === state.regions.length;
  const renderFaults = (count, total, text) =>
    a(
      { href: "#/health", class: count + unknownCount + unreportedCount > 0 ? "warning" : "" },
      isUnknown && count === 0
        ? "unknown"
        : `${formatInteger(count)} of ${formatInteger(total)} ${text}`,
      unknownCount > 0 && `; ${formatCount(unknownCount, "region")} unwatched`,
      unreportedCount > 0 && `; no report from ${formatCount(unreportedCount, "region")}`,
    );
  const nodeCount = new Set(state.site.node_names.flat()).size;
  const dryText = unreported_regions.length > 0 ? "none reported" : "none";
  const oldestAgeS = getOldestEvidenceAge([...state.regions.keys()]);
  return renderFacts([
    ["Detectors", renderFaults(silent_detectors.length, state.site.detector_ids.length, "silent")],
    ["Fusion nodes", renderFaults(impaired_nodes.length, nodeCount, "down, silent or behind")],
    [
      "Oldest evidence",
      oldestAgeS === null ? "none from some regions" : formatDuration(oldestAgeS),
    ],
    ["Rain", peakRain < 0.04 ? dryText : `background up to +${Math.round(peakRain * 100)}%`],
  ]);
}
