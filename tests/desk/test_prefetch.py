"""A desk fetches a new incident's evidence by itself, within a budget for each region."""

import asyncio

from msgspec.structs import replace

from gammamesh.desk.documents import prefetch
from gammamesh.desk.documents.prefetch import EvidencePrefetcher
from gammamesh.model.status import ReplicaState
from tests.desk.scripted_desk import build_decision, build_source, wait_until
from tests.desk.test_package import build_alarm, fetch_package, serve_readings


def take_due_keys(desk, prefetcher):
    alarms = asyncio.run_coroutine_threadsafe(prefetcher.take_due_alarms(), desk._loop).result()
    return [(decision.region, decision.sequence) for decision, _ in alarms]


def test_a_package_is_complete_although_its_region_failed_after_the_alarm(desk, monkeypatch):
    monkeypatch.setattr(prefetch, "TURN_S", 0.01)
    requested_keys = serve_readings(desk)
    task = asyncio.run_coroutine_threadsafe(EvidencePrefetcher(desk.desk).run(), desk._loop)
    desk.publish(build_alarm(1, 3700))
    wait_until(lambda: min((time_s for _, time_s in requested_keys), default=3700) < 3700)
    task.cancel()
    desk.link.lost_regions.add(0)
    assert "INCOMPLETE.txt" not in fetch_package(desk).namelist()


def test_each_region_first_gives_its_strongest_incident_and_then_waits(desk):
    prefetcher, weak = EvidencePrefetcher(desk.desk), build_source("0-1", first_s=2000)
    strong = build_source("0-2", x_m=300.0, strength_cps=90.0)
    desk.publish(build_decision(0, 1, weak), build_decision(0, 2, weak, strong))
    desk.publish(build_decision(1, 1, build_source("1-1", y_m=600.0)))
    assert take_due_keys(desk, prefetcher) == [(0, 2), (1, 1)]
    assert take_due_keys(desk, prefetcher) == []


def test_nothing_is_fetched_while_a_node_is_down(desk):
    prefetcher, health = EvidencePrefetcher(desk.desk), desk.link.health[0]
    states = ReplicaState.LEADER, ReplicaState.FOLLOWER, ReplicaState.DOWN
    desk.link.health[0] = replace(health, replica_states=states)
    desk.publish(build_decision(0, 1, build_source("0-1")))
    assert take_due_keys(desk, prefetcher) == []
    desk.link.health[0] = health
    assert take_due_keys(desk, prefetcher) == [(0, 1)]
