// An incident's attached files.

import { html } from "../dom.js";
import { formatSize } from "../format.js";
import { findIncident, resources, state } from "../state.js";
import { describeUpload, unsentFiles } from "../unsent.js";
import { renderSpectrumChart } from "./charts.js";
import { getGuardAttributes, renderDownloadButton, renderResource } from "./parts.js";

const { button, div, figcaption, figure, img, input, label, p, span } = html;

export function renderAttachments({ records }) {
  return records
    .filter((record) => record.attachment)
    .map(({ id, attachment }) =>
      figure(
        { class: "attachment", "data-key": id },
        figcaption(
          { class: "buttons" },
          span(attachment.name),
          span({ class: "muted push size" }, formatSize(attachment.size)),
          renderDownloadButton("Download", `api/attachments/${attachment.sha256}`, attachment.name),
        ),
        attachment.image_type ? renderImage(attachment) : renderSpectra(attachment),
      ),
    );
}

/** Each update builds the element anew. A lazy one loads nothing unless it enters the page. */
function renderImage({ sha256, name }) {
  const { value: url, error } = resources.get(`api/attachments/${sha256}`);
  return url ? img({ loading: "lazy", src: url, alt: name }) : span({ class: "muted" }, error ?? "Loading…");
}

function renderSpectra({ sha256 }) {
  return renderResource(resources.get(`api/attachments/${sha256}/spectra`), ({ spectra, error, class_text }) => [
    error && p({ class: "notice warning" }, `It cannot be plotted. ${error}.`),
    spectra.length > 0 && renderSpectrumChart(spectra),
    class_text && p(class_text),
  ]);
}

export function renderUnsentFiles(incident) {
  const renderButton = (action, { key }, text) =>
    button({ "data-action": action, "data-upload": key, ...getGuardAttributes(action + key) }, text);
  return [...unsentFiles]
    .filter((upload) => findIncident(upload.incident, [incident]))
    .map((upload) =>
      div(
        { class: `notice unsent ${upload.error ? "warning" : "quiet"}`, "data-key": upload.key },
        describeUpload(upload),
        upload.error &&
          div(
            { class: "buttons" },
            renderButton("resendFile", upload, "Send again"),
            renderButton("discardFile", upload, "Discard"),
          ),
      ),
    );
}

export function renderFileButtons({ incident: id }) {
  const limit = formatSize(state.site.max_attachment_size);
  return div(
    { class: "buttons" },
    state.isOperator &&
      label(
        { class: "button", title: `A spectrum or photo, of up to ${limit}` },
        "Attach a file",
        input({ type: "file", multiple: true, "data-change": "attach", "data-id": id }),
      ),
    button(
      {
        "data-action": "downloadPackage",
        "data-id": id,
        title: "A zip file for a reachback team, with an N42 file",
        ...getGuardAttributes(id),
      },
      "Evidence package",
    ),
  );
}
