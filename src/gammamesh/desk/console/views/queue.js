// The side panel's default view: everything open, the most urgent first.

import { html } from "../dom.js";
import {
  formatCount,
  formatDuration,
  formatEvidenceAge,
  formatInteger,
  formatMeters,
  formatPosition,
  formatStrength,
  formatTime,
} from "../format.js";
import { getUnixTime, state } from "../state.js";
import {
  describeIncidentStatus,
  describeReason,
  formatAgo,
  renderAcknowledgeButton,
  renderBadge,
  renderFacts,
  renderIcon,
  renderOperatorButton,
  renderSection,
  VERDICTS,
} from "./parts.js";

const { a, article, button, div, form, h3, header, input, p, span } = html;
const MAX_CHIP_COUNT = 12;
const MAX_INSPECTION_COUNT = 20;

/** What to do about each reason for "not yet", the most urgent first. */
const ADVICE = {
  no_quorum: "Treat the area as unwatched and call maintenance.",
  unreachable:
    "Check the other desk. If it agrees, treat the area as unwatched and call maintenance.",
  detectors_silent: "Treat the area as unwatched and call maintenance.",
  coverage_lost: "Check the map for blind cells. If it is not rain, call maintenance.",
  suspect: "Watch the marked spot. It becomes an alarm if neighbors confirm it.",
  signal_lost: "See the incident.",
  neighbor_source: "See the incident next to it.",
  gathering_evidence: "No action needed. Slow cells take up to 15 minutes.",
};
const OUTAGE_REASONS = ["no_quorum", "unreachable", "detectors_silent"];
const ROUTINE_REASONS = ["gathering_evidence", "neighbor_source"];
const DEFAULT_ADVICE = "No action needed unless this lasts.";

export function groupUndecidedRegions() {
  const reasons = Object.keys(ADVICE);
  const getRank = ({ reason }) =>
    reasons.includes(reason) ? reasons.indexOf(reason) : reasons.length;
  const undecided = state.regions.filter((region) => region.verdict === "undecided");
  return [...new Set(undecided.map((region) => region.reason))]
    .map((reason) => {
      const regions = undecided.filter((region) => region.reason === reason);
      const ages = regions.map((region) => region.evidence_age_s).filter((ageS) => ageS != null);
      const oldestAgeS = ages.length > 0 ? Math.max(...ages) : null;
      const [isOutage, isRoutine] = [OUTAGE_REASONS, ROUTINE_REASONS].map((list) =>
        list.includes(reason),
      );
      return {
        reason,
        regions,
        oldestAgeS,
        isOutage,
        isRoutine,
        advice: ADVICE[reason] ?? DEFAULT_ADVICE,
      };
    })
    .sort((first, second) => getRank(first) - getRank(second));
}

export function renderQueue() {
  const { problems, inspections } = state.overview;
  const groups = groupUndecidedRegions();
  const emptyText = state.isConnected ? "No open incidents." : "None was open at the last update.";
  return [
    problems.map((problem) => p({ class: "notice warning", "data-key": problem }, problem)),
    renderSection(
      "Incidents",
      state.incidents.map(renderIncidentCard),
      state.incidents.length === 0 && p({ class: "empty" }, emptyText),
    ),
    groups.length > 0 && renderSection("Not yet decided", groups.map(renderUndecidedGroup)),
    inspections.length > 0 &&
      renderSection(
        "To inspect",
        inspections.slice(0, MAX_INSPECTION_COUNT).map(renderInspection),
        inspections.length > MAX_INSPECTION_COUNT &&
          a({ href: "#/health" }, `All ${inspections.length} items`),
      ),
    state.isConnected && renderSection("Network", renderNetworkSummary()),
  ];
}

export function renderIncidentCard(incident) {
  const status = describeIncidentStatus(incident);
  const href = `#/incident/${incident.incident}`;
  const classes = `card incident ${status.tone}${incident.needs_attention ? " unacknowledged" : ""}`;
  return article(
    { class: classes, "data-key": incident.incident },
    header(
      renderBadge(status),
      span(incident.incident),
      span(
        { class: "muted push" },
        `${formatTime(incident.opened_at)} · ${formatAgo(incident.opened_at)}`,
      ),
    ),
    h3(a({ href }, incident.location_text)),
    p(`${formatPosition(incident)} · within ${formatMeters(incident.radius_m)}`),
    p(`${incident.strength_text.split(":")[0]}: ${formatStrength(incident)}`),
    renderIncidentNotices(incident),
    div(
      { class: "buttons" },
      renderHandling(incident),
      a({ class: "button push", href }, "Details"),
    ),
  );
}

/** Warnings that change how an incident's figures must be read. */
export function renderIncidentNotices(incident) {
  const region = state.regions[incident.region];
  const renderNotice = (text) => p({ class: "notice warning" }, text);
  return [
    incident.violation && renderNotice(`${incident.violation}.`),
    incident.state === "signal_lost" &&
      renderNotice(
        `Signal lost at ${formatTime(incident.updated_at)}. This is the last known position.`,
      ),
    incident.state === "active" &&
      region.verdict === "undecided" &&
      renderNotice(
        `Not being updated. ${describeReason(region.reason)} (${formatEvidenceAge(region.evidence_age_s)}).`,
      ),
  ];
}

export function renderHandling(incident) {
  if (!incident.needs_attention) {
    const text = incident.acknowledged_by
      ? `Acknowledged by ${incident.acknowledged_by}`
      : `Registered: ${incident.known_source}`;
    return span({ class: "muted handling" }, text);
  }
  const remainingS =
    incident.opened_at + state.site.escalation_s / state.site.speed - getUnixTime();
  const escalation = incident.escalated
    ? "Escalated"
    : remainingS > 0
      ? `Escalates in ${formatDuration(remainingS)}`
      : "";
  return [
    renderAcknowledgeButton([incident]),
    span({ class: "handling" }, state.site.has_webhook ? escalation : ""),
  ];
}

export function renderUndecidedGroup({ reason, regions, oldestAgeS, advice }) {
  const renderChip = ({ index }) =>
    a({ class: "chip", href: `#/region/${index}` }, `Region ${index}`);
  return article(
    { class: "card undecided warning", "data-key": reason },
    header(
      renderBadge(VERDICTS.undecided),
      span(formatCount(regions.length, "region")),
      span({ class: "muted push" }, formatEvidenceAge(oldestAgeS)),
    ),
    h3(describeReason(reason)),
    p(advice),
    div(
      { class: "buttons" },
      regions.slice(0, MAX_CHIP_COUNT).map(renderChip),
      regions.length > MAX_CHIP_COUNT &&
        a({ href: "#/health" }, `and ${regions.length - MAX_CHIP_COUNT} more`),
    ),
  );
}

export function describeInspection({ cause }) {
  return cause === "hot_spot"
    ? "High counts since calibration: a source may have been there all along."
    : "Quarantined: it disagrees with its neighbors. A fault, or a collimated source.";
}

export function renderInspection(item) {
  return article(
    { class: "card inspection", "data-key": item.id },
    header(
      renderIcon("inspection"),
      html.strong(`Detector ${item.detector}`),
      span({ class: "muted push" }, formatAgo(item.opened_at)),
    ),
    p(describeInspection(item)),
    p({ class: "muted" }, `Region ${item.region} · ${formatPosition(item)}`),
    form(
      { class: "buttons", "data-submit": "closeInspection" },
      input({ type: "hidden", name: "id", value: item.id }),
      input({
        name: "text",
        placeholder: "Finding",
        "aria-label": "Finding",
        required: true,
        maxlength: 4000,
      }),
      renderOperatorButton({}, "Close"),
      state.route.view !== "health" &&
        button(
          { type: "button", "data-action": "locate", "data-x": item.x_m, "data-y": item.y_m },
          "Locate",
        ),
    ),
  );
}

function renderNetworkSummary() {
  const { silent_detectors, impaired_nodes, rain_fractions } = state.overview.health;
  const peakRain = Math.max(...rain_fractions);
  const renderFaults = (count, total, text) =>
    a(
      { href: "#/health", class: count > 0 ? "warning" : "" },
      `${formatInteger(count)} of ${formatInteger(total)} ${text}`,
    );
  const ages = state.regions.map((region) => region.evidence_age_s ?? Infinity);
  return renderFacts([
    ["Detectors", renderFaults(silent_detectors.length, state.site.detector_ids.length, "silent")],
    [
      "Fusion nodes",
      renderFaults(
        impaired_nodes.length,
        new Set(state.site.node_names.flat()).size,
        "down or not answering",
      ),
    ],
    [
      "Oldest evidence",
      ages.includes(Infinity) ? "none from some regions" : formatDuration(Math.max(...ages)),
    ],
    ["Rain", peakRain < 0.04 ? "none" : `background up to +${Math.round(peakRain * 100)}%`],
  ]);
}
