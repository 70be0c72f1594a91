"""Adds up a series of pulses, and decides whether a source or faulty counters make them.

One pulse can pass for a burst, or stay below every threshold. The seconds in which a series is on
are compared with the others, and the classifier tests that difference like any step. Its evidence
adds up from one comparison to the next, until it reaches a threshold (journal/pulses.md).
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from gammamesh.engine.arrays import Counts, Flags, Floats, Point
from gammamesh.engine.background import smoother
from gammamesh.engine.background.history import Fit
from gammamesh.engine.background.long_term_baseline import (
    MIN_READING_COUNT,
    OUTLIER_SIGMAS,
    WINDOW_S,
    LongTermBaseline,
    Residual,
)
from gammamesh.engine.detection.bursts import BURST_S
from gammamesh.engine.detection.classifier import Candidate, Classifier, Hypothesis
from gammamesh.engine.detection.contrast import Contrast
from gammamesh.engine.detection.fit import Measurement, compute_statistic, predict_excess
from gammamesh.engine.detection.groups import GROUP_NATS, integrate_group
from gammamesh.engine.detection.hypotheses import IMPOSSIBLE, sum_logs
from gammamesh.engine.detection.lagged_peaks import find_peaks, mask_passages
from gammamesh.engine.detection.pulse_search import (
    Pulses,
    PulseSearch,
    compute_moving_means,
    count_timing_nats,
)
from gammamesh.engine.detection.quarantine import Quarantines
from gammamesh.engine.detection.yards import Yards
from gammamesh.engine.incidents.evidence import ESTIMATE_WINDOW_S, CitedReadings
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tables import Tables
from gammamesh.engine.tracking.source_changes import RIVAL_ODDS
from gammamesh.engine.tracking.source_meter import MIN_NOISE_CPS, UNKNOWN_VARIANCE
from gammamesh.engine.tracking.track import TrackState
from gammamesh.engine.tracking.tracker import Tracker
from gammamesh.engine.verdict.unverified import ITEM_REACH, find_accepted
from gammamesh.model.decision import Cause
from gammamesh.model.reading import NO_READING
from gammamesh.model.status import DetectorFault

SEARCHED_S = 2 * WINDOW_S
"""The seconds that one comparison searches. Successive comparisons are this far apart."""

MIN_TARGET_SHARE = 0.6
"""[tuned] Weaker pulses are no source of interest: 2 standard errors below the target."""

_DEPARTURES = Hypothesis.UNCOVERING, Hypothesis.UNKNOWN_OBSTRUCTION, Hypothesis.WIDE_OBSTRUCTION


@dataclass
class _Series:
    """The pulses around `point` from `first_s` to `end_s`.

    `sums` [2, slots] are the score and the information of each slot's step. `timing_nats` is the
    cost of the choice of their seconds. `level_nats` has `_compare_levels` of each comparison.
    """

    point: Point
    first_s: int
    end_s: int
    sums: Floats
    timing_nats: float = 0.0
    level_nats: list[float] = field(default_factory=list)


class PulseReviewer:
    """The sums of a series are in no checkpoint, so a restart only delays its decision."""

    def __init__(
        self,
        tables: Tables,
        state: EngineState,
        baseline: LongTermBaseline,
        classifier: Classifier,
        tracker: Tracker,
        quarantines: Quarantines,
    ) -> None:
        self._tables, self._geometry, self._state = tables, tables.geometry, state
        self._baseline, self._classifier = baseline, classifier
        self._tracker, self._quarantines = tracker, quarantines
        self._search = PulseSearch(tables.geometry, tables.thresholds)
        self._series: list[_Series] = []

    def review(self, residual: Residual, fit: Fit) -> None:
        """Add the newest SEARCHED_S to each series that they show, and act on its evidence."""
        state, counts = self._state, self._baseline.read_counts(fit.end_s, SEARCHED_S)
        peaks = find_peaks(self._geometry, counts, fit.dispersion)
        counts = mask_passages(self._geometry, counts, peaks)  # traffic is no series of pulses
        self._series = [s for s in self._series if s.end_s > fit.end_s - PARAMETERS.history_s]
        known = [t.estimate.point for t in state.tracks if t.state is TrackState.STANDING]
        for pulses in self._list_pulses(residual, counts, fit):
            if any(self._is_near(pulses.point, point) for point in known):
                continue
            window = _compare_phases(residual, counts, pulses.is_on, fit.dispersion)
            if not window.reading_count.any():
                continue
            known.append(pulses.point)
            series = self._find_series(pulses.point, fit.end_s)
            series.sums += np.array([window.excess, window.reading_count > 0]) / window.variance
            series.timing_nats, series.end_s = series.timing_nats + pulses.timing_nats, fit.end_s
            self._decide_series(series, residual, fit, counts, pulses.is_on)

    def _list_pulses(self, residual: Residual, counts: Counts, fit: Fit) -> Iterator[Pulses]:
        """Yield those of the search, and those that a detector quarantined as `bursting` times."""
        yield from self._search.find_pulses(counts)
        for slot, item in list(self._state.quarantines.items()):
            if item.fault is DetectorFault.BURSTING and item.end_s > residual.first_s:
                rate_cps = residual.backgrounds_cps[slot]
                is_on = _time_bursts(counts[:, slot], rate_cps, fit.dispersion)
                yield Pulses(self._geometry.get_point(slot), is_on, count_timing_nats(is_on))

    def _find_series(self, point: Point, end_s: int) -> _Series:
        series = next((item for item in self._series if self._is_near(point, item.point)), None)
        if series is None:
            sums = np.zeros((2, self._geometry.slot_count))
            self._series.append(series := _Series(point, end_s - SEARCHED_S, end_s, sums))
        return series

    def _decide_series(
        self, series: _Series, residual: Residual, fit: Fit, counts: Counts, is_on: Flags
    ) -> None:
        """Quarantine the counters that make `series`, or list it, or also raise its alarm."""
        thresholds, state = self._tables.thresholds, self._state
        candidate = self._classify_series(series, residual, fit)
        nats, point = candidate.nats, candidate.point
        series.level_nats.append(_compare_levels(residual, candidate.template, is_on))
        source_nats = nats[Hypothesis.SOURCE] - series.timing_nats
        fault_margin = nats[Hypothesis.SOURCE] - nats[Hypothesis.FAULT]
        shadow_margin = nats[Hypothesis.SOURCE] - max(nats.get(h, IMPOSSIBLE) for h in _DEPARTURES)
        shadow_margin += float(np.mean(series.level_nats))
        excesses = state.site_memory.long_term_excesses
        items = [item for item in excesses if self._is_near(series.point, item.point)]
        if fault_margin < -RIVAL_ODDS and source_nats - fault_margin >= thresholds.alarm:
            for slot in candidate.fault_slots:
                if not self._quarantines.is_quarantined(slot):
                    self._quarantines.add(slot, DetectorFault.BURSTING, series.first_s)
            excesses[:] = [i for i in excesses if i not in items or i.cause is not Cause.DETECTOR]
        since_s = min((item.since_s for item in items), default=series.end_s - WINDOW_S)
        acceptances = state.acceptances.values()
        if (
            min(source_nats - thresholds.suspicion, fault_margin, shadow_margin) < 0
            or candidate.strength_cps < MIN_TARGET_SHARE * self._tables.cells.target_cps
            or not self._is_near(point, series.point)
            or find_accepted(self._geometry, acceptances, np.array([point]), since_s)[0]
        ):
            return
        # The test that ends an excess sees its mean strength.
        item = self._baseline.add_excess(point, candidate.strength_cps * is_on.mean(), since_s)
        if item is None or item.has_alarmed:
            return
        is_corroborated = fault_margin >= thresholds.corroboration + thresholds.offset
        is_corroborated &= _is_explained(series, candidate.template)
        if is_corroborated or not items:
            item.cause = Cause.POSSIBLE_SOURCE if is_corroborated else Cause.DETECTOR
        min_margin = max(Yards(self._geometry, state).get_margin(candidate.template), RIVAL_ODDS)
        if is_corroborated and shadow_margin >= min_margin and source_nats >= thresholds.alarm:
            item.has_alarmed = self._add_track(series, point, residual, fit, counts, is_on)

    def _classify_series(self, series: _Series, residual: Residual, fit: Fit) -> Candidate:
        """Return the statistics of the sums. Neither rain nor drift pulses.

        Counters that share a cable burst together as often as one does alone.
        """
        geometry, (scores, weights) = self._geometry, series.sums
        steps, index = scores / (weights + 1e-30), len(fit.outputs) - 1
        contrast = Contrast.from_steps(self._tables.field, steps, weights, residual.backgrounds_cps)
        contrast = contrast.omit_patterns()
        distances_m = geometry.compute_distances_m(series.point)
        slot = int(np.where(weights > 0, distances_m, np.inf).argmin())
        candidate = self._classifier.classify_difference(
            fit.replace_steps(index, steps, weights),
            slot,
            index,
            [(contrast, contrast.marginalize_common())],
        )
        levels_cps = fit.states[index, smoother.REFERENCE]
        group = integrate_group(geometry, contrast, levels_cps, candidate.slot, candidate.template)
        group_nats = group.nats + GROUP_NATS - math.log(max(geometry.own.sum(), 1))
        fault_nats = candidate.get_burst_pattern_nats()
        return candidate._replace(
            nats=candidate.nats | {Hypothesis.FAULT: sum_logs(np.array([fault_nats, group_nats]))},
            fault_slots=group.slots if group_nats > fault_nats else candidate.fault_slots,
        )

    def _add_track(
        self,
        series: _Series,
        point: Point,
        residual: Residual,
        fit: Fit,
        counts: Counts,
        is_on: Flags,
    ) -> bool:
        """Add a source that has left after the newest pulse. Return whether it can be located.

        Its estimate is that of the whole series, and it cites the newest pulses.
        """
        locator, end = self._tables.locator, int(np.flatnonzero(is_on)[-1]) + 1
        is_cited = is_on & (np.arange(len(is_on)) >= end - ESTIMATE_WINDOW_S)
        cited = _compare_phases(residual, counts, is_cited, fit.dispersion, is_off=~is_on)
        scores, weights = series.sums + 1e-30
        whole = cited._replace(excess=scores / weights, variance=1 / weights)
        slots = locator.select_slots(cited, point)
        estimate = locator.locate(whole.restrict(slots), point) if len(slots) else None
        if estimate is None:
            return False
        responses = predict_excess(self._geometry, estimate)[slots]
        estimate = estimate._replace(statistic=compute_statistic(cited.select(slots), responses))
        first_s = fit.end_s - len(counts)
        track = self._tracker.create_track(
            estimate, first_s + int(is_on.argmax()), first_s + end - 1
        )
        cited_counts = np.where(is_cited[:, None], counts[:, slots], NO_READING)
        track.citation = CitedReadings(slots, first_s, cited_counts).trim()
        self._tracker.end(track, (track.last_s, track.last_s + 1), fit)
        return True

    def _is_near(self, point: Point, other: Point) -> bool:
        return math.dist(point, other) < ITEM_REACH * self._geometry.spacing_m


def _is_explained(series: _Series, template: Floats) -> bool:
    """Return whether a source of shape `template` explains more of `series` than it leaves.

    Counters on one cable pulse together far beyond a source's reach, in patterns that no rival has.
    """
    scores, weights = series.sums[:, series.sums[1] > 0]
    shape = template[series.sums[1] > 0]
    explained = (scores @ shape) ** 2 / (weights @ shape**2 + 1e-30)
    return bool(explained > (scores**2 / weights).sum() - explained - len(scores))


def _time_bursts(counts: Counts, rate_cps: float, dispersion: float) -> Flags:
    """Return the seconds in which one detector's `counts` are far above `rate_cps`."""
    excess_cps = np.where(counts < 0, 0.0, counts - rate_cps)
    means_cps = compute_moving_means(excess_cps, BURST_S)
    is_high = means_cps > OUTLIER_SIGMAS * np.sqrt(dispersion * rate_cps / BURST_S)
    is_on: Flags = is_high & (excess_cps > means_cps / 2)
    return is_on


def _compare_phases(
    residual: Residual, counts: Counts, is_on: Flags, dispersion: float, is_off: Flags | None = None
) -> Measurement:
    """Return how much higher `counts` [seconds, slots] are in `is_on` than in `is_off`.

    Those are by default the seconds that are not beside a pulse.
    """
    if is_off is None:
        is_off = np.convolve(is_on, np.ones(3), "same") == 0
    masks = np.array([is_on, is_off], float)
    totals, exposures_s = masks @ counts.clip(0), masks @ (counts >= 0)
    is_read = (exposures_s >= [[BURST_S], [MIN_READING_COUNT]]).all(axis=0)
    is_read &= residual.reading_counts > 0
    on_cps, off_cps = rates_cps = totals / exposures_s.clip(1)
    variances = dispersion * ((rates_cps + MIN_NOISE_CPS) / exposures_s.clip(1)).sum(axis=0)
    return Measurement(
        (on_cps - off_cps) * is_read,
        np.where(is_read, variances, UNKNOWN_VARIANCE),
        exposures_s[0] * is_read,
        off_cps + MIN_NOISE_CPS,
    )


def _compare_levels(residual: Residual, step_cps: Floats, is_on: Flags) -> float:
    """Return the nats of the mean of pulses of `step_cps` [slots] in `residual`, against none.

    A source adds to the long-term rates. A shadow that comes and goes does not.
    """
    mean_cps = step_cps * is_on[-WINDOW_S:].mean()
    weights = mean_cps / (residual.variances + residual.change_variances)
    return float(weights @ (residual.steps - mean_cps / 2))
