"""The odds that a new track is an incident's source, which has moved while no track followed it.

    odds = p(time) p(position | time) p(strength) p(unseen) / (rate of new sources p(strength))

An id carries its incident's history and an operator's response to it, so it continues only where
those odds are clearly in its favor.
"""

import math
from statistics import NormalDist
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Point
from gammamesh.engine.background.readings import join_pages
from gammamesh.engine.background.smoother import REFERENCE
from gammamesh.engine.detection.classifier import PEAK_REACH
from gammamesh.engine.detection.hypotheses import IMPOSSIBLE
from gammamesh.engine.detection.motion import MANEUVERS_PER_S
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents.association import (
    BORDER_REACH,
    LATE_S,
    MAX_UNTRACKED_S,
    ONSET_ERROR_S,
    SETTLING_S,
    is_beyond_site,
)
from gammamesh.engine.incidents.lifecycle import Incident, State
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.track import SUPPORT_S, Track, TrackState
from gammamesh.engine.tracking.tracker import MAX_STRENGTH_RATIO

MOVING_NATS, STANDING_NATS, LISTED_NATS = 0.5, 1.3, 3.0
"""[tuned] The odds that a moving and a standing track need, and what a listed one needs more.

A wrong id can silence a threat, and a second id only adds an alarm.
"""

RESTING_NATS = 4.0
"""[tuned] What a track needs more once it has stood for as long as the lost source would take to
cross its circle. That source would have stopped just while it was unseen."""

NEW_SOURCES_PER_S, LOG_STRENGTH_RANGE = 1.5e-6, 5.0
"""[spec] In a square of one spacing, in a district ten times as busy as a working port's mean, and
the range of their log strengths."""

RETURN_SHARE, RETURN_S = 0.15, 30.0
"""[tuned] A lost source is found again after T seconds at the rate share / (T + RETURN_S)."""

UNSEEN_MOTION_SHARE = 0.1
"""[tuned] Of the lost sources that were never seen to move: those that did."""

SHIELDED_SHARE = 0.1
"""[tuned] Of the passages: those that are hidden from the detectors beside them."""

MIN_SHIELDED_TRAVEL = 1 / 3
"""[tuned] Of the time for which a source was hidden: the least for which it moved."""

ALARM_NATS = 35.0
"""[tuned] A passage that is expected to give this much is found half of the time."""

LOG_STRENGTH_SD = 0.5
"""[tuned] Between two short estimates of one source."""

COURSE_ERROR, MANEUVER_ERROR = 0.2, 0.5
"""[tuned] A position's standard deviation over the distance travelled: straight on, and not."""

MIN_SPEED_M_S, TYPICAL_SPEED_M_S = 0.5, 5.0
"""[physics] What a source that seemed to rest may do, and one whose speed is unknown."""

RADIUS_SQUARES = -2 * math.log(0.05)
"""A 95% radius in units of the standard deviation, squared."""

SAMPLE_COUNT = 8
"""The positions between two sightings at which a source's visibility is measured."""


class Sighting(NamedTuple):
    """A source at `point` at `time_s`. It has no `velocity_m_s` unless it was seen to move."""

    point: Point
    radius_m: float
    time_s: float
    strength_cps: float
    velocity_m_s: Point | None


def estimate_speed(geometry: Geometry, incident: Incident) -> float:
    """Return the speed in m/s that the source of `incident` may have had when it was last listed.

    One that vanished after a brief stay, never seen as moving, went at most a spacing each way.
    The cited readings of one that was found in a backfill do not bound its stay.
    """
    source, moving = incident.source, incident.moving_source
    if source and moving and source.last_s <= moving.last_s + MAX_UNTRACKED_S:
        is_known = any(moving.velocity_m_s) or incident.report is not None
        return math.hypot(*moving.velocity_m_s) + MIN_SPEED_M_S if is_known else TYPICAL_SPEED_M_S
    is_gone = incident.state is State.ENDED and incident.live_track is None
    if (track := incident.track) and track.last_s < track.found_s - LATE_S:
        return 0.0
    if source and is_gone and (duration_s := source.last_s - source.onset_s + 1) < SETTLING_S:
        return min(2 * geometry.spacing_m / duration_s, PARAMETERS.max_speed_m_s)
    return 0.0


def compute_continuation_nats(
    geometry: Geometry, state: EngineState, incident: Incident, track: Track
) -> float:
    """Return the log odds that the source of `incident` has moved, and is now that of `track`."""
    last, speed_m_s = _get_last_sighting(state, incident), estimate_speed(geometry, incident)
    first = _get_first_sighting(track, last.time_s)
    is_gone = incident.state is State.ENDED and incident.live_track is None
    if first.velocity_m_s and (is_gone or speed_m_s):
        speed_m_s = math.hypot(*first.velocity_m_s, *(last.velocity_m_s or first.velocity_m_s))
        speed_m_s = speed_m_s / math.sqrt(2) + MIN_SPEED_M_S
    elapsed_s = max(first.time_s - last.time_s, 0)
    if not speed_m_s or elapsed_s > MAX_UNTRACKED_S:
        return IMPOSSIBLE
    if incident.report:  # its owner still lists it, and publishes no update while it rests
        elapsed_s = min(elapsed_s, LATE_S)
    if _has_left_site(geometry, last, elapsed_s):
        return IMPOSSIBLE
    unseen_share = _compute_unseen_share(geometry, state, last, first)
    free, shielded = _compute_densities(geometry, last, first, elapsed_s + ONSET_ERROR_S, speed_m_s)
    density = max(unseen_share * free, SHIELDED_SHARE * shielded)
    density *= RETURN_SHARE / (elapsed_s + RETURN_S) * geometry.spacing_m**2 / NEW_SOURCES_PER_S
    if not incident.moving_source:
        density *= UNSEEN_MOTION_SHARE
    error = math.log(first.strength_cps / last.strength_cps) / LOG_STRENGTH_SD
    density *= LOG_STRENGTH_RANGE / (LOG_STRENGTH_SD * math.sqrt(math.tau))
    return math.log(density) - error**2 / 2 if density > 0 else IMPOSSIBLE


def list_successors(
    geometry: Geometry, state: EngineState, track: Track, speed_m_s: float
) -> list[Track]:
    """Return the live tracks that may have found the source of `track` since its last estimate.

    They appeared or began to move after it, within reach at `speed_m_s` or at their own speed.
    """
    estimate, successors = track.estimate, []
    for other in state.tracks:
        elapsed_s = max(other.last_s, other.found_s) - track.last_s
        if other is track or other.state is TrackState.ENDED or elapsed_s <= 0:
            continue
        travel_m = max(speed_m_s, math.hypot(*other.velocity_m_s)) * elapsed_s
        distance_m = math.dist(other.estimate.point, estimate.point)
        is_near = distance_m < PEAK_REACH * geometry.spacing_m + travel_m
        is_new = other.started_s >= track.last_s - SUPPORT_S
        log_ratio = abs(math.log(other.estimate.strength_cps / estimate.strength_cps))
        if is_new and is_near and log_ratio < math.log(MAX_STRENGTH_RATIO):
            successors.append(other)
    return successors


def get_required_nats(track: Track, speed_m_s: float, *, is_listed: bool) -> float:
    """Return the odds that `track` needs to continue a source that had `speed_m_s`."""
    stood_s = track.last_s - track.changed_s
    has_stood = stood_s > SUPPORT_S and speed_m_s * stood_s > 2 * track.estimate.radius_m
    nats = (
        MOVING_NATS
        if track.state is TrackState.MOVING
        else STANDING_NATS + RESTING_NATS * has_stood
    )
    return nats + LISTED_NATS * is_listed


def _get_last_sighting(state: EngineState, incident: Incident) -> Sighting:
    """Return the newest estimate. That of a source that stood holds until the source left."""
    source, track = incident.source, incident.track
    assert source is not None
    time_s = float(source.last_s)
    if not source.is_moving and source.last_s - source.onset_s < SETTLING_S:
        time_s = (source.first_s + source.last_s) / 2
    elif not source.is_moving and track and track.state is TrackState.ENDED:
        time_s = max(track.get_possible_stay(state.changes)[1] - ONSET_ERROR_S, time_s)
    velocity_m_s = source.velocity_m_s if source.is_moving and any(source.velocity_m_s) else None
    point, strength_cps = (source.x_m, source.y_m), max(source.strength_cps, 1e-6)
    return Sighting(point, source.radius_m, time_s, strength_cps, velocity_m_s)


def _get_first_sighting(track: Track, earliest_s: float) -> Sighting:
    """Return where `track` was when it began, or at `earliest_s` if that is later."""
    estimate, time_s = track.estimate, max(track.first_s, min(earliest_s, track.last_s))
    if track.state is not TrackState.MOVING:
        return Sighting(estimate.point, estimate.radius_m, time_s, estimate.strength_cps, None)
    x_m, y_m = np.add(estimate.point, np.multiply(track.velocity_m_s, time_s - track.last_s))
    point, strength_cps = (float(x_m), float(y_m)), estimate.strength_cps
    if (path := track.path) is not None:
        time_s = max(time_s, path.first_s)
        point, strength_cps = path.get_point(time_s), path.strength_cps
    return Sighting(point, estimate.radius_m, time_s, strength_cps, track.velocity_m_s)


def _has_left_site(geometry: Geometry, last: Sighting, elapsed_s: float) -> bool:
    """Return whether `last` was at the site's edge, on a course that crosses it in `elapsed_s`."""
    if last.velocity_m_s is None:
        return False
    x_m, y_m = np.add(last.point, np.multiply(last.velocity_m_s, elapsed_s)).tolist()
    outside_m = geometry.get_distance_outside_m(last.point)
    is_outward = geometry.get_distance_outside_m((x_m, y_m)) > outside_m
    is_at_edge = outside_m > -BORDER_REACH * geometry.spacing_m
    return is_at_edge and is_outward and is_beyond_site(geometry, (x_m, y_m))


def _compute_densities(
    geometry: Geometry, last: Sighting, first: Sighting, elapsed_s: float, speed_m_s: float
) -> tuple[float, float]:
    """Return the density per square metre of the position of `first`, `elapsed_s` after `last`.

    Until its first maneuver a source keeps a velocity that either sighting has. If the other has
    none, it may have started or stopped at any time. The second density is that of a source that
    was shielded meanwhile: it has made no turn, and has driven out of its shielding.
    """
    offset_m = np.subtract(first.point, last.point)
    variance_m2 = (last.radius_m**2 + first.radius_m**2 + geometry.spacing_m**2) / RADIUS_SQUARES

    def compute_normal(errors_m: Floats, sds_m: Floats) -> float:
        variances_m2 = variance_m2 + sds_m**2
        squares = (errors_m**2).sum(axis=-1) / variances_m2
        return float(np.mean(np.exp(-squares / 2) / (math.tau * variances_m2)))

    density = compute_normal(offset_m, np.array(MANEUVER_ERROR * speed_m_s * elapsed_s))
    velocities_m_s = [item.velocity_m_s for item in (last, first) if item.velocity_m_s]
    if not velocities_m_s:
        return density, 0.0

    def compute_straight(shortest_s: float) -> float:
        times_s = np.linspace(shortest_s, elapsed_s, SAMPLE_COUNT)
        travels_m = np.outer(times_s, np.mean(velocities_m_s, axis=0))
        return compute_normal(offset_m - travels_m, COURSE_ERROR * speed_m_s * times_s)

    shortest_s = max(elapsed_s - 2 * ONSET_ERROR_S, 0) * (len(velocities_m_s) > 1)
    share = math.exp(-MANEUVERS_PER_S * elapsed_s)
    return (
        share * compute_straight(shortest_s) + (1 - share) * density,
        share * compute_straight(max(shortest_s, MIN_SHIELDED_TRAVEL * elapsed_s)),
    )


def _compute_unseen_share(
    geometry: Geometry, state: EngineState, last: Sighting, first: Sighting
) -> float:
    """Return the probability that a source passes from `last` to `first` without an alarm.

    Its evidence, without that of the nearest detector, is normal with a mean n and a variance 2 n.
    """
    first_s, end_s = int(last.time_s) + ONSET_ERROR_S, int(first.time_s) - ONSET_ERROR_S
    if end_s <= first_s:
        return 1.0
    is_read = join_pages(state.pages.get, first_s, end_s, end_s, geometry.slot_count) >= 0
    levels_cps = state.prior[REFERENCE]
    weights = is_read.sum(axis=0) * (levels_cps > 0) / (2 * levels_cps + 1)
    responses = geometry.compute_responses(np.linspace(last.point, first.point, SAMPLE_COUNT))
    terms = np.sort(weights * last.strength_cps * first.strength_cps * responses**2)
    nats = float(terms[:, :-1].sum(axis=1).mean())
    return NormalDist(nats, math.sqrt(2 * nats + 1)).cdf(ALARM_NATS)
