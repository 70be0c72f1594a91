"""Gives each source one incident: identity, ownership between regions, merges and updates."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from gammamesh.engine.arrays import Point
from gammamesh.engine.exclusions import OPEN_END_S
from gammamesh.engine.fit import predict_excess
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.ghosts import DOUBT_S, find_origin
from gammamesh.engine.motion import MAX_SPEED_M_S, SEPARATION
from gammamesh.engine.track import Track, convert_to_estimate, convert_to_source
from gammamesh.engine.tracker import MAX_SEGMENT_S, Tracker
from gammamesh.model.decision import Decision, Reason, Source
from gammamesh.model.site import RegionLayout

BORDER_MARGIN = 0.1
"""A source up to this many spacings beyond the bounds is alarmed at once."""

GRACE_S = 6
"""One farther out is left to the region that contains it for this long."""

HALO_REACH, OPEN_REACH, ISOLATED_REACH = 1.25, 4.0, 12.0
"""In spacings: how far out a source is alarmed in a neighbor's area, and where there is none."""

SUDDEN_S, GRADUAL_REACH = 25, 0.2
"""A shower that grazes the outermost detectors looks like a source beyond them. So evidence that
took longer than SUDDEN_S counts only within this many spacings of the bounds."""

MIN_VISIBLE_CPS = 0.3
MOVING_REJOIN_S, STATIONARY_REJOIN_S = 45, 300
MIN_UPDATE_INTERVAL_S = 4
LATE_S = 30


class Publication(NamedTuple):
    """The tracks of the next decision, and the reason for one if they have changed materially."""

    tracks: list[Track]
    reason: Reason | None


def _get_rank(incident: str) -> tuple[int, ...]:
    """Return the key by which both sides of a merge agree on the survivor: the lowest."""
    return tuple(int(part) for part in incident.replace(".", "-").split("-"))


class Incidents:
    def __init__(self, layout: RegionLayout, geometry: Geometry, tracker: Tracker) -> None:
        self._region = layout.region
        self._open_reach = OPEN_REACH if layout.neighbors else ISOLATED_REACH
        self._geometry = geometry
        self._tracker = tracker
        self._reports: dict[int, tuple[Source, ...]] = {}
        self._published_count = 0
        self.has_new_reports = False

    def observe_neighbor(self, region: int, sources: tuple[Source, ...]) -> None:
        if sources != self._reports.get(region, ()):
            self._reports[region] = sources
            self.has_new_reports = True

    def get_due_s(self) -> int:
        return min((track.due_s for track in self._tracker.tracks), default=OPEN_END_S)

    def is_satellite(self, point: Point) -> bool:
        """Return whether `point` is too close to a visible source to be a second one."""
        limit_m = SEPARATION * self._geometry.spacing_m
        return any(
            track.fading_s is None and math.dist(point, track.estimate.point) < limit_m
            for track in self._tracker.tracks
        )

    def is_in_range(self, track: Track) -> bool:
        """Return whether the detectors are close enough to `track` to place it."""
        nearest_m = self._geometry.compute_distances_m(track.estimate.point).min()
        outside_m = self._geometry.get_distance_outside_m(track.estimate.point)
        if (
            track.opened_s - track.first_s > SUDDEN_S
            and outside_m > GRADUAL_REACH * self._geometry.spacing_m
        ):
            return False
        is_inside = outside_m <= 0
        limit_m = self._open_reach * self._geometry.spacing_m
        return bool(nearest_m <= limit_m or (is_inside and track.estimate.radius_m < nearest_m))

    def open(self, track: Track, time_s: int) -> None:
        """Add a newly found source, as the continuation of a known one if it can be that."""
        for other in self._tracker.tracks:
            is_behind = other.motion is not None and other.last_s < time_s - 3
            if (other.fading_s is not None or is_behind) and self._is_reachable(other, track):
                first_s = (
                    max(track.first_s, time_s - MAX_SEGMENT_S) if other.motion else track.first_s
                )
                self._tracker.move(other, track.estimate.point, first_s, time_s)
                if other.fading_s is None:
                    return
        for other in reversed(self._tracker.lost_tracks):
            if other.was_published and self._is_reachable(other, track):
                track.incident = other.incident
                self._tracker.lost_tracks.remove(other)
                break
        self._tracker.add(track)
        self.has_new_reports = True

    def adopt(self, decision: Decision) -> None:
        """Make the incidents of `decision` the published ones."""
        tracks = self._tracker.tracks
        for track in tracks:
            track.published = track.merged_into = None
        for source in decision.sources:
            found = self._find_track(source, [track for track in tracks if track.published])
            if source.merged_into is not None:
                if found is not None:
                    found.incident = source.merged_into
                continue
            if found is None:
                estimate = convert_to_estimate(source, self._geometry.attenuation_per_m)
                found = self._tracker.create_track(estimate, source.first_s, source.last_s)
                self._tracker.add(found)
            found.incident, found.first_s = source.incident, min(found.first_s, source.first_s)
            found.published = found.last_published = source
            found.published_s = decision.time_s
        self._published_count = sum(track.published is not None for track in tracks)

    def apply_reports(self, time_s: int) -> None:
        """Match the neighbors' incidents with tracks, and add those that this region can see."""
        self.has_new_reports = False
        previous = {track: track.reported for track in self._tracker.tracks}
        for track in previous:
            track.reported = None
        for sources in self._reports.values():
            # Several neighbors may report one source, but one neighbor's sources are distinct.
            matched: list[Track] = []
            for source in sources:
                found = self._find_track(source, matched)
                if source.merged_into is not None:
                    if found is not None and found.incident == source.incident:
                        self._rename(found, source.merged_into)
                    continue
                if found is None:
                    found = self._add_foreign_track(source, time_s)
                else:
                    self._match_report(found, source, previous.get(found), time_s)
                matched += [found] if found else []

    def _match_report(
        self, track: Track, source: Source, previous: Source | None, time_s: int
    ) -> None:
        if track.reported and _get_rank(track.reported.incident) < _get_rank(source.incident):
            return
        if track.incident is None or _get_rank(source.incident) < _get_rank(track.incident):
            self._rename(track, source.incident)
        elif track.published is None and previous is None:
            track.incident = source.incident
        track.reported = source
        if source != previous and self._tracker.is_fixed(track):
            self._follow_report(track, source, time_s)

    def merge_tracks(self) -> None:
        """Merge tracks that have converged on one source, and ghosts into their origins."""
        tracks = sorted(
            (track for track in self._tracker.tracks if track.merged_into is None),
            key=lambda track: (track.incident is None, _get_rank(track.incident or "0")),
        )
        for index, survivor in enumerate(tracks):
            for track in tracks[index + 1 :]:
                distance_m = math.dist(track.estimate.point, survivor.estimate.point)
                if distance_m < 0.7 * self._geometry.spacing_m and track.moved_s is None:
                    self._merge(track, survivor)
                    return
        for track in sorted(tracks, key=lambda track: track.estimate.strength_cps):
            origin = find_origin(self._geometry, track, self._tracker.tracks)
            if origin is not None and (origin.incident is not None or track.published is None):
                self._merge(track, origin)

    def _merge(self, track: Track, survivor: Track) -> None:
        if track.published is not None and survivor.incident != track.incident:
            track.merged_into = survivor.incident
        else:
            survivor.published = survivor.published or track.published
            self._tracker.discard(track)
        survivor.fitted_s = survivor.segment_s

    def review(self, time_s: int) -> Publication:
        tracks = [track for track in self._tracker.tracks if self._is_owned(track, time_s)]
        new_tracks = [track for track in tracks if track.published is None]
        reason = None
        if any(track.merged_into for track in tracks):
            reason = Reason.INCIDENT_MERGED
        elif any(track.incident is None or track.reported is None for track in new_tracks):
            is_past = all(track.last_s < time_s - LATE_S for track in new_tracks)
            reason = Reason.PAST_SOURCE if is_past else Reason.THRESHOLD_CROSSED
        elif (
            new_tracks
            or len(tracks) != self._published_count
            or any(self._has_changed(track, time_s) for track in tracks)
        ):
            reason = Reason.INCIDENT_UPDATED
        return Publication(tracks, reason)

    def publish(self, tracks: list[Track], sequence: int, time_s: int) -> tuple[Source, ...]:
        """Return the records of `tracks` for the decision `sequence`, naming new incidents."""
        sources, new_count = [], 0
        for track in self._tracker.lost_tracks:
            track.published = None
        for track in list(self._tracker.tracks):
            if track not in tracks:
                track.published = None
                continue
            if track.incident is None:
                track.incident = f"{self._region}-{sequence}" + (
                    f".{new_count}" if new_count else ""
                )
                new_count += 1
            if track.published is None:
                track.opened_s = max(track.opened_s, time_s - GRACE_S)
            last_s = track.last_s
            if track.citation is not None:
                last_s = max(last_s, track.citation.first_s + len(track.citation.counts) - 1)
            source = convert_to_source(track.estimate, track.incident, track.first_s, last_s)
            track.published = track.last_published = source
            track.published_s = time_s
            if track.merged_into is not None:
                source = msgspec.structs.replace(source, merged_into=track.merged_into)
                self._finish_merge(track)
            sources.append(source)
        self._published_count = len(sources)
        return tuple(sources)

    def has_lost_signal(self) -> bool:
        """Return whether a published incident has ended, rather than passed to a neighbor."""
        return any(track.published is not None for track in self._tracker.lost_tracks)

    def find_border_source(self) -> Track | None:
        """Return a source that this region does not publish but that may lie inside it."""
        for track in self._tracker.tracks:
            reach_m = min(track.estimate.radius_m, 2 * self._geometry.spacing_m)
            if self._geometry.get_distance_outside_m(track.estimate.point) < reach_m:
                return track
        return None

    def _finish_merge(self, track: Track) -> None:
        if any(other.incident == track.merged_into for other in self._tracker.tracks):
            self._tracker.discard(track)
        else:
            track.incident, track.merged_into, track.published = track.merged_into, None, None

    def _rename(self, track: Track, incident: str) -> None:
        if track.published is not None:
            track.merged_into = incident
        elif any(
            other.incident == incident for other in self._tracker.tracks if other is not track
        ):
            self._tracker.discard(track)
        else:
            track.incident = incident

    def _is_owned(self, track: Track, time_s: int) -> bool:
        geometry = self._geometry
        outside = geometry.get_distance_outside_m(track.estimate.point) / geometry.spacing_m
        if track.merged_into is not None:
            return True
        if track.reported is not None and track.reported.incident == track.incident:
            # Both regions know the incident. It belongs where both of their estimates put it.
            reported_point = track.reported.x_m, track.reported.y_m
            is_reported_inside = geometry.get_distance_outside_m(reported_point) < 0
            if track.published is not None:
                return outside <= 0 or is_reported_inside
            is_inside = outside < (-BORDER_MARGIN if is_reported_inside else -0.5)
            return is_inside and track.fading_s is None and track.citation is not None
        if track.published is not None:
            return True
        if track.reported is not None or (track.fading_s is not None and time_s >= track.hold_s):
            return False
        if track.fading_s is not None and track.was_published:
            return False
        if track.is_doubtful and time_s < track.opened_s + DOUBT_S:
            return False
        if outside <= BORDER_MARGIN:
            return True
        if time_s < track.opened_s + GRACE_S or (track.incident and not track.was_published):
            return False
        distances_m = geometry.compute_distances_m(track.estimate.point)
        is_open_side = bool(geometry.own[distances_m.argmin()])
        return outside <= HALO_REACH or (is_open_side and self.is_in_range(track))

    def _has_changed(self, track: Track, time_s: int) -> bool:
        source, estimate = track.published, track.estimate
        if source is None or time_s < track.published_s + MIN_UPDATE_INTERVAL_S:
            return False
        if track.citation is None or track.last_s <= source.last_s:
            return False
        if track.published_s < track.opened_s + 55 <= track.last_s:
            return True  # the estimate that an operator acts on, a minute after the alarm
        distance_m = math.dist(estimate.point, (source.x_m, source.y_m))
        strength_change = abs(math.log(estimate.strength_cps / max(source.strength_cps, 1e-6)))
        return (
            distance_m > max(estimate.radius_m, 0.25 * self._geometry.spacing_m)
            or estimate.radius_m < 0.5 * source.radius_m - 0.05 * self._geometry.spacing_m
            or strength_change > max(2.5 * estimate.log_sd, 0.3)
        )

    def _is_reachable(self, previous: Track, track: Track) -> bool:
        """Return whether the lost source of `previous` can be that of `track`."""
        distance_m = math.dist(previous.estimate.point, track.estimate.point)
        elapsed_s = track.first_s - previous.last_s
        slack_m = SEPARATION * self._geometry.spacing_m
        source = previous.last_published
        # Readings that arrive in parts can show one past source twice, each time imprecisely.
        if source is not None and abs(track.first_s - source.first_s) < LATE_S:
            distance_m = min(
                distance_m, math.dist((source.x_m, source.y_m), track.estimate.point) / 1.5
            )
        if distance_m < slack_m:
            return elapsed_s < STATIONARY_REJOIN_S
        is_similar = 1 / 3 < track.estimate.strength_cps / previous.estimate.strength_cps < 3
        reach_m = slack_m + MAX_SPEED_M_S * (track.last_s - previous.last_s)
        is_recent = (previous.motion is not None or elapsed_s >= -8) and elapsed_s < MOVING_REJOIN_S
        return is_similar and is_recent and distance_m < min(reach_m, 8 * self._geometry.spacing_m)

    def _find_track(self, source: Source, excluded: Sequence[Track]) -> Track | None:
        tracks = self._tracker.tracks
        for track in tracks:
            if track.incident == source.incident:
                return track
        spacing_m, point = self._geometry.spacing_m, (source.x_m, source.y_m)
        best, best_ratio = None, 1.0
        for track in tracks:
            limit_m = min(
                max(track.estimate.radius_m + source.radius_m, spacing_m), 1.75 * spacing_m
            )
            if track.incident is None:
                # An estimate from outside the detectors is poor, and a report may be seconds old.
                limit_m += 0.6 * max(self._geometry.get_distance_outside_m(track.estimate.point), 0)
            if track.moved_s is not None:
                limit_m += spacing_m
            ratio = math.dist(track.estimate.point, point) / limit_m
            if ratio < best_ratio and track not in excluded:
                best, best_ratio = track, ratio
        return best

    def _add_foreign_track(self, source: Source, time_s: int) -> Track | None:
        estimate = convert_to_estimate(source, self._geometry.attenuation_per_m)
        unattenuated = estimate._replace(attenuation_per_m=0.0)
        if predict_excess(self._geometry, unattenuated).max() < MIN_VISIBLE_CPS:
            return None
        is_lost = any(
            lost.incident == source.incident and source.last_s <= lost.updated_s
            for lost in self._tracker.lost_tracks
        )
        if is_lost:
            return None
        for track in list(self._tracker.tracks):
            if track.incident is None and not self._is_owned(track, time_s):
                self._tracker.discard(track)
        # A source that has come from afar was not at this position at its onset.
        first_s = source.first_s if source.last_s - source.first_s < 90 else source.last_s - 16
        track = self._tracker.create_track(estimate, min(first_s, time_s), time_s)
        track.incident, track.reported, track.due_s = source.incident, source, time_s
        if find_origin(self._geometry, track, self._tracker.tracks) is not None:
            return None
        self._tracker.add(track)
        return track

    def _follow_report(self, track: Track, source: Source, time_s: int) -> None:
        point = source.x_m, source.y_m
        if math.dist(point, track.estimate.point) > max(
            source.radius_m, 0.25 * self._geometry.spacing_m
        ):
            self._tracker.move(track, point, max(time_s - 3, track.segment_s), time_s)
        elif track.fading_s is None:
            track.estimate = track.estimate._replace(point=point, mode=None)
            track.fitted_s = track.segment_s
