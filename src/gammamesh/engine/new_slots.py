"""Keeps sources out of the first level of a slot that a plan revision has added.

The level is learned net of the accepted changes. A slot's *predecessor* is a retired slot at the
same position, whose level shows a source that arrived while neither of the two reported.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes
from gammamesh.engine.changes import ChangeKind
from gammamesh.engine.fit import predict_excess
from gammamesh.engine.geometry import SHARED_POSITION_SPACINGS, Geometry, build_grid
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.smoother import EXCESS, FIELD, LEVEL, P_EE, P_LL, REFERENCE, RESPONSE
from gammamesh.engine.state import EngineState
from gammamesh.model.decision import Cause, UnverifiedItem

SAME_MOUNT_SD, OTHER_MOUNT_SD = 0.02, 0.1
"""[physics] Of a level about its predecessor's: with its height and tube, and with others."""
SITING_SD = 0.2
"""[physics] Of a level about the region's median."""
MIN_COMMON_COUNT = 8
"""The median of this many successors measures the weather since their predecessors."""
RISE_NATS = 10.0
"""[spec] Noise reaches this somewhere in a region in under 1% of the moves of all its detectors."""


class NewSlots:
    """`slots` have no level yet, and enough readings in the bins of `state` to learn one."""

    def __init__(self, geometry: Geometry, state: EngineState, slots: Indexes) -> None:
        self._geometry, self._state, self._slots = geometry, state, slots
        squares_m2 = geometry.compute_squared_distances_m2(geometry.positions[slots])
        is_near = squares_m2 < (SHARED_POSITION_SPACINGS * geometry.spacing_m) ** 2
        is_near &= ~geometry.active & (state.prior[REFERENCE] > 0)
        self._has_predecessor = is_near.any(axis=1)
        self._predecessors = (is_near * np.arange(geometry.slot_count)).argmax(axis=1)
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

    def estimate_backgrounds(self, states: Floats, rates_cps: Floats) -> Floats:
        """Return the measured `rates_cps` without the excess, and list a rise that is left.

        `states` [bins, rows, slots] are the filter's after each bin. Where the excess is too
        uncertain to subtract, the result tends to the predecessor's rate or the region's median.
        """
        geometry, state, slots = self._geometry, self._state, self._slots
        exposures_s = state.sums[1][:, slots]

        def average(values: Floats) -> Floats:
            means: Floats = np.average(values, axis=0, weights=exposures_s)
            return means

        net_cps = rates_cps - average(states[:, EXCESS, slots])
        variances = average(states[:, P_EE, slots])
        variances += state.dispersion * rates_cps / exposures_s.sum(axis=0)
        known_cps = states[:, LEVEL] + states[:, FIELD] * states[:, RESPONSE]
        nominal_cps = (known_cps[-1] / geometry.efficiency)[state.prior[REFERENCE] > 0]
        expected_cps = np.where(
            self._has_predecessor,
            self._scales * average(known_cps[:, self._predecessors]),
            np.median(nominal_cps) * geometry.efficiency[slots] if len(nominal_cps) else rates_cps,
        )
        if self._has_predecessor.any():
            variances += self._scales**2 * states[-1, P_LL, self._predecessors]
            self._list_rise(net_cps, expected_cps, variances)
        excess_variances = average(states[:, P_EE, slots])
        shares = excess_variances / (excess_variances + (SITING_SD * expected_cps) ** 2 + 1e-9)
        backgrounds_cps: Floats = np.maximum(
            net_cps + shares * (expected_cps - net_cps), np.minimum(rates_cps, expected_cps) / 2
        )
        return backgrounds_cps

    def _list_rise(self, net_cps: Floats, expected_cps: Floats, variances: Floats) -> None:
        """List a source-shaped rise over the predecessors, which a survey must then accept."""
        geometry, state, rows = self._geometry, self._state, self._has_predecessor
        slots, expected_cps = self._slots[rows], expected_cps[rows]
        steps_cps = net_cps[rows] - expected_cps
        if len(slots) >= MIN_COMMON_COUNT:
            steps_cps -= np.median(steps_cps / expected_cps) * expected_cps
        mounts = geometry.positions[:, 2:]
        is_same = np.isclose(mounts[slots], mounts[self._predecessors[rows]]).all(axis=1)
        sds_cps = np.where(is_same, SAME_MOUNT_SD, OTHER_MOUNT_SD) * expected_cps
        points = build_grid(*geometry.build_axes(geometry.cell_m))
        responses = geometry.compute_responses(points, slots)
        weighted = responses / (variances[rows] + sds_cps**2)
        scores = np.maximum(weighted @ steps_cps, 0)
        nats = scores**2 / (2 * (weighted * responses).sum(axis=1) + 1e-30)
        nearest_m2 = geometry.compute_squared_distances_m2(points)[:, slots].min(axis=1)
        nats *= nearest_m2 <= geometry.spacing_m**2
        x_m, y_m = points[nats.argmax()].round(1).tolist()
        items = state.site_memory.calibration_peaks
        if nats.max() > RISE_NATS and all(
            math.dist((x_m, y_m), (item.x_m, item.y_m)) > item.radius_m
            or item.since_s < state.edges_s[0]
            for item in items
        ):
            radius_m, cause = round(geometry.spacing_m, 1), Cause.POSSIBLE_SOURCE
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
