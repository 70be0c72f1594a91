// Detectors: dots, crosses for the silent ones, and ids once there is room.

import { state } from "../state.js";
import { drawOutlinedText } from "./patterns.js";

const MIN_SPACING_PX = 2.5;
const LABEL_SPACING_PX = 70;

export class DetectorLayer {
  #dotsImage = document.createElement("canvas");
  #dotsKey = null;

  constructor(site, spacingM) {
    this.site = site;
    this.spacingM = spacingM;
    this.indexes = new Map(site.detector_ids.map((id, index) => [id, index]));
  }

  draw(context, camera) {
    if (state.hiddenLayers.has("detectors")) return;
    const spacingPx = this.spacingM * camera.scale;
    // Denser dots would merge into a uniform gray.
    if (spacingPx >= MIN_SPACING_PX) this.#copyDots(context, camera, spacingPx);
    const armPx = Math.min(5, Math.max(1.5, spacingPx / 8));
    context.beginPath();
    for (const id of state.overview.health.silent_detectors) {
      const index = this.indexes.get(id);
      const x = camera.toScreenX(this.site.detector_x_m[index]);
      const y = camera.toScreenY(this.site.detector_y_m[index]);
      for (const sign of [-1, 1]) {
        context.moveTo(x - armPx, y - sign * armPx);
        context.lineTo(x + armPx, y + sign * armPx);
      }
    }
    Object.assign(context, { strokeStyle: "#f2b544", lineWidth: armPx > 3 ? 1.8 : 1 });
    context.stroke();
  }

  /** Each new verdict repaints the layers, but only the camera moves the 50,000 dots. */
  #copyDots(context, camera, spacingPx) {
    const { x, y, scale, width, height } = camera;
    const image = this.#dotsImage;
    const transform = context.getTransform();
    const key = [x, y, scale, width, height, transform.a].join();
    if (key !== this.#dotsKey) {
      this.#dotsKey = key;
      Object.assign(image, { width: context.canvas.width, height: context.canvas.height });
      image.getContext("2d").setTransform(transform);
      this.#drawDots(image.getContext("2d"), camera, spacingPx);
    }
    context.resetTransform();
    context.drawImage(image, 0, 0);
    context.setTransform(transform);
  }

  #drawDots(context, camera, spacingPx) {
    const { detector_ids: ids, detector_x_m: xsM, detector_y_m: ysM } = this.site;
    const sizePx = Math.round(Math.min(4, Math.max(1, 0.5 + spacingPx / 14)));
    const [originX, originY, scale] = [camera.toScreenX(0), camera.toScreenY(0), camera.scale];
    Object.assign(context, {
      fillStyle: spacingPx > 30 ? "#c3cfdf" : "#93a3b8",
      font: "11px sans-serif",
      textAlign: "center",
    });
    const labelBoxes = [];
    for (let index = 0; index < ids.length; index++) {
      // Whole pixels avoid antialiasing, which dominates the cost of so many small shapes.
      const x = Math.round(originX + xsM[index] * scale - sizePx / 2);
      const y = Math.round(originY - ysM[index] * scale - sizePx / 2);
      if (x < 0 || y < 0 || x > camera.width || y > camera.height) continue;
      context.fillRect(x, y, sizePx, sizePx);
      if (spacingPx > LABEL_SPACING_PX) drawLabel(context, ids[index], x, y, labelBoxes);
    }
  }
}

/** Draw `text` below (x, y), unless it would overlap one of `boxes`. */
function drawLabel(context, text, x, y, boxes) {
  const halfWidth = context.measureText(text).width / 2 + 3;
  const overlaps = (box) =>
    Math.abs(box.y - y) < 13 && Math.abs(box.x - x) < box.halfWidth + halfWidth;
  if (boxes.some(overlaps)) return;
  boxes.push({ x, y, halfWidth });
  drawOutlinedText(context, text, x + 2, y + 16, "#c3cfdf", context.font);
}
