"""Sources that stand or arrive while a plan revision moves, adds or transfers detectors."""

import pytest

from gammamesh.engine import calibrate_region
from gammamesh.engine.background.smoother import REFERENCE
from gammamesh.engine.monitor import load_state
from tests.engine.builders.rollout import LAYOUT, revise_layout
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite


@pytest.mark.parametrize(
    ("fields", "is_inherited"),
    [
        ({"region": 1}, True),
        ({"region": 1, "height_m": 9.0}, False),
        ({"region": 1, "efficiency": 2.0}, False),
        ({}, False),
    ],
)
def test_a_new_slot_at_the_same_position_inherits_only_in_a_split(fields, is_inherited):
    counts = SyntheticSite(0, layout=LAYOUT).draw_counts()
    state = load_state(revise_layout([3], 0, **fields), calibrate_region(LAYOUT, CONFIG, counts))
    assert state.prior[REFERENCE, -1] == state.prior[REFERENCE, 3] * is_inherited


@pytest.mark.parametrize(("offset_m", "is_continued"), [(0.4, True), (2.0, False)])
def test_only_a_correction_of_the_position_keeps_the_background(offset_m, is_continued):
    state = calibrate_region(LAYOUT, CONFIG, SyntheticSite(0, layout=LAYOUT).draw_counts())
    assert (
        load_state(revise_layout([3], offset_m), state).prior[REFERENCE, -1] > 0
    ) == is_continued


def test_a_detector_that_has_long_been_silent_learns_a_new_background():
    site = SyntheticSite(300, layout=LAYOUT)
    counts = site.draw_counts()
    counts[START_S:, 3] = -1
    state = load_state(revise_layout([3, 4]), site.replay(counts)[0].export_state())
    assert (state.prior[REFERENCE, -2:] > 0).tolist() == [False, True]
