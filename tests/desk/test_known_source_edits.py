"""An edit of a known source keeps quiet only what the version before it really explained."""

import time

from msgspec.structs import replace

from tests.desk.scripted_desk import build_decision, build_source
from tests.desk.test_known_sources import PATH, build_limits, post_limits


def build_visit(desk, incident, **fields):
    now_s = int(desk.clock.read_site_time())
    return build_source(incident, first_s=now_s, last_s=now_s, **fields)


def test_an_edit_at_a_lagging_desk_quiets_no_alarm_that_it_lacked(isolated_pair):
    lagging, current = isolated_pair.desks
    limits = build_limits()
    path = f"{PATH}/{post_limits(lagging, limits).json()['id']}"
    isolated_pair.exchange_records()
    inside = build_visit(lagging, "0-1")
    decisions = build_decision(0, 1, inside), build_decision(0, 2, replace(inside, x_m=200.0))
    lagging.publish(decisions[0])
    current.publish(*decisions)
    assert lagging.get_json("/api/incidents/0-1")["attention"] == "explained"
    post_limits(lagging, limits | {"radius_m": 250}, path).raise_for_status()
    isolated_pair.exchange_records()
    lagging.publish(decisions[1])
    for desk in isolated_pair.desks:
        assert desk.get_json("/api/incidents/0-1")["needs_attention"]


def test_an_extended_expiry_does_not_hide_a_lost_threat(desk):
    limits = build_limits(is_recurring=True)
    path = f"{PATH}/{post_limits(desk, limits).json()['id']}"
    desk.publish(build_decision(0, 1, first := build_visit(desk, "0-1")))
    desk.publish(build_decision(0, 2, time_s=first.last_s))
    desk.publish(build_decision(0, 3, build_visit(desk, "0-3")))
    post_limits(desk, limits | {"expires_at": time.time() + 1e6}, path).raise_for_status()
    assert desk.get_json("/api/incidents/0-3")["attention"] == "explained"
    desk.post_action("/api/incidents/0-1/disposition", disposition="threat")
    assert "lost threat 0-1" in desk.get_json("/api/incidents/0-3")["violation"]
