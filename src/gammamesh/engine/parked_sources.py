"""Locates the sources that stand where moving ones have been, without using their courses.

A course is one source's path, so the counts of a second source pull it to a point between both.
Its passages then hide that source's step from the background model.
"""

from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Span
from gammamesh.engine.counters.diagnosis import OVERLOAD_CPS
from gammamesh.engine.fit import Estimate, Measurement
from gammamesh.engine.fringe import LOBED_SDS, MIN_SLOT_COUNT, estimate_distant_source, fit_fringe
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import Fit
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.simultaneous import MISFIT_SIGMAS
from gammamesh.engine.source_meter import TRAFFIC_SD, SourceMeter
from gammamesh.engine.source_sums import SummedSource, fit_source_sum
from gammamesh.engine.track import Track

HIDDEN_RAIN_SD = 0.05
"""[tuned] Relative to the background: the scatter of a shower that began under the passages."""


class ParkedSource(NamedTuple):
    """`window` is its excess over the others. Unless it `is_certain`, it may be their scatter."""

    estimate: Estimate
    window: Measurement
    is_certain: bool


class ParkedSourceTest:
    def __init__(self, geometry: Geometry, meter: SourceMeter, typical_cps: float) -> None:
        self._geometry = geometry
        self._meter = meter
        self._typical_cps = typical_cps

    def find_sources(self, tracks: list[Track], fit: Fit, span: Span) -> list[ParkedSource]:
        """Return the sources of the excess of `tracks`, if it is constant within `span`."""
        first_s, end_s = span
        middle_s = (first_s + end_s) // 2
        window, earlier, later = (
            self._meter.measure_total(tracks, fit, *part, first_s)
            for part in (span, (first_s, middle_s), (middle_s, end_s))
        )
        if not _is_constant(earlier, later):
            return []
        window.variance[:] += (HIDDEN_RAIN_SD * window.background) ** 2
        previous = max(tracks, key=lambda track: track.signal.sum()).estimate
        single = self._meter.locate_source(window, previous.point, previous.attenuation_per_m)
        sources = self._fit_sum(window, single or previous)
        total_cps: Floats = np.sum([source.excess for source in sources], axis=0)
        parked = []
        for point, _, excess, is_certain in sources:
            others_cps = total_cps - excess
            variance = window.variance + (PARAMETERS.source_scatter_sd * others_cps) ** 2
            own = window._replace(excess=window.excess - others_cps, variance=variance)
            if estimate := self._meter.locate_source(own, point, previous.attenuation_per_m):
                parked.append(ParkedSource(estimate, own, is_certain))
        return parked or ([ParkedSource(single, window, False)] if single else [])

    def _fit_sum(self, window: Measurement, single: Estimate) -> list[SummedSource]:
        """Return the sources whose sum fits `window` better than `single` with any shielding."""
        geometry = self._geometry
        window = window.restrict(np.flatnonzero(window.excess + window.background < OVERLOAD_CPS))
        if np.count_nonzero(window.reading_count) < MIN_SLOT_COUNT:
            return []
        if (total := fit_source_sum(geometry, window, self._typical_cps)) is None:
            return []
        causes = single, estimate_distant_source(geometry, window)
        fringes = filter(None, (fit_fringe(geometry, window, item, LOBED_SDS) for item in causes))
        nats = total.log_likelihood - max(item.compute_log_likelihood() for item in fringes)
        return total.sources if nats >= PARAMETERS.support_nats else []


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
