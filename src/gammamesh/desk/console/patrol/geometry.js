// Distances and bearings between a patrol and a source, on the WGS 84 ellipsoid.

const EQUATOR_RADIUS_M = 6_378_137;
const ECCENTRICITY_SQUARED = 0.00669437999;
const RADIANS_PER_DEGREE = Math.PI / 180;

/** Return `[eastM, northM]` from `origin` to `point`. The error is under 0.1% up to 100 km. */
export function computeOffsetM(origin, point) {
  const latitude = ((origin.latitude + point.latitude) / 2) * RADIANS_PER_DEGREE;
  const flattening = 1 - ECCENTRICITY_SQUARED * Math.sin(latitude) ** 2;
  const normalRadiusM = EQUATOR_RADIUS_M / Math.sqrt(flattening);
  const meridianRadiusM = (normalRadiusM * (1 - ECCENTRICITY_SQUARED)) / flattening;
  const eastDeg = ((point.longitude - origin.longitude + 540) % 360) - 180;
  return [
    eastDeg * RADIANS_PER_DEGREE * normalRadiusM * Math.cos(latitude),
    (point.latitude - origin.latitude) * RADIANS_PER_DEGREE * meridianRadiusM,
  ];
}

/** Return the bearing of an offset, clockwise from true north. */
export const computeBearingDeg = ([eastM, northM]) =>
  (Math.atan2(eastM, northM) / RADIANS_PER_DEGREE + 360) % 360;

/** Return the position `distanceM` from `origin` on the line to `target`, but not beyond it. */
export function moveToward(origin, target, distanceM) {
  const fraction = Math.min(1, distanceM / Math.hypot(...computeOffsetM(origin, target)));
  const interpolate = (name) => origin[name] + fraction * (target[name] - origin[name]);
  return { latitude: interpolate("latitude"), longitude: interpolate("longitude") };
}
