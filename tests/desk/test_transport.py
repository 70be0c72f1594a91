"""TLS and proxies between a desk and its webhook receiver or peer, all on loopback."""

import contextlib
import select
import socket
import ssl

import httpx
import pytest

from gammamesh.desk.outbound import load_tls_context
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from gammamesh.model.errors import InputError
from tests.desk.scripted_desk import build_decision, build_source, wait_until

ALARM = build_decision(0, 1, build_source("0-1"))
PROXY_VARIABLES = ("http_proxy", "https_proxy", "all_proxy", "no_proxy")


@pytest.fixture(autouse=True)
def clear_proxy_variables(monkeypatch):
    for name in PROXY_VARIABLES:
        monkeypatch.delenv(name, raising=False)
        monkeypatch.delenv(name.upper(), raising=False)


@pytest.fixture(params=[ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3], ids=["1.2", "1.3"])
def mutual_tls_server(request, start_server, tls_paths, monkeypatch):
    """A server that requires a client certificate, and that SSL_CERT_FILE trusts."""
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=tls_paths[0])
    context.load_cert_chain(*tls_paths)
    context.verify_mode, context.maximum_version = ssl.CERT_REQUIRED, request.param
    monkeypatch.setenv("SSL_CERT_FILE", str(tls_paths[0]))
    return start_server(context)


def start_sender(create_desk, url):
    desk = create_desk(config=Config(desk=DeskConfig(webhook_url=url, escalation_s=1e6))).start()
    desk.publish(ALARM)
    return desk


def wait_for_problem(desk, text):
    wait_until(lambda: desk.failure or text in str(desk.desk.list_problems()))
    assert desk.failure is None
    assert text in str(desk.get_json("/api/health")["problems"])


def test_notification_waits_until_the_desk_has_a_client_certificate(
    create_desk, mutual_tls_server, tls_paths
):
    desk = start_sender(create_desk, mutual_tls_server.url)
    wait_for_problem(desk, "ALERT")
    desk.restart()
    wait_for_problem(desk, "ALERT")
    assert desk.get_json("/api/regions/0")["verdict"] == "alarm"
    assert mutual_tls_server.methods == []
    desk.options["webhook_tls_context"] = load_tls_context(None, *tls_paths)
    desk.restart()
    wait_until(lambda: desk.get_json("/api/health")["pending_webhook_count"] == 0)
    assert mutual_tls_server.methods == ["POST"]


def test_peer_that_requires_a_client_certificate_is_reported(create_desk, mutual_tls_server):
    wait_for_problem(create_desk(peer_urls=(mutual_tls_server.url,)).start(), "ALERT")


@pytest.mark.parametrize("body", [b"<html>", b'{"epoch": "\xff", "offset": 0, "records": []}'])
def test_peer_that_is_not_a_desk_is_reported(create_desk, start_server, body):
    server = start_server(body=body)
    wait_for_problem(create_desk(peer_urls=(server.url,)).start(), server.url)


def test_records_cross_tls_only_to_a_desk_that_trusts_the_certificate(create_desk, tls_paths):
    secure = create_desk(tls_paths=tls_paths).start()
    context = load_tls_context(tls_paths[0])
    trusting = create_desk(peer_urls=(secure.url,), peer_tls_context=context).start()
    distrusting = create_desk(peer_urls=(secure.url,)).start()
    with httpx.Client(headers=secure.http.headers, verify=context, trust_env=False) as client:
        record = client.post(f"{secure.url}/api/handover", json={"operator": "Operator 1"}).json()
    records = wait_until(lambda: trusting.get_json("/api/records")["records"])
    assert [item["id"] for item in records] == [record["id"]]
    wait_for_problem(distrusting, "CERTIFICATE_VERIFY_FAILED")
    assert distrusting.get_json("/api/records")["records"] == []


def test_loopback_webhooks_and_peers_ignore_proxy_variables(create_desk, start_server, monkeypatch):
    proxy, receiver, peer = start_server(), start_server(), start_server()
    for name in ("http_proxy", "ALL_PROXY"):
        monkeypatch.setenv(name, proxy.url)
    start_sender(create_desk, receiver.url)
    create_desk(peer_urls=(peer.url,)).start()
    wait_until(lambda: proxy.methods or (receiver.methods and peer.methods))
    assert proxy.methods == []


@pytest.mark.parametrize(("scheme", "cause"), [("http", "502"), ("socks4", "proxy")])
def test_remote_webhook_uses_the_proxy_and_reports_its_failure(
    create_desk, start_server, monkeypatch, scheme, cause
):
    monkeypatch.setattr("gammamesh.desk.notifications.webhook.is_loopback", lambda host: False)
    proxy, receiver = start_server(), start_server()
    monkeypatch.setenv("https_proxy", proxy.url.replace("http", scheme))
    wait_for_problem(start_sender(create_desk, receiver.url.replace("http", "https")), cause)


def test_missing_authority_file_is_reported(create_desk, start_server, monkeypatch, tmp_path):
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "missing.pem"))
    url = start_server().url.replace("http", "https")
    wait_for_problem(start_sender(create_desk, url), "No such file")


def test_unusable_client_certificate_files_are_named(tls_paths):
    certificate, key = tls_paths
    for paths, message in (
        ((key, None, None), "desk.key: no usable certificate"),
        ((None, certificate, None), "desk.pem: no usable certificate and key"),
        ((None, None, key), "desk.key: a client key needs its certificate"),
    ):
        with pytest.raises(InputError, match=message):
            load_tls_context(*paths)


def test_unfinished_handshakes_are_bounded_and_displace_no_stream(
    create_desk, tls_paths, monkeypatch
):
    monkeypatch.setattr("gammamesh.desk.http.server.MAX_CONNECTION_COUNT", 10)
    desk = create_desk(tls_paths=tls_paths).start()
    context, address = load_tls_context(tls_paths[0]), ("127.0.0.1", httpx.URL(desk.url).port)
    with (
        httpx.Client(headers=desk.http.headers, verify=context, trust_env=False) as client,
        client.stream("GET", f"{desk.url}/api/events?start=now", timeout=60) as response,
        contextlib.ExitStack() as stack,
    ):
        sockets = [stack.enter_context(socket.create_connection(address)) for _ in range(40)]
        wait_until(lambda: len(select.select(sockets, [], [], 0)[0]) >= 30, 30)
        desk.publish(ALARM)
        assert "event: decision" in response.iter_lines()
        assert client.get(f"{desk.url}/api/regions/0", timeout=60).json()["verdict"] == "alarm"
