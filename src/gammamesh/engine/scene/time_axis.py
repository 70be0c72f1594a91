"""The bins of a window, and the steps that a change at a given time makes in them."""

from collections.abc import Iterable
from functools import cached_property
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, Span

MIN_RAMP_S = 8
"""[tuned] A shorter ramp is a step."""

RAMP_LOG_RANGE = 5.0
"""[physics] A ramp's duration is log-uniform over this range of its logarithm."""


class Timings(NamedTuple):
    """Every possible change: `spans_s` [changes, 2], `steps` [changes, bins] and its log mass.

    The mass is the number of seconds that a change stands for. The first `step_count` are steps.
    """

    spans_s: Indexes
    steps: Floats
    log_masses: Floats
    step_count: int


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
        self._profiles: dict[tuple[Span, ...], Floats] = {}
        self._indexes: dict[Span, int] = {}

    def build_ramps(self, spans_s: Indexes) -> Floats:
        """Return the steps [spans, bins] of the bin means of a unit ramp over each of `spans_s`."""
        ages_s, durations_s = self.edges_s - spans_s[:, :1], spans_s[:, 1:] - spans_s[:, :1]
        integrals = np.minimum(ages_s.clip(0), durations_s) ** 2 / (2 * durations_s.clip(1))
        integrals += (ages_s - durations_s).clip(0)
        steps: Floats = np.diff(np.diff(integrals) / self._widths_s, prepend=0.0).round(12)
        return steps

    def get_profiles(self, changes: tuple[Span, ...]) -> Floats:
        """Return the steps [len(`changes`) + 1, bins] of the indicator of each level."""
        if (profiles := self._profiles.get(changes)) is None:
            first_s = int(self.edges_s[0])
            ramps = self.build_ramps(np.array([(first_s, first_s), *changes]))
            profiles = self._profiles[changes] = -np.diff(ramps, axis=0, append=0.0)
        return profiles

    def find_timing(self, span: Span) -> int:
        """Return the index of the one of `timings` that is nearest to `span`."""
        if span not in self._indexes:
            self._indexes[span] = int(np.abs(self.timings.spans_s - span).sum(axis=1).argmin())
        return self._indexes[span]

    def compute_precisions(self, information: Floats) -> Floats:
        """Return a'Ia for the steps a of each of `timings`, with I the `information` [bins, bins].

        A ramp is the difference of two that last to the end, so their products give all others.
        """
        times_s, starts, ends = self._ramp_indexes
        steps, step_count = self.timings.steps, self.timings.step_count
        gram = self._hinges @ information @ self._hinges.T
        ramps = gram[starts, starts] - 2 * gram[starts, ends] + gram[ends, ends]
        sudden = (steps[:step_count] @ information * steps[:step_count]).sum(axis=1)
        return np.append(sudden, ramps / (times_s[ends] - times_s[starts]) ** 2)

    @cached_property
    def _ramp_indexes(self) -> tuple[Indexes, Indexes, Indexes]:
        """The possible times of a change, and the indexes in them of each ramp's start and end."""
        times_s = np.union1d(self.edges_s[1:], self._known_s)
        starts, ends = np.nonzero(times_s - times_s[:, None] >= MIN_RAMP_S)
        return times_s, starts, ends

    @cached_property
    def _hinges(self) -> Floats:
        """The steps [times, bins] of a rate that grows by 1 each second, from each time on."""
        ages_s = (self.edges_s - self._ramp_indexes[0][:, None]).clip(0)
        hinges: Floats = np.diff(np.diff(ages_s**2 / 2) / self._widths_s, prepend=0.0)
        return hinges

    @cached_property
    def timings(self) -> Timings:
        times_s, starts, ends = self._ramp_indexes
        widths_s = np.gradient(times_s) if len(times_s) > 1 else np.ones(1)
        steps = np.arange(len(times_s) - 1)
        ramp_masses = widths_s[starts] * widths_s[ends] / (times_s[ends] - times_s[starts])
        masses = np.append(widths_s[steps], ramp_masses / RAMP_LOG_RANGE)
        spans_s = times_s[np.column_stack([np.append(steps, starts), np.append(steps, ends)])]
        return Timings(spans_s, self.build_ramps(spans_s), np.log(masses), len(steps))
