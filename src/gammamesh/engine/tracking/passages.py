"""What the moving sources add to any bins, and how uncertain that is.

A *passage* is one source's excess within one page. Its change keeps the sums over its seconds.
Its running sums are a cache, for the bins that divide a page.
"""

from collections.abc import Collection

import numpy as np

from gammamesh.engine.arrays import Counts, Floats, Indexes, compile_kernel
from gammamesh.engine.background.changes import MASK_RATIO, Change
from gammamesh.engine.background.readings import RETENTION_S
from gammamesh.engine.background.smoother import REFERENCE
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.track import Track
from gammamesh.model.reading import NO_READING

MEAN, NOISE, SQUARE, MASK = range(4)
"""The rows of a passage: the counts that it adds, the variance of their error, and their square.
Sums over passages also have the variance of the rates in the bins that divide one."""

_NO_SECONDS = np.zeros((0, 0, 0))


class Passages:
    def __init__(self, state: EngineState) -> None:
        self._state = state
        self._seconds: dict[Change, Floats] = {}

    def store_seconds(self, change: Change, seconds: Floats) -> None:
        """Make `seconds` [MEAN and NOISE, seconds, slots] the passage of `change`."""
        oldest_s = min(self._state.time_s, change.start[0]) - RETENTION_S
        self._seconds = {
            key: item for key, item in self._seconds.items() if key.start[1] > oldest_s
        }
        totals = np.zeros((SQUARE + 1, seconds.shape[1] + 1, seconds.shape[2]))
        np.cumsum([*seconds, seconds[MEAN] ** 2], axis=1, out=totals[:, 1:])
        self._seconds[change], change.passage = totals, totals[:SQUARE, -1].copy()

    def subtract(self, first_s: int, counts: Counts) -> Counts:
        """Return `counts` [seconds, slots] less all passages, rounded so that the sums are right.

        A count is left out if a passage's error outweighs the counting error of its background.
        """
        edges_s = np.arange(first_s, first_s + len(counts) + 1)
        if not self._list_changes(edges_s):
            return counts
        means_cps, variances = self.predict(edges_s, np.ones(counts.shape))
        is_usable = (counts >= 0) & (variances + means_cps < self._state.prior[REFERENCE])
        totals = np.diff(np.rint(means_cps.cumsum(axis=0)), axis=0, prepend=0)
        return np.where(is_usable, (counts - totals).clip(0), NO_READING).astype(np.int32)

    def _list_changes(self, edges_s: Indexes) -> list[tuple[Change, Floats]]:
        """Return the changes between `edges_s` that have a passage, each with that passage."""
        first_s, end_s = edges_s.item(0), edges_s.item(-1)
        return [
            (change, change.passage)
            for change in self._state.changes.values()
            if change.passage is not None and first_s < change.start[1] and change.start[0] < end_s
        ]

    def predict(
        self, edges_s: Indexes, exposures_s: Floats, excluded: Collection[Change] = ()
    ) -> tuple[Floats, Floats]:
        """Return the mean rate [bins, slots] of all passages but `excluded`, and its variance.

        The rate is that of the `exposures_s` seconds with a reading. Which seconds those are is not
        known, so a share q of missing ones adds q / (1 - q) times the variance of the excess.
        Without its seconds, a passage may have any part of its excess in a bin that divides it.
        """
        sums = np.zeros((MASK + 1, *exposures_s.shape))
        for change, passage in self._list_changes(edges_s):
            if change not in excluded:
                seconds = self._seconds.get(change, _NO_SECONDS)
                _add_passage(sums, edges_s, *change.start, passage, change.excess, seconds)
        return _average_passages(sums, edges_s, np.ascontiguousarray(exposures_s, float))


@compile_kernel
def _average_passages(sums: Floats, edges_s: Indexes, exposures_s: Floats) -> tuple[Floats, Floats]:
    """Return the result of `Passages.predict` from the `sums` of `_add_passage`."""
    means_cps, variances = np.empty(exposures_s.shape), np.empty(exposures_s.shape)
    for index in range(len(exposures_s)):
        width_s = float(edges_s[index + 1] - edges_s[index])
        for slot in range(exposures_s.shape[1]):
            exposure_s, mean_cps = max(exposures_s[index, slot], 1.0), sums[MEAN, index, slot]
            means_cps[index, slot] = mean_cps = mean_cps / width_s
            spread = max(sums[SQUARE, index, slot] / width_s - mean_cps**2, 0.0)
            noise = sums[NOISE, index, slot] / width_s + spread * (width_s - exposure_s)
            variances[index, slot] = noise / exposure_s + sums[MASK, index, slot]
    return means_cps, variances


@compile_kernel
def _add_passage(
    sums: Floats,
    edges_s: Indexes,
    first_s: int,
    end_s: int,
    passage: Floats,
    excess_cps: Floats,
    seconds: Floats,
) -> None:
    """Add `passage` to `sums` [rows, bins, slots], from any running sums `seconds`."""
    for index in range(len(edges_s) - 1):
        low, high = max(edges_s[index], first_s) - first_s, min(edges_s[index + 1], end_s) - first_s
        share = (high - low) / (end_s - first_s)
        if 0 < share < 1 and len(seconds):
            for row in range(SQUARE + 1):
                for slot in range(len(excess_cps)):
                    sums[row, index, slot] += seconds[row, high, slot] - seconds[row, low, slot]
        elif share > 0:
            for slot in range(len(excess_cps)):
                sums[MEAN, index, slot] += share * passage[MEAN, slot]
                sums[NOISE, index, slot] += share * passage[NOISE, slot]
                sums[SQUARE, index, slot] += share * passage[MEAN, slot] * excess_cps[slot]
                sums[MASK, index, slot] += MASK_RATIO * excess_cps[slot] ** 2 * (share < 1)


def merge_passages(state: EngineState) -> None:
    """Join the consecutive passages of each track within a bin, and all those that have no track.

    The bins' sums and variances stay the same. The joined change keeps the newest id.
    """
    owners = {key: track for track in state.tracks for key in track.earlier_change_ids}
    newest: dict[tuple[Track | None, int], int] = {}
    for key, change in sorted(state.changes.items(), key=lambda item: item[1].start):
        index, last = state.edges_s.searchsorted([change.start[0], change.start[1] - 1], "right")
        if change.passage is None or index != last or index == len(state.edges_s):
            continue
        track = owners.get(key)
        older_key, newest[track, index] = newest.get((track, index), key), key
        older = state.changes[older_key]
        if older is change or older.passage is None or (track and older.start[1] < change.start[0]):
            continue
        change.start = change.end = older.start[0], max(older.start[1], change.start[1])
        change.passage = change.passage + older.passage
        change.excess = np.maximum(change.excess, older.excess)
        del state.changes[older_key]
        if track:
            track.earlier_change_ids.remove(older_key)
            pages = track.passage_ids.items()
            track.passage_ids = {page: i for page, i in pages if i not in (key, older_key)}
