// Textures and text that stay legible on every cell class.

const HATCH_SIZE_PX = 12;
const HATCH_PATHS = {
  diagonal: "M0 12L12 0",
  crossed: "M0 12L12 0M0 0L12 12",
  horizontal: "M0 2.5H12M0 8.5H12",
};

export function createHatch(context, color, direction) {
  const tile = new OffscreenCanvas(HATCH_SIZE_PX, HATCH_SIZE_PX).getContext("2d");
  const path = new Path2D(HATCH_PATHS[direction]);
  Object.assign(tile, { strokeStyle: "#0a0e1450", lineWidth: 3 }).stroke(path);
  Object.assign(tile, {
    strokeStyle: color,
    lineWidth: direction === "horizontal" ? 1 : 1.5,
  }).stroke(path);
  return context.createPattern(tile.canvas, "repeat");
}

/** Draw `text` centered on x, with a dark outline. */
export function drawOutlinedText(context, text, x, y, color, font) {
  context.save();
  Object.assign(context, { font, fillStyle: color, textAlign: "center", lineJoin: "round" });
  Object.assign(context, { strokeStyle: "#0a0e14", lineWidth: 3.5 });
  context.strokeText(text, x, y);
  context.fillText(text, x, y);
  context.restore();
}
