// The one line that answers: is anything wrong, where, and what should I do?

import { html } from "../dom.js";
import {
  formatCount,
  formatDuration,
  formatEvidenceAge,
  formatInteger,
  formatPercent,
  formatTime,
} from "../format.js";
import { getOverviewAgeS, isExplained, state } from "../state.js";
import { describeReason, renderAcknowledgeButton, renderIcon, VERDICTS } from "./parts.js";
import { groupUndecidedRegions } from "./queue.js";

const { a, button, div, h1, p, span, strong } = html;

/** Return the most urgent condition as `{ status, icon, title, detail, sound, controls }`. */
export function summarizeSite() {
  if (state.overview === null) {
    return {
      status: "starting",
      icon: "offline",
      title: "Connecting",
      detail: "Waiting for the desk. Nothing is known yet.",
      sound: null,
    };
  }
  return (
    (!state.isConnected && summarizeDisconnection()) || summarizeIncidents() || summarizeRegions()
  );
}

function summarizeDisconnection() {
  const since = `${formatTime(state.updateTime / 1000)} (${formatDuration(getOverviewAgeS())} ago)`;
  return {
    status: "offline",
    icon: "offline",
    title: "No connection to the desk",
    detail: `Nothing here is current: the last update was at ${since}. Reconnecting. Use the other desk meanwhile.`,
    sound: state.isDisconnectionSilenced ? null : "disconnected",
    controls:
      !state.isDisconnectionSilenced &&
      button({ "data-action": "silenceDisconnection" }, "Silence"),
  };
}

function summarizeIncidents() {
  const open = state.incidents.filter((incident) => !isExplained(incident));
  if (open.length === 0) return null;
  const [first] = open;
  const waiting = open.filter((incident) => incident.needs_attention);
  const isLost = first.state !== "active";
  const noun = first.disposition === "threat" ? "Threat" : isLost ? "Signal lost" : "Alarm";
  const others =
    open.length > 1 && waiting.length < 2
      ? ` ${formatCount(open.length - 1, "more incident")} open.`
      : "";
  let instruction = state.site.instruction;
  if (isLost)
    instruction =
      "The source is not accounted for. Find out what it was, then record a disposition.";
  if (first.disposition === "threat")
    instruction = "It stays open until an operator records it as resolved.";
  return {
    status:
      waiting.length > 0 ? "attention" : isLost && first.disposition === null ? "warning" : "alarm",
    icon: isLost ? "lost" : "alarm",
    title: `${noun}: ${first.location_text}`,
    detail: `${instruction}${others}`,
    sound: waiting.length > 0 ? "alarm" : null,
    controls: [
      waiting.length > 0 &&
        renderAcknowledgeButton(
          [first],
          waiting.length > 1 ? `Acknowledge 1 of ${waiting.length}` : "Acknowledge",
        ),
      state.route.id !== first.incident &&
        a({ class: "button", href: `#/incident/${first.incident}` }, "Show"),
    ],
  };
}

function summarizeRegions() {
  const groups = groupUndecidedRegions();
  const abnormalGroups = groups.filter((group) => !group.isRoutine);
  if (abnormalGroups.length > 0) return summarizeUndecided(abnormalGroups, "warning");
  if (state.overview.problems.length > 0) {
    return {
      status: "warning",
      icon: "inspection",
      title: "This desk has a fault",
      detail: state.overview.problems[0],
      sound: null,
    };
  }
  if (state.regions.some((region) => region.verdict === "alarm")) {
    const detail = "Each source in view is registered or has a disposition. Nothing to do.";
    return { status: "quiet", icon: "quiet", title: "Only explained sources", detail, sound: null };
  }
  if (groups.length > 0) return summarizeUndecided(groups, "waiting");
  const [slow, blind] = ["slow_fraction", "blind_fraction"].map((field) => averageOverArea(field));
  const limits = [
    slow >= 0.005 &&
      `in ${Math.round(slow * 100)}% of the area a new one may take 15 minutes to find`,
    blind > 0 && `${Math.ceil(blind * 100)}% of the area is blind`,
  ];
  const detail = ["No source of the target strength", ...limits.filter(Boolean)].join("; ");
  return {
    status: "clear",
    icon: "clear",
    title: "All regions clear",
    detail: `${detail}.`,
    sound: null,
  };
}

function summarizeUndecided(groups, status) {
  const [{ reason, oldestAgeS, advice, isOutage }] = groups;
  const regions = groups
    .filter((group) => group.isOutage === isOutage)
    .flatMap((group) => group.regions);
  const subject =
    regions.length === 1 ? `Region ${regions[0].index}` : formatCount(regions.length, "region");
  return {
    status,
    icon: "undecided",
    title: `${subject} ${isOutage ? "unwatched" : "not yet decided"}`,
    detail: `${describeReason(reason)} (${formatEvidenceAge(oldestAgeS)}). ${advice}`,
    sound: null,
  };
}

function averageOverArea(field, isCounted = () => true) {
  let [sum, totalM2] = [0, 0];
  state.site.region_bounds_m.forEach(([minX, minY, maxX, maxY], index) => {
    const areaM2 = (maxX - minX) * (maxY - minY);
    if (isCounted(state.regions[index])) sum += areaM2 * state.regions[index][field];
    totalM2 += areaM2;
  });
  return sum / totalM2;
}

export function renderBanner({ icon, title, detail, controls }) {
  return [
    renderIcon(icon),
    div({ class: "headline" }, h1({ "aria-live": "assertive" }, title), p(detail)),
    div({ class: "controls" }, controls),
    state.isConnected && renderCounters(),
  ];
}

function renderCounters() {
  const counters = ["alarm", "undecided", "clear"].map((verdict) => {
    const { label, tone, icon } = VERDICTS[verdict];
    const count = state.regions.filter((region) => region.verdict === verdict).length;
    return div(
      { class: count > 0 ? tone : "muted", "data-key": verdict },
      strong(formatInteger(count)),
      span(renderIcon(icon), label),
    );
  });
  const covered = averageOverArea(
    "covered_fraction",
    (region) => !["no_quorum", "unreachable"].includes(region.reason),
  );
  const title = "Share of the area in which a source of the target strength is found within 90 s";
  return div(
    { class: "counters" },
    counters,
    div({ title }, strong(formatPercent(covered)), span("Covered")),
  );
}
