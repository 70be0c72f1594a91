"""A second source beside an acknowledged one sounds, however little it changes the estimate."""

import pytest

from gammamesh.model.decision import RISE_TOLERANCE_S
from tests.engine.synthetic import START_S, SyntheticSite

ARRIVAL_S = START_S + 300


@pytest.mark.parametrize("second_cps", [0, 20, 2000])
def test_a_second_source_sounds_after_an_acknowledgement(desk, second_cps):
    site = SyntheticSite(600)
    site.add_source((180, 200), 100, START_S + 20)
    site.add_source((190, 200), second_cps, ARRIVAL_S)
    decisions = site.replay()[1]
    desk.publish(*(item for item in decisions if item.time_s < ARRIVAL_S))
    (incident,) = desk.get_json("/api/incidents")
    desk.post_action(f"/api/incidents/{incident['incident']}/acknowledge")
    desk.publish(*(item for item in decisions if item.time_s >= ARRIVAL_S))
    needs_attention = any(item["needs_attention"] for item in desk.get_json("/api/incidents"))
    assert needs_attention == (second_cps > 0)


def test_one_rise_sounds_once_although_two_regions_date_it_differently(virtual_desk):
    desk, risen_s = virtual_desk, virtual_desk.clock.time_s + 6
    desk.report()
    desk.respond("a", "innocent")
    desk.report(risen_s=risen_s)
    assert desk["a"].changes == ["The counts have risen again, which may be a further source"]
    desk.respond()
    desk.report(region=1, risen_s=risen_s + RISE_TOLERANCE_S)
    assert not desk["a"].needs_attention
