"""Withholds `clear` while a recent rise is significant, although every cell excludes the target.

A container can cancel a source at its nearest detectors, which decide the test of its cell. The
rest of the excess fits a weaker source nearby, and takes minutes longer to become a suspicion.
"""

import numpy as np

from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import Fit
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.readings import PAGE_S
from gammamesh.engine.screen import Screen

START_AGES_S, START_NATS = (360, 480), (11.0, 12.0)
"""[tuned] The log likelihood ratio from which a rise withholds `clear`, by the age of its onset.

Drift dominates the older onsets.
"""

END_NATS = 9.0
"""[tuned] The ratio below which it no longer does."""


class ResidualRiseTest:
    """`has_rise`: the screen shows an unexplained rise within a spacing of the region."""

    def __init__(self, geometry: Geometry, screen: Screen) -> None:
        self._screen = screen
        points = map(geometry.get_point, range(geometry.slot_count))
        distances_m = np.array([geometry.get_distance_outside_m(point) for point in points])
        self._is_near = distances_m < geometry.spacing_m
        self.has_rise = False

    def update(self, fit: Fit) -> None:
        """Test the dry onsets whose age is between the two deadlines in the page after `fit`."""
        first = fit.find_bin(fit.end_s - PARAMETERS.slow_deadline_s)
        last = fit.find_bin(fit.end_s + PAGE_S - PARAMETERS.covered_deadline_s)
        if fit.get_peak_wetness(first) > PARAMETERS.dry_field:
            self.has_rise = False  # the screen's scores omit the errors of the rain field
            return
        squares = self._screen.score_onsets(fit, 1.0)[first : last + 1, self._is_near]
        ages_s = fit.end_s - fit.edges_s[first : last + 1, None]
        min_nats = END_NATS if self.has_rise else np.interp(ages_s, START_AGES_S, START_NATS)
        self.has_rise = bool((squares / 2 > min_nats).any())
