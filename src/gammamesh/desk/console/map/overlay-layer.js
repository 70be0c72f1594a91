// Incidents, known sources, unverified areas, inspection items and the scale bar.

import { getDraft } from "../drafts.js";
import { chooseRoundStep, formatInteger } from "../format.js";
import { getKnownSourceDraftKey, parseArea } from "../known-source-draft.js";
import { state } from "../state.js";
import { loadExerciseState } from "../views/exercise.js";
import { describeIncidentStatus } from "../views/parts.js";
import { drawOutlinedText } from "./patterns.js";

const TONE_COLORS = { alarm: "#ff5d5d", warning: "#f2b544", quiet: "#7cc4ff" };
const LABEL_FONT = "600 12px sans-serif";
const MIN_RADIUS_PX = 6;

export function drawOverlays(context, camera) {
  const { known_sources, acceptances, unverified, inspections } = state.overview;
  const draw = (...options) => drawArea(context, camera, ...options);
  for (const { limits } of known_sources) draw(limits, TONE_COLORS.quiet, [6, 4], limits.name);
  for (const item of acceptances) draw(item, TONE_COLORS.quiet, [2, 4], "accepted");
  for (const item of unverified) draw(item, TONE_COLORS.warning, [6, 4], "unverified");
  for (const { suspect_m } of state.regions) {
    if (!suspect_m) continue;
    const [x_m, y_m] = suspect_m;
    draw({ x_m, y_m, radius_m: 13 / camera.scale }, TONE_COLORS.warning, [3, 3], "suspect");
  }
  for (const { x_m, y_m } of inspections) {
    Object.assign(context, { strokeStyle: "#e8eef6", lineWidth: 1.5 });
    context.strokeRect(camera.toScreenX(x_m) - 5, camera.toScreenY(y_m) - 5, 10, 10);
  }
  for (const incident of state.incidents) {
    const color = TONE_COLORS[describeIncidentStatus(incident).tone];
    context.beginPath();
    for (const [, xM, yM] of incident.track)
      context.lineTo(camera.toScreenX(xM), camera.toScreenY(yM));
    Object.assign(context, { strokeStyle: `${color}b0`, lineWidth: 2, lineJoin: "round" });
    context.stroke();
    // The incident's marker would cover a smaller circle.
    if (incident.radius_m * camera.scale >= MIN_RADIUS_PX)
      draw(incident, color, incident.state === "active" ? [] : [5, 4]);
  }
  const draft = getDraft(getKnownSourceDraftKey());
  if (draft.shape) draw(parseArea(draft), "#ffffff", [6, 4]);
  if (state.tool === "remove_source") drawPlantedSources(context, camera);
  drawScaleBar(context, camera);
}

/** Draw a circle, a polygon with its margin, or a route with its half width. */
function drawArea(
  context,
  camera,
  { x_m, y_m, radius_m, polygon_m, route_m },
  color,
  dashes,
  label,
) {
  const pointsM = polygon_m ?? route_m;
  const points = (pointsM ?? [[x_m, y_m]]).map(([xM, yM]) => [
    camera.toScreenX(xM),
    camera.toScreenY(yM),
  ]);
  const radiusPx = Math.max(polygon_m ? 1 : MIN_RADIUS_PX, radius_m * camera.scale);
  context.save();
  context.beginPath();
  Object.assign(context, { fillStyle: `${color}2a`, lineJoin: "round", lineCap: "round" });
  if (pointsM) {
    for (const point of [...points.slice(0, 1), ...points]) context.lineTo(...point);
    if (polygon_m) context.closePath();
    Object.assign(context, { strokeStyle: `${color}40`, lineWidth: 2 * radiusPx });
    context.stroke();
  } else context.arc(...points[0], radiusPx, 0, 2 * Math.PI);
  if (!route_m) context.fill();
  Object.assign(context, { strokeStyle: "#0a0e14b0", lineWidth: 4.5, lineCap: "butt" });
  context.stroke();
  Object.assign(context, { strokeStyle: color, lineWidth: 2 });
  context.setLineDash(dashes);
  context.stroke();
  context.restore();
  if (!label) return;
  const [x, y] = points.reduce((lowest, point) => (point[1] > lowest[1] ? point : lowest));
  drawOutlinedText(context, label, x, y + radiusPx + 15, color, LABEL_FONT);
}

function drawPlantedSources(context, camera) {
  for (const { x_m, y_m, strength_cps } of loadExerciseState().sources) {
    const [x, y] = [camera.toScreenX(x_m), camera.toScreenY(y_m)];
    drawOutlinedText(context, "+", x, y + 10, "#ffffff", "30px sans-serif");
    drawOutlinedText(context, `${strength_cps} cps`, x, y + 26, "#ffffff", LABEL_FONT);
  }
}

function drawScaleBar(context, camera) {
  const lengthM = chooseRoundStep(Math.min(130, camera.width / 5) / camera.scale);
  const [right, y] = [camera.width - 62, camera.height - 18];
  const left = right - lengthM * camera.scale;
  Object.assign(context, { strokeStyle: "#e8eef6", lineWidth: 1.5 });
  context.stroke(new Path2D(`M${left} ${y - 5}V${y}H${right}V${y - 5}`));
  const text = `${lengthM < 1 ? lengthM : formatInteger(lengthM)} m`;
  drawOutlinedText(context, text, (left + right) / 2, y - 7, "#e8eef6", "12px sans-serif");
}
