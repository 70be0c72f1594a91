// Slow and blind cells. Grids load one at a time, and only for regions in view.

import { requestJson } from "../api.js";
import { state } from "../state.js";

const MIN_REGION_SIZE_PX = 30;
const CELL_COLOR = [150, 130, 215];
const CELL_OPACITIES = [100, 20, 0]; // Blind, slow, covered.

export class CoverageLayer {
  #grids = new Map();
  #isLoading = false;

  constructor(site, handleLoad) {
    this.site = site;
    this.handleLoad = handleLoad;
  }

  draw(context, camera) {
    if (!state.isConnected || state.hiddenLayers.has("coverage")) return;
    const versions = state.overview.health.coverage_versions;
    const staleRegions = [];
    this.site.region_bounds_m.forEach((bounds, region) => {
      const rectangle = camera.projectBounds(bounds);
      if (
        !rectangle ||
        !versions[region] ||
        Math.max(rectangle[2], rectangle[3]) < MIN_REGION_SIZE_PX
      )
        return;
      const grid = this.#grids.get(region);
      if (grid?.version !== versions[region]) staleRegions.push(region);
      if (!grid?.image) return;
      context.imageSmoothingEnabled = rectangle[2] < 2 * grid.image.width;
      context.drawImage(grid.image, ...rectangle);
    });
    if (!this.#isLoading && staleRegions.length > 0)
      this.#loadGrids(staleRegions.slice(0, 8), versions);
  }

  async #loadGrids(regions, versions) {
    this.#isLoading = true;
    for (const region of regions) {
      const grid = await requestJson(`api/regions/${region}/coverage`).catch(() => null);
      this.#grids.set(region, { version: versions[region], image: grid && paintGrid(grid.rows) });
    }
    this.#isLoading = false;
    this.handleLoad();
  }
}

/** One pixel per cell. Blind cells are lighter than slow ones, so hue is not needed. */
function paintGrid(rows) {
  const image = new OffscreenCanvas(rows[0].length, rows.length);
  const pixels = [...rows.toReversed().join("")].flatMap((cell) => [
    ...CELL_COLOR,
    CELL_OPACITIES[cell],
  ]);
  image
    .getContext("2d")
    .putImageData(new ImageData(Uint8ClampedArray.from(pixels), image.width), 0, 0);
  return image.transferToImageBitmap();
}
