"""Faint sources in the fringe of a strong one, and that fringe alone."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.model.decision import Verdict
from tests.engine.builders.companions import (
    DISTANT,
    INSIDE,
    ONSET_S,
    add_target,
    compute_excess,
    create_site,
)
from tests.engine.synthetic import get_standing_decision, list_incidents


def list_sources_near(decisions, point):
    return [
        (decision.time_s, source)
        for decision in decisions
        for source in decision.sources
        if math.dist((source.x_m, source.y_m), point) < 40
    ]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("lag_s", [0, 6])
@pytest.mark.parametrize(("hotspot", "near"), [(INSIDE, (370, 370)), (DISTANT, (220, 220))])
def test_target_that_arrives_with_a_hotspot_alarms(seed, lag_s, hotspot, near):
    site = create_site(seed)
    site.rates[ONSET_S:] += compute_excess(site, hotspot, 10_000)
    point = add_target(site, near, ONSET_S + lag_s)
    _, decisions = site.replay()
    reports = list_sources_near(decisions, point)
    assert reports[0][0] < ONSET_S + 90
    assert len({source.incident for _, source in reports}) == 1
    assert list_sources_near(decisions[-1:], point)
    assert 3.5 / 2 < reports[-1][1].strength_cps < 3.5 * 2


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("beam_gain", [1, 4])
def test_scatter_and_beam_of_a_hotspot_raise_no_second_incident(seed, beam_gain):
    site = create_site(seed, duration_s=750)
    x_m, y_m = (site.points - INSIDE).T
    gains = np.where(np.abs(np.arctan2(y_m, x_m) - 0.7) < 0.12, beam_gain, 1)
    site.rates[ONSET_S:] += gains * compute_excess(site, INSIDE, 10_000, 0.3, path_m=130)
    _, decisions = site.replay()
    assert len(list_incidents(decisions)) == 1


@pytest.mark.parametrize("seed", [0, 2, 3])
def test_target_within_the_scatter_is_located_and_never_clear(seed):
    site = create_site(seed, duration_s=2400)
    site.layout = replace(site.layout, neighbors=(1,))
    site.rates[ONSET_S:] += compute_excess(site, (-700.0, 200.0), 680_000, scatter_sd=0.22)
    point = add_target(site, (190, 220), ONSET_S)
    _, decisions = site.replay()
    first = decisions.index(get_standing_decision(decisions, ONSET_S + 30))
    assert all(decision.verdict is not Verdict.CLEAR for decision in decisions[first:])
    early = [item for item in decisions if item.time_s < ONSET_S + 180]
    points = [item.suspect_m for item in early if item.suspect_m]
    points += [(i.x_m, i.y_m) for item in early for i in (*item.sources, *item.unverified)]
    assert min(math.dist(other, point) for other in points) < 40
    last = decisions[-1]
    assert any(
        math.dist((item.x_m, item.y_m), point) < item.radius_m
        for item in (*last.sources, *last.unverified)
    )
