// Slow and blind cells. Grids load one at a time, and only for regions in view.

import { requestJson } from "../api.js";
import { state } from "../state.js";

const MIN_REGION_SIZE_PX = 30;
const CELL_SIZE_PX = 4;
const [BLIND, SLOW] = ["0", "1"];

export class CoverageLayer {
  #grids = new Map();
  #isLoading = false;

  constructor(site, scheduleDraw) {
    this.site = site;
    this.scheduleDraw = scheduleDraw;
  }

  draw(context, camera) {
    if (!state.isConnected || state.hiddenLayers.has("coverage")) return;
    const versions = state.overview.health.coverage_versions;
    const staleRegions = [];
    this.site.region_bounds_m.forEach((bounds, region) => {
      const rectangle = camera.projectBounds(bounds);
      if (!rectangle || !versions[region] || Math.max(rectangle[2], rectangle[3]) < MIN_REGION_SIZE_PX) return;
      const grid = this.#grids.get(region);
      if (grid?.version !== versions[region]) staleRegions.push(region);
      if (!grid?.image) return;
      context.imageSmoothingEnabled = rectangle[2] < grid.image.width;
      context.drawImage(grid.image, ...rectangle);
    });
    if (!this.#isLoading && staleRegions.length > 0) this.#loadGrids(staleRegions.slice(0, 8), versions);
  }

  async #loadGrids(regions, versions) {
    this.#isLoading = true;
    for (const region of regions) {
      const grid = await requestJson(`api/regions/${region}/coverage`).catch(() => null);
      this.#grids.set(region, { version: versions[region], image: grid && paintGrid(grid.rows) });
    }
    this.#isLoading = false;
    this.scheduleDraw();
  }
}

/** Blind cells are solid and slow cells are dotted. Return null if all cells are covered. */
function paintGrid(rows) {
  if (!rows.some((row) => row.includes(BLIND) || row.includes(SLOW))) return null;
  const image = new OffscreenCanvas(rows[0].length * CELL_SIZE_PX, rows.length * CELL_SIZE_PX);
  const context = image.getContext("2d");
  rows.toReversed().forEach((row, rowIndex) => {
    [...row].forEach((cell, column) => {
      const [x, y] = [column * CELL_SIZE_PX, rowIndex * CELL_SIZE_PX];
      if (cell !== BLIND && cell !== SLOW) return;
      context.fillStyle = cell === BLIND ? "#8f74d966" : "#8f74d91c";
      context.fillRect(x, y, CELL_SIZE_PX, CELL_SIZE_PX);
      context.fillStyle = "#b9a3f599";
      if (cell === SLOW) context.fillRect(x + 1, y + 1, 1, 1);
    });
  });
  return image.transferToImageBitmap();
}
