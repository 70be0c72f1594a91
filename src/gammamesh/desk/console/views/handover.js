// The shift handover: everything that is still open, on one printable page.

import { listConditions } from "../attention.js";
import { html } from "../dom.js";
import { formatDateTime, formatEvidenceAge } from "../format.js";
import { resources, state } from "../state.js";
import { listUnsentEntries } from "../unsent.js";
import { describeUnverified } from "./background.js";
import { listPatrols } from "./dispatch.js";
import { renderIdList } from "./health.js";
import {
  renderAcceptanceTable,
  renderIncidentTable,
  renderInspectionTable,
  renderKnownSourceTable,
} from "./history.js";
import {
  REGION_STATUSES,
  renderBadge,
  renderFacts,
  renderIncompleteNotice,
  renderOperatorButton,
  renderPrintHint,
  renderResource,
  renderSection,
  renderTable,
} from "./parts.js";
import { getOldestEvidenceAge } from "./queue.js";
import { listConflicts, renderConflict, renderRecord } from "./records.js";

const { a, article, div, form, h1, p, textarea } = html;
const MAX_ID_COUNT = 60;

const loadHandover = () => resources.get("api/handover", state.overview.revision);

export function renderHandover() {
  const { inspections, known_sources, acceptances, problems, health, unix_time } = state.overview;
  const conflicts = listConflicts();
  const unverifiedRows = state.overview.unverified.map((item) => [
    item.location_text,
    describeUnverified(item),
  ]);
  return article(
    { class: "document wide" },
    div(
      { class: "buttons" },
      h1(state.site.is_exercise && "EXERCISE: ", "Shift handover"),
      renderPrintHint(),
    ),
    p(
      { class: "muted" },
      `${state.site.name}, desk ${state.site.desk}. As of ${formatDateTime(unix_time)}.`,
    ),
    renderSection(
      "Open incidents",
      renderIncompleteNotice(),
      renderIncidentTable(state.incidents, listHandoverRecords),
    ),
    conflicts.length > 0 && renderSection("Overruled records", conflicts.map(renderConflict)),
    renderSection("Regions unwatched or not yet decided", renderRegionConditions()),
    renderSection("Unverified", renderTable(["Location", "Cause"], unverifiedRows)),
    renderSection("Detectors to inspect", renderInspectionTable(inspections)),
    renderSection(
      "Inspected, and not yet recovered",
      renderResource(loadHandover(), (item) => renderInspectionTable(item.closed_inspections)),
    ),
    renderSection("Known sources", renderKnownSourceTable(known_sources)),
    renderSection("Accepted backgrounds", renderAcceptanceTable(acceptances)),
    renderSection(
      "Equipment",
      renderFacts([
        ["Impaired nodes", renderIdList(health.impaired_nodes, MAX_ID_COUNT)],
        ["Silent detectors", renderIdList(health.silent_detectors, MAX_ID_COUNT)],
        health.unreported_regions.length > 0 && [
          "No report from regions",
          renderIdList(health.unreported_regions, MAX_ID_COUNT),
        ],
        ["Desk faults", renderIdList(problems)],
      ]),
    ),
    renderUnsentText(),
    renderSection("Signatures", renderSignatures()),
  );
}

/** Return each disposition, text and patrol that is out, but none under "Overruled records". */
function listHandoverRecords(incident) {
  const overruledIds = listConflicts().flatMap((item) => (item.is_void ? item.overruled.id : []));
  const dispatchIds = listPatrols(incident).map(({ dispatch }) => dispatch);
  const isPatrolOut = ({ kind, dispatch }) =>
    ["dispatch", "on_scene"].includes(kind) && dispatchIds.includes(dispatch);
  return incident.records.filter(
    (record) =>
      (record.text || record.disposition || isPatrolOut(record)) && !overruledIds.includes(record.id),
  );
}

/** The incident or registration of a draft may have ended, so that no other page leads to it. */
function renderUnsentText() {
  const renderLink = ({ text, route }) =>
    p({ class: "notice warning" }, a({ href: `#/${route}` }, text));
  const entries = listUnsentEntries().filter(({ route }) => route !== "handover");
  return entries.length > 0 && renderSection("Typed here, but not sent", entries.map(renderLink));
}

function renderRegionConditions() {
  if (!state.isConnected) return p({ class: "muted" }, "Unknown: no connection to the desk.");
  const rows = listConditions()
    .filter(({ kind }) => ["unwatched", "undecided"].includes(kind))
    .map(({ kind, title, detail, regions }) => [
      renderBadge(REGION_STATUSES[kind]),
      [title, div({ class: "muted" }, detail)],
      regions.join(", "),
      formatEvidenceAge(getOldestEvidenceAge(regions)),
    ]);
  return renderTable(["Status", "Cause", "Regions", "Oldest"], rows);
}

function renderSignatures() {
  const label = "Message for the next shift";
  return [
    form(
      { "data-submit": "signHandover", "data-draft": "handover" },
      textarea({ name: "text", rows: 2, placeholder: label, "aria-label": label }),
      div(
        { class: "buttons heading" },
        renderOperatorButton({ class: "primary", "data-guard": "handover" }, "Sign the handover"),
        a({ class: "push muted", href: "#/history" }, "All handovers are in History"),
      ),
    ),
    renderResource(loadHandover(), (handover) =>
      handover.recent_handovers.map((record) => renderRecord(record, formatDateTime)),
    ),
  ];
}
