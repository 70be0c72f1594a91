// One incident in full: the side panel, and the printable report.

import { html } from "../dom.js";
import {
  formatCount,
  formatDateTime,
  formatDuration,
  formatInteger,
  formatMeters,
  formatPosition,
  formatStrength,
  formatTime,
} from "../format.js";
import { convertSiteTime, getUnixTime, isExplained, resources, state } from "../state.js";
import { renderCountChart, renderEvidenceChart, renderSketch } from "./charts.js";
import {
  describeIncidentStatus,
  describeReason,
  formatAgo,
  renderBackLink,
  renderBadge,
  renderDownloadButton,
  renderFacts,
  renderOperatorButton,
  renderRecord,
  renderRegionLink,
  renderResource,
  renderSection,
  renderTable,
} from "./parts.js";
import { renderHandling, renderIncidentNotices } from "./queue.js";

const {
  a,
  article,
  button,
  details,
  div,
  form,
  h1,
  h3,
  header,
  input,
  p,
  span,
  summary,
  textarea,
} = html;
const COUNT_RELOAD_AGES_S = [25, 65, 185];
const DISPOSITION_BUTTONS = {
  false: ["False", "Nothing was there"],
  innocent: ["Innocent", "A real but harmless source"],
  threat: ["Threat", "Stays open until it is marked as resolved"],
  resolved: ["Resolved", "The threat has been dealt with"],
};

function findIncident(id) {
  const value = state.incidents.find(
    (item) => item.incident === id || item.merged_incidents.includes(id),
  );
  return value ? { value } : resources.get(`api/incidents/${id}`, state.overview.revision);
}

function loadHistory(incident) {
  return resources.get(`api/incidents/${incident.incident}/history`, incident.updated_at);
}

export function renderIncident(id) {
  return [
    renderBackLink(),
    renderResource(findIncident(id), (incident) => {
      const status = describeIncidentStatus(incident);
      return div(
        { "data-key": incident.incident },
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
          div({ class: "buttons" }, renderHandling(incident)),
        ),
        renderSection(
          "Response",
          incident.records.map((record) => renderRecord(record)),
          renderResponseForm(incident),
        ),
        renderSection("Evidence", renderCharts(incident)),
        renderSection("Decisions", renderHistory(incident)),
        renderSection("Batches used", renderBatches(incident, false)),
        div(
          { class: "buttons" },
          a({ class: "button", href: `#/report/${incident.incident}` }, "Report"),
          renderDownloadButton(
            "CAP",
            `api/incidents/${incident.incident}/cap`,
            `incident-${incident.incident}.xml`,
          ),
          incident.state === "active" &&
            a({ class: "button", href: `#/known/${incident.incident}` }, "Register as known"),
        ),
      );
    }),
  ];
}

function renderIncidentFacts(incident, formatStamp) {
  const position = formatPosition(incident);
  const [, firstX, firstY, firstRadiusM] = incident.track[0];
  const movedM = Math.hypot(incident.x_m - firstX, incident.y_m - firstY);
  const hasMoved = movedM > firstRadiusM + incident.radius_m;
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
    ["Alarm", formatStamp(incident.opened_at)],
    ["Signal since", formatStamp(convertSiteTime(incident.first_s))],
    [
      "Track",
      hasMoved
        ? `Moved ${formatMeters(movedM)} in ${formatDuration(incident.last_s - incident.track[0][0])}`
        : "No significant movement",
    ],
    [
      "Seen by",
      incident.regions.map((region, index) => [index > 0 && ", ", renderRegionLink(region)]),
    ],
    incident.merged_incidents.length > 0 && ["Merged", incident.merged_incidents.join(", ")],
    ["Known source", incident.known_source],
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
        name: "disposition",
        value,
        formnovalidate: true,
        "data-key": value,
        class: value === "threat" && "danger",
        title: DISPOSITION_BUTTONS[value][1],
      },
      DISPOSITION_BUTTONS[value][0],
    );
  return form(
    { "data-submit": "respond" },
    input({ type: "hidden", name: "id", value: incident.incident }),
    textarea({
      name: "text",
      rows: 2,
      required: true,
      maxlength: 4000,
      placeholder: "What was done or found",
      "aria-label": "Note",
    }),
    div(
      { class: "buttons dispositions" },
      renderOperatorButton({}, "Add note"),
      div({ class: "push" }),
      choices.map(renderChoice),
    ),
    incident.state === "active" &&
      incident.disposition &&
      isExplained(incident) &&
      p({ class: "caveat" }, "The incident closes when its signal ends."),
  );
}

/** The counts cross the radio, so they reload only a few times, while their window still grows. */
function renderCharts(incident) {
  const ageS = (getUnixTime() - incident.opened_at) * state.site.speed;
  const version = COUNT_RELOAD_AGES_S.filter((reloadAgeS) => ageS > reloadAgeS).length;
  const counts = resources.get(`api/incidents/${incident.incident}/counts`, version);
  return [
    renderResource(
      counts,
      (detectors) => renderCountChart(incident, detectors),
      "Fetching counts over the radio…",
    ),
    renderResource(loadHistory(incident), (history) => renderEvidenceChart(incident, history)),
  ];
}

function renderHistory(incident) {
  const renderEntry = ({ region, sequence, received_at, reason, source }) => [
    formatTime(received_at),
    `${region}/${sequence}`,
    source === null
      ? "No longer seen by this region"
      : [
          describeReason(reason),
          div(
            { class: "muted" },
            `${formatStrength(source)}, within ${formatMeters(source.radius_m)}`,
          ),
        ],
  ];
  return renderResource(loadHistory(incident), (history) =>
    div(
      { class: "scroll" },
      renderTable(["Received", "Log", "Decision"], history.toReversed().map(renderEntry)),
    ),
  );
}

function renderBatches({ region, sequence }, isExpanded) {
  const path = `api/regions/${region}/decisions?after=${sequence - 1}&limit=1`;
  return renderResource(resources.get(path), ([{ batches, log_index }]) => {
    const readingCount = batches.reduce((sum, batch) => sum + batch.last_s - batch.first_s + 1, 0);
    const batchesByDetector = Map.groupBy(batches, (batch) => batch.detector);
    const detectorCount = batchesByDetector.size;
    const detectorsByInterval = Map.groupBy(batchesByDetector.keys(), (detector) =>
      batchesByDetector
        .get(detector)
        .map((batch) => `${batch.first_s} to ${batch.last_s}`)
        .join(", "),
    );
    return details(
      { open: isExpanded },
      summary(
        `${formatCount(readingCount, "reading")} of ${formatCount(detectorCount, "detector")}, in decision ${region}/${sequence} at log index ${formatInteger(log_index)}`,
      ),
      div(
        { class: "scroll" },
        renderTable(
          ["Detectors", "Site seconds"],
          [...detectorsByInterval].map(([interval, ids]) => [
            div({ class: "wrap" }, ids.join(", ")),
            interval,
          ]),
        ),
      ),
    );
  });
}

export function renderReport(id) {
  return renderResource(findIncident(id), (incident) =>
    article(
      { class: "document" },
      div(
        { class: "buttons" },
        a({ href: `#/incident/${id}`, class: "back" }, "← Incident"),
        button({ class: "push", "data-action": "print" }, "Print"),
      ),
      h1(state.site.is_exercise && "EXERCISE: ", `Incident report ${incident.incident}`),
      p(
        { class: "muted" },
        `${state.site.name}, desk ${state.site.desk}. As of ${formatDateTime(state.overview.unix_time)}.`,
      ),
      div(
        { class: "columns" },
        div(
          renderBadge(describeIncidentStatus(incident)),
          h3(incident.location_text),
          renderIncidentNotices(incident),
          renderIncidentFacts(incident, formatDateTime),
          p({ class: "caveat" }, state.site.strength_caveat),
        ),
        renderSketch(incident),
      ),
      renderSection(
        "Response",
        incident.records.map((record) => renderRecord(record, formatDateTime)),
        incident.records.length === 0 && p("No operator has responded."),
      ),
      renderSection("Evidence", div({ class: "columns even" }, renderCharts(incident))),
      renderSection("Decisions", renderHistory(incident)),
      renderSection("Batches used", renderBatches(incident, true)),
    ),
  );
}
