"""Detector positions, and the count rate that a point source adds at each."""

import math

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, Point, Singles, Slots, compile_kernel
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.site import RegionLayout

CELL_M = 10.0
MAX_CELL_COUNT = 6400
MIN_CELLS_PER_SPACING = 3
TEST_FIELD_HEIGHT_SPACINGS = 0.3
"""[physics] Detectors closer together than they are high are a test field with default heights."""

MIN_HEIGHT_SPACINGS = 0.03
"""[physics] A detector's own size, which keeps its response to a source finite."""

SHARED_POSITION_SPACINGS = 1 / 15
"""[physics] Detectors this close together, 2.6 m at the design spacing, share a mounting."""


@compile_kernel
def _compute_squares(points: Floats, coordinates: Floats) -> Floats:
    """Return the squared horizontal distances [points, slots] to `coordinates` [x and y, slots]."""
    squares_m2 = np.empty((len(points), coordinates.shape[1]))
    for row in range(len(points)):
        x_m, y_m = points[row, 0], points[row, 1]
        for slot in range(coordinates.shape[1]):
            squares_m2[row, slot] = (x_m - coordinates[0, slot]) ** 2
            squares_m2[row, slot] += (y_m - coordinates[1, slot]) ** 2
    return squares_m2


@compile_kernel
def _compute_response_terms(
    points: Floats, coordinates: Floats, reference_m: float, attenuation_per_m: float
) -> tuple[Floats, Floats]:
    """Return g and a [points, slots] of the response g exp(a): spreading, and attenuation."""
    factors = _compute_squares(points, coordinates)
    exponents = np.empty(factors.shape)
    for row in range(len(points)):
        for slot in range(coordinates.shape[1]):
            squared_m2 = factors[row, slot] + coordinates[2, slot] ** 2
            factors[row, slot] = coordinates[3, slot] * reference_m * reference_m / squared_m2
            exponents[row, slot] = attenuation_per_m * (reference_m - math.sqrt(squared_m2))
    return factors, exponents


def build_grid(x_m: Floats, y_m: Floats) -> Floats:
    """Return the points [len(y_m) * len(x_m), 2] of a grid, row by row."""
    points = np.empty((len(y_m), len(x_m), 2))
    points[..., 0] = x_m
    points[..., 1] = y_m[:, None]
    return points.reshape(-1, 2)


class Geometry:
    """A region's detectors. `positions` is [slots, 4]: x_m, y_m, height above a source, efficiency.

    Slots with the same value in `groups` share a mast or a position, and can fail together.
    Each row of `nearest_slots` [slots, slots] orders the slots by their distance from that one.
    """

    def __init__(self, layout: RegionLayout, config: DetectionConfig) -> None:
        specs = layout.detectors
        self.slot_count = len(specs)
        self.bounds_m = layout.bounds_m
        self.spacing_m = layout.spacing_m
        self.reference_m = float(config.reference_distance_m)
        self.saturation_cps = config.saturation_cps
        self.attenuation_per_m = 1 / config.attenuation_length_m
        self.positions = np.array([(s.x_m, s.y_m, s.height_m, s.efficiency) for s in specs], float)
        self.efficiency = self.positions[:, 3].copy()
        self.active = np.array([not spec.retired for spec in specs])
        self.own = self.active & np.array([spec.region == layout.region for spec in specs])
        self.is_yard = self.active & np.array([spec.is_yard for spec in specs])
        self.is_simulated = ~self.active & np.array([spec.is_simulated for spec in specs])
        heights_m = self.positions[:, 2]
        if self.spacing_m < np.median(heights_m):
            np.minimum(heights_m, TEST_FIELD_HEIGHT_SPACINGS * self.spacing_m, out=heights_m)
        heights_m -= np.minimum(PARAMETERS.source_height_m, heights_m / 2)
        np.maximum(heights_m, MIN_HEIGHT_SPACINGS * self.spacing_m, out=heights_m)
        self._coordinates = self.positions.T.copy()
        width_m, depth_m = np.subtract(self.bounds_m[2:], self.bounds_m[:2])
        self.area_m2 = max(float(width_m * depth_m), self.spacing_m**2)
        self.cell_m = max(
            min(CELL_M, self.spacing_m / MIN_CELLS_PER_SPACING),
            math.sqrt(self.area_m2 / MAX_CELL_COUNT),
        )
        masts = np.array([spec.mast for spec in specs])
        is_together = (masts[:, None] == masts) & (masts != "")
        squares_m2 = self.compute_squared_distances_m2(self.positions)
        is_together |= squares_m2 < (SHARED_POSITION_SPACINGS * self.spacing_m) ** 2
        self.nearest_slots = squares_m2.argsort(axis=1)
        self.groups = is_together.argmax(axis=1)

    def compute_responses(
        self, points: Floats, slots: Indexes | None = None, attenuation_per_m: float | None = None
    ) -> Floats:
        """Return the excess cps [points, slots] that a source of strength 1 adds."""
        coordinates = self._coordinates if slots is None else self._coordinates.take(slots, axis=1)
        if attenuation_per_m is None:
            attenuation_per_m = self.attenuation_per_m
        responses, exponents = _compute_response_terms(
            np.ascontiguousarray(points, float), coordinates, self.reference_m, attenuation_per_m
        )
        responses *= np.exp(exponents, out=exponents)  # NumPy's is vectorized, and Numba's is not
        return responses

    def compute_nearest_responses(self, points: Floats, count: int) -> tuple[Slots, Singles]:
        """Return each point's `count` most responsive slots, highest first, and their responses.

        In a region of fewer slots, the last one is repeated with a response of 0.
        """
        responses = self.compute_responses(points) * self.active
        slots = np.argsort(-responses, axis=1)[:, :count]
        padding = (0, 0), (0, count - slots.shape[1])
        return (
            np.pad(slots, padding, "edge").astype(np.uint16),
            np.pad(np.take_along_axis(responses, slots, axis=1), padding).astype(np.float32),
        )

    def compute_squared_distances_m2(self, points: Floats) -> Floats:
        """Return the horizontal distances [points, slots], squared."""
        return _compute_squares(np.ascontiguousarray(points, float), self._coordinates)

    def compute_distances_m(self, point: Point) -> Floats:
        distances_m: Floats = np.sqrt(self.compute_squared_distances_m2(np.array([point]))[0])
        return distances_m

    def get_point(self, slot: int) -> Point:
        return self.positions.item(slot, 0), self.positions.item(slot, 1)

    def get_distance_outside_m(self, point: Point) -> float:
        """Return how far `point` lies beyond the nearest edge of the bounds; negative inside."""
        min_x_m, min_y_m, max_x_m, max_y_m = self.bounds_m
        return max(min_x_m - point[0], point[0] - max_x_m, min_y_m - point[1], point[1] - max_y_m)

    def build_axes(self, step_m: float, margin_m: float = 0.0) -> tuple[Floats, Floats]:
        """Return the centers, in x and y, of cells of about `step_m` that tile the bounds."""
        axes = []
        for low_m, high_m in zip(self.bounds_m[:2], self.bounds_m[2:], strict=True):
            length_m = high_m - low_m + 2 * margin_m
            count = min(max(round(length_m / step_m), 1), MAX_CELL_COUNT)
            axes.append(low_m - margin_m + (np.arange(count) + 0.5) * (length_m / count))
        return axes[0], axes[1]
