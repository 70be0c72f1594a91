"""Withdraws the quarantines, obstructions and disturbances that were accepted on partial data."""

from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np

from gammamesh.engine.arrays import Point
from gammamesh.engine.background.changes import ChangeKind
from gammamesh.engine.background.history import History
from gammamesh.engine.detection.classifier import PEAK_REACH
from gammamesh.engine.detection.quarantine import Quarantines
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.model.status import DetectorFault

MIN_LATE_SHARE = 0.03
"""[tuned] Late readings below this share of an explanation's window hardly change its odds."""

_CLASSIFIED_FAULTS = DetectorFault.HIGH, DetectorFault.LOW, DetectorFault.BURSTING
"""These can rest on the neighbors' readings. The other faults show in a counter's own series."""


@dataclass
class _Explanation:
    """All that was accepted for one onset: changes that start or end there, and quarantines."""

    points: list[Point] = field(default_factory=list)
    started_ids: list[int] = field(default_factory=list)
    ended_ids: list[int] = field(default_factory=list)
    slots: list[int] = field(default_factory=list)


class ProvisionalChanges:
    """An explanation rests on the nearby readings from before its onset until it was accepted.

    Once MIN_LATE_SHARE of those have arrived since, it is withdrawn, and the next review classifies
    that onset again. After a restart, every open explanation counts as accepted at the restart.
    """

    def __init__(self, geometry: Geometry, history: History, quarantines: Quarantines) -> None:
        self._geometry = geometry
        self._state = history.state
        self._history = history
        self._quarantines = quarantines
        self._reviewed_s = self._state.time_s
        self._accepted_s: dict[int, int] = {}
        self._late_shares: dict[int, float] = {}

    def withdraw_outdated(self) -> None:
        """Call before each review, when the history's bins are up to date."""
        if self._history.store.late_pages:
            self._quarantines.backdate_low_faults()
        explanations, history = self._list_explanations(), self._history
        accepted_s, late_shares = self._accepted_s, self._late_shares
        self._accepted_s, self._late_shares = {}, {}
        for onset_s, explanation in explanations.items():
            last_s = accepted_s.get(onset_s, self._reviewed_s)
            share = late_shares.get(onset_s, 0.0)
            share += self._measure_late_share(explanation, onset_s, last_s)
            if share < MIN_LATE_SHARE:
                self._accepted_s[onset_s], self._late_shares[onset_s] = last_s, share
            else:
                self._withdraw(explanation)
        if len(self._accepted_s) < len(explanations):
            history.update_bins()
        history.late_exposures.clear()
        self._reviewed_s = self._state.time_s

    def _list_explanations(self) -> dict[int, _Explanation]:
        """Return the explanations whose onsets are still in the history, by their first second."""
        state, explanations = self._state, defaultdict[int, _Explanation](_Explanation)
        for key, change in state.changes.items():
            if change.kind is not ChangeKind.SOURCE:
                explanations[change.start[0]].started_ids.append(key)
                explanations[change.start[0]].points.append(change.point)
                if change.end is not None:
                    explanations[change.end[0]].ended_ids.append(key)
                    explanations[change.end[0]].points.append(change.point)
        for slot, quarantine in state.quarantines.items():
            if quarantine.fault in _CLASSIFIED_FAULTS and quarantine.first_s < quarantine.end_s:
                explanations[quarantine.first_s].slots.append(slot)
                explanations[quarantine.first_s].points.append(self._geometry.get_point(slot))
        return {key: item for key, item in explanations.items() if key >= state.edges_s[0]}

    def _measure_late_share(self, explanation: _Explanation, onset_s: int, last_s: int) -> float:
        """Return the share of the window up to `last_s` that the newest late readings fill."""
        if not self._history.late_exposures:
            return 0.0
        geometry, first_s = self._geometry, onset_s - PARAMETERS.covered_deadline_s
        squares_m2 = geometry.compute_squared_distances_m2(np.array(explanation.points)).min(axis=0)
        is_near = squares_m2 <= squares_m2.min() + (PEAK_REACH * geometry.spacing_m) ** 2
        late_s = 0.0
        for (low_s, high_s), exposures_s in self._history.late_exposures:
            overlap_s = max(min(high_s, last_s + 1) - max(low_s, first_s), 0)
            late_s += float(exposures_s[is_near].mean()) * overlap_s / (high_s - low_s)
        return late_s / max(last_s + 1 - first_s, 1)

    def _withdraw(self, explanation: _Explanation) -> None:
        changes = self._state.changes
        for key in explanation.ended_ids:
            if key in changes and (span := changes[key].end):
                self._history.reopen(span)
                changes[key].end = None
        for key in explanation.started_ids:
            self._history.reopen(changes.pop(key).start)
        for slot in explanation.slots:
            if not self._quarantines.has_low_readings(slot):
                self._quarantines.withdraw(slot)
