"""A patrol's link: what it opens, and when it ends."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import httpx
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pyproj import Transformer

from gammamesh.desk.api import patrol
from gammamesh.desk.geography import Geography
from gammamesh.desk.patrol_links import LinkSigner, PatrolLink
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from tests.desk.scripted_desk import (
    CREDENTIALS,
    build_decision,
    build_plan,
    build_source,
    wait_until,
)

ALARMS = (
    build_decision(0, 1, build_source("0-1")),
    build_decision(1, 1, build_source("1-1", y_m=600.0)),
)
DISPATCHES = "/api/incidents/0-1/dispatches"


def request_as_patrol(desk, url, path="/api/patrol", method=None, headers=(), **options):
    headers = {"Authorization": f"Bearer {url.partition('#')[2]}", **dict(headers)}
    method = method or ("POST" if options else "GET")
    return httpx.request(method, desk.url + path, headers=headers, trust_env=False, **options)


@pytest.fixture
def dispatch(desk):
    desk.publish(*ALARMS)
    return desk.post_action(DISPATCHES, patrol="Car 7", text="Use gate 2")


def test_a_link_shows_its_incident_and_takes_reports(desk, dispatch):
    url = dispatch["url"]
    assert url.startswith(f"{desk.url}/patrol.html#")
    desk.post_action("/api/incidents/0-1/notes", text="Only for operators")
    for path, text in ("on-scene", ""), ("notes", "A red van"):
        request_as_patrol(desk, url, f"/api/patrol/{path}", json={"text": text}).raise_for_status()
    response = request_as_patrol(desk, url)
    view, incident = response.json(), desk.get_json("/api/incidents/0-1")
    assert [view[name] for name in ("latitude", "radius_m")] == [incident["latitude"], 14]
    assert (view["patrol"], view["message"]) == ("Car 7", "Use gate 2")
    assert view["records"] == incident["records"][2:]
    assert [(item["kind"], item["operator"]) for item in view["records"]] == [
        ("on_scene", "Car 7 (patrol)"),
        ("note", "Car 7 (patrol)"),
    ]
    assert "Only for operators" not in response.text
    assert incident["needs_attention"]


def test_a_link_opens_no_other_route(desk, dispatch):
    for template, operations in desk.get_json("/openapi.json")["paths"].items():
        path = "/".join("0-1" if "{" in part else part for part in template.split("/"))
        for method in operations.keys() - ({"get", "post"} if "/patrol" in path else set()):
            token = dispatch["url"].partition("#")[2]
            body = {"token": token} if path == "/api/session/end" else {}
            response = request_as_patrol(desk, dispatch["url"], path, method, json=body)
            assert response.status_code == 401, (method, path)


def test_no_other_token_opens_the_patrol_view(desk, dispatch):
    other_site = LinkSigner(CREDENTIALS.operator_token, "other")
    forged = other_site.build_url("", PatrolLink("1-1", 2**40, "a", "A"))
    for url in forged, dispatch["url"][:-4], f"#{CREDENTIALS.operator_token}":
        response = request_as_patrol(desk, url)
        assert (response.status_code, "Ask the desk" in response.text) == (401, True)


@settings(max_examples=200, deadline=None, derandomize=True)
@given(st.integers(0, 50), st.characters())
def test_a_changed_token_never_gives_another_link(index, character):
    signer, link = LinkSigner("secret", "site"), PatrolLink("0-1", 2**31, "abcdef", "Car 7")
    token = signer.build_url("", link).partition("#")[2]
    assert signer.verify_token(token) == link
    assert signer.verify_token(token[:index] + character + token[index + 1 :]) in (None, link)


@pytest.mark.parametrize("cause", ["is closed", "has ended this link", "after 24 hours"])
def test_an_expired_link_says_why_and_stores_nothing(desk, dispatch, cause):
    url = dispatch["url"]
    if cause == "is closed":
        desk.publish(build_decision(0, 2))
        assert request_as_patrol(desk, url).json()["state"] == "signal_lost"
        desk.post_action("/api/incidents/0-1/disposition", disposition="false")
        assert desk.http.post(DISPATCHES, json={"operator": "A"}).status_code == 409
    elif cause == "has ended this link":
        other_url = desk.post_action(DISPATCHES, patrol="Car 7")["url"]
        desk.post_action(f"{DISPATCHES}/{dispatch['id']}/end")
        request_as_patrol(desk, other_url).raise_for_status()
    else:
        assert dispatch["expires_at"] == pytest.approx(time.time() + 86_400, abs=600)
        link = PatrolLink("0-1", int(time.time()), dispatch["id"], "Car 7")
        url = desk.desk.links.build_url("", link)
    record_count = len(desk.desk.log.records)
    for response in (
        request_as_patrol(desk, url),
        request_as_patrol(desk, url, "/api/patrol/notes", json={"text": "Late"}),
        request_as_patrol(desk, url, "/api/patrol/attachments?name=a", content=b"a"),
    ):
        assert (response.status_code, cause in response.json()["detail"]) == (410, True)
    assert len(desk.desk.log.records) == record_count


def test_a_link_follows_a_merge(desk, dispatch):
    desk.publish(build_decision(0, 2, build_source("0-1", merged_into="1-1")))
    request_as_patrol(desk, dispatch["url"], "/api/patrol/on-scene", json={}).raise_for_status()
    view = request_as_patrol(desk, dispatch["url"]).json()
    assert (view["incident"], len(view["records"])) == ("1-1", 1)


def test_a_desk_that_is_cut_off_accepts_the_link_and_a_repeat_is_stored_once(isolated_pair):
    first, second = isolated_pair.desks
    first.publish(*ALARMS)
    url = first.post_action(DISPATCHES, patrol="Car 7")["url"]
    assert request_as_patrol(second, url).status_code == 503
    second.publish(*ALARMS)
    for desk in first, second, second:
        options = {"json": {"text": "A van"}, "headers": {"Idempotency-Key": "one-note"}}
        request_as_patrol(desk, url, "/api/patrol/notes", **options).raise_for_status()
    isolated_pair.exchange_records()
    views = [request_as_patrol(desk, url).json()["records"] for desk in (first, second)]
    assert (len(views[0]), views[0]) == (1, views[1])


def test_only_those_who_may_act_can_read_a_link(desk, dispatch):
    path, token = f"{DISPATCHES}/{dispatch['id']}", dispatch["url"].partition("#")[2]
    assert desk.get_json(path) == dispatch
    assert token not in desk.http.get("/api/records").text
    viewer = {"Authorization": f"Bearer {CREDENTIALS.viewer_token}"}
    assert desk.http.get(path, headers=viewer).status_code == 403
    desk.post_action("/api/logins", name="A", role="operator")
    assert desk.http.get(path).status_code == 403


def test_a_link_takes_a_limited_number_of_reports(desk, dispatch, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.api.patrol.MAX_REPORT_COUNT", 2)
    responses = [
        request_as_patrol(desk, dispatch["url"], "/api/patrol/on-scene", json={}) for _ in range(3)
    ]
    assert [response.status_code for response in responses] == [202, 202, 409]


def test_a_notification_has_coordinates_and_a_read_only_link_that_no_log_has(
    create_desk, receiver, capfd
):
    config = Config(desk=DeskConfig(webhook_url=receiver.url))
    desk = create_desk(config=config, public_url="https://port.test/desk/").start()
    desk.publish(ALARMS[0])
    (payload,) = wait_until(receiver.list_kept_payloads)
    url = payload["patrol_url"]
    assert payload["text"].endswith(f"Within 14 m of 51.90108, 4.10145 {url}")
    assert request_as_patrol(desk, url).json()["patrol"] is None
    assert request_as_patrol(desk, url, "/api/patrol/on-scene", json={}).status_code == 403
    own_url = desk.post_action(DISPATCHES)["url"]
    request_as_patrol(desk, own_url, "/api/patrol/on-scene", json={}).raise_for_status()
    log_text = capfd.readouterr().err
    assert "incident_opened" in log_text
    for item in url, own_url:
        assert item.startswith("https://port.test/desk/patrol.html#")
        assert item.partition("#")[2] not in log_text


def test_a_heading_is_from_true_north():
    """Three degrees west of its zone's meridian at 60 N, UTM's y axis points 2.6 degrees west."""
    x_m, y_m = Transformer.from_crs("EPSG:4326", "EPSG:32632").transform(60, 6)
    geography = Geography(build_plan().layouts, "EPSG:32632")
    assert geography.compute_heading_deg(x_m, y_m, (0.0, 2.0)) == 357.4
    assert geography.compute_heading_deg(x_m, y_m, (0.0, 0.0)) is None


def test_a_view_waits_for_the_next_update_of_its_own_incident(desk, dispatch, monkeypatch):
    monkeypatch.setattr(patrol, "UPDATE_WAIT_S", 60)
    seen_at = request_as_patrol(desk, dispatch["url"]).json()["updated_at"]
    path = f"/api/patrol?updated_at={seen_at}"
    with ThreadPoolExecutor(1) as pool:
        response = pool.submit(request_as_patrol, desk, dispatch["url"], path, "GET", timeout=60)
        desk.publish(build_decision(1, 2, build_source("1-1", y_m=610.0)))
        assert not wait([response], 0.5).done
        desk.publish(build_decision(0, 2, build_source("0-1", x_m=123.0)))
        assert response.result(30).json()["x_m"] == 123
