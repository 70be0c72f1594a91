// The banner: is anything wrong, where, and what should I do?

import { getConditionIncident, listConditions, listRegionStatuses } from "../attention.js";
import { html } from "../dom.js";
import {
  formatCellShares,
  formatCount,
  formatDuration,
  formatInteger,
  formatPercent,
  formatTime,
} from "../format.js";
import { getOverviewAgeS, isExplained, state } from "../state.js";
import {
  getGuardAttributes,
  getLocateAttributes,
  REGION_STATUSES,
  renderAcknowledgeButton,
  renderIcon,
  renderOutageButton,
  renderPeerLink,
} from "./parts.js";
import { listConflicts, renderDismissButton } from "./records.js";

const { a, button, div, h1, p, span, strong } = html;
const APPEARANCES = {
  unwatched: { status: "outage", icon: "offline" },
  desk_fault: { status: "warning", icon: "inspection" },
  undecided: { status: "waiting", icon: "undecided" },
  explained: { status: "quiet", icon: "quiet" },
  clear: { status: "clear", icon: "clear" },
};

const SIGN_OUT_SUMMARIES = {
  sending: { title: "Signing out", detail: "Telling the desks." },
  unconfirmed: {
    title: "Signing out",
    detail: "No desk answers, so your other tabs are still signed in. Leave this one open.",
  },
  done: { title: "Signed out", detail: "The other desk has recorded it." },
};

/** Return the headline as `{ status, icon, title, detail, controls }`. */
export function summarizeSite() {
  if (state.signOutStage)
    return { status: "starting", icon: "offline", ...SIGN_OUT_SUMMARIES[state.signOutStage] };
  if (state.overview === null) {
    const detail = "Waiting for the desk. Nothing is known yet.";
    return { status: "starting", icon: "offline", title: "Connecting", detail };
  }
  if (!state.isConnected) return summarizeDisconnection();
  return summarizeCondition(listConditions()[0], countWaiting());
}

const countWaiting = () => state.incidents.filter((incident) => incident.needs_attention).length;

function summarizeDisconnection() {
  const since = `${formatTime(state.updateTime / 1000)} (${formatDuration(getOverviewAgeS())} ago)`;
  const { peers } = state.overview;
  const isSilent = ({ url }) => state.peerAnswers.get(url) === false;
  const advice =
    peers.length > 0 && peers.every(isSilent)
      ? "The other desk does not answer either. Call maintenance."
      : "Reconnecting.";
  return {
    status: "offline",
    icon: "offline",
    title: "No connection to the desk",
    detail: `Nothing here is current: the last update was at ${since}. ${advice}`,
    controls: [
      !state.isDisconnectionSilenced &&
        button({ "data-action": "silenceDisconnection", "data-key": "silence" }, "Silence"),
      peers
        .filter(({ url }) => state.peerAnswers.get(url))
        .map((peer) => renderPeerLink(peer, "Open the other desk", "button")),
    ],
  };
}

function summarizeCondition(condition, waitingCount = 1) {
  const { kind, title, detail, sound, cause } = condition;
  const incident = getConditionIncident(condition);
  if (incident) return { title, detail, ...describeIncidentControls(incident, waitingCount) };
  const appearance = { ...(APPEARANCES[kind] ?? APPEARANCES.desk_fault) };
  if (kind === "undecided" && (cause === "possible_source" || condition.needs_maintenance))
    appearance.status = "warning";
  const controls = kind === "unwatched" && sound && renderOutageButton(condition);
  return { title, detail, controls, ...appearance };
}

function describeIncidentControls(incident, waitingCount) {
  const { incident: id, attention } = incident;
  const isLost = incident.state !== "active";
  const label = waitingCount > 1 ? `Acknowledge 1 of ${waitingCount}` : "Acknowledge";
  const link = { href: `#/incident/${id}`, ...getLocateAttributes(incident) };
  const statuses = { escalated: "escalated", alarm: "attention", threat: "alarm" };
  return {
    status: statuses[attention] ?? (isLost ? "warning" : "alarm"),
    icon: isLost ? "lost" : "alarm",
    controls: [
      incident.needs_attention && renderAcknowledgeButton(incident, label),
      a({ class: "button", ...link, ...getGuardAttributes(id) }, "Show"),
    ],
  };
}

export function renderBanner({ icon, title, detail, controls }) {
  const hasSite = state.overview !== null && !state.signOutStage && !state.isRefused;
  return [
    div(
      { class: "summary", "data-key": "summary" },
      renderIcon(icon),
      div({ class: "headline" }, h1({ "aria-live": "assertive" }, title), p(detail)),
      div({ class: "controls" }, controls),
      state.isConnected && hasSite && renderCounters(),
    ),
    hasSite && listStrips().map(renderStrip),
  ];
}

/** Return `[first summary, count]` for each kind of danger that the headline would otherwise hide. */
function listStrips() {
  const conditions = [...listConditions()];
  const headline = state.isConnected ? conditions.shift() : null;
  const isPresent = (condition) => getConditionIncident(condition)?.state === "active";
  const isHeadlineLost = headline?.kind === "incident" && !isPresent(headline);
  const isThreat = (condition) => getConditionIncident(condition)?.disposition === "threat";
  const listSounding = (name) => conditions.filter(({ sound = null }) => sound === name);
  const groups = [
    listSounding("escalated"),
    listSounding("alarm"),
    listSounding(null).filter(isThreat),
    listSounding(null).filter((item) => isHeadlineLost && isPresent(item) && !isThreat(item)),
    conditions.filter(({ kind }) => kind === "unwatched"),
  ];
  const summarizeGroup = (group, summarize) => [group[0] && summarize(group[0]), group.length];
  if (!state.isConnected) return groups.map((group) => summarizeGroup(group, summarizeLastKnown));
  groups.push(conditions.filter(({ kind }) => kind === "desk_fault"));
  const summarize = (condition) => summarizeCondition(condition, countWaiting());
  const summaries = groups.map((group) => summarizeGroup(group, summarize));
  return [...summaries, summarizeGroup(listConflicts(), summarizeConflict)];
}

function summarizeLastKnown(condition) {
  const { status, icon, title } = summarizeCondition(condition);
  return { status, icon, title: `At the last update: ${title}`, detail: "" };
}

function summarizeConflict(conflict) {
  const { title, detail } = conflict;
  return { ...APPEARANCES.desk_fault, title, detail, controls: renderDismissButton(conflict) };
}

function renderStrip([summary, count], index) {
  if (!summary) return null;
  const { status, icon, title, detail, controls } = summary;
  return div(
    { class: "strip", "data-status": status, "data-key": index },
    renderIcon(icon),
    p(
      strong(title),
      span({ class: "detail" }, ` ${detail}`),
      count > 1 && ` (and ${formatInteger(count - 1)} more)`,
    ),
    controls,
  );
}

function renderCounters() {
  const statuses = listRegionStatuses();
  // An outage does not end an alarm, so such a region counts twice.
  const alarms = state.incidents.filter((item) => item.state === "active" && !isExplained(item));
  const interrupted = alarms.map((item) => item.region).filter((i) => statuses[i] !== "alarm");
  statuses.push(...Array(new Set(interrupted).size).fill("alarm"));
  const counters = ["alarm", "explained", "unwatched", "undecided", "clear"].map((name) => {
    const { label, tone, icon } = REGION_STATUSES[name];
    const count = statuses.filter((status) => status === name).length;
    if (name === "explained" && count === 0) return null;
    return div(
      { class: count > 0 ? tone : "muted", "data-key": name, title: formatCount(count, "region") },
      strong(formatInteger(count)),
      span(renderIcon(icon), label),
    );
  });
  const shares = formatCellShares(state.overview.attention);
  const title = `${shares}. In covered area, a source of the target strength is found within 90 s.`;
  return div(
    { class: "counters", role: "group", "aria-label": "Regions by status" },
    counters,
    div(
      { title, "data-key": "covered" },
      strong(formatPercent(state.overview.attention.covered_fraction)),
      span("Area covered"),
    ),
  );
}
