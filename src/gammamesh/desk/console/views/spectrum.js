// An incident's isotope class, and the spectrum that it rests on.

import { html } from "../dom.js";
import { formatCount, formatDuration } from "../format.js";
import { convertSiteTime, resources } from "../state.js";
import { renderExcessChart } from "./charts.js";
import { formatAgo, renderResource, renderSection } from "./parts.js";

const { p, strong } = html;
const THREAT_CLASSES = ["industrial", "special"];

/** The class with the age of its spectra, since the source may have been exchanged meanwhile. */
export const describeClass = ({ text, last_s }) => `${text}; as of ${formatAgo(convertSiteTime(last_s))}`;

export function renderClassLine({ identification }) {
  if (!identification) return null;
  const isThreat = THREAT_CLASSES.includes(identification.class);
  return p({ class: isThreat && "prominent", "data-key": "class" }, `Class: ${describeClass(identification)}`);
}

export function renderIdentification({ incident, identification }) {
  if (!identification) return null;
  const { message, last_s, is_final, reason } = identification;
  const path = `api/incidents/${incident}/identification`;
  return renderSection(
    "Isotope class",
    p(strong(describeClass(identification))),
    p(message, !is_final && " The measurement goes on."),
    renderResource(resources.get(path, `${last_s} ${reason} ${is_final}`), renderSpectra),
    p({ class: "caveat" }, "The class is advice. It never silences an alarm."),
  );
}

function renderSpectra(details) {
  if (!details?.spectra.length) return null;
  const { result, spectra } = details;
  const durationS = Math.max(...spectra.map((item) => item.live_time_s));
  const ids = spectra.map((item) => item.detector).join(", ");
  return [
    renderExcessChart(result),
    p(
      { class: "muted" },
      `The sum of ${formatCount(spectra.length, "spectrometer")} over up to ${formatDuration(durationS)}: ${ids}.`,
    ),
  ];
}
