"""Follows each accepted source as a series of stationary segments, until its signal is excluded."""

import math

import numpy as np

from gammamesh.engine import ghosts
from gammamesh.engine.arrays import Flags, Indexes, Point
from gammamesh.engine.evidence import CitedReadings
from gammamesh.engine.exclusions import Exclusion, Exclusions
from gammamesh.engine.fit import Estimate, SourceFit, predict_excess
from gammamesh.engine.history import BLOCK_S, LEVEL
from gammamesh.engine.motion import Surroundings
from gammamesh.engine.motion_filter import MotionFilter
from gammamesh.engine.present_test import NEIGHBOR_COUNT, UNMEASURED
from gammamesh.engine.quarantine import Quarantine
from gammamesh.engine.scanner import Learner, Measurement
from gammamesh.engine.track import Track, convert_to_estimate
from gammamesh.model.config.detection import DetectionConfig

FIT_LENGTH_S = 160
RECENT_LENGTHS_S = np.array([1, 2, 4, 8, 16, 32, 64])
REFIT_NATS = SETTLED_NATS = 60.0
MAX_PERIOD_S = 32
SETTLE_S = 24
"""A source that has not moved for this long is stationary again."""

CHANGE_NATS, MOVING_CHANGE_NATS, ROBUST_CHANGE_NATS = 11.0, 3.0, 4.0
VISIBLE_NATS, REACQUIRE_NATS, ABSENT_NATS = 6.0, 10.0, 9.0
MIN_FADING_S, MAX_FADING_S = 24, 120
MASK_SIGMAS = 0.08
"""Around a moving source, detectors are masked where it adds this much to one second's noise."""

PRESENT_NATS, RETURNED_NATS = 1.0, 8.0
"""A moving source fades at the first level of its filter's presence, and returns at the second."""

SEGMENT_NATS, MAX_SEGMENT_S = 40.0, 20
"""A moving source is located from the fewest seconds that hold this evidence."""

RELOCATION_S = 4
NEAR = 1.5
"""A neighbor's source is located here too when it is within this many spacings of the bounds."""


class Tracker:
    def __init__(
        self,
        learner: Learner,
        config: DetectionConfig,
        exclusions: Exclusions,
        quarantine: Quarantine,
    ) -> None:
        self._learner = learner
        self._geometry = learner.geometry
        self._config = config
        self._exclusions = exclusions
        self._quarantine = quarantine
        self.tracks: list[Track] = []
        self.lost_tracks: list[Track] = []

    def locate(self, point: Point, first_s: int, time_s: int) -> Track | None:
        """Return a new track, not yet added, fitted near `point` to the seconds from `first_s`."""
        estimate = Estimate(point, 0.0, 1.0, 1.0, 0.0, self._geometry.attenuation_per_m)
        track = self.create_track(estimate, first_s, time_s)
        track.min_fit_length_s = 3 * (time_s + 1 - first_s) // 2
        if not self._fit(track, point, time_s):
            return None
        return None if self._may_be_rain(track, time_s) else track

    def _may_be_rain(self, track: Track, time_s: int) -> bool:
        first_s, length_s = self._get_fit_start(track, time_s), ghosts.ONSET_WINDOW_S
        whole = self._measure(track, np.array([first_s]), time_s).select(0)
        if not ghosts.is_like_rain_edge(self._geometry, track, whole):
            return False
        before = self._learner.measure_window(first_s - length_s, first_s - 1, is_net=True)
        last_s = min(first_s + length_s - 1, time_s)
        after = self._learner.measure_window(first_s, last_s, is_net=True)
        return not ghosts.is_abrupt(track, before, after, whole)

    def create_track(self, estimate: Estimate, first_s: int, time_s: int) -> Track:
        return Track(
            estimate=estimate,
            excess_cps=predict_excess(self._geometry, estimate),
            first_s=first_s,
            segment_s=first_s,
            last_s=time_s,
            opened_s=time_s,
            updated_s=time_s,
            due_s=time_s + 1,
        )

    def add(self, track: Track) -> None:
        self.tracks.append(track)
        self._write_offset(track)
        # The onset is uncertain, and falls inside a block.
        last_s = (track.segment_s + 1) // BLOCK_S * BLOCK_S + BLOCK_S - 1
        mask = self._build_mask(track.estimate, 0)
        self._exclusions.add(Exclusion(track.segment_s - 2, mask=mask, last_s=last_s))
        for other in self.tracks:
            other.fitted_s = (
                min(other.fitted_s, other.segment_s) if other is not track else other.fitted_s
            )
            other.due_s = min(other.due_s, track.due_s)

    def discard(self, track: Track) -> None:
        """Forget a track whose signal another track explains."""
        self.tracks.remove(track)
        self._exclusions.remove(track.offset)
        self._exclusions.end(track.mask, track.updated_s)

    def refit(self, track: Track, time_s: int) -> None:
        """Fit a stationary track again, or start to fade it if it is no longer visible."""
        if self._lacks_readings(track, time_s):
            return
        if not self._fit(track, track.estimate.point, time_s):
            first_s = self._get_fit_start(track, time_s)
            if self._measure(track, np.array([first_s]), time_s).reading_count.any():
                self._start_fading(track, max(first_s, time_s - 16), time_s)
        elif time_s - max(track.segment_s, self._learner.history.floor_s) < 2 * FIT_LENGTH_S:
            self._write_offset(track)

    def update(self, track: Track, time_s: int) -> None:
        if track.is_doubtful and track.reported is None:
            self._relocate(track, time_s)
        self._advance_motion(track, time_s)
        if track.fading_s is not None:
            self._search(track, time_s)
        elif not (self._follow_motion if track.motion else self._follow_change)(track, time_s):
            age_s, fitted_age_s = time_s - track.segment_s, track.fitted_s - track.segment_s
            if (
                age_s >= min(1.3 * fitted_age_s, fitted_age_s + 2 * MAX_PERIOD_S)
                or 55 <= time_s - track.opened_s <= 60
            ):
                self.refit(track, time_s)
            if (
                track.moved_s is not None
                and time_s - track.moved_s >= SETTLE_S
                and track.fading_s is None
            ):
                self._exclusions.end(track.mask, track.segment_s + 2 * BLOCK_S)
                track.mask = track.moved_s = track.motion = None
        track.updated_s = time_s
        period_s = min(max((time_s - max(track.segment_s, track.opened_s)) // 3, 1), MAX_PERIOD_S)
        if track.fading_s is not None or track.moved_s is not None:
            period_s = min(period_s, 1 + (time_s - track.segment_s) // 8, 8)
        track.due_s = time_s + period_s
        if time_s < track.opened_s + 56 < track.due_s:
            track.due_s = track.opened_s + 56

    def move(self, track: Track, point: Point, first_s: int, time_s: int) -> None:
        """Start a new segment at `first_s` near `point`, or fade if nothing is visible there."""
        self._start_motion(track, first_s)
        if not self._start_segment(track, point, first_s, time_s):
            self._start_fading(track, first_s, time_s)
            return
        self._advance_motion(track, time_s)
        if track.motion is not None and (
            track.motion.presence_nats < RETURNED_NATS
            or math.dist(track.motion.get_point(), point) > 1.5 * self._geometry.spacing_m
        ):
            track.motion = MotionFilter(self._geometry, track.estimate, first_s - 1)

    def _relocate(self, track: Track, time_s: int) -> None:
        """Move a doubtful track to a source that explains the newest readings better."""
        first_s = max(time_s - RELOCATION_S + 1, track.first_s)
        window = self._measure(track, np.array([first_s]), time_s, is_doubt_ignored=True).select(0)
        point = ghosts.locate_dominant_source(self._geometry, self._config, window)
        if point is not None and math.dist(point, track.estimate.point) > self._geometry.spacing_m:
            track.motion = None
            self._start_segment(track, point, first_s, time_s)

    def _start_segment(self, track: Track, point: Point, first_s: int, time_s: int) -> bool:
        """Locate the source near `point` in the seconds from `first_s`, if it is visible there."""
        previous, previous_segment_s = track.estimate, track.segment_s
        track.segment_s = first_s
        if not self._fit(track, point, time_s):
            track.segment_s = previous_segment_s
            return False
        track.fading_s, track.moved_s = None, time_s
        self._exclusions.end(track.offset, first_s)
        track.offset = None
        self._write_offset(track)
        mask = self._build_mask(previous, 1) | self._build_mask(track.estimate, 1)
        self._replace_mask(track, mask, 2 * first_s - time_s - 2, time_s)
        return True

    def _start_motion(self, track: Track, change_s: int) -> None:
        """Start a filter from the present estimate, shortly before the change at `change_s`."""
        if track.motion is None and not self.is_fixed(track):
            first_s = max(track.segment_s, change_s - MAX_SEGMENT_S, self._learner.history.floor_s)
            track.motion = MotionFilter(self._geometry, track.estimate, first_s - 1)

    def _advance_motion(self, track: Track, time_s: int) -> None:
        if self.is_fixed(track) or (track.motion and time_s - track.motion.time_s > MAX_FADING_S):
            track.motion = None
        elif track.moved_s is not None:
            self._start_motion(track, time_s)
        while track.motion is not None and (second := track.motion.time_s + 1) <= time_s:
            track.motion.update(self._measure(track, np.array([second]), second).select(0))

    def _follow_motion(self, track: Track, time_s: int) -> bool:
        """Move the estimate to the filter's position. Return False if it is there already."""
        motion, spacing_m = track.motion, self._geometry.spacing_m
        assert motion is not None
        if motion.presence_nats <= PRESENT_NATS:
            if not self._follow_change(track, time_s):
                self._start_fading(track, max(time_s - 3, track.segment_s), time_s)
            return True
        shift_m = math.dist(motion.get_point(), track.estimate.point)
        if track.fading_s is None and shift_m < max(0.15 * spacing_m, motion.get_spread_m()):
            return False
        length_s = min(
            SEGMENT_NATS / max(motion.nats_per_s, 0.1),
            spacing_m / max(motion.get_speed_m_s(), 0.1),
            MAX_SEGMENT_S,
        )
        first_s = time_s + 1 - math.ceil(length_s)
        point = motion.get_point((time_s - first_s) / 2)
        is_present = motion.presence_nats >= RETURNED_NATS
        if is_present and self._start_segment(track, point, first_s, time_s):
            motion.include(track.estimate, (time_s - first_s) / 2)
        else:
            track.moved_s = time_s
            mask = self._build_mask(track.estimate._replace(point=point), 1)
            self._replace_mask(track, mask | self._build_mask(track.estimate, 0), time_s, time_s)
        return True

    def is_fixed(self, track: Track) -> bool:
        """Return whether the position is a neighbor's, too far away to improve on."""
        outside_m = self._geometry.get_distance_outside_m(track.estimate.point)
        is_foreign = track.incident is not None and track.published is None
        return is_foreign and outside_m > NEAR * self._geometry.spacing_m

    def _follow_change(self, track: Track, time_s: int) -> bool:
        first_s = self._get_fit_start(track, time_s)
        lengths_s = RECENT_LENGTHS_S[time_s + 1 - first_s > RECENT_LENGTHS_S]
        if len(lengths_s) == 0:
            return False
        slots, surroundings = self._get_surroundings(track)
        windows = self._measure(track, np.append(time_s + 1 - lengths_s, first_s), time_s)
        elapsed_s = lengths_s + float(time_s - track.updated_s)
        change = surroundings.find_change(windows.select((slice(None), slots)), elapsed_s)
        if change is None:
            return False
        rise_cps = windows.excess[change.window] - windows.excess[-1]
        if self.is_fixed(track) and rise_cps @ track.excess_cps > 0:
            return False  # a second source, unless the owner reports that this one has changed
        if track.moved_s is None:
            # One detector's change is more often a vehicle or a fault.
            if change.statistic < CHANGE_NATS or change.robust_statistic < ROBUST_CHANGE_NATS:
                return False
        elif change.statistic < MOVING_CHANGE_NATS:
            return False
        self.move(track, change.point, time_s + 1 - int(lengths_s[change.window]), time_s)
        return True

    def _start_fading(self, track: Track, first_s: int, time_s: int) -> None:
        if track.fading_s is None:
            self._start_motion(track, first_s)
            track.fading_s = track.segment_s = first_s
            track.last_s = max(min(track.last_s, first_s), track.first_s)
            margin_s = max(time_s - first_s, time_s - track.updated_s) + 2
            self._exclusions.end(track.offset, first_s)
            track.offset = None
            self._replace_mask(
                track, self._build_mask(track.estimate, 1), first_s - margin_s, time_s
            )

    def _search(self, track: Track, time_s: int) -> None:
        assert track.fading_s is not None
        is_moving_on = track.motion is not None and track.motion.presence_nats >= RETURNED_NATS
        if is_moving_on and self._follow_motion(track, time_s) and track.fading_s is None:
            return
        fading_for_s = time_s + 1 - track.fading_s
        firsts_s = self._learner.list_onsets(
            np.append(RECENT_LENGTHS_S, 400), time_s, track.fading_s
        )
        slots, surroundings = self._get_surroundings(track)
        windows = self._measure(track, firsts_s, time_s).select((slice(None), slots))
        finding = surroundings.find_source(windows, min(fading_for_s, 10))
        length_s = time_s + 1 - int(firsts_s[finding.window])
        if finding.statistic >= REACQUIRE_NATS and length_s < max(fading_for_s, 3):
            self.move(track, finding.point, time_s + 1 - length_s, time_s)
            if track.fading_s is None:
                return
        if fading_for_s < MIN_FADING_S or time_s < track.hold_s:
            return
        if is_moving_on and fading_for_s <= MAX_FADING_S:
            return
        # A sliding fit weakens as it passes the removal, and a weak source is slow to exclude.
        fraction = max(0.7, 0.8 * track.settled_cps / track.estimate.strength_cps)
        absences = [
            surroundings.compute_absence(windows.select(row), fraction)
            for row in range(len(firsts_s))
        ][-2:]
        is_overdue = fading_for_s > MAX_FADING_S
        if (is_overdue and track.published is None) or any(
            total > ABSENT_NATS and (is_overdue or robust > 2) for total, robust in absences
        ):
            self._exclusions.end(track.mask, max(track.fading_s + 2 * BLOCK_S, time_s - 48))
            track.updated_s = time_s
            self.tracks.remove(track)
            self.lost_tracks = [*self.lost_tracks[-15:], track]

    def _lacks_readings(self, track: Track, time_s: int) -> bool:
        """Return whether a restart or a gap has left too little to improve on the estimate."""
        first_s = self._get_fit_start(track, time_s)
        window = self._measure(track, np.array([first_s]), time_s).select(0)
        expected_count = 0.6 * min(time_s + 1 - track.segment_s, FIT_LENGTH_S)
        expected_nats = 0.5 * track.excess_cps @ (track.excess_cps / window.variance)
        return bool(window.reading_count.max() < expected_count and expected_nats < REFIT_NATS)

    def _get_fit_start(self, track: Track, time_s: int) -> int:
        length_s = min(max(FIT_LENGTH_S, track.min_fit_length_s), 890)
        return min(
            max(track.segment_s, time_s + 1 - length_s, self._learner.history.floor_s), time_s
        )

    def _fit(self, track: Track, anchor: Point, time_s: int) -> bool:
        """Replace the estimate, and return True, if the source is visible in its segment."""
        geometry = self._geometry
        first_s = self._get_fit_start(track, time_s)
        window = self._measure(track, np.array([first_s]), time_s).select(0)
        slots = np.argsort(geometry.compute_distances_m(anchor))
        slots = slots[window.reading_count[slots] > 0]
        if len(slots) == 0:
            return False
        track.fitted_s = time_s
        attenuation_per_m = track.estimate.attenuation_per_m
        reported = None
        if track.reported is not None and track.published is None:
            reported = convert_to_estimate(track.reported, attenuation_per_m)
        if self.is_fixed(track):
            fit = SourceFit(
                geometry, self._config, slots, window.select(slots), anchor, attenuation_per_m
            )
            estimate = fit.fit_strength(track.estimate.radius_m)
        else:
            slots = slots[:NEIGHBOR_COUNT]
            fit = SourceFit(
                geometry, self._config, slots, window.select(slots), anchor, attenuation_per_m
            )
            estimate = fit.locate()
        if reported is not None and estimate.statistic < 15:
            reported_excess = predict_excess(geometry, reported)
            if reported_excess @ (reported_excess / window.variance) < 100:
                estimate = reported  # too faint here for this region's own fit to be better
        if estimate.statistic < VISIBLE_NATS and estimate is not reported:
            return False
        if track.motion is not None and estimate is not reported:
            # A few seconds of readings can fit a distant, much stronger source as well.
            limit_m = geometry.spacing_m + 2 * track.motion.get_spread_m()
            if math.dist(estimate.point, anchor) > limit_m:
                return False
        track.estimate, track.last_s, track.surroundings = estimate, time_s, None
        if estimate.statistic >= SETTLED_NATS:
            lower_cps = estimate.strength_cps * math.exp(-estimate.log_sd)
            track.settled_cps = min(
                max(track.settled_cps, lower_cps), self._config.target_strength_cps
            )
        track.excess_cps = predict_excess(geometry, estimate)
        if track.is_doubtful or not track.was_published:
            # A long window dilutes a step in its last seconds, so those are checked too.
            newest = self._measure(track, np.array([max(time_s - 1, first_s)]), time_s).select(0)
            track.is_doubtful = (
                ghosts.is_lifted(window, track.excess_cps, slots)
                or ghosts.is_lifted(newest, track.excess_cps, slots)
                or ghosts.is_in_silent_halo(geometry, estimate.point, window)
            )
        counts = self._learner.history.get_counts(first_s, time_s)[:, slots]
        track.citation = CitedReadings(slots, first_s, counts)
        return True

    def _measure(
        self, track: Track, firsts_s: Indexes, time_s: int, *, is_doubt_ignored: bool = False
    ) -> Measurement:
        """Measure the excess that neither the background nor another track explains."""
        self._exclusions.write()
        windows = self._learner.measure(
            firsts_s, time_s, is_net=False, reference_s=int(firsts_s[-1])
        )
        lengths_s = time_s + 1 - firsts_s
        for other in self.tracks:
            if other is not track and not (is_doubt_ignored and other.is_doubtful):
                last_s = time_s if other.fading_s is None else other.fading_s - 1
                shares = np.clip(
                    (last_s + 1 - np.maximum(firsts_s, other.first_s)) / lengths_s, 0, 1
                )
                excess = np.outer(shares, other.excess_cps)
                windows.excess[:] -= excess
                windows.variance[:] += ((0.2 if other.moved_s is None else 0.6) * excess) ** 2
                windows.background[:] += excess
        is_ignored = self._quarantine.mask
        windows.reading_count[:, is_ignored], windows.variance[:, is_ignored] = 0, UNMEASURED
        return windows

    def _get_surroundings(self, track: Track) -> tuple[Indexes, Surroundings]:
        slots = np.argsort(self._geometry.compute_distances_m(track.estimate.point))[
            :NEIGHBOR_COUNT
        ]
        if track.surroundings is None:
            track.surroundings = Surroundings(
                self._geometry, track.estimate, slots, self.is_fixed(track)
            )
        return slots, track.surroundings

    def _write_offset(self, track: Track) -> None:
        self._exclusions.remove(track.offset)
        track.offset = self._exclusions.add(Exclusion(track.segment_s, offset=track.excess_cps))

    def _build_mask(self, estimate: Estimate, margin: float) -> Flags:
        """Return the slots that the source would lift if it were `margin` spacings closer."""
        geometry, history = self._geometry, self._learner.history
        distances_m = geometry.compute_distances_m(estimate.point) - margin * geometry.spacing_m
        distances_m = np.maximum(distances_m, 0.1 * geometry.spacing_m)
        excess_cps = estimate.strength_cps * (geometry.reference_m / distances_m) ** 2
        excess_cps *= np.exp(estimate.attenuation_per_m * (geometry.reference_m - distances_m))
        levels_cps = history.get_block(history.learned_block)[LEVEL]
        mask: Flags = excess_cps > MASK_SIGMAS * math.sqrt(max(float(levels_cps.mean()), 1.0))
        return mask

    def _replace_mask(self, track: Track, mask: Flags, first_s: int, time_s: int) -> None:
        if track.mask is not None:
            self._exclusions.end(track.mask, time_s)
            first_s = max(first_s, track.mask.first_s)
        track.mask = self._exclusions.add(Exclusion(first_s, mask=mask))
