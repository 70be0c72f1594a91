"""Merging bins keeps their counts and limits, and a fit is reused only for the same inputs."""

import numpy as np
import pytest

from gammamesh.engine.background import smoother
from gammamesh.engine.background.bin_merging import merge_bins
from gammamesh.engine.background.changes import Change, ChangeKind
from tests.engine.synthetic import SyntheticSite


@pytest.mark.parametrize("seed", range(10))
def test_merged_bins_keep_their_sums_and_highest_limits(seed):
    generator = np.random.default_rng(seed)
    count, max_count = generator.integers(0, 40), generator.integers(5, 20)
    edges_s = np.append(0, 32 * generator.integers(1, 4, count).cumsum())
    exposures_s = generator.integers(0, 33, (count, 6)).astype(float)
    sums = np.array([generator.poisson(30 * exposures_s), exposures_s])
    limits = generator.choice([0, 2, 5, np.inf], (count, 9)).astype(np.float32)
    states = np.zeros((count + 1, smoother.ROW_COUNT, 6))
    inputs = np.zeros((count, smoother.INPUT_COUNT, 6))
    has_step = generator.random(count) < 0.2
    merged_edges_s, merged_sums, merged_limits = merge_bins(
        edges_s,
        sums.copy(),
        limits.copy(),
        states,
        inputs,
        has_step,
        edges_s[-1],
        3.5,
        4,
        max_count,
    )
    assert len(merged_limits) <= max_count
    assert merged_edges_s[0] == 0
    assert merged_edges_s[-5:].tolist() == edges_s[-5:].tolist()
    firsts = [edges_s.tolist().index(edge_s) for edge_s in merged_edges_s[:-1]]
    np.testing.assert_array_equal(merged_sums, np.add.reduceat(sums, firsts, axis=1))
    np.testing.assert_array_equal(merged_limits, np.maximum.reduceat(limits, firsts))


def test_a_bin_in_which_a_source_steps_keeps_its_edges():
    edges_s, sums = 32 * np.arange(31), np.ones((2, 30, 1))
    states, inputs = np.zeros((31, smoother.ROW_COUNT, 1)), np.zeros((30, smoother.INPUT_COUNT, 1))
    limits, has_step = np.zeros((30, 1), np.float32), np.arange(30) == 5
    merged_edges_s = merge_bins(edges_s, sums, limits, states, inputs, has_step, 960, 3.5, 4, 28)[0]
    assert merged_edges_s[:3].tolist() == [0, 160, 192]


def test_a_merged_bin_adds_the_rain_that_a_detector_missed():
    """The field is 0, then 0.2. The second detector, of 30 cps per unit, misses the rain."""
    sums = np.array([[[960.0, 960], [1152, 0]], [[32, 32], [32, 0]]])
    states = np.zeros((2, smoother.ROW_COUNT, 2))
    states[1, smoother.FIELD], states[:, smoother.RESPONSE] = 0.2, 30
    limits, inputs = np.zeros((2, 1), np.float32), np.zeros((2, smoother.INPUT_COUNT, 2))
    _, (totals, exposures_s), _ = merge_bins(
        np.array([0, 32, 64]), sums, limits, states, inputs, np.zeros(2, bool), 64, 3.5, 0, 1
    )
    np.testing.assert_allclose(totals / exposures_s, [[33, 33]])


EDITS = {
    "prior": lambda history, change: history.state.prior[smoother.LEVEL].__iadd__(1),
    "weather": lambda history, change: history.state.weather.__iadd__(0.1),
    "sums": lambda history, change: history.discard_readings(3, 0),
    "moments": lambda history, change: history.state.moments.__iadd__(1000),
    "dispersion": lambda history, change: setattr(history.state, "dispersion", 2.0),
    "excess": lambda history, change: change.excess.__imul__(2),
    "end": lambda history, change: setattr(change, "end", (change.start[1], change.start[1] + 1)),
    "suspect": lambda history, change: history.mask_suspect((0, 0), change.excess[::-1], (0, 1)),
}


@pytest.mark.parametrize("name", EDITS)
def test_a_fit_is_reused_until_an_input_changes(name):
    site = SyntheticSite(300)
    history = site.replay()[0]._review.history
    excess, start = np.linspace(0, 5, 100), (site.end_s - 200, site.end_s - 190)
    change = history.state.changes[0] = Change(
        kind=ChangeKind.SOURCE, point=(0, 0), excess=excess, variance=excess**2, start=start
    )
    fit = history.fit(site.end_s, is_fine=True)
    history.fit(site.end_s, is_fine=False)
    assert history.fit(site.end_s, is_fine=True) is fit
    EDITS[name](history, change)
    assert not np.array_equal(history.fit(site.end_s, is_fine=True).outputs, fit.outputs)
