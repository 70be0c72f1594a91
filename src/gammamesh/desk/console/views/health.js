// The health page: the state of the network itself, with the regions in trouble first.

import { html } from "../dom.js";
import { formatDuration, formatInteger, formatPercent } from "../format.js";
import { resources, state } from "../state.js";
import {
  describeReason,
  renderBadge,
  renderRegionLink,
  renderResource,
  renderSection,
  renderTable,
  VERDICTS,
} from "./parts.js";
import { renderInspection } from "./queue.js";

const { div, h1, p, progress, span, strong } = html;
const REFRESH_INTERVAL_S = 3;
const MAX_ROW_COUNT = 200;
const MAX_ID_COUNT = 8;
const BUSY_LINK_FRACTION = 0.9;
const NODE_STATES = {
  leader: "leader",
  follower: "follower",
  catching_up: "catching up",
  down: "down",
  unknown: "no answer",
};

export const getHealthVersion = () => Math.floor(state.overview.unix_time / REFRESH_INTERVAL_S);
const isHealthy = (node) =>
  ["leader", "follower"].includes(node.state) && !node.has_bad_clock && !node.missing_archive_count;

export function renderNodeState(node) {
  const parts = [
    NODE_STATES[node.state],
    node.has_bad_clock && "bad clock",
    node.missing_archive_count > 0 &&
      `repairing archive, ${formatInteger(node.missing_archive_count)} entries left`,
  ];
  return span({ class: !isHealthy(node) && "warning" }, parts.filter(Boolean).join(", "));
}

export function renderIdList(ids, maxCount = Infinity) {
  if (ids.length === 0) return span({ class: "muted" }, "none");
  const rest = ids.length > maxCount ? ` and ${formatInteger(ids.length - maxCount)} more` : "";
  return span({ class: "warning" }, ids.slice(0, maxCount).join(", "), rest);
}

export function renderLinkLoad(bytesPerS) {
  const limit = state.site.link_bytes_per_s;
  return span(
    { class: `gauge ${bytesPerS > BUSY_LINK_FRACTION * limit ? "warning" : ""}` },
    progress({ value: bytesPerS, max: limit }),
    `${bytesPerS} B/s`,
  );
}

export function renderHealth() {
  if (!state.isConnected)
    return [
      h1("Health"),
      p({ class: "empty" }, "Unknown while there is no connection to the desk."),
    ];
  const { problems, inspections } = state.overview;
  return [
    h1("Health"),
    problems.map((problem) => p({ class: "notice warning" }, problem)),
    renderResource(resources.get("api/health", getHealthVersion()), (health) => [
      renderTotals(health),
      health.unreachable_detectors.length > 0 &&
        p(
          { class: "notice warning" },
          "Out of radio range, and so not in use: ",
          renderIdList(health.unreachable_detectors, 50),
        ),
      inspections.length > 0 &&
        renderSection("To inspect", div({ class: "card-grid" }, inspections.map(renderInspection))),
      renderSection("Regions", renderRegions(health.regions)),
    ]),
  ];
}

function renderTotals({ regions, pending_webhook_count }) {
  const sum = (getCount) => regions.reduce((total, region) => total + getCount(region), 0);
  const busiest = Math.max(...regions.map((region) => region.busiest_link_bytes_per_s));
  const renderTotal = (label, value, isFaulty = value > 0) =>
    div({ class: `card ${isFaulty ? "warning" : ""}` }, strong(value), span(label));
  return div(
    { class: "totals" },
    renderTotal(
      "Regions calibrating",
      sum((region) => region.is_current && region.calibration_fraction < 1),
    ),
    renderTotal("Nodes impaired", state.overview.health.impaired_nodes.length),
    renderTotal(
      "Silent detectors",
      sum((region) => region.silent_detectors.length),
    ),
    renderTotal(
      "Quarantined",
      sum((region) => region.quarantined_detectors.length),
    ),
    renderTotal(
      "Bad clocks",
      sum(
        (region) =>
          region.bad_clock_detectors.length +
          region.nodes.filter((node) => node.has_bad_clock).length,
      ),
    ),
    renderTotal(
      `Busiest link, B/s of ${state.site.link_bytes_per_s}`,
      busiest,
      busiest > BUSY_LINK_FRACTION * state.site.link_bytes_per_s,
    ),
    state.site.has_webhook
      ? renderTotal("Webhooks queued", pending_webhook_count)
      : renderTotal("No webhook configured", "–"),
  );
}

function renderRegions(regions) {
  const getTrouble = (health) =>
    1e4 * !health.is_current +
    1e3 * !health.nodes.every(isHealthy) +
    500 * (state.regions[health.region].verdict !== "clear") +
    health.silent_detectors.length +
    health.quarantined_detectors.length +
    health.bad_clock_detectors.length;
  const renderRow = (health) => {
    const { verdict, reason, evidence_age_s } = state.regions[health.region];
    const impaired = health.nodes.filter((node) => !isHealthy(node));
    return [
      renderRegionLink(health.region),
      [
        renderBadge(VERDICTS[verdict]),
        verdict === "undecided" && div({ class: "muted" }, describeReason(reason)),
      ],
      evidence_age_s == null ? "none" : formatDuration(evidence_age_s),
      span(
        { class: "gauge" },
        progress({ value: health.calibration_fraction }),
        formatPercent(health.calibration_fraction),
      ),
      impaired.length === 0
        ? span({ class: "muted" }, `all ${health.nodes.length} up`)
        : impaired.map((node) => div(`${node.name}: `, renderNodeState(node))),
      ...[health.silent_detectors, health.quarantined_detectors, health.bad_clock_detectors].map(
        (ids) => renderIdList(ids, MAX_ID_COUNT),
      ),
      renderLinkLoad(health.busiest_link_bytes_per_s),
    ];
  };
  const ranked = regions.toSorted((first, second) => getTrouble(second) - getTrouble(first));
  return [
    renderTable(
      [
        "Region",
        "Status",
        "Evidence age",
        "Calibration",
        "Fusion nodes",
        "Silent",
        "Quarantined",
        "Bad clocks",
        "Busiest link",
      ],
      ranked.slice(0, MAX_ROW_COUNT).map(renderRow),
    ),
    ranked.length > MAX_ROW_COUNT &&
      p(
        { class: "muted" },
        `The ${formatInteger(ranked.length - MAX_ROW_COUNT)} healthiest regions are not listed. Click one on the map to see it.`,
      ),
  ];
}
