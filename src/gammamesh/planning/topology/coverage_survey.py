"""A site's coverage, and the positions at which further detectors would improve it most."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray
from scipy.ndimage import gaussian_filter
from scipy.spatial import KDTree

from gammamesh.engine import (
    CalibrationPeak,
    CellClass,
    Coverage,
    Geometry,
    compute_coverage,
    find_calibration_peaks,
    merge_peaks,
)
from gammamesh.model.config import Config
from gammamesh.model.site import Bounds, DetectorSpec, RegionLayout
from gammamesh.planning.topology.geometry import Points, get_points, measure_rectangle_distances
from gammamesh.planning.topology.land import LandMask
from gammamesh.planning.topology.network import list_active_specs

DEFICIT_STEEPNESS = 6
TYPICAL_SCALE = 0.6
"""The factor by which a new detector typically lowers the weakest strength around it."""
MIN_OFFSET_SPACINGS = 0.25
"""Closer to a detector, another adds counts but hardly a second view of a source."""
MAX_OFFSET_SPACINGS = 1.5
"""Farther from every detector there is probably no land or power for another."""


class Suggestion(NamedTuple):
    """`score` ranks positions. `gain_m2` is the area that adding the detector made covered."""

    score: float
    region: int
    x_m: float
    y_m: float
    height_m: float
    gain_m2: float = 0.0


class Addition(NamedTuple):
    """The regions that a suggestion changes, and the area that it makes no longer blind."""

    suggestion: Suggestion
    visible_m2: float
    maps: list[tuple[RegionLayout, Coverage]]


class CoverageSurvey:
    """Each region's coverage of `land`. `backgrounds_cps` is indexed by `DetectorSpec.index`."""

    def __init__(
        self,
        layouts: Sequence[RegionLayout],
        config: Config,
        backgrounds_cps: NDArray[np.float64],
        rain_fraction: float,
        land: LandMask,
    ) -> None:
        self.layouts = list(layouts)
        self._config = config
        self._backgrounds_cps = backgrounds_cps
        self._rain_fraction = rain_fraction
        self.maps = [self._compute_map(layout) for layout in layouts]
        self.is_land = [
            land.find_land(_list_cells(coverage)).reshape(coverage.classes.shape)
            for coverage in self.maps
        ]
        self.unwatched_m2 = land.measure_land_outside([layout.bounds_m for layout in layouts])

    def measure_areas(self) -> dict[CellClass, float]:
        """Return each class's square meters of land. Land outside every region is blind."""
        return {
            key: self.unwatched_m2 * (key == CellClass.BLIND)
            + sum(
                self._measure_land_area(region, coverage.classes == key)
                for region, coverage in enumerate(self.maps)
            )
            for key in CellClass
        }

    def measure_yard_cost(self) -> tuple[float, float]:
        """Return the covered square meters with the yard margin nowhere, and everywhere."""
        open_m2, yard_m2 = np.sum(
            [
                np.mean(
                    [coverage.is_covered_in_open & is_land, coverage.is_covered_in_yard & is_land],
                    axis=(1, 2),
                )
                * _measure_area(layout.bounds_m)
                for layout, coverage, is_land in zip(
                    self.layouts, self.maps, self.is_land, strict=True
                )
            ],
            axis=0,
        )
        return float(open_m2), float(yard_m2)

    def list_calibration_peaks(self) -> list[CalibrationPeak]:
        """Return the possible sources among the backgrounds."""
        peaks, config = [], self._config.detection
        for layout in self.layouts:
            levels_cps = np.nan_to_num(
                self._backgrounds_cps[[spec.index for spec in layout.detectors]]
            )
            peaks += find_calibration_peaks(
                Geometry(layout, config), levels_cps, config.target_strength_cps
            )
        return merge_peaks(peaks)

    def measure_excluded_area(self) -> float:
        """Return the square meters of the regions' rectangles that are not land."""
        total_m2 = sum(_measure_area(layout.bounds_m) for layout in self.layouts)
        return total_m2 + self.unwatched_m2 - sum(self.measure_areas().values())

    def add_detectors(self, count: int) -> list[Suggestion]:
        """Add up to `count` detectors, each where it gains most given those before it."""
        ranked = {layout.region: self._rank_positions(layout) for layout in self.layouts if count}
        suggestions: list[Suggestion] = []
        while len(suggestions) < count and any(ranked.values()):
            positions = max(ranked.values())
            addition = self._try_position(positions[0])
            if not addition.suggestion.gain_m2 > 0:
                # The score misleads in a wide blind area, where a detector needs a near witness.
                addition = max(map(self._try_position, positions), key=_rank_addition)
            for layout, coverage in addition.maps:
                self.layouts[layout.region], self.maps[layout.region] = layout, coverage
                ranked[layout.region] = self._rank_positions(layout)
            suggestions.append(addition.suggestion)
        return suggestions

    def _try_position(self, suggestion: Suggestion) -> Addition:
        maps, gains_m2 = [], np.zeros(2)
        for region in self._list_affected_regions(suggestion):
            layout = append_detector(self.layouts[region], suggestion)
            maps.append((layout, coverage := self._compute_map(layout)))
            changes = [
                self._measure_land_area(region, coverage.classes >= key)
                - self._measure_land_area(region, self.maps[region].classes >= key)
                for key in (CellClass.COVERED, CellClass.SLOW)
            ]
            gains_m2 += changes
        covered_m2, visible_m2 = gains_m2.tolist()
        return Addition(suggestion._replace(gain_m2=covered_m2), visible_m2, maps)

    def _measure_land_area(self, region: int, is_selected: NDArray[np.bool_]) -> float:
        share = float(np.mean(is_selected & self.is_land[region]))
        return share * _measure_area(self.layouts[region].bounds_m)

    def _compute_map(self, layout: RegionLayout) -> Coverage:
        """A detector without a background is dead; a suggested one has the region's median."""
        indexes = np.array([spec.index for spec in layout.detectors])
        backgrounds_cps = self._backgrounds_cps[indexes]
        is_live = np.isfinite(backgrounds_cps) | (indexes < 0)
        is_known = is_live & (indexes >= 0)
        typical_cps = np.median(backgrounds_cps[is_known]) if is_known.any() else 1.0
        return compute_coverage(
            layout,
            self._config.detection,
            background_cps=np.where(is_known, backgrounds_cps, typical_cps),
            live=is_live,
            rain_fraction=self._rain_fraction,
        )

    def _compute_deficits(self, coverage: Coverage, scale: float = 1.0) -> NDArray[np.float64]:
        """Return a sigmoid of each cell's weakest strength: 0.5 at the target, 1 when blind."""
        ratios = scale * coverage.weakest_strength_cps / self._config.detection.target_strength_cps
        return np.asarray(1 - 1 / (1 + np.minimum(ratios, 100.0) ** DEFICIT_STEEPNESS), np.float64)

    def _rank_positions(self, layout: RegionLayout) -> list[Suggestion]:
        """Return the best cell at each distance from the detectors, the best first.

        A cell's score is how much of the area around it is just short of the target.
        """
        coverage, is_land = self.maps[layout.region], self.is_land[layout.region]
        cells = _list_cells(coverage)
        cell_size_m = np.sqrt(_measure_area(layout.bounds_m) / len(cells))
        sigma = layout.spacing_m / 2 / cell_size_m
        gains = self._compute_deficits(coverage) - self._compute_deficits(coverage, TYPICAL_SCALE)
        scores = gaussian_filter(gains * is_land, sigma, mode="constant").ravel()
        own = list_active_specs(layout)
        offsets_m = KDTree(get_points(own)).query(cells)[0]
        max_offset_m = min(
            MAX_OFFSET_SPACINGS * layout.spacing_m, self._config.planner.radio_range_m
        )
        scores[(offsets_m > max_offset_m) | ~is_land.ravel()] = 0
        nearest_m = KDTree(get_points(layout.detectors)).query(cells)[0]
        scores[nearest_m < MIN_OFFSET_SPACINGS * min(layout.spacing_m, max_offset_m)] = 0
        order = np.argsort(-scores)[: np.count_nonzero(scores > 0)]
        _, firsts = np.unique(nearest_m[order] // cell_size_m, return_index=True)
        height_m = float(np.median([spec.height_m for spec in own]))
        return [
            Suggestion(
                scores.item(cell), layout.region, cells.item(cell, 0), cells.item(cell, 1), height_m
            )
            for cell in order[np.sort(firsts)].tolist()
        ]

    def _list_affected_regions(self, suggestion: Suggestion) -> list[int]:
        """Return the detector's region and those whose halo holds it."""
        position = np.array([(suggestion.x_m, suggestion.y_m)])
        return [
            region
            for region in (suggestion.region, *self.layouts[suggestion.region].neighbors)
            if measure_rectangle_distances(position, self.layouts[region].bounds_m)[0]
            <= self._config.planner.halo_m
        ]


def _rank_addition(addition: Addition) -> tuple[float, float]:
    return addition.suggestion.gain_m2, addition.visible_m2


def append_detector(layout: RegionLayout, suggestion: Suggestion) -> RegionLayout:
    _, region, x_m, y_m, height_m, _ = suggestion
    spec = DetectorSpec(-1, "", x_m, y_m, height_m, region)
    return structs.replace(layout, detectors=(*layout.detectors, spec))


def _list_cells(coverage: Coverage) -> Points:
    return np.stack(np.meshgrid(coverage.x_m, coverage.y_m), axis=-1).reshape(-1, 2)


def _measure_area(bounds: Bounds) -> float:
    return (bounds[2] - bounds[0]) * (bounds[3] - bounds[1])
