"""The desk's work at a start does not grow with its backlog, and its benchmark runs."""

import contextlib
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from gammamesh.desk.geography import Geography
from gammamesh.desk.mirror.decision_mirror import Mirror
from gammamesh.desk.store.database import open_store
from tests.desk.scripted_desk import build_decision, build_plan, start_clock

BENCHMARK_PATH = Path(__file__).parents[2] / "benchmarks" / "desk_load.py"


def count_traced_events(function, *arguments):
    events, previous_trace = [], sys.gettrace()

    def trace(frame, event, argument):
        events.append(event)
        return trace

    sys.settrace(trace)
    try:
        function(*arguments)
    finally:
        sys.settrace(previous_trace)
    return len(events)


def test_reading_a_pending_decision_does_not_scan_the_others(tmp_path):
    with contextlib.closing(open_store(tmp_path, "test", 4)) as store:
        mirror = Mirror(store, Geography(build_plan().layouts, None), start_clock(), list)
        mirror.handle_decision(decision := build_decision(0, 1), 0.0)
        event_count = count_traced_events(mirror.read_decision, 0, 1)
        for sequence in range(1, 100):
            mirror.handle_decision(build_decision(1, sequence), 0.0)
        assert count_traced_events(mirror.read_decision, 0, 1) == event_count
        assert mirror.read_decision(0, 1) == decision


@pytest.mark.live
def test_the_load_benchmark_runs():
    options = "--detectors", "400", "--days", "1", "--duration-s", "2"
    environment = os.environ | {"PATH": ""}  # Without Chromium, it omits the slow console part.
    result = subprocess.run(
        [sys.executable, BENCHMARK_PATH, *options], capture_output=True, env=environment
    )
    assert result.returncode == 0, result.stderr[-2000:]
    figures = json.loads(result.stdout)
    assert figures["regions"] == 4
    assert figures["streams"]["delay"]["count"] > 0
