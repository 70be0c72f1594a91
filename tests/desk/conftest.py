import itertools
import os
import shutil
import subprocess
import threading

import pytest

from tests.desk.recording_server import RecordingServer
from tests.desk.scripted_desk import IsolatedPair, ScriptedDesk, build_plan, start_clock, wait_until
from tests.desk.virtual_desk import VirtualClock, VirtualDesk
from tests.desk.webhook_receiver import WebhookReceiver


@pytest.fixture
def create_desk(tmp_path):
    """Return a factory of desks that are bound to a port, but not yet started."""
    desks = []
    numbers = itertools.count()
    clock = start_clock()

    def create(**options) -> ScriptedDesk:
        options.setdefault("clock", clock)
        desks.append(ScriptedDesk(tmp_path / f"desk-{next(numbers)}", **options))
        return desks[-1]

    yield create
    for desk in desks:
        desk.stop()
        desk.http.close()


@pytest.fixture
def desk(create_desk) -> ScriptedDesk:
    return create_desk().start()


@pytest.fixture
def desk_pair(create_desk):
    first, second = create_desk(), create_desk(plan=build_plan(desk_index=1))
    first.options["peer_urls"], second.options["peer_urls"] = (second.url,), (first.url,)
    first.start(), second.start()
    wait_until(lambda: not first.desk.list_problems() and not second.desk.list_problems())
    return first, second


@pytest.fixture
def long_replication_timeout(monkeypatch):
    """For a test that expects 200: a peer with a slow disk needs over the usual 2 s to confirm."""
    monkeypatch.setattr("gammamesh.desk.api.actions.REPLICATION_TIMEOUT_S", 30.0)


@pytest.fixture
def isolated_pair(create_desk) -> IsolatedPair:
    return IsolatedPair([create_desk(plan=build_plan(desk_index=i)).start() for i in range(2)])


def require_program(name: str) -> None:
    """Skip the test without the program `name`, except in CI, where that is a failure."""
    if shutil.which(name) is None:
        (pytest.fail if os.environ.get("CI") else pytest.skip)(f"{name} is not on PATH")


@pytest.fixture
def promtool():
    require_program("promtool")


@pytest.fixture(scope="module")
def browser():
    require_program("chromium")
    from tests.desk.chromium import launch_chromium

    with launch_chromium() as browser:
        yield browser


def open_page(browser, **context_options):
    """Yield a page that fails its test on any script error or violation of the security policy."""
    errors = []
    page = browser.new_context(**context_options).new_page()
    page.on("pageerror", lambda error: errors.append(error.stack))
    page.on("console", lambda entry: "Security Policy" in entry.text and errors.append(entry.text))
    yield page
    page.context.close()
    assert errors == []


@pytest.fixture
def page(browser):
    yield from open_page(browser, viewport={"width": 1440, "height": 900}, reduced_motion="reduce")


@pytest.fixture
def phone(browser):
    from tests.desk.chromium import TIMEOUT_MS
    from tests.desk.console.screen import PHONE_VIEWPORT

    options = {"is_mobile": True, "has_touch": True, "permissions": ["geolocation"]}
    for page in open_page(browser, viewport=PHONE_VIEWPORT, **options):
        page.set_default_timeout(TIMEOUT_MS)
        yield page


@pytest.fixture
def clock(monkeypatch) -> VirtualClock:
    return VirtualClock(monkeypatch)


@pytest.fixture
def virtual_desk(clock) -> VirtualDesk:
    return VirtualDesk(clock)


@pytest.fixture
def tls_paths(tmp_path):
    """A self-signed certificate for 127.0.0.1, and its key."""
    certificate, key = tmp_path / "desk.pem", tmp_path / "desk.key"
    options = "req -x509 -newkey ed25519 -nodes -subj /CN=desk -addext subjectAltName=IP:127.0.0.1"
    command = ["openssl", *options.split(), "-keyout", key, "-out", certificate]
    subprocess.run(command, check=True, capture_output=True)
    return certificate, key


@pytest.fixture
def receiver():
    with WebhookReceiver() as server:
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        yield server
        server.shutdown()


@pytest.fixture
def start_server():
    servers = []

    def start(tls_context=None, body=b""):
        servers.append(RecordingServer(tls_context, body))
        threading.Thread(target=servers[-1].serve_forever, args=(0.05,)).start()
        return servers[-1]

    yield start
    for server in servers:
        server.shutdown()
        server.socket.close()
