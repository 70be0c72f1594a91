// What the patrol sees: the incident, the way to it, and a north-up sketch.

import { html, svg } from "../dom.js";
import {
  chooseRoundStep,
  computeReachM,
  describeStaleMotion,
  formatBearing,
  formatDuration,
  formatInteger,
  formatMeters,
  formatMotion,
  formatPosition,
} from "../format.js";
import { computeBearingDeg, computeOffsetM } from "./geometry.js";

const { a, button, div, h1, p, strong } = html;
const { circle, g, path, text } = svg;
const [WIDTH, HEIGHT] = [350, 250];
const MIN_EXTENT_M = 30;
const ARROW_PATH = "M0 0V-34M-7 -25L0 -34L7 -25";
const MAX_DISTANCE_M = 100_000;
const MAX_FIX_AGE_S = 30;

/** Return the age of a position that may no longer be the phone's, or null for a current one. */
export function getStaleFixAgeS({ measuredTime, error, isSimulated }) {
  const ageS = (Date.now() - measuredTime) / 1000;
  return !isSimulated && (error || ageS > MAX_FIX_AGE_S) ? ageS : null;
}

/** `fix` is `{ coords, measuredTime }` or `{ error }`. `silenceS` is set while no desk answers. */
export function renderSituation(view, fix, silenceS) {
  const isLocated = view.latitude !== null;
  const ageS = view.age_s + (silenceS ?? 0);
  const reachM = computeReachM(view, ageS);
  const isNear = fix.coords && Math.hypot(...computeOffsetM(fix.coords, view)) <= MAX_DISTANCE_M;
  return [
    p(
      { class: "muted" },
      view.is_exercise && html.span({ class: "exercise" }, "EXERCISE · "),
      [view.site_name, `Incident ${view.incident}`, view.patrol].filter(Boolean).join(" · "),
    ),
    h1({ class: view.is_explained ? "quiet" : "alarm" }, view.headline),
    p(`${view.strength_text}.`),
    view.class_text &&
      p(`Class, as advice only: ${view.class_text}; as of ${formatDuration(view.class_age_s + (silenceS ?? 0))} ago.`),
    listWarnings(view, ageS, silenceS).map((warning) => p({ class: "notice warning" }, warning)),
    view.message && p({ class: "notice quiet" }, `From the desk: ${view.message}`),
    renderGuidance(view, fix, ageS),
    view.is_exercise &&
      isLocated &&
      (fix.isSimulated || !isNear) &&
      button(
        { "data-simulate": true },
        fix.isSimulated ? "Simulate 50 m along the bearing" : "Simulate a position 300 m away",
      ),
    isLocated && renderSketch(view, isNear ? fix.coords : null, reachM),
    p(
      { id: "source" },
      `Source, as located ${formatDuration(ageS)} ago: `,
      `${formatPosition(view)}, within ${formatMeters(view.radius_m)} (95%). `,
      view.heading_deg !== null && [
        strong(`${formatMotion(view)}.`),
        ` At that speed it is now within ${formatMeters(reachM)}, the dashed circle.`,
      ],
    ),
    fix.coords &&
      p(
        { class: "muted" },
        `You: ${formatPosition(fix.coords)}, within ${formatMeters(fix.coords.accuracy)}.`,
      ),
    isLocated && a({ class: "button", href: buildMapUrl(view), rel: "noreferrer" }, "Open in a map"),
    view.patrol === null &&
      p({ class: "notice quiet" }, "This link is read-only. To report, ask the desk for your own."),
  ];
}

function listWarnings(view, ageS, silenceS) {
  const evidenceAgeS = view.evidence_age_s === null ? ageS : view.evidence_age_s + (silenceS ?? 0);
  return [
    silenceS !== null &&
      `No connection to a desk. This screen is ${formatDuration(silenceS)} old, and the source may have moved.`,
    view.state === "signal_lost" &&
      `Not seen for ${formatDuration(ageS)}. This is its last known position.`,
    view.state === "active" &&
      !view.is_current &&
      `Not being updated: its region is down, and its last readings are ${formatDuration(evidenceAgeS)} old.`,
    describeStaleMotion(view, ageS),
  ].filter(Boolean);
}

function renderGuidance(view, fix, ageS) {
  const { coords, error } = fix;
  if (view.latitude === null)
    return p({ class: "notice quiet" }, "This site has no map projection, so there is no bearing.");
  if (!coords) return p({ class: "notice warning" }, error ?? "Waiting for your position…");
  const offsetM = computeOffsetM(coords, view);
  const distanceM = Math.hypot(...offsetM);
  if (distanceM > MAX_DISTANCE_M)
    return p({ class: "notice warning" }, `You are over ${MAX_DISTANCE_M / 1000} km away.`);
  const isInside = distanceM <= view.radius_m;
  const way = `${formatInteger(distanceM)} m · ${formatBearing(computeBearingDeg(offsetM))}`;
  const fixAgeS = getStaleFixAgeS(fix);
  const target = view.is_moving ? `where it was ${formatDuration(ageS)} ago` : "its center";
  return div(
    { id: "guidance", class: isInside && "alarm" },
    strong(isInside ? "Inside the circle" : way),
    p({ class: "muted" }, `${isInside ? `${way} to` : "To"} ${target}, from true north`),
    fixAgeS !== null &&
      p({ class: "notice warning" }, `Your position is ${formatDuration(fixAgeS)} old.`),
  );
}

/** Only Apple's devices have no app for `geo:`. */
function buildMapUrl({ latitude, longitude }) {
  const position = `${latitude.toFixed(6)},${longitude.toFixed(6)}`;
  return /iPhone|iPad|Macintosh/.test(navigator.userAgent)
    ? `https://maps.apple.com/?daddr=${position}`
    : `geo:${position}?q=${position}`;
}

/** A label is outside its circle, on the side that the arrow does not point to. */
function getLabelY(radiusPx, headingDeg) {
  const gapPx = Math.min(Math.max(4, radiusPx), HEIGHT / 2 - 20);
  return headingDeg > 90 && headingDeg < 270 ? -gapPx - 5 : gapPx + 15;
}

function renderSketch(view, coords, reachM) {
  const ownM = coords && computeOffsetM(view, coords);
  const [centerXM, centerYM] = (ownM ?? [0, 0]).map((valueM) => valueM / 2);
  const [extentXM, extentYM] = [centerXM, centerYM].map((valueM) =>
    Math.max(MIN_EXTENT_M, Math.abs(valueM) + reachM),
  );
  const scale = Math.min((WIDTH / 2 - 40) / extentXM, (HEIGHT / 2 - 40) / extentYM);
  const project = ([xM, yM]) => [
    +(WIDTH / 2 + (xM - centerXM) * scale).toFixed(1),
    +(HEIGHT / 2 - (yM - centerYM) * scale).toFixed(1),
  ];
  const track = view.track.map(([latitude, longitude]) =>
    project(computeOffsetM(view, { latitude, longitude })),
  );
  const renderPoint = (name, offsetM, radiusM, headingDeg) =>
    g(
      { transform: `translate(${project(offsetM)})` },
      circle({ class: "radius", r: radiusM * scale }),
      circle({ r: 4 }),
      Number.isFinite(headingDeg) &&
        path({ class: "arrow", d: ARROW_PATH, transform: `rotate(${headingDeg})` }),
      text({ y: getLabelY(radiusM * scale, headingDeg), "text-anchor": "middle" }, name),
    );
  const barM = chooseRoundStep(100 / scale);
  return svg.svg(
    {
      class: "chart sketch",
      viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
      role: "img",
      "aria-label": "The circle and your position, north up",
    },
    ownM && path({ class: "bearing", d: `M${project(ownM)}L${project([0, 0])}` }),
    g(
      { class: "series-0" },
      path({ d: `M${track.join("L")}` }),
      reachM > view.radius_m &&
        circle({ class: "reach", transform: `translate(${project([0, 0])})`, r: reachM * scale }),
      renderPoint("Source", [0, 0], view.radius_m, view.heading_deg),
    ),
    ownM && g({ class: "series-1" }, renderPoint("You", ownM, coords.accuracy, coords.heading)),
    path({ d: `M10 ${HEIGHT - 8}h${barM * scale}` }),
    text({ x: 10, y: HEIGHT - 14 }, `${formatInteger(barM)} m`),
    text({ x: WIDTH - 10, y: 20, "text-anchor": "end" }, "N ↑"),
  );
}
