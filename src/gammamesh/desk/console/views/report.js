// The incident report. It has every record in full, and otherwise prints on one page.

import { html } from "../dom.js";
import { formatDateTime } from "../format.js";
import { resources, state } from "../state.js";
import { renderSketch } from "./charts.js";
import { renderIncidentNotices } from "./incident-card.js";
import {
  describeBatches,
  loadDecision,
  loadHistory,
  loadIncident,
  renderCharts,
  renderCounts,
  renderDecisionTable,
  renderIncidentFacts,
} from "./incident.js";
import {
  describeIncidentStatus,
  renderBadge,
  renderPrintHint,
  renderResource,
  renderSection,
} from "./parts.js";
import { renderRecords } from "./records.js";
import { renderIdentification } from "./spectrum.js";

const { a, article, div, h1, h3, p } = html;
const MAX_DECISION_COUNT = 4;

/** Return the first item and the newest ones, `count` in all. */
const selectFirstAndNewest = (items, count) =>
  items.length <= count ? items : [items[0], ...items.slice(1 - count)];

export function renderReport(id) {
  return renderResource(loadIncident(id), (incident) =>
    article(
      { class: "document report" },
      div(
        { class: "buttons" },
        a({ href: `#/incident/${id}`, class: "back" }, "← Incident"),
        renderPrintHint(),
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
          renderIncidentFacts(incident, formatDateTime, listHandlingFacts(incident)),
          p({ class: "caveat" }, state.site.strength_caveat),
        ),
        renderSketch(incident),
      ),
      renderIncidentNotices(incident),
      renderSection("Response", renderResponses(incident)),
      renderSection(
        "Evidence",
        div(
          { class: "columns even" },
          renderCharts(incident),
          incident.changed_s !== null && renderCounts(incident, "change"),
        ),
        renderResource(loadDecision(incident), ([decision]) =>
          p({ class: "caveat" }, `${describeBatches(decision)}.`),
        ),
      ),
      renderIdentification(incident),
      renderSection("Decisions", renderResource(loadHistory(incident), renderDecisions)),
    ),
  );
}

function listHandlingFacts(incident) {
  const load = (name) =>
    resources.get(`api/incidents/${incident.incident}/${name}`, state.overview.revision);
  const escalations = load("escalations");
  return [
    escalations.value?.length !== 0 && [
      "Escalated",
      renderResource(escalations, (times) => times.map((time) => div(formatDateTime(time)))),
    ],
    incident.state === "closed" && [
      "Closed",
      renderResource(load("closing"), (closing) => closing && formatDateTime(closing.closed_at)),
    ],
  ];
}

function renderResponses(incident) {
  const records = renderRecords(incident, formatDateTime);
  return records.length > 0 ? records : p("No operator has responded.");
}

function renderDecisions(history) {
  return [
    renderDecisionTable(history, selectFirstAndNewest(history, MAX_DECISION_COUNT)),
    history.length > MAX_DECISION_COUNT &&
      p({ class: "caveat" }, "The first and the newest decisions. The console lists more."),
  ];
}
