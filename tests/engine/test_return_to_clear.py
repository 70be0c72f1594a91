"""A source-free region is `clear` despite a dead detector, a disturbance or hours of drift."""

import numpy as np
import pytest

from gammamesh.engine import CellClass
from gammamesh.model.decision import Verdict
from gammamesh.model.reading import NO_READING
from tests.engine.builders.return_to_clear import ONSET_S, build_site_with_outer_pair
from tests.engine.builders.verified_history import assert_never_clear
from tests.engine.synthetic import START_S, SyntheticSite, build_layout


def test_a_planned_cell_that_one_detector_can_still_exclude_is_slow_and_clear():
    site = build_site_with_outer_pair(2400)
    counts = site.draw_counts()
    counts[ONSET_S:, 0] = NO_READING
    monitor, decisions = site.replay(counts)
    coverage = monitor.get_coverage()
    row, column = np.abs(coverage.y_m - 185).argmin(), np.abs(coverage.x_m + 65).argmin()
    assert coverage.classes[row, column] == CellClass.SLOW
    assert decisions[-1].verdict is Verdict.CLEAR


def test_a_source_that_only_the_remaining_detector_sees_is_never_cleared():
    site = build_site_with_outer_pair(6000)
    site.add_source((-65.0, 185.0), 3.5, ONSET_S + 1200)
    counts = site.draw_counts()
    counts[ONSET_S:, 0] = NO_READING
    assert_never_clear(site.replay(counts)[1], ONSET_S + 1290)


@pytest.mark.parametrize("seed", [2, 7, 15])
def test_a_source_that_left_a_dead_detector_leaves_no_lasting_item(seed):
    site = SyntheticSite(4000, seed, build_layout(8, seed=seed))
    site.add_source(np.add(site.points[27], (14, 10)), 5, ONSET_S, ONSET_S + 1200)
    counts = site.draw_counts()
    counts[START_S + 100 :, 27] = NO_READING
    _, decisions = site.replay(counts)
    assert any(decision.sources for decision in decisions)
    assert decisions[-1].verdict is Verdict.CLEAR
