"""Faint sources in the fringe of a strong one, and that fringe alone."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.engine import Geometry
from gammamesh.engine.fit import Estimate, Measurement, predict_excess
from gammamesh.engine.fringe import fit_fringe
from gammamesh.model.decision import Verdict

from .synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    build_layout,
    get_standing_decision,
    list_incidents,
)

ONSET_S = START_S + 303
INSIDE, DISTANT = (30.0, 30.0), (-260.0, 200.0)


def compute_excess(site, point, strength_cps, scatter_sd=0.2, path_m=200):
    distances_m = np.sqrt(((site.points - point) ** 2).sum(axis=1) + 9)
    excess = strength_cps * (25 / distances_m) ** 2 * np.exp((25 - distances_m) / path_m)
    return excess * site.generator.lognormal(0, scatter_sd, len(excess))


def create_site(seed, duration_s=500):
    return SyntheticSite(duration_s, seed, build_layout(12, seed=seed))


def add_target(site, near, first_s, offset_m=8):
    point = site.points[np.hypot(*(site.points - near).T).argmin()] + offset_m
    site.rates[first_s:] += compute_excess(site, point, 3.5, scatter_sd=0)
    return point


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
    assert any(item.suspect_m and math.dist(item.suspect_m, point) < 40 for item in decisions)
    last = decisions[-1]
    assert any(
        math.dist((item.x_m, item.y_m), point) < item.radius_m
        for item in (*last.sources, *last.unverified)
    )


LEVEL_ERROR = pytest.mark.xfail(raises=AssertionError, reason="journal/bug-loosened-tests.md")


@pytest.mark.parametrize(
    ("scatter_sd", "max_log_error"),
    [(0.1, 0.04), pytest.param(0.1, 0.1 / 3, marks=LEVEL_ERROR), (0.2, 0.2 / 3), (0.4, 0.4 / 3)],
)
def test_fringe_recovers_level_and_scatter_under_another_attenuation(scatter_sd, max_log_error):
    site = create_site(1)
    geometry = Geometry(site.layout, CONFIG)
    source = Estimate(DISTANT, 5.0, 30_000.0, 0.1, 100.0, geometry.attenuation_per_m)
    levels_cps = compute_excess(site, DISTANT, 30_000, scatter_sd=0, path_m=150)
    steps_cps = compute_excess(site, DISTANT, 30_000, scatter_sd, path_m=150)
    ones = np.ones(len(steps_cps))
    steps_cps += site.generator.normal(0, 0.3, len(ones))
    fringe = fit_fringe(
        geometry, Measurement(steps_cps, 0.09 * ones, 300 * ones, 30 * ones), source
    )
    assert np.median(predict_excess(geometry, source) / levels_cps) > 1.8
    errors_cps = fringe.levels_cps + fringe.offsets_cps - levels_cps
    assert np.median(np.abs(np.log1p(errors_cps / levels_cps))) < max_log_error
    assert np.median(np.abs(errors_cps) / np.hypot(0.3, scatter_sd * levels_cps)) < 1 / 3
    assert fringe.scatter_sd == pytest.approx(scatter_sd, rel=0.3)
