"""Webhook receivers that are slow, that limit their rate, or that need a password."""

import base64
import json
import threading
import time
from email.utils import formatdate

import pytest

from gammamesh.desk.client import check_url
from gammamesh.desk.outbound import parse_retry_after
from gammamesh.importers.config_file import read_config
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from gammamesh.model.errors import InputError
from tests.desk.scripted_desk import build_decision, build_source, wait_until

ALARM = build_decision(0, 1, build_source("0-1"))
DISPOSITION_PATH = "/api/incidents/0-1/disposition"


@pytest.fixture
def start_desk(create_desk, receiver):
    def start(**settings):
        settings = {"webhook_url": receiver.url, "escalation_s": 1e6} | settings
        return create_desk(config=Config(desk=DeskConfig(**settings))).start()

    return start


def list_kept_texts(receiver):
    return [payload["text"].partition(":")[0] for payload in receiver.list_kept_payloads()]


@pytest.mark.parametrize("failure", ["unanswered", "refused"])
def test_a_failing_notification_holds_back_neither_its_escalation_nor_a_threat(
    start_desk, receiver, failure
):
    is_repaired = threading.Event()

    def choose_status(payload):
        if payload["event"] == "opened" and failure == "unanswered":
            is_repaired.wait(60)
        return 204 if is_repaired.is_set() or payload["event"] != "opened" else 400

    receiver.choose_status = choose_status
    desk = start_desk(escalation_s=0.5, webhook_timeout_s=120)
    desk.publish(ALARM)
    wait_until(receiver.list_events, 20)
    desk.post_action(DISPOSITION_PATH, disposition="threat")
    wait_until(lambda: list_kept_texts(receiver) == ["UNACKNOWLEDGED", "Threat"], 20)
    is_repaired.set()
    wait_until(lambda: not desk.desk.outbox.pending_keys)
    assert list_kept_texts(receiver) == ["UNACKNOWLEDGED", "Threat", "Alarm", "Threat"]
    assert desk.get_json("/api/health")["problems"] == []


def test_the_state_is_repeated_after_a_late_notification_even_across_a_restart(
    start_desk, receiver
):
    receiver.choose_status = lambda payload: 500 if payload["event"] == "opened" else 204
    desk = start_desk(webhook_events=("opened", "disposition"))
    desk.publish(ALARM)
    wait_until(lambda: receiver.requests)
    desk.post_action(DISPOSITION_PATH, disposition="threat")
    wait_until(lambda: receiver.list_events() and len(desk.desk.outbox.pending_keys) == 1, 20)
    desk.stop()
    receiver.choose_status = lambda payload: 204
    desk.start()
    wait_until(lambda: not desk.desk.outbox.pending_keys)
    assert list_kept_texts(receiver) == ["Threat", "Alarm", "Threat"]


def test_an_all_clear_is_never_sent_after_its_withdrawal(start_desk, receiver):
    receiver.choose_status = lambda payload: 503 if "AllClear" in payload["cap"] else 204
    desk = start_desk()
    desk.publish(ALARM)
    wait_until(receiver.list_events)
    desk.post_action(DISPOSITION_PATH, disposition="false")
    wait_until(lambda: desk.desk.webhook.last_error)
    desk.post_action(DISPOSITION_PATH, disposition="threat")
    wait_until(lambda: list_kept_texts(receiver) == ["Alarm", "Threat"], 20)
    receiver.choose_status = lambda payload: 204
    wait_until(lambda: not desk.desk.outbox.pending_keys)
    assert list_kept_texts(receiver) == ["Alarm", "Threat"]
    assert desk.get_json("/api/health")["problems"] == []


def test_the_timeout_is_configurable(start_desk, receiver):
    assert DeskConfig().webhook_timeout_s == 30
    receiver.choose_status = lambda payload: time.sleep(1) or 204
    desk = start_desk(webhook_timeout_s=0.2)
    desk.publish(ALARM)
    assert "no response within 0.2 s" in wait_until(desk.desk.list_problems)[0]


def test_retry_after_pauses_new_notifications_too_and_a_threat_then_goes_first(
    start_desk, receiver
):
    request_times = []

    def choose_status(payload):
        request_times.append(time.monotonic())
        return 429 if len(request_times) == 1 else 204

    receiver.choose_status, receiver.response_headers = choose_status, {429: {"Retry-After": "4"}}
    desk = start_desk()
    desk.publish(ALARM)
    assert "HTTP 429, Retry-After 4 s" in wait_until(desk.desk.list_problems)[0]
    desk.publish(*(build_decision(region, 1, build_source(f"{region}-1")) for region in (1, 2, 3)))
    desk.http.get("/api/incidents/3-1/cap")
    desk.post_action("/api/incidents/3-1/disposition", disposition="threat")
    wait_until(lambda: len(receiver.list_events()) == 5)
    assert request_times[1] - request_times[0] >= 4
    assert receiver.list_events()[0] == ("3-1", "opened")


@pytest.mark.parametrize(
    ("text", "expected_s"),
    [
        ("120", 120),
        ("0", 0),
        (formatdate(1090, usegmt=True), 90),
        ("Thu Jan  1 00:18:10 1970", 90),
        (formatdate(10, usegmt=True), 0),
        *((text, None) for text in ("", "-5", "nan", "soon", "1 Jan 99999999999 00:00:00 GMT")),
    ],
)
def test_retry_after_is_a_number_of_seconds_or_a_date(text, expected_s):
    assert parse_retry_after(text, 1000) == expected_s


def test_a_password_goes_only_into_the_authorization_header(start_desk, receiver, capfd):
    def set_password(password):
        url = receiver.url.replace("//", f"//pager:{password}@")
        desk.config = Config(desk=DeskConfig(webhook_url=url, escalation_s=1e6))
        desk.restart()

    receiver.choose_status = lambda payload: 401
    desk = start_desk()
    set_password("hunter%2F@2")
    desk.publish(ALARM)
    wait_until(desk.desk.list_problems)
    expected = "Basic " + base64.b64encode(b"pager:hunter/@2").decode()
    assert receiver.requests[0][1]["Authorization"] == expected
    paths = ("/api/health", "/api/overview", "/api/site", "/api/handover", "/api/cap", "/metrics")
    outputs = [desk.http.get(path).raise_for_status().content for path in paths]
    receiver.choose_status = lambda payload: 204
    set_password("hunter3")
    wait_until(lambda: not desk.desk.outbox.pending_keys)
    desk.http.get("/api/incidents/0-1/cap")
    desk.stop()
    assert len(desk.desk.outbox.notifications) == 1, "a new password is not a new receiver"
    outputs += [path.read_bytes() for path in desk.directory.iterdir()]
    outputs += [body for _, _, body in receiver.requests]
    outputs += [text.encode() for text in capfd.readouterr()]
    assert not any(b"hunter" in output for output in outputs)


@pytest.mark.parametrize(
    ("key", "url", "expected_text"),
    [
        ("webhook_url", "https://user:hunter 2@pager.test/", "a space as %20"),
        ("webhook_url", "https://user:hunter#2@pager.test/", "# as %23"),
        ("webhook_url", "pager.test/hunter", "expected a URL such as"),
        ("tile_url", "https://user:hunter@tiles.test/{z}/{x}/{y}", "remove user:password@"),
    ],
)
def test_an_unusable_url_is_explained_without_its_password(tmp_path, key, url, expected_text):
    path = tmp_path / "config.toml"
    path.write_text(f"[desk]\nsender = 'a'\n{key} = {json.dumps(url)}")
    with pytest.raises(InputError, match=f"line 3: desk.{key}: .*{expected_text}") as caught:
        read_config(path)
    assert "hunter" not in str(caught.value).replace(str(path), "")


@pytest.mark.parametrize(
    "url", ["https://a:hunter@desk.test", "https://a:hunter/2@desk.test", "http://desk.test/hunter"]
)
def test_a_refused_option_does_not_quote_its_url(url):
    with pytest.raises(InputError, match="--peer") as caught:
        check_url(url, "--peer")
    assert "hunter" not in str(caught.value)
