"""Builders and checks that test_first_levels.py shares with other modules."""

import numpy as np

from tests.engine.synthetic import START_S, SyntheticSite

JOIN_S, RESTART_S, ONSET_S = 1500, 2400, 6000


def build_site(seed, onset_s=ONSET_S):
    """Return a site, and the position at which a target source arrives 90 s before its end."""
    site = SyntheticSite(onset_s + 90 - START_S, seed)
    point = site.points[44] + (8, 8)
    site.add_source(point, 3.5, onset_s)
    return site, point


def list_nearest_slots(site, point, slot_count):
    return np.argsort(np.hypot(*(site.points - point).T))[:slot_count]
