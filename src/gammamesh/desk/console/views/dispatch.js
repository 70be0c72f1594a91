// An incident's patrols, with the link and QR code of each.

import { html, svg } from "../dom.js";
import { formatDateTime } from "../format.js";
import { getUnixTime, resources, state } from "../state.js";
import {
  getGuardAttributes,
  renderOperatorButton,
  renderResource,
  renderSection,
} from "./parts.js";

const { a, article, button, div, form, h3, header, input, label, p, span } = html;
const LOOPBACK_PATTERN = /^https?:\/\/(127\.[\d.]+|localhost|\[::1\])[:/]/;

/** Return the `dispatch` records whose links have not ended, each with its `isOnScene`. */
export function listPatrols({ records, state: stage }) {
  const hasRecord = (kind, id) => records.some((item) => item.kind === kind && item.dispatch === id);
  return records
    .filter(({ kind, dispatch }) => kind === "dispatch" && !hasRecord("dispatch_end", dispatch))
    .filter(({ created_at }) => getUnixTime() < created_at + state.site.link_lifetime_s)
    .filter(() => stage !== "closed")
    .map((record) => ({ ...record, isOnScene: hasRecord("on_scene", record.dispatch) }));
}

export const describePatrol = ({ patrol, isOnScene }) =>
  `${patrol} ${isOnScene ? "on scene" : "dispatched"}`;

export const suggestCallSign = ({ records }) =>
  `Patrol ${records.filter(({ kind }) => kind === "dispatch").length + 1}`;

/** The first patrol takes one click. Afterwards the same control shows the links. */
export function renderDispatchControl(incident) {
  const id = incident.incident;
  if (!state.isOperator || incident.state === "closed") return null;
  if (listPatrols(incident).length > 0)
    return a({ class: "button", href: `#/dispatch/${id}`, "data-guard": id }, "Patrols");
  const attributes = { "data-action": "dispatch", "data-id": id, ...getGuardAttributes(id) };
  return renderOperatorButton(attributes, "Dispatch");
}

export function renderPatrols(incident) {
  const id = incident.incident;
  const heading = [
    a({ href: `#/incident/${id}`, class: "back" }, `← Incident ${id}`),
    h3(incident.location_text),
  ];
  if (incident.state === "closed")
    return [heading, p({ class: "notice quiet" }, "The incident is closed, so its links expired.")];
  const patrols = listPatrols(incident).toReversed();
  return [
    heading,
    patrols.length > 0 && renderSection("Patrols", patrols.map((item) => renderPatrol(id, item))),
    renderSection("Dispatch a patrol", renderDispatchForm(incident)),
  ];
}

function renderPatrol(id, record) {
  const path = `api/incidents/${id}/dispatches/${record.dispatch}`;
  return article(
    { class: `card dispatch ${record.isOnScene ? "clear" : "quiet"}`, "data-key": record.dispatch },
    header(h3(describePatrol(record)), span({ class: "muted push" }, `by ${record.operator}`)),
    renderResource(resources.get(path), ({ url, qr_code, peer_urls, expires_at }) => [
      renderQrCode(qr_code),
      LOOPBACK_PATTERN.test(url) &&
        p(
          { class: "notice warning" },
          "This link works only on the desk's machine. For phones, give the desk TLS or --public-url.",
        ),
      p(
        { class: "caveat" },
        `It opens only this incident, until that closes or ${formatDateTime(expires_at)}. Whoever has it can report as ${record.patrol}.`,
      ),
      div(
        { class: "buttons" },
        button({ "data-action": "copy", "data-text": url, "data-name": "the link" }, "Copy link"),
        peer_urls.map((text) =>
          button(
            { "data-action": "copy", "data-text": text, "data-name": "the other desk's link" },
            "Other desk's",
          ),
        ),
        a({ class: "button", href: url, target: "_blank", rel: "noreferrer" }, "Open"),
        renderOperatorButton(
          {
            class: "push",
            "data-action": "endDispatch",
            "data-path": path,
            "data-patrol": record.patrol,
            ...getGuardAttributes(record.dispatch),
          },
          "End link",
        ),
      ),
    ]),
  );
}

function renderQrCode(rows) {
  const outline = rows.flatMap((row, y) =>
    [...row.matchAll(/1+/g)].map(({ 0: run, index }) => `M${index} ${y}h${run.length}v1H${index}z`),
  );
  const viewBox = `0 0 ${rows.length} ${rows.length}`;
  return svg.svg(
    { class: "qr-code", viewBox, role: "img", "aria-label": "QR code of the link" },
    svg.path({ d: outline.join("") }),
  );
}

function renderDispatchForm(incident) {
  return form(
    { class: "field-grid", "data-submit": "dispatch", "data-draft": `dispatch:${incident.incident}` },
    input({ type: "hidden", name: "id", value: incident.incident }),
    label(
      { class: "wide" },
      "Call sign",
      input({ name: "patrol", maxlength: 40, placeholder: suggestCallSign(incident) }),
    ),
    label({ class: "wide" }, "Message to the patrol", input({ name: "text" })),
    renderOperatorButton({ class: "wide", ...getGuardAttributes("dispatch") }, "Dispatch"),
  );
}
