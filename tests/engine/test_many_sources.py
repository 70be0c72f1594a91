"""No number of standing sources in a region keeps a further one from its alarm."""

import math

import numpy as np
import pytest

from tests.engine.synthetic import START_S, SyntheticSite

ARRIVAL_INTERVAL_S, DEADLINE_S, MAX_ERROR_M = 9, 90, 30


@pytest.mark.long
def test_each_of_30_sources_that_arrive_in_turn_alarms_within_90_s():
    slots = [10 * row + column for row in range(0, 10, 2) for column in range(0, 10, 2)]
    slots += [19, 59, 91, 95, 99]
    site = SyntheticSite(ARRIVAL_INTERVAL_S * len(slots) + DEADLINE_S, 1)
    angles = site.generator.uniform(0, math.tau, len(slots))
    points = site.points[site.generator.permutation(slots)]
    points = points + 10 * np.column_stack([np.cos(angles), np.sin(angles)])
    onsets_s = START_S + ARRIVAL_INTERVAL_S * np.arange(1, len(slots) + 1)
    for point, onset_s in zip(points, onsets_s, strict=True):
        site.add_source(point, 10.0, onset_s)
    decisions = site.replay()[1]
    late_onsets_s = [
        onset_s
        for point, onset_s in zip(points, onsets_s, strict=True)
        if not any(
            math.dist((source.x_m, source.y_m), point) < MAX_ERROR_M
            for decision in decisions
            if onset_s <= decision.time_s <= onset_s + DEADLINE_S
            for source in decision.sources
        )
    ]
    assert late_onsets_s == []
