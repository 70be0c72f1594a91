"""Records in the background model where each source has stood, and where it has passed."""

import math

import numpy as np

from gammamesh.engine.arrays import Floats, Point, Span
from gammamesh.engine.background.changes import Change, ChangeKind, build_transient
from gammamesh.engine.background.history import History
from gammamesh.engine.background.source_prior import (
    MAX_LOG_SD,
    PRIOR_SCATTER_SD,
    compute_prior,
)
from gammamesh.engine.detection.fit import Estimate, Locator, Measurement
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.scene.path_departure import REST_SPACINGS
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.track import Track

MAX_REST_CPS = 40.0
"""[tuned] A stronger source needs the wide prior, or the lobes of its shielding become sources."""


def assume_estimate(geometry: Geometry, point: Point, strength_cps: float) -> Estimate:
    """Return an estimate that no fit is behind."""
    return Estimate(
        point, geometry.spacing_m, strength_cps, MAX_LOG_SD, 0.0, geometry.attenuation_per_m
    )


class TrackChanges:
    """`fading` holds the tracks whose standing change may have ended.

    `joint_signals` holds the excess [slots] that the scene's newest review gave each change.
    """

    def __init__(
        self, geometry: Geometry, state: EngineState, history: History, locator: Locator
    ) -> None:
        self._geometry = geometry
        self._state = state
        self._history = history
        self._locator = locator
        self.fading: set[Track] = set()
        self.joint_signals: dict[Change, Floats] = {}
        self._rest_priors: dict[Change, Estimate] = {}

    def end_change(self, track: Track, span: Span) -> Span:
        """End the standing excess of `track`, if any. Return the part of `span` in which it did."""
        state = self._state
        self.fading.discard(track)
        if (change := state.changes.get(track.change_id)) is not None:
            first_s = max(span[0], change.start[0] + 1, int(state.edges_s[0]))
            span = change.end = first_s, max(span[1], first_s + 1)
            self._history.reopen(span)
            self.remember_change(track, track.change_id)
        track.change_id = -1
        return span

    def remember_change(self, track: Track, change_id: int) -> None:
        known_ids = [key for key in track.earlier_change_ids if key in self._state.changes]
        track.earlier_change_ids = [*known_ids, change_id]

    def add_standing_change(self, track: Track, start: Span, steps: Floats | None) -> None:
        first_s = max(start[0], int(self._state.edges_s[0]))
        change = Change(
            kind=ChangeKind.SOURCE,
            point=track.estimate.point,
            excess=track.signal,
            variance=0 * track.signal,
            start=(first_s, max(start[1], first_s + 1)),
        )
        self.fit_change(track, change, steps, None)
        track.change_id = self._state.add_change(change)
        self._history.reopen(change.start)

    def add_earlier_change(self, track: Track, onset_s: int) -> None:
        """Add a standing excess that began before the history, so that it makes no step there."""
        first_s = min(onset_s, int(self._state.edges_s[0]))
        change = build_transient(track.estimate.point, track.signal, (first_s - 1, first_s))
        change.end, track.change_id = None, self._state.add_change(change)

    def set_rest_prior(self, track: Track, excess_cps: Floats, variances: Floats) -> None:
        """Give the change of a `track` that has parked the excess that its path has measured.

        It is kept, because a refit's prior is twice as wide and would absorb a source beside it.
        """
        changes = self._state.changes
        change = changes[track.change_id]
        change.excess, change.variance, track.signal = excess_cps, variances, excess_cps
        self._rest_priors = {c: e for c, e in self._rest_priors.items() if c in changes.values()}
        if track.estimate.strength_cps < MAX_REST_CPS:
            self._rest_priors[change] = track.estimate

    def keeps_rest_prior(self, track: Track, change: Change) -> bool:
        """Return whether `track` still has about the estimate with which it parked."""
        if (parked := self._rest_priors.get(change)) is None:
            return False
        distance_m = math.dist(parked.point, track.estimate.point)
        log_ratio = abs(math.log(parked.strength_cps / track.estimate.strength_cps))
        if distance_m > REST_SPACINGS * self._geometry.spacing_m or log_ratio > MAX_LOG_SD:
            del self._rest_priors[change]
        return change in self._rest_priors

    def fit_change(
        self, track: Track, change: Change, steps: Floats | None, window: Measurement | None
    ) -> None:
        if self.keeps_rest_prior(track, change):
            track.signal = change.excess
            return
        change.excess, variance, track.signal = compute_prior(
            self._geometry, self._locator, track.estimate, steps, window
        )
        change.point, change.variance = (
            track.estimate.point,
            np.maximum(change.variance / 2, variance),
        )
        self.apply_joint_signal(track, change)

    def apply_joint_signal(self, track: Track, change: Change) -> None:
        """Make what the scene has fitted for `change`, if anything, the mean of its prior.

        Far from a source, the inverse-square law errs by the same factor at many detectors. The
        background model's errors are independent, so it would take that for rain or a weakening.
        """
        signal = self.joint_signals.get(change)
        if signal is not None and not self.keeps_rest_prior(track, change):
            change.variance = np.maximum(change.variance, (PRIOR_SCATTER_SD * signal) ** 2)
            change.excess = track.signal = signal
