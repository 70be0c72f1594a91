// Converts between a known source's limits and the fields of the form that edits them.

import { RequestError } from "./api.js";
import { getDraft, updateDraft } from "./drafts.js";
import { formatCount, formatDateTime, formatDateTimeInput, formatMeters } from "./format.js";
import { getUnixTime, state } from "./state.js";

export const WEEKDAYS = ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"];
export const CLASS_LABELS = {
  medical: "Medical",
  norm: "NORM",
  industrial: "Industrial",
  special: "Special nuclear material",
};
const DEFAULT_RADIUS_M = 50;
const DEFAULT_DURATION_S = 8 * 3600;
const POSITION_FIELDS = ["x_m", "y_m", "polygon_m", "route_m"];
const MIN_POINT_COUNTS = { polygon: 3, route: 2 };

/** Return the key of the form that is open, or null. */
export function getKnownSourceDraftKey() {
  const { view, id } = state.route;
  return ["register", "edit"].includes(view) ? `${view}:${id ?? ""}` : null;
}

export const getShape = (limits) =>
  limits.polygon_m ? "polygon" : limits.route_m ? "route" : "circle";

const formatPoint = (point) => point.map((value) => value.toFixed(1)).join(", ");

export function convertLimitsToDraft(limits) {
  const { schedule } = limits;
  const weekdays = schedule?.weekdays ?? [0, 1, 2, 3, 4];
  return {
    name: limits.name,
    shape: getShape(limits),
    x_m: limits.x_m?.toFixed(1),
    y_m: limits.y_m?.toFixed(1),
    points: (limits.polygon_m ?? limits.route_m ?? []).map(formatPoint).join("\n"),
    radius_m: limits.radius_m ?? DEFAULT_RADIUS_M,
    max_strength_cps: limits.max_strength_cps,
    source_count: limits.source_count ?? 1,
    expiry: formatDateTimeInput(limits.expires_at ?? getUnixTime() + DEFAULT_DURATION_S),
    expires_at: limits.expires_at,
    is_recurring: limits.is_recurring,
    required_class: limits.required_class ?? "",
    has_schedule: Boolean(schedule),
    start: schedule?.start ?? "06:00",
    end: schedule?.end ?? "18:00",
    time_zone: schedule?.time_zone ?? Intl.DateTimeFormat().resolvedOptions().timeZone,
    margin_m: limits.polygon_m ? limits.radius_m : 0,
    ...Object.fromEntries(WEEKDAYS.map((name, index) => [name, weekdays.includes(index)])),
  };
}

/** Return one [x, y] for each non-empty line, or null for a line that is not two numbers. */
function parsePoints(text) {
  const lines = text.split("\n").filter((line) => line.trim());
  return lines.map((line) => {
    const point = line
      .trim()
      .split(/[\s,;]+/)
      .map(parseNumber);
    return point.length === 2 && point.every(Number.isFinite) ? point : null;
  });
}

const parseNumber = (text) => (text === "" ? NaN : Number(text));

/** Return the draft's area, without the points that are not valid yet. */
export function parseArea({ shape, x_m, y_m, points, radius_m, margin_m }) {
  const radius = { radius_m: Number(shape === "polygon" ? margin_m : radius_m) };
  if (shape === "circle") return { x_m: parseNumber(x_m), y_m: parseNumber(y_m), ...radius };
  return { [`${shape}_m`]: parsePoints(points).filter(Boolean), ...radius };
}

/** An unchanged field keeps its exact time: a local time in the repeated autumn hour has two. */
function parseExpiry({ expiry, expires_at }) {
  const isUnchanged = expires_at && formatDateTimeInput(expires_at) === expiry;
  return isUnchanged ? expires_at : new Date(expiry).getTime() / 1000;
}

export function convertDraftToLimits(draft) {
  const { shape, start, end, time_zone } = draft;
  if (shape !== "circle") {
    const points = parsePoints(draft.points);
    if (points.includes(null))
      throw new RequestError(
        `Point ${points.indexOf(null) + 1} must be x and y in meters, such as "120, 85.5".`,
      );
    if (points.length < MIN_POINT_COUNTS[shape])
      throw new RequestError(`A ${shape} needs at least ${MIN_POINT_COUNTS[shape]} points.`);
  }
  const weekdays = [...WEEKDAYS.keys()].filter((index) => draft[WEEKDAYS[index]]);
  if (draft.has_schedule && weekdays.length === 0)
    throw new RequestError("A schedule needs at least one weekday.");
  return {
    name: draft.name,
    ...parseArea(draft),
    max_strength_cps: Number(draft.max_strength_cps),
    source_count: Number(draft.source_count),
    expires_at: parseExpiry(draft),
    is_recurring: Boolean(draft.is_recurring),
    required_class: draft.required_class || null,
    schedule: draft.has_schedule ? { weekdays, start, end, time_zone } : null,
  };
}

/** Return `current` with the fields in which `edited` differs from `base`. An area is one field. */
export function mergeLimits(base, edited, current) {
  const original = convertDraftToLimits(convertLimitsToDraft(base));
  const isChanged = (name) => JSON.stringify(edited[name]) !== JSON.stringify(original[name]);
  const names = Object.keys(edited).filter(isChanged);
  if (POSITION_FIELDS.some(isChanged)) {
    names.push(...POSITION_FIELDS);
    if (getShape(edited) !== getShape(current)) names.push("radius_m");
  }
  return { ...current, ...Object.fromEntries(names.map((name) => [name, edited[name]])) };
}

/** Move the circle of the draft `key` to (xM, yM), or add that point to its polygon or route. */
export function addDraftPoint(key, xM, yM) {
  const { shape, points } = getDraft(key);
  if (shape === "circle") updateDraft(key, { x_m: xM.toFixed(1), y_m: yM.toFixed(1) });
  else updateDraft(key, { points: `${points ?? ""}\n${formatPoint([xM, yM])}`.trim() });
}

export function describeLimits(limits) {
  const { radius_m, max_strength_cps, source_count, schedule } = limits;
  const points = limits.polygon_m ?? limits.route_m ?? [[limits.x_m, limits.y_m]];
  const [lowest, highest] = [Math.min, Math.max].map((select) =>
    formatPoint([0, 1].map((axis) => select(...points.map((point) => point[axis])))),
  );
  const extent = `${points.length} points between (${lowest}) and (${highest})`;
  const areas = {
    circle: `within ${formatMeters(radius_m)} of (${lowest})`,
    polygon: `inside a polygon${radius_m > 0 ? ` or within ${formatMeters(radius_m)} of it` : ""}`,
    route: `within ${formatMeters(radius_m)} of a route`,
  };
  const parts = [
    `${formatCount(source_count, "source")} of up to ${max_strength_cps} cps`,
    areas[getShape(limits)],
    limits.required_class && `class: ${CLASS_LABELS[limits.required_class]}`,
    limits.is_recurring && "recurring",
    schedule &&
      `${schedule.weekdays.map((day) => WEEKDAYS[day]).join(" ")} from ${schedule.start} to ${schedule.end} (${schedule.time_zone})`,
    points.length > 1 && extent,
  ];
  return parts.filter(Boolean).join(", ");
}

export const describeRegistration = (limits) =>
  `${limits.name}: ${describeLimits(limits)}, until ${formatDateTime(limits.expires_at)}`;

export const describeConcurrentEdit = ({ operator, limits }) =>
  `After you began, ${operator} set it to ${describeRegistration(limits)}.`;
