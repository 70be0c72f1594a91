// The register of known sources and of accepted backgrounds.

import { html } from "../dom.js";
import { formatDateTime, formatDuration } from "../format.js";
import { describeLimits } from "../known-source-draft.js";
import { getUnixTime, state } from "../state.js";
import { renderAcceptance } from "./background.js";
import {
  renderBadge,
  renderLocateButton,
  renderOperatorButton,
  renderReplicationMark,
  renderSection,
} from "./parts.js";
import { renderRecords } from "./records.js";

const { a, article, details, div, h3, header, p, span, summary } = html;

export function renderKnownSources() {
  const { known_sources, acceptances } = state.overview;
  return [
    renderSection(
      "Known sources",
      div(
        { class: "buttons heading" },
        state.isOperator && a({ class: "button", href: "#/register" }, "Register a source"),
        a({ class: "push muted", href: "#/history" }, "Ended ones are in History"),
      ),
      known_sources.map(renderKnownSource),
      known_sources.length === 0 && p({ class: "empty" }, "None is registered."),
    ),
    acceptances.length > 0 &&
      renderSection("Accepted backgrounds", acceptances.map(renderAcceptance)),
  ];
}

export const describeAuthors = ({ id, revision, registered_by, operator }) =>
  revision === id ? registered_by : `${registered_by}, edited by ${operator}`;

export function renderVersions(known) {
  const hasHistory = known.records.slice(1).some((record) => record.limits || record.text);
  return hasHistory && details(summary("All versions"), renderRecords(known));
}

function renderKnownSource(known) {
  const { id, limits, valid_until } = known;
  const [x_m, y_m] = (limits.polygon_m ?? limits.route_m)?.[0] ?? [limits.x_m, limits.y_m];
  return article(
    { class: "card known quiet", "data-key": id },
    header(
      renderBadge({ label: "Known source", tone: "quiet", icon: "quiet" }),
      span({ class: "muted push" }, `ends in ${formatDuration(valid_until - getUnixTime())}`),
    ),
    h3(limits.name),
    p(describeLimits(limits)),
    p(
      { class: "muted" },
      `Registered by ${describeAuthors(known)}. Valid until ${formatDateTime(valid_until)}`,
      renderReplicationMark(...known.records.map((record) => record.id)),
    ),
    known.text ? p(known.text) : null,
    renderVersions(known),
    div(
      { class: "buttons" },
      renderLocateButton({ x_m, y_m }),
      state.isOperator && a({ class: "button", href: `#/edit/${id}` }, "Edit"),
      renderOperatorButton(
        {
          "data-action": "revokeKnownSource",
          "data-id": id,
          "data-name": limits.name,
          "data-guard": id,
        },
        "Revoke",
      ),
    ),
  );
}
