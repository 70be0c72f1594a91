"""Personal logins: roles, authorship, revocation and the command."""

import subprocess
import sys

from tests.desk.scripted_desk import CREDENTIALS, build_decision, build_source

ACKNOWLEDGE = "/api/incidents/0-1/acknowledge"


def create_login(desk, name, role):
    """Return the login's id and its request headers."""
    body = (
        desk.http.post("/api/logins", json={"name": name, "role": role}).raise_for_status().json()
    )
    return body["login"]["id"], {"Authorization": f"Bearer {body['token']}"}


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
    assert "login" not in second.post_action(ACKNOWLEDGE, "Operator 8", text="Seen")
    assert second.http.post(ACKNOWLEDGE, json={}).status_code == 422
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
    login_id, _ = create_login(desk, "Operator 7", "operator")
    for name in ("Operator 7", " operator\u00a0 7"):
        assert desk.http.post("/api/handover", json={"operator": name}).status_code == 403
    desk.http.post(f"/api/logins/{login_id}/revoke", json={}).raise_for_status()
    assert desk.post_action("/api/handover", "Operator 7")["operator"] == "Operator 7"


def test_only_an_admin_reads_the_records_of_logins(desk):
    revoked_id, _ = create_login(desk, "Operator 6", "admin")
    desk.http.post(f"/api/logins/{revoked_id}/revoke", json={}).raise_for_status()
    _, headers = create_login(desk, "Operator 7", "operator")
    desk.post_action("/api/handover")
    for item in (headers, {"Authorization": f"Bearer {CREDENTIALS.viewer_token}"}):
        page = desk.http.get("/api/records", headers=item).json()
        assert ([record["kind"] for record in page["records"]], page["offset"]) == (["handover"], 4)
    assert len(desk.get_json("/api/records")["records"]) == 4
