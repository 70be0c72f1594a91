// The mapping between site metres (y up) and CSS pixels (y down), and the gestures that change it.

const CLICK_TOLERANCE_PX = 4;
const KEY_STEP_PX = 80;
const FINE_KEY_STEP_PX = 8;
const PAN_KEYS = { ArrowLeft: [1, 0], ArrowRight: [-1, 0], ArrowUp: [0, 1], ArrowDown: [0, -1] };
const ZOOM_KEYS = { "+": 1.5, "=": 1.5, "-": 1 / 1.5 };

export class Camera {
  x = 0;
  y = 0;
  scale = 1;
  minScale = 0;
  maxScale = Infinity;
  width = 1;
  height = 1;
  /** Device pixels in one of the canvas's CSS pixels, which a large screen zooms. */
  pixelRatio = 1;

  toScreenX = (xM) => (xM - this.x) * this.scale + this.width / 2;
  toScreenY = (yM) => (this.y - yM) * this.scale + this.height / 2;
  toSiteX = (xPx) => this.x + (xPx - this.width / 2) / this.scale;
  toSiteY = (yPx) => this.y - (yPx - this.height / 2) / this.scale;

  /** Return [left, top, width, height] in pixels, or null if `bounds` is out of view. */
  projectBounds([minX, minY, maxX, maxY]) {
    const [left, top] = [this.toScreenX(minX), this.toScreenY(maxY)];
    const [right, bottom] = [this.toScreenX(maxX), this.toScreenY(minY)];
    if (right < 0 || bottom < 0 || left > this.width || top > this.height) return null;
    return [left, top, right - left, bottom - top];
  }

  fitBounds([minX, minY, maxX, maxY], marginPx) {
    this.x = (minX + maxX) / 2;
    this.y = (minY + maxY) / 2;
    const getScale = (sizePx, sizeM) => Math.max(sizePx - 2 * marginPx, sizePx / 2) / sizeM;
    this.scale = Math.min(getScale(this.width, maxX - minX), getScale(this.height, maxY - minY));
  }

  panBy(xPx, yPx) {
    this.x -= xPx / this.scale;
    this.y += yPx / this.scale;
  }

  /** Zoom so that the point under (xPx, yPx) stays there. */
  zoomBy(factor, xPx = this.width / 2, yPx = this.height / 2) {
    const [xM, yM] = [this.toSiteX(xPx), this.toSiteY(yPx)];
    this.scale = Math.min(this.maxScale, Math.max(this.minScale, this.scale * factor));
    this.panBy(xPx - this.toScreenX(xM), yPx - this.toScreenY(yM));
  }
}

/** Drag, pinch, wheel and keys move `camera`. A press that does not move, or Enter, is a click. */
export function attachGestures(canvas, camera, { handleMove, handleFit, handleClick }) {
  const pointers = new Map();
  let travelPx = 0;
  const getOffset = ({ clientX, clientY }) => {
    const { left, top, width } = canvas.getBoundingClientRect();
    return [clientX - left, clientY - top].map((value) => (value * camera.width) / width);
  };
  canvas.addEventListener("pointerdown", (event) => {
    canvas.setPointerCapture(event.pointerId);
    pointers.set(event.pointerId, getOffset(event));
    travelPx = pointers.size > 1 ? Infinity : 0;
  });
  canvas.addEventListener("pointermove", (event) => {
    const { pointerId } = event;
    if (!pointers.has(pointerId)) return;
    const [offsetX, offsetY] = getOffset(event);
    const [x, y] = pointers.get(pointerId);
    const other = [...pointers].find(([id]) => id !== pointerId)?.[1];
    pointers.set(pointerId, [offsetX, offsetY]);
    travelPx += Math.hypot(offsetX - x, offsetY - y);
    if (other) {
      const getSpan = (fromX, fromY) => Math.max(1, Math.hypot(fromX - other[0], fromY - other[1]));
      camera.zoomBy(getSpan(offsetX, offsetY) / getSpan(x, y), ...other);
    } else camera.panBy(offsetX - x, offsetY - y);
    handleMove();
  });
  canvas.addEventListener("pointerup", (event) => {
    if (pointers.delete(event.pointerId) && travelPx < CLICK_TOLERANCE_PX && event.button === 0) {
      const [offsetX, offsetY] = getOffset(event);
      handleClick(camera.toSiteX(offsetX), camera.toSiteY(offsetY));
    }
  });
  canvas.addEventListener("pointercancel", ({ pointerId }) => pointers.delete(pointerId));
  canvas.addEventListener(
    "wheel",
    (event) => {
      event.preventDefault();
      const factor = Math.exp(-event.deltaY * (event.deltaMode ? 0.05 : 0.002));
      camera.zoomBy(factor, ...getOffset(event));
      handleMove();
    },
    { passive: false },
  );
  canvas.addEventListener("keydown", (event) => {
    const { key, shiftKey } = event;
    if (event.ctrlKey || event.altKey || event.metaKey) return;
    if (key in PAN_KEYS) {
      const stepPx = shiftKey ? FINE_KEY_STEP_PX : KEY_STEP_PX;
      camera.panBy(...PAN_KEYS[key].map((sign) => sign * stepPx));
      handleMove();
    } else if (key in ZOOM_KEYS) {
      camera.zoomBy(ZOOM_KEYS[key]);
      handleMove();
    } else if (key === "Home") handleFit();
    else if (key === "Enter" || key === " ") handleClick(camera.x, camera.y);
    else return;
    event.preventDefault();
  });
}
