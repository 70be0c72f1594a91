"""A change costs a desk work in proportion to itself, not to the site. The tests count calls."""

import asyncio
import contextlib
import socket
from unittest import mock

from msgspec.structs import replace

from gammamesh.desk import conditions, service
from gammamesh.desk.api import overview
from gammamesh.desk.api.turn_queue import TurnQueue
from gammamesh.desk.change_signal import ChangeSignal
from gammamesh.desk.incidents import source_count
from gammamesh.desk.mirror import events, statuses
from gammamesh.desk.notifications import tak
from gammamesh.desk.store.database import open_store
from gammamesh.desk.types.cursor import create_cursor
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from tests.desk.scripted_desk import build_decision, build_source, wait_until
from tests.desk.test_known_sources import CLINIC
from tests.desk.virtual_desk import build_estimate, run_coroutine


def spy_on(owner, name):
    return mock.patch.object(owner, name, wraps=getattr(owner, name))


def test_concurrent_writers_share_a_commit(tmp_path):
    async def write_all():
        await asyncio.gather(*(store.write_attention_times({str(n): 1.0}) for n in range(50)))

    with contextlib.closing(open_store(tmp_path, "test", 1)) as store:
        with spy_on(store, "_try_commit") as commit:
            asyncio.run(write_all())
        assert commit.call_count == 1
    with contextlib.closing(open_store(tmp_path, "test", 1)) as store:
        assert len(store.initial.attention_times) == 50


def test_a_new_alarm_is_announced_before_escalations_and_shares_their_commit(virtual_desk, clock):
    desk = virtual_desk
    desk.publish(0, *(build_estimate(key, clock.time_s, x_m=ord(key) * 3.0) for key in "abc"))
    desk.update()
    desk.report("z", after_s=100, region=1, y_m=600.0)
    with spy_on(desk.store, "append_notifications") as append:
        desk.update()
    later = list(desk.outbox.notifications.values())[3:]
    assert ([item.incident for item in later], append.call_count) == (list("zabc"), 1)


def test_a_wave_of_escalations_is_spread_over_updates(virtual_desk, clock):
    desk, counts = virtual_desk, []
    desk.publish(0, *(build_estimate(f"0-1.{n}", clock.time_s, x_m=20.0 * n) for n in range(20)))
    desk.update()
    clock.time_s += 60
    for _ in range(3):
        desk.update()
        counts.append(sum(item.escalated for item in desk.projection.open_incidents.values()))
    assert counts == [8, 16, 20]


def test_a_stream_encodes_many_pages_of_a_backlog_in_one_turn(desk, monkeypatch):
    async def count_decisions():
        count, stream = 0, events.stream_events(desk.desk.mirror, create_cursor(4), None)
        while count < 16:
            count += (await anext(stream)).count(b"event: decision")
        return count

    monkeypatch.setattr(events, "MAX_TURN_S", 1e6)
    desk.publish(*(build_decision(region, n) for region in range(4) for n in range(1, 5)))
    desk.stop()
    assert run_coroutine(count_decisions()) == 16


def test_only_a_decision_in_its_area_rebuilds_an_explained_incident(virtual_desk, clock):
    desk = virtual_desk
    desk.append_record("known_source", limits=CLINIC)
    desk.report("a")
    explained = desk["a"]
    desk.report("b", region=1, y_m=600.0)
    assert desk["a"] is explained
    with spy_on(source_count, "split_sources") as split:
        desk.report("a")
    assert split.call_count == 1
    desk.report("b", region=1, y_m=150.0)
    assert "2 sources" in desk["a"].violation


def test_a_registration_ends_without_any_decision(virtual_desk, clock):
    desk = virtual_desk
    desk.append_record("known_source", limits=replace(CLINIC, expires_at=clock.time_s + 100))
    desk.report("a")
    clock.time_s += 94
    assert desk["a"].attention == "explained"
    clock.time_s += 1
    assert "has ended" in desk["a"].violation


def test_an_incidents_signal_ignores_the_others_and_follows_a_merge(virtual_desk):
    desk = virtual_desk
    desk.report("a")
    desk.report("b", region=1, y_m=600.0)
    signal = desk.supervisor.get_incident_signal("b")
    desk.report("a")
    assert signal.revision == 0
    desk.report("b", region=1, merged_into="a")
    revision = signal.revision
    desk.report("a")
    assert signal.revision > revision > 0


def test_an_overview_describes_only_what_has_changed(desk):
    desk.publish(build_decision(0, 1, build_source("0-1")))
    desk.get_json("/api/overview")
    with (
        spy_on(conditions, "_describe_incident") as describe,
        spy_on(overview, "build_region_health") as build_health,
    ):
        desk.link.lost_regions.add(2)
        desk.publish(build_decision(1, 1, build_source("1-1", y_m=600.0)))
        wait_until(lambda: desk.get_json("/api/overview")["health"]["unreported_regions"] == [2])
    assert [call.args[0].incident for call in describe.call_args_list] == ["1-1"]
    assert [call.args[1] for call in build_health.call_args_list] == [2]


def test_status_records_are_rebuilt_in_rotation_and_age_meanwhile(desk, monkeypatch):
    def read_ages(now):
        with mock.patch.object(cache, "_clock", wraps=desk.clock) as clock:
            clock.get_now.return_value = start + now
            return [item.confirmed_age_s for item in asyncio.run(cache.read_snapshot()).statuses]

    monkeypatch.setattr(statuses, "MIN_REFRESH_COUNT", 1)
    monkeypatch.setattr(statuses, "MAX_RECORD_LIFETIME_S", 1.0)
    desk.stop()
    cache, start = desk.desk.statuses, round(desk.clock.get_now()) + 5
    assert read_ages(0) == [1, 1, 1, 1]
    assert sorted(read_ages(0.25)) == [1, 1.25, 1.25, 1.25]
    assert sorted(read_ages(0.5)) == [1, 1.25, 1.5, 1.5]
    assert read_ages(2) == [1, 1, 1, 1]


def test_a_decision_builds_only_its_own_tak_marker(create_desk, monkeypatch):
    monkeypatch.setattr(tak, "CHECK_INTERVAL_S", 1e6)
    monkeypatch.setattr(tak, "RENEWAL_INTERVAL_S", 1e6)
    with socket.create_server(("127.0.0.1", 0)) as server, spy_on(service, "build_marker") as build:
        url = f"tcp://127.0.0.1:{server.getsockname()[1]}"
        desk = create_desk(config=Config(desk=DeskConfig(tak_url=url, escalation_s=1e6))).start()
        for region in range(3):
            desk.publish(build_decision(region, 1, build_source(f"{region}-1", y_m=200.0 * region)))
            wait_until(lambda count=region: build.call_count > count)
    assert [call.args[0].incident for call in build.call_args_list] == ["0-1", "1-1", "2-1"]


def test_news_overtakes_the_heartbeats_that_wait_for_a_turn():
    async def wait_for_turn(index):
        await queue.wait_for_turn(signals[index], lambda: index in updated)
        order.append(index)

    async def update_last():
        updated.add(9)
        signals[9].notify()

    async def run_all():
        await asyncio.gather(*map(wait_for_turn, range(10)), update_last())

    queue, signals, updated, order = TurnQueue(60), [ChangeSignal() for _ in range(10)], set(), []
    asyncio.run(run_all())
    assert order.index(9) <= 1 and order[-8:] == [*range(1, 9)]
