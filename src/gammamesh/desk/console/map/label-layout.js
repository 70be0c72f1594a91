// The rectangles that one frame's labels occupy, so that a later label can avoid the earlier ones.

export class LabelLayout {
  /** Each is [left, top, width, height] in pixels. */
  boxes = [];

  constructor(camera) {
    this.camera = camera;
  }

  isInView([left, top, width, height]) {
    const { camera } = this;
    return left >= 0 && top >= 0 && left + width <= camera.width && top + height <= camera.height;
  }

  isFree([left, top, width, height]) {
    return this.boxes.every(
      ([x, y, usedWidth, usedHeight]) =>
        left >= x + usedWidth || x >= left + width || top >= y + usedHeight || y >= top + height,
    );
  }

  reserveBox(box) {
    this.boxes.push(box);
  }
}
