"""Where an obstruction that was never seen to arrive may stand, and the margin that this costs.

Such an obstruction leaves like a faint source, so there a source must beat that departure by
MARGIN_NATS. It has stood since the counts began. Once they have lasted for several times as long
as obstructions stay there, each detector has shown its open-ground level, and the margin ends.
A yard that the site file declares is taken to keep its stacks for MAX_DWELL_S.
"""

import math

import numpy as np

from gammamesh.engine import smoother
from gammamesh.engine.arrays import Flags, Floats, Point
from gammamesh.engine.changes import ChangeKind
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import Fit
from gammamesh.engine.hot_spots import MAD_TO_SD
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.site_memory import ObstructionSite
from gammamesh.engine.state import EngineState

MARGIN_NATS = PARAMETERS.exclusion_nats
"""[tuned] That of a remembered obstruction. Under 2% of departures alarm (journal/yards.md)."""

MIN_DWELL_S, MAX_DWELL_S = 6 * 3600, 4 * 86_400
"""[physics] How long a stack stays: a shift in a transit yard, and days in a terminal."""

DWELL_COUNT = 4
"""[spec] After this many mean dwell times, 2% of the first obstructions are left."""

DEFICIT_SIGMAS = 5.0
"""A level this far below its own past, by the spread of the region's drifts, is obstructed."""

REACH_SPACINGS, SPREAD_SPACINGS = 2.0, 2.5
"""[physics] How far one obstruction suggests others, and the deviation of the Gaussian kernel by
which several add up to a yard."""


class Yards:
    """A view of `state.site_memory`, with no state of its own."""

    def __init__(self, geometry: Geometry, state: EngineState) -> None:
        self._geometry = geometry
        self._state = state

    def find_slots(self) -> Flags:
        """Return the slots at which the margin applies now."""
        geometry, memory, time_s = self._geometry, self._state.site_memory, self._state.time_s
        is_yard: Flags = geometry.is_yard & (self._get_observed_s() < DWELL_COUNT * MAX_DWELL_S)
        if sites := [(s.x_m, s.y_m) for s in memory.obstruction_sites if s.until_s >= time_s]:
            squares = geometry.compute_squared_distances_m2(np.array(sites)) / geometry.spacing_m**2
            densities = np.exp((REACH_SPACINGS**2 - squares) / (2 * SPREAD_SPACINGS**2))
            is_yard |= densities.sum(axis=0) >= 1
        return is_yard

    def get_margin(self, excess_cps: Floats) -> float:
        """Return the nats by which a source of `excess_cps` [slots] must beat such a departure."""
        return MARGIN_NATS * bool(
            self.find_slots()[(excess_cps / self._geometry.efficiency).argmax()]
        )

    def update(self) -> None:
        """Record the standing obstructions, and forget the sites whose margin has ended."""
        state, memory = self._state, self._state.site_memory
        if memory.observed_since_s is None:
            memory.observed_since_s = state.time_s
        memory.obstruction_sites = [
            site for site in memory.obstruction_sites if site.until_s >= state.time_s
        ]
        for change in state.changes.values():
            if change.kind is ChangeKind.OBSTRUCTION and change.end is None:
                self._record_site(change.point, self._get_end_s(state.time_s - change.start[0]))

    def record_deficits(self, fit: Fit) -> None:
        """Record the detectors that read well below their open-ground level, in dry weather.

        An obstruction that arrives slowly, or among others, may never be accepted as one.
        """
        newest, weather = fit.states[-1], fit.weathers[-1]
        slots = np.flatnonzero((newest[smoother.REFERENCE] > 0) & (fit.sums[1, -1] > 0))
        if weather[smoother.PEAK] > PARAMETERS.dry_field or not len(slots):
            return
        rates_cps = newest[smoother.LEVEL] + newest[smoother.EXCESS]
        rates_cps += newest[smoother.FIELD] * newest[smoother.RESPONSE]
        ratios = rates_cps[slots] / newest[smoother.REFERENCE, slots]
        deficits = np.median(ratios) - ratios
        sd = max(MAD_TO_SD * float(np.median(np.abs(deficits))), PARAMETERS.open_level_sd)
        for slot in slots[deficits > DEFICIT_SIGMAS * sd].tolist():
            self._record_site(self._geometry.get_point(slot), self._get_end_s(0))

    def record_departure(self, point: Point) -> None:
        """Record that an obstruction has left `point`, where it may have stood all along."""
        self._record_site(point, self._get_end_s(self._get_observed_s()))

    def record_new_slots(self, is_new: Flags) -> None:
        """Start the margin again at the slots `is_new` of a declared yard."""
        for slot in np.flatnonzero(is_new & self._geometry.is_yard).tolist():
            until_s = self._state.time_s + DWELL_COUNT * MAX_DWELL_S
            self._record_site(self._geometry.get_point(slot), until_s)

    def _get_observed_s(self) -> int:
        first_s = self._state.site_memory.observed_since_s
        return 0 if first_s is None else self._state.time_s - first_s

    def _get_end_s(self, dwell_s: int) -> int:
        """Return when the margin ends beside an obstruction that has stayed for `dwell_s`.

        The open ground is hidden while it stands, and until its departure is explained.
        """
        remaining_s = DWELL_COUNT * min(max(dwell_s, MIN_DWELL_S), MAX_DWELL_S)
        remaining_s -= self._get_observed_s()
        return self._state.time_s + max(remaining_s, PARAMETERS.slow_deadline_s)

    def _record_site(self, point: Point, until_s: int) -> None:
        sites = self._state.site_memory.obstruction_sites
        for site in sites:
            if math.dist((site.x_m, site.y_m), point) < self._geometry.spacing_m:
                site.until_s = max(site.until_s, until_s)
                return
        sites.append(ObstructionSite(round(point[0]), round(point[1]), until_s))
