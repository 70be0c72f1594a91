"""A desk that returns does not act on what it held before, while newer facts are on their way."""

import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from msgspec.structs import replace

from gammamesh.desk.incidents.peers import PeerFollower
from gammamesh.desk.incidents.replication import ReplicationStatus
from gammamesh.model.decision import Reason
from tests.desk.scripted_desk import build_decision, build_source
from tests.desk.test_known_sources import CLINIC
from tests.desk.test_logins import create_login
from tests.desk.test_notifications import deliver_all
from tests.desk.virtual_desk import CONFIG, VirtualDesk

AWAITING_FETCH = ReplicationStatus(is_awaiting_first_fetch=True)


@pytest.mark.parametrize("is_resolved", [False, True])
def test_a_threat_that_was_resolved_under_a_merged_id_revokes_no_registration(clock, is_resolved):
    first, second = VirtualDesk(clock, 0), VirtualDesk(clock, 1)
    for desk in first, second:
        desk.report("b", after_s=0, region=1)
        desk.report("a", after_s=0)
    first.report("b", region=1, merged_into="a")
    seen = first.projection.find_entry("a").revision
    first.respond("b", "threat")
    if is_resolved:
        seen = first.projection.find_entry("a").revision
        first.respond("a", "resolved")
    first.append_record("known_source", limits=replace(CLINIC, expires_at=1e9), seen=seen)
    second.copy_records(first)
    second.update()
    second.report("b", after_s=0, region=1, merged_into="a")
    second.update()
    assert len(second.log.by_kind["revocation"]) == (0 if is_resolved else 1)


@pytest.mark.parametrize("outcome", ["left", "present", "timeout", "response"])
def test_a_visit_from_before_the_start_pages_only_if_the_fetch_does_not_end_it(clock, outcome):
    desk, receiver = VirtualDesk(clock), {}
    limits = replace(CLINIC, is_recurring=True, expires_at=clock.time_s + 100)
    desk.append_record("known_source", limits=limits)
    desk.report()
    assert deliver_all(receiver, desk) == ["opened"]
    ending = build_decision(0, 2, time_s=clock.time_s + 20)
    clock.time_s += 200
    desk = desk.build_restarted()
    desk.replication = AWAITING_FETCH
    assert deliver_all(receiver, desk) == ["opened"]
    if outcome == "left":
        desk.receive(ending)
        clock.time_s += 10
    if outcome == "timeout":
        clock.time_s += CONFIG.escalation_s
    elif outcome == "response":
        desk.respond("a", "threat")
    else:
        desk.replication = ReplicationStatus()
    assert len(deliver_all(receiver, desk)) > 1
    is_paged = any(item["text"].startswith(("Alarm", "Threat")) for item in receiver.values())
    assert is_paged == (outcome != "left")


def test_an_alarm_without_a_notification_does_not_wait_for_the_fetch(virtual_desk, clock):
    virtual_desk.replication = AWAITING_FETCH
    virtual_desk.report(last_s=clock.time_s - 10)
    assert deliver_all({}, virtual_desk) == ["opened"]


def test_a_login_that_was_revoked_meanwhile_is_refused_from_the_start(desk_pair, monkeypatch):
    first, second = desk_pair
    login_id, revoked_headers = create_login(first, "Operator 7", "operator")
    second.stop()
    first.post_action(f"/api/logins/{login_id}/revoke")
    _, new_headers = create_login(first, "Operator 8", "operator")
    fetch_page = PeerFollower._fetch_page

    async def fetch_page_slowly(*arguments, **options):
        await asyncio.sleep(1.0)
        return await fetch_page(*arguments, **options)

    monkeypatch.setattr(PeerFollower, "_fetch_page", fetch_page_slowly)
    second.start()
    assert second.http.post("/api/handover", json={}, headers=revoked_headers).status_code == 401
    assert second.http.get("/api/session", headers=new_headers).status_code == 200


def test_a_login_works_at_a_desk_that_starts_without_its_peer(desk_pair):
    first, second = desk_pair
    _, headers = create_login(first, "Operator 7", "operator")
    first.stop()
    second.restart()
    assert second.http.get("/api/session", headers=headers).status_code == 200


@pytest.fixture
def empty_desk(desk, monkeypatch):
    """It has published an alarm and lost its whole directory, and is fetching region 0."""
    desk.publish(build_decision(0, 1, build_source("0-1")))
    desk.stop()
    shutil.rmtree(desk.directory)
    get_status = type(desk.link).get_status

    def get_fetching_status(link, region, now):
        status = get_status(link, region, now)
        is_fetching = region == 0 and not status.sequence
        return replace(status, reason=Reason.CATCHING_UP) if is_fetching else status

    monkeypatch.setattr(type(desk.link), "get_status", get_fetching_status)
    return desk.start()


def test_a_desk_on_a_new_disk_denies_no_incident_during_its_first_fetch(empty_desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 0.0)
    paths = "/api/incidents", "/api/incidents/0-1", "/api/incidents/0-9"
    assert [empty_desk.http.get(path).status_code for path in paths] == [503] * 3
    empty_desk.publish(build_decision(0, 1, build_source("0-1")))
    assert [empty_desk.http.get(path).status_code for path in paths] == [200, 200, 404]


def test_a_list_at_the_start_waits_for_every_region(empty_desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 600.0)
    empty_desk.publish(build_decision(1, 1, build_source("1-1")))
    with ThreadPoolExecutor() as executor:
        answer = executor.submit(empty_desk.get_json, "/api/incidents")
        wait([answer], timeout=0.5)
        empty_desk.publish(build_decision(0, 1, build_source("0-1")))
        assert sorted(item["incident"] for item in answer.result()) == ["0-1", "1-1"]
