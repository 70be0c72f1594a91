"""Candidate positions and the nominal source model that the reference methods assume."""

import numpy as np

from gammamesh.model.site import Bounds
from gammamesh.simulator.ground_truth.detectors import Floats
from gammamesh.simulator.ground_truth.sources import compute_falloff

CELL_SIZE_M = 10.0


def list_cells(bounds_m: Bounds, size_m: float = CELL_SIZE_M) -> Floats:
    """Return the centers [cells, 2] of a city-wide lattice that lie inside `bounds_m`."""
    west, south, east, north = (np.ceil(value / size_m - 0.5) for value in bounds_m)
    columns, rows = np.meshgrid(np.arange(west, east), np.arange(south, north))
    return np.asarray((np.column_stack([columns.ravel(), rows.ravel()]) + 0.5) * size_m)


def compute_responses(positions_m: Floats, points_m: Floats) -> Floats:
    """Return the excess of a unit-strength source at each position, [positions, detectors].

    `points_m` holds each detector's (x_m, y_m, height_m). The falloff is the true one.
    """
    offsets_m = positions_m[:, None, :] - points_m[:, :2]
    return compute_falloff(np.sqrt((offsets_m**2).sum(axis=2) + points_m[:, 2] ** 2))
