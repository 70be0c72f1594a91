// An incident's plots, as SVG so that they print sharply.

import { html, svg } from "../dom.js";
import { chooseRoundStep, formatInteger, formatMeters, formatTime } from "../format.js";
import { convertSiteTime, state } from "../state.js";

const { circle, g, line, path, rect, text } = svg;
const [WIDTH, HEIGHT] = [400, 130];
const MARGIN = { left: 44, right: 10, top: 8, bottom: 20 };
const SMOOTHING_S = 10;
const ENERGY_TICKS_KEV = [50, 100, 200, 500, 1000, 2000];
const SKETCH_SIZE = 300;

const renderTick = (value, toY) => [
  line({ x1: MARGIN.left, x2: WIDTH - MARGIN.right, y1: toY(value), y2: toY(value) }),
  text(
    { x: MARGIN.left - 6, y: toY(value) + 4, "text-anchor": "end" },
    value.toLocaleString("en", { notation: "compact" }),
  ),
];

/** `series` are `{ points: [[timeS, value or null]], dots }`. `onsetS` starts the shaded part. */
function renderChart(title, series, onsetS, includeZero) {
  const points = series.flatMap((item) => item.points).filter(([, value]) => value != null);
  if (points.length === 0) return html.p({ class: "muted" }, "No readings.");
  const [times, values] = [0, 1].map((axis) => points.map((point) => point[axis]));
  const [firstS, lastS] = [Math.min(onsetS, ...times), Math.max(onsetS + 1, ...times)];
  const [lowest, highest] = [
    includeZero ? Math.min(0, ...values) : Math.min(...values),
    Math.max(...values),
  ];
  const step = chooseRoundStep(Math.max(1, (highest - lowest) / 2));
  const [minValue, maxValue] = [
    Math.floor(lowest / step) * step,
    (Math.floor(highest / step) + 1) * step,
  ];
  const [right, bottom] = [WIDTH - MARGIN.right, HEIGHT - MARGIN.bottom];
  const toX = (timeS) =>
    +(MARGIN.left + ((timeS - firstS) / (lastS - firstS)) * (right - MARGIN.left)).toFixed(1);
  const toY = (value) =>
    +(bottom - ((value - minValue) / (maxValue - minValue)) * (bottom - MARGIN.top)).toFixed(1);
  const ticks = Array.from(
    { length: Math.round((maxValue - minValue) / step) + 1 },
    (_, index) => minValue + index * step,
  );
  const tracePoints = (samples) =>
    samples
      .map(([timeS, value], index) =>
        value == null
          ? ""
          : `${samples[index - 1]?.[1] == null ? "M" : "L"}${toX(timeS)} ${toY(value)}`,
      )
      .join("");
  return svg.svg(
    { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title },
    rect({
      class: "shade",
      x: toX(onsetS),
      y: MARGIN.top,
      width: right - toX(onsetS),
      height: bottom - MARGIN.top,
    }),
    ticks.map((value) => renderTick(value, toY)),
    text({ x: MARGIN.left, y: HEIGHT - 4 }, formatTime(convertSiteTime(firstS))),
    text({ x: right, y: HEIGHT - 4, "text-anchor": "end" }, formatTime(convertSiteTime(lastS))),
    series
      .map((item, index) =>
        g(
          { class: `series-${index}` },
          path({ d: tracePoints(item.points) }),
          item.dots &&
            item.points.map(([timeS, value]) => circle({ cx: toX(timeS), cy: toY(value), r: 2.5 })),
        ),
      )
      .reverse(),
  );
}

export function renderEvidenceChart(incident, history) {
  const points = history
    .filter(({ source }) => source !== null && source.merged_into === null)
    .map(({ time_s, source }) => [time_s, source.statistic]);
  points.unshift([incident.first_s, 0]);
  const title = "Evidence at the onset and at each decision (log likelihood ratio)";
  return html.figure(
    html.figcaption(title),
    renderChart(title, [{ points, dots: true }], incident.first_s, true),
  );
}

/** `around` is "onset" or "change". */
export function renderCountChart(incident, detectors, around) {
  const smooth = ({ first_s, counts }) =>
    counts.map((_, index) => {
      const window = counts
        .slice(Math.max(0, index + 1 - SMOOTHING_S), index + 1)
        .filter((value) => value >= 0);
      const isUsable = window.length >= SMOOTHING_S / 2;
      return [
        first_s + index,
        isUsable ? window.reduce((sum, value) => sum + value) / window.length : null,
      ];
    });
  const { x_m: xM, y_m: yM } = incident;
  const [name, startS] =
    around === "onset" ? ["onset", incident.first_s] : ["last change", incident.changed_s];
  const title = `Counts per second at the nearest detectors (${SMOOTHING_S} s mean; shaded from the ${name})`;
  const onsetS = Math.max(startS, detectors[0].first_s);
  return html.figure(
    html.figcaption(title),
    renderChart(
      title,
      detectors.map((detector) => ({ points: smooth(detector) })),
      onsetS,
      false,
    ),
    html.div(
      { class: "chart-legend" },
      detectors.map(({ detector, x_m, y_m }, index) =>
        html.span(
          { class: `series-${index}` },
          `${detector} · ${formatMeters(Math.hypot(x_m - xM, y_m - yM))}`,
        ),
      ),
    ),
  );
}

/** Counts against energy, on a logarithmic axis. A background is scaled to the first's live time. */
export function renderSpectrumChart(spectra) {
  const [{ live_time_s: liveTimeS, max_energy_kev: maxKev }] = spectra;
  const series = spectra.map(({ counts, live_time_s }) =>
    counts.map((count) => count * (liveTimeS && live_time_s ? liveTimeS / live_time_s : 1)),
  );
  const decadeCount = Math.ceil(Math.log10(Math.max(10, ...series.flat())));
  const [right, bottom] = [WIDTH - MARGIN.right, HEIGHT - MARGIN.bottom];
  const toX = (kev) => +(MARGIN.left + (kev / maxKev) * (right - MARGIN.left)).toFixed(1);
  const toY = (count) =>
    +(bottom - (Math.log10(Math.max(1, count)) / decadeCount) * (bottom - MARGIN.top)).toFixed(1);
  const stepKev = chooseRoundStep(maxKev / 4);
  const buildRange = (length, getValue) => Array.from({ length }, (_, index) => getValue(index));
  const traceCounts = (counts) =>
    counts.map((count, index) => [toX(((index + 0.5) * maxKev) / counts.length), toY(count)]);
  const title = `Counts against keV${liveTimeS ? `, in ${formatInteger(liveTimeS)} s` : ""}`;
  return [
    svg.svg(
      { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title },
      buildRange(decadeCount + 1, (index) => 10 ** index).map((count) => renderTick(count, toY)),
      buildRange(Math.ceil(maxKev / stepKev), (index) => index * stepKev).map((kev) =>
        text({ x: toX(kev), y: HEIGHT - 4, "text-anchor": "middle" }, formatInteger(kev)),
      ),
      series
        .map((counts, index) =>
          path({ class: `series-${index + 1}`, d: `M${traceCounts(counts).join("L")}` }),
        )
        .reverse(),
    ),
    html.div(
      { class: "chart-legend" },
      spectra.map(({ role }, index) => html.span({ class: `series-${index + 1}` }, role)),
      html.div({ class: "muted push" }, title),
    ),
  ];
}

/** The counts above the background, and their fit, in bins of equal width on a logarithmic axis. */
export function renderExcessChart({ edges_kev: edgesKev, counts, fitted_counts, background_counts }) {
  const series = Object.entries({ measured: counts, fitted: fitted_counts }).map(([name, values]) => [
    name,
    values.map((value, index) => Math.max(0, value - background_counts[index])),
  ]);
  const highest = Math.max(2, ...series.flatMap(([, values]) => values));
  const step = chooseRoundStep(highest / 2);
  const tickCount = Math.floor(highest / step) + 2;
  const [right, bottom] = [WIDTH - MARGIN.right, HEIGHT - MARGIN.bottom];
  const getShare = (kev) => Math.log(kev / edgesKev[0]) / Math.log(edgesKev.at(-1) / edgesKev[0]);
  const toX = (kev) => +(MARGIN.left + getShare(kev) * (right - MARGIN.left)).toFixed(1);
  const toY = (count) =>
    +(bottom - (count / step / (tickCount - 1)) * (bottom - MARGIN.top)).toFixed(1);
  const traceSteps = (values) =>
    `M${toX(edgesKev[0])} ${bottom}` +
    values.map((value, index) => `V${toY(value)}H${toX(edgesKev[index + 1])}`).join("");
  const title = "Counts above the background, against keV";
  return [
    svg.svg(
      { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title },
      Array.from({ length: tickCount }, (_, index) => renderTick(index * step, toY)),
      ENERGY_TICKS_KEV.map((kev) =>
        text({ x: toX(kev), y: HEIGHT - 4, "text-anchor": "middle" }, formatInteger(kev)),
      ),
      series.map(([, values], index) =>
        g({ class: `series-${index + 1}` }, path({ d: traceSteps(values) })),
      ),
    ),
    html.div(
      { class: "chart-legend" },
      series.map(([name], index) => html.span({ class: `series-${index + 1}` }, name)),
      html.div({ class: "muted push" }, title),
    ),
  ];
}

/** The circle and track among the named detectors, north up, for the printed report. */
export function renderSketch(incident) {
  const { detector_ids: ids, detector_x_m: xsM, detector_y_m: ysM } = state.site;
  const getDistanceM = (xM, yM) => Math.hypot(xM - incident.x_m, yM - incident.y_m);
  const distancesM = ids.map((_, index) => getDistanceM(xsM[index], ysM[index]));
  const nearest = [...ids.keys()]
    .sort((first, second) => distancesM[first] - distancesM[second])
    .slice(0, 8);
  const extentM =
    1.15 *
    Math.max(
      incident.radius_m,
      distancesM[nearest.at(-1)],
      ...incident.track.map(([, xM, yM]) => getDistanceM(xM, yM)),
    );
  const scale = SKETCH_SIZE / 2 / extentM;
  const project = (xM, yM) => [
    SKETCH_SIZE / 2 + (xM - incident.x_m) * scale,
    SKETCH_SIZE / 2 - (yM - incident.y_m) * scale,
  ];
  const barM = chooseRoundStep(extentM / 1.5);
  return svg.svg(
    {
      class: "chart sketch",
      viewBox: `0 0 ${SKETCH_SIZE} ${SKETCH_SIZE}`,
      role: "img",
      "aria-label": "Sketch of the location",
    },
    nearest.map((index) => {
      const [x, y] = project(xsM[index], ysM[index]);
      return [
        circle({ cx: x, cy: y, r: 2 }),
        extentM < 3 * distancesM[nearest.at(-1)] &&
          text({ x, y: y - 5, "text-anchor": "middle" }, ids[index]),
      ];
    }),
    g(
      { class: "series-0" },
      path({ d: `M${incident.track.map(([, xM, yM]) => project(xM, yM)).join("L")}` }),
      circle({
        class: "radius",
        cx: SKETCH_SIZE / 2,
        cy: SKETCH_SIZE / 2,
        r: incident.radius_m * scale,
      }),
      circle({ cx: SKETCH_SIZE / 2, cy: SKETCH_SIZE / 2, r: 3 }),
    ),
    path({ d: `M10 ${SKETCH_SIZE - 10}h${barM * scale}` }),
    text({ x: 10, y: SKETCH_SIZE - 16 }, `${formatInteger(barM)} m · north is up`),
  );
}
