"""Which spectrometers saw an incident best, and in which seconds."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from gammamesh.desk.types.schema import Incident
from gammamesh.model.site import DetectorSpec, RegionLayout

REACH_M = 100.0
MIN_RATE_SHARE = 0.3
"""Of a passing source's peak rate at a detector. Fainter seconds add more noise than counts."""


class Spectrometer(NamedTuple):
    """`slot` is in the layout of `spec.region`."""

    spec: DetectorSpec
    slot: int


class Window(NamedTuple):
    """`exposure` is the expected excess for each cps of strength, and `max_exposure` its bound."""

    spectrometer: Spectrometer
    first_s: int
    duration_s: int
    exposure: float
    max_exposure: float

    @property
    def information(self) -> float:
        """In proportion to the squared significance of the excess."""
        return self.exposure**2 / (self.duration_s * self.spectrometer.spec.efficiency)


class SpectrometerMap:
    def __init__(self, layouts: Sequence[RegionLayout], reference_distance_m: float) -> None:
        self.spectrometers = [
            Spectrometer(spec, slot)
            for layout in layouts
            for slot, spec in enumerate(layout.detectors)
            if spec.is_spectrometer and spec.region == layout.region and not spec.retired
        ]
        points = [(item.spec.x_m, item.spec.y_m) for item in self.spectrometers]
        self._tree = KDTree(np.reshape(points, (-1, 2)))
        self._reference_distance_m = reference_distance_m

    def list_windows(self, incident: Incident, first_s: int, end_s: int) -> list[Window]:
        """Return a window within [first_s, end_s) for each spectrometer in reach, best first."""
        times_s = np.arange(first_s, end_s)
        track = np.array([(first_s, incident.x_m, incident.y_m, incident.radius_m)])
        if incident.is_moving and incident.track:
            track = np.array(incident.track)
        x_m, y_m, radii_m = (np.interp(times_s, track[:, 0], column) for column in track.T[1:])
        points = np.unique(np.column_stack([x_m, y_m]) // 10 * 10 + 5, axis=0)
        indexes = {index for near in self._tree.query_ball_point(points, REACH_M) for index in near}
        windows = []
        for spectrometer in (self.spectrometers[index] for index in sorted(indexes)):
            spec = spectrometer.spec
            distances_m = np.hypot(x_m - spec.x_m, y_m - spec.y_m)
            scale, floor_m2 = spec.efficiency * self._reference_distance_m**2, spec.height_m**2 + 1
            rates = scale / (distances_m**2 + (radii_m / 2) ** 2 + floor_m2)
            max_rates = scale / (np.maximum(distances_m - radii_m / 2, 0) ** 2 + floor_m2)
            first, last = np.flatnonzero(rates >= MIN_RATE_SHARE * rates.max())[[0, -1]].tolist()
            exposures = (float(item[first : last + 1].sum()) for item in (rates, max_rates))
            windows.append(Window(spectrometer, first_s + first, last + 1 - first, *exposures))
        return sorted(windows, key=lambda window: -window.information)
