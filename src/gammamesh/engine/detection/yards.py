"""The prior odds of an obstruction that was never seen to arrive, as a margin per detector.

Such an obstruction leaves like a faint source, so a source must beat that departure by the log of
those odds. They are MARGIN_NATS in a yard and OPEN_GROUND_NATS where nothing suggests one.
Obstructions cluster, so each site at which one was seen is independent evidence of a yard. At a
distance d, it adds this share of the difference between those margins, up to a total of 1:

    (1 if d <= REACH_SPACINGS else min((REACH_SPACINGS / d)^4, MAX_FAR_SHARE)) + 1 / YARD_SITE_COUNT

An unseen obstruction has stood since the counts began. Once they have lasted for several times as
long as obstructions stay at a site, each detector has shown its open-ground level, and the site is
forgotten. A yard that the site file declares is taken to keep its stacks for MAX_DWELL_S.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Flags, Floats, Indexes, Point
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import ChangeKind
from gammamesh.engine.background.history import Fit
from gammamesh.engine.background.hot_spots import MAD_TO_SD
from gammamesh.engine.detection.hypotheses import IMPOSSIBLE, add_scatter, project_templates
from gammamesh.engine.detection.obstruction_removal import (
    DEFICIT_SD,
    MAX_DEPTH,
    MIN_DEFICIT_SD_COUNT,
    compute_common_ratios,
)
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.site_memory import ObstructionSite
from gammamesh.engine.state.structures import EngineState
from gammamesh.model.status import DetectorFault

MARGIN_NATS = PARAMETERS.exclusion_nats
"""[tuned] That of a remembered obstruction. Under 2% of departures alarm (journal/yards.md)."""

OPEN_GROUND_NATS = PARAMETERS.open_ground_nats

MIN_DWELL_S, MAX_DWELL_S = 6 * 3600, 4 * 86_400
"""[physics] How long a stack stays: a shift in a transit yard, and days in a terminal."""

DWELL_COUNT = 4
"""[spec] After this many mean dwell times, 2% of the first obstructions are left."""

DEFICIT_SIGMAS = 5.0
"""A level this far below its own past, by the spread of the region's drifts, is obstructed."""

REACH_SPACINGS = 2.0
"""[physics] The distance within which one obstruction alone shows a yard: a block of stacks."""

YARD_SITE_COUNT = 6
"""[tuned] This many sites show a yard anywhere in a region, whose other stacks may be too faint."""

MAX_FAR_SHARE = 0.2
"""[spec] Beyond its reach, one site alone leaves the margin below 0, and so slows no alarm."""

MAX_DOUBTFUL_FAULT_COUNT = 2
"""[spec] Faults can share a cause, so by themselves they never take the margin above 0."""


class Yards:
    """A view of `state.site_memory` and `state.doubtful_removals`, with no state of its own."""

    def __init__(self, geometry: Geometry, state: EngineState) -> None:
        self._geometry = geometry
        self._state = state

    def compute_margins(self) -> Floats:
        """Return the margin [slots] in nats, for a source that is highest at each slot."""
        geometry, memory, time_s = self._geometry, self._state.site_memory, self._state.time_s
        shares = 1.0 * (geometry.is_yard & (self._get_observed_s() < DWELL_COUNT * MAX_DWELL_S))
        if sites := [(s.x_m, s.y_m) for s in memory.obstruction_sites if s.until_s >= time_s]:
            squares_m2 = geometry.compute_squared_distances_m2(np.array(sites))
            reach_m2 = (REACH_SPACINGS * geometry.spacing_m) ** 2
            nearness = (reach_m2 / np.maximum(squares_m2, reach_m2)) ** 2
            shares += np.where(nearness < 1, nearness.clip(max=MAX_FAR_SHARE), 1).sum(axis=0)
        shares += (len(sites) + self._count_doubtful_faults()) / YARD_SITE_COUNT
        margins: Floats = np.interp(shares, (0, 1), (OPEN_GROUND_NATS, MARGIN_NATS))
        return margins

    def find_slots(self) -> Flags:
        """Return the slots at which the odds favor a departure, so that the margin slows alarms."""
        return self.compute_margins() > 0

    def get_margin(self, excess_cps: Floats) -> float:
        """Return the nats by which a source of `excess_cps` [slots] must beat such a departure."""
        return float(self.compute_margins()[(excess_cps / self._geometry.efficiency).argmax()])

    def update(self) -> None:
        """Record the standing obstructions, and forget the sites whose margin has ended."""
        state, memory = self._state, self._state.site_memory
        if memory.observed_since_s is None:
            memory.observed_since_s = state.time_s
        memory.obstruction_sites = [
            site for site in memory.obstruction_sites if site.until_s >= state.time_s
        ]
        state.doubtful_removals = {
            until_s: rows
            for until_s, rows in state.doubtful_removals.items()
            if until_s >= state.time_s
        }
        for change in state.changes.values():
            if change.kind is ChangeKind.OBSTRUCTION and change.end is None:
                self._record_site(change.point, self._get_end_s(state.time_s - change.start[0]))

    def record_deficits(self, fit: Fit) -> None:
        """Record the detectors that read well below their open-ground level, in dry weather.

        An obstruction that arrives slowly, or among others, may never be accepted as one.
        An accepted one is a single site, however many detectors it shades.
        A deficit against a provisional REFERENCE may be that estimate's error.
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
        is_obstructed = (deficits > DEFICIT_SIGMAS * sd) & ~fit.is_provisional[slots]
        for change in self._state.changes.values():
            if change.kind is ChangeKind.OBSTRUCTION and change.end is None:
                shadow_cps = np.sqrt(change.variance) - change.excess
                depths = shadow_cps[slots] / newest[smoother.REFERENCE, slots]
                is_obstructed &= deficits - depths > DEFICIT_SIGMAS * sd
        for slot in slots[is_obstructed].tolist():
            self._record_site(self._geometry.get_point(slot), self._get_end_s(0))

    def record_departure(self, point: Point) -> None:
        """Record that an obstruction has left `point`, where it may have stood all along."""
        self._record_site(point, self._get_end_s(self._get_observed_s()))

    def record_doubtful_removal(self, rates_cps: Floats, drop_cps: Floats) -> None:
        """Record a drop below `rates_cps` [slots] that passes for a source, but may be a stack."""
        until_s = self._state.time_s + DWELL_COUNT * MAX_DWELL_S
        self._state.doubtful_removals[until_s] = np.array([rates_cps, drop_cps])

    def list_doubtful_removals(self, excess_cps: Floats) -> list[Floats]:
        """Return the doubtful removals that lowered the slot at which `excess_cps` is highest."""
        slot, min_share = excess_cps.argmax(), MIN_DEFICIT_SD_COUNT * PARAMETERS.open_level_sd
        removals = self._state.doubtful_removals.values()
        return [rows for rows in removals if rows[1, slot] > min_share * rows[0, slot]]

    def compare_returns(
        self,
        marginal: tuple[Floats, Floats],
        slots: Indexes,
        template: Floats,
        levels_cps: Floats,
        rain_cps: Floats | float = 0.0,
    ) -> float:
        """Return the nats, at most 0, of a doubtful removal's reversal against `template` [slots].

        That is a step from the dry `levels_cps` to the rates before the removal, or the part of
        `template` below those rates: stacks can leave one at a time.
        `marginal` holds s and Q of the patch `slots`.
        """
        nats = IMPOSSIBLE
        for rates_cps, drop_cps in self.list_doubtful_removals(template):
            sds_cps = PARAMETERS.open_level_sd * rates_cps
            deficits = rates_cps * compute_common_ratios(levels_cps, rates_cps) - levels_cps
            limits_cps = 2 * drop_cps + MIN_DEFICIT_SD_COUNT * sds_cps  # the rest is another change
            deficits = deficits.clip(-limits_cps, limits_cps) * (1 + rain_cps / (levels_cps + 1e-9))
            variances = sds_cps**2 + (DEFICIT_SD * deficits) ** 2
            _, *scattered = add_scatter(*marginal, variances[slots])
            steps = np.array([template, deficits, deficits.clip(0, template)])[:, slots]
            scores, informations = project_templates(steps, *scattered)
            source_nats, *return_nats = (scores - informations / 2).tolist()
            nats = max(nats, max(return_nats) - source_nats)
        return min(nats, 0.0)

    def record_new_slots(self, is_new: Flags) -> None:
        """Start the margin again at the slots `is_new` of a declared yard."""
        for slot in np.flatnonzero(is_new & self._geometry.is_yard).tolist():
            until_s = self._state.time_s + DWELL_COUNT * MAX_DWELL_S
            self._record_site(self._geometry.get_point(slot), until_s)

    def reset_sites(self, is_lowered: Flags) -> None:
        """Forget the sites at the slots `is_lowered`, whose deficit was no obstruction."""
        memory = self._state.site_memory
        memory.obstruction_sites = [
            site
            for site in memory.obstruction_sites
            if not is_lowered[self._geometry.compute_distances_m((site.x_m, site.y_m)).argmin()]
        ]
        self.record_new_slots(is_lowered)

    def _count_doubtful_faults(self) -> int:
        """Return the number of steps, quarantined as `high`, that may have been departures.

        A stack that shades one detector leaves like that detector's fault. Such a step is evidence
        for the region only, so that a faulty detector does not slow the alarms around it.
        """
        state = self._state
        limits_cps, observed_s = MAX_DEPTH * state.prior[smoother.REFERENCE], self._get_observed_s()
        onsets_s = {
            item.first_s
            for slot, item in state.quarantines.items()
            if item.fault is DetectorFault.HIGH
            and 0 < item.step_cps < limits_cps[slot]
            and observed_s < _compute_lifetime_s(observed_s - (state.time_s - item.first_s))
        }
        return min(len(onsets_s), MAX_DOUBTFUL_FAULT_COUNT)

    def _get_observed_s(self) -> int:
        first_s = self._state.site_memory.observed_since_s
        return 0 if first_s is None else self._state.time_s - first_s

    def _get_end_s(self, dwell_s: int) -> int:
        """Return when the margin ends beside an obstruction that has stayed for `dwell_s`.

        The open ground is hidden while it stands, and until its departure is explained.
        """
        remaining_s = _compute_lifetime_s(dwell_s) - self._get_observed_s()
        return self._state.time_s + max(remaining_s, PARAMETERS.slow_deadline_s)

    def _record_site(self, point: Point, until_s: int) -> None:
        sites = self._state.site_memory.obstruction_sites
        for site in sites:
            if math.dist((site.x_m, site.y_m), point) < self._geometry.spacing_m:
                site.until_s = max(site.until_s, until_s)
                return
        sites.append(ObstructionSite(round(point[0]), round(point[1]), until_s))


def _compute_lifetime_s(dwell_s: int) -> int:
    """Return for how long after the first counts an unseen obstruction of `dwell_s` may stand."""
    return DWELL_COUNT * min(max(dwell_s, MIN_DWELL_S), MAX_DWELL_S)
