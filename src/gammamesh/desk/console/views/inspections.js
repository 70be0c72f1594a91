// Detectors that someone must go and look at.

import { html } from "../dom.js";
import { formatPosition } from "../format.js";
import { formatAgo, renderFindingForm, renderIcon } from "./parts.js";

const { article, header, p, span, strong } = html;

export function renderInspection(item) {
  return article(
    { class: "card inspection", "data-key": item.id },
    header(
      renderIcon("inspection"),
      strong(item.location_text),
      span({ class: "muted push" }, formatAgo(item.opened_at)),
    ),
    p(item.description),
    p({ class: "muted" }, `Region ${item.region} · ${formatPosition(item)}`),
    renderFindingForm("closeInspection", item, "Close"),
  );
}
