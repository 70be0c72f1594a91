"""Turns healthy counts into the readings that detectors report, for any ground truth."""

from collections.abc import Iterator

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from gammamesh.simulator.composed.events import (
    CALIBRATION_S,
    CounterFault,
    Counts,
    FaultKind,
    Floats,
    Gap,
    GroundTruth,
    Scenario,
)

NO_READING = -1
MAX_READING = 2**31 - 1
HISTORY_S = 60
BLOCK_S = 500
HEAT_PERIOD_S = 6 * 3600

Integers = NDArray[np.int64]


class FaultyCounter:
    """The state of one `CounterFault`."""

    def __init__(self, generator: Generator, fault: CounterFault) -> None:
        self.fault = fault
        self._generator = generator
        self._history = np.empty((0, len(fault.columns)), np.int64)
        self._totals = np.zeros(len(fault.columns), np.int64)

    def distort_counts(self, ages_s: Integers, counts: Integers) -> Integers:
        """Return the readings for `counts` [seconds, fault columns], `ages_s` into the fault."""
        generator, severity = self._generator, self.fault.severity
        if ages_s[0] == 0:
            self._history = np.resize(counts, (HISTORY_S, counts.shape[1]))
        level_cps = self._history.mean(axis=0)
        match self.fault.kind:
            case FaultKind.STEP_UP | FaultKind.MAST_STEP:
                return self._add_counts(counts, level_cps * 0.1 * 30**severity)
            case FaultKind.STEP_DOWN:
                return np.asarray(generator.binomial(counts, 0.85 - 0.7 * severity))
            case FaultKind.HEAT:
                heat = np.sin(np.pi * ages_s[:, None] / HEAT_PERIOD_S) ** 2
                return self._add_counts(counts, level_cps * heat * 0.2 * 10**severity)
            case FaultKind.NOISY:
                shape = 30 / (1 + 9 * severity)
                gains = generator.gamma(shape, 1 / shape, counts.shape)
                return np.asarray(generator.poisson(counts * gains))
            case FaultKind.ROW_BURSTS:
                onsets = generator.random(len(counts)) < 1 / 300
                bursts = np.convolve(onsets, np.ones(generator.integers(1, 6)))[: len(counts), None]
                return self._add_counts(counts, level_cps * bursts * 30**severity)
            case FaultKind.SILENT:
                return np.full_like(counts, NO_READING)
            case FaultKind.ZERO:
                return np.zeros_like(counts)
            case FaultKind.STUCK:
                return np.broadcast_to(self._history[0], counts.shape)
            case FaultKind.CORRUPT_READINGS:
                is_corrupt = generator.random(counts.shape) < 1e-3 * 30**severity
                flipped = counts ^ (1 << generator.integers(6, 24, counts.shape))
                return np.where(is_corrupt, flipped, counts)
            case FaultKind.COUNTS_PER_MINUTE:
                return self._sum_window(counts, HISTORY_S)
            case FaultKind.MOVING_AVERAGE:
                window_s = 5 + round(severity * (HISTORY_S - 5))
                return (self._sum_window(counts, window_s) + window_s // 2) // window_s
            case FaultKind.RUNNING_TOTAL:
                totals = self._totals + counts.cumsum(axis=0)
                self._totals = totals[-1]
                return np.asarray(totals % (2**16 if severity < 0.5 else MAX_READING))
            case FaultKind.WRAPPING:
                return counts % (1 << (8 + round(4 * severity)))
            case FaultKind.ZERO_WHEN_SATURATED:
                return np.where(counts > 1000 * 10**severity, 0, counts)

    def _add_counts(self, counts: Integers, excess_cps: Floats) -> Integers:
        return counts + self._generator.poisson(excess_cps, counts.shape)

    def _sum_window(self, counts: Integers, window_s: int) -> Integers:
        extended = np.vstack([self._history, counts])
        self._history = extended[-HISTORY_S:]
        totals = extended.cumsum(axis=0)
        return np.asarray(totals[HISTORY_S:] - totals[HISTORY_S - window_s : -window_s])


class ReportedCounts:
    """A ground truth's counts after the scenario's counter faults and gaps."""

    def __init__(self, scenario: Scenario, ground_truth: GroundTruth) -> None:
        generator = np.random.default_rng([scenario.seed, 1])
        self._ground_truth = ground_truth
        self._counters = [
            FaultyCounter(generator, fault) for fault in scenario.list_events(CounterFault)
        ]
        self._gaps = scenario.list_events(Gap)

    def generate_counts(self, first_s: int, end_s: int) -> Counts:
        counts = self._ground_truth.generate_counts(first_s, end_s)
        for counter in self._counters:
            fault = counter.fault
            times_s = np.arange(max(first_s, fault.first_s), min(end_s, fault.end_s))
            if len(times_s):
                cells = np.ix_(times_s - first_s, np.array(fault.columns))
                healthy = counts[cells].astype(np.int64)
                readings = counter.distort_counts(times_s - fault.first_s, healthy.clip(0))
                counts[cells] = np.where(healthy < 0, NO_READING, readings.clip(max=MAX_READING))
        for gap in self._gaps:
            rows = slice(max(gap.first_s - first_s, 0), max(gap.end_s - first_s, 0))
            counts[rows, gap.columns] = NO_READING
        return counts


def generate_blocks(scenario: Scenario, ground_truth: GroundTruth) -> Iterator[tuple[int, Counts]]:
    """Yield (first second, reported counts) of the calibration, and then of each `BLOCK_S`.

    The random draws depend on the blocks' edges, so every observer of a scenario reads it here.
    """
    detectors = ReportedCounts(scenario, ground_truth)
    yield 0, detectors.generate_counts(0, CALIBRATION_S)
    for first_s in range(CALIBRATION_S, scenario.end_s, BLOCK_S):
        yield first_s, detectors.generate_counts(first_s, min(first_s + BLOCK_S, scenario.end_s))
