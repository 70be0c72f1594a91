"""Misreported seconds are named and masked before the statistics, and sources are not."""

import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from gammamesh.engine import Geometry
from gammamesh.engine.detection.fit import Locator, Measurement
from gammamesh.model.reading import MAX_COUNT
from gammamesh.model.status import DetectorFault
from tests.engine.builders.cleaning_stage import CENTER, ONSET_S
from tests.engine.internals.cleaning_stage_builders import mask_counts
from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, build_layout


@pytest.mark.parametrize("background_cps", [0.5, 30, 2000])
def test_healthy_counters_in_a_shower_keep_their_readings_and_get_no_fault(background_cps):
    site = SyntheticSite(3000, background_cps=background_cps)
    site.add_shower(ONSET_S)
    counts = site.draw_counts()
    assert (mask_counts(site, counts) != counts).mean() < 0.001
    assert site.replay(counts)[0].get_health().detector_faults == ()


@pytest.mark.parametrize("interval_s", [1, 10, 60])
@pytest.mark.parametrize(("strength_cps", "stay_s"), [(35, 10), (350, 3), (35, 300), (5000, 300)])
def test_short_and_strong_sources_keep_their_counts(strength_cps, stay_s, interval_s):
    for seed in range(5):
        site = SyntheticSite(900, seed=seed)
        site.add_source(CENTER, strength_cps, 1200, 1200 + stay_s)
        sums = site.draw_counts().reshape(-1, interval_s, 100).sum(axis=1, dtype=np.int32)
        rows = slice(1200 // interval_s, math.ceil((1200 + stay_s) / interval_s))
        slots = find_nearest(site, CENTER, 4)
        assert (mask_counts(site, sums, interval_s) == sums)[rows, slots].mean() > 0.99


@pytest.mark.parametrize("speed_m_s", [2, 14])
def test_a_passing_source_keeps_its_counts(speed_m_s):
    site = SyntheticSite(300)
    for index, x_m in enumerate(range(0, 390, speed_m_s)):
        site.add_source((x_m, 200), 200, START_S + index, START_S + index + 1)
    counts = site.draw_counts()
    is_lifted = site.rates > 2 * site.background_cps
    assert (mask_counts(site, counts) == counts)[is_lifted].mean() > 0.99


def test_a_withdrawn_quarantine_restores_its_readings():
    site = SyntheticSite(400)
    monitor = site.replay()[0]
    state, history, quarantines = (
        monitor._state,
        monitor._review.history,
        monitor._review.quarantines,
    )
    expected_sums = state.sums[:, :, 44].sum(axis=1)
    quarantines.add(44, DetectorFault.HIGH, ONSET_S)
    assert state.sums[1, :, 44].sum() < expected_sums[1] - 150
    quarantines.withdraw(44)
    history.update_bins()
    assert state.quarantines == {}
    assert state.sums[:, :, 44].sum(axis=1) == pytest.approx(expected_sums, rel=0.001)


@settings(max_examples=200, deadline=None, derandomize=True)
@given(
    arrays(
        np.int32,
        st.tuples(st.integers(0, 60), st.just(4)),
        elements=st.sampled_from([-1, 0, 1, 29, 30, 60, 90, 1800, 65_535, MAX_COUNT]),
    ),
    st.sampled_from([1, 10, 60]),
)
def test_arbitrary_readings_are_kept_or_masked_but_never_changed(values, interval_s):
    kept = mask_counts(SyntheticSite(0, layout=build_layout(2)), values, interval_s)
    assert ((kept == values) | (kept == -1)).all()


@pytest.mark.parametrize("seed", range(8))
def test_a_source_that_wraps_every_counter_is_located_within_its_radius(seed):
    site = SyntheticSite(0, seed=seed)
    site.add_source(CENTER, 200_000, 0)
    means_cps, ones = (site.draw_counts()[:10] % 256).mean(axis=0), np.ones(100)
    window = Measurement(means_cps - site.background_cps, 3 * ones, 10 * ones, site.background_cps)
    locator = Locator(Geometry(site.layout, CONFIG), CONFIG)
    estimate = locator.locate(window, tuple(site.points[means_cps.argmax()]))
    assert math.dist(estimate.point, CENTER) < estimate.radius_m


def test_a_rising_shower_rarely_confirms_a_corrupt_row():
    site = SyntheticSite(900, seed=1)
    site.add_shower(START_S, edge_m=1e6)
    sums, is_kept = site.draw_counts().reshape(-1, 60, 100).sum(axis=1, dtype=np.int32), []
    for slot in range(100):
        for row in (15, 16, 17):
            corrupt = sums.copy()
            corrupt[row, slot] += 1 << 15
            is_kept.append(mask_counts(site, corrupt, 60)[row, slot] >= 0)
    assert np.mean(is_kept) < 0.03
