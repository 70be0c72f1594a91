"""Four practical methods, on any background estimate.

All may use corroboration, which their textbook forms lack: without it, one faulty detector
forces a threshold that no faint source reaches.
"""

import numpy as np
from numpy.typing import NDArray
from scipy.spatial import KDTree

from gammamesh.evaluation.detection.methods import kernels
from gammamesh.evaluation.detection.methods.geometry import compute_responses, list_cells
from gammamesh.evaluation.detection.methods.kernels import Indexes
from gammamesh.evaluation.detection.methods.rao_chin import trace_rao_chin
from gammamesh.model.site import Bounds
from gammamesh.simulator.ground_truth.detectors import Floats

METHOD_NAMES = ("Rao and Chin", "Per-detector CUSUM", "Group k-sigma", "CUSUM scan")

_MEMBER_COUNT = 12
_GROUP_SIZE = 4
_GROUP_LATTICE_M = 20.0
_GROUP_WINDOWS_S = (10, 30, 80)
_SINGLE_DETECTOR_RESPONSE = 1.3
"""The per-detector CUSUM's shift in target strengths: a source's nearest detector at 22 m."""


def _spread_weights(members: Indexes, weights: Floats, detector_count: int) -> Floats:
    """Return the dense [detectors, hypotheses] form of each hypothesis's member weights."""
    dense = np.zeros((len(members), detector_count))
    np.put_along_axis(dense, members, weights, axis=1)
    return dense.T


class PracticalMethods:
    """Tests for sources inside `bounds_m`, from detectors at `points_m` (x, y, height)."""

    def __init__(self, bounds_m: Bounds, points_m: Floats, target_cps: float) -> None:
        self._points_m = points_m
        self._shift_cps = _SINGLE_DETECTOR_RESPONSE * target_cps
        tree = KDTree(points_m[:, :2])
        cells_m = list_cells(bounds_m)
        self._cell_members = tree.query(cells_m, _MEMBER_COUNT)[1]
        responses = compute_responses(cells_m, points_m)
        self._cell_signals = target_cps * np.take_along_axis(responses, self._cell_members, axis=1)
        groups = tree.query(list_cells(bounds_m, _GROUP_LATTICE_M), _GROUP_SIZE)[1]
        self._groups = np.unique(np.sort(groups, axis=1), axis=0)
        is_inside = ((points_m[:, :2] >= bounds_m[:2]) & (points_m[:, :2] < bounds_m[2:])).all(1)
        self._neighborhoods = tree.query(points_m[is_inside, :2], _MEMBER_COUNT)[1]
        # A neighbor's weight in corroborating a detector: its response to a source near that one.
        near_m = points_m[is_inside, :2]
        responses = compute_responses(near_m, points_m + np.array([0, 0, 12]))
        self._neighbor_weights = np.take_along_axis(responses, self._neighborhoods, axis=1)

    def compute_traces(self, counts: NDArray[np.int32], expected: Floats) -> Floats:
        """Return the traces [methods, seconds, corroboration levels], in METHOD_NAMES order."""
        is_used = (counts >= 0) & ~np.isnan(expected)
        observed, expected = np.where(is_used, counts, 0.0), np.where(is_used, expected, 0.0)
        mean_cps = np.maximum(expected.sum(axis=0) / np.maximum(is_used.sum(axis=0), 1), 1.0)
        totals = np.zeros((2, len(counts) + 1, counts.shape[1]))
        np.cumsum(observed - expected, axis=0, out=totals[0, 1:])
        np.cumsum(expected, axis=0, out=totals[1, 1:])

        anchors = self._neighborhoods[:, 0]
        rises = self._shift_cps / mean_cps[anchors]
        single_steps = observed[:, anchors] * np.log1p(rises) - expected[:, anchors] * rises
        single_steps = np.ascontiguousarray(single_steps)

        detector_count = counts.shape[1]
        groups = totals @ _spread_weights(self._groups, np.ones(self._groups.shape), detector_count)
        windows = [kernels.trace_windows(totals, groups, self._groups, w) for w in _GROUP_WINDOWS_S]

        rises = self._cell_signals / mean_cps[self._cell_members]
        weights = np.log1p(rises)
        matrix = np.vstack(
            [_spread_weights(self._cell_members, w, detector_count) for w in (weights, -rises)],
            dtype=np.float32,
        )
        scan_steps = np.hstack([observed, expected], dtype=np.float32) @ matrix
        return np.stack(
            [
                trace_rao_chin(totals, self._points_m, self._neighborhoods),
                kernels.trace_cusums(
                    single_steps, totals, self._neighborhoods, self._neighbor_weights
                ),
                np.max(windows, axis=0),
                kernels.trace_cusums(scan_steps, totals, self._cell_members, weights),
            ]
        )
