"""Markers on a TAK server, as a second client of that server receives them."""

import math
import signal
import socket
from datetime import datetime

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from lxml import etree
from pyproj import Transformer

from gammamesh.desk.notifications.cot import Marker, encode_marker
from gammamesh.desk.outbound import load_tls_context
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from gammamesh.model.decision import Reason
from tests.desk.scripted_desk import CRS, build_decision, build_plan, build_source, wait_until
from tests.desk.tak_server import TakClient, TakServer
from tests.desk.test_previews import publish_preview

TO_SITE = Transformer.from_crs("EPSG:4326", CRS, always_xy=True)
ALARM = build_decision(0, 1, build_source("0-1"))


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr("gammamesh.desk.notifications.tak.RENEWAL_INTERVAL_S", 0.3)
    monkeypatch.setattr("gammamesh.desk.notifications.tak.RECONNECT_INTERVAL_S", 0.1)


@pytest.fixture
def server(tmp_path, request):
    tls_paths = request.getfixturevalue("tls_paths") if hasattr(request, "param") else ()
    server = TakServer(tmp_path, tls_paths)
    server.start()
    yield server
    server.stop()


def build_config(server):
    return Config(desk=DeskConfig(tak_url=server.url, escalation_s=1e6))


def compute_error_m(event, x_m, y_m):
    point = event.find("point")
    return math.dist(TO_SITE.transform(point.get("lon"), point.get("lat")), (x_m, y_m))


def compute_lifetime_s(event):
    start, stale = (datetime.fromisoformat(event.get(name)) for name in ("start", "stale"))
    return round((stale - start).total_seconds())


def list_problems(desk):
    return desk.get_json("/api/health")["problems"]


def test_one_marker_follows_the_incident_and_goes_stale_when_it_closes(create_desk, server):
    client, desk = TakClient(server), create_desk(config=build_config(server)).start()
    desk.publish(ALARM)
    first = client.wait_for_event()
    assert compute_error_m(first, 100, 120) < 0.2
    assert float(first.find("point").get("ce")) == pytest.approx(14 / 2.448, abs=0.05)
    assert first.get("type") == "a-u-G"
    source = build_source("0-1", x_m=140.0, is_moving=True, velocity_m_s=(3.0, -3.0))
    desk.publish(build_decision(0, 2, source))
    track = client.wait_for_event(lambda item: compute_error_m(item, 140, 120) < 0.2)[1][1]
    assert (track.get("course"), track.get("speed")) == ("135.0", "4.24")
    desk.post_action("/api/incidents/0-1/disposition", disposition="threat")
    client.wait_for_event(lambda item: item.get("type") == "a-h-G")
    desk.publish(build_decision(0, 3))
    lost = client.wait_for_event(lambda item: "last known" in item.findtext(".//remarks"))
    assert compute_lifetime_s(lost) == 60
    desk.post_action("/api/incidents/0-1/disposition", disposition="resolved")
    last = client.wait_for_event(lambda item: compute_lifetime_s(item) == 1)
    assert last.findtext(".//remarks").startswith("All clear")
    assert {event.get("uid") for _, event in client.events} == {"gammamesh.test.0-1"}


def test_a_merge_ends_the_absorbed_marker(create_desk, server):
    client = TakClient(server)
    desk = create_desk(config=build_config(server), is_drill=True).start()
    desk.publish(ALARM, build_decision(1, 1, build_source("1-1")))
    client.wait_for_event(lambda item: item.get("uid").endswith("1-1"))
    desk.publish(build_decision(1, 2, build_source("1-1", merged_into="0-1")))
    ended = client.wait_for_event(lambda item: compute_lifetime_s(item) == 1)
    assert ended.get("uid") == "gammamesh.test.1-1"
    assert ended.find(".//contact").get("callsign") == "EXERCISE: Gamma 1-1"


def test_a_dead_server_is_named_and_gets_every_incident_when_it_returns(create_desk, server):
    desk = create_desk(config=build_config(server)).start()
    server.stop()
    desk.publish(ALARM)
    assert f"TAK server at {server.url}" in wait_until(lambda: list_problems(desk))[0]
    assert "gammamesh_tak_failed 1.0" in desk.http.get("/metrics").text
    server.start()
    assert TakClient(server).wait_for_event().get("uid") == "gammamesh.test.0-1"
    wait_until(lambda: not list_problems(desk))


@pytest.mark.parametrize("scheme", ["tcp", "tls"])
def test_a_server_that_closes_at_once_does_not_end_the_desk(create_desk, scheme):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"{scheme}://127.0.0.1:{listener.getsockname()[1]}"
        desk = create_desk(config=Config(desk=DeskConfig(tak_url=url))).start()
        desk.publish(ALARM)
        for _ in range(5):
            listener.accept()[0].close()
        assert (url in list_problems(desk)[0], desk.failure) == (True, None)


def test_a_hung_server_is_named(create_desk, server, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.notifications.tak.SILENCE_TIMEOUT_S", 2.0)
    desk = create_desk(config=build_config(server)).start()
    wait_until(lambda: desk.desk.tak._does_server_answer)
    server.process.send_signal(signal.SIGSTOP)
    assert "does not answer" in wait_until(lambda: list_problems(desk))[0]


@pytest.mark.parametrize("server", ["tls"], indirect=True)
def test_a_server_with_tls_needs_the_client_certificate(create_desk, server, tls_paths):
    trusting, identified = (
        load_tls_context(tls_paths[0]),
        load_tls_context(*tls_paths[:1], *tls_paths),
    )
    client, config = TakClient(server, identified), build_config(server)
    refused = create_desk(config=config, tak_tls_context=trusting).start()
    assert "TAK server" in wait_until(lambda: list_problems(refused))[0]
    create_desk(config=config, tak_tls_context=identified).start().publish(ALARM)
    assert compute_error_m(client.wait_for_event(), 100, 120) < 0.2


def test_a_desk_that_is_behind_its_peer_does_not_move_the_marker_back(create_desk, server):
    config = build_config(server)
    first, second = (create_desk(config=config, plan=build_plan(desk_index=i)) for i in range(2))
    first.options["peer_urls"], second.options["peer_urls"] = (second.url,), (first.url,)
    first.start().publish(ALARM, build_decision(0, 2, build_source("0-1", x_m=160.0)))
    second.start().publish(ALARM)
    wait_until(lambda: second.desk.peers[0].is_ahead([1, 0, 0, 0], [0]))
    client = TakClient(server)
    wait_until(lambda: len(client.events) >= 4)
    assert max(compute_error_m(event, 160, 120) for _, event in client.events) < 0.2
    first.stop()
    client.wait_for_event(lambda item: compute_error_m(item, 100, 120) < 0.2)


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_backlog_withholds_no_marker(create_desk, server, is_lost):
    desk = create_desk(config=build_config(server)).start()
    desk.publish(ALARM, *[build_decision(0, 2)] * is_lost)
    if is_lost:
        desk.link.status_changes[0] = {"reason": Reason.CATCHING_UP}
    else:
        publish_preview(desk, build_decision(0, 9, build_source("0-1")))
    client = TakClient(server)
    event_count = len(client.events)
    wait_until(lambda: len(client.events) >= event_count + 3)


def test_a_site_without_a_projection_says_why_it_has_no_markers(create_desk):
    config = Config(desk=DeskConfig(tak_url="tcp://127.0.0.1:8087"))
    desk = create_desk(config=config, plan=build_plan(crs=None)).start()
    assert "no projection" in list_problems(desk)[-1]


@pytest.mark.parametrize("url", ["https://a:1", "tls://a", "tls://a:0", "tls://u:p@a:1", "a:8089"])
def test_an_invalid_url_is_refused(url):
    with pytest.raises(ValueError, match="tak_url: expected tls://HOST:PORT"):
        DeskConfig(tak_url=url)


@settings(max_examples=50, deadline=None, derandomize=True)
@given(st.text(st.characters(exclude_categories=()) | st.sampled_from('\0\uffff<&"')))
def test_text_stays_text_and_degrees_have_no_exponent(text):
    marker = Marker("a", "a-u-G", text, text, 51.5, -2.88e-5, 10.0, None, 0.0, True)
    event = etree.fromstring(encode_marker(marker, 0.0))
    assert (event.find("point").get("lon"), event.get("opex")) == ("-0.0000288", "e")
    if text.isprintable():
        assert event.find(".//contact").get("callsign") == event.findtext(".//remarks", "") == text
