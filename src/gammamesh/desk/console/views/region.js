// One region's status and health.

import { listRegionStatuses } from "../attention.js";
import { html } from "../dom.js";
import {
  formatCellShares,
  formatDuration,
  formatEvidenceAge,
  formatPercent,
  formatTime,
} from "../format.js";
import { resources, state } from "../state.js";
import { listUnverified, renderUnverified } from "./background.js";
import {
  getHealthVersion,
  renderDetectorFaults,
  renderIdList,
  renderLinkLoad,
  renderNodeState,
} from "./health.js";
import { renderIncidentCard } from "./incident-card.js";
import {
  describeDecision,
  describeExclusion,
  describeRegion,
  REGION_STATUSES,
  renderBackLink,
  renderBadge,
  renderFacts,
  renderOperatorButton,
  renderResource,
  renderSection,
  renderTable,
} from "./parts.js";

const { article, h3, header, p, span } = html;
const RECENT_DECISION_COUNT = 10;

export function renderRegion(id) {
  const region = state.regions[Number(id)];
  if (!region) return [renderBackLink(), p({ class: "empty" }, `There is no region ${id}.`)];
  const verdict = REGION_STATUSES[listRegionStatuses()[region.index]];
  const incidents = state.incidents.filter((incident) => incident.regions.includes(region.index));
  const unverified = listUnverified().filter((item) => item.region === region.index);
  const health = resources.get(`api/regions/${region.index}/health`, getHealthVersion());
  const after = Math.max(0, region.sequence - RECENT_DECISION_COUNT);
  const decisions = resources.get(
    `api/regions/${region.index}/decisions?after=${after}`,
    region.sequence,
    `decisions:${region.index}`,
  );
  return [
    renderBackLink(),
    article(
      { class: `card ${verdict.tone}` },
      header(
        renderBadge(verdict),
        span(`Region ${region.index}`),
        state.isConnected &&
          span({ class: "muted push" }, formatEvidenceAge(region.evidence_age_s)),
      ),
      h3(state.isConnected ? describeRegion(region) : "No connection to the desk"),
      state.isConnected &&
        renderFacts([
          [
            "Confirmed",
            region.confirmed_age_s == null
              ? "never"
              : `by a majority ${formatDuration(region.confirmed_age_s)} ago`,
          ],
          ["Excluded", describeExclusion(region)],
          ["Cells", formatCellShares(region)],
        ]),
    ),
    incidents.length > 0 && renderSection("Incidents", incidents.map(renderIncidentCard)),
    unverified.length > 0 && renderSection("Unverified", unverified.map(renderUnverified)),
    state.isConnected && renderSection("Health", renderResource(health, renderRegionHealth)),
    renderSection("Recent decisions", renderResource(decisions, renderDecisions)),
  ];
}

function renderRegionHealth(health) {
  const status = resources.get(`api/regions/${health.region}`, getHealthVersion()).value;
  const awaitedNodes = status?.awaited_nodes ?? [];
  const renderNode = (node) => [
    node.name,
    renderNodeState(node),
    state.site.has_exercise_controls &&
      renderOperatorButton(
        { "data-action": "killNode", "data-name": node.name, title: "Exercise" },
        "Kill",
      ),
  ];
  const nodes = renderTable(["Fusion node", "State", ""], health.nodes.map(renderNode));
  const waiting = awaitedNodes.length > 0 && ["Waiting for", renderIdList(awaitedNodes)];
  if (health.age_s === null)
    return [
      nodes,
      p({ class: "notice warning" }, "No leader has reported since this desk started."),
      renderFacts([waiting]),
    ];
  return [
    nodes,
    !health.is_current &&
      p(
        { class: "notice warning" },
        `No leader answers. These figures are from its last report, ${formatDuration(health.age_s)} ago.`,
      ),
    renderFacts([
      waiting,
      ["Scoring fault", health.scoring_fault],
      ["Calibration", formatPercent(health.calibration_fraction)],
      [
        "Background",
        `${health.background_cps.toFixed(0)} cps, rain +${Math.max(0, Math.round(health.rain_fraction * 100))}%`,
      ],
      ["Busiest radio", renderLinkLoad(health.busiest_link_bytes_per_s)],
      ["Silent", renderIdList(health.silent_detectors)],
      ["Quarantined", renderIdList(health.quarantined_detectors)],
      ["Bad clocks", renderIdList(health.bad_clock_detectors)],
      ["Missing neighbors", renderIdList(health.dropped_halo_regions)],
    ]),
    renderDetectorFaults([health]),
  ];
}

function renderDecisions(decisions) {
  const renderDecision = (decision) => [
    formatTime(decision.received_at),
    decision.sequence,
    [html.strong(REGION_STATUSES[decision.verdict].label), `: ${describeDecision(decision)}`],
  ];
  return renderTable(["Received", "No.", "Decision"], decisions.toReversed().map(renderDecision));
}
