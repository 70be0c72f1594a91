"""Decides which source an operator's acceptance covers: the one that she saw, as she saw it."""

import math
from collections.abc import Callable
from operator import itemgetter

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.background.changes import find_bins
from gammamesh.engine.detection.fit import Estimate
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents.association import NEAREST_SLOT_COUNT, SETTLING_S
from gammamesh.engine.incidents.evidence import NORMAL_95
from gammamesh.engine.incidents.lifecycle import Event, Incident, State, apply_event, get_rank
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.model.decision import Acceptance
from gammamesh.model.tolerances import compute_max_accepted_cps


def find_acceptance(state: EngineState, incident: Incident) -> Acceptance | None:
    """Return the acceptance in force that covers the track of `incident`."""
    if (track := incident.track) is None:
        return None
    for item in state.acceptances.values():
        if not item.is_revoked and is_unchanged(track, item) and _is_subject(state, incident, item):
            return item
    return None


def name_subject(state: EngineState, geometry: Geometry, acceptance: Acceptance) -> None:
    """Before a revocation, give its id to a covered track that has none.

    A neighbor that found the source again after a restart would otherwise open a second incident.
    It leaves a source outside its bounds to the owner, whose estimate is not one-sided.
    Its own may have split that source into several tracks.
    """
    unnamed = [i for i in state.incidents if i.id is None and i.acceptance_key == acceptance.key]
    if not (acceptance.incidents and unnamed):
        return
    known = next((i for i in state.incidents if i.id == acceptance.incidents[0]), None)
    if known is not None:
        if known.track or known.state is not State.ENDED:
            return
        state.incidents.remove(known)
    unnamed[0].id = acceptance.incidents[0]
    if geometry.get_distance_outside_m((acceptance.x_m, acceptance.y_m)) > 0:
        for incident in unnamed:
            apply_event(incident, Event.VANISHED, state.time_s)


def adopt_acceptances(state: EngineState, geometry: Geometry, watched_keys: set[int]) -> None:
    """Take over each accepted source that only the parent of a split had the readings of.

    The parent still has those of `watched_keys`, so each extends through the first SETTLING_S here.
    A source that arrived in that time is in the estimate, which must therefore be within the limit.
    """
    for key, item in state.acceptances.items():
        if item.is_revoked or not item.incidents or item.max_strength_cps is None:
            continue
        for incident in [i for i in state.incidents if _is_bound(i, item)] or state.incidents:
            if not (track := incident.live_track):
                continue
            if incident.acceptance_key == key and incident.state is State.ACCEPTED:
                is_above = track.estimate.strength_cps > item.max_strength_cps
                if is_above and incident.source is None and track.last_s > item.time_s:
                    track.changed_s = track.last_s
            elif (
                key in watched_keys
                and incident.state in (State.SUSPECT, State.ENDED)
                and _is_subject(state, incident, item)
                and is_unchanged(track, replace(item, time_s=max(item.time_s, track.first_s)))
                and _was_unobserved(state, geometry, track, item.time_s)
            ):
                state.acceptances[key] = replace(item, time_s=state.time_s + SETTLING_S)
                track.changed_s = min(track.changed_s, item.time_s)
                incident.id, incident.acceptance_key = incident.id or item.incidents[0], key
                for event in (Event.CONFIRMED, Event.ACCEPTED):
                    apply_event(incident, event, state.time_s)
                break


def restore_estimates(
    state: EngineState, geometry: Geometry, assume_estimate: Callable[[Track, Estimate], None]
) -> None:
    """Give an accepted source the accepted estimate, while its own lacks the nearest detectors.

    A restart replays the log without the halo. What a fit from one side leaves of the halo's excess
    would then pass for a second source.
    """
    for key, item in state.acceptances.items():
        if item.is_revoked or not (strength_cps := _find_seen_strength_cps(state, item)):
            continue
        point = item.x_m, item.y_m
        slots = geometry.compute_distances_m(point).argsort()
        slots = slots[geometry.active[slots]][:NEAREST_SLOT_COUNT]
        slots = slots[~geometry.own[slots]]
        unnamed = [i for i in state.incidents if i.id is None and i.acceptance_key is None]
        subjects = [
            (math.dist(track.estimate.point, point), incident, track)
            for incident in [i for i in state.incidents if i.track and _is_bound(i, item)]
            or unnamed
            if (track := incident.live_track) and track.citation and is_unchanged(track, item)
            if not np.isin(
                slots, track.citation.slots[(track.citation.counts >= 0).any(axis=0)]
            ).all()
        ]
        distance_m, incident, track = min(
            subjects, key=itemgetter(0), default=(math.inf, None, None)
        )
        if incident and track and 0 < distance_m < item.radius_m + geometry.spacing_m:
            incident.acceptance_key = key
            assume_estimate(
                track,
                track.estimate._replace(
                    point=point, radius_m=item.radius_m, strength_cps=strength_cps, mode=None
                ),
            )


def _find_seen_strength_cps(state: EngineState, acceptance: Acceptance) -> float | None:
    """Return the strength of the accepted source, or None if that is unknown or there is none.

    An acceptance of an earlier release has no limit, so the source's last record stands in.
    """
    if acceptance.max_strength_cps is not None:
        strength_cps = compute_max_accepted_cps(acceptance.max_strength_cps)
        return strength_cps if acceptance.incidents else None
    records = [i.source for i in state.incidents if i.source and _is_bound(i, acceptance)]
    return records[0].strength_cps if len(records) == 1 else None


def _was_unobserved(state: EngineState, geometry: Geometry, track: Track, time_s: int) -> bool:
    """Return whether `track` may have stood at `time_s`, before its nearest detector reported."""
    distances_m = geometry.compute_distances_m(track.estimate.point)
    slot = int(np.where(geometry.active, distances_m, np.inf).argmin())
    start_s = state.changes[track.change_id].start[0]
    bins = find_bins(state.edges_s, (time_s, max(time_s + 1, start_s)))
    return bool(
        geometry.own[slot]
        and track.citation is not None
        and slot in track.citation.slots
        and state.edges_s[0] <= time_s < state.edges_s[-1]
        and not state.sums[1, bins, slot].any()
    )


def is_unchanged(track: Track, acceptance: Acceptance) -> bool:
    """Return whether `track` has stood since the evidence of `acceptance`, within its limit."""
    estimate, limit_cps = track.estimate, acceptance.max_strength_cps
    low_cps = estimate.strength_cps * math.exp(-NORMAL_95 * estimate.log_sd)
    return (
        track.state is TrackState.STANDING
        and max(track.changed_s, track.risen_s) <= acceptance.time_s
        and (limit_cps is None or low_cps <= limit_cps)
    )


def _is_subject(state: EngineState, incident: Incident, acceptance: Acceptance) -> bool:
    """Return whether the track of `incident` is the source that `acceptance` is about.

    A neighbor may have found that source without learning its id. An onset is only an estimate, so
    such a track stands in for it only while no other does.
    """
    assert incident.track is not None
    if _is_bound(incident, acceptance):
        return True
    estimate = incident.track.estimate
    distance_m = math.dist(estimate.point, (acceptance.x_m, acceptance.y_m))
    if distance_m > acceptance.radius_m + estimate.radius_m:
        return False
    if acceptance.max_strength_cps is None:
        return True
    is_taken = any(other.track and _is_bound(other, acceptance) for other in state.incidents)
    return bool(acceptance.incidents) and incident.id is None and not is_taken


def _is_bound(incident: Incident, acceptance: Acceptance) -> bool:
    return incident.acceptance_key == acceptance.key or incident.id in acceptance.incidents


def drop_inherited_citations(state: EngineState, region: int) -> None:
    """In releases without `reference_m`, a split passed on citations of the parent's archive."""
    for incident in () if state.reference_m else state.incidents:
        is_foreign = incident.id is not None and get_rank(incident.id)[0] != region
        if is_foreign and incident.state is State.ACCEPTED and (track := incident.track):
            track.is_external |= track.citation is not None
            track.citation = None
