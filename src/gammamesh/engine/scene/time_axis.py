"""The bins of a window, and the steps that a change at a given time makes in them."""

from collections.abc import Iterable
from functools import cached_property
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, Span, compile_kernel

MIN_RAMP_S = 8
"""[tuned] A shorter ramp is a step."""

RETEST_SHARE = 1 / 4
"""[spec] A change is tested again before its age has grown by this share."""

RAMP_LOG_RANGE = 5.0
"""[physics] A ramp's duration is log-uniform over this range of its logarithm."""


class Timings(NamedTuple):
    """Every possible change: its `spans_s` [changes, 2] and its log mass.

    The mass is the number of seconds that a change stands for. The first `step_count` are sudden.
    A change makes the steps `scales` (`basis[i]` - `basis[j]`) [bins], with its `pairs` i and j.
    """

    spans_s: Indexes
    log_masses: Floats
    step_count: int
    basis: Floats
    pairs: Indexes
    scales: Floats


class TimeAxis:
    """A change is a linear ramp over a span of seconds, or a step if that span is empty.

    Changes can begin and end at the inner `edges_s` and at `known_s`, the times within bins that
    finer bins have established. Nothing begins in the first bin.
    """

    def __init__(self, edges_s: Indexes, known_s: Iterable[int] = ()) -> None:
        self.edges_s, self.bin_count, self.end_s = edges_s, len(edges_s) - 1, int(edges_s[-1])
        self.centers_s = (edges_s[1:] + edges_s[:-1]) / 2
        self._widths_s = np.diff(edges_s)
        self._known_s = np.array([s for s in known_s if edges_s[1] < s < self.end_s], np.int64)
        self.edge_set_s = set(edges_s.tolist())
        self._profiles: dict[tuple[Span, ...], Floats] = {}
        self._indexes: dict[Span, int] = {}

    def has_aged(self, changed_s: int, previous_s: int) -> bool:
        """Return whether a test of the change at `changed_s` is due, if a review saw `previous_s`.

        It is due at the multiples of a power of two, so no time of its last test is stored.
        """
        shift = max(int(RETEST_SHARE * max(previous_s - changed_s, 0)).bit_length() - 1, 0)
        return self.end_s >> shift != previous_s >> shift

    def get_profiles(self, changes: tuple[Span, ...]) -> Floats:
        """Return the steps [len(`changes`) + 1, bins] of the indicator of each level."""
        if (profiles := self._profiles.get(changes)) is None:
            profiles = self._profiles[changes] = _build_profiles(self.edges_s, np.array(changes))
        return profiles

    def find_timing(self, span: Span) -> int:
        """Return the index of the one of `timings` that is nearest to `span`."""
        if span not in self._indexes:
            self._indexes[span] = int(np.abs(self.timings.spans_s - span).sum(axis=1).argmin())
        return self._indexes[span]

    @cached_property
    def timings(self) -> Timings:
        """A ramp is the difference of two hinges: rates that grow by 1 in each second to the end.

        The basis holds the hinges, and then the sudden changes. The last time's hinge is 0.
        """
        times_s = np.union1d(self.edges_s[1:], self._known_s)
        starts, ends = np.nonzero(times_s - times_s[:, None] >= MIN_RAMP_S)
        widths_s = np.gradient(times_s) if len(times_s) > 1 else np.ones(1)
        steps, durations_s = np.arange(len(times_s) - 1), times_s[ends] - times_s[starts]
        ramp_masses = widths_s[starts] * widths_s[ends] / durations_s / RAMP_LOG_RANGE
        ages_s = np.maximum(self.edges_s - times_s[:, None], 0)
        integrals = np.vstack([ages_s**2 / 2, ages_s[:-1]])
        firsts, seconds = steps + len(times_s), np.full(len(steps), len(steps))
        return Timings(
            times_s[np.column_stack([np.append(steps, starts), np.append(steps, ends)])],
            np.log(np.append(widths_s[steps], ramp_masses)),
            len(steps),
            np.diff(np.diff(integrals) / self._widths_s, prepend=0.0),
            np.column_stack([np.append(firsts, starts), np.append(seconds, ends)]),
            np.append(np.ones(len(steps)), 1 / durations_s),
        )


@compile_kernel
def _build_profiles(edges_s: Indexes, spans_s: Indexes) -> Floats:
    """Each change adds the steps of its ramp's bin means to the next level, and not to its own."""
    profiles = np.zeros((len(spans_s) + 1, len(edges_s) - 1))
    profiles[0, 0] = 1
    for row in range(len(spans_s)):
        start_s, end_s, previous = spans_s[row, 0], spans_s[row, 1], 0.0
        for index in range(len(edges_s) - 1):
            first_s, last_s = edges_s[index], edges_s[index + 1]
            low_s, high_s = min(max(first_s, start_s), end_s), min(max(last_s, start_s), end_s)
            area_s = (
                (high_s - low_s) * (low_s + high_s - 2 * start_s) / max(2 * (end_s - start_s), 1)
            )
            mean = (area_s + max(last_s - max(first_s, end_s), 0)) / (last_s - first_s)
            profiles[row, index] -= mean - previous
            profiles[row + 1, index] += mean - previous
            previous = mean
    return profiles
