// The console's state, and the loop that keeps it current.

import { requestJson, RequestError, resolvePeerUrl, ResourceCache } from "./api.js";
import { REACTION_TIME_MS } from "./guard.js";
import { reloadPage } from "./unload.js";

const CONNECTION_TIMEOUT_MS = 4000;
const CONFIRMATION_LIFETIME_S = 10;
const MIN_POLL_INTERVAL_MS = 100;
const PROBE_INTERVAL_MS = 2000;
const REFUSED_POLL_INTERVAL_MS = 2000;
const REGION_FIELDS = [
  "verdict",
  "reason",
  "sequence",
  "evidence_age_s",
  "confirmed_age_s",
  "covered_fraction",
  "slow_fraction",
  "blind_fraction",
  "suspect_m",
  "cause",
  "excluded_strength_cps",
  "is_unwatched",
  "is_complete",
  "is_lagging",
];
/** The fields of an incident that operators' records and time can change without a decision. */
const RESPONSE_FIELDS = [
  "revision",
  "attention",
  "needs_attention",
  "attention_at",
  "headline",
  "changes",
  "known_source",
  "violation",
  "acknowledged_by",
  "escalated",
  "disposition",
  "disposition_by",
  "acceptance",
  "records",
  "related_records",
  "void_records",
];

/** A card costs 0.3 ms in each update, so a port's 700 would delay it (journal/desk-at-scale.md). */
export const INCIDENT_PAGE_SIZE = 30;

export const state = {
  site: null,
  overview: null,
  regions: [],
  incidents: [],
  /** The queue lists so many of `incidents`, and the map labels so many. */
  listedIncidentCount: INCIDENT_PAGE_SIZE,
  conditions: [],
  isOperator: false,
  hasPersonalLogin: false,
  operator: null,
  needsLogin: false,
  /** null, "sending", "unconfirmed" or "done". */
  signOutStage: null,
  isConnected: false,
  /** The desk refuses the session, so the page shows none of its data. */
  isRefused: false,
  isDisconnectionSilenced: false,
  /** By URL, whether each other desk has answered this browser since the connection was lost. */
  peerAnswers: new Map(),
  updateTime: 0,
  route: { view: "map", id: undefined },
  tool: null,
  exerciseStrengthCps: null,
  exerciseKind: "caesium",
  hiddenLayers: new Set(),
};

/** What was on screen during the last reaction time, oldest first: `{ time, incidents }`. */
const screens = [];

export const changes = new EventTarget();
export const notifyChange = () => changes.dispatchEvent(new Event("change"));
export const resources = new ResourceCache(notifyChange);

/** Seconds since the last overview. Date.now, unlike performance.now, counts a suspension. */
export const getOverviewAgeS = () => Math.abs(Date.now() - state.updateTime) / 1000;
export const getUnixTime = () => state.overview.unix_time + getOverviewAgeS();

/** Convert site time, which need not be Unix time in a demo or replay, as `SiteClock` does. */
export function convertSiteTime(timeS, clock = state.site.clock) {
  const { speed, site_origin_s, unix_origin_s, previous } = clock;
  return Math.round(
    previous && timeS < site_origin_s
      ? Math.min(convertSiteTime(timeS, previous), unix_origin_s)
      : unix_origin_s + (timeS - site_origin_s) / speed,
  );
}

export const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

/**
 * Poll until a sign-out. The desk answers on a change or after 1 s. A desk with an empty disk refuses a
 * login until it has copied it, so `handleRefusal` gets that error, and null once it has ended.
 * `loadSession` runs before an overview that may come with another name or role.
 */
export async function followOverview(handleRefusal, loadSession) {
  while (state.signOutStage === null) {
    let pause = document.hidden && state.isConnected ? null : sleep(MIN_POLL_INTERVAL_MS);
    const { revision = -1, version = -1 } = state.isConnected ? state.overview : {};
    try {
      if (!state.isConnected && state.overview) await reloadIfSiteChanged();
      const path = `api/overview/changes?revision=${revision}&since=${version}`;
      const overview = applyChanges(await requestJson(path, { timeoutMs: CONNECTION_TIMEOUT_MS }));
      if (!state.isConnected || overview.session_revision !== state.overview.session_revision)
        await loadSession();
      adoptOverview(overview);
      handleRefusal(null);
    } catch (error) {
      state.isConnected = false;
      probePeers();
      if (error.status === 401) {
        handleRefusal(error);
        state.isRefused = true;
        pause = sleep(REFUSED_POLL_INTERVAL_MS);
      }
    } finally {
      expireVerdicts();
      notifyChange();
    }
    await pause;
  }
}

/** Return the new overview. An id stands for the last overview's incident, or for its condition. */
function applyChanges({ version, fields }) {
  const resolveIds = (items, earlierItems = []) => {
    const itemsById = new Map(earlierItems.map((item) => [item.incident, item]));
    return items.map((item) => (typeof item === "string" ? itemsById.get(item) : item));
  };
  const { overview } = state;
  const incidents = resolveIds(fields.incidents, overview?.incidents);
  const conditions = resolveIds(fields.attention.conditions, overview?.attention.conditions);
  return { ...overview, ...fields, version, incidents, attention: { ...fields.attention, conditions } };
}

let isProbing = false;

/** An opaque response suffices: only whether the other desk answers is of interest. */
async function probePeers() {
  if (isProbing) return;
  isProbing = true;
  const probes = (state.overview?.peers ?? []).map(async ({ url }) => {
    const options = { mode: "no-cors", signal: AbortSignal.timeout(CONNECTION_TIMEOUT_MS) };
    const response = await fetch(resolvePeerUrl(url, "icon.svg"), options).catch(() => null);
    if (!state.isConnected) state.peerAnswers.set(url, response !== null);
    notifyChange();
  });
  await Promise.all([...probes, sleep(PROBE_INTERVAL_MS)]);
  isProbing = false;
}

/** A desk may have restarted with a revised plan, or in or out of a drill. */
async function reloadIfSiteChanged() {
  const site = await requestJson("api/site", { timeoutMs: CONNECTION_TIMEOUT_MS });
  if (JSON.stringify(site) !== JSON.stringify(state.site)) reloadPage();
}

function adoptOverview(overview) {
  // A desk that restarts without its newest decisions must not take this screen back in time.
  const laggingRegions = new Set();
  state.regions = overview.regions.map((row, index) => {
    const region = Object.fromEntries(REGION_FIELDS.map((name, column) => [name, row[column]]));
    const seen = state.regions[index];
    const isBehind = seen && (region.is_lagging || region.sequence < seen.sequence);
    if (!isBehind) return { ...region, index };
    laggingRegions.add(index);
    const { is_unwatched, evidence_age_s } = region;
    const fields = { is_unwatched, evidence_age_s, is_complete: false };
    return withdrawVerdict({ ...seen, ...fields }, is_unwatched ? region.reason : "catching_up");
  });
  const lagging = state.incidents.filter((incident) => laggingRegions.has(incident.region));
  const updated = lagging.map((seen) => updateResponses(seen, overview.incidents));
  const unchanged = lagging.filter((seen) => updated.includes(seen));
  const merge = (kept, earlier, current) => {
    const isKept = (item) => kept.some((incident) => incident.incident === item.incident);
    // The desk's order by danger holds, except for what a lagging desk does not list at all.
    const keptById = new Map(earlier.filter(isKept).map((item) => [item.incident, item]));
    const listedIds = new Set(current.map((item) => item.incident));
    const unlisted = [...keptById.values()].filter((item) => !listedIds.has(item.incident));
    const listed = current.map((item) => (isKept(item) ? keptById.get(item.incident) : item));
    return [...unlisted, ...listed.filter(Boolean)];
  };
  state.conditions = merge(unchanged, state.conditions, overview.attention.conditions);
  state.incidents = merge(updated, updated, overview.incidents);
  screens.push({ time: performance.now(), incidents: state.incidents });
  discardOldScreens();
  state.peerAnswers.clear();
  Object.assign(state, {
    overview,
    updateTime: Date.now(),
    isConnected: true,
    isRefused: false,
    isDisconnectionSilenced: false,
  });
}

const getUrgency = (incident) =>
  isExplained(incident) ? -2 : ["alarm", "escalated"].indexOf(incident.attention);

/** A lagging desk cannot make an incident quieter than the decisions that it lacks had made it. */
function updateResponses(seen, incidents) {
  const current = incidents.find((item) => item.incident === seen.incident);
  const floor = seen.minUrgency ?? getUrgency(seen);
  if (!current) return seen;
  const hasNewRecords = current.records.length > seen.records.length;
  const isNewThreat = current.disposition === "threat" && seen.disposition !== "threat";
  if (getUrgency(current) < floor && !isNewThreat) return seen;
  if (current.attention === seen.attention && !hasNewRecords) return seen;
  const responses = Object.fromEntries(RESPONSE_FIELDS.map((name) => [name, current[name]]));
  return { ...seen, ...responses, minUrgency: floor };
}

function withdrawVerdict(region, reason) {
  const fields = { verdict: "undecided", cause: null, excluded_strength_cps: null };
  return Object.assign(region, fields, { reason, isWithdrawn: true });
}

/** Withdraw every verdict that is no longer backed by a connection and a fresh confirmation. */
export function expireVerdicts() {
  const ageS = getOverviewAgeS();
  if (ageS * 1000 > CONNECTION_TIMEOUT_MS) state.isConnected = false;
  for (const region of state.regions) {
    if (!state.isConnected) Object.assign(region, { verdict: "unknown", is_unwatched: false });
    else if (
      region.verdict === "clear" &&
      region.confirmed_age_s + ageS > CONFIRMATION_LIFETIME_S
    ) {
      withdrawVerdict(region, "unreachable");
    }
  }
}

/** True if a known source or an all-clear accounts for `incident`. */
export const isExplained = (incident) => ["explained", "closed"].includes(incident.attention);

const incidentIndexes = new WeakMap();

/** `incidents` must not change afterward. If several of them have `id`, the first is returned. */
export function findIncident(id, incidents = state.incidents) {
  if (!incidentIndexes.has(incidents)) {
    const listEntries = (item) => [item.incident, ...item.merged_incidents].map((key) => [key, item]);
    incidentIndexes.set(incidents, new Map(incidents.flatMap(listEntries).reverse()));
  }
  return incidentIndexes.get(incidents).get(id);
}

export const findKnownSource = (id) => state.overview.known_sources.find((item) => item.id === id);

function discardOldScreens() {
  while (screens.length > 1 && screens[1].time <= performance.now() - REACTION_TIME_MS)
    screens.shift();
}

/** Return an incident as it was shown one reaction time ago: a click cannot answer a later one. */
export function getSeenIncident(id) {
  discardOldScreens();
  const open = screens.map(({ incidents }) => findIncident(id, incidents)).find(Boolean);
  const incident = open ?? resources.get(`api/incidents/${id}`, state.overview.revision).value;
  if (!incident) throw new RequestError(`Incident ${id} is no longer on this screen.`);
  return incident;
}
