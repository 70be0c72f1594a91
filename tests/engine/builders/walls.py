"""Builders and checks that test_source_behind_walls.py shares with other modules."""

import math

import numpy as np

from gammamesh.model.decision import Verdict
from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import START_S, get_standing_decision

SLOT, ONSET_S = 44, START_S + 100


def add_walled_source(site, strength_cps, visible_count, transmission=0.02, span_s=(ONSET_S, None)):
    """Add a source 8 m from SLOT that only its `visible_count` nearest detectors see in full."""
    point = site.points[SLOT] + (6.4, 4.8)
    transmissions = np.full(len(site.points), transmission)
    transmissions[find_nearest(site, point, visible_count)] = 1
    squares_m2 = ((site.points - point) ** 2).sum(axis=1) + 6.25
    site.rates[slice(*span_s)] += strength_cps * 625 / squares_m2 * transmissions
    return point


def assert_located_and_never_clear(decisions, point, first_s=ONSET_S + 180):
    later = [item for item in decisions if item.time_s > first_s]
    for decision in get_standing_decision(decisions, first_s), *later:
        assert decision.verdict is not Verdict.CLEAR
    circles = decisions[-1].unverified
    assert any(math.dist((item.x_m, item.y_m), point) <= item.radius_m for item in circles)
