// What surrounds the map: zoom buttons, the legend and the exercise tools.

import { listRegionStatuses } from "../attention.js";
import { html } from "../dom.js";
import { state } from "../state.js";
import { renderExerciseTools } from "./exercise.js";
import { REGION_STATUSES, renderIcon } from "./parts.js";

const { button, div, i, span } = html;
const LAYERS = {
  coverage: [
    ["slow", "Slow"],
    ["blind", "Blind"],
    ["unknown", "Unknown"],
  ],
  rain: [["rain", "Rain"]],
  detectors: [
    ["detector", "Detector"],
    ["silent", "Silent"],
  ],
};

export function renderMapControls() {
  return [
    div(
      { class: "zoom" },
      button({ "data-action": "zoomMap", "data-factor": 1.6, "aria-label": "Zoom in" }, "+"),
      button({ "data-action": "zoomMap", "data-factor": 1 / 1.6, "aria-label": "Zoom out" }, "−"),
      button(
        {
          "data-action": "fitMap",
          "aria-label": "Show the whole site",
          title: "Show the whole site",
        },
        renderIcon("fit"),
      ),
    ),
    renderLegend(),
    state.site.has_exercise_controls && renderExerciseTools(),
    state.site.tile_url && span({ class: "attribution" }, state.site.tile_attribution),
  ];
}

function renderLegend() {
  const names = state.isConnected ? ["alarm", "unwatched", "undecided", "clear"] : ["unknown"];
  const statusesOnMap = new Set(listRegionStatuses());
  return div(
    { class: "legend toolbar" },
    names.map((name) => {
      const { tone, icon, label } = REGION_STATUSES[name];
      return span({ class: statusesOnMap.has(name) ? tone : "offline" }, renderIcon(icon), label);
    }),
    Object.entries(LAYERS).map(([layer, swatches]) =>
      button(
        {
          class: "plain",
          title: "Show or hide",
          "data-action": "toggleLayer",
          "data-layer": layer,
          "aria-pressed": String(!state.hiddenLayers.has(layer)),
        },
        swatches.map(([name, label]) => [i({ class: `swatch ${name}` }), label]),
      ),
    ),
  );
}
