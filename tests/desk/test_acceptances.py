"""Accepting incidents and unverified items as background."""

import pytest
from msgspec import structs

from gammamesh.model.decision import Acceptance, Cause, Reason, UnverifiedItem, Verdict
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
    assert "AllClear" in second.http.get(f"{INCIDENT}/cap").text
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
    if event == "threat":  # the desk has revoked the acceptance
        assert get_cell(desk) == ("active", "threat")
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
