"""Clients that never read cost a desk a bounded amount of memory, and do not disturb others."""

import asyncio
import contextlib
import io
import itertools
import math
import socket
import tracemalloc
from unittest import mock
from urllib.parse import urlsplit

import pytest

from gammamesh.desk.http import backpressure, server
from gammamesh.model.decision import BatchReference
from tests.desk.scripted_desk import CREDENTIALS, build_decision, build_source, wait_until

DECISION_COUNT = 250
CLIENT_COUNT = 40
BATCHES = tuple(BatchReference(slot, 3700, 3731) for slot in range(100))


@pytest.fixture
def open_client(desk):
    """Return a function that sends requests to a desk with a long log, and reads nothing."""
    sequences = range(1, DECISION_COUNT + 1)
    desk.publish(*(build_decision(0, n, build_source("0-1"), batches=BATCHES) for n in sequences))

    def open_client(path, request_count=1):
        client = stack.enter_context(socket.socket())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.settimeout(60)
        client.connect(("127.0.0.1", urlsplit(desk.url).port))
        headers = f"Host: desk\r\nAuthorization: Bearer {CREDENTIALS.viewer_token}\r\n"
        client.sendall(f"GET {path} HTTP/1.1\r\n{headers}\r\n".encode() * request_count)
        return client

    with contextlib.ExitStack() as stack:
        yield open_client


def wait_until_dropped(capsys, client_count):
    log = io.StringIO()

    def count_drops():
        log.write(capsys.readouterr().err)
        return log.getvalue().count("client_dropped")

    wait_until(lambda: count_drops() >= client_count, 300)


@pytest.mark.parametrize(
    ("path", "request_count"),
    [
        ("/api/events?start=beginning", 1),
        ("/api/regions/0/decisions", 1),
        ("/api/regions/0/decisions?limit=8", 500),
    ],
)
def test_each_client_holds_little_memory_until_it_is_dropped(
    desk, open_client, monkeypatch, capsys, path, request_count
):
    monkeypatch.setattr(backpressure, "STALL_TIMEOUT_S", 3.0)
    desk.get_json("/api/regions/0/decisions")
    tracemalloc.start()
    try:
        for _ in range(CLIENT_COUNT):
            open_client(path, request_count)
        wait_until_dropped(capsys, CLIENT_COUNT)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < CLIENT_COUNT * 2 * backpressure.CONNECTION_BYTES


@pytest.mark.parametrize("limit_name", ["SOFT_LIMIT_BYTES", "HARD_LIMIT_BYTES"])
def test_a_limit_drops_the_stalled_clients_and_not_a_reader(
    desk, open_client, monkeypatch, capsys, limit_name
):
    monkeypatch.setattr(backpressure, "STALL_TIMEOUT_S", math.inf)
    monkeypatch.setattr(backpressure, limit_name, 10 * backpressure.CONNECTION_BYTES)
    for _ in range(CLIENT_COUNT):
        open_client("/api/events?start=beginning")
    wait_until_dropped(capsys, CLIENT_COUNT - 10)
    decisions = desk.get_json("/api/regions/0/decisions")
    assert [item["sequence"] for item in decisions] == list(range(1, DECISION_COUNT + 1))


@pytest.mark.parametrize(
    ("path", "request_count"), [("/", 0), ("/api/regions/0", 1), ("/api/events?start=now", 1)]
)
def test_connections_that_never_block_are_bounded_and_lock_nobody_out(
    desk, open_client, monkeypatch, capsys, path, request_count
):
    monkeypatch.setattr(server, "MAX_CONNECTION_COUNT", 10)
    for _ in range(CLIENT_COUNT):
        open_client(path, request_count)
    wait_until_dropped(capsys, CLIENT_COUNT - 10)
    assert desk.get_json("/api/regions/0")["sequence"] == DECISION_COUNT


def test_connections_without_a_request_displace_no_stream(desk, open_client, monkeypatch, capsys):
    monkeypatch.setattr(server, "MAX_CONNECTION_COUNT", 10)
    with desk.http.stream("GET", "/api/events?start=now") as response:
        for _ in range(CLIENT_COUNT):
            open_client("/", 0)
        wait_until_dropped(capsys, CLIENT_COUNT - 10)
        desk.publish(build_decision(0, DECISION_COUNT + 1))
        assert "event: decision" in response.iter_lines()


def test_six_downloads_of_16_mb_that_read_steadily_are_not_cut_off(monkeypatch):
    monkeypatch.setattr(
        backpressure, "time", mock.Mock(monotonic=itertools.count(0, 0.001).__next__)
    )

    async def send_file(scope, receive, send):
        await send({"type": "http.response.body", "body": bytes(16_000_000)})

    async def download_files():
        scopes = [{"client": index, "path": "/file"} for index in range(6)]
        await asyncio.gather(
            *(limiter(scope, None, lambda _: asyncio.sleep(0)) for scope in scopes)
        )

    aborted_scopes = []
    limiter = backpressure.BackpressureLimiter(send_file, aborted_scopes.append)
    asyncio.run(download_files())
    assert aborted_scopes == []
