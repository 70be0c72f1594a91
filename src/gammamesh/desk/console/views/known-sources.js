// The register of known sources and of accepted backgrounds.

import { html } from "../dom.js";
import { formatCount, formatDateTime, formatDuration, formatMeters } from "../format.js";
import { getShape, WEEKDAYS } from "../known-source-draft.js";
import { getUnixTime, state } from "../state.js";
import { renderAcceptance } from "./background.js";
import {
  renderBadge,
  renderLocateButton,
  renderOperatorButton,
  renderReplicationMark,
  renderSection,
} from "./parts.js";

const { a, article, div, h3, header, p, span } = html;

export function describeLimits(limits) {
  const { radius_m, max_strength_cps, source_count, schedule } = limits;
  const areas = {
    circle: `within ${formatMeters(radius_m)}`,
    polygon: `inside a polygon${radius_m > 0 ? ` or within ${formatMeters(radius_m)} of it` : ""}`,
    route: `within ${formatMeters(radius_m)} of a route`,
  };
  const parts = [
    `${formatCount(source_count, "source")} of up to ${max_strength_cps} cps`,
    areas[getShape(limits)],
    limits.is_recurring && "recurring",
    schedule &&
      `${schedule.weekdays.map((day) => WEEKDAYS[day]).join(" ")} from ${schedule.start} to ${schedule.end} (${schedule.time_zone})`,
  ];
  return parts.filter(Boolean).join(", ");
}

export function renderKnownSources() {
  const { known_sources, acceptances } = state.overview;
  return [
    renderSection(
      "Known sources",
      div(
        { class: "buttons heading" },
        a({ class: "button", href: "#/register" }, "Register a source"),
        a({ class: "push muted", href: "#/history" }, "Ended ones are in History"),
      ),
      known_sources.map(renderKnownSource),
      known_sources.length === 0 && p({ class: "empty" }, "None is registered."),
    ),
    acceptances.length > 0 &&
      renderSection("Accepted backgrounds", acceptances.map(renderAcceptance)),
  ];
}

function renderKnownSource({ id, limits, operator, valid_until }) {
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
      `Registered by ${operator} until ${formatDateTime(valid_until)}`,
      renderReplicationMark(id),
    ),
    div(
      { class: "buttons" },
      renderLocateButton({ x_m, y_m }),
      a({ class: "button", href: `#/edit/${id}` }, "Edit"),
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
