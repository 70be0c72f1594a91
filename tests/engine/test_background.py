"""The background filter, its windows and its stored form."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.engine.exclusions import Exclusion, Exclusions
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import LEVEL, P_LL, RESPONSE
from gammamesh.engine.scanner import Learner, calibrate_background
from gammamesh.engine.state import build_empty_state, decode_state, encode_state
from gammamesh.model.errors import ProtocolError
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite


def create_learner(site, counts):
    geometry = Geometry(site.layout, CONFIG)
    learner = Learner(geometry)
    learner.restart(calibrate_background(geometry, counts[:START_S], 0), START_S)
    learner.history.store_rows(START_S, counts[START_S:])
    return learner


@pytest.mark.parametrize("duration_s", [5, 61, 900])
def test_calibration_agrees_with_the_sample_mean(duration_s):
    site = SyntheticSite(0)
    counts = site.draw_counts()[:duration_s]
    rows = calibrate_background(Geometry(site.layout, CONFIG), counts, 0).rows
    standard_errors = np.sqrt(site.background_cps / duration_s)
    assert np.std((rows[LEVEL] - counts.mean(axis=0)) / standard_errors) < 0.5
    assert np.median(np.sqrt(rows[P_LL]) / standard_errors) == pytest.approx(1.2, abs=0.3)


@pytest.mark.parametrize("has_rain", [False, True])
@pytest.mark.parametrize("length_s", [4, 60, 500])
def test_window_excesses_have_their_stated_variance(length_s, has_rain):
    sigmas = []
    for seed in range(5):
        site = SyntheticSite(600, seed)
        if has_rain:
            site.add_shower(START_S + 400)
        learner = create_learner(site, site.draw_counts())
        window = learner.measure_window(site.end_s - length_s, site.end_s - 1, is_net=True)
        sigmas.append(window.excess / np.sqrt(window.variance))
    assert 0.75 < np.sqrt(np.mean(np.square(sigmas))) < 1.1


def test_a_window_sums_exactly_its_readings():
    site = SyntheticSite(100)
    counts = site.draw_counts()
    counts[site.generator.random(counts.shape) < 0.2] = -1
    window = create_learner(site, counts).measure_window(START_S + 3, START_S + 69, is_net=False)
    expected = np.ma.masked_less(counts[START_S + 3 : START_S + 70], 0)
    assert window.reading_count.tolist() == expected.count(axis=0).tolist()
    np.testing.assert_allclose(window.excess + window.background, expected.mean(axis=0), 1e-5)


def test_a_shower_teaches_the_responses():
    site = SyntheticSite(1200)
    shares = site.generator.normal(1, 0.2, 100)
    rise = np.clip((np.arange(site.end_s) - START_S - 200) / 180, 0, 1)
    site.rates *= 1 + 0.4 * np.outer(rise, shares)
    learner = create_learner(site, site.draw_counts())
    learner.learn(site.end_s - 1)
    responses = learner.get_state(site.end_s).rows[RESPONSE] / site.background_cps
    assert np.corrcoef(responses, shares)[0, 1] > 0.9


def test_an_exclusion_unlearns_a_source():
    site = SyntheticSite(1000)
    site.rates[START_S + 100 :, 44] += 10
    learner = create_learner(site, site.draw_counts())
    learner.learn(site.end_s - 1)
    assert learner.get_state(site.end_s).rows[LEVEL, 44] > site.background_cps[44] + 4
    exclusions = Exclusions(learner.history)
    exclusions.add(Exclusion(START_S + 100, offset=8.0 * (np.arange(100) == 44)))
    exclusions.write()
    learner.learn(site.end_s - 1)
    level_cps = learner.get_state(site.end_s).rows[LEVEL, 44]
    assert level_cps == pytest.approx(site.background_cps[44], abs=0.7)


def test_the_stored_state_keeps_levels_and_their_variances():
    site = SyntheticSite(0)
    state = calibrate_background(Geometry(site.layout, CONFIG), site.draw_counts(), 1_800_000_000)
    state.quarantine[[3, 5]] = 1, -1
    decoded = decode_state(encode_state(state), 100)
    assert decoded.time_s == 1_800_000_000 + START_S
    assert decoded.quarantine.tolist() == state.quarantine.tolist()
    rows = [LEVEL, RESPONSE, P_LL]
    np.testing.assert_allclose(decoded.rows[rows], state.rows[rows], rtol=2e-3)


@given(st.data())
def test_a_damaged_state_is_refused(data):
    stored = bytearray(encode_state(build_empty_state(5)))
    index = data.draw(st.integers(0, len(stored) - 1))
    stored[index] ^= data.draw(st.integers(1, 255))
    with pytest.raises(ProtocolError):
        decode_state(bytes(stored[: data.draw(st.integers(0, len(stored)))]), 5)
