// One incident in full, in the side panel.

import { html } from "../dom.js";
import { appendDraftText, moveDraft } from "../drafts.js";
import {
  formatCount,
  formatDateTime,
  formatDuration,
  formatInteger,
  formatMeters,
  formatMotion,
  formatPosition,
  formatStrength,
  formatTime,
} from "../format.js";
import {
  convertSiteTime,
  findIncident,
  getUnixTime,
  isExplained,
  resources,
  state,
} from "../state.js";
import { renderFileButtons, renderAttachments, renderUnsentFiles } from "./attachments.js";
import { renderCountChart, renderEvidenceChart } from "./charts.js";
import { renderDispatchControl, renderPatrols } from "./dispatch.js";
import { describeFinding, describeFindingDraft, renderFindingFields } from "./finding.js";
import { renderIdList } from "./health.js";
import {
  describeHandling,
  renderIncidentNotices,
  renderRegistrationLink,
} from "./incident-card.js";
import {
  describeIncidentStatus,
  describeReason,
  formatAgo,
  getGuardAttributes,
  renderAcknowledgeButton,
  renderBackLink,
  renderBadge,
  renderDownloadButton,
  renderFacts,
  renderOperatorButton,
  renderRegionLink,
  renderResource,
  renderSection,
  renderTable,
} from "./parts.js";
import { renderRecords } from "./records.js";
import { describeClass, renderIdentification } from "./spectrum.js";

const { a, article, button, details, div, form, h3, header, input, p, span, summary, textarea } =
  html;
const MAX_LISTED_COUNT = 6;
const COUNT_RELOAD_AGES_S = [25, 65, 185];
const CHANGE_RELOAD_INTERVAL_S = 60;
const DISPOSITION_BUTTONS = {
  false: ["False", "Nothing was there"],
  innocent: ["Innocent", "A real but harmless source"],
  threat: ["Threat", "Stays open until it is marked as resolved"],
  resolved: ["Resolved", "The threat has been dealt with"],
};

let lastLoaded = [];

/** Where two typed findings differ, that of the merged incident goes into the note. */
function moveMergedDrafts({ incident, merged_incidents }) {
  for (const id of merged_incidents) {
    for (const form of ["respond", "dispatch"]) moveDraft(`${form}:${id}`, `${form}:${incident}`);
    const displaced = describeFindingDraft(moveDraft(`finding:${id}`, `finding:${incident}`));
    if (displaced) appendDraftText(`respond:${incident}`, `Typed for ${id}: ${displaced}`);
  }
}

/** An incident that closes stays as it was until it has loaded, so its form keeps the focus. */
export function loadIncident(id) {
  const open = findIncident(id);
  const resource = open ? {} : resources.get(`api/incidents/${id}`, state.overview.revision);
  const value = open ?? resource.value ?? findIncident(id, lastLoaded);
  lastLoaded = value ? [value] : [];
  if (value) moveMergedDrafts(value);
  return { value, error: resource.error };
}

export function loadHistory(incident) {
  return resources.get(`api/incidents/${incident.incident}/history`, incident.updated_at);
}

export function loadDecision({ incident, merged_incidents, region, sequence }) {
  const isOwnSource = (source) => [incident, ...merged_incidents].includes(source.incident);
  const resource = resources.get(`api/regions/${region}/decisions?after=${sequence - 1}&limit=1`);
  const isLost = resource.value && !resource.value[0]?.sources.some(isOwnSource);
  return isLost ? { error: `The log has lost decision ${region}/${sequence}.` } : resource;
}

export const renderDispatch = (id) => renderResource(loadIncident(id), renderPatrols);

export function renderIncident(id) {
  return [
    renderBackLink(),
    renderResource(loadIncident(id), (incident) => {
      const status = describeIncidentStatus(incident);
      return div(
        { "data-key": id },
        article(
          { class: `card incident ${status.tone}` },
          header(
            renderBadge(status),
            span(incident.incident),
            span(
              { class: "muted push" },
              incident.state === "closed" ? "Closed" : formatAgo(incident.opened_at),
            ),
          ),
          h3(incident.location_text),
          renderIncidentNotices(incident),
          renderIncidentFacts(incident, formatTime),
          p({ class: "caveat" }, state.site.strength_caveat),
          p({ class: "handling" }, describeHandling(incident)),
          div(
            { class: "buttons" },
            incident.needs_attention && renderAcknowledgeButton(incident),
            renderDispatchControl(incident),
            div({ class: "push" }),
            renderRegistrationLink(incident),
            a({ class: "button", href: `#/report/${incident.incident}` }, "Report"),
          ),
        ),
        renderSection(
          "Response",
          renderRecords(incident),
          state.isOperator && renderFindingFields(incident),
          renderResponseForm(incident),
        ),
        renderIdentification(incident),
        renderSection(
          "Files",
          renderAttachments(incident),
          renderUnsentFiles(incident),
          renderFileButtons(incident),
        ),
        renderSection("Evidence", renderCharts(incident)),
        renderSection(
          "Decisions",
          renderResource(loadHistory(incident), (history) =>
            div({ class: "scroll" }, renderDecisionTable(history)),
          ),
        ),
        renderSection("Batches used", renderResource(loadDecision(incident), renderBatches)),
        div(
          { class: "buttons" },
          renderDownloadButton(
            "Download CAP",
            `api/incidents/${incident.incident}/cap`,
            `incident-${incident.incident}.xml`,
          ),
        ),
      );
    }),
  ];
}

export function renderIncidentFacts(incident, formatStamp, furtherRows = []) {
  const position = formatPosition(incident);
  const movedM = incident.displacement_m;
  return renderFacts([
    [
      "Position",
      button(
        { class: "plain link", title: "Copy", "data-action": "copy", "data-text": position },
        position,
      ),
    ],
    incident.latitude != null && [
      "Site grid",
      formatPosition({ x_m: incident.x_m, y_m: incident.y_m }),
    ],
    ["95% circle", `${formatMeters(incident.radius_m)} radius`],
    ["Strength", [formatStrength(incident), div({ class: "muted" }, incident.strength_text)]],
    incident.identification && ["Class", describeClass(incident.identification)],
    ["Alarm", formatStamp(incident.opened_at)],
    ["Signal since", formatStamp(convertSiteTime(incident.first_s))],
    [
      "Track",
      movedM > 0
        ? `Moved ${formatMeters(movedM)} in ${formatDuration(incident.last_s - incident.track[0][0])}`
        : "No significant movement",
    ],
    incident.heading_deg !== null && [
      "Motion",
      `${formatMotion(incident)}, as of ${formatStamp(convertSiteTime(incident.last_s))}`,
    ],
    [
      "Seen by",
      [
        incident.regions
          .slice(0, MAX_LISTED_COUNT)
          .map((region, index) => [index > 0 && ", ", renderRegionLink(region)]),
        incident.regions.length > MAX_LISTED_COUNT &&
          ` and ${incident.regions.length - MAX_LISTED_COUNT} more`,
      ],
    ],
    incident.merged_incidents.length > 0 && [
      "Merged",
      renderIdList(incident.merged_incidents, MAX_LISTED_COUNT, ""),
    ],
    ["Finding", describeFinding(incident) || null],
    ["Known source", incident.known_source],
    ...furtherRows,
  ]);
}

function renderResponseForm(incident) {
  const choices =
    incident.disposition === "threat"
      ? ["false", "innocent", "resolved"]
      : ["false", "innocent", "threat"];
  const renderChoice = (value) =>
    renderOperatorButton(
      {
        name: "response",
        value,
        formnovalidate: true,
        ...getGuardAttributes(value),
        class: value === "threat" && "danger",
        title: DISPOSITION_BUTTONS[value][1],
      },
      DISPOSITION_BUTTONS[value][0],
    );
  const key = `respond:${incident.incident}`;
  return form(
    { "data-submit": "respond", "data-draft": key },
    input({ type: "hidden", name: "id", value: incident.incident }),
    textarea({
      name: "text",
      rows: 2,
      required: true,
      placeholder: "What was done or found",
      "aria-label": "Note",
    }),
    div(
      { class: "buttons dispositions" },
      renderOperatorButton(getGuardAttributes("note"), "Add note"),
      div({ class: "push" }),
      choices.map(renderChoice),
    ),
    incident.can_accept &&
      div(
        { class: "buttons" },
        renderOperatorButton(
          { name: "response", value: "accept", ...getGuardAttributes("accept") },
          "Accept as background",
        ),
        span({ class: "muted" }, "Needs the survey's finding."),
      ),
    incident.state === "active" &&
      incident.disposition &&
      isExplained(incident) &&
      p({ class: "caveat" }, "The incident closes when its signal ends."),
  );
}

/** The counts cross the radio, so they reload only a few times, while their window still grows. */
export function renderCounts(incident, around) {
  const unixTime = around === "onset" ? incident.opened_at : convertSiteTime(incident.changed_s);
  const ageS = (getUnixTime() - unixTime) * state.site.speed;
  const reloadCount = COUNT_RELOAD_AGES_S.filter((reloadAgeS) => ageS > reloadAgeS).length;
  const path = `api/incidents/${incident.incident}/counts`;
  const counts =
    around === "onset"
      ? resources.get(path, reloadCount)
      : resources.get(
          `${path}?around=${around}`,
          `${Math.floor(incident.changed_s / CHANGE_RELOAD_INTERVAL_S)}.${reloadCount}`,
        );
  return renderResource(
    counts,
    (detectors) => renderCountChart(incident, detectors, around),
    "Fetching counts over the radio…",
  );
}

export function renderCharts(incident) {
  return [
    renderCounts(incident, "onset"),
    renderResource(loadHistory(incident), (history) => renderEvidenceChart(incident, history)),
  ];
}

const END_TEXTS = {
  accepted: "Accepted as background",
  handed_over: "Handed over to a neighboring region",
  merged: "Merged into another incident",
};
const OPENING_REASONS = ["threshold_crossed", "past_source"];
const ACCEPTANCE_REASONS = ["background_accepted", "acceptance_revoked"];

/** A decision's reason is about its region, so it may concern another incident. */
function describeEntry(history, entry) {
  const previous = history.findLast(
    ({ region, sequence }) => region === entry.region && sequence < entry.sequence,
  );
  const { reason, source } = entry;
  const isForeign = OPENING_REASONS.includes(reason)
    ? previous?.source
    : (ACCEPTANCE_REASONS.includes(reason) && previous?.end_reason !== "accepted") ||
      (reason === "incident_merged" && !source.merged_into);
  if (!isForeign) return describeReason(reason);
  return previous?.source ? "Still present" : describeReason("threshold_crossed");
}

export function renderDecisionTable(history, shownEntries = history) {
  const renderEntry = ({ region, sequence, received_at, reason, source, end_reason, is_lost }) => [
    formatTime(received_at),
    [`${region}/${sequence}`, is_lost && div({ class: "warning" }, "Lost by a resume")],
    source === null
      ? (END_TEXTS[end_reason] ?? "No longer seen by this region")
      : [
          describeEntry(history, { region, sequence, reason, source }),
          span(
            { class: "estimate muted" },
            ` ${formatStrength(source)}, within ${formatMeters(source.radius_m)}`,
          ),
        ],
  ];
  const omissions = history
    .filter((entry) => entry.omitted_count > 0)
    .map(
      ({ region, sequence, omitted_count }) =>
        `The console omits ${formatCount(omitted_count, "decision")} of region ${region} after ${region}/${sequence}. "gammamesh decisions ${region}" lists all.`,
    );
  return [
    renderTable(["Received", "Log", "Decision"], shownEntries.toReversed().map(renderEntry)),
    [...new Set(omissions)].map((text) => p({ class: "caveat" }, text)),
  ];
}

export function describeBatches({ batches, region, sequence, log_index }) {
  const readingCount = batches.reduce((sum, batch) => sum + batch.last_s - batch.first_s + 1, 0);
  const detectorCount = new Set(batches.map((batch) => batch.detector)).size;
  return `${formatCount(readingCount, "reading")} of ${formatCount(detectorCount, "detector")}, in decision ${region}/${sequence} at log index ${formatInteger(log_index)}`;
}

function renderBatches([decision]) {
  const batchesByDetector = Map.groupBy(decision.batches, (batch) => batch.detector);
  const detectorsByInterval = Map.groupBy(batchesByDetector.keys(), (detector) =>
    batchesByDetector
      .get(detector)
      .map((batch) => `${batch.first_s} to ${batch.last_s}`)
      .join(", "),
  );
  const rows = [...detectorsByInterval].map(([interval, ids]) => [
    div({ class: "wrap" }, ids.join(", ")),
    interval,
  ]);
  return details(
    summary(describeBatches(decision)),
    div({ class: "scroll" }, renderTable(["Detectors", "Site seconds"], rows)),
  );
}
