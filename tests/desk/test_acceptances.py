"""Accepting incidents and unverified items as background."""

import time

import pytest
from msgspec import structs
from msgspec.structs import replace

from gammamesh.desk.types.histories import MAX_ESTIMATE_COUNT
from gammamesh.desk.types.revisions import decode_revision, encode_revision
from gammamesh.model.decision import Acceptance, Cause, Reason, UnverifiedItem, Verdict
from gammamesh.runtime.clock import SiteClock
from tests.desk.scripted_desk import build_decision, build_source, wait_until

ALARM = build_decision(0, 1, build_source("0-1"))
INCIDENT = "/api/incidents/0-1"
ITEM = UnverifiedItem(x_m=50.0, y_m=60.0, radius_m=30.0, since_s=3700, cause=Cause.OBSTRUCTION)


def build_logged(sequence, acceptance, *sources, region=0, **fields):
    reason = Reason.ACCEPTANCE_REVOKED if acceptance.is_revoked else Reason.BACKGROUND_ACCEPTED
    return build_decision(
        region, sequence, *sources, acceptance=acceptance, reason=reason, **fields
    )


def accept_incident(desk) -> Acceptance:
    desk.post_action(f"{INCIDENT}/accept", text="Granite paving")
    ((region, acceptance),) = wait_until(lambda: desk.link.acceptance_requests)
    assert (region, acceptance.x_m, acceptance.y_m) == (0, 100.0, 120.0)
    return acceptance


def list_states(desk):
    return [item["state"] for item in desk.get_json("/api/acceptances", all=True)]


def get_cell(desk):
    incident = desk.get_json(INCIDENT)
    return incident["state"], incident["attention"]


def test_both_desks_send_it_until_it_is_logged_and_the_incident_closes(desk_pair):
    first, second = desk_pair
    for desk in desk_pair:
        desk.publish(ALARM)
    acceptance = accept_incident(first)
    assert accept_incident(first) == acceptance
    second.restart()
    assert wait_until(lambda: second.link.acceptance_requests) == [(0, acceptance)]
    assert (list_states(second), get_cell(second)) == (["pending"], ("active", "acknowledged"))
    second.publish(build_logged(2, acceptance))
    second.restart()
    assert (list_states(second), get_cell(second)) == (["accepted"], ("closed", "closed"))
    wait_until(lambda: "AllClear" in second.http.get(f"{INCIDENT}/cap").text)  # its peer is read
    assert second.link.acceptance_requests == []
    second.publish(build_decision(0, 3, build_source("0-3")))
    assert second.get_json("/api/incidents/0-3")["needs_attention"]


def test_revocation_reaches_the_region_and_reopens_the_incident(desk):
    desk.publish(ALARM)
    acceptance = accept_incident(desk)
    desk.publish(build_logged(2, acceptance))
    assert "AllClear" in desk.http.get(f"{INCIDENT}/cap").text
    desk.post_action(f"/api/acceptances/{desk.get_json(INCIDENT)['acceptance']}/revoke")
    ((_, revocation),) = wait_until(lambda: desk.link.acceptance_requests[1:])
    assert (revocation.key, revocation.is_revoked) == (acceptance.key, True)
    assert (list_states(desk), get_cell(desk)[0]) == (["revoking"], "active")
    incident = desk.get_json(INCIDENT)
    assert (incident["headline"].split(":")[0], incident["can_accept"]) == ("Alarm", False)
    wait_until(lambda: "AllClear" not in desk.http.get(f"{INCIDENT}/cap").text)
    desk.publish(build_logged(3, revocation))
    assert (list_states(desk), desk.get_json("/api/acceptances")) == (["revoked"], [])
    assert get_cell(desk)[0] == "signal_lost"  # the region did not list the incident again


def test_logged_acceptance_closes_only_its_own_incident_even_without_the_record(desk):
    desk.publish(build_decision(0, 1, build_source("0-1"), build_source("other", x_m=300.0)))
    desk.publish(build_logged(2, Acceptance(key=7, x_m=101, y_m=120, radius_m=15, time_s=3790)))
    assert get_cell(desk) == ("closed", "closed")
    assert desk.get_json("/api/incidents/other")["state"] == "signal_lost"
    desk.post_action("/api/acceptances/acceptance-7/revoke")
    assert get_cell(desk) == ("active", "alarm")


@pytest.mark.parametrize("event", ["stronger", "threat"])
def test_acceptance_does_not_close_what_its_author_did_not_see(desk, event):
    desk.publish(ALARM)
    acceptance = accept_incident(desk)
    desk.publish(
        build_decision(0, 2, build_source("0-1", strength_cps=3.6 + 50 * (event != "threat")))
    )
    if event == "threat":
        desk.post_action(f"{INCIDENT}/disposition", disposition="threat")
    desk.publish(build_logged(3, acceptance))
    wait_until(lambda: list_states(desk) == ["revoking"])
    assert get_cell(desk) == ("active", "threat" if event == "threat" else "alarm")
    desk.publish(build_logged(4, structs.replace(acceptance, is_revoked=True)))
    assert get_cell(desk) == ("signal_lost", "alarm")


def test_threat_lost_signal_or_missing_finding_cannot_be_accepted(desk):
    def post_acceptance(name, text="Surveyed"):
        body = {"operator": "Operator 1", "text": text}
        return desk.http.post(f"/api/incidents/{name}/accept", json=body).status_code

    desk.publish(ALARM, build_decision(1, 1, build_source("1-1")), build_decision(1, 2))
    assert post_acceptance("0-1", " ") == 422
    desk.post_action(f"{INCIDENT}/disposition", disposition="threat")
    assert [item["can_accept"] for item in desk.get_json("/api/incidents")] == [False, False]
    assert (post_acceptance("0-1"), post_acceptance("1-1"), list_states(desk)) == (409, 409, [])


def test_a_past_source_can_be_accepted_only_once_it_is_seen_again(desk):
    desk.publish(build_decision(0, 1, build_source("0-1"), reason=Reason.PAST_SOURCE, time_s=3790))
    body = {"operator": "Operator 1", "text": "Surveyed"}
    assert desk.http.post(f"{INCIDENT}/accept", json=body).status_code == 409
    desk.publish(build_decision(0, 2, build_source("0-1", last_s=3740), time_s=3795))
    assert not desk.get_json(INCIDENT)["can_accept"]
    desk.publish(build_decision(0, 3, build_source("0-1", last_s=3798)))
    assert accept_incident(desk).incidents == ("0-1",)


def test_unverified_item_is_accepted_only_as_it_was_shown(desk):
    fields = {"verdict": Verdict.UNDECIDED, "reason": Reason.UNVERIFIED, "cause": ITEM.cause}
    desk.publish(build_decision(0, 1, unverified=(ITEM,), **fields))
    (item,) = desk.get_json("/api/overview")["unverified"]
    assert (item["cause"], item["latitude"] > 51.9) == ("obstruction", True)
    path = f"/api/unverified/{item['id']}/accept"
    assert len({desk.post_action(path, text="New stack")["id"] for _ in range(2)}) == 1
    ((_, acceptance),) = wait_until(lambda: desk.link.acceptance_requests)
    assert (acceptance.x_m, acceptance.radius_m) == (50.0, 30.0)
    assert desk.get_json("/api/unverified")[0]["acceptance"] == f"acceptance-{acceptance.key}"
    desk.publish(build_logged(2, acceptance))
    assert desk.get_json("/api/acceptances", q="stack")[0]["state"] == "accepted"
    assert desk.http.post(path, json={"operator": "A", "text": "Again"}).status_code == 404


@pytest.mark.parametrize("clock_error_s", [-600, 600])
def test_it_names_the_evidence_that_was_seen_whatever_the_desks_clock_reads(
    create_desk, clock_error_s
):
    desk = create_desk(clock=SiteClock(3800.0 + clock_error_s, time.time())).start()
    desk.publish(ALARM)
    desk.link.status_changes[0] = {"evidence_offset_s": 20}
    acceptance = accept_incident(desk)
    assert (acceptance.time_s, acceptance.incidents) == (ALARM.time_s + 20, ("0-1",))
    assert acceptance.max_strength_cps == ALARM.sources[0].strength_high_cps


def test_an_unverified_item_waits_for_a_response_to_the_alarm_in_it(desk):
    desk.publish(build_decision(0, 1, build_source("0-1", x_m=60.0, y_m=70.0), unverified=(ITEM,)))
    path = f"/api/unverified/{desk.get_json('/api/unverified')[0]['id']}/accept"
    response = desk.http.post(path, json={"operator": "A", "text": "Granite"})
    assert (response.status_code, "0-1" in response.json()["detail"]) == (409, True)
    desk.post_action(f"{INCIDENT}/acknowledge")
    desk.post_action(path, text="Granite")
    ((_, acceptance),) = wait_until(lambda: desk.link.acceptance_requests)
    assert (acceptance.incidents, acceptance.max_strength_cps) == ((), 0)


@pytest.mark.parametrize(
    ("x_m", "since_s", "expected_count"), [(55.0, 3600, 0), (90.0, 3600, 1), (55.0, 3720, 1)]
)
def test_an_alarm_replaces_only_an_earlier_suspicion_at_its_position(
    desk, x_m, since_s, expected_count
):
    item = replace(ITEM, cause=Cause.POSSIBLE_SOURCE, radius_m=59.7, since_s=since_s)
    source = build_source("0-1", x_m=x_m, y_m=60.0, radius_m=5.0)
    desk.publish(build_decision(0, 1, source, unverified=(item,)))
    assert len(desk.get_json("/api/unverified")) == expected_count
    desk.publish(build_decision(0, 2, verdict=Verdict.UNDECIDED, unverified=(item,)))
    assert len(desk.get_json("/api/unverified")) == 1


def test_an_item_that_outlasts_its_acceptance_takes_no_second_one(desk):
    desk.publish(build_decision(0, 1, verdict=Verdict.UNDECIDED, unverified=(ITEM,)))
    path = f"/api/unverified/{desk.get_json('/api/unverified')[0]['id']}/accept"
    desk.post_action(path, text="Granite")
    ((_, acceptance),) = wait_until(lambda: desk.link.acceptance_requests)
    desk.publish(replace(build_logged(2, acceptance), unverified=(ITEM,)))
    response = desk.http.post(path, json={"operator": "Operator 1", "text": "Granite"})
    assert (response.status_code, len(desk.get_json("/api/acceptances"))) == (409, 1)


def test_it_and_its_revocation_go_to_each_region_that_can_see_the_circle(desk):
    x_m = desk.plan.layouts[0].bounds_m[2] - 8
    regions = [i.region for i in desk.plan.layouts if i.bounds_m[1] < 120 < i.bounds_m[3]]
    desk.publish(build_decision(0, 1, build_source("0-1", x_m=x_m)))
    desk.post_action(f"{INCIDENT}/accept", text="Granite paving")
    requests = desk.link.acceptance_requests
    wait_until(lambda: len(requests) == 2)
    assert [region for region, _ in requests] == regions
    desk.publish(build_logged(2, requests[0][1]))
    assert (list_states(desk), get_cell(desk)) == (["pending"], ("closed", "closed"))
    desk.post_action(f"/api/acceptances/{desk.get_json(INCIDENT)['acceptance']}/revoke")
    wait_until(lambda: [region for region, item in requests if item.is_revoked] == regions)


def test_a_neighbors_log_does_not_close_the_incident(desk):
    desk.publish(ALARM)
    desk.publish(build_logged(1, accept_incident(desk), region=1))
    assert get_cell(desk) == ("active", "acknowledged")
    assert "AllClear" not in desk.http.get(f"{INCIDENT}/cap").text


@pytest.mark.parametrize("has_later_incident", [False, True])
def test_it_holds_after_a_resume_unless_the_lost_log_had_a_later_incident_there(
    desk, has_later_incident
):
    desk.publish(ALARM)
    acceptance = accept_incident(desk)
    later = [build_source("0-3", first_s=3900, last_s=3910)] * has_later_incident
    desk.publish(build_logged(2, acceptance), build_decision(0, 3, *later))
    gap = {"epoch": 1, "reason": Reason.LOG_GAP, "time_s": 4000}
    desk.replace_decisions(*(build_decision(0, n, *ALARM.sources, **gap) for n in (2, 3)))
    if has_later_incident:
        wait_until(lambda: desk.link.acceptance_requests[-1][1].is_revoked)
        assert get_cell(desk) == ("active", "alarm")
    else:
        assert get_cell(desk) == ("active", "acknowledged")
        desk.publish(build_logged(4, acceptance, epoch=1, time_s=4001))
        assert (list_states(desk), get_cell(desk)) == (["accepted"], ("closed", "closed"))


def test_one_request_at_two_desks_makes_one_acceptance_and_one_record(isolated_pair):
    body = {"operator": "Operator 1", "text": "Granite paving"}
    for desk in isolated_pair.desks:
        desk.publish(ALARM)
        headers = {"Idempotency-Key": "survey-0001"}
        desk.http.post(f"{INCIDENT}/accept", json=body, headers=headers).raise_for_status()
    requests = [wait_until(lambda d=d: d.link.acceptance_requests) for d in isolated_pair.desks]
    assert requests[0] == requests[1]
    isolated_pair.exchange_records()
    first, second = isolated_pair.desks
    second.restart()
    assert first.get_json("/api/records")["records"] == second.get_json("/api/records")["records"]


def test_a_refit_within_the_errors_sounds_and_leaves_the_acceptance_in_force(desk):
    desk.publish(ALARM)
    acceptance = accept_incident(desk)
    refit = build_source("0-1", strength_cps=5.8, strength_low_cps=4.4, strength_high_cps=7.6)
    desk.publish(build_decision(0, 2, refit), build_logged(3, acceptance))
    wait_until(lambda: "Changed before its acceptance" in desk.http.get(f"{INCIDENT}/cap").text)
    assert (list_states(desk), get_cell(desk)[1]) == (["accepted"], "alarm")


@pytest.mark.parametrize("field", ["radius_m", "strength_high_cps"])
def test_a_revision_with_an_estimate_that_no_decision_has_is_refused(desk, field):
    desk.publish(ALARM)
    revision = decode_revision(desk.get_json(INCIDENT)["revision"])
    revision = structs.replace(
        revision, estimate=structs.replace(revision.estimate, **{field: 1e6})
    )
    body = {"operator": "A", "text": "Granite", "revision": encode_revision(revision)}
    assert desk.http.post(f"{INCIDENT}/accept", json=body).status_code == 422
    assert list_states(desk) == []


def test_an_estimate_that_the_history_has_dropped_can_be_accepted(create_desk):
    desk = create_desk().start()
    decisions = [
        build_decision(0, sequence, build_source("0-1", last_s=3700 + sequence))
        for sequence in range(1, MAX_ESTIMATE_COUNT + 10)
    ]
    desk.publish(*decisions[:2])
    revision = desk.get_json("/api/incidents/0-1")["revision"]
    desk.publish(*decisions[2:])
    record = desk.post_action("/api/incidents/0-1/accept", text="Granite", revision=revision)
    assert record["seen"]["estimate"]["sequence"] == 2


def test_a_circle_that_a_decision_lists_twice_is_one_unverified_item(desk):
    repeated = structs.replace(ITEM, x_m=ITEM.x_m + 1.4, since_s=ITEM.since_s + 1500)
    others = (
        structs.replace(ITEM, radius_m=ITEM.radius_m + 20),
        structs.replace(ITEM, x_m=ITEM.x_m + 20),
        structs.replace(repeated, cause=Cause.POSSIBLE_SOURCE),
    )
    desk.publish(build_decision(0, 1, unverified=(repeated, *others, ITEM, ITEM)))
    listed = [(i["x_m"], i["radius_m"], i["cause"]) for i in desk.get_json("/api/unverified")]
    assert listed == [(item.x_m, item.radius_m, item.cause) for item in (*others, ITEM)]
