// The demo's exercise tools, and the launcher's report of what they did.

import { html } from "../dom.js";
import { resources, state } from "../state.js";
import { renderOperatorButton } from "./parts.js";

const { button, div, span } = html;
const TOOLS = {
  plant_source: ["Plant source", "Click the map to plant a source."],
  remove_source: ["Remove source", "Click near a planted source, marked +."],
  start_shower: ["Start shower", "Click the map to start a shower."],
  kill_node: ["Kill node", "Click a region to kill its leader."],
};
const STRENGTH_FACTORS = [1, 6, 600];
const SOURCE_KINDS = {
  caesium: "Caesium",
  shielded_caesium: "Shielded caesium",
  patient: "Patient",
  fertilizer: "Fertilizer truck",
  plutonium: "Plutonium",
};
const REFRESH_INTERVAL_S = 0.5;

export function loadExerciseState() {
  const version = Math.floor(state.overview.unix_time / REFRESH_INTERVAL_S);
  return resources.get("api/exercise", version).value ?? { sources: [] };
}

export function renderExerciseTools() {
  const { is_raining, last_event } = loadExerciseState();
  const targetCps = state.site.target_strength_cps;
  const renderTool = (tool) =>
    renderOperatorButton(
      {
        "data-action": "selectTool",
        "data-tool": tool,
        "data-key": tool,
        "aria-pressed": String(state.tool === tool),
      },
      TOOLS[tool][0],
    );
  const renderStrength = (strengthCps) =>
    button(
      {
        "data-action": "selectStrength",
        "data-strength": strengthCps,
        "aria-pressed": String(strengthCps === (state.exerciseStrengthCps ?? targetCps)),
      },
      `${+strengthCps.toFixed(1)} cps`,
    );
  const renderKind = ([kind, text]) =>
    button(
      {
        "data-action": "selectKind",
        "data-kind": kind,
        "aria-pressed": String(kind === state.exerciseKind),
      },
      text,
    );
  return div(
    { class: "exercise-tools toolbar" },
    span({ class: "exercise-mark" }, "Exercise"),
    ["plant_source", "remove_source", "start_shower"].map(renderTool),
    is_raining &&
      renderOperatorButton({ "data-action": "stopShower", "data-key": "stop" }, "Stop shower"),
    renderTool("kill_node"),
    state.tool === "plant_source" &&
      STRENGTH_FACTORS.map((factor) => renderStrength(factor * targetCps)),
    div(
      { class: "status-row", "data-key": "status-row" },
      state.tool === "plant_source" && Object.entries(SOURCE_KINDS).map(renderKind),
      span({ role: "status", "data-key": "status" }, state.tool ? TOOLS[state.tool][1] : last_event),
    ),
  );
}
