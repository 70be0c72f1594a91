"""Keeps sources out of the first level of a slot that a plan revision has added.

The level is learned net of the accepted changes. A slot's *predecessor* is the nearest retired
slot, whose level shows a source that arrived or left while neither of the two reported. A
simulated slot is none.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Flags, Floats, Indexes, Point, Span
from gammamesh.engine.background.changes import ChangeKind, build_inputs
from gammamesh.engine.background.smoother import (
    EXCESS,
    FIELD,
    INFORMATION,
    LEVEL,
    P_EE,
    P_LL,
    REFERENCE,
    RESPONSE,
    SCORE,
    TRANSIENT_VARIANCE,
)
from gammamesh.engine.background.succession import SAME_MOUNT_SD
from gammamesh.engine.counters.calibration import MIN_PERIOD_COUNT, PERIOD_S
from gammamesh.engine.counters.runs import DRIFT_FRACTION
from gammamesh.engine.detection.fit import predict_excess
from gammamesh.engine.detection.obstruction_removal import MAX_OPEN_RATIO
from gammamesh.engine.geometry import SHARED_POSITION_SPACINGS, Geometry, build_grid
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.model.decision import Cause, UnverifiedItem

PREDECESSOR_SPACINGS = 0.25
"""[physics] The error of a position from a handheld receiver: 10 m at the design spacing."""
OTHER_MOUNT_SD = 0.1
"""[physics] Of a level about that of another height or tube at the same position."""
SITING_SD = 0.2
"""[physics] Of a level about the region's median."""
REVISION_SDS = np.array([SAME_MOUNT_SD, OTHER_MOUNT_SD / 2, OTHER_MOUNT_SD, 2**0.5 * SITING_SD])
"""Equally likely bounds on the scatter of all new levels about their predecessors'. A revision may
only correct the site file, or record detectors that were really moved or exchanged."""
DEPARTURE_NATS = 3.5
"""[tuned] From these log odds on, a source that the new slots lack becomes an unverified item."""
MIN_COMMON_COUNT = 8
"""The median of this many successors measures the weather since their predecessors, unless the
learned slots are more. The median of a few adjacent ones would hold a part of a source."""
RISE_NATS = 6.0
"""[tuned] A target source exceeds this. Noise does in a few percent of the real moves."""
PASSAGE_SIGMAS, PASSAGE_SLOT_COUNT = 5.0, 12
"""[tuned] A passage exceeds the newest bin by this much, and its fringe reaches this many slots."""
ARRIVAL_SIGMAS, ARRIVAL_SLOT_COUNT = 4.5, 4
"""[tuned] An obstruction has arrived if a slot, or up to this many adjacent ones, fall this far."""


def find_passages(geometry: Geometry, state: EngineState) -> Flags:
    """Return the sums [bins, slots] at and around each rate that has since fallen to a typical one.

    The newest bin is never among them.
    """
    totals, exposures_s = state.sums
    rates_cps = totals / np.maximum(exposures_s, 1)
    is_read = (totals > 0) & (totals[-1] > 0)
    if not is_read.any():
        return np.zeros(totals.shape, bool)
    typical_cps = np.median((rates_cps / geometry.efficiency)[is_read]) * geometry.efficiency
    variances = state.dispersion * rates_cps / np.maximum(exposures_s, 1)
    margins_cps = PASSAGE_SIGMAS * np.sqrt(variances + variances[-1])
    is_high = is_read & (rates_cps > (1 + DRIFT_FRACTION) * rates_cps[-1] + margins_cps)
    products = is_high * rates_cps * rates_cps[-1] / typical_cps**2
    # An obstruction that arrives at a high background also gives products a little above 1.
    is_high = (products > 1) & (products.max() > MAX_OPEN_RATIO)
    is_near = is_high[:, geometry.nearest_slots[:, :PASSAGE_SLOT_COUNT]].any(axis=2)
    is_near = np.pad(is_near, ((1, 1), (0, 0)))
    is_passage: Flags = is_near[:-2] | is_near[1:-1] | is_near[2:]
    is_passage[-1] = False
    return is_passage


def measure_open_ratios(geometry: Geometry, state: EngineState, slots: Indexes) -> Floats:
    """Return each of `slots`' rate before an obstruction arrived, over its mean rate, or else 1."""
    sums = state.sums * np.isin(np.arange(geometry.slot_count), slots)
    totals, exposures_s = sums.cumsum(axis=1)
    has_source = any(change.kind is ChangeKind.SOURCE for change in state.changes.values())
    has_source |= bool(find_passages(geometry, state).any())
    if has_source or not 0 < exposures_s.max(initial=0) < MIN_PERIOD_COUNT * PERIOD_S:
        return np.ones(len(slots))
    shares = exposures_s / np.maximum(exposures_s[-1], 1)
    ratios = (totals + 1e-9) / (shares * totals[-1] + 1e-9)
    if len(slots) >= MIN_COMMON_COUNT:  # rain decays at all slots
        ratios /= np.maximum(np.median(ratios[:, slots], axis=1, keepdims=True), 1)
    sigmas = (ratios - 1) * np.sqrt(shares * totals[-1] / (state.dispersion * (1 - shares) + 1e-9))
    pooled = sigmas[:, geometry.nearest_slots[:, :ARRIVAL_SLOT_COUNT]].cumsum(axis=2)
    pooled = (pooled / np.sqrt(np.arange(pooled.shape[2]) + 1)).max(axis=2)
    is_obstructed = pooled.max(axis=0) > ARRIVAL_SIGMAS
    open_ratios = ratios[pooled.argmax(axis=0)[slots], slots].clip(1, MAX_OPEN_RATIO)
    return np.where(is_obstructed[slots], open_ratios, 1)


def discount_transients(state: EngineState, slots: Indexes) -> Floats:
    """Return `state.sums` [2, bins, slots], with each bin weighted as the smoother weights it.

    A bin in which a source passed, arrived or left holds an unknown part of its excess.
    """
    sums = state.sums[:, :, slots]
    inputs = build_inputs(list(state.changes.values()), state.edges_s, state.prior.shape[1])
    count_variances = sums[1] ** 2 * inputs[:, TRANSIENT_VARIANCE, slots]
    discounted: Floats = sums / (1 + count_variances / np.maximum(sums[0], 1))
    return discounted


class NewSlots:
    """`slots` have no level yet, and enough readings in the bins of `state` to learn one."""

    def __init__(self, geometry: Geometry, state: EngineState, slots: Indexes) -> None:
        self._geometry, self._state, self._slots = geometry, state, slots
        self._exposures_s = discount_transients(state, slots)[1]
        positions = geometry.positions
        distances = np.sqrt(geometry.compute_squared_distances_m2(positions[slots]))
        distances /= geometry.spacing_m
        is_near = distances < PREDECESSOR_SPACINGS
        self._is_measured = (state.prior[REFERENCE] > 0) & ~geometry.is_simulated
        is_near &= ~geometry.active & self._is_measured
        self._has_predecessor = is_near.any(axis=1)
        differences = np.linalg.norm(positions[slots, None] - positions, axis=2)
        self._predecessors = np.where(is_near, differences, np.inf).argmin(axis=1)
        is_moved = distances[np.arange(len(slots)), self._predecessors] >= SHARED_POSITION_SPACINGS
        is_same = np.isclose(positions[slots, 2:], positions[self._predecessors, 2:]).all(axis=1)
        self._max_sds = np.select([is_moved, is_same], [np.inf, SAME_MOUNT_SD], OTHER_MOUNT_SD)
        self._scales = geometry.efficiency[slots] / geometry.efficiency[self._predecessors]
        self._scales *= self._has_predecessor
        self.is_affected = bool(state.changes or self._has_predecessor.any())

    def extend_changes(self) -> None:
        """Give each change that is older than the slots an excess there, and the prior its sum."""
        state, slots = self._state, self._slots
        tracks = {track.change_id: track for track in state.tracks}
        state.prior[EXCESS, slots] = state.prior[P_EE, slots] = 0
        for change_id, change in state.changes.items():
            excess = self._scales * change.excess[self._predecessors]
            variance = self._scales**2 * change.variance[self._predecessors]
            is_missing = (change.excess[slots] == 0) & (change.variance[slots] == 0)
            if change.kind is ChangeKind.SOURCE and (track := tracks.get(change_id)):
                excess = predict_excess(self._geometry, track.estimate)[slots]
                variance = (2 * PARAMETERS.source_scatter_sd * excess) ** 2
                track.signal = _fill(track.signal, slots[is_missing], excess[is_missing])
            change.excess = _fill(change.excess, slots[is_missing], excess[is_missing])
            change.variance = _fill(change.variance, slots[is_missing], variance[is_missing])
            if change.is_standing(int(state.edges_s[0])):
                state.prior[EXCESS, slots] += change.excess[slots]
                state.prior[P_EE, slots] += change.variance[slots]

    def record_departures(
        self, states: Floats, outputs: Floats, rates_cps: Floats
    ) -> list[tuple[Track, Span]]:
        """Return each standing source that `rates_cps` lack, and the span in which it left.

        Its position is listed, because the new levels may just be lower than their predecessors'.
        `states` and `outputs` [bins, rows, slots] are the smoother's after each bin.
        """
        state, slots, is_simulated = self._state, self._slots, self._geometry.is_simulated
        if not (self._has_predecessor.any() or is_simulated.any()):
            return []
        expected_cps = self._predict_backgrounds(states, rates_cps)
        variances = self._compute_variances(states, rates_cps)
        first = int(state.sums[1][:, slots].any(axis=1).argmax())

        def integrate_scatter(excess_cps: Floats) -> float:
            total_variances = variances + (PARAMETERS.source_scatter_sd * excess_cps) ** 2
            *_, nats = self._compare_levels(rates_cps - excess_cps, expected_cps, total_variances)
            return float(np.logaddexp.reduce(nats))

        departures, total_cps = [], self._average_bins(states[:, EXCESS, slots])
        for track in state.tracks:
            if track.state is not TrackState.STANDING:
                continue
            change = state.changes[track.change_id]
            excess = change.excess
            nats = integrate_scatter(total_cps - excess[slots]) - integrate_scatter(total_cps)
            # The learned slots can only refute it: a drop that they show has its own test.
            indexes = slice(max(first - 1, 0), first + 2)
            drops = outputs[indexes, SCORE] @ excess + outputs[indexes, INFORMATION] @ excess**2 / 2
            nats -= max(drops.min(), 0)
            has_left = nats > DEPARTURE_NATS
            if is_simulated[np.where(state.prior[REFERENCE] > 0, excess, 0).argmax()]:
                has_left = self._measure_presence(excess[slots], rates_cps) < RISE_NATS
            if has_left and change.start[1] <= state.edges_s[first]:
                first_s = max(int(state.edges_s[indexes.start]), change.start[1])
                departures.append((track, (first_s, int(state.edges_s[first + 1]))))
                self._list_point(track.estimate.point)
        return departures

    def estimate_backgrounds(self, states: Floats, rates_cps: Floats) -> Floats:
        """Return the measured `rates_cps` without the excess, and list a rise that is left.

        `states` [bins, rows, slots] are the filter's after each bin. Where the excess is too
        uncertain to subtract, the result tends to the predecessor's rate or the region's median.
        """
        net_cps = rates_cps - self._average_bins(states[:, EXCESS, self._slots])
        excess_variances = self._average_bins(states[:, P_EE, self._slots])
        expected_cps = self._predict_backgrounds(states, rates_cps)
        if self._has_predecessor.any():
            variances = excess_variances + self._compute_variances(states, rates_cps)
            self._list_rise(net_cps, expected_cps, variances)
        shares = excess_variances / (excess_variances + (SITING_SD * expected_cps) ** 2 + 1e-9)
        backgrounds_cps: Floats = np.maximum(
            net_cps + shares * (expected_cps - net_cps), np.minimum(rates_cps, expected_cps) / 2
        )
        return backgrounds_cps

    def _measure_presence(self, excess_cps: Floats, rates_cps: Floats) -> float:
        """Return the log odds that `rates_cps` hold `excess_cps`, from their differences alone."""
        efficiency = self._geometry.efficiency[self._slots]
        absent_cps, present_cps = rates_cps / efficiency, (rates_cps - excess_cps) / efficiency
        variance = (SITING_SD * np.median(absent_cps)) ** 2
        return float(len(rates_cps) * (absent_cps.var() - present_cps.var()) / (2 * variance))

    def _average_bins(self, values: Floats) -> Floats:
        means: Floats = np.average(values, axis=0, weights=self._exposures_s)
        return means

    def _predict_backgrounds(self, states: Floats, rates_cps: Floats) -> Floats:
        """Return the predecessors' rates without any excess, or else the region's median."""
        efficiency = self._geometry.efficiency
        known_cps = states[:, LEVEL] + states[:, FIELD] * states[:, RESPONSE]
        nominal_cps = (known_cps[-1] / efficiency)[self._is_measured]
        return np.where(
            self._has_predecessor,
            self._scales * self._average_bins(known_cps[:, self._predecessors]),
            np.median(nominal_cps) * efficiency[self._slots] if len(nominal_cps) else rates_cps,
        )

    def _compute_variances(self, states: Floats, rates_cps: Floats) -> Floats:
        """Return the counting variance of `rates_cps`, plus that of the predecessors' levels."""
        state = self._state
        variances: Floats = state.dispersion * rates_cps / self._exposures_s.sum(axis=0)
        variances += self._scales**2 * states[-1, P_LL, self._predecessors]
        return variances

    def _compare_levels(
        self, net_cps: Floats, expected_cps: Floats, variances: Floats
    ) -> tuple[Floats, Floats, Floats]:
        """Return the steps from the predecessors, and their weights and log likelihood.

        The last two have a row for each of REVISION_SDS.
        """
        rows = self._has_predecessor
        expected_cps = expected_cps[rows]
        steps_cps = net_cps[rows] - expected_cps
        learned_count = int(np.count_nonzero(self._state.prior[REFERENCE, self._geometry.active]))
        if len(steps_cps) >= max(MIN_COMMON_COUNT, learned_count):
            steps_cps -= np.median(steps_cps / expected_cps) * expected_cps
        sds_cps = np.minimum(REVISION_SDS[:, None], self._max_sds[rows]) * expected_cps
        weights = 1 / (variances[rows] + sds_cps**2)
        return steps_cps, weights, (np.log(weights) - weights * steps_cps**2).sum(axis=1) / 2

    def _list_rise(self, net_cps: Floats, expected_cps: Floats, variances: Floats) -> None:
        """List a source-shaped rise over the predecessors, which a survey must then accept."""
        geometry, slots = self._geometry, self._slots[self._has_predecessor]
        steps_cps, weights, log_shares = self._compare_levels(net_cps, expected_cps, variances)
        log_shares -= np.logaddexp.reduce(log_shares)
        points = build_grid(*geometry.build_axes(geometry.cell_m))
        responses = geometry.compute_responses(points, slots)
        scores = np.maximum(responses @ (weights * steps_cps).T, 0)
        ratios = scores**2 / (2 * responses**2 @ weights.T + 1e-30)
        nats = np.logaddexp.reduce(ratios + log_shares, axis=1)
        nearest_m2 = geometry.compute_squared_distances_m2(points)[:, slots].min(axis=1)
        nats *= nearest_m2 <= geometry.spacing_m**2
        if nats.max() > RISE_NATS:
            self._list_point(tuple(points[nats.argmax()].tolist()))

    def _list_point(self, point: Point) -> None:
        state, (x_m, y_m) = self._state, np.round(point, 1).tolist()
        items = state.site_memory.calibration_peaks
        if all(
            math.dist(point, (item.x_m, item.y_m)) > item.radius_m
            or item.since_s < state.edges_s[0]
            for item in items
        ):
            radius_m, cause = round(self._geometry.spacing_m, 1), Cause.POSSIBLE_SOURCE
            items.append(
                UnverifiedItem(
                    x_m=x_m, y_m=y_m, radius_m=radius_m, since_s=state.time_s, cause=cause
                )
            )


def _fill(values: Floats, slots: Indexes, filling: Floats) -> Floats:
    """Return a copy, because changes and tracks share their arrays."""
    values = values.copy()
    values[slots] = filling
    return values
