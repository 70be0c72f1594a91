"""An alarm that continues is sent once."""

import msgspec
import pytest
from msgspec.structs import replace

from gammamesh.desk.incidents.replication import ReplicationStatus
from gammamesh.desk.notifications.outbox import _compute_digest
from gammamesh.desk.types.histories import RegionIncidentHistory
from tests.desk.scripted_desk import build_decision, build_source
from tests.desk.test_known_sources import CLINIC
from tests.desk.test_notifications import deliver_all
from tests.desk.test_repeated_alarms_and_revisions import PAGER_CONFIG, deliver_until_escalated
from tests.desk.virtual_desk import VirtualDesk, build_estimate


def escalate_signal_loss(clock, receiver):
    desk = VirtualDesk(clock)
    desk.report()
    desk.respond()
    desk.drop_all()
    for _ in range(2):
        clock.time_s += 70
        deliver_all(receiver, desk)
    assert deliver_all(receiver, desk)[-1] == "escalated"
    return desk


def test_restart_does_not_repeat_the_alarm_of_a_signal_loss(clock):
    desk = escalate_signal_loss(clock, receiver := {})
    expected = deliver_all(receiver, desk)
    stored = msgspec.msgpack.encode(desk.histories[0]["a"])
    desk.histories[0]["a"] = msgspec.msgpack.decode(stored, type=RegionIncidentHistory)
    assert deliver_all(receiver, desk.build_restarted()) == expected


def test_upgrade_does_not_repeat_the_alarm_of_a_signal_loss(clock):
    desk = escalate_signal_loss(clock, receiver := {})
    expected = deliver_all(receiver, desk)
    released_id = _compute_digest([desk.log.records[0].id], ())
    notifications = desk.outbox.notifications
    notifications.update(
        {key: replace(item, alarm_id=released_id) for key, item in notifications.items()}
    )
    assert deliver_all(receiver, desk.build_restarted()) == expected


def test_long_track_escalates_once(clock):
    desk, receiver = VirtualDesk(clock), {}
    desk.report(x_m=100.0)
    desk.respond()
    for index in range(1, 400):
        desk.report(x_m=100.0 + 5 * index, is_moving=True)
        events = deliver_all(receiver, desk)
    assert events.count("escalated") == 1


def report_two_jumps(clock, receiver, interval_s):
    """Return a desk whose alarm began `interval_s` before the only jump that it still holds."""
    desk = VirtualDesk(clock)
    desk.report(is_moving=True)
    desk.respond()
    desk.report(x_m=300.0, after_s=1)
    deliver_all(receiver, desk)
    desk.report(x_m=100.0, after_s=interval_s)
    deliver_all(receiver, desk)
    return desk


def test_restart_does_not_repeat_the_alarm_of_a_source_that_changed_again(clock):
    desk = report_two_jumps(clock, receiver := {}, 70)
    expected = deliver_all(receiver, desk)
    assert expected.count("escalated") == 1
    for _ in range(2):
        desk = desk.build_restarted()
        clock.time_s += 70
        assert deliver_all(receiver, desk) == expected


def test_restart_does_not_postpone_an_escalation(clock):
    desk = report_two_jumps(clock, {}, 50).build_restarted()
    assert not desk["a"].escalated
    clock.time_s += 11
    assert desk["a"].escalated


@pytest.mark.parametrize("is_new_alarm", [False, True])
def test_an_alarm_stays_escalated_while_the_restarted_desk_awaits_its_peer(clock, is_new_alarm):
    desk = escalate_signal_loss(clock, {})
    if is_new_alarm:
        desk.respond()
        desk.report()
        desk.update()
    desk = desk.build_restarted()
    desk.replication = ReplicationStatus(are_peers_checked=False)
    assert desk["a"].attention == ("alarm" if is_new_alarm else "escalated")


def test_a_violation_that_ends_and_returns_is_a_new_alarm(clock):
    desk, receiver = VirtualDesk(clock, config=PAGER_CONFIG), {}
    desk.append_record("known_source", limits=CLINIC, covers=())
    desk.report()
    for incident_id in "bcd":
        desk.report(incident_id, region=1, y_m=150.0)
        notification_count = len(receiver)
        deliver_until_escalated(receiver, desk)
        payloads = list(receiver.values())[notification_count:]
        events = [item["event"] for item in payloads if item["incident"]["incident"] == "a"]
        assert events[1:] == ["escalated"]
        desk.publish(1, build_estimate(incident_id, clock.time_s, merged_into="a"))
        assert desk["a"].attention == "explained"
        deliver_all(receiver, desk)


def test_the_start_of_an_alarm_is_stored_until_it_ends(desk):
    def publish_position(sequence, **fields):
        desk.publish(build_decision(0, sequence, build_source("0-1", **fields)))
        desk.http.get("/api/incidents/0-1/cap").raise_for_status()
        return desk.get_json("/api/incidents/0-1")["attention_at"]

    publish_position(1, is_moving=True)
    desk.post_action("/api/incidents/0-1/acknowledge")
    expected = publish_position(2, x_m=300.0)
    assert publish_position(3) == expected
    desk.restart()
    assert publish_position(4) == expected
    desk.post_action("/api/incidents/0-1/acknowledge")
    assert publish_position(5) is None
    desk.restart()
    assert desk.desk.store.initial.attention_times == {}
