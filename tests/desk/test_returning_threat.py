"""A known source does not explain what may be a lost threat under a new id."""

import contextlib
import time

import pytest
from msgspec.structs import replace

from gammamesh.desk.incidents.known_sources import KnownSourceRegistry
from tests.desk.scripted_desk import build_decision
from tests.desk.test_known_sources import CLINIC, LANE, PATH
from tests.desk.virtual_desk import VirtualDesk, build_estimate

AREA = replace(CLINIC, source_count=3, is_recurring=True, expires_at=1e9)


def lose_threat(desk, limits=AREA, **fields):
    desk.append_record("known_source", limits=limits)
    desk.report("a", **fields)
    desk.respond("a", "threat")
    desk.drop_all()
    desk.respond("a")


@pytest.mark.parametrize("limits", [AREA, LANE, CLINIC])
def test_a_visit_after_a_lost_threat_sounds_on_each_desk(virtual_desk, clock, limits):
    lose_threat(virtual_desk, limits, y_m=110.0)
    virtual_desk.report("b", after_s=600, y_m=110.0)
    assert virtual_desk["b"].needs_attention
    assert "threat a" in virtual_desk["b"].violation
    assert virtual_desk.build_restarted()["b"] == virtual_desk["b"]
    peer = VirtualDesk(clock, 1, histories=virtual_desk.histories[0].values())
    peer.copy_records(virtual_desk)
    assert peer["b"].violation == virtual_desk["b"].violation
    virtual_desk.respond("b", "innocent")
    assert not virtual_desk["b"].needs_attention


def test_a_threat_outside_the_area_leaves_its_visits_quiet(virtual_desk):
    lose_threat(virtual_desk, x_m=300.0)
    virtual_desk.report("b", after_s=600)
    assert not virtual_desk["b"].needs_attention


def test_a_threat_sounds_for_a_present_visit_but_not_for_one_that_has_left(virtual_desk):
    virtual_desk.append_record("known_source", limits=AREA)
    for name in "ab":
        virtual_desk.report(name, after_s=600)
        virtual_desk.drop_all()
    virtual_desk.report("c", after_s=600)
    assert not virtual_desk["c"].needs_attention
    virtual_desk.respond("a", "threat")
    assert [virtual_desk[name].needs_attention for name in "bc"] == [False, True]


def test_a_source_that_stood_beside_the_threat_stays_quiet(virtual_desk, clock):
    virtual_desk.append_record("known_source", limits=AREA)
    virtual_desk.report("b", x_m=130.0)
    clock.time_s += 5
    standing = build_estimate("b", clock.time_s, x_m=130.0)
    virtual_desk.publish(0, build_estimate("a", clock.time_s), standing)
    virtual_desk.respond("a", "threat")
    clock.time_s += 5
    virtual_desk.publish(0, standing)
    assert not virtual_desk["b"].needs_attention


def test_a_resolution_quiets_later_visits_but_no_open_alarm(desk):
    def publish_sources(*names):
        time_s = int(desk.clock.read_site_time()) + 1
        sources = [build_estimate(name, time_s) for name in names]
        desk.publish(build_decision(0, desk.link.get_sequence(0) + 1, *sources, time_s=time_s))

    def list_needs_attention(*names):
        return [desk.get_json(f"/api/incidents/{name}")["needs_attention"] for name in names]

    limits = {"name": "Gate", "x_m": 100, "y_m": 120, "radius_m": 40, "max_strength_cps": 10}
    desk.post_action(PATH, limits=limits | {"source_count": 3, "expires_at": time.time() + 1e4})
    publish_sources("0-1")
    assert list_needs_attention("0-1") == [False]
    desk.post_action("/api/incidents/0-1/disposition", disposition="threat")
    publish_sources()
    publish_sources("0-3")
    desk.post_action("/api/incidents/0-1/disposition", disposition="resolved")
    publish_sources("0-3", "0-4")
    assert list_needs_attention("0-3", "0-4") == [True, False]
    desk.restart()
    assert list_needs_attention("0-3", "0-4") == [True, False]


def test_a_resolution_at_a_lagging_desk_quiets_no_open_alarm(virtual_desk, clock):
    lose_threat(virtual_desk)
    virtual_desk.report("b", after_s=600)
    clock.time_s += 5
    seen = virtual_desk.projection.find_entry("a").revision
    fields = {"seen": seen, "supersedes": seen.dispositions, "sequences": {}}
    virtual_desk.append_record("disposition", "a", disposition="resolved", **fields)
    assert (virtual_desk["a"].state, virtual_desk["b"].needs_attention) == ("closed", True)


def test_a_threat_that_an_earlier_release_resolved_reopens_no_visit(virtual_desk):
    lose_threat(virtual_desk)
    virtual_desk.report("b", after_s=600)
    virtual_desk.drop_all()
    assert virtual_desk.respond("a", "resolved").sequences is None
    assert virtual_desk.build_restarted()["b"].state == "closed"


def record_disposition(desk, disposition, **fields):
    """Record it for incident `a`, with the `sequences` that the API stores."""
    desk.clock.time_s += 5
    seen = desk.projection.find_entry("a").revision
    fields |= {"seen": seen, "supersedes": seen.dispositions, "sequences": dict(desk.sequences)}
    desk.append_record("disposition", "a", disposition=disposition, **fields)


@pytest.mark.parametrize("has_sequences", [False, True])
def test_a_second_resolution_reopens_no_visit_since_the_first(virtual_desk, has_sequences):
    lose_threat(virtual_desk)
    if has_sequences:
        record_disposition(virtual_desk, "resolved")
    else:
        virtual_desk.respond("a", "resolved")
    virtual_desk.report("b", after_s=600)
    virtual_desk.drop_all()
    for disposition in ("threat", "resolved"):
        record_disposition(virtual_desk, disposition)
        assert virtual_desk["b"].state == virtual_desk.build_restarted()["b"].state == "closed"


def test_a_visit_still_sounds_after_leaving_if_the_threats_clock_was_ahead(virtual_desk, clock):
    virtual_desk.append_record("known_source", limits=AREA)
    for name in "ab":
        virtual_desk.report(name, after_s=100)
        virtual_desk.drop_all()
    clock.time_s += 300
    record_disposition(virtual_desk, "threat")
    clock.time_s -= 300
    virtual_desk.report("c", after_s=100)
    virtual_desk.drop_all()
    assert [virtual_desk[name].needs_attention for name in "bc"] == [False, True]


def test_a_first_threat_lists_the_decisions_that_its_desk_held(desk):
    desk.publish(build_decision(0, 1, build_estimate("0-1", 1000)))
    desk.post_action("/api/incidents/0-1/disposition", disposition="threat")
    assert desk.desk.log.by_kind["disposition"][0].sequences == {0: 1}


def test_the_upgrade_reopens_no_visit_that_an_operator_closed_after_the_threat(virtual_desk):
    lose_threat(virtual_desk)
    virtual_desk.report("b", after_s=600)
    virtual_desk.drop_all()
    seen = replace(virtual_desk.projection.find_entry("b").revision, violations=())
    virtual_desk.respond("b", "innocent", seen)
    assert virtual_desk["b"].state == virtual_desk.build_restarted()["b"].state == "closed"
    virtual_desk.report("c", after_s=600)
    assert virtual_desk["c"].needs_attention


@contextlib.contextmanager
def use_release_2287582():
    """It did not test visits against threats."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(KnownSourceRegistry, "_test_threats", lambda *_: ())
        yield


def pass_visit(desk, name):
    desk.report(name, after_s=600)
    desk.drop_all()
    return desk[name].state


def test_the_upgrade_reopens_no_visit_that_closed_by_itself_after_the_threat(virtual_desk, clock):
    with use_release_2287582():
        lose_threat(virtual_desk)
        assert pass_visit(virtual_desk, "b") == "closed"
    clock.time_s += 600
    upgraded = virtual_desk.build_restarted()
    assert list(upgraded.projection.open_incidents) == ["a"]
    assert upgraded["b"].state == "closed"
    assert upgraded.outbox.notifications == virtual_desk.outbox.notifications
    assert pass_visit(upgraded, "c") == "signal_lost"
    refilled = VirtualDesk(clock, 1, histories=upgraded.histories[0].values())
    refilled.copy_records(upgraded)
    for desk in refilled, upgraded.build_restarted():
        assert [desk[name].needs_attention for name in "bc"] == [False, True]
        assert len(desk.log.by_kind["upgrade"]) == 1
    upgraded.report("b", after_s=600)
    assert upgraded["b"].needs_attention


def test_the_upgrade_closes_no_visit_that_release_0_4_0_has_sounded(virtual_desk):
    lose_threat(virtual_desk)
    assert pass_visit(virtual_desk, "b") == "signal_lost"
    assert virtual_desk.build_restarted()["b"].needs_attention


def test_the_second_desks_upgrade_closes_no_visit_that_the_first_has_sounded(virtual_desk, clock):
    with use_release_2287582():
        lose_threat(virtual_desk)
    first = virtual_desk.build_restarted()
    first.update()
    with use_release_2287582():
        assert pass_visit(virtual_desk, "b") == "closed"
    second = virtual_desk.build_restarted()
    second.update()
    second.copy_records(first)
    assert second["b"].needs_attention


@pytest.mark.parametrize("next_region", [0, 1])
def test_a_threat_that_stands_in_view_beyond_the_lane_leaves_its_trucks_quiet(
    virtual_desk, clock, next_region
):
    """It has the id of an earlier truck, whose signal had ended or had left the region."""
    desk = virtual_desk
    desk.append_record("known_source", limits=LANE)
    desk.report("a", y_m=100.0)
    desk.drop_all()
    desk.report("a", region=next_region, y_m=300.0)
    desk.respond("a", "threat")
    standing = [desk.histories[0]["a"].source] * (next_region == 0)
    clock.time_s += 600
    desk.publish(0, *standing, build_estimate("b", clock.time_s, y_m=100.0))
    assert [desk[name].attention for name in "ab"] == ["threat", "explained"]
    clock.time_s += 100
    desk.publish(0, *standing)
    desk.drop_all(next_region, after_s=100)
    desk.report("c", after_s=600, y_m=100.0)
    assert (desk["b"].state, "lost threat a" in desk["c"].violation) == ("closed", True)
