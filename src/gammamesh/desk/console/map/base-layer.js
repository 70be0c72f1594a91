// The background: optional map tiles, and the site's outlines.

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

function drawOutline(context, camera, { kind, name, is_polygon, paths }) {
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
  if (!name || paths.length === 0) return;
  const [xM, yM] = [0, 1].map(
    (axis) => paths[0].reduce((sum, point) => sum + point[axis], 0) / paths[0].length,
  );
  Object.assign(context, {
    fillStyle: "#8494a8",
    font: "italic 12px sans-serif",
    textAlign: "center",
  });
  context.fillText(name, camera.toScreenX(xM), camera.toScreenY(yM));
}
