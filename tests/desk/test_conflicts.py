"""Two operators act on one subject, each before her desk has the other's record."""

import csv
import io

import pytest

from gammamesh.model.decision import Acceptance
from tests.desk.scripted_desk import build_decision, build_source, wait_until
from tests.desk.test_known_sources import build_limits

INCIDENT = "/api/incidents/0-1"
KNOWN_SOURCES = "/api/known-sources"


@pytest.fixture
def desks(isolated_pair):
    for desk in isolated_pair.desks:
        desk.publish(build_decision(0, 1, build_source("0-1")))
    return isolated_pair.desks


def list_conflicts(desk):
    return [
        (item["overruled"]["operator"], item["standing"]["operator"])
        for item in desk.get_json("/api/conflicts")
    ]


def test_overruled_disposition_is_kept_marked_and_reported_until_its_author_sees_it(
    desks, isolated_pair
):
    first, second = desks
    second.post_action(f"{INCIDENT}/disposition", "Operator 2", disposition="threat")
    lost = first.post_action(f"{INCIDENT}/disposition", disposition="innocent", text="Harmless")
    isolated_pair.exchange_records()
    for desk in desks:
        incident = desk.get_json(INCIDENT)
        assert (incident["disposition"], incident["disposition_by"]) == ("threat", "Operator 2")
        assert incident["void_records"] == {lost["id"]: "overruled"}
        assert list_conflicts(desk) == [("Operator 1", "Operator 2")]
        assert desk.get_json("/api/handover")["conflicts"] == desk.get_json("/api/conflicts")
        assert "Harmless" not in desk.http.get(f"{INCIDENT}/cap").text
        (row,) = csv.DictReader(io.StringIO(desk.http.get("/api/incidents.csv").text))
        assert row["notes"] == "Operator 1 (overruled): Harmless"
    path = f"/api/conflicts/{first.get_json('/api/conflicts')[0]['id']}/acknowledge"
    first.post_action(path, "Operator 2")
    first.restart()
    assert first.get_json("/api/conflicts")[0]["acknowledged_by"] == ["Operator 2"]
    assert first.post_action(path) == first.post_action(path)
    isolated_pair.exchange_records()
    assert [list_conflicts(desk) for desk in desks] == [[], []]


def test_answer_names_the_record_that_has_already_overruled_it(desks, isolated_pair):
    first, second = desks
    second.post_action(f"{INCIDENT}/disposition", "Operator 2", disposition="threat")
    body, headers = {"operator": "A", "disposition": "false"}, {"Idempotency-Key": "12345678"}
    first.http.post(f"{INCIDENT}/disposition", json=body, headers=headers)
    isolated_pair.exchange_records()
    answer = first.http.post(f"{INCIDENT}/disposition", json=body, headers=headers).json()
    assert answer["conflict"]["standing"]["disposition"] == "threat"


def test_equal_or_successive_dispositions_are_no_conflict(desks, isolated_pair):
    for index, desk in enumerate(desks):
        desk.post_action(f"{INCIDENT}/disposition", f"Operator {index}", disposition="threat")
    isolated_pair.exchange_records()
    assert desks[0].get_json(INCIDENT)["void_records"] == {}
    desks[0].post_action(f"{INCIDENT}/disposition", disposition="resolved")
    assert desks[0].get_json(INCIDENT)["void_records"] == {}
    desks[0].post_action(f"{INCIDENT}/disposition", disposition="innocent")
    assert list(desks[0].get_json(INCIDENT)["void_records"].values()) == ["replaced"]
    assert list_conflicts(desks[0]) == []


def test_threat_revokes_a_concurrent_acceptance(desks, isolated_pair):
    first, second = desks
    first.post_action(f"{INCIDENT}/accept", text="Granite")
    second.post_action(f"{INCIDENT}/disposition", "Operator 2", disposition="threat")
    isolated_pair.exchange_records()
    for desk in desks:
        wait_until(lambda desk=desk: any(a.is_revoked for _, a in desk.link.acceptance_requests))
        assert list_conflicts(desk) == [("Operator 1", "Operator 2")]


@pytest.mark.parametrize("rival", ["edit", "revocation"])
@pytest.mark.parametrize("is_rival_first", [False, True])
def test_edit_that_loses_is_kept_and_reported(desks, isolated_pair, rival, is_rival_first):
    first, second = desks
    limits = build_limits()
    path = f"{KNOWN_SOURCES}/" + first.post_action(KNOWN_SOURCES, "Owner", limits=limits)["id"]
    isolated_pair.exchange_records()
    actions = [
        lambda: first.post_action(path, "A", limits=limits | {"radius_m": 60}),
        lambda: (
            second.post_action(path, "B", limits=limits | {"max_strength_cps": 20})
            if rival == "edit"
            else second.post_action(f"{path}/revoke", "B")
        ),
    ]
    for action in actions[:: -1 if is_rival_first else 1]:
        action()
    isolated_pair.exchange_records()
    loser, winner = "BA" if rival == "edit" and is_rival_first else "AB"
    for desk in desks:
        (known,) = desk.get_json(KNOWN_SOURCES, all=True)
        assert (known["registered_by"], len(known["records"])) == ("Owner", 3)
        assert known["revoked_by" if rival == "revocation" else "operator"] == winner
        assert list_conflicts(desk) == [(loser, winner)]


def test_revocation_after_an_edit_is_no_conflict_and_keeps_each_reason(desk):
    path = f"{KNOWN_SOURCES}/" + desk.post_action(KNOWN_SOURCES, limits=build_limits())["id"]
    desk.post_action(path, limits=build_limits(radius_m=60))
    desk.post_action(f"{path}/revoke", "A", text="Job done")
    record = desk.post_action(f"{path}/revoke", "B", text="Permit withdrawn")
    assert (record["operator"], record["text"]) == ("B", "Permit withdrawn")
    assert (list_conflicts(desk), desk.get_json(KNOWN_SOURCES, all=True)[0]["revoked_by"]) == (
        [],
        "A",
    )


def test_no_operator_signs_as_the_desk(desk):
    assert desk.http.post("/api/handover", json={"operator": "System"}).status_code == 422


@pytest.mark.parametrize(
    ("action", "fields"),
    [("disposition", {"disposition": "innocent"}), ("accept", {"text": "Granite"})],
)
def test_a_conflict_outlasts_the_resolution_of_its_threat(desks, isolated_pair, action, fields):
    first, second = desks
    first.post_action(f"{INCIDENT}/{action}", "A", **fields)
    second.post_action(f"{INCIDENT}/disposition", "B", disposition="threat")
    isolated_pair.exchange_records()
    wait_until(lambda: list_conflicts(second))
    second.post_action(f"{INCIDENT}/disposition", "B", disposition="resolved")
    assert list_conflicts(second) == [("A", "B")]
    (conflict,) = second.get_json("/api/conflicts")
    assert "has since been replaced" in conflict["detail"]
    second.post_action(f"/api/conflicts/{conflict['id']}/acknowledge", "A")
    assert list_conflicts(second) == []


def test_a_conflict_outlasts_the_winners_next_edit_but_not_its_authors(desks, isolated_pair):
    limits = build_limits()
    path = f"{KNOWN_SOURCES}/{desks[0].post_action(KNOWN_SOURCES, limits=limits)['id']}"
    isolated_pair.exchange_records()
    desks[0].post_action(path, "A", limits=limits | {"radius_m": 31})
    desks[1].post_action(path, "B", limits=limits | {"radius_m": 32})
    isolated_pair.exchange_records()
    desks[1].post_action(path, "B", limits=limits | {"radius_m": 33})
    assert list_conflicts(desks[1]) == [("A", "B")]
    desks[1].post_action(path, "A", limits=limits | {"radius_m": 34})
    assert list_conflicts(desks[1]) == []


def test_a_request_that_two_desks_complete_differently_becomes_one_record(desks, isolated_pair):
    desks[0].post_action(f"{INCIDENT}/disposition", disposition="threat")
    body, headers = {"operator": "A", "disposition": "resolved"}, {"Idempotency-Key": "request-1"}
    for desk in desks:
        desk.http.post(f"{INCIDENT}/disposition", json=body, headers=headers)
    isolated_pair.exchange_records()
    assert [desk.get_json(INCIDENT)["disposition"] for desk in desks] == ["resolved"] * 2


@pytest.mark.parametrize("is_resolved", [True, False])
def test_an_acceptance_without_its_record_is_not_revoked_for_an_old_threat(
    virtual_desk, is_resolved
):
    desk = virtual_desk
    desk.report()
    desk.respond("a", "threat")
    peer = desk.build_restarted()
    peer.respond("a", "resolved")
    desk.drop_all(acceptance=Acceptance(key=7, x_m=100, y_m=120, radius_m=15, time_s=0))
    assert (desk["a"].needs_attention, desk.log.by_kind["revocation"]) == (True, [])
    if is_resolved:
        desk.copy_records(peer)
    else:
        desk.respond()
    desk.update()
    assert len(desk.log.by_kind["revocation"]) == (0 if is_resolved else 1)


def test_one_key_for_different_requests_leaves_both_desks_with_both_records(desks, isolated_pair):
    for desk, text in zip(desks, "ab", strict=True):
        body, headers = {"operator": "A", "text": text}, {"Idempotency-Key": "request-1"}
        desk.http.post(f"{INCIDENT}/notes", json=body, headers=headers)
    isolated_pair.exchange_records()
    for desk in desks:
        assert sorted(item["text"] for item in desk.get_json(INCIDENT)["records"]) == ["a", "b"]
