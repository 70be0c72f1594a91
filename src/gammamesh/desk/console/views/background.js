// Areas that the counts cannot verify, and backgrounds that operators have accepted.

import { html } from "../dom.js";
import { formatDateTime, formatMeters, formatPosition, formatTime } from "../format.js";
import { convertSiteTime, state } from "../state.js";
import {
  includeUnsentItems,
  renderBadge,
  renderFindingForm,
  renderLocateButton,
  renderOperatorButton,
  renderReplicationMark,
} from "./parts.js";

const { article, div, h3, header, p, span } = html;

export const ACCEPTANCE_STATES = {
  pending: "Waiting for the region",
  accepted: "Accepted background",
  revoking: "Being revoked",
  revoked: "Revoked",
};

export const describeUnverified = ({ cause, since_s }) =>
  `A source that arrived since ${formatTime(convertSiteTime(since_s))} cannot be excluded here. ${state.site.cause_texts[cause]}`.replace(
    /\.?$/,
    ".",
  );

/** An item that waits for its region has no form, so a finding that was typed for it is unsent. */
export function listUnverified() {
  const { unverified } = state.overview;
  const openItems = unverified.filter((item) => !item.acceptance);
  const items = includeUnsentItems("acceptUnverified", openItems);
  return [...items, ...unverified.filter((item) => !items.some(({ id }) => id === item.id))];
}

export function renderUnverified(item) {
  return article(
    { class: "card unverified warning", "data-key": item.id },
    header(
      renderBadge({ label: "Unverified", tone: "warning", icon: "undecided" }),
      span({ class: "muted push" }, `Region ${item.region}`),
    ),
    h3(item.location_text),
    p(`${formatPosition(item)} · within ${formatMeters(item.radius_m)}`),
    p(describeUnverified(item)),
    item.isGone &&
      p(
        { class: "notice warning" },
        "This item has changed, ended or been accepted. Your finding is not saved.",
      ),
    item.acceptance
      ? p({ class: "notice warning" }, "Accepted as background; waiting for the region.")
      : renderFindingForm("acceptUnverified", item, "Accept as background"),
  );
}

export function renderAcceptance(item) {
  const { id, operator, text } = item;
  return article(
    { class: "card acceptance quiet", "data-key": id },
    header(renderBadge({ label: ACCEPTANCE_STATES[item.state], tone: "quiet", icon: "quiet" })),
    h3(item.location_text),
    p(`Within ${formatMeters(item.radius_m)}: ${text}`),
    p(
      { class: "muted" },
      `Accepted by ${operator || "an operator whose record is not here"} on ${formatDateTime(item.created_at)}`,
      renderReplicationMark(id),
    ),
    div(
      { class: "buttons" },
      renderLocateButton(item),
      item.state !== "revoking" &&
        renderOperatorButton(
          {
            "data-action": "revokeAcceptance",
            "data-id": id,
            "data-location": item.location_text,
            "data-guard": id,
          },
          "Revoke",
        ),
    ),
  );
}
