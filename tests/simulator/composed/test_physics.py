"""The composed ground truth produces what its events state."""

import dataclasses

import numpy as np
import pytest
from scipy import stats

from gammamesh.simulator.composed.composer import Composer
from gammamesh.simulator.composed.counters import ReportedCounts
from gammamesh.simulator.composed.events import FaultKind, Shower
from gammamesh.simulator.composed.physics import RandomPhysics
from gammamesh.simulator.composed.poisson import draw_poisson
from gammamesh.simulator.composed.sites import SiteLayout, measure_water_distances


def build_composer(seed=0, layout=SiteLayout.GRID):
    return Composer(np.random.default_rng(seed), layout)


def compute_rates_with_and_without_events(scenario):
    variants = scenario, dataclasses.replace(scenario, events=())
    return [RandomPhysics(variant).compute_rates(0, scenario.end_s) for variant in variants]


def test_strength_is_the_excess_of_a_nominal_detector_at_25_m():
    excesses_cps = []
    for seed in range(100):
        composer = build_composer(seed)
        site = composer.site
        composer.add_emitter("dry", (site.x_m[210] + 24.8, site.y_m[210]), 3.5, 0)
        rates_cps, background_cps = compute_rates_with_and_without_events(
            composer.build_scenario(1)
        )
        efficiency = 1 if site.efficiency is None else site.efficiency[210]
        excesses_cps.append((rates_cps - background_cps)[0, 210] / efficiency)
    assert np.mean(excesses_cps) == pytest.approx(3.5, rel=0.03)


def test_shower_reaches_its_peak_and_decays_like_radon_progeny():
    composer = build_composer()
    composer.events.append(Shower(first_s=100, end_s=1300, peak_rise=0.3))
    rates_cps, background_cps = compute_rates_with_and_without_events(composer.build_scenario(9000))
    rise = rates_cps.mean(axis=1) / background_cps.mean(axis=1) - 1
    assert not rise[:100].any()
    assert rise.max() == pytest.approx(0.3, rel=0.2)
    half_life_s = 1800 / np.log2(rise[7000] / rise[8800])
    assert 26.8 * 60 < half_life_s < 40 * 60


def test_stack_lowers_nearby_backgrounds_until_it_leaves():
    composer = build_composer()
    composer.add_stack((composer.site.x_m[210], composer.site.y_m[210]), -5000, 100)
    rates_cps, background_cps = compute_rates_with_and_without_events(composer.build_scenario(1400))
    ratios = rates_cps / background_cps
    assert 0.6 < ratios[0, 210] < 0.93
    assert ratios[0, 0] > 0.99
    assert (ratios[-1] == 1).all()


def test_counts_are_poisson_around_the_rates():
    scenario = build_composer().build_scenario(1000)
    physics = RandomPhysics(scenario)
    rates_cps = physics.compute_rates(0, 1000)
    residuals = (physics.generate_counts(0, 1000) - rates_cps) / np.sqrt(rates_cps)
    assert residuals.mean() == pytest.approx(0, abs=0.02)
    assert residuals.var() == pytest.approx(1, abs=0.02)


@pytest.mark.parametrize("kind", FaultKind)
def test_fault_changes_only_its_own_readings(kind):
    composer = build_composer()
    position_m = composer.site.x_m[210], composer.site.y_m[210]
    composer.add_emitter("strong", position_m, 1000, 0)
    composer.add_fault(kind, position_m, 100, 2900)
    scenario = composer.build_scenario(3000)
    healthy, faulty = (
        np.vstack(
            [source.generate_counts(first_s, first_s + 500) for first_s in range(0, 3000, 500)]
        )
        for source in (RandomPhysics(scenario), ReportedCounts(scenario, RandomPhysics(scenario)))
    )
    times_s, columns = np.nonzero(healthy != faulty)
    assert set(columns) == set(scenario.events[1].columns)
    assert 100 <= times_s.min() <= times_s.max() < 2900


def test_harbor_keeps_detectors_and_sources_out_of_the_water():
    composer = build_composer(layout=SiteLayout.HARBOR)
    water = composer.build_scenario(1).water
    positions_m = np.array([composer.draw_position() for _ in range(200)])
    detectors_m = np.column_stack([composer.site.x_m, composer.site.y_m])
    assert (measure_water_distances(positions_m, water) > 0).all()
    assert (measure_water_distances(detectors_m, water) == 0).mean() < 0.01


@pytest.mark.parametrize("seed", range(8))
def test_regions_declare_sizes_masts_and_a_city_budget(seed):
    composer = build_composer(seed)
    site = composer.site
    for layout in composer.layouts:
        assert layout.budget_share == 1 / 200
        for spec in layout.detectors:
            assert spec.mast == site.masts[spec.index]
            assert spec.efficiency == (
                1 if site.efficiency is None else site.efficiency[spec.index]
            )


@pytest.mark.parametrize("rate", [0, 0.12, 3.7, 30, 30.124, 127.99, 128, 5000.5])
def test_sampler_follows_the_poisson_distribution_into_its_tails(rate):
    counts = draw_poisson(np.random.default_rng(0), np.full(2_000_000, float(rate)))
    for quantile in (1e-4, 0.01, 0.5, 0.99, 1 - 1e-4):
        limit = stats.poisson.ppf(quantile, rate)
        low, high = stats.binom.interval(0.9999, len(counts), stats.poisson.cdf(limit, rate))
        assert low <= (counts <= limit).sum() <= high
