// Regions and rain. Each verdict has its own texture and symbol, so color is never needed.

import { state } from "../state.js";
import { ICON_PATHS } from "../views/parts.js";

const RAIN_COLOR = [70, 150, 255];
const RAIN_IMAGE_SIZE_PX = 192;
const MIN_RAIN_FRACTION = 0.04;

export class RegionLayer {
  #rainImage = new OffscreenCanvas(RAIN_IMAGE_SIZE_PX, RAIN_IMAGE_SIZE_PX);
  #rainKey = "";

  constructor(site, context, siteBounds) {
    this.site = site;
    this.siteBounds = siteBounds;
    const createStyle = (color, fill, icon, lineWidth) => ({ color, fill, icon: new Path2D(ICON_PATHS[icon]), lineWidth });
    this.styles = {
      clear: createStyle("#4fb887a0", "#3fb58010", "clear", 0),
      unknown: createStyle("#8793a3", createHatch(context, "#8793a338", true), "offline", 0),
      undecided: createStyle("#f2b544", createHatch(context, "#f2b54448", false), "undecided", 1.5),
      alarm: createStyle("#ff5d5d", "#ff4d4d1c", "alarm", 3.5),
    };
  }

  draw(context, camera) {
    const hasRain = state.isConnected && !state.hiddenLayers.has("rain") && this.#updateRainImage();
    const siteRectangle = camera.projectBounds(this.siteBounds);
    if (hasRain && siteRectangle) context.drawImage(this.#rainImage, ...siteRectangle);
    for (const [verdict, style] of Object.entries(this.styles)) {
      for (const region of state.regions) {
        const rectangle = region.verdict === verdict && camera.projectBounds(this.site.region_bounds_m[region.index]);
        if (rectangle) this.#drawRegion(context, region, rectangle, style, hasRain);
      }
    }
    const selected = state.route.view === "region" && this.site.region_bounds_m[state.route.id];
    const rectangle = selected && camera.projectBounds(selected);
    Object.assign(context, { strokeStyle: "#ffffff", lineWidth: 2 });
    if (rectangle) context.strokeRect(...rectangle);
  }

  #drawRegion(context, region, [left, top, width, height], style, hasRain) {
    const inset = style.lineWidth / 2;
    context.fillStyle = style.fill;
    context.fillRect(left, top, width, height);
    context.lineWidth = style.lineWidth || 1;
    context.strokeStyle = style.lineWidth ? style.color : "#2c3846";
    context.strokeRect(left + inset, top + inset, width - 2 * inset, height - 2 * inset);
    const sizePx = Math.min(width, height);
    if (sizePx < 26) return;
    const iconPx = sizePx < 130 && !style.lineWidth ? 9 : Math.min(20, sizePx / 2.6);
    const [x, y] = [Math.max(left, 0) + iconPx / 3, Math.max(top, 0) + iconPx / 3];
    if (x + iconPx > left + width || y + iconPx > top + height) return;
    context.save();
    context.translate(x, y);
    context.scale(iconPx / 24, iconPx / 24);
    Object.assign(context, { strokeStyle: style.color, lineWidth: 2.4, lineCap: "round", lineJoin: "round" });
    context.stroke(style.icon);
    context.restore();
    if (sizePx < 130) return;
    const rainFraction = state.overview.health.rain_fractions[region.index];
    const rain = hasRain && rainFraction >= MIN_RAIN_FRACTION ? ` · rain +${Math.round(rainFraction * 100)}%` : "";
    Object.assign(context, { fillStyle: style.color, font: "600 12px sans-serif", textBaseline: "middle" });
    context.fillText(`Region ${region.index}${rain}`, x + iconPx + 6, y + iconPx / 2 + 1, left + width - x - iconPx - 10);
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
      sharp.fillStyle = `rgb(${RAIN_COLOR.join(" ")} / ${Math.min(0.5, 0.08 + fractions[index])})`;
      sharp.fillRect(left - minX, maxY - top, right - left, top - bottom);
    });
    const blurred = this.#rainImage.getContext("2d");
    blurred.reset();
    blurred.filter = `blur(${RAIN_IMAGE_SIZE_PX / Math.sqrt(fractions.length) / 4}px)`;
    blurred.drawImage(sharp.canvas, 0, 0);
    return true;
  }
}

function createHatch(context, color, isCrossed) {
  const sizePx = 10;
  const tile = new OffscreenCanvas(sizePx, sizePx).getContext("2d");
  tile.strokeStyle = color;
  tile.lineWidth = 1.5;
  tile.stroke(new Path2D(`M0 ${sizePx}L${sizePx} 0${isCrossed ? `M0 0L${sizePx} ${sizePx}` : ""}`));
  return context.createPattern(tile.canvas, "repeat");
}
