"""Builders and checks that test_uncovering.py shares with other modules."""

import numpy as np

from gammamesh.engine import Geometry
from tests.engine.synthetic import CONFIG, build_layout

GEOMETRY, SLOT = Geometry(build_layout(), CONFIG), 44
OPEN_CPS = np.full(100, 30.0)


def compute_shadow(slot=SLOT, depth=0.25):
    distances_m = GEOMETRY.compute_distances_m(np.add(GEOMETRY.get_point(slot), (7, 5)))
    return depth * OPEN_CPS / (1 + (distances_m / 12) ** 2)
