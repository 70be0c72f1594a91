// The background: optional map tiles, and the site's outlines and their names.

import { drawOutlinedText } from "./patterns.js";

const PLACE_FONT = "italic 13px sans-serif";
const MIN_PLACE_WIDTH_PX = 90;
const PLACE_HEIGHT_PX = 16;
const PLACE_SHIFTS_PX = [0, 18, -18, 36, -36, 54, -54];
const BACKGROUND = "#0a0e14";
const TILE_SIZE_PX = 256;
const MAX_TILE_ZOOM = 19;
const MAX_TILE_COUNT = 400;
const OUTLINE_STYLES = {
  water: { fill: "#0b1d33", stroke: "#1d4068" },
  pier: { fill: "#161c26", stroke: "#3a4657" },
  yard: { fill: "#ffffff08", stroke: "#333e4e" },
  downtown: { fill: "#ffffff06", stroke: "#2b3544" },
  other: { fill: "#ffffff08", stroke: "#465365" },
};

export class BaseLayer {
  #tiles = new Map();

  constructor(site, handleLoad) {
    this.site = site;
    this.handleLoad = handleLoad;
  }

  draw(context, camera) {
    context.fillStyle = BACKGROUND;
    context.fillRect(0, 0, camera.width, camera.height);
    if (this.site.tile_url && this.site.mercator_transform) this.#drawTiles(context, camera);
    for (const outline of this.site.outlines) drawOutline(context, camera, outline);
  }

  #drawTiles(context, camera) {
    const screenToMercator = new DOMMatrix(this.site.mercator_transform)
      .translate(camera.toSiteX(0), camera.toSiteY(0))
      .scale(1 / camera.scale, -1 / camera.scale);
    const worldSizePx = 1 / Math.hypot(screenToMercator.a, screenToMercator.b);
    const zoom = Math.max(
      0,
      Math.min(MAX_TILE_ZOOM, Math.round(Math.log2(worldSizePx / TILE_SIZE_PX))),
    );
    const screenToTile = new DOMMatrix().scale(2 ** zoom).multiply(screenToMercator);
    const corners = [0, camera.width].flatMap((x) =>
      [0, camera.height].map((y) => screenToTile.transformPoint({ x, y })),
    );
    const [columns, rows] = ["x", "y"].map((axis) =>
      corners.map((corner) => Math.floor(corner[axis])),
    );
    context.save();
    context.globalAlpha = 0.3;
    const screenTransform = context.getTransform();
    for (let column = Math.min(...columns); column <= Math.max(...columns); column++) {
      for (let row = Math.min(...rows); row <= Math.max(...rows); row++) {
        const image = this.#loadTile(zoom, column, row);
        if (!image.complete || image.naturalWidth === 0) continue;
        context.setTransform(
          screenTransform.multiply(screenToTile.inverse().translate(column, row)),
        );
        context.drawImage(image, 0, 0, 1, 1);
      }
    }
    context.restore();
  }

  #loadTile(zoom, column, row) {
    const url = this.site.tile_url.replace("{z}", zoom).replace("{x}", column).replace("{y}", row);
    if (!this.#tiles.has(url)) {
      if (this.#tiles.size >= MAX_TILE_COUNT) this.#tiles.delete(this.#tiles.keys().next().value);
      this.#tiles.set(url, Object.assign(new Image(), { onload: this.handleLoad, src: url }));
    }
    return this.#tiles.get(url);
  }
}

function drawOutline(context, camera, { kind, is_polygon, paths }) {
  const style = Object.hasOwn(OUTLINE_STYLES, kind) ? OUTLINE_STYLES[kind] : OUTLINE_STYLES.other;
  context.beginPath();
  for (const points of paths) {
    points.forEach(([xM, yM], index) => {
      context[index ? "lineTo" : "moveTo"](camera.toScreenX(xM), camera.toScreenY(yM));
    });
  }
  context.fillStyle = style.fill;
  context.strokeStyle = style.stroke;
  if (is_polygon) context.fill("evenodd");
  context.stroke();
}

/** The outlines' names, above the cells. A polygon is named only while its name fits inside it. */
export class PlaceLayer {
  constructor(site) {
    this.places = site.outlines
      .filter(({ name, paths }) => name && paths.length > 0)
      .map(({ name, is_polygon, paths: [points] }) => {
        const [xsM, ysM] = [0, 1].map((axis) => points.map((point) => point[axis]));
        const [minX, maxX] = [Math.min(...xsM), Math.max(...xsM)];
        const [xM, yM] = is_polygon
          ? [(minX + maxX) / 2, (Math.min(...ysM) + Math.max(...ysM)) / 2]
          : points[points.length >> 1];
        return { name, xM, yM, widthM: is_polygon ? maxX - minX : Infinity };
      });
  }

  /** A name gives way to the labels in `layout`, by a few lines at most. */
  draw(context, camera, layout) {
    context.font = PLACE_FONT;
    for (const place of this.places) {
      const widthPx = (place.widthPx ??= context.measureText(place.name).width);
      const [x, y] = [camera.toScreenX(place.xM), camera.toScreenY(place.yM)];
      const fits = place.widthM * camera.scale > Math.max(MIN_PLACE_WIDTH_PX, widthPx);
      if (!fits || !layout.isInView([x, y, 0, 0])) continue;
      const boxes = PLACE_SHIFTS_PX.map((shift) => [
        x - widthPx / 2,
        y + shift - PLACE_HEIGHT_PX,
        widthPx,
        PLACE_HEIGHT_PX,
      ]);
      const box = boxes.find((item) => layout.isFree(item));
      if (!box) continue;
      layout.reserveBox(box);
      drawOutlinedText(context, place.name, x, box[1] + PLACE_HEIGHT_PX - 3, "#dbe4f0", PLACE_FONT);
    }
  }
}
