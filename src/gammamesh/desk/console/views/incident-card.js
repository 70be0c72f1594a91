// An incident's card in the queue, and the parts that its other views repeat.

import { html } from "../dom.js";
import {
  describeStaleMotion,
  formatDuration,
  formatEvidenceAge,
  formatMeters,
  formatPosition,
  formatStrength,
  formatTime,
} from "../format.js";
import { convertSiteTime, getUnixTime, isExplained, state } from "../state.js";
import { describePatrol, listPatrols, renderDispatchControl } from "./dispatch.js";
import {
  describeIncidentStatus,
  describeRegion,
  DISPOSITION_LABELS,
  formatAgo,
  renderAcknowledgeButton,
  renderBadge,
  renderReplicationMark,
} from "./parts.js";
import { renderClassLine } from "./spectrum.js";

const { a, article, div, h3, header, p, span, strong } = html;

export function renderIncidentCard(incident) {
  const status = describeIncidentStatus(incident);
  const link = { href: `#/incident/${incident.incident}`, "data-guard": incident.incident };
  const [strengthClass] = incident.strength_text.split(":");
  const isStrong = /strong/i.test(strengthClass);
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
    h3(a(link, incident.location_text)),
    p(`${formatPosition(incident)} · within ${formatMeters(incident.radius_m)}`),
    p({ class: isStrong && "prominent" }, `${strengthClass}: ${formatStrength(incident)}`),
    renderClassLine(incident),
    renderIncidentNotices(incident),
    p({ class: "handling" }, describeHandling(incident)),
    listPatrols(incident).map((patrol) => p({ class: "handling" }, describePatrol(patrol))),
    div(
      { class: "buttons" },
      incident.needs_attention && renderAcknowledgeButton(incident),
      renderDispatchControl(incident),
      div({ class: "push" }),
      renderRegistrationLink(incident),
      a({ class: "button", ...link }, "Details"),
    ),
  );
}

export function renderRegistrationLink({ incident, state: stage, known_source, disposition }) {
  if (!state.isOperator || stage !== "active" || known_source || disposition === "threat")
    return null;
  const href = `#/register/${incident}`;
  return a({ class: "button", href, "data-guard": incident }, "Register as known");
}

/** In site seconds, as is the source's speed. */
const getEstimateAgeS = ({ last_s }) => (getUnixTime() - convertSiteTime(last_s)) * state.site.speed;

/** Warnings that change how an incident's figures must be read. */
export function renderIncidentNotices(incident) {
  const region = state.regions[incident.region];
  const texts = [
    ...incident.changes,
    incident.violation,
    incident.may_be_fault &&
      "A fault of adjacent counters fits the readings better than a source. Survey it",
    incident.state === "signal_lost" &&
      `Not seen since ${formatTime(convertSiteTime(incident.last_seen_s))}. This is the last known position`,
    incident.state === "signal_lost" &&
      !isExplained(incident) &&
      `It stays open until someone records ${incident.disposition === "threat" ? "Resolved" : "what it was"}`,
    incident.state === "active" &&
      (region.verdict === "undecided" || region.is_unwatched) &&
      `Not being updated. ${describeRegion(region)} (${formatEvidenceAge(region.evidence_age_s)})`,
    describeStaleMotion(incident, getEstimateAgeS(incident)),
    incident.acceptance && incident.state !== "closed" && "An acceptance as background is recorded",
  ];
  const sentences = new Set(texts.filter(Boolean).map((text) => text.replace(/\.?$/, ".")));
  return sentences.size > 0 && p({ class: "notice warning" }, [...sentences].join(" "));
}

/** Who has responded, or how long until the incident escalates. */
export function describeHandling(incident) {
  if (incident.attention === "escalated")
    return strong(`Escalated: no response for ${formatAgo(incident.attention_at, "")}`);
  if (incident.needs_attention) {
    const dueTime = incident.attention_at + state.site.escalation_s / state.site.speed;
    if (!state.isConnected) return "Not acknowledged at the last update";
    if (dueTime - getUnixTime() < 0.5) return "Not acknowledged. Its escalation is due";
    return `Not acknowledged. Escalates in ${formatDuration(dueTime - getUnixTime())}`;
  }
  const { disposition, disposition_by, acknowledged_by } = incident;
  const texts = [
    disposition && `${DISPOSITION_LABELS[disposition]}: recorded by ${disposition_by}`,
    acknowledged_by && acknowledged_by !== disposition_by && `Acknowledged by ${acknowledged_by}`,
    incident.known_source && `Registered: ${incident.known_source}`,
  ];
  return [
    span({ class: "muted" }, texts.filter(Boolean).join(" · ")),
    renderReplicationMark(...incident.records.map((record) => record.id)),
  ];
}
