// Regions and rain. Each verdict has its own texture and symbol, so color is never needed.

import { listRegionStatuses } from "../attention.js";
import { state } from "../state.js";
import { ICON_PATHS } from "../views/parts.js";
import { createHatch } from "./patterns.js";

const RAIN_COLOR = [70, 150, 255];
const RAIN_IMAGE_SIZE_PX = 192;
const MIN_RAIN_FRACTION = 0.04;
const MIN_SYMBOL_SIZE_PX = 26;
const LABEL_WIDTH_PX = 100;

export class RegionLayer {
  #rainImage = new OffscreenCanvas(RAIN_IMAGE_SIZE_PX, RAIN_IMAGE_SIZE_PX);
  #rainKey = "";

  constructor(site, context, siteBounds) {
    this.site = site;
    this.siteBounds = siteBounds;
    const widthsM = site.region_bounds_m.map(([minX, , maxX]) => maxX - minX);
    this.medianWidthM = widthsM.sort((first, second) => first - second)[widthsM.length >> 1];
    const createStyle = (color, fill, icon, lineWidth) => ({
      color,
      fill,
      icon: new Path2D(ICON_PATHS[icon]),
      lineWidth,
    });
    this.styles = {
      clear: createStyle("#4aa87e", "#3fb58010", "clear", 0),
      unknown: createStyle("#8793a3", createHatch(context, "#8793a338", "crossed"), "offline", 0),
      undecided: createStyle(
        "#f2b544",
        createHatch(context, "#f2b54450", "diagonal"),
        "undecided",
        1.5,
      ),
      unwatched: createStyle(
        "#ff7bf0",
        createHatch(context, "#ff7bf0a0", "crossed"),
        "offline",
        3.5,
      ),
      explained: createStyle("#7cc4ff", "#7cc4ff12", "alarm", 2.5),
      alarm: createStyle("#ff5d5d", "#ff4d4d1c", "alarm", 3.5),
    };
  }

  draw(context, camera) {
    const hasRain = state.isConnected && !state.hiddenLayers.has("rain") && this.#updateRainImage();
    const siteRectangle = camera.projectBounds(this.siteBounds);
    if (hasRain && siteRectangle) context.drawImage(this.#rainImage, ...siteRectangle);
    const styleNames = listRegionStatuses();
    for (const [name, style] of Object.entries(this.styles)) {
      for (const region of state.regions) {
        const rectangle =
          styleNames[region.index] === name &&
          camera.projectBounds(this.site.region_bounds_m[region.index]);
        if (rectangle) this.#drawRegion(context, camera, rectangle, style);
      }
    }
  }

  /** Labels appear at one zoom level for all regions but the unusually narrow ones. */
  #hasLabel(camera, widthPx, heightPx) {
    const isRoomy = Math.min(this.medianWidthM * camera.scale, 1.15 * widthPx) >= LABEL_WIDTH_PX;
    return isRoomy && heightPx >= LABEL_WIDTH_PX / 2;
  }

  #drawRegion(context, camera, [left, top, width, height], style) {
    const inset = style.lineWidth / 2;
    context.fillStyle = style.fill;
    context.fillRect(left, top, width, height);
    context.lineWidth = style.lineWidth || 1;
    context.strokeStyle = style.lineWidth ? style.color : "#9db4d030";
    context.strokeRect(left + inset, top + inset, width - 2 * inset, height - 2 * inset);
    const sizePx = Math.min(width, height);
    if (sizePx < MIN_SYMBOL_SIZE_PX || this.#hasLabel(camera, width, height)) return;
    const iconPx = style.lineWidth ? Math.min(20, sizePx / 2.6) : 9;
    drawSymbol(context, style, left + iconPx / 3, top + iconPx / 3, iconPx);
  }

  /** Name each region that is large on screen, in the corner of its visible part. */
  drawLabels(context, camera, layout) {
    Object.assign(context, { font: "600 12px sans-serif", textBaseline: "middle" });
    for (const [index, name] of listRegionStatuses().entries()) {
      const [left, top, width, height] = camera.projectBounds(this.site.region_bounds_m[index]) ?? [
        0, 0, 0, 0,
      ];
      Object.assign(context, { strokeStyle: "#ffffff", lineWidth: 2 });
      if (state.route.view === "region" && Number(state.route.id) === index)
        context.strokeRect(left, top, width, height);
      const [x, y] = [Math.max(left, 0) + 8, Math.max(top, 0) + 8];
      if (
        !this.#hasLabel(camera, width, height) ||
        x + 0.75 * LABEL_WIDTH_PX > left + width ||
        y + 24 > top + height
      )
        continue;
      const rainFraction = state.isConnected ? state.overview.health.rain_fractions[index] : 0;
      const rain =
        rainFraction >= MIN_RAIN_FRACTION ? ` · rain +${Math.round(rainFraction * 100)}%` : "";
      const maxTextWidth = left + width - x - 34;
      // The symbol and the fill also show the status, so a narrow region keeps only its name.
      const texts = [`Region ${index}${name === "unwatched" ? " · unwatched" : rain}`, `Region ${index}`];
      const text = texts.find((item) => context.measureText(item).width <= maxTextWidth) ?? `${index}`;
      const textWidth = context.measureText(text).width;
      context.fillStyle = "#0a0e14e8";
      const box = [x - 2, y - 2, textWidth + 30, 20];
      layout.reserveBox(box);
      context.fillRect(...box);
      drawSymbol(context, this.styles[name], x + 2, y, 16);
      context.fillStyle = this.styles[name].color;
      context.fillText(text, x + 23, y + 9);
    }
    context.textBaseline = "alphabetic";
  }

  /** Paint each region's rise into a small blurred image. Return whether it rains anywhere. */
  #updateRainImage() {
    const fractions = state.overview.health.rain_fractions;
    if (!fractions.some((fraction) => fraction >= MIN_RAIN_FRACTION)) return false;
    if (fractions.join() === this.#rainKey) return true;
    this.#rainKey = fractions.join();
    const [minX, minY, maxX, maxY] = this.siteBounds;
    const sharp = new OffscreenCanvas(RAIN_IMAGE_SIZE_PX, RAIN_IMAGE_SIZE_PX).getContext("2d");
    sharp.scale(RAIN_IMAGE_SIZE_PX / (maxX - minX), RAIN_IMAGE_SIZE_PX / (maxY - minY));
    this.site.region_bounds_m.forEach(([left, bottom, right, top], index) => {
      if (fractions[index] < MIN_RAIN_FRACTION) return;
      sharp.fillStyle = `rgb(${RAIN_COLOR.join(" ")} / ${Math.min(0.35, 0.04 + 0.7 * fractions[index])})`;
      sharp.fillRect(left - minX, maxY - top, right - left, top - bottom);
    });
    const blurred = this.#rainImage.getContext("2d");
    blurred.reset();
    blurred.filter = `blur(${RAIN_IMAGE_SIZE_PX / Math.sqrt(fractions.length) / 4}px)`;
    blurred.drawImage(sharp.canvas, 0, 0);
    return true;
  }
}

function drawSymbol(context, style, x, y, sizePx) {
  context.save();
  context.translate(x, y);
  context.scale(sizePx / 24, sizePx / 24);
  Object.assign(context, {
    strokeStyle: style.color,
    lineWidth: 2.4,
    lineCap: "round",
    lineJoin: "round",
  });
  context.stroke(style.icon);
  context.restore();
}
