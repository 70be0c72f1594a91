"""An action waits 2 s for the peer. The desks' timers stand still, so CPU load cannot expire it."""

import asyncio
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.desk.scripted_desk import wait_until
from tests.desk.test_attachments import attach_file
from tests.desk.test_operations import ALARM, INCIDENT


class ManualClockLoop(asyncio.SelectorEventLoop):
    """Follows the monotonic clock until `elapsed_s` is set."""

    elapsed_s = None

    def time(self):
        if self.elapsed_s is None:
            self._origin_s = time.monotonic()
        return self._origin_s + (self.elapsed_s or 0)

    def set_elapsed_time(self, elapsed_s):
        """Return once the timers that are due have fired."""

        async def set_time():
            self.elapsed_s = elapsed_s
            for _ in range(10):
                await asyncio.sleep(0)

        asyncio.run_coroutine_threadsafe(set_time(), self).result()


def run_on_manual_clock(coroutine):
    with asyncio.Runner(loop_factory=ManualClockLoop) as runner:
        runner.run(coroutine)


@pytest.fixture
def frozen_pair(monkeypatch, request):
    monkeypatch.setattr("uvloop.run", run_on_manual_clock)
    desks = request.getfixturevalue("desk_pair")
    for desk in desks:
        desk.publish(ALARM)
    for desk in desks:
        desk._loop.set_elapsed_time(0)
    yield desks
    for desk in desks:
        desk._loop.set_elapsed_time(None)


def post_note(desk):
    return desk.http.post(f"{INCIDENT}/notes", json={"operator": "Operator 1", "text": "a"})


def post_threat(desk):
    body = {"operator": "Operator 1", "disposition": "threat"}
    return desk.http.post(f"{INCIDENT}/disposition", json=body)


@pytest.mark.parametrize("post_action", [post_note, post_threat, attach_file])
def test_a_prompt_peer_confirms_without_waiting_for_any_timer(frozen_pair, post_action):
    assert post_action(frozen_pair[0]).status_code == 200


@pytest.mark.parametrize(("stall_s", "expected_status"), [(1.99, 200), (2.01, 202)])
def test_a_stalled_peer_has_2_s_to_confirm(frozen_pair, monkeypatch, stall_s, expected_status):
    first, second = frozen_pair
    is_waiting, is_resumed = threading.Event(), threading.Event()
    wait_for_replication = first.desk.log.wait_for_replication

    async def signal_and_wait(*arguments):
        is_waiting.set()
        await wait_for_replication(*arguments)

    monkeypatch.setattr(first.desk.log, "wait_for_replication", signal_and_wait)
    second._loop.call_soon_threadsafe(is_resumed.wait)
    with ThreadPoolExecutor() as executor:
        try:
            response = executor.submit(post_note, first)
            wait_until(is_waiting.is_set)
            first._loop.set_elapsed_time(stall_s)
            if expected_status == 202:
                wait_until(response.done)
        finally:
            is_resumed.set()
    assert response.result().status_code == expected_status
