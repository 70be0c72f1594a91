"""Cell classes for the map, computed at the desk from each region's health report."""

import asyncio
import math
import zlib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from gammamesh.desk.types.schema import RegionStatusRecord
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.site import RegionLayout
from gammamesh.model.status import EngineHealth


class CoverageGrid(Struct):
    """`rows` run south to north. Each character is a cell: 0 blind, 1 slow, 2 covered."""

    region: int
    version: int
    x_m: list[float]
    y_m: list[float]
    rows: list[str]


class Conditions(NamedTuple):
    """The inputs of a grid, rounded so that noise in a report does not invalidate it."""

    background_cps: float
    rain_fraction: float
    excluded_slots: tuple[int, ...]
    covered_fraction: float
    blind_fraction: float

    @classmethod
    def from_status(cls, status: RegionStatusRecord, health: EngineHealth) -> "Conditions":
        return cls(
            float(f"{health.background_cps:.2g}"),
            max(0.0, round(health.rain_fraction, 1)),
            health.silent_slots + health.quarantined_slots,
            math.floor(round(status.covered_fraction * 100, 6)) / 100,
            math.ceil(round(status.blind_fraction * 400, 6)) / 400,
        )

    def get_version(self) -> int:
        """Return 0 while the background is unknown, and so no grid exists."""
        return 1 + zlib.crc32(repr(tuple(self)).encode()) if self.background_cps > 0 else 0


class CoverageCache:
    def __init__(self, layouts: Sequence[RegionLayout], config: DetectionConfig) -> None:
        self._layouts = layouts
        self._config = config
        self._executor = ThreadPoolExecutor(1, "desk-coverage")
        self._grids: dict[int, tuple[Conditions, asyncio.Future[CoverageGrid]]] = {}

    async def read_grid(self, region: int, conditions: Conditions) -> CoverageGrid:
        if region not in self._grids or self._grids[region][0] != conditions:
            future = self._executor.submit(self._compute_grid, self._layouts[region], conditions)
            self._grids[region] = conditions, asyncio.wrap_future(future)
        return await asyncio.shield(self._grids[region][1])

    def _compute_grid(self, layout: RegionLayout, conditions: Conditions) -> CoverageGrid:
        from gammamesh.engine import CellClass, compute_coverage

        live = np.array([not detector.retired for detector in layout.detectors], dtype=np.bool_)
        live[list(conditions.excluded_slots)] = False
        coverage = compute_coverage(
            layout, self._config, conditions.background_cps, live, conditions.rain_fraction
        )
        # The region knows more than its report says, such as each background and its halo's state.
        # So its status gives the share of each class, and this estimate only ranks the cells.
        order = np.lexsort((-coverage.weakest_strength_cps.ravel(), coverage.classes.ravel()))
        classes = np.full(len(order), CellClass.COVERED.value)
        classes[order[: round((1 - conditions.covered_fraction) * len(order))]] = CellClass.SLOW
        classes[order[: round(conditions.blind_fraction * len(order))]] = CellClass.BLIND
        return CoverageGrid(
            region=layout.region,
            version=conditions.get_version(),
            x_m=np.round(coverage.x_m, 2).tolist(),
            y_m=np.round(coverage.y_m, 2).tolist(),
            rows=["".join(map(str, row)) for row in np.split(classes, len(coverage.y_m))],
        )
