"""Random sites of about four regions, as samples of a city of 200."""

from collections.abc import Sequence
from enum import StrEnum

import numpy as np
from msgspec.structs import replace
from numpy.random import Generator

from gammamesh.model.config.planner import PlannerConfig
from gammamesh.model.site import Bounds, RegionLayout, Site
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.simulator.composed.events import Floats
from gammamesh.simulator.composed.fields import draw_field

SPACING_M = 39.0
ROW_COUNT = 20
SINGLE_REGION_ROW_COUNT = 12
CITY_DETECTOR_COUNT = 20_000
CITY_REGION_COUNT = 200
HARBOR_SIDE_M = 860.0
MAST_COUNT = 6


class SiteLayout(StrEnum):
    GRID = "grid"
    HARBOR = "harbor"


def draw_site(generator: Generator, layout: SiteLayout) -> tuple[Site, tuple[Bounds, ...]]:
    """Return a site and its water. Some sites mix detector sizes, and all have shared masts."""
    water: tuple[Bounds, ...] = ()
    if layout is SiteLayout.GRID:
        points_m = _draw_lattice(generator, ROW_COUNT, SPACING_M)
    else:
        points_m, water = _draw_harbor(generator)
    hosts = generator.choice(len(points_m), MAST_COUNT, replace=False)
    guests = np.repeat(hosts, generator.integers(1, 3, MAST_COUNT))
    positions = np.concatenate([np.arange(len(points_m)), guests])
    count = len(positions)
    x_m, y_m = (points_m[positions] + generator.uniform(-0.3, 0.3, (count, 2))).T.copy()
    sizes = generator.choice([0.5, 1.0, 2.0, 4.0], count, p=[0.25, 0.55, 0.15, 0.05])
    site = Site(
        ids=tuple(f"d{column}" for column in range(count)),
        x_m=x_m,
        y_m=y_m,
        height_m=generator.uniform(3, 6, count),
        efficiency=sizes if generator.random() < 0.25 else None,
        masts=tuple(f"m{position}" if position in hosts else "" for position in positions),
    )
    return site, water


def draw_single_region_site(generator: Generator) -> Site:
    """Return a jittered lattice of `SINGLE_REGION_ROW_COUNT` squared detectors."""
    x_m, y_m = _draw_lattice(generator, SINGLE_REGION_ROW_COUNT, SPACING_M).T.copy()
    ids = tuple(f"d{column}" for column in range(len(x_m)))
    return Site(ids, x_m, y_m, generator.uniform(3, 6, len(ids)))


def plan_city_regions(site: Site) -> tuple[RegionLayout, ...]:
    """Return the regions of `site`, each with the false-alarm budget of a city's region."""
    config = PlannerConfig()
    if len(site.ids) <= SINGLE_REGION_ROW_COUNT**2:
        config = replace(config, detectors_per_region=2 * config.detectors_per_region)
    return tuple(
        replace(layout, budget_share=1 / CITY_REGION_COUNT) for layout in plan_regions(site, config)
    )


def measure_water_distances(points_m: Floats, water: Sequence[Bounds]) -> Floats:
    """Return each point's distance to `water`: 0 in it, and infinite without any."""
    distances_m = np.full(len(points_m), np.inf)
    for bounds in water:
        offsets_m = points_m - np.clip(points_m, bounds[:2], bounds[2:])
        distances_m = np.minimum(distances_m, np.linalg.norm(offsets_m, axis=1))
    return distances_m


def _draw_lattice(generator: Generator, row_count: int, spacing_m: float) -> Floats:
    cells = np.indices((row_count, row_count)).reshape(2, -1).T
    return np.asarray((cells + 0.5 + generator.uniform(-0.25, 0.25, cells.shape)) * spacing_m)


def _draw_harbor(generator: Generator) -> tuple[Floats, tuple[Bounds, ...]]:
    """Return detectors that are dense on quays and in some districts, and the sea with 2 basins."""
    water = [(-1e4, -1e4, 1e4, 0.0)]
    for center_m in generator.uniform([170, 560], [300, 690]).tolist():
        width_m, length_m = generator.uniform([90, 250], [160, 520]).tolist()
        water.append((center_m - width_m / 2, 0.0, center_m + width_m / 2, length_m))
    candidates_m = _draw_lattice(generator, 36, HARBOR_SIDE_M / 36)
    distances_m = measure_water_distances(candidates_m, water)
    weights = draw_field(generator, candidates_m, 0.5, 150) * np.where(distances_m < 25, 2.5, 1)
    weights[distances_m == 0] = 0
    points_m = generator.choice(candidates_m, ROW_COUNT**2, False, weights / weights.sum())
    return points_m, tuple(water)
