import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from gammamesh.model.reading import NO_READING
from gammamesh.model.site import Site
from gammamesh.simulator.ground_truth import events
from gammamesh.simulator.ground_truth.layouts import generate_layout, generate_site
from gammamesh.simulator.ground_truth.presets import apply_preset
from gammamesh.simulator.ground_truth.scenario import (
    IDEAL,
    Fault,
    Obstruction,
    RainSeries,
    Scenario,
    Shower,
    SourceTruth,
)
from gammamesh.simulator.ground_truth.weather import compute_progeny_decay
from gammamesh.simulator.ground_truth.world import World

LAYOUT = generate_layout("grid", 100, 1)
BUSY = apply_preset("everything", Scenario(seed=3, calibration_s=0), LAYOUT)
BUSY = replace(BUSY, sources=BUSY.sources + apply_preset("moving", BUSY, LAYOUT).sources)


def build_site(*points_m: tuple[float, float]) -> Site:
    x_m, y_m = np.array(points_m, float).T
    return Site(tuple(map(str, range(len(x_m)))), x_m, y_m, np.zeros(len(x_m)))


def measure_excess(site: Site, scenario: Scenario, second_count: int = 20_000) -> np.ndarray:
    world = World(site, scenario)
    return (world.draw_counts(0, second_count) - world.compute_background(0, second_count)).mean(0)


@settings(max_examples=30)
@given(
    st.integers(0, 500),
    st.integers(1, 200),
    st.lists(st.integers(0, 99), min_size=1, max_size=20, unique=True),
)
def test_a_count_depends_only_on_detector_and_second(
    first_s: int, second_count: int, indexes: list[int]
) -> None:
    expected = World(LAYOUT.site, BUSY).draw_counts(0, 700)[first_s:][:second_count, indexes]
    counts = World(LAYOUT.site, BUSY, indexes).draw_counts(first_s, second_count)
    np.testing.assert_array_equal(counts, expected)


def test_events_added_while_running_equal_those_of_the_scenario() -> None:
    world = World(LAYOUT.site, replace(BUSY, sources=(), showers=()))
    world.draw_counts(300, 1)
    for source in BUSY.sources:
        world.add_source(source)
    world.add_shower(BUSY.showers[0])
    expected = World(LAYOUT.site, BUSY).draw_counts(301, 1)
    np.testing.assert_array_equal(world.draw_counts(301, 1), expected)


def test_noise_seed_changes_counts_but_not_detectors() -> None:
    first, second = (World(LAYOUT.site, Scenario(noise_seed=seed)) for seed in (1, 2))
    np.testing.assert_array_equal(first.detectors.baseline_cps, second.detectors.baseline_cps)
    assert (first.draw_counts(0, 100) != second.draw_counts(0, 100)).mean() > 0.9


def test_strength_is_the_excess_at_25_m_and_air_attenuates() -> None:
    source = SourceTruth(x_m=0, y_m=0, strength_cps=1000)
    excess = measure_excess(
        build_site((25, 0), (0, 100)), Scenario(sources=(source,), realism=IDEAL)
    )
    attenuation = np.exp(-75 / 108) * (1 + 50 / 108) / (1 + 12.5 / 108)
    np.testing.assert_allclose(excess, [1000, 1000 / 16 * attenuation], rtol=0.005)


def test_shielding_depends_on_the_bearing() -> None:
    site = build_site((25, 0), (0, 25), (-25, 0))
    source = SourceTruth(x_m=0, y_m=0, strength_cps=100)
    for changes, expected in (
        ({"anisotropy": 0.3}, [130, 100, 70]),
        ({"beam_width_rad": 1.0}, [100, 5, 5]),
    ):
        scenario = Scenario(sources=(replace(source, **changes),), realism=IDEAL)
        np.testing.assert_allclose(measure_excess(site, scenario), expected, atol=0.3)


def test_a_moving_source_peaks_at_its_closest_approach() -> None:
    source = SourceTruth(x_m=-402, y_m=10, strength_cps=2000, velocity_m_s=(4, 0), end_s=150)
    counts = World(build_site((0, 0)), Scenario(sources=(source,), realism=IDEAL)).draw_counts(
        0, 200
    )
    assert counts.argmax() == 100
    assert counts[150:].max() < 80


def test_counts_saturate() -> None:
    source = SourceTruth(x_m=0, y_m=3, strength_cps=100_000)
    assert World(build_site((0, 0)), Scenario(sources=(source,))).draw_counts(0, 9).max() == 100_000


def test_a_front_travels_rises_and_decays() -> None:
    shower = Shower(x_m=0, y_m=0, start_s=100, kind="front", width_m=2000, edge_m=150)
    world = World(
        build_site((0, 0), (800, 0), (0, 1000), (0, 1080)),
        Scenario(showers=(shower,), realism=IDEAL),
    )
    rain = world.compute_rain(np.array([100.0, 190, 280, 880, 880 + 3600]))
    np.testing.assert_allclose(rain[:4, 0], [0, 0.15, 0.3, 0.3])
    assert rain[1, 1] == 0
    np.testing.assert_allclose(rain[3, 1:], [0.3, 0.15, 0])
    assert 0.1 < rain[4, 0] < 0.13


def test_progeny_decay_matches_numerical_integration() -> None:
    lead = bismuth = 1.0
    for _ in range(3600):
        bismuth += (lead - bismuth) * np.log(2) / (19.9 * 60)
        lead -= lead * np.log(2) / (26.8 * 60)
    decay = compute_progeny_decay(np.array([3600.0]))[0]
    assert decay == pytest.approx(0.2 * lead + 0.8 * bismuth, rel=0.001)


def test_no_position_is_wet_before_earliest_s() -> None:
    shower = Shower(x_m=2000, y_m=0, start_s=100, earliest_s=100)
    rain = World(LAYOUT.site, Scenario(showers=(shower,))).compute_rain(np.array([100.0, 200]))
    assert not rain[0].any()
    assert rain[1].all()


def test_a_rain_series_is_delayed_by_its_travel_time() -> None:
    series = RainSeries(start_s=0, interval_s=100, fractions=(0, 0.2, 0), speed_m_s=10)
    world = World(build_site((0, 0), (500, 0)), Scenario(rain_series=series, realism=IDEAL))
    np.testing.assert_allclose(world.compute_rain(np.array([100.0])), [[0.2, 0.1]])


def test_drawn_showers_arrive_at_the_given_position_and_time() -> None:
    generator = np.random.default_rng(0)
    for _ in range(20):
        scenario = Scenario(showers=(events.draw_shower(generator, (50, 70), 500),), realism=IDEAL)
        before, after = World(build_site((50, 70)), scenario).compute_rain(np.array([499.0, 510]))
        assert before[0] == 0 < after[0]


def test_each_fault_kind_changes_only_its_detector() -> None:
    kinds = ("hot", "drifting", "bursting", "stuck", "dead")
    faults = tuple(
        Fault(detector=index, kind=kind, start_s=100, end_s=1100, excess_cps=50, period_s=1000)
        for index, kind in enumerate(kinds)
    )
    healthy = World(LAYOUT.site, Scenario(realism=IDEAL)).draw_counts(0, 1200)
    faulty = World(LAYOUT.site, Scenario(realism=IDEAL, faults=faults)).draw_counts(0, 1200)
    np.testing.assert_allclose((faulty - healthy)[100:1100, :3].mean(0), [50, 25, 5], atol=1.5)
    assert np.ptp(faulty[100:1100, 3]) == 0
    assert (faulty[100:1100, 4] == NO_READING).all()
    faulty[100:1100, :5] = healthy[100:1100, :5]
    np.testing.assert_array_equal(faulty, healthy)


def test_default_realism_has_the_stated_rates() -> None:
    world = World(generate_site("grid", 2000, 1), Scenario())
    assert (world.draw_counts(0, 1800) == NO_READING).mean() == pytest.approx(0.005, rel=0.1)
    background = world.compute_background(0, 1800)
    shadow_count = (background[1:] < 0.96 * background[:-1]).sum()
    assert shadow_count == pytest.approx(2000, rel=0.1)
    response = world.detectors.rain_response
    assert (response < 0.15).mean() == pytest.approx(0.05, abs=0.015)
    assert response[response > 0.15].std() == pytest.approx(0.2, abs=0.02)


def test_an_obstruction_lowers_nearby_rates_while_it_stands() -> None:
    site, scenario = build_site((0, 0), (25, 0), (60, 0)), Scenario(realism=IDEAL)
    obstructed = replace(scenario, obstructions=(Obstruction(x_m=0, y_m=0, start_s=1, end_s=2),))
    clear, lowered = (World(site, s).compute_background(0, 3) for s in (scenario, obstructed))
    np.testing.assert_allclose(lowered / clear, [[1, 1, 1], [0.85, 0.8875, 1], [1, 1, 1]], 1e-6)
