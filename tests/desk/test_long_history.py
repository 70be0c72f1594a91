"""A long history delays neither a desk's start nor, during a search, its alarms."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from gammamesh.desk.api.search import HistoryFilter
from tests.desk.scripted_desk import build_decision, build_source, wait_until
from tests.desk.test_known_source_order import RECURRING, append_dated_record


def close_incidents(desk, count):
    for index in range(count):
        desk.report(f"closed-{index}", after_s=5000)
        desk.drop_all()
        desk.respond(f"closed-{index}", "innocent")


def test_a_start_builds_only_the_open_and_the_recent_incidents(virtual_desk, clock):
    virtual_desk.report("lost")
    virtual_desk.drop_all()
    close_incidents(virtual_desk, 30)
    virtual_desk.update()
    checkpoint = virtual_desk.supervisor.build_checkpoint()
    projection = virtual_desk.build_restarted(checkpoint=checkpoint).projection
    assert projection.entries.keys() == {"lost", "closed-29"}
    assert projection.find_entry("closed-3") == virtual_desk.projection.entries["closed-3"]


def apply_random_event(desk, generator, known_source, index):
    entries = desk.projection.entries
    subject = generator.choice(sorted(entries)) if entries else None
    match generator.choice(["visit"] * 4 + ["alarm", "return", "response", "response", "edit"]):
        case "visit":
            desk.report(f"visit-{index}", after_s=generator.choice([100, 5000]))
            desk.drop_all()
        case "alarm":
            desk.report(f"alarm-{index}", after_s=5000, y_m=600.0)
            desk.drop_all()
        case "return" if subject:
            desk.report(subject, after_s=5000, strength_cps=400.0)
            desk.drop_all()
        case "response" if subject:
            desk.respond(subject, generator.choice([None, "innocent", "threat", "resolved"]))
        case "edit":
            limits = replace(known_source.limits, max_strength_cps=generator.choice([1.0, 50.0]))
            offset_s = generator.choice([-30_000, 0])
            fields = {"limits": limits, "covers": ()}
            append_dated_record(desk, offset_s, "known_source", known_source.id, **fields)
    desk.update()


@pytest.mark.parametrize("seed", range(40))
def test_an_outdated_checkpoint_hides_no_open_incident(virtual_desk, seed):
    desk, generator = virtual_desk, random.Random(seed)
    known_source = desk.append_record("known_source", limits=replace(RECURRING, expires_at=1e9))
    for index in range(25):
        if index == 20:
            checkpoint = desk.supervisor.build_checkpoint()
        apply_random_event(desk, generator, known_source, index)
    restarted, expected = desk.build_restarted(checkpoint=checkpoint), desk.build_restarted()
    assert restarted.projection.open_incidents == expected.projection.open_incidents
    assert restarted.projection.conflicts == expected.projection.conflicts
    asyncio.run(restarted.supervisor.build_deferred_incidents())
    assert restarted.projection.entries == expected.projection.entries


def test_history_is_refused_until_it_is_whole(create_desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.service.CHECKPOINT_INTERVAL_S", 0.05)
    monkeypatch.setattr("gammamesh.desk.incidents.supervisor.CHECKPOINT_MARGIN_S", 0.0)
    monkeypatch.setattr("gammamesh.desk.api.incidents.HISTORY_TIMEOUT_S", 0.0)
    desk = create_desk().start()
    desk.publish(build_decision(0, 1, build_source("0-1")), build_decision(0, 2))
    desk.publish(build_decision(1, 1, build_source("1-1", x_m=600.0)))
    desk.post_action("/api/incidents/0-1/disposition", disposition="innocent")
    expected = desk.get_json("/api/incidents", all=True)
    monkeypatch.setattr("gammamesh.desk.incidents.supervisor.DEFERRED_BATCH_SIZE", 0)
    store, checkpoints = desk.desk.store, []
    write_checkpoint = store.write_incident_checkpoint

    async def record_checkpoint(checkpoint):
        await write_checkpoint(checkpoint)
        checkpoints.append(checkpoint.open_ids)

    store.write_incident_checkpoint = record_checkpoint
    wait_until(lambda: ["1-1"] in checkpoints)
    desk.restart()

    assert desk.get_json("/api/incidents") == expected[1:]
    for path in "/api/incidents?all=true", "/api/report":
        response = desk.http.get(path)
        assert (response.status_code, "to load 1 closed" in response.text) == (503, True)
    monkeypatch.setattr("gammamesh.desk.api.incidents.HISTORY_TIMEOUT_S", 60.0)
    monkeypatch.setattr("gammamesh.desk.incidents.supervisor.DEFERRED_BATCH_SIZE", 1)
    assert desk.get_json("/api/incidents", all=True) == expected


def test_a_search_lets_other_tasks_run_and_ends_at_its_limit(virtual_desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.api.search.MAX_BLOCKING_S", 0.0)
    close_incidents(virtual_desk, 10)
    incidents = [entry.incident for entry in virtual_desk.projection.entries.values()]
    search, suspension_count = HistoryFilter(["innocent"]).select_items(incidents, 4), 0
    with pytest.raises(StopIteration) as stop:
        while True:
            search.send(None)
            suspension_count += 1
    assert (stop.value.value, suspension_count) == (incidents[:4], 3)
