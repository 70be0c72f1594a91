// The incident report. Every part has a bounded size, so that it prints on one page.

import { html } from "../dom.js";
import { formatCount, formatDateTime } from "../format.js";
import { state } from "../state.js";
import { renderSketch } from "./charts.js";
import { renderIncidentNotices } from "./incident-card.js";
import {
  describeBatches,
  loadDecision,
  loadHistory,
  loadIncident,
  renderCharts,
  renderDecisionTable,
  renderIncidentFacts,
} from "./incident.js";
import {
  describeIncidentStatus,
  renderBadge,
  renderRecord,
  renderResource,
  renderSection,
} from "./parts.js";

const { a, article, button, div, h1, h3, p } = html;
const MAX_RECORD_COUNT = 6;
const MAX_DECISION_COUNT = 4;
const TEXT_BUDGET_CHARACTERS = 900;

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
          renderIncidentFacts(incident, formatDateTime),
          p({ class: "caveat" }, state.site.strength_caveat),
        ),
        renderSketch(incident),
      ),
      renderIncidentNotices(incident),
      renderSection("Response", renderResponses(incident.records)),
      renderSection(
        "Evidence",
        div({ class: "columns even" }, renderCharts(incident)),
        renderResource(loadDecision(incident), ([decision]) =>
          p({ class: "caveat" }, `${describeBatches(decision)}.`),
        ),
      ),
      renderSection("Decisions", renderResource(loadHistory(incident), renderDecisions)),
    ),
  );
}

/** The first response and the last disposition are always shown; the newest others fill up. */
function renderResponses(records) {
  if (records.length === 0) return p("No operator has responded.");
  const required = [records[0], records.findLast((record) => record.disposition) ?? records[0]];
  const selected = [...new Set([...required, ...records.toReversed()])].slice(0, MAX_RECORD_COUNT);
  const shown = records.filter((record) => selected.includes(record));
  const maxLength = Math.floor(TEXT_BUDGET_CHARACTERS / shown.filter(({ text }) => text).length);
  const getLine = ({ text = "" }) => text.replace(/\s+/g, " ");
  const shorten = (text) => (text.length > maxLength ? `${text.slice(0, maxLength)}…` : text);
  const isAbridged =
    shown.length < records.length || shown.some((record) => getLine(record).length > maxLength);
  return [
    shown.map((record) =>
      renderRecord({ ...record, text: shorten(getLine(record)) }, formatDateTime),
    ),
    isAbridged &&
      p(
        { class: "caveat" },
        `Abridged. The console shows ${formatCount(records.length, "record")} in full.`,
      ),
  ];
}

function renderDecisions(history) {
  return [
    renderDecisionTable(selectFirstAndNewest(history, MAX_DECISION_COUNT)),
    history.length > MAX_DECISION_COUNT &&
      p({ class: "caveat" }, "The first and the newest decisions. The console lists the others."),
  ];
}
