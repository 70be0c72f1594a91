"""Detector positions and their division into regions."""

from dataclasses import dataclass

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

Bounds = tuple[float, float, float, float]
"""(min_x_m, min_y_m, max_x_m, max_y_m)."""


@dataclass(frozen=True, eq=False)
class Site:
    """Detectors in site file order. `crs` is the PROJ definition of (x_m, y_m), if known.

    An optional column is None if the site file lacks it.
    If it lacks a height column, `has_heights` is False and `height_m` holds the default.
    `stated_masts` keeps the markers of a missing value, such as NULL, which are empty in `masts`.
    """

    ids: tuple[str, ...]
    x_m: NDArray[np.float64]
    y_m: NDArray[np.float64]
    height_m: NDArray[np.float64]
    crs: str | None = None
    efficiency: NDArray[np.float64] | None = None
    masts: tuple[str, ...] | None = None
    places: tuple[str, ...] | None = None
    yards: tuple[bool, ...] | None = None
    has_heights: bool = True
    stated_masts: tuple[str, ...] | None = None
    spectrometers: tuple[bool, ...] | None = None
    cps_per_usv_h: NDArray[np.float64] | None = None

    def build_spec(self, row: int, index: int, region: int) -> "DetectorSpec":
        """Return the detector in site file row `row`."""
        return DetectorSpec(
            index,
            self.ids[row],
            float(self.x_m[row]),
            float(self.y_m[row]),
            float(self.height_m[row]),
            region,
            efficiency=1.0 if self.efficiency is None else float(self.efficiency[row]),
            mast="" if self.masts is None else self.masts[row],
            place="" if self.places is None else self.places[row],
            is_yard=self.yards is not None and self.yards[row],
            is_spectrometer=self.spectrometers is not None and self.spectrometers[row],
            cps_per_usv_h=0.0 if self.cps_per_usv_h is None else float(self.cps_per_usv_h[row]),
        )


class DetectorSpec(Struct, frozen=True, array_like=True, gc=False):
    """One detector at one position.

    `index` is its radio address and, in a first plan, its site file row. Indexes are never
    reused: moving a detector retires its index and assigns a new one under the same `id`.
    `region` owns its readings. `efficiency` is its sensitivity relative to a nominal detector.
    Detectors with the same non-empty `mast` can fail together. `place` is text for responders.
    `is_yard` is whether it stands in a container yard. `is_simulated` marks a retired slot whose
    counts were an exercise's, so that they say nothing about its successor's.
    `cps_per_usv_h` is a spectrometer's sensitivity to Cs-137, or 0 if the site file gives none.
    """

    index: int
    id: str
    x_m: float
    y_m: float
    height_m: float
    region: int
    retired: bool = False
    efficiency: float = 1.0
    mast: str = ""
    place: str = ""
    is_yard: bool = False
    is_simulated: bool = False
    is_spectrometer: bool = False
    cps_per_usv_h: float = 0.0


class RegionLayout(Struct, frozen=True):
    """A region's rectangle and every detector that it scores, its own and its halo's.

    A detector's position in `detectors` is its slot. Plan revisions only append slots, so
    stored data that names slots stays valid. `budget_share` is the region's fraction of the
    network's false-alarm budget. `spacing_m` is the typical distance between its detectors.
    `earlier_bounds_m` lists its rectangle before each split, oldest first.
    """

    region: int
    bounds_m: Bounds
    detectors: tuple[DetectorSpec, ...]
    neighbors: tuple[int, ...]
    spacing_m: float
    budget_share: float
    earlier_bounds_m: tuple[Bounds, ...] = ()

    def list_owned_slots(self, region: int) -> list[int]:
        """Return the slots whose readings `region` owns, retired ones included."""
        return [slot for slot, spec in enumerate(self.detectors) if spec.region == region]
