"""Builders and checks that test_parked_source.py shares with other modules."""

import numpy as np

from tests.engine.synthetic import START_S

POINT, PARKED_S = (270, 200), START_S + 80


def add_parking_source(site, point, strength_cps, velocity_m_s, parked_s):
    for offset_s in range(-40, 0):
        position = np.add(point, np.multiply(velocity_m_s, offset_s))
        site.add_source(position, strength_cps, parked_s + offset_s, parked_s + offset_s + 1)
    site.add_source(point, strength_cps, parked_s)
