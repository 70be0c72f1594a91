"""A known source quiets only what lies between its records, and yields to a stricter record."""

import random
from unittest import mock

import pytest
from msgspec.structs import replace

from gammamesh.desk.types.schedule import Schedule
from tests.desk.scripted_desk import build_decision, build_source, wait_until
from tests.desk.test_conflicts import list_conflicts
from tests.desk.test_known_sources import CLINIC, INCIDENT, PATH, build_limits, post_limits
from tests.desk.virtual_desk import run_coroutine

RECURRING = replace(CLINIC, is_recurring=True)


def append_dated_record(desk, offset_s, kind, subject="", **fields):
    """Store a record as a desk does whose clock is `offset_s` ahead."""
    record = desk.log.build_record(
        kind, subject, "Operator 1", None, sequences=dict(desk.sequences), **fields
    )
    record = replace(record, created_at=record.created_at + offset_s)
    run_coroutine(desk.log.merge([record]))
    return record


@pytest.mark.parametrize("offset_s", [-600, 0, 600])
def test_a_revocation_separates_visits_whatever_its_clock(virtual_desk, offset_s):
    desk = virtual_desk
    known = desk.append_record("known_source", limits=RECURRING)
    desk.report("before", after_s=100)
    desk.drop_all()
    append_dated_record(desk, offset_s, "revocation", known.id)
    desk.report("after", after_s=100)
    assert desk["after"].needs_attention
    desk.drop_all()
    for item in (desk, desk.build_restarted()):
        assert (item["before"].state, item["after"].needs_attention) == ("closed", True)


def test_an_incident_does_not_change_with_time_before_the_date_of_a_revocation(virtual_desk, clock):
    """Each change wakes the supervisor, which would then never yield to a request."""
    known = virtual_desk.append_record("known_source", limits=RECURRING)
    virtual_desk.report()
    append_dated_record(virtual_desk, 600, "revocation", known.id)
    virtual_desk.update()
    revision = virtual_desk.supervisor.changed.revision
    clock.time_s += 1
    virtual_desk.update()
    assert virtual_desk.supervisor.changed.revision == revision


def test_a_registration_from_a_slow_clock_quiets_no_open_alarm(virtual_desk):
    virtual_desk.report()
    append_dated_record(virtual_desk, -600, "known_source", limits=CLINIC, covers=())
    assert virtual_desk["a"].needs_attention


@pytest.mark.parametrize("last_s", [10_030, 10_900])
@pytest.mark.parametrize("has_schedule", [False, True])
def test_a_late_alarm_of_an_earlier_visit_sounds(virtual_desk, clock, has_schedule, last_s):
    """The hours start at Unix time 10,800."""
    schedule = Schedule(weekdays=tuple(range(7)), start="03:00", end="04:00", time_zone="UTC")
    limits = replace(RECURRING, schedule=schedule if has_schedule else None)
    clock.time_s = 9000 if has_schedule else 10_800
    virtual_desk.append_record("known_source", limits=limits, covers=())
    clock.time_s = 10_900
    virtual_desk.report(first_s=10_000, last_s=last_s)
    assert virtual_desk["a"].needs_attention


def test_renaming_keeps_the_acknowledgement_of_an_exceeded_limit(virtual_desk):
    known = virtual_desk.append_record("known_source", limits=CLINIC)
    virtual_desk.report(strength_cps=40.0)
    virtual_desk.respond()
    limits = replace(CLINIC, name="Renamed")
    virtual_desk.append_record("known_source", known.id, limits=limits, supersedes=(known.id,))
    assert virtual_desk["a"].attention == "acknowledged"


@pytest.mark.parametrize("rival", ["threat", "registration"])
def test_a_registration_yields_to_the_record_that_sounds(isolated_pair, rival):
    first, second = desks = isolated_pair.desks
    for desk in desks:
        desk.publish(build_decision(0, 1, build_source("0-1")))
    first.post_action(PATH, "A", limits=build_limits(max_strength_cps=500), incident="0-1")
    if rival == "threat":
        second.post_action(f"{INCIDENT}/disposition", "B", disposition="threat")
    else:
        second.post_action(PATH, "B", limits=build_limits(max_strength_cps=35), incident="0-1")
    isolated_pair.exchange_records()
    for desk in desks:
        wait_until(lambda desk=desk: list_conflicts(desk) == [("A", "B")])
        assert "A" not in [known["operator"] for known in desk.get_json(PATH)]
        desk.publish(build_decision(0, 2, build_source("0-1", strength_cps=72.0)))
        assert desk.get_json(INCIDENT)["needs_attention"]


def test_a_registration_that_saw_the_other_is_no_conflict(desk):
    desk.publish(build_decision(0, 1, build_source("0-1")))
    for limit_cps in (35, 500):
        desk.post_action(PATH, limits=build_limits(max_strength_cps=limit_cps), incident="0-1")
    desk.restart()
    assert (len(desk.get_json(PATH)), list_conflicts(desk)) == (2, [])


def test_a_wider_registration_does_not_take_over_without_being_asked(desk):
    desk.publish(build_decision(0, 1, build_source("0-1")))
    known_id = post_limits(desk, build_limits(), incident="0-1").json()["id"]
    wider = build_limits(name="Wider", radius_m=200)
    assert len(desk.http.post(f"{PATH}/preview", json={"limits": wider}).json()) == 1
    post_limits(desk, wider).raise_for_status()
    desk.post_action(f"{PATH}/{known_id}/revoke")
    assert desk.get_json(INCIDENT)["needs_attention"]


def test_a_repeated_key_does_not_revive_a_revoked_registration(desk):
    request = {"json": {"operator": "A", "limits": build_limits()}}
    known_id = desk.http.post(PATH, **request).json()["id"]
    request["headers"] = {"Idempotency-Key": "registration-0001"}
    assert desk.http.post(PATH, **request).json()["id"] == known_id
    desk.post_action(f"{PATH}/{known_id}/revoke")
    desk.restart()
    assert desk.http.post(PATH, **request).json()["id"] == known_id
    assert desk.get_json(PATH) == []


def test_a_reserved_key_refuses_another_request(desk):
    ids = [desk.post_action(PATH, limits=build_limits(name=name))["id"] for name in "AB"]
    desk.post_action(f"{PATH}/{ids[0]}/revoke")
    request = {"json": {"operator": "A"}, "headers": {"Idempotency-Key": "revocation-0001"}}
    codes = [desk.http.post(f"{PATH}/{key}/revoke", **request).status_code for key in ids]
    assert codes == [202, 409]


def test_a_reserved_key_does_not_hide_the_other_desks_record(isolated_pair):
    body = {"operator": "A", "limits": build_limits()}
    isolated_pair.desks[1].http.post(PATH, json=body)
    for desk in isolated_pair.desks:
        desk.http.post(PATH, json=body, headers={"Idempotency-Key": "registration-0001"})
    isolated_pair.exchange_records()
    assert [len(desk.get_json(PATH)) for desk in isolated_pair.desks] == [2, 2]


def test_a_threat_rebuilds_no_visit_that_ended_before_it(virtual_desk):
    desk = virtual_desk
    desk.append_record("known_source", limits=replace(RECURRING, expires_at=1e9))
    for index in range(20):
        desk.report(f"visit-{index}", after_s=200)
        desk.drop_all()
    desk.report("threat", after_s=10_000, y_m=600.0)
    with mock.patch.object(
        desk.projection, "_build_entry", wraps=desk.projection._build_entry
    ) as spy:
        desk.respond("threat", "threat")
        desk.respond("threat", "resolved")
    assert {call.args[0][0] for call in spy.call_args_list} == {"threat"}


@pytest.mark.parametrize("seed", range(20))
def test_late_and_misdated_records_leave_the_visits_as_a_restart_finds_them(virtual_desk, seed):
    desk, generator = virtual_desk, random.Random(seed)
    known = desk.append_record("known_source", limits=replace(RECURRING, expires_at=1e9))
    delayed, threats = [], []
    for index in range(12):
        desk.report(f"visit-{index}", after_s=generator.choice([100, 5000]))
        desk.drop_all()
        kind, subject, fields = "disposition", f"visit-{index}", {"disposition": "threat"}
        if (choice := generator.random()) < 0.1:
            overruled_by = threats[-1].id if threats else None
            kind, subject, fields = "revocation", known.id, {"overruled_by": overruled_by}
        elif choice < 0.3:
            limits = replace(known.limits, max_strength_cps=generator.choice([1.0, 50.0]))
            kind, subject, fields = "known_source", known.id, {"limits": limits, "covers": ()}
        elif choice < 0.6 and threats:
            subject = threats[-1].subject
            fields = {"disposition": "resolved", "supersedes": (threats[-1].id,)}
        if kind == "disposition":
            fields["seen"] = desk.projection.entries[subject].revision
        record = desk.log.build_record(
            kind, subject, "A", None, sequences=dict(desk.sequences), **fields
        )
        record = replace(record, created_at=record.created_at + generator.choice([-9000, 0, 9000]))
        threats += [record] * (record.disposition == "threat")
        delayed += [record] * (generator.random() < 0.5)
        if delayed and generator.random() < 0.3:
            run_coroutine(desk.log.merge([delayed.pop(generator.randrange(len(delayed)))]))
            explained = {
                k for k, item in desk.projection.entries.items() if item.evidence.match.limits
            }
            entries = desk.build_restarted().projection.entries
            assert [key for key in explained if not entries[key].evidence.match.limits] == []
