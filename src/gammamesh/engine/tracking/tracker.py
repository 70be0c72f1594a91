"""Applies what the tests say of each accepted source to its track and to the background model."""

import math

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, Point, Span
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import (
    Change,
    ChangeKind,
    build_correction,
    build_transient,
)
from gammamesh.engine.background.history import Fit, History
from gammamesh.engine.background.readings import LATE_S, PAGE_S
from gammamesh.engine.background.source_prior import MAX_MISFIT_RATIO
from gammamesh.engine.detection.classifier import PEAK_REACH, Candidate, find_onset_span
from gammamesh.engine.detection.fit import (
    Estimate,
    JointEstimate,
    Locator,
    Measurement,
    compute_statistic,
    predict_excess,
)
from gammamesh.engine.detection.quarantine import Quarantines
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents import association
from gammamesh.engine.incidents.evidence import CitedReadings
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.course import Course
from gammamesh.engine.tracking.source_meter import SourceMeter, compute_absence_nats
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.engine.tracking.track_changes import TrackChanges, assume_estimate

WINDOW_S = 240
"""The most readings of a detector that an estimate uses. With half as many it is final."""

SETTLING_S = 45
"""A source counts as standing once it has been at one position for this long."""

PAST_S = 60
"""A source whose newest readings are this old when it is found has been seen in late ones only."""

TRAIL_S = 120
"""A course is extrapolated this far back to explain a rise."""

SIMULTANEOUS_S = 8
"""[tuned] Onsets that are closer together may be one."""

FRINGE_SHARE = 0.3
"""[tuned] Of the energy of an excess: a source that can add this much explains it."""

ESTIMATE_NATS = 25.0
"""A moving source is located from as many seconds as give about this much."""

MAX_STRENGTH_RATIO = 3.0
"""A fit that is this much stronger or weaker than a known source describes something else."""

NEAREST_SLOT_COUNT = 8
"""[physics] The detectors that give most of the evidence of a source."""

GROWTH_SDS = 2.0
"""A source's growth frees this multiple of each measured step."""

REVISION_SHARE = 0.3
"""[tuned] Of its radius: the scene's estimate replaces a track's at once if it differs by this."""

STEP_S = 2
"""A moving source is tested at most this often."""


def is_past(track: Track) -> bool:
    """Return whether only late readings have shown this source."""
    return track.last_s < track.found_s - PAST_S


def is_late(track: Track) -> bool:
    """Return whether this source was found after its newest readings had ceased to be news."""
    return track.last_s < track.found_s - association.LATE_S


class Tracker:
    """`fading` holds the standing tracks whose newest readings may not be theirs any more."""

    def __init__(
        self,
        geometry: Geometry,
        state: EngineState,
        history: History,
        locator: Locator,
        meter: SourceMeter,
        quarantines: Quarantines,
    ) -> None:
        self._geometry = geometry
        self._state = state
        self._history = history
        self._locator = locator
        self._meter = meter
        self._quarantines = quarantines
        self.changes = TrackChanges(geometry, state, history, locator)
        self.fading = self.changes.fading
        self.joint_estimates: dict[Track, JointEstimate] = {}

    def is_fading(self, track: Track) -> bool:
        return track in self.fading

    def locate_candidate(self, candidate: Candidate, fit: Fit) -> tuple[Estimate, Floats]:
        """Return a first estimate, and the steps [slots] behind it."""
        geometry, before = self._geometry, fit.states[candidate.bin_index]
        informations = fit.outputs[candidate.bin_index, smoother.INFORMATION]
        is_used = candidate.contrast.weights > 0
        window = Measurement(
            candidate.measure_steps(fit),
            1 / (informations * is_used + 1e-30),
            fit.sums[1, candidate.bin_index :].sum(axis=0) * is_used,
            before[smoother.REFERENCE] + np.maximum(before[smoother.EXCESS], 0),
        )
        points = [candidate.point, geometry.get_point(candidate.slot)]
        points = points[: 1 + (math.dist(*points) > PEAK_REACH * geometry.spacing_m)]
        estimates = filter(None, (self._locator.locate(window, point) for point in points))
        estimate = max(estimates, key=lambda item: item.statistic, default=None)
        return estimate or assume_estimate(
            self._geometry, candidate.point, candidate.strength_cps
        ), window.excess

    def add_track(
        self,
        estimate: Estimate,
        steps: Floats | None,
        start: Span,
        first_s: int,
        last_s: int,
        *,
        is_external: bool = False,
    ) -> Track:
        """Add a standing source that arrived within `start`."""
        track = self.create_track(estimate, first_s, last_s)
        track.is_external = is_external
        self.changes.add_standing_change(track, start, steps)
        return track

    def add_grown_track(
        self, estimate: Estimate, window: Measurement, onset_s: int, span: Span
    ) -> Track:
        """Add a source that has grown since `onset_s` without a step, from `window` of `span`."""
        track = self.create_track(estimate, onset_s, span[1] - 1)
        self.changes.add_earlier_change(track, onset_s)
        self.refit(track, estimate, window, span, is_grown=True)
        return track

    def refit(
        self, track: Track, estimate: Estimate, window: Measurement, span: Span, *, is_grown: bool
    ) -> None:
        """Give a standing source that has changed without a step the `estimate` of `window`."""
        self.set_estimate(track, estimate, window, track.estimate.point, *span)
        self.changes.fit_change(track, self._state.changes[track.change_id], window.excess, window)
        if is_grown:
            track.changed_s = span[1] - 1

    def end_decayed(self, track: Track, remainder_cps: Floats, fit: Fit) -> None:
        """End a source that has faded without a step. What is left of it becomes a disturbance."""
        change, track.change_id = self._state.changes[track.change_id], -1
        change.kind, change.excess = ChangeKind.DISTURBANCE, remainder_cps
        track.earlier_change_ids = []
        self.end(track, (fit.end_s - 1, fit.end_s), fit)

    def add_joint_track(self, joint: JointEstimate, start: Span, fit: Fit) -> Track:
        """Add a source that the scene has found to stand since `start`."""
        track = self.add_track(joint.estimate, joint.signal, start, start[1] - 1, fit.end_s - 1)
        track.is_companion, self.joint_estimates[track] = True, joint
        self.refine(track, fit)
        return track

    def restart_stay(self, track: Track, joint: JointEstimate, span: Span, fit: Fit) -> None:
        """Give a standing source the estimate that the scene has for the time after `span`."""
        track.estimate = joint.estimate
        self.changes.add_standing_change(track, self.changes.end_change(track, span), joint.signal)
        self.joint_estimates[track] = joint
        self.refine(track, fit)

    def correct_estimate(self, track: Track, fit: Fit) -> bool:
        """Give `track` the scene's estimate at once, and forget its own. Return whether it has."""
        change, joint = self._state.changes[track.change_id], self.joint_estimates[track]
        track.estimate, change.variance, track.is_companion = (
            joint.estimate,
            0 * change.variance,
            True,
        )
        self._fit_joint_change(track, joint)
        self.fading.discard(track)
        self.refine(track, fit)
        return self.is_consistent(track.estimate, joint.estimate)

    def has_newer_estimate(self, track: Track) -> bool:
        """Return whether the scene's estimate of `track` differs notably from its own."""
        if (joint := self.joint_estimates.get(track)) is None:
            return False
        new, old = joint.estimate, track.estimate
        log_ratio = abs(math.log(new.strength_cps / old.strength_cps))
        is_moved = math.dist(new.point, old.point) > REVISION_SHARE * new.radius_m
        return (
            is_moved or log_ratio > new.log_sd or new.radius_m * (1 - REVISION_SHARE) > old.radius_m
        )

    def has_grown_in_scene(self, track: Track) -> bool:
        """Return whether the scene's strength of `track` exceeds the 95% bounds of its own.

        The background model then holds that excess, so the long-term comparison sees no growth.
        """
        joint, own = self.joint_estimates.get(track), track.estimate
        bound_cps = own.strength_cps * math.exp(2 * own.log_sd)
        return joint is not None and joint.estimate.strength_cps > bound_cps

    def is_shown(self, signal: Floats, first_s: int, fit: Fit) -> bool:
        """Return whether the unexplained counts since `first_s` show the excess `signal`."""
        start_s = min(max(first_s, fit.end_s - WINDOW_S), fit.end_s - 1)
        window = self._meter.measure_total([], fit, start_s, fit.end_s, min(first_s, start_s))
        return compute_absence_nats(window, signal) < -PARAMETERS.exclusion_nats

    def has_left(self, point: Point, signal: Floats, fit: Fit) -> bool:
        """Return whether a source left `point` in a gap, and the counts exclude half of `signal`.

        The scene can fit a stay whose steps it cannot date as a source that a shadow cancels.
        """
        ends_s = [
            change.end[1]
            for change in self._state.changes.values()
            if change.kind is ChangeKind.SOURCE and change.end and change.end != change.start
            if change.end[1] - change.end[0] > PAGE_S
            if math.dist(change.point, point) < self._geometry.spacing_m
        ]
        if not ends_s or max(ends_s) > fit.end_s - LATE_S:
            return False
        first_s = max(*ends_s, fit.end_s - WINDOW_S)
        window = self._meter.measure_total([], fit, first_s, fit.end_s, min(ends_s))
        return compute_absence_nats(window, signal / 2) >= PARAMETERS.exclusion_nats

    def find_start(self, estimate: Estimate, fit: Fit, default: Span) -> Span:
        """Return when the counts show `estimate` to have arrived, or `default` if they do not."""
        excess = predict_excess(self._geometry, estimate)
        scores = fit.outputs[:, smoother.SCORE] @ excess
        informations = fit.outputs[:, smoother.INFORMATION] @ excess**2 + 1e-12
        nats = scores * np.abs(scores) / (2 * informations)
        if nats.max() < PARAMETERS.support_nats:
            return default
        return find_onset_span(fit.edges_s, list(range(len(nats))), nats)

    def discard(self, track: Track) -> None:
        """Remove `track`, and its standing excess as far as the history still holds its start."""
        change = self._state.changes.get(track.change_id)
        if change is not None and change.start[0] >= self._state.edges_s[0]:
            del self._state.changes[track.change_id]
            self._history.reopen(change.start)
        elif change is not None:
            change.end = self._state.time_s, self._state.time_s + 1
        for key in self._state.changes.keys() & track.passage_ids.values():
            self._state.changes[key].passage = None  # another track may subtract that source too
        self._state.tracks.remove(track)
        self.fading.discard(track)

    def is_final(self, track: Track) -> bool:
        """Return whether the estimate of a standing source has all the readings that it needs."""
        if track.citation is None:
            return False
        reading_counts = (track.citation.counts[:, :NEAREST_SLOT_COUNT] >= 0).sum(axis=0)
        return len(reading_counts) > 0 and 2 * np.median(reading_counts) > WINDOW_S

    def refine(self, track: Track, fit: Fit, *, is_confirmation: bool = False) -> None:
        """Estimate a standing source from the readings since its last change, if they tell more.

        With `is_confirmation`, newer readings that agree with the estimate are enough. Otherwise
        a final estimate yields only to readings that refute it, with a higher statistic.
        """
        change, previous = self._state.changes[track.change_id], track.estimate
        end_s = self._find_window_end_s(track, fit)
        first_s = track.first_s if change.start[0] <= track.first_s else change.start[1]
        if is_past(track) and end_s > track.last_s + 1:
            first_s = max(first_s, track.last_s + 1)
        # A past track is fitted only once, so it needs some seconds after another source's change.
        limit_s = end_s - SIMULTANEOUS_S * is_past(track)
        first_s = max(first_s, self._find_interference_end_s(track, limit_s))
        first_s = min(max(first_s, end_s - WINDOW_S), end_s - 1)
        window = self._meter.measure_mean(track, fit, first_s, end_s, end_s)
        if self._adopt_joint_estimate(track, window, first_s, end_s):
            return
        estimate = self._meter.locate_source(window, previous.point, previous.attenuation_per_m)
        if estimate is not None and self._is_other_source(track, estimate, fit):
            return
        is_first = track.citation is None and not track.is_external
        is_new = self._state.time_s <= track.found_s + SETTLING_S and not track.is_external
        # Another engine, or this one before late readings, may have seen only its fringe.
        is_new |= track.is_doubtful or track.citation is None
        if estimate is not None:
            is_better = is_first or estimate.statistic > previous.statistic
            is_needed = is_better or is_confirmation or track.citation is None
            is_steady = self._is_steady(track, change, first_s, end_s)
            is_accepted = is_steady and self._is_refuted(track, estimate, window)
            if self.is_final(track) and not is_confirmation:
                is_accepted &= is_better
            elif is_needed:
                is_accepted |= (is_new and is_better) or self.is_consistent(estimate, previous)
            if is_accepted and not self._has_left_in_backfill(track, fit, end_s):
                self.set_estimate(track, estimate, window, previous.point, first_s, end_s)
                if change.start[0] >= self._state.edges_s[0]:
                    self.changes.fit_change(track, change, window.excess, window)
                slots = self._locator.find_overloaded(window, estimate)
                self._quarantines.add_overloaded(slots, change.start, end_s)
        elif self._is_absent(track, change, window):
            self.end(track, (first_s - 1, first_s), fit)
            return
        if is_first and track.citation is None:
            self.set_estimate(track, previous, window, previous.point, first_s, end_s)
        track.is_doubtful = self._locator.is_doubtful(window, track.estimate) or (
            is_first and estimate is None
        )

    def _is_other_source(self, track: Track, estimate: Estimate, fit: Fit) -> bool:
        """Return whether `estimate`, far from the located `track`, fits something else.

        It is the source of `track` only if it explains that as its fringe. The side of a shower
        also fits a strong, distant source, but rain doubles no rate.
        """
        reach_m = PEAK_REACH * self._geometry.spacing_m + track.estimate.radius_m
        if track.citation is None or math.dist(estimate.point, track.estimate.point) < reach_m:
            return False
        if not (track.is_doubtful or self._can_explain(estimate, track.signal)):
            return True
        levels_cps = fit.states[-1, smoother.REFERENCE]
        is_doubled = (predict_excess(self._geometry, estimate) > levels_cps) & (levels_cps > 0)
        return fit.get_wetness() > PARAMETERS.dry_field and not is_doubled.any()

    def _can_explain(self, estimate: Estimate, excess: Floats) -> bool:
        # A ceiling above the excess at one detector cannot explain the excess at another.
        explained = np.minimum(self._locator.predict_ceiling(estimate), excess)
        return bool(explained @ excess >= FRINGE_SHARE * excess @ excess)

    def _adopt_joint_estimate(
        self, track: Track, window: Measurement, first_s: int, end_s: int
    ) -> bool:
        """Give `track` the scene's estimate, citing `window`. Return whether it has one."""
        if (joint := self.joint_estimates.get(track)) is None:
            return False
        if self._locator.locate_occluded(window, joint.estimate):  # the scene has no walls
            return False
        estimate = self._locator.enclose_mirror(window, joint.estimate)
        slots = self._locator.select_slots(window, estimate.point)
        responses = predict_excess(self._geometry, estimate)[slots]
        estimate = estimate._replace(statistic=compute_statistic(window.select(slots), responses))
        is_shown = estimate.statistic >= PARAMETERS.support_nats or track.is_companion
        if not (len(slots) and is_shown):
            return False
        # Readings that another source dominates support an audit less than the cited ones do.
        is_weaker = estimate.statistic < min(track.estimate.statistic, 2 * ESTIMATE_NATS)
        if track.citation and is_weaker and not self.has_newer_estimate(track):
            return True
        self.set_estimate(track, estimate, window, estimate.point, first_s, end_s)
        self._fit_joint_change(track, joint)
        track.is_doubtful = self._locator.is_doubtful(window, estimate) and not track.is_companion
        return True

    def _fit_joint_change(self, track: Track, joint: JointEstimate) -> None:
        change = self._state.changes[track.change_id]
        self.changes.joint_signals[change] = joint.signal
        self.changes.fit_change(track, change, joint.signal, None)

    def assume_joint_signal(self, track: Track, signal: Floats) -> None:
        """Take `signal` [slots] as the excess of `track`, whatever its estimate is."""
        change = self._state.changes[track.change_id]
        self.changes.joint_signals[change] = signal
        self.changes.apply_joint_signal(track, change)

    def forget_joint_estimates(self) -> None:
        self.joint_estimates, self.changes.joint_signals = {}, {}

    def _has_left_in_backfill(self, track: Track, fit: Fit, end_s: int) -> bool:
        """Return whether a past `track` is absent at `end_s`. A mean until then dilutes it."""
        if not (track.citation and is_past(track)) or end_s - LATE_S <= track.last_s:
            return False
        window = self._meter.measure_mean(track, fit, end_s - LATE_S, end_s, track.first_s)
        return compute_absence_nats(window, track.signal) > 0

    def _is_absent(self, track: Track, change: Change, window: Measurement) -> bool:
        """Return whether `window` refutes a stay that was assumed for lack of readings.

        Such a stay has no step, so the change test finds no end.
        """
        nats = compute_absence_nats(window, track.signal)
        return nats > PARAMETERS.support_nats and self._is_assumed(track, change)

    def _is_assumed(self, track: Track, change: Change) -> bool:
        """Return whether the stay `change` of a moving source began after its last evidence."""
        is_uncited = track.citation is not None and track.last_s < change.start[0]
        return is_uncited and self.has_moved_since(track, track.last_s)

    def _find_window_end_s(self, track: Track, fit: Fit) -> int:
        """Return the end of `fit`, or that of the readings around `track` if they are much older.

        The counters may have stopped before their backfill, and an alarm needs readings to cite.
        """
        is_read = fit.sums[1][:, self.list_nearest_slots(track.estimate.point)].any(axis=1)
        end_s = int(fit.edges_s[1:][is_read].max(initial=0))
        return end_s if track.first_s < end_s < fit.end_s - WINDOW_S / 2 else fit.end_s

    def is_awaiting_readings(self, track: Track) -> bool:
        """Return whether late readings of the cited seconds of `track` are arriving or untested."""
        citation, store = track.citation, self._history.store
        return citation is not None and store.is_filling(
            (citation.first_s, citation.last_s + 1), self._state.time_s
        )

    def is_untested(self, point: Point, span: Span) -> bool:
        """Return whether `span` lacks readings around `point`, or has some that await a rerun."""
        if span[1] <= span[0]:
            return False
        is_unread = np.count_nonzero(self.compute_read_shares(point, *span) <= 1 / 2) > LATE_S
        return bool(is_unread) or self._history.store.is_filling(span, self._state.time_s)

    def include_late_readings(self, track: Track, fit: Fit) -> None:
        """Estimate a past stay again, if readings of its cited seconds have arrived since."""
        citation, known = track.citation, track.estimate
        if citation is None or any(
            c.passage is not None for c in track.list_changes(self._state.changes)
        ):
            return
        span = citation.first_s, citation.last_s + 1
        is_read = self._history.read_counts(*span)[:, citation.slots] >= 0
        if (is_read & (citation.counts < 0)).any():
            window = self._meter.measure_mean(track, fit, *span, span[0])
            estimate = self._meter.locate_source(window, known.point, known.attenuation_per_m)
            if estimate is not None and self.is_consistent(estimate, known):
                self.set_estimate(track, estimate, window, known.point, *span)

    def is_in_view(self, track: Track) -> bool:
        """Return whether `track` stands, and the readings of the last page agree with that."""
        if track.state is not TrackState.STANDING or self.is_fading(track) or is_past(track):
            return False
        end_s = self._state.time_s + 1
        shares = self.compute_read_shares(track.estimate.point, end_s - PAGE_S, end_s)
        is_assumed = self._is_assumed(track, self._state.changes[track.change_id])
        return shares.mean() > 1 / 2 and not is_assumed

    def is_only_in_backfill(self, signal: Floats, onset: Span, fit: Fit) -> bool:
        """Return whether a source of `signal` began in an untested late page, and may have left.

        A step up to the present dilutes it, so the test of that page estimates it better. A diluted
        source is too faint for the newest seconds to exclude, so the later half must show it.
        """
        first_s, end_s = onset
        numbers = range(first_s // PAGE_S, end_s // PAGE_S + 1)
        if self._history.store.late_pages.isdisjoint(numbers) or end_s > fit.end_s - LATE_S:
            return False

        def measure_absence(length_s: int) -> float:
            window = self._meter.measure_total([], fit, fit.end_s - length_s, fit.end_s, first_s)
            return compute_absence_nats(window, signal)

        half_s = min((fit.end_s - end_s) // 2, WINDOW_S)
        return measure_absence(LATE_S) > 0 or (
            half_s > LATE_S and measure_absence(half_s) > -PARAMETERS.exclusion_nats
        )

    def _find_interference_end_s(self, track: Track, end_s: int) -> int:
        """Return when another source last came or left near `track` before `end_s`, or 0.

        A mean across that time holds an unknown part of it, which a fit would take for `track`.
        """
        own_ids, signal = {track.change_id, *track.earlier_change_ids}, track.signal
        return max(
            (
                span[1]
                for key, change in self._state.changes.items()
                for span in (change.start, change.end)
                if change.kind is ChangeKind.SOURCE
                and key not in own_ids
                and change.passage is None
                and span is not None
                and span[1] < end_s
                and change.excess @ signal > FRINGE_SHARE * signal @ signal
            ),
            default=0,
        )

    def _is_steady(self, track: Track, change: Change, first_s: int, end_s: int) -> bool:
        """Return whether no source is known to have come or gone from `first_s` to `end_s`.

        A mean across another's step has no background, and a past source may have left.
        """
        if is_past(track) and first_s > track.last_s:
            return False
        first_s = max(first_s, change.start[1] + SIMULTANEOUS_S)
        return not any(
            span is not None and span[0] < end_s and span[1] > first_s
            for other in self._state.changes.values()
            if other.kind is ChangeKind.SOURCE and other is not change and other.passage is None
            for span in (other.start, other.end)
        )

    def _is_refuted(self, track: Track, estimate: Estimate, window: Measurement) -> bool:
        """Return whether `window` has more readings than `track` cites, and prefers `estimate`.

        A higher statistic does not show a better fit: an overestimate has one, too. A vague fit
        with a lower one, despite more readings, shows the errors of other sources. After a plateau,
        any such fit shows counters that wrap.
        """
        is_vague = estimate.radius_m > max(track.estimate.radius_m, self._geometry.spacing_m)
        is_vague |= track.estimate.saturated and track.estimate.mode is None
        if track.citation is None or (is_vague and estimate.statistic < track.estimate.statistic):
            return False
        slots = self._locator.select_slots(window, estimate.point)
        if window.reading_count[slots].sum() <= np.count_nonzero(track.citation.counts >= 0):
            return False
        if is_displaced(track.estimate, estimate):
            return True
        excess, variance, *_ = window.select(slots)
        before, after = (
            predict_excess(self._geometry, item)[slots] for item in (track.estimate, estimate)
        )
        weights = 1 / (variance + (PARAMETERS.source_scatter_sd * after) ** 2)
        nats = weights @ ((excess - before) ** 2 - (excess - after) ** 2) / 2
        return bool(nats >= PARAMETERS.support_nats)

    def is_fringe(self, track: Track, excess: Floats, onset: Span) -> bool:
        """Return whether `excess` began with a change of `track`, and is within its scatter."""
        if not self._can_explain(track.estimate, excess):
            return False
        if track.state is TrackState.MOVING:
            return onset[1] + SIMULTANEOUS_S >= track.first_s and not track.is_followed
        change = self._state.changes.get(track.change_id)
        if change and self.changes.keeps_rest_prior(track, change):
            # Parking is no step, so a vague onset that only includes it is another source's.
            return max(abs(time_s - change.start[0]) for time_s in onset) <= 2 * SIMULTANEOUS_S
        spans = [(track.first_s, track.first_s), *([change.start] if change else [])]
        return any(
            span[0] - SIMULTANEOUS_S <= onset[1] and onset[0] <= span[1] + SIMULTANEOUS_S
            for span in spans
        )

    def widen_arrival(self, track: Track, candidate: Candidate, fit: Fit) -> bool:
        """If `candidate` began with a standing source, take it as that source's own excess."""
        change, onset = self._state.changes[track.change_id], candidate.onset
        distance_m = math.dist(candidate.point, track.estimate.point)
        slack_s = (SIMULTANEOUS_S + 1) * (distance_m > PEAK_REACH * self._geometry.spacing_m)
        if onset[0] >= change.start[1] + slack_s or change.start[0] < self._state.edges_s[0]:
            return False
        if self._was_absent_before(track, change, onset[0], fit):
            if onset[1] < change.start[0] - LATE_S:
                return self._mask_earlier_visit(candidate, (onset[0], change.start[0] - LATE_S))
            onset = change.start[0], onset[1]
        last_s = max(change.start[1], min(onset[1], fit.end_s - 1))
        change.start = min(onset[0], change.start[0]), last_s
        change.variance = change.variance + candidate.template**2
        self._history.reopen(change.start)
        return True

    def _was_absent_before(self, track: Track, change: Change, onset_s: int, fit: Fit) -> bool:
        """Return whether the counts exclude `track` just before `change`, long after `onset_s`."""
        end_s = change.start[0]
        if onset_s >= end_s - SETTLING_S:
            return False
        window = self._meter.measure_mean(track, fit, end_s - SETTLING_S, end_s, onset_s)
        return compute_absence_nats(window, track.signal) >= PARAMETERS.support_nats

    def _mask_earlier_visit(self, candidate: Candidate, span: Span) -> bool:
        """Leave `candidate` to a rerun, which dates its end. Return whether that mask is new."""
        if any(change.start == span for change in self._state.changes.values()):
            return False
        excess = MAX_MISFIT_RATIO * candidate.template
        self._state.add_change(build_transient(candidate.point, excess, span))
        self._history.reopen(span)
        return True

    def absorb_growth(self, candidate: Candidate, fit: Fit) -> bool:
        """Take a lasting rise as the growth of a standing source that already adds more there.

        The long-term comparison then measures that growth. Return whether there is such a source.
        """
        steps, slot = candidate.contrast.steps.clip(0), candidate.slot
        if candidate.count_seconds(fit) < PARAMETERS.covered_deadline_s:
            return False
        for track in self._state.tracks:
            is_steady = track.state is TrackState.STANDING and not self.is_fading(track)
            if is_steady and 0 < steps[slot] < track.signal[slot]:
                variances = np.minimum(np.maximum(steps, candidate.template), track.signal) ** 2
                rows = np.outer((0, 0, 0, GROWTH_SDS**2), variances)
                correction = build_correction(track.estimate.point, rows, candidate.onset)
                correction.variance = variances
                is_new = not any(
                    change.correction is not None and change.start == correction.start
                    for change in self._state.changes.values()
                )
                if is_new := is_new and candidate.onset[0] >= self._state.edges_s[0]:
                    self._state.add_change(correction)
                    self._history.reopen(candidate.onset)
                return is_new
        return False

    def find_stay(self, track: Track, candidate: Candidate) -> Span | None:
        """Return when `track` was at `candidate`, if it has left and the onset is no later."""
        reach_m, onset = PEAK_REACH * self._geometry.spacing_m, candidate.onset
        if (course := track.course) is not None:
            end_s = track.path.first_s if track.path else course.time_s
            times_s = range(max(onset[0], course.time_s - TRAIL_S), end_s)
            near_s = [
                s for s in times_s if math.dist(course.get_point(s), candidate.point) < reach_m
            ]
            return (onset[0], near_s[-1] + 1) if near_s else None
        if track.ended_s is None or onset[0] >= track.last_s or self._has_passed(track, onset[0]):
            return None
        is_near = math.dist(track.estimate.point, candidate.point) < reach_m
        if is_near or self.is_fringe(track, candidate.template, onset):
            return min(onset[0], track.first_s), track.ended_s
        return None

    def _has_passed(self, track: Track, time_s: int) -> bool:
        """Return whether `track` is subtracted from the counts, from `time_s` to its end."""
        own = list(filter(None, map(self._state.changes.get, track.earlier_change_ids)))
        later = [change for change in own if change.end is None or change.end[1] > time_s]
        return bool(later) and all(change.passage is not None for change in later)

    def discount_stay(self, track: Track, candidate: Candidate, span: Span) -> bool:
        """Let `track` explain `candidate` within `span`. Return whether that is new."""
        changes = self._state.changes
        transient = build_transient(candidate.point, MAX_MISFIT_RATIO * candidate.template, span)
        for key in changes.keys() & track.earlier_change_ids:
            known = changes[key]
            is_spanned = (
                known.end == known.start
                and known.end[0] <= span[0] < span[1] <= known.end[1] + SIMULTANEOUS_S
            )
            if is_spanned and known.excess[candidate.slot] > candidate.template[candidate.slot]:
                return False
        if span[1] <= self._state.edges_s[0]:
            return False
        self.changes.remember_change(track, self._state.add_change(transient))
        self._history.reopen(span)
        return True

    def change(
        self, track: Track, span: Span, point: Point, fit: Fit, *, may_end: bool = False
    ) -> bool:
        """Estimate a standing source that changed in `span`. Return whether the model has changed.

        With `may_end`, it ends if the fit shows something else than that source at a new position.
        """
        previous, state = track.estimate, self._state
        first_s = min(max(span[1], fit.end_s - WINDOW_S), fit.end_s - 1)
        # The field must not be fitted to readings of which the source may hold any part.
        key = state.add_change(build_transient(point, track.signal, (span[0], fit.end_s)))
        # Nor to the excess of a past source, which has probably been absent for minutes.
        change = state.changes[track.change_id]
        end, change.end = change.end, span if is_past(track) else change.end
        fit = self._history.fit(fit.end_s, is_fine=True)
        del state.changes[key]
        change.end = end
        window = self._meter.measure_mean(track, fit, first_s, fit.end_s, span[0])
        is_walled = bool(previous.sightlines) and change.start[1] + SIMULTANEOUS_S < span[1]
        if is_walled and self._locator.has_further_source(window, track.signal, point):
            # Behind walls, a refit can explain any added pattern, and the scene does not run.
            return self._add_further_source(track, window, span, point, fit)
        estimate = self._meter.locate_source(window, point, previous.attenuation_per_m)
        if estimate is None:
            return False
        distance_m = math.dist(estimate.point, previous.point)
        growth = math.log(estimate.strength_cps / previous.strength_cps)
        min_growth = 2 * math.hypot(previous.log_sd, estimate.log_sd)
        is_other = growth < -min_growth or estimate.statistic < ESTIMATE_NATS
        if may_end and is_other and distance_m > self._geometry.spacing_m:
            self.end(track, span, fit)
            return True
        if distance_m > PEAK_REACH * self._geometry.spacing_m + previous.radius_m:
            return False
        has_risen = (window.excess - track.signal) @ (track.signal * (window.reading_count > 0)) > 0
        is_rise = has_risen or distance_m > self._geometry.spacing_m
        if is_rise and growth < -min_growth and fit.end_s - first_s < SIMULTANEOUS_S:
            return False  # a few seconds fit a rise of one detector as a weaker source beside it
        # A reported position may be only a fringe, like one that lacked the nearest readings.
        was_seen = self._cites_readings_near(track, estimate.point)
        cited_s = track.citation.first_s if track.citation else span[0]
        elapsed_s = (first_s + fit.end_s - cited_s - track.last_s) / 2
        has_moved = is_displaced(previous, estimate)
        is_settled = track.changed_s + SETTLING_S <= span[0]
        is_beside = has_moved and was_seen and distance_m >= self._geometry.spacing_m / 2
        if is_settled and is_beside and has_risen and growth > min_growth:
            # A source that moves does not gain strength, so this one stays and another has come.
            return self._add_further_source(track, window, span, estimate.point, fit)
        self.set_estimate(track, estimate, window, point, first_s, fit.end_s)
        # A further source beside a settled one shifts the centroid, although neither moves.
        is_joined = has_risen and growth > 0 and distance_m < self._geometry.spacing_m / 2
        is_joined = is_joined and is_settled
        if has_moved or growth > min_growth:
            track.changed_s = fit.end_s - 1
        self.changes.add_standing_change(track, self.changes.end_change(track, span), window.excess)
        if has_moved and was_seen and not is_joined:
            self.start_motion(track, compute_velocity(previous.point, estimate.point, elapsed_s))
        return True

    def _add_further_source(
        self, track: Track, window: Measurement, start: Span, point: Point, fit: Fit
    ) -> bool:
        """Give a track to what `window` has beyond `track`. Return whether that is a source."""
        window = window._replace(excess=window.excess - track.signal)
        estimate = self._meter.locate_source(window, point, track.estimate.attenuation_per_m)
        if estimate is not None:
            further = self.add_track(estimate, window.excess, start, start[1] - 1, fit.end_s - 1)
            track.is_companion = further.is_companion = True
        return estimate is not None

    def _cites_readings_near(self, track: Track, point: Point) -> bool:
        """Return whether `track` cites over half as many readings near `point` as of any slot."""
        if (citation := track.citation) is None:
            return False
        reading_counts = (citation.counts >= 0).sum(axis=0)
        is_near = np.isin(citation.slots, self.list_nearest_slots(point)[:2])
        return bool(2 * reading_counts[is_near].max(initial=0) > reading_counts.max(initial=0))

    def replace_estimate(self, track: Track, estimate: Estimate, span: Span, fit: Fit) -> None:
        """Take a neighbor's `estimate` of a standing source that has changed in `span`."""
        track.estimate, track.citation = estimate, None
        self.remeasure(track, span)

    def assume_estimate(self, track: Track, estimate: Estimate) -> None:
        """Give a standing source an `estimate` from readings that this engine lacks."""
        track.estimate = estimate
        self.changes.fit_change(track, self._state.changes[track.change_id], None, None)

    def remeasure(self, track: Track, span: Span) -> None:
        """Have the background model learn the excess of a standing source anew, from `span` on."""
        self.changes.add_standing_change(track, self.changes.end_change(track, span), None)

    def start_motion(self, track: Track, velocity_m_s: Point) -> None:
        """Follow a standing source from its estimate, because it is known to move."""
        estimate, time_s = track.estimate, min(track.last_s, self._state.time_s) + 1
        self.changes.end_change(track, (time_s - 1, time_s))
        track.state, track.velocity_m_s = TrackState.MOVING, velocity_m_s
        track.course = Course(
            estimate.point,
            estimate.radius_m,
            velocity_m_s,
            estimate.strength_cps,
            time_s,
            time_s - 1,
        )

    def end(self, track: Track, span: Span, fit: Fit) -> None:
        """End a source that left within `span`. Its estimate stays that of its last evidence."""
        if track.citation is None and not track.is_external:
            self._estimate_past_source(track, span, fit)
        change = self._state.changes.get(track.change_id)
        is_late = track.last_s < track.found_s - LATE_S
        if change and is_late and self._is_assumed(track, change) and span[0] <= change.start[1]:
            # No reading shows this stay, and its end would mask another source in the backfill.
            del self._state.changes[track.change_id]
            self._history.reopen(change.start)
        self.changes.end_change(track, span)
        track.state, track.ended_s = TrackState.ENDED, self._state.time_s
        track.course, track.velocity_m_s = None, (0.0, 0.0)

    def resume(self, track: Track) -> None:
        """Withdraw the end of a standing source."""
        track.state, track.ended_s = TrackState.STANDING, None
        track.change_id = track.earlier_change_ids.pop()
        change = self._state.changes[track.change_id]
        self._history.reopen(change.end or change.start)
        change.end = None

    def has_moved_since(self, track: Track, first_s: int) -> bool:
        """Return whether a passage of `track` has ended after `first_s`."""
        changes = filter(None, map(self._state.changes.get, track.earlier_change_ids))
        return any(change.end == change.start and change.start[1] > first_s for change in changes)

    def has_parked_since(self, track: Track, first_s: int) -> bool:
        """Return whether `track` stands, and was still subtracted on a path after `first_s`."""
        changes = filter(None, map(self._state.changes.get, track.earlier_change_ids))
        has_passed = any(item.passage is not None and item.start[1] > first_s for item in changes)
        return has_passed and track.state is TrackState.STANDING

    def is_in_unread_halo(self, track: Track, fit: Fit) -> bool:
        """Return whether `track` is at a neighbor's detectors, and none of them has read lately."""
        slots, is_own = self.list_nearest_slots(track.estimate.point), self._geometry.own
        exposures_s = fit.sums[1, fit.find_bin(fit.end_s - PAGE_S) :, slots[~is_own[slots]]]
        return not (is_own[slots[0]] or exposures_s.any())

    def compute_read_shares(self, point: Point, first_s: int, end_s: int) -> Floats:
        """Return the share of the detectors nearest to `point` that has read, in each second."""
        counts = self._history.read_counts(first_s, end_s)[:, self.list_nearest_slots(point)]
        shares: Floats = np.mean(counts >= 0, axis=1)
        return shares

    def list_nearest_slots(self, point: Point) -> Indexes:
        distances_m = self._geometry.compute_distances_m(point)
        return np.argsort(np.where(self._geometry.active, distances_m, np.inf))[:NEAREST_SLOT_COUNT]

    def is_consistent(self, estimate: Estimate, known: Estimate) -> bool:
        reach_m = self._geometry.spacing_m / 2 + known.radius_m
        log_ratio = abs(math.log(estimate.strength_cps / known.strength_cps))
        return math.dist(estimate.point, known.point) < reach_m and log_ratio < max(
            math.log(MAX_STRENGTH_RATIO), 2 * known.log_sd
        )

    def create_track(self, estimate: Estimate, first_s: int, last_s: int) -> Track:
        track = Track(
            state=TrackState.STANDING,
            estimate=estimate,
            signal=predict_excess(self._geometry, estimate),
            first_s=first_s,
            last_s=last_s,
            found_s=self._state.time_s,
            changed_s=first_s,
        )
        self._state.tracks.append(track)
        return track

    def set_estimate(
        self,
        track: Track,
        estimate: Estimate,
        window: Measurement,
        point: Point,
        first_s: int,
        end_s: int,
    ) -> None:
        """Store `estimate`, which was fitted to `window` around `point`."""
        slots = self._locator.select_slots(window, point)
        counts = self._history.read_counts(first_s, end_s)[:, slots]
        track.estimate, track.last_s = estimate, end_s - 1
        track.citation = CitedReadings(slots, first_s, counts)
        track.signal = predict_excess(self._geometry, estimate)

    def _estimate_past_source(self, track: Track, end: Span, fit: Fit) -> None:
        """Estimate a source that had already left within `end` when it was found."""
        end_s = int(min(max(end[0], track.first_s + 1), track.first_s + WINDOW_S, fit.end_s))
        first_s, previous = min(track.first_s, end_s - 1), track.estimate
        window = self._meter.measure_mean(track, fit, first_s, end_s, first_s)
        estimate = self._meter.locate_source(window, previous.point, previous.attenuation_per_m)
        if estimate is None:
            estimate = previous
        self.set_estimate(track, estimate, window, previous.point, first_s, end_s)


def is_displaced(before: Estimate, after: Estimate) -> bool:
    return math.dist(before.point, after.point) > math.hypot(before.radius_m, after.radius_m)


def compute_velocity(origin: Point, point: Point, elapsed_s: float) -> Point:
    x_m_s, y_m_s = (np.subtract(point, origin) / max(elapsed_s, 1)).tolist()
    return x_m_s, y_m_s
