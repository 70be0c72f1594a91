// Incident circles and tracks, known sources, suspicions, inspection items and the scale bar.

import { chooseRoundStep, formatInteger } from "../format.js";
import { state } from "../state.js";
import { describeIncidentStatus } from "../views/parts.js";

const TONE_COLORS = { alarm: "#ff5d5d", warning: "#f2b544", quiet: "#7cc4ff" };

export function drawOverlays(context, camera) {
  const drawCircle = (xM, yM, radiusPx, color, dashes, label) => {
    const [x, y] = [camera.toScreenX(xM), camera.toScreenY(yM)];
    Object.assign(context, { strokeStyle: color, fillStyle: `${color}2a`, lineWidth: 1.8 });
    context.setLineDash(dashes);
    context.beginPath();
    context.arc(x, y, radiusPx, 0, 2 * Math.PI);
    context.fill();
    context.stroke();
    context.setLineDash([]);
    Object.assign(context, { fillStyle: color, font: "600 12px sans-serif", textAlign: "center" });
    if (label) context.fillText(label, x, y + radiusPx + 15);
  };
  for (const { limits } of state.overview.known_sources) {
    const radiusPx = Math.max(6, limits.radius_m * camera.scale);
    drawCircle(limits.x_m, limits.y_m, radiusPx, TONE_COLORS.quiet, [6, 4], limits.name);
  }
  for (const { suspect_m, verdict } of state.regions) {
    if (suspect_m && verdict === "undecided")
      drawCircle(...suspect_m, 13, TONE_COLORS.warning, [3, 3], "suspect");
  }
  for (const { x_m, y_m } of state.overview.inspections) {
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
    drawCircle(
      incident.x_m,
      incident.y_m,
      incident.radius_m * camera.scale,
      color,
      incident.state === "active" ? [] : [5, 4],
    );
  }
  if (state.pickedPosition)
    drawCircle(state.pickedPosition.x_m, state.pickedPosition.y_m, 7, "#ffffff", []);
  drawScaleBar(context, camera);
}

function drawScaleBar(context, camera) {
  const lengthM = chooseRoundStep(130 / camera.scale);
  const [right, y] = [camera.width - 62, camera.height - 18];
  const left = right - lengthM * camera.scale;
  Object.assign(context, {
    strokeStyle: "#a9b6c6",
    fillStyle: "#a9b6c6",
    lineWidth: 1.5,
    font: "12px sans-serif",
    textAlign: "right",
  });
  context.stroke(new Path2D(`M${left} ${y - 5}V${y}H${right}V${y - 5}`));
  context.fillText(`${lengthM < 1 ? lengthM : formatInteger(lengthM)} m`, right - 5, y - 6);
}
