// The console's state, and the loop that keeps it current.

import { requestJson, ResourceCache } from "./api.js";

const CONNECTION_TIMEOUT_MS = 4000;
const CONFIRMATION_LIFETIME_S = 10;
const MIN_POLL_INTERVAL_MS = 100;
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
];

export const state = {
  site: null,
  overview: null,
  regions: [],
  incidents: [],
  isOperator: false,
  operator: sessionStorage.getItem("operator"),
  isConnected: false,
  isDisconnectionSilenced: false,
  updateTime: 0,
  route: { view: "map", id: undefined },
  tool: null,
  exerciseStrengthCps: null,
  pickedPosition: null,
  hiddenLayers: new Set(),
};

export const changes = new EventTarget();
export const notifyChange = () => changes.dispatchEvent(new Event("change"));
export const resources = new ResourceCache(notifyChange);

/** Seconds since the last overview. Date.now, unlike performance.now, counts a suspension. */
export const getOverviewAgeS = () => Math.abs(Date.now() - state.updateTime) / 1000;
export const getUnixTime = () => state.overview.unix_time + getOverviewAgeS();

/** Convert site time, which need not be Unix time in a demo or replay, to Unix time. */
export function convertSiteTime(timeS) {
  const { unix_time, site_time_s } = state.overview;
  return Math.round(unix_time + (timeS - site_time_s) / state.site.speed);
}

export const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

/** Poll until the token is refused. The desk answers at once on a change, otherwise after 1 s. */
export async function followOverview() {
  for (;;) {
    const pause = document.hidden && state.isConnected ? null : sleep(MIN_POLL_INTERVAL_MS);
    const revision = state.isConnected ? state.overview.revision : -1;
    try {
      if (!state.isConnected && state.overview) await reloadIfSiteChanged();
      const path = `api/overview?revision=${revision}`;
      adoptOverview(await requestJson(path, { timeoutMs: CONNECTION_TIMEOUT_MS }));
    } catch (error) {
      state.isConnected = false;
      if (error.status === 401) return;
    } finally {
      expireVerdicts();
      notifyChange();
    }
    await pause;
  }
}

/** A desk may have restarted with a revised plan, or in or out of a drill. */
async function reloadIfSiteChanged() {
  const site = await requestJson("api/site", { timeoutMs: CONNECTION_TIMEOUT_MS });
  if (JSON.stringify(site) !== JSON.stringify(state.site)) location.reload();
}

function adoptOverview(overview) {
  // A desk that restarts with an empty disk must not take this screen back in time.
  const laggingRegions = new Set();
  state.regions = overview.regions.map((row, index) => {
    const region = Object.fromEntries(REGION_FIELDS.map((name, column) => [name, row[column]]));
    const seen = state.regions[index];
    if (!seen || region.sequence >= seen.sequence) return { ...region, index };
    laggingRegions.add(index);
    return { ...seen, verdict: "undecided", reason: "catching_up" };
  });
  const kept = state.incidents.filter((incident) => laggingRegions.has(incident.region));
  const current = overview.incidents.filter(
    (incident) => !kept.some((other) => other.incident === incident.incident),
  );
  state.incidents = [...kept, ...current].sort(compareUrgency);
  Object.assign(state, {
    overview,
    updateTime: Date.now(),
    isConnected: true,
    isDisconnectionSilenced: false,
  });
}

/** Withdraw every verdict that is no longer backed by a connection and a fresh confirmation. */
export function expireVerdicts() {
  const ageS = getOverviewAgeS();
  if (ageS * 1000 > CONNECTION_TIMEOUT_MS) state.isConnected = false;
  for (const region of state.regions) {
    if (!state.isConnected) region.verdict = "unknown";
    else if (
      region.verdict === "clear" &&
      region.confirmed_age_s + ageS > CONFIRMATION_LIFETIME_S
    ) {
      Object.assign(region, { verdict: "undecided", reason: "unreachable" });
    }
  }
}

/** True if a known source or a disposition other than `threat` accounts for `incident`. */
export function isExplained(incident) {
  return incident.disposition ? incident.disposition !== "threat" : incident.known_source != null;
}

function compareUrgency(first, second) {
  const getRank = (incident) =>
    incident.needs_attention ? 0 : isExplained(incident) ? 3 : incident.state === "active" ? 1 : 2;
  return getRank(first) - getRank(second) || first.opened_at - second.opened_at;
}
