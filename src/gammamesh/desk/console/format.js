// Text forms of numbers and times.

const timeFormat = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const dayFormat = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short" });
const dateTimeFormat = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "long" });
const strengthFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });
const COMPASS_POINTS = ["N", "NE", "E", "SE", "S", "SW", "W", "NW"];

/** Return the time of day, with its date unless that is today. */
export function formatTime(unixTime) {
  const date = new Date(unixTime * 1000);
  const isToday = date.toDateString() === new Date().toDateString();
  return `${isToday ? "" : `${dayFormat.format(date)} `}${timeFormat.format(date)}`;
}

export const formatDateTime = (unixTime) => dateTimeFormat.format(unixTime * 1000);

/** Return local time as the value of a datetime-local input. */
export function formatDateTimeInput(unixTime) {
  const offsetS = 60 * new Date(unixTime * 1000).getTimezoneOffset();
  return new Date((unixTime - offsetS) * 1000).toISOString().slice(0, 16);
}

export const formatInteger = (value) => Math.round(value).toLocaleString("en");
export const formatCps = (value) => strengthFormat.format(value);
export const formatMeters = (value) => `${value < 10 ? +value.toFixed(1) : formatInteger(value)} m`;
export const formatCount = (count, noun) =>
  `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;

/** Rounds down, so that 100% is never shown for less. */
export const formatPercent = (fraction) => `${Math.floor(fraction * 100 + 1e-6)}%`;

/** The shares add up to 100%, and rounding overstates no coverage. */
export function formatCellShares({ covered_fraction, blind_fraction }) {
  const covered = Math.floor(covered_fraction * 100 + 1e-6);
  const blind = Math.ceil(blind_fraction * 100 - 1e-6);
  return `${covered}% covered, ${Math.max(0, 100 - covered - blind)}% slow, ${blind}% blind`;
}

export function formatDuration(durationS) {
  const seconds = Math.max(0, Math.round(durationS));
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  if (seconds < 172_800) return `${Math.floor(seconds / 3600)} h`;
  return `${Math.floor(seconds / 86_400)} days`;
}

export function formatEvidenceAge(ageS) {
  return ageS == null ? "no evidence yet" : `evidence ${formatDuration(ageS)} old`;
}

export function formatPosition({ latitude, longitude, x_m, y_m }) {
  if (latitude != null) return `${latitude.toFixed(5)}, ${longitude.toFixed(5)}`;
  return `x ${x_m.toFixed(1)} m, y ${y_m.toFixed(1)} m`;
}

export function formatStrength({ strength_cps, strength_low_cps, strength_high_cps, saturated }) {
  if (saturated) return `at least ${formatCps(strength_cps)} cps`;
  const interval = `${formatCps(strength_low_cps)} to ${formatCps(strength_high_cps)}`;
  return `${formatCps(strength_cps)} cps (${interval})`;
}

export function formatBearing(bearingDeg) {
  const point = COMPASS_POINTS[Math.round(bearingDeg / 45) % COMPASS_POINTS.length];
  return `${String(Math.round(bearingDeg) % 360).padStart(3, "0")}° ${point}`;
}

export const formatMotion = ({ heading_deg, speed_m_s }) =>
  `Heading ${formatBearing(heading_deg)} at ${speed_m_s.toFixed(1)} m/s`;

export const formatSize = (size) =>
  size < 1e6 ? `${Math.ceil(size / 1e3)} kB` : `${+(size / 1e6).toFixed(1)} MB`;

/** Return the largest of 1, 2 or 5 times a power of ten that does not exceed `limit`. */
export function chooseRoundStep(limit) {
  const power = 10 ** Math.floor(Math.log10(limit));
  return power * [5, 2, 1].find((factor) => factor * power <= limit * 1.000001);
}

/** A region renews a moving source's estimate every few seconds while it sees that source. */
const MAX_MOVING_AGE_S = 15;

/** Return how far from its estimate of `ageS` ago a source is, if it has kept its speed. */
export const computeReachM = ({ radius_m, speed_m_s }, ageS) => radius_m + speed_m_s * ageS;

/** Return a warning if the estimate of a moving source is too old to be its position, or null. */
export function describeStaleMotion(source, ageS) {
  if (!source.is_moving || source.state !== "active" || ageS <= MAX_MOVING_AGE_S) return null;
  const distance =
    source.speed_m_s > 0 ? `${formatMeters(computeReachM(source, ageS))} away` : "elsewhere";
  return `No new position for ${formatDuration(ageS)}. It was moving, and may now be ${distance}.`;
}
