"""What leaves the desk: webhooks, CAP, GeoJSON, CSV and metrics."""

import asyncio
import base64
import csv
import hashlib
import hmac
import io
import json
import re
import time
from datetime import datetime
from pathlib import Path
from urllib.parse import urljoin

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from lxml import etree
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from gammamesh.desk.api.support import ENCODING_BATCH_SIZE, encode_long_list
from gammamesh.desk.notifications.cap import build_atom_feed, build_cap_message
from gammamesh.desk.site_map import Outline
from gammamesh.importers.config_file import read_config
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from gammamesh.model.errors import InputError
from tests.desk.scripted_desk import (
    CREDENTIALS,
    build_decision,
    build_plan,
    build_source,
    wait_until,
)
from tests.desk.test_known_sources import CLINIC
from tests.desk.virtual_desk import VirtualClock, VirtualDesk

REPOSITORY = Path(__file__).parents[2]
CAP_SCHEMA_PATH = REPOSITORY.parent / "shared" / "data" / "CAP-v1.2.xsd"
ALARM = build_decision(0, 1, build_source("0-1", x_m=0.0, y_m=0.0))
MARKUP = '</description><b a="1">&amp; ]]>'


def test_webhook_is_signed_and_retried_across_a_restart(create_desk, receiver):
    receiver.choose_status = lambda payload: 500
    config = Config(desk=DeskConfig(webhook_url=receiver.url, escalation_s=1e6))
    desk = create_desk(config=config).start()
    desk.publish(ALARM)
    assert "HTTP 500" in wait_until(lambda: desk.get_json("/api/health")["problems"])[0]
    desk.stop()
    receiver.choose_status = lambda payload: 204
    desk.start()
    wait_until(lambda: desk.get_json("/api/health")["pending_webhook_count"] == 0)
    desk.restart()
    desk.post_action("/api/incidents/0-1/disposition", disposition="threat")
    wait_until(lambda: ("0-1", "disposition") in receiver.list_events())
    assert receiver.list_events() == [("0-1", "opened"), ("0-1", "disposition")]
    attempts = receiver.requests[:-1]
    assert len({(headers["Idempotency-Key"], body) for _, headers, body in attempts}) == 1
    secret = base64.b64decode(CREDENTIALS.webhook_secret[len("whsec_") :])
    for _, headers, body in receiver.requests:
        content = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
        digest = base64.b64encode(hmac.new(secret, content, hashlib.sha256).digest()).decode()
        assert headers["webhook-signature"] == f"v1,{digest}"


def test_refused_notification_does_not_block_other_incidents(create_desk, receiver):
    receiver.choose_status = lambda payload: 400 if ".0-1." in payload["key"] else 204
    desk = create_desk(config=Config(desk=DeskConfig(webhook_url=receiver.url))).start()
    desk.publish(ALARM, build_decision(1, 1, build_source("1-1")))
    assert wait_until(receiver.list_events)[0] == ("1-1", "opened")


def test_only_unacknowledged_incidents_escalate_and_only_once(create_desk, receiver):
    desk = create_desk().start()
    desk.publish(ALARM, build_decision(1, 1, build_source("1-1")))
    desk.post_action("/api/incidents/0-1/acknowledge")
    settings = DeskConfig(webhook_url=receiver.url, escalation_s=0.1, webhook_events=("escalated",))
    desk.config = Config(desk=settings)
    desk.restart()
    wait_until(lambda: receiver.requests and not desk.desk.outbox.pending_keys)
    desk.restart()
    desk.publish(build_decision(2, 1, build_source("2-1")))
    wait_until(lambda: len(receiver.requests) >= 2)
    assert receiver.list_events() == [("1-1", "escalated"), ("2-1", "escalated")]
    assert desk.get_json("/api/incidents/1-1")["escalated"]


def collect_cap_messages(desk):
    """Take an incident through its life, and return its CAP messages from the feed."""
    desk.publish(ALARM)
    desk.http.get("/api/incidents/0-1/cap").raise_for_status()
    desk.publish(build_decision(0, 2, build_source("0-1", x_m=60.0)))
    desk.http.get("/api/incidents/0-1/cap").raise_for_status()
    desk.publish(build_decision(0, 3))
    wait_until(lambda: "Signal lost" in desk.http.get("/api/incidents/0-1/cap").text)
    desk.post_action("/api/incidents/0-1/disposition", disposition="innocent", text=MARKUP)
    desk.http.get("/api/incidents/0-1/cap").raise_for_status()
    links = etree.fromstring(desk.http.get("/api/cap").content).findall(".//{*}link")
    urls = [urljoin(f"{desk.url}/api/cap", link.get("href")) for link in links[::-1]]
    return [etree.fromstring(desk.http.get(url).content) for url in urls]


@pytest.fixture(autouse=True)
def skip_handover_delay(monkeypatch):
    monkeypatch.setattr("gammamesh.desk.notifications.announcer.REGION_HANDOVER_S", 0.0)


@pytest.mark.parametrize(("is_drill", "status"), [(False, "Actual"), (True, "Exercise")])
def test_cap_all_clear_follows_only_the_disposition(create_desk, is_drill, status):
    messages = collect_cap_messages(create_desk(is_drill=is_drill).start())

    def list_texts(tag):
        return [message.findtext(f".//{{*}}{tag}") for message in messages]

    assert list_texts("status") == [status] * 4
    assert list(map(bool, list_texts("note"))) == [is_drill] * 4
    assert list_texts("instruction") == [DeskConfig().instruction] * 3 + [None]
    assert list_texts("msgType") == ["Alert", "Update", "Update", "Update"]
    assert list_texts("responseType") == ["Assess", "Assess", "Assess", "AllClear"]
    names = zip(*map(list_texts, ("sender", "identifier", "sent")), strict=True)
    assert list_texts("references") == [None, *map(",".join, names)][:-1]
    assert list_texts("circle")[0] == "51.9,4.1 0.0140"
    assert list_texts("description")[-1].endswith(MARKUP)


@pytest.mark.skipif(not CAP_SCHEMA_PATH.exists(), reason="the CAP schema is absent")
@pytest.mark.parametrize("plan", [build_plan(), build_plan(crs=None)], ids=["crs", "no-crs"])
def test_cap_messages_are_valid_against_the_schema(create_desk, plan):
    schema = etree.XMLSchema(file=str(CAP_SCHEMA_PATH))
    messages = collect_cap_messages(create_desk(plan=plan, is_drill=not plan.crs).start())
    assert [schema.validate(message) for message in messages] == [True] * 4


def test_cap_names_the_place_expires_and_has_plain_decimals_near_greenwich(create_desk):
    plan = build_plan(crs="+proj=tmerc +lat_0=51.5 +lon_0=0 +datum=WGS84 +units=m")
    dock = Outline("pier", "Dock\x01 <1>", True, [[(-9, -9), (9, -9), (9, 9), (-9, 9), (-9, -9)]])
    desk = create_desk(plan=plan, outlines=[dock]).start()
    desk.publish(build_decision(0, 1, build_source("0-1", x_m=-2.0, y_m=0.0)))
    find_text = etree.fromstring(desk.http.get("/api/incidents/0-1/cap").content).findtext
    assert find_text(".//{*}circle") == "51.5,-0.0000288 0.0140"
    assert all("Dock <1>" in find_text(f".//{{*}}{tag}") for tag in ("headline", "areaDesc"))
    expires_at = datetime.fromisoformat(find_text(".//{*}expires")).timestamp()
    assert expires_at - time.time() == pytest.approx(24 * 3600, abs=600)


def test_the_feeds_links_resolve_under_a_proxys_prefix(desk):
    desk.publish(ALARM)
    key = etree.fromstring(desk.http.get("/api/incidents/0-1/cap").content).findtext(
        "{*}identifier"
    )
    href = etree.fromstring(desk.http.get("/api/cap").content).find(".//{*}link").get("href")
    assert urljoin("https://a.test/desk/api/cap", href) == f"https://a.test/desk/api/cap/{key}"


def test_a_known_sources_message_has_an_instruction(virtual_desk):
    virtual_desk.append_record("known_source", limits=CLINIC)
    virtual_desk.report()
    virtual_desk.update()
    (payload,) = virtual_desk.store.payloads.values()
    find_text = etree.fromstring(payload["cap"].encode()).findtext
    assert find_text(".//{*}responseType") == "Monitor"
    assert "No response is needed" in find_text(".//{*}instruction")


@settings(max_examples=50, deadline=None, derandomize=True)
@given(st.text(st.characters(exclude_categories=()) | st.sampled_from("\0\b\v\f\uffff<&")))
def test_cap_and_its_feed_parse_whatever_text_they_contain(text):
    with pytest.MonkeyPatch.context() as patch:
        desk = VirtualDesk(VirtualClock(patch))
        desk.report()
        incident = replace(desk["a"], headline=text, location_text=text, violation=text)
    notifications = list(desk.outbox.notifications.values())
    config = DeskConfig(site_name=text, instruction=text)
    message = etree.fromstring(
        build_cap_message(incident, notifications[0], [], config, False).encode()
    )
    assert message.findtext(".//{*}instruction")
    if text.isprintable():
        assert message.findtext(".//{*}senderName", "") == text
    assert etree.fromstring(build_atom_feed(notifications, config, 0).encode()).findtext(
        ".//{*}name"
    )


@pytest.mark.parametrize(
    ("line", "expected_text"),
    [
        (r'instruction = "Open S:\forms"', r"desk.instruction: .* U\+000C. For a backslash"),
        (r'site_name = "A\u000Bb"', r"desk.site_name: .* U\+000B"),
    ],
)
def test_a_configuration_with_a_control_character_is_refused(tmp_path, line, expected_text):
    path = tmp_path / "config.toml"
    path.write_text(f"[desk]\n{line}")
    with pytest.raises(InputError, match=f"line 2: {expected_text}"):
        read_config(path)
    path.write_text("[desk]\ninstruction = '''Call.\n\tOpen S:\\forms'''")
    assert read_config(path).desk.instruction == "Call.\n\tOpen S:\\forms"


def test_geojson_is_longitude_first_and_has_no_geometry_without_a_crs(create_desk):
    geometries = []
    for plan in (build_plan(), build_plan(crs=None)):
        desk = create_desk(plan=plan).start()
        desk.publish(ALARM)
        geometries.append(desk.get_json("/api/incidents.geojson")["features"][0]["geometry"])
    assert geometries == [{"type": "Point", "coordinates": [4.1, 51.9]}, None]


@pytest.mark.parametrize("count", [0, 1, ENCODING_BATCH_SIZE, 2 * ENCODING_BATCH_SIZE + 1])
def test_long_list_is_whole_and_lets_the_event_loop_run(count):
    async def encode_and_count_turns():
        task, turn_count = asyncio.create_task(encode_long_list(range(count), str)), 0
        while not task.done():
            await asyncio.sleep(0)
            turn_count += 1
        return json.loads(task.result()), turn_count

    items, turn_count = asyncio.run(encode_and_count_turns())
    assert items == list(map(str, range(count)))
    assert turn_count >= count / ENCODING_BATCH_SIZE


def test_csv_keeps_formulas_as_text_and_negative_numbers_as_numbers(desk):
    desk.publish(build_decision(0, 1, build_source("0-1", x_m=-5.0)))
    desk.post_action("/api/incidents/0-1/acknowledge", " =1+1", text='a,"b"\n@c')
    (row,) = csv.DictReader(
        io.StringIO(desk.http.get("/api/incidents.csv").content.decode("utf-8-sig"))
    )
    assert (row["acknowledged_by"], row["x_m"]) == ("' =1+1", "-5.0")
    assert row["notes"] == "' =1+1: a,\"b\"\n'@c"


@pytest.mark.parametrize("delimiter", [",", ";", "\t"])
def test_csv_has_no_formula_with_any_delimiter(desk, delimiter):
    desk.publish(build_decision(0, 1, build_source("0-1")))
    text = 'a;=1;; +2\n-3\n@4;""=5\t=6;\N{FULLWIDTH EQUALS SIGN}7; b-c=8'
    desk.post_action("/api/incidents/0-1/acknowledge", "A;=9", text=text)
    desk.post_action("/api/incidents/0-1/notes", "=10", text="d")
    content = desk.http.get("/api/incidents.csv").content.decode("utf-8-sig")
    rows = csv.reader(io.StringIO(content, newline=""), delimiter=delimiter)
    cells = [cell for row in rows for cell in row]
    assert [cell for cell in cells if re.match(r'[\s"]*[-=+@\uff1d]', cell)] == []
    (row,) = csv.DictReader(io.StringIO(content, newline=""))
    assert row["notes"].replace("'", "") == f"A;=9: {text}\n=10: d"
    assert "; b-c=8" in row["notes"]


def test_metrics_follow_the_desk_and_cover_the_alert_rules(desk):
    desk.publish(ALARM, build_decision(1, 1))
    desk.link.lost_regions.add(1)
    values = {
        (sample.name, *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(desk.http.get("/metrics").text)
        for sample in family.samples
    }
    assert values["gammamesh_region_status", "0", "alarm"] == 1
    assert values["gammamesh_region_status", "1", "clear"] == 0
    assert values["gammamesh_region_evidence_age_seconds", "1"] == 42
    assert values["gammamesh_unacknowledged_incidents",] == 1
    rules = (REPOSITORY / "deploy" / "prometheus-rules.yml").read_text()
    # A desk without TLS has no certificate, and so no sample of this one.
    names = {"gammamesh_certificate_expiry_timestamp_seconds", *(key[0] for key in values)}
    assert set(re.findall(r"gammamesh_\w+", rules)) <= names
