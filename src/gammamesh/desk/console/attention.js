// The desk's attention state, less whatever this screen can no longer vouch for.

import { formatCount } from "./format.js";
import { findIncident, isExplained, state } from "./state.js";

const REASSURING_KINDS = ["explained", "clear"];

/** Return the conditions, the most dangerous first. The list is never empty. */
export function listConditions() {
  const regions = state.regions.filter((region) => region.isWithdrawn);
  if (regions.length === 0) return state.conditions;
  return [
    ...state.conditions.filter(({ kind }) => !REASSURING_KINDS.includes(kind)),
    {
      kind: "undecided",
      title: `${formatCount(regions.length, "region")} not yet decided`,
      detail: `${state.site.reason_texts[regions[0].reason]}.`,
      sound: null,
      regions: regions.map((region) => region.index),
      cause: "withdrawn",
    },
  ];
}

/** Return the name of the sound to play, or null. */
export function getSound() {
  if (state.overview === null || state.signOutStage) return null;
  if (!state.isConnected) return state.isDisconnectionSilenced ? null : "disconnected";
  const sounds = state.conditions.map((condition) => condition.sound);
  return ["escalated", "alarm", "outage"].find((name) => sounds.includes(name)) ?? null;
}

export const getConditionIncident = ({ incident }) => (incident ? findIncident(incident) : null);

/** Return each region's verdict, "unwatched", or "explained" for an alarm of quiet sources only. */
export function listRegionStatuses() {
  const names = state.regions.map((region) => (region.is_unwatched ? "unwatched" : region.verdict));
  const listRegions = (incidents) => incidents.flatMap((incident) => incident.regions);
  const active = state.incidents.filter((incident) => incident.state === "active");
  const loudRegions = new Set(listRegions(active.filter((incident) => !isExplained(incident))));
  for (const region of listRegions(active)) {
    if (names[region] === "alarm" && !loudRegions.has(region)) names[region] = "explained";
  }
  return names;
}
