// The health page: the state of the network itself, with its faults first.

import { listConditions, listRegionStatuses } from "../attention.js";
import { html } from "../dom.js";
import { formatCount, formatDuration, formatInteger, formatPercent } from "../format.js";
import { resources, state } from "../state.js";
import { listInspections, renderInspection } from "./inspections.js";
import {
  describeExclusion,
  describeRegion,
  REGION_STATUSES,
  renderBadge,
  renderFacts,
  renderPeerLink,
  renderRegionLink,
  renderResource,
  renderSection,
  renderTable,
} from "./parts.js";
import { renderRegionCondition } from "./queue.js";

const { div, h1, p, progress, span, strong } = html;
const REFRESH_INTERVAL_S = 3;
const MAX_ROW_COUNT = 250;
const MAX_ID_COUNT = 8;
const BUSY_LINK_FRACTION = 0.9;
const NODE_STATES = {
  leader: "leader",
  follower: "follower",
  catching_up: "catching up",
  no_quorum: "up, without a majority",
  down: "down",
  unknown: "no answer",
};

export const getHealthVersion = () => Math.floor(state.overview.unix_time / REFRESH_INTERVAL_S);
const isHealthy = (node) =>
  ["leader", "follower", "no_quorum"].includes(node.state) &&
  !node.has_bad_clock &&
  !node.has_outdated_plan &&
  !node.missing_archive_count;

export function renderNodeState(node) {
  const parts = [
    NODE_STATES[node.state],
    node.has_bad_clock && "bad clock",
    node.has_outdated_plan && "outdated plan",
    node.missing_archive_count > 0 &&
      `repairing archive, ${formatInteger(node.missing_archive_count)} entries left`,
  ];
  return span({ class: !isHealthy(node) && "warning" }, parts.filter(Boolean).join(", "));
}

export function renderIdList(ids, maxCount = Infinity, tone = "warning") {
  if (ids.length === 0) return span({ class: "muted" }, "none");
  const rest = ids.length > maxCount ? ` and ${formatInteger(ids.length - maxCount)} more` : "";
  return span({ class: tone }, ids.slice(0, maxCount).join(", "), rest);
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
  const inspections = listInspections();
  const resource = state.isConnected ? resources.get("api/health", getHealthVersion()) : {};
  return [
    h1("Health"),
    state.isConnected
      ? renderResource(resource, renderFaults)
      : p({ class: "empty" }, "Unknown while there is no connection to the desk."),
    inspections.length > 0 &&
      renderSection("To inspect", div({ class: "card-grid" }, inspections.map(renderInspection))),
    resource.value && renderSection("Regions", renderRegions(resource.value.regions)),
  ];
}

function renderFaults(health) {
  const reported = health.regions.filter((region) => region.is_current);
  const unreportedCount = health.regions.length - reported.length;
  return [
    state.overview.problems.map((problem) => p({ class: "notice warning" }, problem)),
    renderTotals(health, reported),
    unreportedCount > 0 &&
      p(
        { class: "notice warning" },
        `No leader answers for ${formatCount(unreportedCount, "region")}, whose detectors, clocks and links are unknown.`,
      ),
    listConditions()
      .filter(({ kind }) => kind === "unwatched")
      .map(renderRegionCondition),
    renderEquipment(health.peers, reported),
    health.unreachable_detectors.length > 0 &&
      p(
        { class: "notice warning" },
        "Out of radio range, and so not in use: ",
        renderIdList(health.unreachable_detectors, 50),
      ),
    renderDetectorFaults(reported),
  ];
}

function renderEquipment(peers, regions) {
  const haloGaps = regions.flatMap(({ region, dropped_halo_regions }) =>
    dropped_halo_regions.map((neighbor) => `region ${region} from ${neighbor}`),
  );
  const describePeer = (peer) => [
    renderPeerLink(peer, peer.url),
    peer.is_reachable ? " answers" : span({ class: "warning" }, " does not answer"),
  ];
  return renderFacts([
    ["Impaired nodes", renderIdList(state.overview.health.impaired_nodes, MAX_ROW_COUNT)],
    haloGaps.length > 0 && ["No border readings", renderIdList(haloGaps, MAX_ID_COUNT)],
    ...regions.map(({ region, scoring_fault }) => [`Scoring in region ${region}`, scoring_fault]),
    ...peers.map((peer) => ["Other desk", describePeer(peer)]),
    ["Only on this desk", formatCount(state.overview.unreplicated_record_ids.length, "record")],
  ]);
}

export function renderDetectorFaults(regions) {
  const rows = regions.flatMap(({ region, detector_faults }) =>
    detector_faults.map(({ detector, description }) => [
      detector,
      renderRegionLink(region),
      description,
    ]),
  );
  if (rows.length === 0) return null;
  return renderSection("Detector faults", renderTable(["Detector", "Region", "Fault"], rows));
}

/** A total of the `reported` regions is a lower bound while there are others. */
function renderTotals({ regions, pending_webhook_count }, reported) {
  const sum = (getCount) => reported.reduce((total, region) => total + getCount(region), 0);
  const busiest = Math.max(0, ...reported.map((region) => region.busiest_link_bytes_per_s));
  const renderTotal = (label, value, isFaulty = value > 0) =>
    div({ class: `card ${isFaulty ? "warning" : ""}` }, strong(value), span(label));
  const renderReported = (label, value, isFaulty = value > 0) =>
    reported.length === regions.length
      ? renderTotal(label, value, isFaulty)
      : renderTotal(label, reported.length > 0 ? `≥ ${value}` : "?", true);
  return div(
    { class: "totals" },
    renderReported(
      "Regions calibrating",
      sum((region) => region.calibration_fraction < 1),
    ),
    renderTotal("Nodes impaired", state.overview.health.impaired_nodes.length),
    renderReported(
      "Silent detectors",
      sum((region) => region.silent_detectors.length),
    ),
    renderReported(
      "Quarantined",
      sum((region) => region.quarantined_detectors.length),
    ),
    renderReported(
      "Bad clocks",
      sum(
        (region) =>
          region.bad_clock_detectors.length +
          region.nodes.filter((node) => node.has_bad_clock).length,
      ),
    ),
    renderReported(
      `Busiest radio, B/s of ${state.site.link_bytes_per_s}`,
      busiest,
      busiest > BUSY_LINK_FRACTION * state.site.link_bytes_per_s,
    ),
    state.site.has_webhook
      ? renderTotal("Webhooks queued", pending_webhook_count)
      : renderTotal("No webhook configured", "–"),
  );
}

/** A desk polls only the leader, so it knows nothing of the others until a new one has reported. */
function renderNodes(nodes) {
  const hasLeader = nodes.some((node) => node.state === "leader");
  const unreported = nodes.filter((node) => hasLeader && node.state === "unknown");
  const impaired = nodes.filter((node) => !isHealthy(node) && !unreported.includes(node));
  if (impaired.length + unreported.length === 0)
    return span(
      { class: "muted" },
      `all ${nodes.length} up${nodes[0].state === "no_quorum" ? ", without a majority" : ""}`,
    );
  return [
    impaired.map((node) => div(`${node.name}: `, renderNodeState(node))),
    unreported.length > 0 && div({ class: "muted" }, `${unreported.length} not yet reported`),
  ];
}

/** Rows are in region order. Only a site with too many for one page omits its healthy regions. */
function renderRegions(regions) {
  const statuses = listRegionStatuses();
  const hasFault = (health) =>
    !health.is_current ||
    !health.nodes.every(isHealthy) ||
    statuses[health.region] === "unwatched" ||
    health.silent_detectors.length +
      health.quarantined_detectors.length +
      health.bad_clock_detectors.length >
      0;
  const renderRow = (health) => {
    const region = state.regions[health.region];
    const { verdict, evidence_age_s } = region;
    const showIfCurrent = (cell) => (health.is_current ? cell : span({ class: "muted" }, "unknown"));
    return [
      renderRegionLink(health.region),
      [
        renderBadge(REGION_STATUSES[statuses[health.region]]),
        verdict === "undecided" && div({ class: "muted" }, describeRegion(region)),
      ],
      describeExclusion(region),
      evidence_age_s == null ? "none" : formatDuration(evidence_age_s),
      showIfCurrent(
        span(
          { class: "gauge" },
          progress({ value: health.calibration_fraction }),
          formatPercent(health.calibration_fraction),
        ),
      ),
      renderNodes(health.nodes),
      ...[health.silent_detectors, health.quarantined_detectors, health.bad_clock_detectors].map(
        (ids) => showIfCurrent(renderIdList(ids, MAX_ID_COUNT)),
      ),
      showIfCurrent(renderLinkLoad(health.busiest_link_bytes_per_s)),
    ];
  };
  const listed = regions.length > MAX_ROW_COUNT ? regions.filter(hasFault) : regions;
  return [
    renderTable(
      [
        "Region",
        "Status",
        "Excluded",
        "Evidence age",
        "Calibration",
        "Fusion nodes",
        "Silent",
        "Quarantined",
        "Bad clocks",
        "Busiest radio",
      ],
      listed.map(renderRow),
    ),
    listed.length < regions.length &&
      p(
        { class: "muted" },
        `${formatInteger(regions.length - listed.length)} regions without a fault are not listed. Click one on the map to see it.`,
      ),
  ];
}
