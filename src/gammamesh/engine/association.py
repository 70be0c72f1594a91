"""The geometry of incidents: which region owns a source, and which estimates are of one source.

Reaches are in detector spacings. journal/incident-lifecycle.md has the origins of the [tuned].
"""

import math

import numpy as np

from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.smoother import REFERENCE
from gammamesh.engine.state import EngineState
from gammamesh.engine.track import Track, TrackState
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
LATE_S = 30
"""[spec] Evidence of this age is no longer news: three times the p99 transport time."""
MIN_DOUBLED_COUNT = 3
"""[physics] No shower doubles a rate, and no fault doubles this many."""
MAX_MATCH_REACH = 1.75
"""[tuned] Caps the sum of two radii within which standing estimates are of one source."""
OUTSIDE_ERROR_RATIO = 0.6
"""[tuned] The position error per metre outside the bounds, of an estimate from one side."""
SETTLING_S = 45
"""[tuned] A source that has been seen for less than this may be moving."""
MAX_SPEED_RATIO = 1.5
"""[tuned] How much faster than its last estimate a source may move while it is not tracked."""
MAX_UNTRACKED_S = 60
"""[tuned] The longest interruption after which a track continues an incident."""
MAX_STRENGTH_RATIO = 4.0
"""[tuned] Between two short estimates of one source."""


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
        if not (is_past_grace and track.estimate.statistic):
            return False
        distances_m = geometry.compute_distances_m(track.estimate.point)
        distances_m[~geometry.active] = np.inf
        if not geometry.own[distances_m.argmin()]:
            return outside <= HALO_REACH
        # Beyond the site's edge, only a sudden onset or a doubled rate rules out a shower.
        levels_cps = self._state.prior[REFERENCE]
        is_doubled = geometry.own & (track.signal > levels_cps) & (levels_cps > 0)
        if np.count_nonzero(is_doubled) >= MIN_DOUBLED_COUNT or outside <= BORDER_REACH:
            return True
        reach = OPEN_REACH if self._layout.neighbors else ISOLATED_REACH
        is_in_reach = outside <= HALO_REACH or distances_m.min() <= reach * geometry.spacing_m
        return bool(is_in_reach) and track.found_s - track.first_s <= LATE_S

    def should_take_over(self, track: Track, report: Source) -> bool:
        """Return whether this region lists an incident that a neighbor lists as `report`."""
        is_ahead = report.is_moving and track.last_s > report.last_s
        margin = BORDER_MARGIN if is_ahead or self._is_inside(report) else BORDER_REACH
        return self.measure_outside(track) < -margin

    def should_release(self, track: Track, report: Source, reporter: int) -> bool:
        """Return whether the region `reporter`, which lists the incident too, is its owner.

        If both place the source in neither region, the lower region number keeps it.
        """
        if self.measure_outside(track) <= 0 or self._is_inside(report):
            return False
        slot = int(self._geometry.compute_distances_m((report.x_m, report.y_m)).argmin())
        return reporter == self._layout.detectors[slot].region or reporter < self._layout.region

    def _is_inside(self, source: Source) -> bool:
        return self._geometry.get_distance_outside_m((source.x_m, source.y_m)) < 0


def measure_mismatch(geometry: Geometry, track: Track, source: Source, is_named: bool) -> float:
    """Return the distance of two simultaneous estimates, over the most that one source gives.

    Unless the track `is_named`, nothing has confirmed an estimate that lies outside the bounds.
    """
    estimate, spacing_m = track.estimate, geometry.spacing_m
    limit_m = min(max(estimate.radius_m + source.radius_m, spacing_m), MAX_MATCH_REACH * spacing_m)
    if not is_named:
        limit_m += OUTSIDE_ERROR_RATIO * max(geometry.get_distance_outside_m(estimate.point), 0)
    if source.is_moving or track.state is TrackState.MOVING:
        limit_m += spacing_m
    return math.dist(estimate.point, (source.x_m, source.y_m)) / limit_m


def can_continue(geometry: Geometry, source: Source, track: Track) -> bool:
    """Return whether the source that was last described as `source` can have become `track`.

    A source that has no speed, and has been seen only briefly, moved at most a spacing each way
    in that time. Only a source that may move has its strength compared.
    """
    duration_s, elapsed_s = source.last_s - source.onset_s + 1, track.last_s - source.last_s
    speed_m_s = 0.0
    if source.is_moving:
        speed_m_s = MAX_SPEED_RATIO * source.speed_m_s or math.inf
    elif duration_s < SETTLING_S:
        speed_m_s = 2 * geometry.spacing_m / duration_s
    ratio = track.estimate.strength_cps / source.strength_cps
    is_similar = 1 / MAX_STRENGTH_RATIO < ratio < MAX_STRENGTH_RATIO
    is_later = source.onset_s <= track.first_s <= source.last_s + MAX_UNTRACKED_S
    if measure_mismatch(geometry, track, source, is_named=True) < 1:
        return True
    range_m = min(speed_m_s, PARAMETERS.max_speed_m_s) * min(abs(elapsed_s), MAX_UNTRACKED_S)
    distance_m = math.dist(track.estimate.point, (source.x_m, source.y_m))
    return is_similar and is_later and distance_m < range_m + geometry.spacing_m
