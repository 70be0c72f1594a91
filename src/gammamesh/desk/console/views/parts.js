// Small pieces that several views share.

import { html, svg } from "../dom.js";
import { getDraft, listUnsentDrafts } from "../drafts.js";
import { formatCount, formatCps, formatDuration } from "../format.js";
import { getUnixTime, isExplained, state } from "../state.js";

const { a, button, dd, div, dl, dt, form, h2, input, p, section, span } = html;
const { table, tbody, td, th, thead, tr } = html;

/** Stroked paths in a 24 by 24 box. */
export const ICON_PATHS = {
  alarm: "M12 3 22.5 21H1.5ZM12 10v5M12 18v.1",
  clear: "M4 13l5.5 5.5L20 6",
  undecided: "M7.5 8a4.5 4.5 0 1 1 6.5 4c-1.3.8-2 1.5-2 3.5M12 20v.1",
  offline: "M12 2.5a9.5 9.5 0 1 0 .01 0ZM5.3 5.3l13.4 13.4",
  lost: "M12 2l10 10-10 10L2 12ZM8 12h8",
  quiet: "M12 3a9 9 0 1 0 .01 0ZM12 11v6M12 7.5v.1",
  inspection: "M10 3.5a6.5 6.5 0 1 0 .01 0ZM15 15l6 6",
  sound: "M3 9v6h4l6 5V4L7 9ZM17 8c2 2.5 2 5.5 0 8",
  muted: "M3 9v6h4l6 5V4L7 9ZM17 9.5l5 5M22 9.5l-5 5",
  fit: "M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5",
};

export const REGION_STATUSES = {
  alarm: { label: "Alarm", tone: "alarm", icon: "alarm" },
  explained: { label: "Explained", tone: "quiet", icon: "quiet" },
  unwatched: { label: "Unwatched", tone: "outage", icon: "offline" },
  undecided: { label: "Not yet", tone: "warning", icon: "undecided" },
  clear: { label: "Clear", tone: "clear", icon: "clear" },
  unknown: { label: "Unknown", tone: "offline", icon: "offline" },
};

export const DISPOSITION_LABELS = {
  false: "False alarm",
  innocent: "Innocent source",
  threat: "Threat",
  resolved: "Threat resolved",
};

export function describeIncidentStatus(incident) {
  const disposition = DISPOSITION_LABELS[incident.disposition];
  if (isExplained(incident)) {
    const fallback = incident.acceptance ? "Accepted background" : "Known source";
    return { label: disposition ?? fallback, tone: "quiet", icon: "quiet" };
  }
  const isThreat = incident.disposition === "threat";
  if (incident.state === "active")
    return { ...REGION_STATUSES.alarm, label: isThreat ? "Threat" : "Alarm" };
  if (isThreat) return { label: "Threat, signal lost", tone: "alarm", icon: "lost" };
  return { label: "Signal lost", tone: "warning", icon: "lost" };
}

export const describeReason = (reason) => state.site.reason_texts[reason] ?? reason;

/** A region that gathers evidence names in `cause` why it has to. */
export const describeDecision = ({ reason, cause }) =>
  reason === "gathering_evidence" && cause && cause !== "startup"
    ? state.site.cause_texts[cause]
    : describeReason(reason);

/** For each list of incidents, while the desk has yet to fetch the decisions of some regions. */
export function renderIncompleteNotice() {
  const count = state.regions.filter((region) => !region.is_complete).length;
  const text = `Incidents may be missing: this desk lacks decisions of ${formatCount(count, "region")}.`;
  return count > 0 && p({ class: "notice warning" }, text);
}

/** Why a region has its status now. A cause is current; the reason of a decision may be old. */
export function describeRegion({ verdict, cause, reason, is_unwatched }) {
  if (is_unwatched && verdict === "alarm") return "Readings are missing";
  const text = (!is_unwatched && state.site.cause_texts[cause]) || describeReason(reason);
  return text.replace(/\.$/, "");
}

/** A clear verdict excludes the target strength, also if the region names no weaker one. */
export function describeExclusion({ verdict, excluded_strength_cps }) {
  const strengthCps =
    excluded_strength_cps ?? (verdict === "clear" ? state.site.target_strength_cps : null);
  return strengthCps === null ? "nothing" : `${formatCps(strengthCps)} cps and stronger`;
}

export const formatAgo = (unixTime, suffix = " ago") =>
  `${formatDuration(getUnixTime() - unixTime)}${suffix}`;

export function renderIcon(name) {
  return svg.svg(
    { class: "icon", viewBox: "0 0 24 24", "aria-hidden": "true" },
    svg.path({ d: ICON_PATHS[name] }),
  );
}

export const renderBadge = ({ label, tone, icon }) =>
  span({ class: `badge ${tone}` }, renderIcon(icon), label);
export const renderBackLink = () => a({ href: "#/map", class: "back" }, "← Overview");
export const renderRegionLink = (index) => a({ href: `#/region/${index}` }, `Region ${index}`);
export const renderIncidentLink = (id) =>
  a({ href: `#/incident/${id}`, ...getGuardAttributes(id) }, id);

export function renderSection(title, ...children) {
  return section({ "data-key": title }, h2(title), children);
}

/** `rows` are [label, value]. Rows that are false or have no value are left out. */
export function renderFacts(rows) {
  return dl(
    { class: "facts" },
    rows.filter((row) => row && row[1] != null).map(([label, value]) => [dt(label), dd(value)]),
  );
}

export function renderTable(headings, rows, emptyText = "None.") {
  if (rows.length === 0) return p({ class: "muted" }, emptyText);
  return div(
    { class: "table" },
    table(
      thead(tr(headings.map((heading) => th(heading)))),
      tbody(rows.map((cells) => tr(cells.map((cell) => td(cell))))),
    ),
  );
}

/** A button that writes to the desk. Viewers see it disabled. */
export function renderOperatorButton(attributes, ...children) {
  const obstacle = !state.isOperator
    ? "Your login may only view"
    : !state.isConnected && "No connection";
  return button(
    { ...attributes, disabled: Boolean(obstacle), title: obstacle || attributes.title },
    children,
  );
}

export function renderAcknowledgeButton({ incident: id }, label = "Acknowledge") {
  return renderOperatorButton(
    { class: "primary", "data-action": "acknowledge", "data-id": id, ...getGuardAttributes(id) },
    label,
  );
}

export function renderOutageButton({ regions }) {
  const json = JSON.stringify(regions);
  return renderOperatorButton(
    { "data-action": "acknowledgeOutage", "data-regions": json, ...getGuardAttributes(json) },
    "Silence outage",
  );
}

/** A new `subject` makes a new element, so that it does not inherit the keyboard focus. */
export const getGuardAttributes = (subject) => ({ "data-key": subject, "data-guard": subject });

export const getLocateAttributes = ({ x_m, y_m }) => ({
  "data-action": "locate",
  "data-x": x_m,
  "data-y": y_m,
});

/** On a page that hides the map, it opens the map too. */
export function renderLocateButton(position) {
  return button({ type: "button", ...getLocateAttributes(position) }, "Locate");
}

/** A one-line form that sends what someone found at the located `item` to the action `submit`. */
export function renderFindingForm(submit, item, label, firstButton = null) {
  const { id, location_text } = item;
  const key = `${submit}:${id}`;
  getDraft(key, () => ({ item }));
  return form(
    { class: "buttons", "data-submit": submit, "data-draft": key },
    Object.entries({ id, location_text }).map(([name, value]) =>
      input({ type: "hidden", name, value }),
    ),
    input({
      name: "text",
      placeholder: "Finding",
      "aria-label": "Finding",
      required: true,
    }),
    firstButton,
    renderOperatorButton(getGuardAttributes(id), label),
    item.isGone
      ? button({ type: "button", "data-action": "discardText", "data-draft": key }, "Discard")
      : renderLocateButton(item),
  );
}

/** Return `shownItems`, and each other item with an unsent finding. One not in `items` `isGone`. */
export function includeUnsentItems(submit, items, shownItems = items) {
  const isListed = (list, { id }) => list.some((other) => other.id === id);
  const unsentItems = listUnsentDrafts()
    .filter(([key, { item }]) => key.startsWith(`${submit}:`) && item)
    .map(([, { item }]) => ({ ...item, isGone: !isListed(items, item) }));
  return [...shownItems, ...unsentItems.filter((item) => !isListed(shownItems, item))];
}

export function renderPeerLink({ url }, text, classes) {
  return a(
    { class: classes, href: url, target: "_blank", "data-action": "openPeer", "data-url": url },
    text,
  );
}

/** Mark records that no other desk has a copy of. */
export function renderReplicationMark(...recordIds) {
  if (!recordIds.some((id) => state.overview.unreplicated_record_ids.includes(id))) return null;
  return span({ class: "mark warning" }, "Only on this desk");
}

export function renderDownloadButton(label, path, name) {
  return button(
    { type: "button", "data-action": "download", "data-path": path, "data-name": name },
    label,
  );
}

/** Render the `{ value, error }` of the resource cache. */
export function renderResource({ value, error }, renderValue, loadingText = "Loading…") {
  if (value !== undefined)
    return [
      error && p({ class: "notice warning" }, `This may be out of date: ${error}`),
      renderValue(value),
    ];
  return p({ class: "muted" }, error ? `Not available: ${error}` : loadingText);
}

/** window.print() would stop updates and sound for as long as its dialog is open. */
export const renderPrintHint = () =>
  span({ class: "muted push print-hint" }, "Print with Ctrl+P (⌘P on a Mac)");
