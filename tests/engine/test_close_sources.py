"""Sources that stand about a spacing apart, or closer, are told apart or share a circle."""

import math

import pytest

from gammamesh.engine import RegionMonitor
from gammamesh.model.decision import Cause
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    get_standing_decision,
    list_incidents,
)

FIRST, SECOND_S = (150, 150), START_S + 200


def build_site(seed, second, first_end_s=None, duration_s=500):
    site = SyntheticSite(duration_s, seed)
    site.add_source(FIRST, 21.0, START_S + 50, first_end_s)
    site.add_source(second, 21.0, SECOND_S)
    return site


def find_source(decision, point):
    (source,) = (s for s in decision.sources if math.dist((s.x_m, s.y_m), point) < s.radius_m + 5)
    return source


@pytest.mark.parametrize("seed", range(4))
def test_a_second_source_40_m_away_has_its_own_incident_and_outlasts_the_first(seed):
    second = 190, 150
    decisions = build_site(seed, second, SECOND_S + 150).replay()[1]
    both = get_standing_decision(decisions, SECOND_S + 90)
    first_id, second_id = (find_source(both, point).incident for point in (FIRST, second))
    assert first_id != second_id
    assert [source.incident for source in decisions[-1].sources] == [second_id]
    assert find_source(decisions[-1], second).strength_cps == pytest.approx(21, rel=0.3)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("strength_cps", [8.0, 150.0])
def test_a_source_keeps_its_id_and_position_when_another_arrives_35_m_away(seed, strength_cps):
    site, second = SyntheticSite(300, seed), (185, 150)
    site.add_source(FIRST, 21.0, START_S + 50)
    site.add_source(second, strength_cps, SECOND_S)
    decisions = site.replay()[1]
    first_id = find_source(get_standing_decision(decisions, SECOND_S - 1), FIRST).incident
    for decision in (d for d in decisions if d.time_s >= SECOND_S):
        (first,) = (source for source in decision.sources if source.incident == first_id)
        assert math.dist((first.x_m, first.y_m), FIRST) < 15
    assert len(get_standing_decision(decisions, SECOND_S + 90).sources) == 2


@pytest.mark.parametrize("seed", range(4))
def test_two_sources_22_m_apart_have_two_incidents_or_an_item_that_says_so(seed):
    second = 172, 150
    decisions = build_site(seed, second).replay()[1]
    last = decisions[-1]
    sources = {find_source(last, FIRST), find_source(last, second)}
    assert sum(source.strength_cps for source in sources) == pytest.approx(42, rel=0.3)
    assert len(list_incidents(decisions)) == len(sources)
    causes = [i.cause for i in last.unverified if math.dist((i.x_m, i.y_m), second) < i.radius_m]
    assert causes == [Cause.POSSIBLE_SOURCE] * (2 - len(sources))


@pytest.mark.parametrize("is_compact", [False, True])
@pytest.mark.parametrize("age_s", [60, 400])
def test_both_sources_keep_their_incidents_across_a_checkpoint(age_s, is_compact):
    second, restart_s = (190, 150), SECOND_S + age_s
    site = build_site(0, second, duration_s=900)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:restart_s])
    logged = monitor.advance(restart_s - 1)[-1]
    state = monitor.export_compact_state() if is_compact else monitor.export_state()
    restarted = RegionMonitor(site.layout, CONFIG, state)
    restarted.apply_decision(logged)
    restarted.add_counts(restarted.resume_s, counts[restarted.resume_s :])
    for decision in [logged, *restarted.advance(site.end_s - 1)]:
        assert len(decision.sources) == 2
        for point in (FIRST, second):
            assert find_source(decision, point).incident == find_source(logged, point).incident
