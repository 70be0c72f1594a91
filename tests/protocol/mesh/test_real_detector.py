"""`gammamesh detector`, in place of the simulated detector of a live one-detector cluster."""

import os
import subprocess
import time

import numpy as np
import pytest

from gammamesh.desk.client import DeskClient, DeskError
from gammamesh.model.reading import NO_READING
from gammamesh.simulator.launched import LaunchedCluster
from gammamesh.simulator.processes import GAMMAMESH_COMMAND

SPEED = 4
TIMEOUT_S = 120

COUNTS = list(dict.fromkeys(np.random.default_rng(0).poisson(1e6, 2000).tolist()))
"""Distinct Poisson counts. A ramp would be taken for a running total."""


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
    try:
        records = client.get_json("/api/regions/0/readings", first_s=first_s, last_s=last_s)
    except DeskError as error:
        if error.status_code != 503:  # 503 asks for a retry, and the callers poll
            raise
        return []
    return [count for record in records for count in record["counts"] if count != NO_READING]


@pytest.mark.live
def test_counts_from_a_serial_port_reach_the_regions_log(cluster):
    controller, device = os.openpty()
    command = build_command(cluster, "--serial", os.ttyname(device))
    first_s = int(cluster.clock.read_site_time())
    deadline = time.monotonic() + TIMEOUT_S
    with subprocess.Popen(command) as process:
        try:
            counts, written_counts = [], []
            while sum(count >= 1000 for count in counts) < 10:
                assert time.monotonic() < deadline and process.poll() is None
                for _ in range(20):
                    time_s = int(cluster.clock.read_site_time())
                    cluster.sleep_until(time_s + 1)
                    written_counts.append(COUNTS[len(written_counts)])
                    os.write(controller, b"%d\r\n" % written_counts[-1])
                counts = read_logged_counts(cluster, first_s)
        finally:
            process.terminate()
    os.close(controller)
    os.close(device)
    sent_counts = [count for count in counts if count >= 1000]
    assert sent_counts == [count for count in written_counts if count in sent_counts]


@pytest.mark.live
def test_three_line_bursts_at_9600_baud_lose_no_count(cluster):
    def send_burst(counts):
        cluster.sleep_until(int(cluster.clock.read_site_time()) + len(counts))
        for byte in b"".join(b"%d.0\r\n" % count for count in counts):
            os.write(controller, bytes([byte]))
            time.sleep(10 / 9600 / SPEED)

    def send_until_logged(marker):
        while marker not in (counts := read_logged_counts(cluster, first_s)):
            assert time.monotonic() < deadline and process.poll() is None
            for _ in range(4):
                send_burst([marker] * 3)
        return counts

    controller, device = os.openpty()
    first_s = int(cluster.clock.read_site_time())
    deadline = time.monotonic() + TIMEOUT_S
    with subprocess.Popen(build_command(cluster, "--serial", os.ttyname(device))) as process:
        try:
            send_until_logged(500)
            for count in (600, 603, 606):
                send_burst(range(count, count + 3))
            # Lines that were held arrive by backfill, after the newer ones.
            while not set(range(600, 609)) <= set(counts := send_until_logged(501)):
                assert time.monotonic() < deadline, counts
                send_burst([501] * 3)
        finally:
            process.terminate()
    os.close(controller)
    os.close(device)
    assert [count for count in counts if 600 <= count < 700] == list(range(600, 609))


@pytest.mark.live
def test_a_file_on_stdin_is_played_and_acknowledged_before_exit(cluster, tmp_path):
    first_s = int(cluster.clock.read_site_time())
    (tmp_path / "counts.txt").write_text("\n".join(map(str, COUNTS[:20])))
    with (tmp_path / "counts.txt").open() as file:
        subprocess.run(build_command(cluster), stdin=file, timeout=TIMEOUT_S, check=True)
    assert read_logged_counts(cluster, first_s)[-15:] == COUNTS[5:20]


@pytest.mark.live
def test_a_missing_port_is_an_input_error(cluster, tmp_path):
    command = build_command(cluster, "--serial", tmp_path / "absent")
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2
    assert f"--serial {tmp_path / 'absent'}" in result.stderr


@pytest.mark.live
def test_open_gamma_events_reach_the_regions_log(cluster):
    controller, device = os.openpty()
    options = "--format", "opengamma", "--energy-calibration", "0,1", "--serial", os.ttyname(device)
    first_s = int(cluster.clock.read_site_time())
    deadline = time.monotonic() + TIMEOUT_S
    with subprocess.Popen(build_command(cluster, *options)) as process:
        try:
            assert os.read(controller, 64) == b"set out events\n"
            while not {701, 702} <= set(read_logged_counts(cluster, first_s)):
                assert time.monotonic() < deadline and process.poll() is None
                for count in [701, 702] * 5:
                    cluster.sleep_until(int(cluster.clock.read_site_time()) + 1)
                    os.write(controller, b"662;" * count + b"\r\n")
        finally:
            process.terminate()
    os.close(controller)
    os.close(device)
