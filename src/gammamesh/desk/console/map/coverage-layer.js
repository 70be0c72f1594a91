// Slow and blind cells. Only cells known to be covered are left dark.

import { requestJson } from "../api.js";
import { state } from "../state.js";
import { createHatch } from "./patterns.js";

const MAX_GRID_COUNT = 400;
const BATCH_SIZE = 8;
const RETRY_DELAY_MS = 2000;
/** RGBA of blind, slow and covered cells. Each has a contrast of 3:1 with the next. */
const CELL_COLORS = [
  [203, 196, 232, 255],
  [90, 93, 116, 255],
  [0, 0, 0, 0],
];

export class CoverageLayer {
  #grids = new Map();
  #isLoading = false;

  constructor(site, context, handleLoad) {
    this.site = site;
    this.handleLoad = handleLoad;
    this.unknownFill = createHatch(context, "#7d8898", "horizontal");
  }

  draw(context, camera) {
    if (!state.isConnected || state.hiddenLayers.has("coverage")) return;
    const versions = state.overview.health.coverage_versions;
    const visible = state.regions
      .map((region) => [region, camera.projectBounds(this.site.region_bounds_m[region.index])])
      .filter(([region, rectangle]) => rectangle && !region.is_unwatched);
    const staleRegions = [];
    context.globalCompositeOperation = "screen"; // Keeps tiles and outlines visible.
    for (const [region, rectangle] of visible) {
      const version = versions[region.index];
      const grid = this.#grids.get(region.index);
      const isDetailed = version !== 0 && visible.length <= MAX_GRID_COUNT;
      if (isDetailed && grid?.version !== version) staleRegions.push(region.index);
      if (version !== 0 && !isDetailed) drawMeanColor(context, region, rectangle);
      else if (isDetailed && grid) {
        context.imageSmoothingEnabled = rectangle[2] < grid.image.width;
        context.drawImage(grid.image, ...rectangle);
      } else {
        context.fillStyle = this.unknownFill;
        context.fillRect(...rectangle);
      }
    }
    if (!this.#isLoading && staleRegions.length > 0) this.#loadGrids(staleRegions, versions);
  }

  /** A failed request drops the region's older grid, and is retried after the other regions'. */
  async #loadGrids(regions, versions) {
    this.#isLoading = true;
    let hasFailed = false;
    for (const [index, region] of regions.entries()) {
      const grid = await requestJson(`api/regions/${region}/coverage`).catch(() => null);
      if (grid) this.#grids.set(region, { version: versions[region], image: paintGrid(grid.rows) });
      else this.#grids.delete(region);
      hasFailed ||= !grid;
      if (!grid || index % BATCH_SIZE === 0 || index === regions.length - 1) this.handleLoad();
    }
    setTimeout(
      () => {
        this.#isLoading = false;
        this.handleLoad();
      },
      hasFailed ? RETRY_DELAY_MS : 0,
    );
  }
}

/** With too many regions in view to load their cells, each gets the mean color of its cells. */
function drawMeanColor(context, { blind_fraction, slow_fraction }, rectangle) {
  [blind_fraction, slow_fraction].forEach((fraction, cellClass) => {
    const [red, green, blue] = CELL_COLORS[cellClass];
    context.fillStyle = `rgb(${red} ${green} ${blue} / ${fraction})`;
    context.fillRect(...rectangle);
  });
}

/** One pixel per cell. */
function paintGrid(rows) {
  const image = new OffscreenCanvas(rows[0].length, rows.length);
  const pixels = [...rows.toReversed().join("")].flatMap((cell) => CELL_COLORS[cell]);
  image
    .getContext("2d")
    .putImageData(new ImageData(Uint8ClampedArray.from(pixels), image.width), 0, 0);
  return image.transferToImageBitmap();
}
