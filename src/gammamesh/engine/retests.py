"""Schedules the attribution tests of young tracks, and merges or withdraws those that fail."""

import numpy as np

from gammamesh.engine.attribution import AttributionTest
from gammamesh.engine.fit import Locator
from gammamesh.engine.history import Fit
from gammamesh.engine.identity import IncidentRegistry
from gammamesh.engine.readings import RETENTION_S
from gammamesh.engine.track import Track, TrackState
from gammamesh.engine.tracker import FRINGE_SHARE, Tracker

INTERVAL_S = 12
"""[spec] Between the tests of one track, so that late readings withdraw it well within a minute."""


class Retests:
    def __init__(
        self, locator: Locator, tracker: Tracker, registry: IncidentRegistry, test: AttributionTest
    ) -> None:
        self._locator, self._tracker, self._registry, self._test = locator, tracker, registry, test
        self._due_s: dict[Track, int] = {}

    def remove_explained_track(self, fit: Fit) -> bool:
        """Remove one track that is a part of another source. Return whether there was one."""
        candidates = self._registry.list_mergeable()
        self._due_s = {track: self._due_s.get(track, 0) for track, _ in candidates}
        for track, causes in candidates:
            if plateau := next((item for item in causes if self._is_overload(track, item)), None):
                self._registry.absorb_track(track, plateau)
                return True
            if fit.end_s < self._due_s[track] or not self._is_provisional(track, fit):
                continue
            self._due_s[track] = fit.end_s + INTERVAL_S
            for cause in causes:
                if (
                    cause.path is None
                    and self._is_within(track, cause)
                    and self._has_arrived_with(track, cause, fit)
                ):
                    self._registry.absorb_track(track, cause)
                    return True
            if track.is_external and track.citation is None:
                continue
            if distant := self._test.find_unknown_cause(track, fit):
                if known := [cause for cause in causes if cause.estimate is distant.estimate]:
                    self._registry.absorb_track(track, known[0])
                    return True
                self._tracker.discard(track)
                onset_s = distant.start[1] - 1
                cause = self._tracker.add_track(
                    distant.estimate, None, distant.start, onset_s, fit.end_s - 1
                )
                self._due_s[cause] = fit.end_s + INTERVAL_S
                return True
        return False

    def _has_arrived_with(self, track: Track, cause: Track, fit: Fit) -> bool:
        onset = track.first_s, track.first_s + 1
        signal = self._registry.compute_known_signal(track)
        is_separate = self._tracker.has_separate_arrival(cause, signal, onset)
        return not is_separate and self._test.has_arrived_with(track, cause, fit)

    def _is_overload(self, track: Track, cause: Track) -> bool:
        """Return whether `track` was found after `cause` had overloaded all counters around it."""
        is_plateau = cause.estimate.saturated and self._registry.is_vague(cause)
        is_later = track.found_s >= cause.found_s and not track.is_external
        return is_plateau and is_later and cause.citation is not None and not cause.estimate.mode

    def _is_within(self, track: Track, cause: Track) -> bool:
        """Return whether `cause` adds enough to be the source of `track`.

        A listed, vague estimate may have a wrong bearing, so only the totals are compared.
        """
        signal = self._registry.compute_known_signal(track)
        ceiling = self._locator.predict_ceiling(cause.estimate)
        if self._registry.is_vague(track) and self._registry.get_incident(track).record:
            return bool(ceiling.sum() >= FRINGE_SHARE * signal.sum())
        return bool(np.minimum(ceiling, signal) @ signal >= FRINGE_SHARE * signal @ signal)

    def _is_provisional(self, track: Track, fit: Fit) -> bool:
        is_young = track.first_s > fit.end_s - RETENTION_S
        is_accepted = self._registry.find_acceptance(self._registry.get_incident(track))
        return (
            is_young
            and track.state is TrackState.STANDING
            and not (track.is_companion or is_accepted)
        )
