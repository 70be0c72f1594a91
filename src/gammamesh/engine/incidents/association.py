"""The geometry of incidents: which region owns a source, and which estimates are of one source.

Reaches are in detector spacings. journal/incident-lifecycle.md has the origins of the [tuned].
"""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import NEVER_S, Point
from gammamesh.engine.background.changes import Change
from gammamesh.engine.background.smoother import REFERENCE
from gammamesh.engine.detection.classifier import PEAK_REACH
from gammamesh.engine.detection.fit import Estimate
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents.evidence import NORMAL_95
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.model.decision import Source
from gammamesh.model.site import RegionLayout

BORDER_MARGIN = 0.1
"""[tuned] A source up to this far beyond the bounds is alarmed at once, if it is well located."""
LOCATED_RADIUS = 1.5
"""[tuned] The largest radius of a well located source."""
BORDER_REACH = 0.5
"""[physics] Within this distance of a border, both regions locate a source equally well."""
HALO_REACH, OPEN_REACH, ISOLATED_REACH = 1.25, 4.0, 12.0
"""[tuned] How far out a source is alarmed: in a neighbor's area, in none, without neighbors."""
GRACE_S = 6
"""[spec] The transport time of a report, for which a source outside is left to its own region."""
OWNER_TIMEOUT_S = 45
"""[spec] An owner that has not reported a certain source by then is down: it waits 20 s for late
readings, and a failover and the transport take 10 s each."""
LATE_S = 30
"""[spec] Evidence of this age is no longer news: three times the p99 transport time."""
MIN_DOUBLED_COUNT = 3
"""[physics] No shower doubles a rate, and no fault doubles this many."""
NEAREST_SLOT_COUNT = 4
"""[physics] Surround a point in a lattice."""
MAX_MATCH_REACH = 1.75
"""[tuned] Caps the sum of two radii within which standing estimates are of one source."""
OUTSIDE_ERROR_RATIO = 0.6
"""[tuned] The position error per metre outside the bounds, of an estimate from one side."""
SETTLING_S = 45
"""[tuned] A source that has been seen for less than this may be moving."""
MAX_UNTRACKED_S = 180
"""[tuned] The longest interruption after which a track continues an incident."""
ONSET_ERROR_S = 8
"""[tuned] Of an estimated onset."""
MAX_STRENGTH_RATIO = 4.0
"""[tuned] Between two short estimates of one source."""
MAX_BOUND_RATIO = 2.0
"""[spec] Between the nearer 95% bounds of two estimates of one source. At the desk, a response
covers no doubling either."""
DECISIVE_RADIUS_RATIO = 2.0
"""[spec] Radii that differ by less may change their order while the reports are in transit."""


class Presence(NamedTuple):
    """A source's earliest arrival, its latest departure, and the bounds of its strength."""

    first_s: int
    last_s: int
    low_cps: float = 0.0
    high_cps: float = math.inf


def is_same_source(mismatch: float, one: Presence, other: Presence) -> bool:
    """Return whether place, time and strength all fit. `mismatch` is below 1 if the places do.

    An id carries an operator's response, so only such a pair may share one. The exception is a
    source that has moved while no track followed it: `continuation` weighs the same three.
    """
    is_concurrent = max(one.first_s, other.first_s) <= min(one.last_s, other.last_s) + ONSET_ERROR_S
    lowest_cps, highest_cps = max(one.low_cps, other.low_cps), min(one.high_cps, other.high_cps)
    return mismatch < 1 and is_concurrent and lowest_cps <= MAX_BOUND_RATIO * highest_cps


def describe_track(geometry: Geometry, changes: dict[int, Change], track: Track) -> Presence:
    """A live track has no departure yet. A one-sided or backfilled estimate bounds no strength."""
    first_s, last_s = track.get_possible_stay(changes)
    last_s, estimate = last_s if track.state is TrackState.ENDED else NEVER_S, track.estimate
    outside_m = geometry.get_distance_outside_m(estimate.point)
    is_partial = track.is_doubtful or track.last_s < track.found_s - LATE_S
    if is_partial or estimate.saturated or outside_m > BORDER_REACH * geometry.spacing_m:
        return Presence(first_s, last_s)
    ratio, strength_cps = math.exp(NORMAL_95 * estimate.log_sd), estimate.strength_cps
    return Presence(first_s, last_s, strength_cps / ratio, strength_cps * ratio)


def describe_source(source: Source, last_s: int) -> Presence:
    high_cps = math.inf if source.saturated else source.strength_high_cps
    return Presence(source.onset_s, last_s, source.strength_low_cps, high_cps)


class Ownership:
    def __init__(self, layout: RegionLayout, geometry: Geometry, state: EngineState) -> None:
        self._layout, self._geometry, self._state = layout, geometry, state

    def measure_outside(self, track: Track) -> float:
        """Return how far `track` lies outside the bounds, in spacings. Negative is inside."""
        return self._geometry.get_distance_outside_m(track.estimate.point) / self._layout.spacing_m

    def should_open(self, track: Track) -> bool:
        """Return whether this region alarms on `track`, which no region lists."""
        geometry, outside = self._geometry, self.measure_outside(track)
        is_past_grace = self._state.time_s >= track.found_s + GRACE_S
        if outside <= BORDER_MARGIN:
            return is_past_grace or track.estimate.radius_m < LOCATED_RADIUS * geometry.spacing_m
        if not is_past_grace:
            return False
        is_unreported = self._state.time_s >= track.found_s + OWNER_TIMEOUT_S
        if not track.estimate.statistic:
            # No fit supports this position, but doubled detectors need an alarm from some region.
            return (is_unreported or not self._layout.neighbors) and self.is_orphaned(track)
        distances_m = geometry.compute_distances_m(track.estimate.point)
        distances_m[~geometry.active] = np.inf
        if not geometry.own[distances_m.argmin()]:
            return outside <= HALO_REACH or (is_unreported and self.is_orphaned(track))
        # Beyond the site's edge, only a sudden onset or a doubled rate rules out a shower.
        if self.is_certain(track) or outside <= BORDER_REACH:
            return True
        reach = OPEN_REACH if self._layout.neighbors else ISOLATED_REACH
        is_in_reach = outside <= HALO_REACH or distances_m.min() <= reach * geometry.spacing_m
        return bool(is_in_reach) and track.found_s - track.first_s <= LATE_S

    def is_orphaned(self, track: Track) -> bool:
        """Return whether `track` is certain, and no live region lies between it and this one."""
        return self.is_certain(track) and not self._has_live_neighbor(track)

    def should_leave(self, track: Track) -> bool:
        """Return whether `track` lies well inside a live neighbor's area, or beyond that one."""
        outside = self.measure_outside(track) - track.estimate.radius_m / self._layout.spacing_m
        is_far = outside > HALO_REACH and track.state is TrackState.STANDING
        is_read = self._state.sums[1, -1:].any(axis=0)
        regions = np.array([spec.region for spec in self._layout.detectors])
        are_all_live = set(regions[self._geometry.active]) <= set(regions[is_read])
        return is_far and are_all_live and self._has_live_neighbor(track)

    def should_take_over(self, track: Track, report: Source) -> bool:
        """Return whether this region lists an incident that a neighbor lists as `report`."""
        if self._is_outclassed(track, report):
            return False
        radius_m = widen_estimate(self._geometry, track).radius_m
        is_decisive = report.radius_m > DECISIVE_RADIUS_RATIO * radius_m
        margin = BORDER_MARGIN if self._is_inside(report) else BORDER_REACH
        if is_decisive and track.state is TrackState.STANDING:
            margin = min(margin, max(radius_m / self._layout.spacing_m, BORDER_MARGIN))
        return self.measure_outside(track) < -margin and not self._is_behind(track, report)

    def should_release(
        self, track: Track, record: Source | None, report: Source, reporter: int
    ) -> bool:
        """Return whether the region `reporter`, which lists the incident too, is its owner.

        If both place the source in neither region, the one that has published a clearly smaller
        radius keeps it, or else the lower region number.
        """
        if self._is_behind(track, report) or self._is_outclassed(track, report):
            return True
        if self.measure_outside(track) <= 0 or self._is_inside(report):
            return False
        distances_m = self._geometry.compute_distances_m((report.x_m, report.y_m))
        slot = int(np.where(self._geometry.active, distances_m, np.inf).argmin())
        if reporter == self._layout.detectors[slot].region:
            return True
        ratio = (record.radius_m + 1) / (report.radius_m + 1) if record else 1
        is_tied = 1 / DECISIVE_RADIUS_RATIO < ratio < DECISIVE_RADIUS_RATIO
        return reporter < self._layout.region if is_tied else ratio > 1

    def is_certain(self, track: Track) -> bool:
        """Return whether `track` doubles several detectors: own ones, or cited ones of the halo."""
        levels_cps, is_known = self._state.prior[REFERENCE], self._geometry.own.copy()
        is_known[track.citation.slots if track.citation else []] = True
        is_doubled = is_known & (track.signal > levels_cps) & (levels_cps > 0)
        return bool(np.count_nonzero(is_doubled) >= MIN_DOUBLED_COUNT)

    def _has_live_neighbor(self, track: Track) -> bool:
        """Return whether the slots nearest to `track` are a neighbor's, and have just read."""
        geometry = self._geometry
        slots = geometry.compute_distances_m(track.estimate.point).argsort()
        slots = slots[geometry.active[slots]][:NEAREST_SLOT_COUNT]
        return not geometry.own[slots].any() and bool(self._state.sums[1, -1:, slots].any())

    def _is_behind(self, track: Track, report: Source) -> bool:
        """Return whether a neighbor has followed a moving source away from `track`."""
        is_newer = report.is_moving and report.last_s > track.last_s + GRACE_S
        return is_newer and measure_mismatch(self._geometry, track, report, is_confirmed=True) > 1

    def _is_outclassed(self, track: Track, report: Source) -> bool:
        """Return whether a far smaller circle than that of `track` lies wholly outside."""
        outside_m = self._geometry.get_distance_outside_m((report.x_m, report.y_m))
        radius_m = widen_estimate(self._geometry, track).radius_m
        is_decisive = radius_m > DECISIVE_RADIUS_RATIO * report.radius_m
        return is_decisive and outside_m > report.radius_m and not report.is_moving

    def _is_inside(self, source: Source) -> bool:
        return self._geometry.get_distance_outside_m((source.x_m, source.y_m)) < 0


def measure_mismatch(geometry: Geometry, track: Track, source: Source, is_confirmed: bool) -> float:
    """Return the distance of two simultaneous estimates, over the most that one source gives.

    Unless it `is_confirmed` by its owner, an estimate outside the bounds is one-sided.
    """
    estimate, spacing_m = track.estimate, geometry.spacing_m
    limit_m = min(max(estimate.radius_m + source.radius_m, spacing_m), MAX_MATCH_REACH * spacing_m)
    if not is_confirmed:
        limit_m += OUTSIDE_ERROR_RATIO * max(geometry.get_distance_outside_m(estimate.point), 0)
    point, path = estimate.point, track.path
    if source.is_moving and path and track.is_followed and path.origin_s <= source.last_s:
        point = path.get_point(source.last_s)
    elif source.is_moving or track.state is TrackState.MOVING:
        limit_m += spacing_m
    return math.dist(point, (source.x_m, source.y_m)) / limit_m


def is_beyond_site(geometry: Geometry, point: Point) -> bool:
    """Return whether `point` is outside the bounds, and in no neighbor's area."""
    slot = np.where(geometry.active, geometry.compute_distances_m(point), np.inf).argmin()
    return bool(geometry.own[slot]) and geometry.get_distance_outside_m(point) > 0


def is_located(geometry: Geometry, track: Track, source: Source) -> bool:
    """Return whether the published `source` has the position of `track`, within their errors."""
    point, radius_m = track.estimate.point, math.hypot(track.estimate.radius_m, source.radius_m)
    limit_m = min(max(radius_m, geometry.spacing_m), MAX_MATCH_REACH * geometry.spacing_m)
    limit_m += OUTSIDE_ERROR_RATIO * max(geometry.get_distance_outside_m(point), 0)
    return math.dist(point, (source.x_m, source.y_m)) < limit_m


def measure_report_mismatch(
    geometry: Geometry, track: Track, report: Source, is_confirmed: bool
) -> float:
    """Return `measure_mismatch` for a neighbor's `report`, which is one-sided inside this region.

    The neighbor allows the same error for its own estimate, so both regions match the same pairs.
    """
    point = report.x_m, report.y_m
    mismatch = measure_mismatch(geometry, track, report, is_confirmed)
    if geometry.get_distance_outside_m(point) >= 0 or geometry.own.all():
        return mismatch
    depth_m = float(geometry.compute_distances_m(point)[~geometry.own].min())
    distance_m = math.dist(track.estimate.point, point)
    return mismatch * distance_m / (distance_m + mismatch * OUTSIDE_ERROR_RATIO * depth_m + 1e-9)


def widen_estimate(geometry: Geometry, track: Track) -> Estimate:
    """Return the estimate of `track`, with the extent of the unread area around it in its radius.

    A fit without the nearest detectors extrapolates, and its posterior omits the model's errors.
    """
    estimate, spacing_m = track.estimate, geometry.spacing_m
    is_far = geometry.get_distance_outside_m(estimate.point) > HALO_REACH * spacing_m
    if not ((track.is_doubtful or is_far) and track.citation and len(track.citation.slots)):
        return estimate
    distances_m = np.sort(geometry.compute_distances_m(estimate.point)[track.citation.slots])
    gap_m = max(float(distances_m[:NEAREST_SLOT_COUNT][-1]) - spacing_m, 0)
    return estimate._replace(radius_m=math.hypot(estimate.radius_m, gap_m))


def is_duplicate(geometry: Geometry, source: Source, report: Source) -> bool:
    """Return whether two ids were listed at the same time, and at about one position."""
    reach = MAX_MATCH_REACH + (source.is_moving or report.is_moving)
    distance_m = math.dist((source.x_m, source.y_m), (report.x_m, report.y_m))
    is_concurrent = report.onset_s <= source.last_s + ONSET_ERROR_S
    return is_concurrent and distance_m < reach * geometry.spacing_m


def is_refinement(before: Source, after: Source) -> bool:
    """Return whether two estimates differ by no more than their errors."""
    distance_m = math.dist((before.x_m, before.y_m), (after.x_m, after.y_m))
    lowest_cps = max(before.strength_low_cps, after.strength_low_cps)
    is_overlapping = lowest_cps <= min(before.strength_high_cps, after.strength_high_cps)
    return is_overlapping and distance_m <= math.hypot(before.radius_m, after.radius_m)


def is_separate(geometry: Geometry, track: Track, report: Source) -> bool:
    """Return whether `track` and `report` stand too far apart to be one source.

    With a higher ratio than two successors of one source can have, one may be the other's fringe.
    """
    estimate = widen_estimate(geometry, track)
    reach_m = MAX_MATCH_REACH * geometry.spacing_m + estimate.radius_m + report.radius_m
    is_distant = math.dist(estimate.point, (report.x_m, report.y_m)) > reach_m
    lower_cps, higher_cps = sorted((estimate.strength_cps, report.strength_cps))
    are_standing = track.state is TrackState.STANDING and not report.is_moving
    return are_standing and is_distant and higher_cps < MAX_STRENGTH_RATIO**2 * lower_cps


def measure_stay_mismatch(geometry: Geometry, source: Source, track: Track) -> float:
    """Return `measure_mismatch` for a `track` that may be `source` again, without a move.

    A source that was last seen moving has no stay, so a `track` that began later is not it.
    """
    if source.is_moving and track.first_s > source.last_s + ONSET_ERROR_S:
        return math.inf
    mismatch = measure_mismatch(geometry, track, source, is_confirmed=True)
    # In a backfill, each may have been fitted to a part of the readings.
    is_late = track.ended_s or track.last_s < track.found_s - LATE_S
    is_concurrent = track.first_s <= source.last_s and source.onset_s <= track.last_s
    distance_m = math.dist(track.estimate.point, (source.x_m, source.y_m))
    reach_m = PEAK_REACH * geometry.spacing_m + source.radius_m
    return min(mismatch, distance_m / reach_m) if is_late and is_concurrent else mismatch
