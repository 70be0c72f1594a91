"""Decides which source an operator's acceptance covers: the one that she saw, as she saw it."""

import math

from gammamesh.engine.evidence import NORMAL_95
from gammamesh.engine.lifecycle import Incident
from gammamesh.engine.state import EngineState
from gammamesh.engine.track import Track, TrackState
from gammamesh.model.decision import Acceptance


def find_acceptance(state: EngineState, incident: Incident) -> Acceptance | None:
    """Return the acceptance in force that covers the track of `incident`."""
    if (track := incident.track) is None:
        return None
    for item in state.acceptances.values():
        if not item.is_revoked and is_unchanged(track, item) and _is_subject(state, incident, item):
            return item
    return None


def is_unchanged(track: Track, acceptance: Acceptance) -> bool:
    """Return whether `track` has stood since the evidence of `acceptance`, within its limit."""
    estimate, limit_cps = track.estimate, acceptance.max_strength_cps
    low_cps = estimate.strength_cps * math.exp(-NORMAL_95 * estimate.log_sd)
    return (
        track.state is TrackState.STANDING
        and track.changed_s <= acceptance.time_s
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
