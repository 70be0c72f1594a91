// Everything on record, closed and ended items included, under one search.

import { html } from "../dom.js";
import { getDraft } from "../drafts.js";
import { formatDateTime, formatMeters, formatStrength } from "../format.js";
import { describeLimits } from "../known-source-draft.js";
import { getUnixTime, resources, state } from "../state.js";
import { ACCEPTANCE_STATES } from "./background.js";
import { describeHandling, renderIncidentNotices } from "./incident-card.js";
import { describeAuthors, renderVersions } from "./known-sources.js";
import {
  describeIncidentStatus,
  renderBadge,
  renderDownloadButton,
  renderFindingForm,
  renderIncidentLink,
  renderIncompleteNotice,
  renderResource,
  renderSection,
  renderTable,
} from "./parts.js";
import { renderRecord, renderRecords } from "./records.js";

const { div, form, h1, input, label, p } = html;
const MAX_ROW_COUNT = 200;

/** Return the dispositions that stand, and the newest other record with a text. */
function listStandingRecords({ records, void_records }) {
  const standing = records.filter((record) => !Object.hasOwn(void_records, record.id));
  const note = standing.findLast((record) => record.text && !record.disposition);
  return standing.filter((record) => record.disposition || record === note);
}

export function renderIncidentTable(incidents, listRecords = listStandingRecords) {
  const renderRow = (incident) => [
    renderIncidentLink(incident.incident),
    [
      renderBadge(describeIncidentStatus(incident)),
      incident.state === "closed" && div({ class: "muted" }, "closed"),
    ],
    formatDateTime(incident.opened_at),
    [incident.location_text, renderIncidentNotices(incident)],
    formatStrength(incident),
    describeHandling(incident),
    renderRecords({ records: listRecords(incident), void_records: incident.void_records }),
  ];
  return renderTable(
    ["Incident", "State", "Opened", "Location", "Strength", "Response", "Latest records"],
    incidents.map(renderRow),
  );
}

/** The desk closes an item whose detector recovers, often before anyone can record the cause. */
function renderFindings(item) {
  const { finding, closed_by, closed_at, findings } = item;
  return [
    finding,
    div({ class: "muted" }, `${closed_by}, ${formatDateTime(closed_at)}`),
    findings.length === 0 && state.isOperator && renderFindingForm("closeInspection", item, "Save"),
    findings.length > 1 && p({ class: "caveat" }, "Also recorded:"),
    findings.slice(1).map((record) => renderRecord(record)),
  ];
}

export function renderInspectionTable(items) {
  const renderRow = (item) => [
    item.detector,
    item.location_text,
    item.description,
    formatDateTime(item.opened_at),
    [item.closed_at ? renderFindings(item) : "Open", item.notes.map((note) => renderRecord(note))],
  ];
  return renderTable(["Detector", "Location", "Cause", "Since", "Finding"], items.map(renderRow));
}

export function renderKnownSourceTable(items) {
  const describeState = ({ valid_until, revoked_by }) =>
    revoked_by ? `Revoked by ${revoked_by}` : valid_until > getUnixTime() ? "Valid" : "Expired";
  const renderRow = (known) => [
    div({ class: "wrap" }, known.limits.name),
    [describeLimits(known.limits), renderVersions(known)],
    describeAuthors(known),
    formatDateTime(known.valid_until),
    describeState(known),
  ];
  return renderTable(["Name", "Limits", "Registered by", "Until", "State"], items.map(renderRow));
}

export function renderAcceptanceTable(items) {
  const renderRow = (item) => [
    formatDateTime(item.created_at),
    `${item.location_text}, within ${formatMeters(item.radius_m)}`,
    item.operator,
    item.text,
    [ACCEPTANCE_STATES[item.state], item.revoked_by && ` by ${item.revoked_by}`],
  ];
  return renderTable(["Accepted", "Location", "By", "Finding", "State"], items.map(renderRow));
}

function renderHandovers(records) {
  if (records.length === 0) return p({ class: "muted" }, "None.");
  return records.map((record) => renderRecord(record, formatDateTime));
}

/** The search and the period apply to the lists and to the exports. Days are local ones. */
function buildSearchPath(collection, parameters = { all: true }) {
  return buildPeriodPath(collection, { ...parameters, q: getDraft("search").text ?? "" });
}

function buildPeriodPath(collection, parameters = {}) {
  const { from, to } = getDraft("search");
  const { timeZone } = Intl.DateTimeFormat().resolvedOptions();
  const query = new URLSearchParams({ ...parameters, time_zone: timeZone });
  if (from) query.set("from", Date.parse(`${from}T00:00`) / 1000);
  if (to) query.set("to", Date.parse(`${to}T24:00`) / 1000);
  return `api/${collection}?${query}`;
}

function renderSearchResults(title, collection, renderItems, parameters = { all: true }) {
  const path = buildSearchPath(collection, parameters);
  const getTime = (item) => item.opened_at ?? item.created_at;
  return renderSection(
    title,
    renderResource(resources.get(path, state.overview.revision, collection), (items) => [
      renderItems(items.toSorted((a, b) => getTime(b) - getTime(a)).slice(0, MAX_ROW_COUNT)),
      items.length >= MAX_ROW_COUNT &&
        p({ class: "muted" }, `These are the newest ${MAX_ROW_COUNT}. Search to find older ones.`),
    ]),
  );
}

/** A report is of every incident in the period, whatever the search's words. */
function renderReportButtons() {
  return ["html", "csv"].map((format) =>
    renderDownloadButton(
      `Period report (${format.toUpperCase()})`,
      buildPeriodPath(`report.${format}`),
      `report.${format}`,
    ),
  );
}

export function renderHistory() {
  const { from, to } = getDraft("search");
  return [
    div(
      { class: "buttons" },
      h1("History"),
      form(
        { class: "search", role: "search", "data-draft": "search" },
        input({
          type: "search",
          name: "text",
          placeholder: "Search places, times, names and notes",
          "aria-label": "Search",
        }),
        label("From", input({ type: "date", name: "from" })),
        label("Through", input({ type: "date", name: "to" })),
      ),
    ),
    from && to && Date.parse(from) > Date.parse(to)
      ? p({ class: "notice warning" }, '"From" is after "Through". Change one of the dates.')
      : renderResults(),
  ];
}

function renderResults() {
  return [
    div(
      { class: "buttons" },
      renderReportButtons(),
      div({ class: "push" }),
      renderDownloadButton("Export CSV", buildSearchPath("incidents.csv"), "incidents.csv"),
      renderDownloadButton("Export GeoJSON", buildSearchPath("incidents.geojson"), "incidents.geojson"),
    ),
    renderIncompleteNotice(),
    renderSearchResults("Incidents", "incidents", renderIncidentTable, { all: true, limit: MAX_ROW_COUNT }),
    renderSearchResults("Inspections", "inspections", renderInspectionTable),
    renderSearchResults("Known sources", "known-sources", renderKnownSourceTable),
    renderSearchResults("Accepted backgrounds", "acceptances", renderAcceptanceTable),
    renderSearchResults("Handovers", "handovers", renderHandovers, {}),
  ];
}
