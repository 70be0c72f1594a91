// Operators' records, and the conflicts between them.

import { html } from "../dom.js";
import { formatTime } from "../format.js";
import { describeRegistration } from "../known-source-draft.js";
import { state } from "../state.js";
import { describeFinding } from "./finding.js";
import {
  DISPOSITION_LABELS,
  getGuardAttributes,
  renderBadge,
  renderOperatorButton,
  renderReplicationMark,
} from "./parts.js";

const { article, div, h3, header, p, span, strong } = html;
const RECORD_VERBS = {
  acknowledgement: "acknowledged",
  note: "noted",
  handover: "handed over",
  acceptance: "accepted it as background",
  inspection_closed: "found",
  login: "created a login",
  outage_acknowledgement: "silenced an outage",
  resume: "resumed a region",
  on_scene: "is on scene",
};
const VOID_LABELS = {
  overruled: "Overruled",
  replaced: "Replaced",
  lapsed: "No longer applies",
  revoked: "Revoked",
};

function describeAction({ kind, subject, disposition, limits, patrol, attachment }) {
  if (patrol) return `${kind === "dispatch" ? "dispatched" : "ended the link of"} ${patrol}`;
  if (attachment) return `attached ${attachment.name}`;
  if (kind === "known_source")
    return `${subject ? "edited" : "registered"} ${describeRegistration(limits)}`;
  if (kind === "revocation")
    return `revoked the ${subject.startsWith("acceptance-") ? "acceptance" : "registration"}`;
  return RECORD_VERBS[kind] ?? `recorded: ${DISPOSITION_LABELS[disposition]}`;
}

/** `voidCause` says why the record does not stand. */
export function renderRecord(record, formatStamp = formatTime, voidCause = null) {
  return div(
    { class: `record ${voidCause ? "void" : ""}` },
    span({ class: "muted" }, formatStamp(record.created_at)),
    div(
      strong(record.operator),
      ` ${describeAction(record)}`,
      record.reported_at && ` (made at ${formatStamp(record.reported_at)}, and sent later)`,
      describeFinding(record) && ` (${describeFinding(record)})`,
      voidCause && span({ class: "void-cause warning" }, ` (${VOID_LABELS[voidCause]})`),
      renderReplicationMark(record.id),
      state.overview.late_record_ids.includes(record.id) &&
        span({ class: "mark warning" }, "After a sign-out or revocation"),
      record.text ? p(record.text) : null,
    ),
  );
}

/** Render every record of an incident or a known source, oldest first. */
export function renderRecords({ records, related_records = [], void_records }, formatStamp) {
  const voidCauses = new Map(Object.entries(void_records));
  return [...records, ...related_records]
    .sort((first, second) => first.created_at - second.created_at)
    .map((record) => renderRecord(record, formatStamp, voidCauses.get(record.id)));
}

/** A colleague's acknowledgement hides a conflict from everyone but the overruled operator. */
export const listConflicts = () =>
  state.overview.conflicts.filter(
    (item) => item.acknowledged_by.length === 0 || item.overruled.operator === state.operator,
  );

export const describeConflict = ({ title, detail }) => `${title}. ${detail}`;

export const renderDismissButton = ({ id }) =>
  renderOperatorButton(
    { "data-action": "acknowledgeConflict", "data-id": id, ...getGuardAttributes(id) },
    "Dismiss",
  );

export function renderConflict(conflict) {
  const label = conflict.is_void ? "Overruled" : "To check";
  return article(
    { class: "card conflict warning", "data-key": conflict.id },
    header(renderBadge({ label, tone: "warning", icon: "inspection" })),
    h3(conflict.title),
    conflict.is_void ? renderRecord(conflict.standing) : p(conflict.detail),
    renderRecord(conflict.overruled, formatTime, conflict.is_void && "overruled"),
    div({ class: "buttons" }, renderDismissButton(conflict)),
  );
}
