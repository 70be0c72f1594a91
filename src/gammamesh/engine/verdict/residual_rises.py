"""Withholds `clear` while a recent rise is significant, although every cell excludes the target.

A container can cancel a source at its nearest detectors, which decide the test of its cell. The
rest of the excess fits a weaker source nearby, and takes minutes longer to become a suspicion.
"""

import numpy as np

from gammamesh.engine.background.history import Fit
from gammamesh.engine.background.readings import PAGE_S
from gammamesh.engine.detection.screen import Screen
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS

START_NATS, END_NATS = 11.0, 9.0
"""[tuned] The log likelihood ratios at which a rise starts and ends withholding `clear`."""

MAX_AGE_S = 2 * PARAMETERS.covered_deadline_s
"""[tuned] Of the oldest onset that is tested. Drift and tides dominate older ones."""


class ResidualRiseTest:
    """`has_rise`: the screen shows an unexplained rise within a spacing of the region."""

    def __init__(self, geometry: Geometry, screen: Screen) -> None:
        self._screen = screen
        points = map(geometry.get_point, range(geometry.slot_count))
        distances_m = np.array([geometry.get_distance_outside_m(point) for point in points])
        self._is_near = distances_m < geometry.spacing_m
        self.has_rise = False

    def update(self, fit: Fit) -> None:
        """Test the dry onsets up to MAX_AGE_S that are due within the page after `fit`."""
        first = fit.find_bin(fit.end_s - MAX_AGE_S)
        last = fit.find_bin(fit.end_s + PAGE_S - PARAMETERS.covered_deadline_s)
        if fit.get_peak_wetness(first) > PARAMETERS.dry_field:
            self.has_rise = False  # the screen's scores omit the errors of the rain field
            return
        squares = self._screen.score_onsets(fit, 1.0)[first : last + 1, self._is_near]
        min_nats = END_NATS if self.has_rise else START_NATS
        self.has_rise = bool(squares.max(initial=0) / 2 > min_nats)
