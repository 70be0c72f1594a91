"""Notices of a desk that lacks decisions or records, or whose receiver hangs."""

import asyncio

import pytest

from gammamesh.desk.incidents.supervisor import Synchronization
from gammamesh.desk.outputs.webhook import WebhookSender
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from tests.desk.scripted_desk import build_decision, build_source, wait_until
from tests.desk.test_notices import deliver_all
from tests.desk.virtual_desk import VirtualDesk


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
        desk.supervisor._synchronization = Synchronization(is_region_current=lambda _: False)
    second.respond("a", "innocent")
    first.copy_records(second)
    assert deliver_all({}, first) == ["opened"]
    assert deliver_all({}, second) == ["opened", "disposition"]
    first.supervisor._synchronization = Synchronization()
    assert deliver_all({}, first) == ["disposition"]


def test_own_all_clear_that_returns_from_the_peer_after_a_restore_waits(desks, clock):
    restored_from = desks[0].build_restarted()
    desks[0].respond("a", "innocent")
    clock.time_s += 30
    restored = restored_from.build_restarted()
    restored.supervisor._synchronization = Synchronization(is_region_current=lambda _: False)
    restored.copy_records(desks[0])
    assert deliver_all({}, restored) == ["opened"]


def test_escalation_waits_for_the_peers_records(desks, clock):
    desks[0].supervisor._synchronization = Synchronization(are_peers_checked=lambda: False)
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
