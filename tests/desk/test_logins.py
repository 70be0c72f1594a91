"""Personal logins: roles, authorship, revocation and the command."""

import http.client
import json
import subprocess
import sys
import uuid
from contextlib import closing

import pytest
from msgspec.structs import replace

from gammamesh.desk.api import actions
from gammamesh.desk.patrol_links import LinkSigner, PatrolLink
from gammamesh.desk.sessions import Session, sign_session
from gammamesh.model.decision import Reason
from tests.desk.scripted_desk import (
    CREDENTIALS,
    build_decision,
    build_plan,
    build_source,
    wait_until,
)

ACKNOWLEDGE = "/api/incidents/0-1/acknowledge"


def create_login(desk, name, role):
    """Return the login's id and its request headers."""
    body = (
        desk.http.post("/api/logins", json={"name": name, "role": role}).raise_for_status().json()
    )
    return body["login"]["id"], {"Authorization": f"Bearer {body['token']}"}


def start_session(desk, headers=None):
    """Return the request headers of a new browser's session."""
    response = desk.http.post("/api/session", json={"browser": str(uuid.uuid4())}, headers=headers)
    return {"Authorization": f"Bearer {response.raise_for_status().json()['token']}"}


def end_session(desk, headers):
    token = headers["Authorization"].split()[1]
    desk.http.post("/api/session/end", json={"token": token}).raise_for_status()


def act_after_revocation(pair, is_sign_out=False):
    """Return the records that the second desk takes before and after the first ends a login."""
    first, second = pair.desks
    login_id, headers = create_login(first, "A", "operator")
    pair.exchange_records()
    session = start_session(second, headers)
    records = [second.http.post("/api/handover", json={"text": "1"}, headers=session).json()]
    if is_sign_out:
        end_session(first, session)
    else:
        first.http.post(f"/api/logins/{login_id}/revoke", json={}).raise_for_status()
    records += [second.http.post("/api/handover", json={"text": "2"}, headers=session).json()]
    pair.exchange_records()
    return records


def test_login_works_on_both_desks_and_is_the_author(desk_pair):
    first, second = desk_pair
    login_id, headers = create_login(first, "Operator 7", "operator")
    second.restart()
    second.publish(build_decision(0, 1, build_source("0-1")))
    assert second.http.get("/api/session", headers=headers).json() == {
        "role": "operator",
        "name": "Operator 7",
        "is_admin": False,
    }
    for body in ({}, {"operator": "Operator 8"}):
        record = second.http.post(ACKNOWLEDGE, json=body, headers=headers).json()
        assert (record["operator"], record["login"]) == ("Operator 7", login_id)
    assert headers["Authorization"].split()[1] not in second.http.get("/api/records").text


def test_each_role_may_do_only_its_own_and_lower_requests(desk):
    for role, expected in (
        ("viewer", [200, 403, 403, 403]),
        ("operator", [200, 202, 403, 403]),
        ("admin", [200, 202, 200, 202]),
    ):
        _, headers = create_login(desk, role, role)
        responses = [
            desk.http.get("/api/regions", headers=headers),
            desk.http.post("/api/handover", json={}, headers=headers),
            desk.http.get("/api/logins", headers=headers),
            desk.http.post("/api/logins", json={"name": "New", "role": "admin"}, headers=headers),
        ]
        assert [response.status_code for response in responses] == expected
    assert desk.http.post("/api/logins", json={"name": "NEW ", "role": "admin"}).status_code == 409


@pytest.mark.usefixtures("long_replication_timeout")
def test_revocation_ends_requests_and_streams_on_the_other_desk(desk_pair):
    first, second = desk_pair
    login_id, headers = create_login(first, "Operator 7", "viewer")
    with second.http.stream("GET", "/api/events", headers=headers) as stream:
        assert first.http.post(f"/api/logins/{login_id}/revoke", json={}).status_code == 200
        second.publish(build_decision(0, 1))
        assert b"event: decision" not in stream.raise_for_status().read()
    second.restart()
    assert second.http.get("/api/regions", headers=headers).status_code == 401


def test_token_with_a_non_ascii_character_is_refused(desk):
    headers = {"Authorization": "Bearer caf\u00e9".encode()}
    assert desk.http.get("/api/session", headers=headers).status_code == 401


def test_command_adds_lists_and_revokes(desk):
    def run_login(*arguments, token=CREDENTIALS.operator_token):
        command = [sys.executable, "-m", "gammamesh", "login", *arguments]
        command += ["--url", desk.url, "--token", token]
        return subprocess.run(command, capture_output=True, text=True)

    added = run_login("add", "Operator 7", "--role", "admin")
    token = added.stdout.strip()
    assert "Only this desk" in added.stderr
    assert run_login("revoke", "operator 7", token=token).returncode == 0
    assert run_login("list").stdout.split()[:2] == ["admin", "revoked"]
    for result, cause in (
        (run_login("list", token=token), "revoked"),
        (run_login("add", "A", "--role", "boss"), "cannot be 'boss'"),
        (run_login("revoke", "Nobody"), "no login has the name Nobody"),
    ):
        assert (result.returncode, cause in result.stderr) == (2, True)


def test_the_shared_token_cannot_use_the_name_of_a_login(desk):
    login_id, _ = create_login(desk, "Operator 7", "viewer")
    assert "login" not in desk.post_action("/api/handover", "Operator 8")
    assert desk.http.post("/api/handover", json={}).status_code == 422
    for name in ("Operator 7", " operator\u00a0 7"):
        assert desk.http.post("/api/handover", json={"operator": name}).status_code == 403
    desk.http.post(f"/api/logins/{login_id}/revoke", json={}).raise_for_status()
    assert desk.post_action("/api/handover", "Operator 7")["operator"] == "Operator 7"


def test_only_an_admin_reads_the_records_of_logins(desk):
    revoked_id, _ = create_login(desk, "Operator 6", "admin")
    desk.http.post(f"/api/logins/{revoked_id}/revoke", json={}).raise_for_status()
    _, headers = create_login(desk, "Operator 7", "operator")
    desk.http.post("/api/handover", json={}, headers=headers).raise_for_status()
    for item in (headers, {"Authorization": f"Bearer {CREDENTIALS.viewer_token}"}):
        page = desk.http.get("/api/records", headers=item).json()
        assert ([record["kind"] for record in page["records"]], page["offset"]) == (["handover"], 4)
    assert len(desk.get_json("/api/records")["records"]) == 4


def test_the_shared_token_only_administers_once_a_login_can_act(desk):
    login_id, _ = create_login(desk, "Operator 7", "operator")
    assert desk.http.post("/api/handover", json={"operator": "Operator 8"}).status_code == 403
    assert desk.get_json("/api/session") == {"role": "viewer", "name": None, "is_admin": True}
    desk.link.status_changes[0] = {"leader_rank": None, "reason": Reason.LOG_GAP}
    for path in "/api/regions/0/resume", f"/api/logins/{login_id}/revoke":
        assert desk.post_action(path, "Operator 8")["operator"] == "operator token: Operator 8"
    assert desk.post_action("/api/handover", "Operator 8")["operator"] == "Operator 8"


@pytest.mark.parametrize("is_sign_out", [False, True])
def test_an_action_at_a_desk_that_had_missed_the_end_of_its_login_is_flagged(
    isolated_pair, is_sign_out
):
    _, late = act_after_revocation(isolated_pair, is_sign_out)
    first, second = isolated_pair.desks
    second.restart()
    for desk in first, second:
        (conflict,) = desk.get_json("/api/handover")["conflicts"]
        assert (conflict["overruled"]["id"], conflict["is_void"]) == (late["id"], False)
    _, headers = create_login(first, "B", "operator")
    first.http.post(f"/api/conflicts/{conflict['id']}/acknowledge", json={}, headers=headers)
    overview = first.get_json("/api/overview")
    assert (overview["conflicts"], overview["late_record_ids"]) == ([], [late["id"]])


def test_a_sign_out_ends_a_logins_sessions_but_only_one_browsers_shared_session(desk_pair):
    first, second = desk_pair
    _, headers = create_login(first, "A", "viewer")
    sessions = [start_session(first, item) for item in (headers, headers, None, None)]
    for session in sessions[::2]:
        end_session(first, session)
    second.restart()
    sessions += [headers, start_session(second, headers)]
    codes = [
        second.http.get("/api/regions/0/health", headers=item).status_code for item in sessions
    ]
    assert codes == [401, 401, 401, 200, 200, 200]


def test_a_session_acts_only_under_its_current_name(desk):
    session = start_session(desk)

    def post(path, name):
        return desk.http.post(path, json={"operator": name}, headers=session).status_code

    assert post("/api/handover", "A") == 409
    assert [post("/api/session/name", name) for name in "AB"] == [202, 202]
    assert [post("/api/handover", name) for name in "ABB"] == [409, 202, 409]


def test_an_altered_session_token_is_refused_and_a_session_starts_no_other(desk):
    session = start_session(desk, {"Authorization": f"Bearer {CREDENTIALS.viewer_token}"})
    body = {"browser": str(uuid.uuid4())}
    assert desk.http.post("/api/session", json=body, headers=session).status_code == 403
    for old, new in ("viewer.", "operator."), (".0.", ".1."), ("viewer.", "nobody."):
        token = session["Authorization"].split()[1].replace(old, new)
        headers = {"Authorization": f"Bearer {token}"}
        assert desk.http.get("/api/session", headers=headers).status_code == 401
        assert desk.http.post("/api/session/end", json={"token": token}).status_code == 401


@pytest.mark.parametrize("is_sign_out", [False, True])
@pytest.mark.parametrize("path", ["/api/handover", "/api/incidents/0-1/attachments?name=a.txt"])
def test_a_request_whose_body_arrives_after_the_end_of_its_login_is_refused(
    desk, monkeypatch, path, is_sign_out
):
    def record_check(*arguments):
        identities.append(require_role(*arguments))
        return identities[-1]

    desk.publish(build_decision(0, 1, build_source("0-1")))
    login_id, headers = create_login(desk, "A", "operator")
    session, body = start_session(desk, headers), json.dumps({"text": "Late"}).encode()
    identities, require_role = [], actions.require_role
    monkeypatch.setattr(actions, "require_role", record_check)
    with closing(http.client.HTTPConnection(desk.url.removeprefix("http://"))) as connection:
        connection.request("POST", path, None, session | {"Content-Length": str(len(body))})
        wait_until(lambda: identities)
        if is_sign_out:
            end_session(desk, session)
        else:
            desk.http.post(f"/api/logins/{login_id}/revoke", json={}).raise_for_status()
        expected = desk.get_json("/api/records")["records"]
        connection.send(body)
        assert connection.getresponse().status == 401
    assert desk.get_json("/api/records")["records"] == expected


def test_a_body_that_never_arrives_gets_408(desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.api.support.BODY_TIMEOUT_S", 0.1)
    with closing(http.client.HTTPConnection(desk.url.removeprefix("http://"), timeout=30)) as peer:
        peer.request("POST", "/api/session/end", None, {"Content-Length": "2"})
        assert peer.getresponse().status == 408


@pytest.mark.parametrize("field", ["signing_key", "link_keys"])
def test_the_shared_token_can_sign_no_session_or_link(create_desk, field):
    """Its holder can start a desk of her own, with every record but without the plan's keys."""

    def start_desk(key):
        value = key if field == "signing_key" else {1: key}
        return create_desk(plan=replace(build_plan(), **{field: value})).start()

    desk, imitation = start_desk(b"a" * 16), start_desk(b"b" * 16)
    desk.publish(build_decision(0, 1, build_source("0-1")))
    login_id, headers = create_login(desk, "A", "operator")
    imitation.merge_records(desk.desk.log.records)
    secret = CREDENTIALS.operator_token + desk.desk.log.by_id[login_id].grant.token_sha256
    token = sign_session(Session(login_id, str(uuid.uuid4()), "0"), secret)
    for forged in start_session(imitation, headers), {"Authorization": f"Bearer {token}"}:
        assert desk.http.get("/api/session", headers=forged).status_code == 401
    signers = desk.desk.links, imitation.desk.links, LinkSigner(CREDENTIALS.operator_token, "test")
    tokens = (item.build_url("", PatrolLink("0-1", 2**40)).partition("#")[2] for item in signers)
    responses = (
        desk.http.get("/api/patrol", headers={"Authorization": f"Bearer {item}"}) for item in tokens
    )
    assert [response.status_code for response in responses] == [200, 401, 401]


@pytest.mark.parametrize("signing_key", [b"", b"k" * 16])
def test_a_plan_without_a_signing_key_is_a_fault_of_a_desk_with_a_peer(
    create_desk, desk, signing_key
):
    plan = replace(build_plan(desk_index=1), link_keys={1: b"a" * 16}, signing_key=signing_key)
    problems = create_desk(plan=plan, peer_urls=(desk.url,)).start().desk.list_problems()
    assert any("plan --revise" in text for text in problems) == (not signing_key)
