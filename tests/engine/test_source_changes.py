"""Only a classified change alters a known source's estimate, or ends it."""

import math

import numpy as np
import pytest

from gammamesh.model.decision import Verdict
from gammamesh.model.reading import NO_READING
from tests.engine.synthetic import START_S, SyntheticSite, get_standing_decision, list_incidents

POINT, ONSET_S = (185.0, 200.0), START_S + 60


def list_sources(decisions, first_s=0):
    """Return the records of the decision that stands at `first_s`, and of all later ones."""
    first = sum(decision.time_s <= first_s for decision in decisions) - 1
    return [source for decision in decisions[max(first, 0) :] for source in decision.sources]


@pytest.mark.parametrize("stay_s", [12, 25, 40])
def test_the_last_report_of_a_short_stay_has_its_strength(stay_s):
    site = SyntheticSite(240, stay_s)
    site.add_source(POINT, 1500, ONSET_S, ONSET_S + stay_s)
    _, decisions = site.replay()
    last = list_sources(decisions)[-1]
    assert last.strength_cps == pytest.approx(1500, rel=0.3)
    assert last.last_s < ONSET_S + stay_s + 2
    assert get_standing_decision(decisions, ONSET_S + stay_s + 10).verdict is not Verdict.ALARM


@pytest.mark.parametrize("seed", range(8))
def test_rain_neither_grows_nor_moves_a_source_that_has_left(seed):
    """In a first shower the counts may not show its end until the rain has decayed (seed 7)."""
    site, end_s = SyntheticSite(10_000, seed), ONSET_S + 240
    site.add_source(POINT, 5, ONSET_S, end_s)
    site.add_shower(end_s - 30 - 15 * seed)
    _, decisions = site.replay()
    assert len(list_incidents(decisions)) == 1
    for source in list_sources(decisions, ONSET_S + 90):
        assert source.strength_cps < 8
        assert math.dist((source.x_m, source.y_m), POINT) < 25
        assert source.last_s < end_s + 30
    assert decisions[-1].verdict is not Verdict.ALARM


@pytest.mark.parametrize("seed", range(4))
def test_a_shower_that_rises_in_a_gap_leaves_a_standing_source_as_it_is(seed):
    site = SyntheticSite(1500, seed)
    site.add_source(POINT, 5, ONSET_S)
    site.add_shower(ONSET_S + 130)
    counts = site.draw_counts()
    counts[ONSET_S + 85 : ONSET_S + 500] = NO_READING
    _, decisions = site.replay(counts)
    assert len(list_incidents(decisions)) == 1
    assert all(d.sources for d in decisions if d.time_s > ONSET_S + 85)
    assert max(source.strength_cps for source in list_sources(decisions)) < 10


@pytest.mark.parametrize("factor", [0.15, 0.4, 4])
def test_a_source_that_changes_its_strength_keeps_its_incident(factor):
    site, change_s = SyntheticSite(600), ONSET_S + 300
    site.add_source(POINT, 300, ONSET_S, change_s)
    site.add_source(POINT, 300 * factor, change_s)
    _, decisions = site.replay()
    assert len(list_incidents(decisions)) == 1
    (source,) = decisions[-1].sources
    assert source.strength_cps == pytest.approx(300 * factor, rel=0.3)


def test_a_strong_source_that_is_shielded_to_a_faint_one_is_in_alarm_again():
    site, change_s = SyntheticSite(500), ONSET_S + 300
    site.add_source(POINT, 300, ONSET_S, change_s)
    site.add_source(POINT, 5, change_s)
    _, decisions = site.replay()
    assert all(d.verdict is not Verdict.CLEAR for d in decisions if d.time_s > ONSET_S)
    (source,) = get_standing_decision(decisions, change_s + 90).sources
    assert source.strength_cps == pytest.approx(5, rel=0.4)


@pytest.mark.parametrize("fault", ["step", "bursts", "zero", "shadow"])
def test_one_detector_beside_a_source_does_not_change_its_incident(fault):
    site, fault_s = SyntheticSite(1500), ONSET_S + 400
    site.add_source(POINT, 5, ONSET_S)
    slot, times_s = np.hypot(*(site.points - POINT).T).argmin(), np.arange(site.end_s)
    is_later = times_s >= fault_s
    site.rates[:, slot] += {
        "step": 25 * is_later,
        "bursts": 60 * is_later * (times_s % 50 < 4),
        "zero": -site.rates[:, slot] * is_later,
        "shadow": -9 * is_later * (times_s % 200 < 15),
    }[fault]
    _, decisions = site.replay()
    assert len(list_incidents(decisions)) == 1
    assert all(decision.sources for decision in decisions if decision.time_s >= fault_s)
    assert max(source.strength_cps for source in list_sources(decisions, ONSET_S + 90)) < 8
