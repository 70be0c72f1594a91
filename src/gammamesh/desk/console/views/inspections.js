// Detectors that someone must go and look at.

import { html } from "../dom.js";
import { formatPosition } from "../format.js";
import { state } from "../state.js";
import {
  formatAgo,
  getGuardAttributes,
  includeUnsentItems,
  renderFindingForm,
  renderIcon,
  renderOperatorButton,
} from "./parts.js";
import { renderRecord } from "./records.js";

const { article, header, p, span, strong } = html;

export function listInspections(maxCount = Infinity) {
  const { inspections } = state.overview;
  return includeUnsentItems("closeInspection", inspections, inspections.slice(0, maxCount));
}

export function renderInspection(item) {
  // Enter presses the first button, and must not close the item.
  const attributes = { name: "isNote", value: "true", ...getGuardAttributes(`note:${item.id}`) };
  const noteButton = !item.isGone && renderOperatorButton(attributes, "Add note");
  return article(
    { class: "card inspection", "data-key": item.id },
    header(
      renderIcon("inspection"),
      strong(item.location_text),
      span({ class: "muted push" }, formatAgo(item.opened_at)),
    ),
    p(item.description),
    p({ class: "muted" }, `Region ${item.region} · ${formatPosition(item)}`),
    item.isGone &&
      p({ class: "notice warning" }, "This item has closed. Your finding is not saved yet."),
    item.notes?.map((record) => renderRecord(record)),
    renderFindingForm("closeInspection", item, item.isGone ? "Save" : "Close", noteButton),
  );
}
