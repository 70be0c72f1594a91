"""Locates the sources that stand where moving ones have been, without using their courses.

A course is one source's path, so the counts of a second source pull it to a point between both.
Its passages then hide that source's step from the background model.
"""

from typing import NamedTuple

import numpy as np

from gammamesh.engine.companions import CompanionTest
from gammamesh.engine.fit import Estimate, Measurement
from gammamesh.engine.history import Fit
from gammamesh.engine.simultaneous import MISFIT_SIGMAS
from gammamesh.engine.source_meter import TRAFFIC_SD, SourceMeter
from gammamesh.engine.track import Track

HIDDEN_RAIN_SD = 0.05
"""[tuned] Relative to the background: the scatter of a shower that began under the passages."""


class ParkedSource(NamedTuple):
    """`window` is its excess over the others. Unless it `is_certain`, it may be their scatter."""

    estimate: Estimate
    window: Measurement
    is_certain: bool


def find_parked_sources(
    meter: SourceMeter, companions: CompanionTest, tracks: list[Track], fit: Fit, first_s: int
) -> list[ParkedSource]:
    """Return the sources of the excess of `tracks`, if it has been constant since `first_s`."""
    middle_s = (first_s + fit.end_s) // 2
    window, earlier, later = (
        meter.measure_total(tracks, fit, *span, first_s)
        for span in ((first_s, fit.end_s), (first_s, middle_s), (middle_s, fit.end_s))
    )
    if not _is_constant(earlier, later):
        return []
    previous = max(tracks, key=lambda track: track.signal.sum()).estimate
    # A slot without readings may be quarantined as overloaded, which the sum tests again.
    variance = window.variance * (window.reading_count > 0)
    variance += (HIDDEN_RAIN_SD * window.background) ** 2
    onset_s = min(min(track.first_s for track in tracks), first_s - 1)
    sources = companions.separate_window(window._replace(variance=variance), first_s, onset_s, fit)
    parts = [(item.window, item.point, item.is_certain) for item in sources]
    return [
        ParkedSource(estimate, part, is_certain)
        for part, point, is_certain in parts or [(window, previous.point, False)]
        if (estimate := meter.locate_source(part, point, previous.attenuation_per_m))
    ]


def _is_constant(earlier: Measurement, later: Measurement) -> bool:
    """Return whether most slots have readings in both windows, and the same excess in each."""
    is_read = np.array([earlier.reading_count, later.reading_count]) > 0
    slots = np.flatnonzero(is_read.all(axis=0))
    if 2 * len(slots) <= is_read.any(axis=0).sum():
        return False
    earlier, later = earlier.select(slots), later.select(slots)
    variances = sum(
        item.variance + item.excess.clip(0) / item.reading_count + (TRAFFIC_SD * item.excess) ** 2
        for item in (earlier, later)
    )
    squares = (later.excess - earlier.excess) ** 2 / variances
    return bool(squares.mean() < 1 + MISFIT_SIGMAS * np.sqrt(2 / len(slots)))
