// The shift handover: everything that is still open, on one printable page.

import { html } from "../dom.js";
import { formatDateTime, formatEvidenceAge, formatPosition } from "../format.js";
import { resources, state } from "../state.js";
import { renderIdList } from "./health.js";
import { renderIncidentTable } from "./history.js";
import { describeLimits } from "./known-sources.js";
import {
  describeReason,
  renderFacts,
  renderOperatorButton,
  renderRecord,
  renderResource,
  renderSection,
  renderTable,
} from "./parts.js";
import { describeInspection, groupUndecidedRegions } from "./queue.js";

const { article, button, div, form, h1, p, textarea } = html;
const MAX_ID_COUNT = 60;

export function renderHandover() {
  const { inspections, known_sources, problems, health, revision, unix_time } = state.overview;
  const undecidedRows = groupUndecidedRegions().map(({ reason, regions, oldestAgeS }) => [
    describeReason(reason),
    regions.map((region) => region.index).join(", "),
    formatEvidenceAge(oldestAgeS),
  ]);
  const inspectionRows = inspections.map((item) => [
    item.detector,
    formatPosition(item),
    describeInspection(item),
    formatDateTime(item.opened_at),
  ]);
  const knownRows = known_sources.map(({ limits, operator, valid_until }) => [
    limits.name,
    describeLimits(limits),
    operator,
    formatDateTime(valid_until),
  ]);
  return article(
    { class: "document wide" },
    div(
      { class: "buttons" },
      h1(state.site.is_exercise && "EXERCISE: ", "Shift handover"),
      button({ class: "push", "data-action": "print" }, "Print"),
    ),
    p(
      { class: "muted" },
      `${state.site.name}, desk ${state.site.desk}. As of ${formatDateTime(unix_time)}.`,
    ),
    renderSection("Open incidents", renderIncidentTable(state.incidents)),
    renderSection(
      "Regions not yet decided",
      renderTable(
        ["Reason", "Regions", "Oldest"],
        undecidedRows,
        state.isConnected ? "None." : "Unknown: no connection to the desk.",
      ),
    ),
    renderSection(
      "Detectors to inspect",
      renderTable(["Detector", "Position", "Cause", "Since"], inspectionRows),
    ),
    renderSection(
      "Known sources",
      renderTable(["Name", "Limits", "Registered by", "Until"], knownRows),
    ),
    renderSection(
      "Equipment",
      renderFacts([
        ["Impaired nodes", renderIdList(health.impaired_nodes, MAX_ID_COUNT)],
        ["Silent detectors", renderIdList(health.silent_detectors, MAX_ID_COUNT)],
        ["Desk faults", renderIdList(problems)],
      ]),
    ),
    renderSection(
      "Signatures",
      renderResource(resources.get("api/handover", revision), ({ recent_handovers }) =>
        recent_handovers.map((record) => renderRecord(record, formatDateTime)),
      ),
      form(
        { "data-submit": "signHandover" },
        textarea({
          name: "text",
          rows: 2,
          maxlength: 4000,
          placeholder: "Message for the next shift",
          "aria-label": "Message for the next shift",
        }),
        div({ class: "buttons" }, renderOperatorButton({ class: "primary" }, "Sign the handover")),
      ),
    ),
  );
}
