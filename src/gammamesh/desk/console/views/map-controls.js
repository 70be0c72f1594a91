// What floats above the map: zoom buttons, the legend and the exercise tools.

import { html } from "../dom.js";
import { state } from "../state.js";
import { renderIcon, renderOperatorButton, VERDICTS } from "./parts.js";

const { button, div, i, span } = html;
const LAYERS = {
  coverage: [
    ["slow", "Slow"],
    ["blind", "Blind"],
  ],
  rain: [["rain", "Rain"]],
  detectors: [
    ["detector", "Detector"],
    ["silent", "Silent"],
  ],
};
const TOOLS = {
  plant_source: ["Plant source", "Click the map to plant a source."],
  start_shower: ["Start shower", "Click the map to start a shower."],
  kill_node: ["Kill node", "Click a region to kill its leader."],
};
const STRENGTH_FACTORS = [1, 6, 600];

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
  const verdicts = state.isConnected ? ["alarm", "undecided", "clear"] : ["unknown"];
  return div(
    { class: "legend floating" },
    verdicts.map((verdict) => {
      const { tone, icon, label } = VERDICTS[verdict];
      const isOnMap = state.regions.some((region) => region.verdict === verdict);
      return span({ class: isOnMap ? tone : "offline" }, renderIcon(icon), label);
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

function renderExerciseTools() {
  const targetCps = state.site.target_strength_cps;
  const renderStrength = (strengthCps) =>
    button(
      {
        "data-action": "selectStrength",
        "data-strength": strengthCps,
        "aria-pressed": String(strengthCps === (state.exerciseStrengthCps ?? targetCps)),
      },
      `${+strengthCps.toFixed(1)} cps`,
    );
  return div(
    { class: "exercise-tools floating" },
    span({ class: "exercise-mark" }, "Exercise"),
    Object.entries(TOOLS).map(([tool, [label]]) =>
      renderOperatorButton(
        {
          "data-action": "selectTool",
          "data-tool": tool,
          "aria-pressed": String(state.tool === tool),
        },
        label,
      ),
    ),
    state.tool && span(TOOLS[state.tool][1]),
    state.tool === "plant_source" &&
      STRENGTH_FACTORS.map((factor) => renderStrength(factor * targetCps)),
  );
}
