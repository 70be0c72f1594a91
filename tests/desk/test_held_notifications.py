"""Notifications of a desk that lacks decisions or records, or whose receiver hangs."""

import asyncio
import time

import pytest
from fastapi import HTTPException

from gammamesh.desk.api import incidents as incidents_api
from gammamesh.desk.incidents.replication import ReplicationStatus
from gammamesh.desk.mirror.statuses import RegionStatusCache
from gammamesh.desk.notifications.webhook import HOLD_CHECK_INTERVAL_S, WebhookSender
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from tests.desk.scripted_desk import build_decision, build_plan, build_source, wait_until
from tests.desk.test_notifications import deliver_all
from tests.desk.virtual_desk import VirtualDesk

RISE = build_decision(0, 2, build_source("0-1", strength_cps=80.0))


@pytest.fixture
def desks(clock):
    """Two desks with one alarm."""
    desks = VirtualDesk(clock, 0), VirtualDesk(clock, 1)
    for desk in desks:
        desk.report(after_s=0)
        desk.update()
    return desks


def test_peers_all_clear_waits_for_the_regions_decisions_but_an_own_one_does_not(desks):
    first, second = desks
    for desk in desks:
        desk.replication = ReplicationStatus(is_current=False)
    second.respond("a", "innocent")
    first.copy_records(second)
    assert deliver_all({}, first) == ["opened"]
    assert deliver_all({}, second) == ["opened", "disposition"]
    first.replication = ReplicationStatus()
    assert deliver_all({}, first) == ["disposition"]


def test_own_all_clear_that_returns_from_the_peer_after_a_restore_waits(desks, clock):
    restored_from = desks[0].build_restarted()
    desks[0].respond("a", "innocent")
    clock.time_s += 30
    restored = restored_from.build_restarted()
    restored.replication = ReplicationStatus(is_current=False)
    restored.copy_records(desks[0])
    assert deliver_all({}, restored) == ["opened"]


def test_escalation_waits_for_the_peers_records(desks, clock):
    desks[0].replication = ReplicationStatus(are_peers_checked=False)
    clock.time_s += 70
    assert deliver_all({}, desks[0]) == ["opened"]


def test_escalation_of_an_acknowledged_alarm_is_corrected(desks, clock):
    (first, second), receiver = desks, {}
    second.respond("a")
    clock.time_s += 70
    deliver_all(receiver, first)
    first.copy_records(second)
    assert deliver_all(receiver, first) == ["opened", "escalated", "updated"]
    assert list(receiver.values())[-1]["text"].startswith("ACKNOWLEDGED: ")


def test_request_that_hangs_delays_no_other_incident(create_desk, receiver, monkeypatch):
    deliver = WebhookSender._deliver

    async def deliver_or_hang(sender, client, key):
        await (asyncio.Event().wait() if ".0-1." in key else deliver(sender, client, key))

    monkeypatch.setattr(WebhookSender, "_deliver", deliver_or_hang)
    desk = create_desk(config=Config(desk=DeskConfig(webhook_url=receiver.url))).start()
    desk.publish(*(build_decision(region, 1, build_source(f"{region}-1")) for region in (0, 1)))
    assert wait_until(receiver.list_events)[0] == ("1-1", "opened")


@pytest.fixture
def failing_desk(create_desk, receiver):
    """A desk with the queued all-clear of 1-1, which its receiver has refused."""
    receiver.choose_status = lambda payload: 503 if payload["event"] == "disposition" else 204
    desk = create_desk(config=Config(desk=DeskConfig(webhook_url=receiver.url))).start()
    desk.publish(*(build_decision(region, 1, build_source(f"{region}-1")) for region in (0, 1)))
    wait_until(lambda: len(receiver.list_events()) == 2)
    desk.post_action("/api/incidents/1-1/disposition", disposition="false")
    wait_until(lambda: desk.desk.webhook.last_error)
    return desk


def test_a_merged_ids_all_clear_precedes_its_withdrawal(failing_desk, receiver):
    desk = failing_desk
    receiver.choose_status = lambda payload: 503
    desk.publish(build_decision(0, 2, build_source("0-1", strength_cps=80.0)))
    desk.publish(build_decision(1, 2, build_source("1-1", merged_into="0-1")))
    desk.http.get("/api/incidents/0-1/cap")
    desk.stop()
    receiver.choose_status = lambda payload: 204
    desk.start()
    wait_until(lambda: not desk.desk.outbox.pending_keys)
    payloads = receiver.list_kept_payloads()
    assert any("AllClear" in payload["cap"] for payload in payloads)
    assert "AllClear" not in payloads[-1]["cap"]


@pytest.mark.parametrize("is_recent", [True, False])
def test_a_restart_without_quorum_retries_an_own_all_clear_or_names_it(
    failing_desk, receiver, monkeypatch, is_recent
):
    failing_desk.stop()
    monkeypatch.setattr(RegionStatusCache, "is_current", lambda *_: False)
    monkeypatch.setattr("gammamesh.desk.notifications.deferral.HISTORY_AGE_S", 300 * is_recent)
    receiver.choose_status = lambda payload: 204
    failing_desk.options["peer_urls"] = (receiver.url,)  # a peer that gives no valid answer
    desk = failing_desk.start().desk
    if not is_recent:
        wait_until(lambda: "The all-clear of 1-1 has not" in str(desk.list_problems()))
    wait_until(lambda: (("1-1", "disposition") in receiver.list_events()) == is_recent)


@pytest.mark.parametrize(("region", "peer_sequence"), [(1, None), (1, 1), (1, 2), (0, 2)])
def test_an_old_own_all_clear_is_retried_without_quorum_unless_a_peer_is_ahead(
    failing_desk, create_desk, receiver, monkeypatch, region, peer_sequence
):
    failing_desk.stop()
    if peer_sequence:
        peer = create_desk().start()
        source = build_source(f"{region}-1")
        peer.publish(*(build_decision(region, n + 1, source) for n in range(peer_sequence)))
        failing_desk.options["peer_urls"] = (peer.url,)
    monkeypatch.setattr(RegionStatusCache, "is_current", lambda *_: False)
    monkeypatch.setattr("gammamesh.desk.notifications.deferral.HISTORY_AGE_S", 0)
    receiver.choose_status = lambda payload: 204
    desk = failing_desk.start().desk
    if peer_sequence == 2:
        wait_until(lambda: desk.peers[0].is_checked and desk.webhook.held_ids)
        time.sleep(2 * HOLD_CHECK_INTERVAL_S)
    wait_until(lambda: (("1-1", "disposition") in receiver.list_events()) == (peer_sequence != 2))


@pytest.mark.parametrize("is_queued", [True, False])
def test_a_new_own_all_clear_waits_while_a_peer_is_ahead(
    failing_desk, create_desk, receiver, monkeypatch, is_queued
):
    failing_desk.stop()
    region, peer = int(is_queued), create_desk().start()
    incident_id = f"{region}-1"
    decisions = [build_decision(region, n, build_source(incident_id)) for n in (1, 2)]
    peer.publish(*decisions)
    failing_desk.options["peer_urls"] = (peer.url,)
    monkeypatch.setattr(RegionStatusCache, "is_current", lambda *_: False)
    desk = failing_desk.start().desk
    wait_until(lambda: desk.peers[0].is_checked and (desk.webhook.held_ids or not is_queued))
    receiver.choose_status = lambda payload: 204
    if not is_queued:
        failing_desk.post_action(f"/api/incidents/{incident_id}/disposition", disposition="false")
    time.sleep(3 * HOLD_CHECK_INTERVAL_S)
    assert (incident_id, "disposition") not in receiver.list_events()
    failing_desk.publish(decisions[1])
    wait_until(lambda: (incident_id, "disposition") in receiver.list_events())


def test_a_peer_that_is_ahead_in_another_region_holds_no_new_own_all_clear(
    failing_desk, create_desk, receiver, monkeypatch
):
    failing_desk.stop()
    peer = create_desk().start()
    peer.publish(build_decision(2, 1))
    failing_desk.options["peer_urls"] = (peer.url,)
    monkeypatch.setattr(RegionStatusCache, "is_current", lambda *_: False)
    desk = failing_desk.start().desk
    wait_until(lambda: desk.peers[0].is_checked)
    receiver.choose_status = lambda payload: 204
    failing_desk.post_action("/api/incidents/0-1/disposition", disposition="false")
    wait_until(lambda: ("0-1", "disposition") in receiver.list_events(), 20)


@pytest.fixture
def webhook_pair(create_desk, receiver, monkeypatch):
    """Two desks with the alarm 0-1. The first has a report of the second, and awaits the next."""
    monkeypatch.setattr("gammamesh.desk.incidents.peers.WAIT_S", 30)
    monkeypatch.setattr("gammamesh.desk.incidents.peers.TIMEOUT_S", 60)
    monkeypatch.setattr("gammamesh.desk.incidents.peers.CHECK_LIFETIME_S", 122)
    config = Config(desk=DeskConfig(webhook_url=receiver.url, escalation_s=1e6))
    second = create_desk(plan=build_plan(desk_index=1), config=config).start()
    decision = build_decision(0, 1, build_source("0-1"))
    second.publish(decision)
    first = create_desk(config=config, peer_urls=(second.url,)).start()
    first.publish(decision)
    wait_until(lambda: first.desk.peers[0].is_checked and len(receiver.list_events()) == 2)
    return first, second


def announce_rise(desk, receiver):
    desk.publish(RISE)
    wait_until(lambda: ("0-1", "updated") in receiver.list_events())


def record_all_clear(desk, receiver):
    """Return once its notification is delivered or held."""
    desk.post_action("/api/incidents/0-1/disposition", disposition="innocent")
    wait_until(
        lambda: desk.desk.webhook.held_ids or ("0-1", "disposition") in receiver.list_events()
    )


@pytest.mark.parametrize("is_region_lost", [True, False])
def test_an_all_clear_does_not_follow_an_alarm_since_the_peers_last_report(
    webhook_pair, receiver, is_region_lost
):
    first, second = webhook_pair
    if is_region_lost:
        first.link.lost_regions.add(0)
    announce_rise(second, receiver)
    record_all_clear(first, receiver)
    time.sleep(3 * HOLD_CHECK_INTERVAL_S)
    assert "AllClear" not in receiver.list_kept_payloads()[-1]["cap"]
    first.publish(RISE)
    wait_until(
        lambda: len(first.desk.outbox.notifications) == 3 and not first.desk.outbox.pending_keys
    )
    assert "AllClear" not in receiver.list_kept_payloads()[-1]["cap"]
    assert not first.desk.webhook.held_ids


def test_a_peer_that_hangs_does_not_hold_an_own_all_clear(webhook_pair, receiver, monkeypatch):
    first, second = webhook_pair
    monkeypatch.setattr(second.desk.log, "confirm_replication", lambda _: asyncio.sleep(20))
    started_at = time.monotonic()
    record_all_clear(first, receiver)
    assert ("0-1", "disposition") in receiver.list_events()
    assert time.monotonic() - started_at < 20


@pytest.mark.parametrize("does_peer_answer", [True, False])
def test_a_peers_alarm_is_repeated_after_an_all_clear_that_was_in_transit(
    webhook_pair, receiver, monkeypatch, does_peer_answer
):
    """The first desk never receives the rise, so it cannot withdraw its all-clear."""

    def accept_all_clear_after_rise(payload):
        if payload["event"] == "disposition":
            announce_rise(second, receiver)
            second.merge_records(list(first.desk.log.records))
            second.http.get("/api/incidents/0-1/cap")
            wait_until(lambda: not second.desk.outbox.pending_keys)
        return 204

    async def fail_request():
        return False

    first, second = webhook_pair
    if not does_peer_answer:
        monkeypatch.setattr(first.desk.peers[0], "refresh_sequences", fail_request)
    receiver.choose_status = accept_all_clear_after_rise
    record_all_clear(first, receiver)
    wait_until(lambda: not first.desk.outbox.pending_keys)
    assert "AllClear" in receiver.list_kept_payloads()[-1]["cap"]
    second.merge_records(list(first.desk.log.records))
    wait_until(lambda: "AllClear" not in receiver.list_kept_payloads()[-1]["cap"], 20)
    assert receiver.list_kept_payloads()[-1]["incident"]["strength_cps"] == 80.0


def test_an_all_clear_that_no_alarm_overtook_is_not_followed_by_a_repeat(webhook_pair, receiver):
    first, _ = webhook_pair
    record_all_clear(first, receiver)
    wait_until(lambda: not first.desk.outbox.pending_keys)
    assert [record.kind for record in first.desk.log.records] == ["disposition"]


@pytest.mark.parametrize("is_merged", [False, True])
def test_a_peers_all_clear_waits_for_a_region_that_only_the_peer_has_heard(clock, is_merged):
    first, second = VirtualDesk(clock, 0), VirtualDesk(clock, 1)
    first.report("0-1" if is_merged else "1-1", after_s=0)
    for desk in first, second:
        desk.report("1-1", after_s=0, region=1)
        if is_merged:
            desk.report("1-1", after_s=0, region=1, merged_into="0-1")
            desk.drop_all(region=1, after_s=0)
    second.read_replication = lambda regions: ReplicationStatus(is_current=0 not in regions)
    second.update()
    first.respond("1-1", "innocent")
    second.copy_records(first)
    assert "disposition" not in deliver_all({}, second)
    del second.read_replication
    assert deliver_all({}, second) == ["disposition"]


def test_an_all_clear_waits_while_a_peer_is_ahead_in_a_region_that_took_the_source_over(
    webhook_pair, receiver
):
    first, second = webhook_pair
    ending, successor = build_decision(0, 2), build_decision(1, 1, RISE.sources[0])
    second.publish(successor, ending)
    first.publish(ending)
    record_all_clear(first, receiver)
    assert first.desk.webhook.held_ids == {"0-1"}
    first.publish(successor)
    wait_until(lambda: not first.desk.webhook.held_ids and not first.desk.outbox.pending_keys)
    assert "AllClear" not in receiver.list_kept_payloads()[-1]["cap"]


@pytest.mark.parametrize("is_answered", [True, False])
def test_an_all_clear_waits_for_a_neighbors_other_incident_only_if_the_peer_cannot_tell(
    webhook_pair, receiver, monkeypatch, is_answered
):
    def reject_request(*_):
        raise HTTPException(503)

    first, second = webhook_pair
    ending = build_decision(0, 2)
    second.publish(build_decision(1, 1, build_source("1-1", y_m=700.0)), ending)
    first.publish(ending)
    if not is_answered:
        find_entry = incidents_api.require_entry
        monkeypatch.setattr(
            incidents_api,
            "require_entry",
            lambda desk, key: (reject_request if desk is second.desk else find_entry)(desk, key),
        )
    record_all_clear(first, receiver)
    assert first.desk.webhook.held_ids == (set() if is_answered else {"0-1"})


def test_an_all_clear_waits_while_a_peer_has_it_merged_into_a_neighbors_incident(
    webhook_pair, receiver
):
    first, second = webhook_pair
    ending, merged = build_decision(0, 2), build_source("0-1", merged_into="1-1")
    second.publish(build_decision(1, 1, build_source("1-1"), merged), ending)
    first.publish(ending)
    record_all_clear(first, receiver)
    assert first.desk.webhook.held_ids == {"0-1"}


def test_a_desk_without_radio_leaves_a_threat_to_its_peer_while_that_answers(
    desk_pair, monkeypatch
):
    monkeypatch.setattr("gammamesh.desk.incidents.peers.WAIT_S", 0.2)
    lagging, current = desk_pair

    def list_events(desk):
        return [item.event for item in list(desk.desk.outbox.notifications.values())]

    for desk in desk_pair:
        desk.publish(build_decision(0, 1, build_source("0-1")))
        wait_until(lambda desk=desk: list_events(desk))
    lagging.link.lost_regions.add(0)
    current.publish(build_decision(0, 2, build_source("0-1", x_m=300.0)))
    wait_until(lambda: lagging.desk.peers[0].is_ahead([1, 0, 0, 0], [0]))
    current.post_action("/api/incidents/0-1/disposition", disposition="threat")
    wait_until(lambda: lagging.desk.incidents.open_incidents["0-1"].disposition)
    lagging.get_json("/api/incidents/0-1/escalations")  # It announces what is due.
    assert list_events(lagging) == ["opened"]
    current.stop()
    wait_until(lambda: list_events(lagging) == ["opened", "disposition"])
