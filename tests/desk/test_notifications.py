"""Which notifications a receiver keeps if it drops repeated keys."""

from xml.etree import ElementTree

import pytest
from msgspec.structs import replace

from gammamesh.desk.incidents.replication import ReplicationStatus
from gammamesh.desk.notifications.cap import RENEWAL_INTERVAL_S
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from gammamesh.model.decision import Acceptance, EndedIncident, EndReason
from tests.desk.scripted_desk import build_decision, build_plan, build_source, wait_until
from tests.desk.test_known_sources import CLINIC
from tests.desk.virtual_desk import CONFIG, VirtualDesk, build_estimate


def deliver_all(receiver, *desks):
    for desk in desks:
        desk.update()
        desk.deliver_notifications(receiver)
    return [payload["event"] for payload in receiver.values()]


def test_receiver_ends_on_the_threat_after_two_cut_off_desks_merge(create_desk, receiver):
    def wait_for_delivery(desk, disposition):
        wait_until(lambda: desk.get_json("/api/incidents/0-1")["disposition"] == disposition)
        desk.http.get("/api/incidents/0-1/cap").raise_for_status()
        wait_until(lambda: not desk.desk.outbox.pending_keys)

    config = Config(desk=DeskConfig(webhook_url=receiver.url, escalation_s=1e6))
    desks = [create_desk(config=config, plan=build_plan(desk_index=i)).start() for i in range(2)]
    for desk, disposition in zip(desks, ("threat", "false"), strict=True):
        desk.publish(build_decision(0, 1, build_source("0-1")))
        wait_for_delivery(desk, None)
        desk.post_action("/api/incidents/0-1/disposition", disposition=disposition)
        wait_for_delivery(desk, disposition)
    assert [payload["text"][:6] for payload in receiver.list_kept_payloads()] == [
        "Alarm:",
        "Threat",
        "All cl",
    ]
    for desk, other in (desks, desks[::-1]):
        desk.options["peer_urls"] = (other.url,)
        desk.restart()
        wait_for_delivery(desk, "threat")
    payloads = receiver.list_kept_payloads()
    assert payloads[-1]["text"].startswith("Threat: ")
    names = set()
    for find_text in (ElementTree.fromstring(payload["cap"]).findtext for payload in payloads):
        assert set(find_text("{*}references", "").split()) <= names
        names.add(",".join(find_text("{*}" + tag) for tag in ("sender", "identifier", "sent")))


def test_healthy_desks_page_once_for_each_change_even_after_they_diverged(clock):
    def publish(*sources, after_s=10):
        clock.time_s += after_s
        for desk in desks:
            desk.publish(0, *(build_estimate("a", clock.time_s, cps) for cps in sources))
        return deliver_all(receiver, *desks)

    desks, receiver = [VirtualDesk(clock, index) for index in range(2)], {}
    assert publish(4.0) == publish(4.4) == ["opened"]
    desks[0].report(strength_cps=20.0)
    deliver_all(receiver, desks[0])
    desks[1].report(strength_cps=20.0, after_s=0)
    assert publish(90.0) == ["opened", "updated", "updated"]
    assert publish(90.0, after_s=60)[3:] == ["escalated"]
    publish()
    clock.time_s += 10
    deliver_all(receiver, *desks)
    desks[0].respond("a", "resolved")
    desks[1].copy_records(desks[0])
    assert deliver_all(receiver, *desks)[4:] == ["signal_lost", "disposition"]


def test_lagging_desks_late_all_clear_is_corrected(clock):
    first, second, receiver = VirtualDesk(clock, 0), VirtualDesk(clock, 1), {}
    first.report()
    second.report(after_s=0)
    deliver_all(receiver, first, second)
    first.report(strength_cps=2000.0)
    deliver_all(receiver, first)
    second.respond("a", "false")
    deliver_all(receiver, second)
    second.report(after_s=0, strength_cps=2000.0)
    deliver_all(receiver, second)
    assert list(receiver.values())[-1]["text"].startswith("Alarm: ")


def test_better_estimate_at_a_border_is_sent_as_a_correction(virtual_desk, clock):
    receiver = {}
    virtual_desk.report(region=1, x_m=456.0, strength_cps=81.0, first_s=clock.time_s + 5)
    deliver_all(receiver, virtual_desk)
    virtual_desk.report(after_s=0, x_m=380.0, strength_cps=2000.0, statistic=9e4)
    assert deliver_all(receiver, virtual_desk) == ["opened", "updated"]
    assert "<value>2000.0</value>" in list(receiver.values())[-1]["cap"]


def test_event_filter_drops_neither_a_new_alarm_nor_the_end_of_an_all_clear(clock):
    for events, expected in (
        (("opened",), ["opened", "updated"]),
        (("disposition",), ["disposition", "updated"]),
    ):
        desk, receiver = VirtualDesk(clock, config=replace(CONFIG, webhook_events=events)), {}
        desk.report()
        desk.update()
        desk.respond("a", "false")
        desk.update()
        desk.report(strength_cps=3100.0)
        assert deliver_all(receiver, desk) == expected


def test_standing_threat_is_renewed_before_its_message_expires(virtual_desk, clock):
    receiver = {}
    virtual_desk.report()
    virtual_desk.respond("a", "threat")
    deliver_all(receiver, virtual_desk)
    for count in (1, 2):
        clock.time_s += RENEWAL_INTERVAL_S
        assert deliver_all(receiver, virtual_desk)[2:] == ["updated"] * count


def test_desk_that_refills_an_empty_disk_does_not_page_about_closed_history(clock):
    first, second, receiver = VirtualDesk(clock, 0), VirtualDesk(clock, 1), {}
    first.report()
    first.respond("a", "false")
    second.copy_records(first)
    second.report(after_s=0)
    second.drop_all()
    clock.time_s += 3600
    assert deliver_all(receiver, second) == []


@pytest.mark.parametrize("responder_index", [0, 1])
def test_a_refilled_desk_does_not_open_a_recently_closed_incident(clock, responder_index):
    desks, receiver = [VirtualDesk(clock, index) for index in range(2)], {}
    alarm = build_decision(0, 1, build_estimate("a", clock.time_s))
    ending = build_decision(0, 2, time_s=clock.time_s + 30)
    for desk in desks:
        desk.receive(alarm)
    deliver_all(receiver, *desks)
    clock.time_s += 30
    desks[responder_index].respond("a", "false")
    for desk in desks:
        desk.copy_records(desks[responder_index])
        desk.receive(ending)
    assert deliver_all(receiver, *desks) == ["opened", "disposition"]
    clock.time_s += 30
    refilled = VirtualDesk(clock, 1)
    refilled.copy_records(desks[0])
    refilled.receive(alarm)
    refilled.receive(ending)
    assert deliver_all(receiver, refilled) == ["opened", "disposition"]
    assert refilled.outbox.find_latest_notification("a").summary.is_all_clear
    refilled.report()
    assert deliver_all(receiver, refilled)[2:] == ["updated"]


def test_a_desk_opens_an_incident_that_it_closed_before_its_first_notification(virtual_desk):
    virtual_desk.report()
    virtual_desk.drop_all()
    virtual_desk.respond("a", "false")
    assert deliver_all({}, virtual_desk) == ["opened", "disposition"]


def test_a_receiver_of_opened_gets_the_first_notification_of_a_closed_incident(clock):
    config = replace(CONFIG, webhook_events=("opened", "escalated"))
    first, second = VirtualDesk(clock, 0), VirtualDesk(clock, 1, config)
    first.report()
    second.report(after_s=0)
    first.respond("a", "false")
    second.copy_records(first)
    second.drop_all()
    assert deliver_all({}, second) == ["disposition"]


@pytest.mark.parametrize("is_closed", [False, True])
def test_a_desk_announces_an_answered_incident_only_after_its_catch_up(clock, is_closed):
    """In the first page the visit seems to outlast its registration."""
    first, second, receiver = VirtualDesk(clock, 0), VirtualDesk(clock, 1), {}
    first.append_record("known_source", limits=replace(CLINIC, expires_at=clock.time_s + 100))
    first.report()
    second.report(after_s=0)
    ending = build_decision(0, 2, time_s=clock.time_s + 10)
    first.respond("a", "false")
    clock.time_s += 200
    second.replication = ReplicationStatus(is_catching_up=True)
    second.copy_records(first)
    assert second["a"].needs_attention
    assert deliver_all(receiver, second) == []
    if is_closed:
        second.receive(ending)
    second.replication = ReplicationStatus()
    assert deliver_all(receiver, second)[0] == ("disposition" if is_closed else "opened")


@pytest.mark.parametrize("is_record_late", [False, True])
def test_a_refilling_desk_does_not_open_an_incident_whose_all_clear_it_has_yet_to_copy(
    clock, is_record_late
):
    """The incident's alarm and its end are in different pages of the catch-up."""
    peer, receiver = VirtualDesk(clock, 0), {}
    alarm = build_decision(0, 1, build_estimate("a", clock.time_s))
    ending = build_decision(0, 2, time_s=clock.time_s + 30)
    peer.receive(alarm)
    peer.update()
    clock.time_s += 30
    peer.respond("a", "false")
    peer.receive(ending)
    clock.time_s += 30
    refilled = VirtualDesk(clock, 1)
    if not is_record_late:
        refilled.copy_records(peer)
    refilled.replication = ReplicationStatus(
        is_catching_up=True, are_peers_checked=not is_record_late
    )
    for decision in alarm, ending:
        refilled.receive(decision)
        deliver_all(receiver, refilled)
    refilled.copy_records(peer)
    refilled.replication = ReplicationStatus()
    assert deliver_all(receiver, refilled) == ["disposition"]


@pytest.mark.parametrize(
    ("age_s", "is_catching_up", "has_ended", "is_delayed"),
    [
        (60, False, False, False),
        (0, True, False, False),
        (0, False, True, False),
        (60, True, False, True),
        (60, False, True, True),
    ],
)
def test_only_an_earlier_alarm_that_may_have_ended_waits_for_the_peers_records(
    clock, age_s, is_catching_up, has_ended, is_delayed
):
    desk, receiver = VirtualDesk(clock, 1), {}
    replication = ReplicationStatus(is_catching_up=is_catching_up)
    desk.replication = replication._replace(are_peers_checked=False)
    desk.publish(0, build_estimate("a", clock.time_s - age_s))
    if has_ended:
        desk.drop_all()
    assert ("opened" not in deliver_all(receiver, desk)) == is_delayed
    desk.replication = replication
    assert deliver_all(receiver, desk)[0] == "opened"


def accept_after_all_clear(desk, receiver):
    acceptance = Acceptance(key=7, x_m=100, y_m=120, radius_m=30, time_s=9000, incidents=("a",))
    desk.report()
    deliver_all(receiver, desk)
    desk.respond("a", "innocent")
    assert deliver_all(receiver, desk) == ["opened", "disposition"]
    seen = desk.projection.find_entry("a").revision
    desk.append_record("acceptance", "a", acceptance=acceptance, regions=(0,), seen=seen)
    ending = EndedIncident(incident="a", reason=EndReason.ACCEPTED, acceptance_key=7)
    desk.drop_all(acceptance=acceptance, ended=(ending,))


def test_an_acceptance_after_an_all_clear_is_announced_and_its_revocation_is_no_all_clear(
    virtual_desk,
):
    receiver = {}
    accept_after_all_clear(virtual_desk, receiver)
    assert deliver_all(receiver, virtual_desk)[2:] == ["disposition"]
    payload = list(receiver.values())[-1]
    assert (payload["incident"]["state"], "AllClear" in payload["cap"]) == ("closed", True)
    virtual_desk.append_record("revocation", "acceptance-7")
    assert deliver_all(receiver, virtual_desk)[3:] == []


def test_an_old_acceptance_after_an_all_clear_is_not_announced_at_a_start(virtual_desk, clock):
    receiver = {}
    accept_after_all_clear(virtual_desk, receiver)
    clock.time_s += 3600
    assert deliver_all(receiver, virtual_desk.build_restarted()) == ["opened", "disposition"]


def test_a_lagging_desks_withdrawal_is_kept_after_the_other_discarded_the_all_clear(clock):
    desks, receiver = [VirtualDesk(clock, index) for index in range(2)], {}
    for desk in desks:
        desk.report(after_s=0)
    deliver_all(receiver, *desks)
    for disposition in ("false", "threat"):
        clock.time_s += 10
        desks[0].respond("a", disposition)
        desks[1].copy_records(desks[0])
        for desk in desks:
            desk.update()
    desks[0].outbox.pending_keys.popleft()
    deliver_all(receiver, *desks)
    assert list(receiver.values())[-1]["text"].startswith("Threat: ")


def test_a_desk_that_missed_a_closed_visit_only_repeats_its_end(clock):
    first, receiver = VirtualDesk(clock, 0), {}
    first.append_record("known_source", limits=replace(CLINIC, is_recurring=True))
    first.report()
    deliver_all(receiver, first)
    first.drop_all(after_s=30)
    clock.time_s += 60
    assert deliver_all(receiver, first) == ["opened", "signal_lost"]
    histories = first.histories[0].values()
    second = VirtualDesk(clock, 1, histories=histories, records=first.log.records)
    assert second["a"].state == "closed" and second.outbox.pending_keys
    assert deliver_all(receiver, second) == ["opened", "signal_lost"]
