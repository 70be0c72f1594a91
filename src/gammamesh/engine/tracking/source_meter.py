"""Measures what a source adds to the counts: they, less the background and all other changes."""

from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Flags, Floats, Point
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import Change, ChangeKind, split_excess
from gammamesh.engine.background.history import Fit, History
from gammamesh.engine.background.readings import sum_rows
from gammamesh.engine.detection.fit import Estimate, Locator, Measurement
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.track import Track

UNKNOWN_VARIANCE = 1e30
MIN_NOISE_CPS = 0.3
"""Keeps the variance of a count positive where the background is nearly zero."""

TRAFFIC_SD = 0.03
"""[physics] How much traffic modulates the excess of another source."""

DWELL_S = 12
"""[physics] For how long a moving source faces the same error of a detector's background."""

MAX_VARIANCE_RATIO = 3.0
"""[tuned] Of a second beside a moving source, to the least of that slot's seconds."""


class Seconds(NamedTuple):
    """`excess` [seconds, slots] from `first_s` on, over `rates_cps`, with `variances` [slots]."""

    first_s: int
    excess: Floats
    is_read: Flags
    rates_cps: Floats
    variances: Floats


class Prediction(NamedTuple):
    """Per slot: the rates without some changes, their variance, and what those changes add."""

    rates_cps: Floats
    variances: Floats
    removed_cps: Floats


def predict_without(
    removed: list[Change], changes: list[Change], fit: Fit, first_s: int, known_s: int
) -> Prediction:
    """Predict the mean rates since `first_s` from the counts before `known_s`, less `removed`.

    With b the background, E the excess of all standing changes and k the share of `removed` in it,
    var(b + (1 - k) E) = (1 - k) var(b + E) + k var(b) - k (1 - k) var(E).
    """
    index = fit.find_bin(known_s)
    rates_cps, total_variances, backgrounds_cps, variances = fit.predict_rates(first_s, known_s)
    standing = [change for change in changes if change.is_standing(int(fit.edges_s[index]))]
    share, removed_cps, prior_variances = np.zeros((3, len(rates_cps)))
    for change in filter(standing.__contains__, removed):
        own_share, own_cps = split_excess(change, standing, fit.states[index, smoother.EXCESS])
        share, removed_cps = share + own_share, removed_cps + own_cps
        prior_variances = prior_variances + change.variance
    excess_variances = fit.states[index, smoother.P_EE]
    variances = share * variances + (1 - share) * (
        np.maximum(total_variances - share * excess_variances, 0) + prior_variances
    )
    rates_cps = np.maximum(rates_cps - removed_cps, backgrounds_cps / 2)
    variances += (TRAFFIC_SD * (rates_cps - backgrounds_cps)) ** 2
    return Prediction(rates_cps, variances, removed_cps)


def compute_absence_nats(window: Measurement, signal: Floats) -> float:
    """Return the log likelihood ratio of no excess in `window`, against `signal` [slots]."""
    variances = window.variance + (PARAMETERS.source_scatter_sd * signal) ** 2
    return float((window.reading_count > 0) * signal / variances @ (signal / 2 - window.excess))


class SourceMeter:
    def __init__(
        self, geometry: Geometry, state: EngineState, history: History, locator: Locator
    ) -> None:
        self._geometry = geometry
        self._state = state
        self._history = history
        self._locator = locator

    def measure_mean(
        self, track: Track, fit: Fit, first_s: int, end_s: int, known_s: int
    ) -> Measurement:
        """Return the mean excess from `first_s` up to `end_s`. See `_predict_background`."""
        return self.measure_total([track], fit, first_s, end_s, known_s)

    def measure_total(
        self, tracks: list[Track], fit: Fit, first_s: int, end_s: int, known_s: int
    ) -> Measurement:
        """Return `measure_mean` for the sum of `tracks`."""
        counts = self._history.read_counts(first_s, end_s)
        totals, exposures = sum_rows(counts, np.array([0, len(counts)]))[:, 0]
        rates_cps, variances = self._predict_background(tracks, fit, first_s, end_s, known_s)
        (passing_cps,), (errors,) = self._history.passages.predict(
            np.array([first_s, end_s]), exposures[None], self._list_changes(tracks)
        )
        rates_cps, variances = rates_cps + passing_cps, variances + errors
        exposures *= variances < UNKNOWN_VARIANCE
        shares = 1 / np.maximum(exposures, 1)
        variances += fit.dispersion * (rates_cps + MIN_NOISE_CPS) * shares
        variances[exposures == 0] = UNKNOWN_VARIANCE
        excess = (totals * shares - rates_cps) * (exposures > 0)
        return Measurement(excess, variances, exposures, rates_cps)

    def measure_seconds(self, track: Track | None, fit: Fit, first_s: int, end_s: int) -> Seconds:
        """Return each second's excess. Without `track`, over everything that is known."""
        counts = self._history.read_counts(first_s, end_s)
        tracks = [track] if track else []
        rates_cps, variances = self._predict_background(tracks, fit, first_s, end_s, first_s)
        index = min(fit.find_bin(first_s), len(fit.outputs) - 1)
        edges = fit.edges_s.searchsorted(np.arange(first_s, end_s), "right").clip(1)
        rises = fit.states[edges, smoother.FIELD] - fit.outputs[index, smoother.MEAN_FIELD]
        excess = counts - rates_cps - rises * fit.states[index, smoother.RESPONSE]
        is_read = (counts >= 0) & (variances < UNKNOWN_VARIANCE)
        variances = DWELL_S * variances + fit.dispersion * (rates_cps + MIN_NOISE_CPS)
        passing_cps, errors = self._history.passages.predict(
            np.arange(first_s, end_s + 1), np.ones(counts.shape), self._list_changes(tracks)
        )
        excess, errors = excess - passing_cps, errors + fit.dispersion * passing_cps
        # A slot has one variance, so its seconds with a far larger one are left out.
        is_read &= errors < MAX_VARIANCE_RATIO * (variances + errors.min(axis=0, initial=np.inf))
        variances += (errors * is_read).sum(axis=0) / is_read.sum(axis=0).clip(1)
        return Seconds(first_s, excess, is_read, rates_cps + MIN_NOISE_CPS, variances)

    def repeat_fit(self, fit: Fit) -> Fit:
        """Fit the bins of `fit` again, with the changes as they are now."""
        return self._history.repeat_fit(fit)

    def locate_source(
        self,
        window: Measurement,
        point: Point,
        attenuation_per_m: float,
        min_nats: float = PARAMETERS.support_nats,
    ) -> Estimate | None:
        """Fit the slots that `Locator.select_slots` gives for `point`, if they show a source."""
        slots = self._locator.select_slots(window, point)
        estimate = self._locator.locate(window.restrict(slots), point, attenuation_per_m)
        return estimate if estimate and estimate.statistic >= min_nats else None

    def _list_changes(self, tracks: list[Track]) -> list[Change]:
        keys = [key for track in tracks for key in (track.change_id, *track.earlier_change_ids)]
        return [self._state.changes[key] for key in keys if key in self._state.changes]

    def _predict_background(
        self, tracks: list[Track], fit: Fit, first_s: int, end_s: int, known_s: int
    ) -> tuple[Floats, Floats]:
        """Return the mean rates without `tracks` or any passage, and their variance.

        Only the counts before `known_s` are used: later ones may hold an unknown part of it.
        """
        changes = [change for change in self._state.changes.values() if change.passage is None]
        own, edge_s = self._list_changes(tracks), int(fit.edges_s[fit.find_bin(known_s)])
        absent = [c for c in changes if c.start[0] >= end_s or (c.end and c.end[1] <= first_s)]
        rates_cps, variances, _ = predict_without(
            list(dict.fromkeys(own + absent)), changes, fit, first_s, known_s
        )
        for change in changes:
            if change in own or change in absent:
                continue
            is_known = change.is_standing(edge_s)
            if change.start[1] > first_s or (change.end and change.end[0] < end_s):
                variances = variances + change.excess**2 + change.variance
                if change.end is None and change.kind is ChangeKind.SOURCE:
                    share = np.clip((end_s - np.mean(change.start)) / (end_s - first_s), 0, 1)
                    rates_cps = rates_cps + (share - is_known) * change.excess
            elif not is_known:
                rates_cps, variances = rates_cps + change.excess, variances + change.variance
        for track in tracks:
            if track.steps_cps is not None:
                rates_cps = rates_cps + track.steps_cps
                variances = variances + (PARAMETERS.source_scatter_sd * track.steps_cps) ** 2
        references_cps = fit.states[-1, smoother.REFERENCE]
        variances = np.where(references_cps > 0, variances, UNKNOWN_VARIANCE)
        return np.maximum(rates_cps, references_cps / 20), variances
