"""`gammamesh detector`, in place of the simulated detector of a live one-detector cluster."""

import itertools
import os
import subprocess
import time

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.desk.client import DeskClient
from gammamesh.model.reading import MAX_COUNT, NO_READING
from gammamesh.runtime import count_input
from gammamesh.simulator.launched import LaunchedCluster
from gammamesh.simulator.processes import GAMMAMESH_COMMAND

SPEED = 4
TIMEOUT_S = 120


def parse_all(chunks):
    return list(itertools.chain.from_iterable(count_input.parse_counts(chunks)))


def test_lines_may_end_in_any_way_and_span_chunks():
    assert parse_all([b"31\r\n2", b"9\r", b"\n\n 0 \n-1\r7"]) == [31, 29, 0, NO_READING]


def test_invalid_lines_are_reported_as_no_reading(capsys):
    chunks = [b"CPS 30\n3.5\n-2\n9999999999\n", b"0" * 5000, b"1\n8\n"]
    assert parse_all(chunks) == [NO_READING] * 5 + [8]
    assert "CPS 30" in capsys.readouterr().err


@given(st.lists(st.binary(max_size=20)))
def test_arbitrary_bytes_give_only_valid_counts(chunks):
    assert all(NO_READING <= count <= MAX_COUNT for count in parse_all(chunks))


def test_serial_port_is_reopened_and_partial_lines_are_dropped(tmp_path, monkeypatch):
    path = tmp_path / "port"

    def plug_in():
        controller, device = os.openpty()
        path.unlink(missing_ok=True)
        path.symlink_to(os.ttyname(device))
        os.close(device)
        return controller

    controller = plug_in()
    port = count_input.open_serial_port(str(path), 9600)
    batches = count_input.parse_counts(count_input.read_serial_port(port))
    os.write(controller, b"1\r\n32\r\n3")
    assert next(batches) == [NO_READING, 32]
    os.close(controller)
    controller = plug_in()
    monkeypatch.setattr(count_input, "REOPEN_INTERVAL_S", 0)
    monkeypatch.setattr(
        count_input,
        "log_event",
        lambda event, **_: event == "serial_port_reopened" and os.write(controller, b"5\n28\n"),
    )
    assert next(batches) == [NO_READING, 28]
    port.close()
    os.close(controller)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    (directory / "site.csv").write_text("id,x_m,y_m\ngate,0,0\n")
    np.save(directory / "counts.npy", np.random.default_rng(0).poisson(30, (4000, 1)).astype("i4"))
    files = ["--site", directory / "site.csv", "--counts", directory / "counts.npy"]
    options = ["--calibration-s", 600, "--speed", SPEED, "--nodes", 3]
    with LaunchedCluster(directory / "data", [*files, *options]) as cluster:
        cluster.kill_process("detectors-0")
        yield cluster


def build_command(cluster, *options):
    simulated = cluster.processes["detectors-0"].command
    shared = [
        f"{option}={simulated[simulated.index(option) + 1]}"
        for option in ("--plan", "--name", "--control")
    ]
    return [*GAMMAMESH_COMMAND, "detector", *shared, *options]


def read_logged_counts(cluster, first_s):
    client = DeskClient(cluster.description.desk_url, cluster.description.token)
    last_s = int(cluster.clock.read_site_time())
    records = client.get_json("/api/regions/0/readings", first_s=first_s, last_s=last_s)
    return [count for record in records for count in record["counts"] if count != NO_READING]


@pytest.mark.live
def test_counts_from_a_serial_port_reach_the_regions_log(cluster):
    controller, device = os.openpty()
    command = build_command(cluster, "--serial", os.ttyname(device))
    first_s = int(cluster.clock.read_site_time())
    deadline = time.monotonic() + TIMEOUT_S
    with subprocess.Popen(command) as process:
        try:
            counts = []
            while sum(count >= 1000 for count in counts) < 10:
                assert time.monotonic() < deadline and process.poll() is None
                for _ in range(20):
                    time_s = int(cluster.clock.read_site_time())
                    cluster.sleep_until(time_s + 1)
                    os.write(controller, b"%d\r\n" % (1000 + time_s))
                counts = read_logged_counts(cluster, first_s)
        finally:
            process.terminate()
    os.close(controller)
    os.close(device)
    sent_counts = [count for count in counts if count >= 1000]
    assert sent_counts == sorted(set(sent_counts))


@pytest.mark.live
def test_a_file_on_stdin_is_played_and_acknowledged_before_exit(cluster, tmp_path):
    first_s = int(cluster.clock.read_site_time())
    (tmp_path / "counts.txt").write_text("\n".join(map(str, range(100, 120))))
    with (tmp_path / "counts.txt").open() as file:
        subprocess.run(build_command(cluster), stdin=file, timeout=TIMEOUT_S, check=True)
    assert read_logged_counts(cluster, first_s)[-15:] == list(range(105, 120))


@pytest.mark.live
def test_a_missing_port_is_an_input_error(cluster, tmp_path):
    command = build_command(cluster, "--serial", tmp_path / "absent")
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2
    assert f"--serial {tmp_path / 'absent'}" in result.stderr
