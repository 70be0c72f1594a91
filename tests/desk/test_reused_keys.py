"""Two programs number their Idempotency-Keys alike, each at its own desk."""

import asyncio
import random
import shutil

import pytest

from tests.desk.scripted_desk import IsolatedPair, build_decision, build_plan, build_source
from tests.desk.test_conflicts import INCIDENT, KNOWN_SOURCES
from tests.desk.test_known_sources import build_limits

pytestmark = pytest.mark.usefixtures("alarm")


@pytest.fixture
def alarm(isolated_pair):
    for desk in isolated_pair.desks:
        desk.publish(build_decision(0, 1, build_source("0-1")))


def post_with_key(desk, path, number=0, **fields):
    headers = {"Idempotency-Key": f"request-{number}"}
    return desk.http.post(path, json={"operator": "A", **fields}, headers=headers)


def read_state(desk):
    incident = desk.get_json(INCIDENT)
    return (
        sorted(desk.get_json("/api/records")["records"], key=lambda item: item["id"]),
        [incident[name] for name in ("attention", "disposition", "void_records")],
        desk.get_json(KNOWN_SOURCES, all=True),
        desk.get_json("/api/conflicts"),
    )


def test_replacing_an_all_clear_does_not_replace_the_threat_with_its_key(isolated_pair):
    first, second = isolated_pair.desks
    path = f"{INCIDENT}/disposition"
    post_with_key(first, path, disposition="threat")
    post_with_key(second, path, disposition="innocent")
    post_with_key(second, path, 1, disposition="false")
    isolated_pair.exchange_records()
    for desk, own, other in (first, "threat", "innocent"), (second, "innocent", "threat"):
        assert desk.get_json(INCIDENT)["disposition"] == "threat"
        assert post_with_key(desk, path, disposition=own).status_code == 202
        assert post_with_key(desk, path, disposition=other).status_code == 409
        assert len(desk.get_json(INCIDENT)["records"]) == 3


@pytest.mark.parametrize("revoked_index", [0, 1])
def test_a_revocation_ends_only_its_own_desks_registration(isolated_pair, revoked_index):
    for index, desk in enumerate(isolated_pair.desks):
        post_with_key(desk, KNOWN_SOURCES, limits=build_limits() | {"name": f"Crane {index}"})
    isolated_pair.desks[revoked_index].post_action(f"{KNOWN_SOURCES}/request-0/revoke")
    isolated_pair.exchange_records()
    for desk in isolated_pair.desks:
        names = [item["limits"]["name"] for item in desk.get_json(KNOWN_SOURCES)]
        assert names == [f"Crane {1 - revoked_index}"]


def test_one_revocation_ends_an_incidents_two_acceptances_with_one_key(isolated_pair):
    for desk, text in zip(isolated_pair.desks, "ab", strict=True):
        post_with_key(desk, f"{INCIDENT}/accept", text=text).raise_for_status()
    isolated_pair.exchange_records()
    (acceptance,) = desk.get_json("/api/acceptances")
    desk.post_action(f"/api/acceptances/{acceptance['id']}/revoke")
    isolated_pair.exchange_records()
    for desk in isolated_pair.desks:
        assert list(desk.get_json(INCIDENT)["void_records"].values()) == ["revoked"] * 2


def test_a_peers_record_that_arrives_during_the_write_is_kept(isolated_pair):
    first, second = isolated_pair.desks
    post_with_key(second, f"{INCIDENT}/notes", text="b")

    async def write_both():
        log = first.desk.log
        append = log.append("note", "0-1", "A", "request-0", text="a")
        return await asyncio.gather(log.merge(second.desk.log.records), append)

    assert asyncio.run_coroutine_threadsafe(write_both(), first._loop).result()[1].text == "a"
    first.restart()
    assert sorted(item["text"] for item in first.get_json(INCIDENT)["records"]) == ["a", "b"]


def post_random_action(desk, generator, number, text):
    limits = build_limits() | {"name": text}
    disposition = generator.choice(["threat", "innocent", "resolved"])
    actions = [
        (f"{INCIDENT}/acknowledge", {}),
        (f"{INCIDENT}/disposition", {"disposition": disposition}),
        (KNOWN_SOURCES, {"limits": limits}),
    ]
    for item in desk.get_json(KNOWN_SOURCES):
        path = f"{KNOWN_SOURCES}/{item['id']}"
        actions += [(path, {"limits": limits}), (f"{path}/revoke", {})]
    path, fields = generator.choice(actions)
    post_with_key(desk, path, number, text=text, **fields).raise_for_status()


@pytest.mark.parametrize("seed", range(4))
def test_desks_agree_and_keep_every_request_once(isolated_pair, seed):
    generator, desks, texts = random.Random(seed), isolated_pair.desks, []
    for number in range(12):
        for desk in desks:
            texts.append(f"Text {len(texts)}")
            post_random_action(desk, generator, number, texts[-1])
        reader, writer = generator.sample(desks, 2)
        if generator.random() < 0.4:
            records = writer.desk.log.records
            reader.merge_records(records[: generator.randint(1, len(records))])
        if generator.random() < 0.15:
            reader.restart()
    isolated_pair.exchange_records()
    expected = read_state(desks[0])
    assert sorted(item["text"] for item in expected[0]) == sorted(texts)
    assert read_state(desks[1]) == expected
    for desk in desks:
        desk.restart()
        assert read_state(desk) == expected


@pytest.mark.parametrize("is_edit", [False, True])
def test_a_third_desks_revocation_or_edit_stays_in_force(isolated_pair, create_desk, is_edit):
    first, second = isolated_pair.desks
    third = create_desk(plan=build_plan(desk_index=2)).start()
    post_with_key(third, "/api/handover")
    post_with_key(first, KNOWN_SOURCES, limits=build_limits(), incident="0-1").raise_for_status()
    isolated_pair.exchange_records()
    path = f"{KNOWN_SOURCES}/request-0"
    if is_edit:
        second.post_action(path, limits=build_limits() | {"max_strength_cps": 1})
    else:
        second.post_action(f"{path}/revoke")
    IsolatedPair([first, second, third]).exchange_records()
    second.restart()
    for desk in first, second, third:
        limits_cps = [item["limits"]["max_strength_cps"] for item in desk.get_json(KNOWN_SOURCES)]
        assert limits_cps == [1] * is_edit
    assert all(desk.get_json(INCIDENT)["needs_attention"] for desk in isolated_pair.desks)


def replace_disk(desk):
    desk.stop()
    shutil.rmtree(desk.directory)
    desk.start().publish(build_decision(0, 1, build_source("0-1")))


@pytest.mark.parametrize("dispositions", [("innocent", "threat"), ("threat", "innocent")])
@pytest.mark.parametrize("is_used_by_peer", [False, True])
def test_a_desk_that_lost_its_disk_keeps_both_requests_with_one_key(
    isolated_pair, dispositions, is_used_by_peer
):
    (first, second), path = isolated_pair.desks, f"{INCIDENT}/disposition"
    if is_used_by_peer:
        post_with_key(second, "/api/handover")
    post_with_key(first, path, disposition=dispositions[0])
    isolated_pair.exchange_records()
    replace_disk(first)
    post_with_key(first, path, disposition=dispositions[1])
    if dispositions[1] == "innocent":
        post_with_key(first, path, 1, disposition="false")
    isolated_pair.exchange_records()
    expected = read_state(first)
    for desk in first, second:
        assert desk.get_json(INCIDENT)["disposition"] == "threat"
        desk.restart()
    for disposition in dispositions:
        assert (
            post_with_key(first, path, disposition=disposition).json()["disposition"] == disposition
        )
    assert post_with_key(first, path, disposition="resolved").status_code == 409
    assert read_state(first) == read_state(second) == expected


def test_a_desk_that_lost_its_disk_undoes_no_revocation_with_a_reused_key(isolated_pair):
    first, second = isolated_pair.desks
    post_with_key(first, KNOWN_SOURCES, limits=build_limits())
    first.post_action(f"{KNOWN_SOURCES}/request-0/revoke")
    isolated_pair.exchange_records()
    replace_disk(first)
    post_with_key(first, f"{INCIDENT}/notes", text="a")
    isolated_pair.exchange_records()
    for desk in first, second:
        assert desk.get_json(KNOWN_SOURCES) == []
        assert [item["text"] for item in desk.get_json(INCIDENT)["records"]] == ["a"]


def test_a_desk_that_lost_its_disk_stores_a_repeated_request_once(isolated_pair):
    first, second = isolated_pair.desks
    for _ in range(2):
        replace_disk(first)
        post_with_key(first, f"{INCIDENT}/notes", text="a")
        isolated_pair.exchange_records()
    assert read_state(first) == read_state(second)
    assert [item["id"] for item in second.get_json(INCIDENT)["records"]] == ["request-0"]


@pytest.mark.parametrize("resolver_index", [0, 1])
def test_a_desk_that_lost_its_disk_undoes_no_resolution_with_a_reused_key(
    isolated_pair, resolver_index
):
    (first, second), path = isolated_pair.desks, f"{INCIDENT}/disposition"
    post_with_key(first, path, disposition="threat")
    isolated_pair.exchange_records()
    isolated_pair.desks[resolver_index].post_action(path, disposition="resolved")
    isolated_pair.exchange_records()
    replace_disk(first)
    post_with_key(first, f"{INCIDENT}/notes", text="a")
    isolated_pair.exchange_records()
    for _ in range(2):
        assert read_state(first) == read_state(second)
        assert second.get_json(INCIDENT)["disposition"] == "resolved"
        second.restart()


def test_a_resolution_does_not_replace_a_later_threat_with_the_same_key(isolated_pair):
    (first, second), path = isolated_pair.desks, f"{INCIDENT}/disposition"
    post_with_key(first, path, disposition="threat")
    first.post_action(path, disposition="resolved")
    isolated_pair.exchange_records()
    replace_disk(first)
    post_with_key(first, path, disposition="threat", text="Another one")
    isolated_pair.exchange_records()
    assert [desk.get_json(INCIDENT)["disposition"] for desk in (first, second)] == ["threat"] * 2
