"""Known issue: a second source beside an acknowledged one sounds nothing."""

import pytest

from tests.engine.synthetic import START_S, SyntheticSite

ARRIVAL_S = START_S + 300
XFAIL = pytest.mark.xfail(reason="the estimate changes too little", raises=AssertionError)


@pytest.mark.parametrize("second_cps", [2000, pytest.param(20, marks=XFAIL)])
def test_a_second_source_sounds_after_an_acknowledgement(desk, second_cps):
    site = SyntheticSite(600)
    site.add_source((180, 200), 100, START_S + 20)
    site.add_source((190, 200), second_cps, ARRIVAL_S)
    decisions = site.replay()[1]
    desk.publish(*(item for item in decisions if item.time_s < ARRIVAL_S))
    (incident,) = desk.get_json("/api/incidents")
    desk.post_action(f"/api/incidents/{incident['incident']}/acknowledge")
    desk.publish(*(item for item in decisions if item.time_s >= ARRIVAL_S))
    assert any(item["needs_attention"] for item in desk.get_json("/api/incidents"))
