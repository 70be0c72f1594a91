// An image of the costly layers, larger than the view, so that a frame of a pan is one copy.

import { Camera } from "./camera.js";

const OVERSCAN_PX = 256;
const SETTLE_MS = 120;

export class Backdrop {
  #canvas = document.createElement("canvas");
  #camera = new Camera();
  #contentKey = null;
  #settleTimer = null;

  constructor(layers, scheduleDraw) {
    this.layers = layers;
    this.scheduleDraw = scheduleDraw;
  }

  /** Repaint at the next frame, because a layer has loaded more data. */
  invalidate() {
    this.#contentKey = null;
    this.scheduleDraw();
  }

  /** A new `contentKey` repaints at once. A moving camera stretches the image until it rests. */
  draw(context, camera, contentKey) {
    clearTimeout(this.#settleTimer);
    const zoomFactor = camera.scale / this.#camera.scale;
    if (contentKey !== this.#contentKey || !this.#coversView(camera) || zoomFactor > 2) {
      this.#paint(camera);
      this.#contentKey = contentKey;
    } else if (zoomFactor !== 1) {
      this.#settleTimer = setTimeout(() => this.invalidate(), SETTLE_MS);
    }
    const snap = (valuePx) => Math.round(valuePx * camera.pixelRatio) / camera.pixelRatio;
    context.imageSmoothingEnabled = false;
    context.drawImage(this.#canvas, ...this.#project(camera).map(snap));
  }

  /** Return the image's [left, top, width, height] in `camera`'s view. */
  #project(camera) {
    const painted = this.#camera;
    const factor = camera.scale / painted.scale;
    return [
      camera.toScreenX(painted.toSiteX(0)),
      camera.toScreenY(painted.toSiteY(0)),
      painted.width * factor,
      painted.height * factor,
    ];
  }

  #coversView(camera) {
    const [left, top, width, height] = this.#project(camera);
    return left <= 0 && top <= 0 && left + width >= camera.width && top + height >= camera.height;
  }

  #paint({ x, y, scale, width, height, pixelRatio }) {
    const camera = Object.assign(this.#camera, {
      x,
      y,
      scale,
      width: width + 2 * OVERSCAN_PX,
      height: height + 2 * OVERSCAN_PX,
    });
    this.#canvas.width = Math.round(camera.width * pixelRatio);
    this.#canvas.height = Math.round(camera.height * pixelRatio);
    const context = this.#canvas.getContext("2d", { alpha: false });
    context.scale(pixelRatio, pixelRatio);
    for (const layer of this.layers) {
      context.save();
      layer.draw(context, camera);
      context.restore();
    }
  }
}
