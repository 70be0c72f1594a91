"""The console in Chromium, against a live cluster with two desks."""

import signal
import subprocess

import msgspec
import pytest
from playwright.sync_api import expect

from gammamesh.desk.client import DeskClient
from gammamesh.simulator.ground_truth.scenario import Scenario, SourceTruth
from gammamesh.simulator.launched import LaunchedCluster
from gammamesh.simulator.processes import GAMMAMESH_COMMAND
from tests.desk.chromium import (
    count_green_pixels,
    enter_operator_name,
    expect_silence,
    open_console,
)
from tests.desk.scripted_desk import wait_until

pytestmark = [pytest.mark.browser, pytest.mark.live]

CALIBRATION_S = 600
SOURCE = SourceTruth(x_m=90, y_m=90, strength_cps=12, start_s=CALIBRATION_S + 20)
SCENARIO = Scenario(
    seed=11, detector_count=200, calibration_s=CALIBRATION_S, duration_s=3600, sources=(SOURCE,)
)


@pytest.fixture
def cluster(browser, tmp_path):
    (tmp_path / "scenario.json").write_bytes(msgspec.json.encode(SCENARIO))
    subprocess.run(
        [*GAMMAMESH_COMMAND, "generate", tmp_path / "scenario.json", tmp_path], check=True
    )
    arguments = ["--site", tmp_path / "site.csv", "--counts", tmp_path / "counts.npy"]
    arguments += ["--calibration-s", CALIBRATION_S, "--speed", 4, "--nodes", 3]
    with LaunchedCluster(tmp_path / "cluster", arguments) as cluster:
        yield cluster


def test_alarm_acknowledgement_reconnection_and_lost_majority(page, cluster):
    token = cluster.description.token
    open_console(page, cluster.description.desk_url, token)
    headline, card = page.locator("#banner h1"), page.locator(".card.incident")

    expect(headline).to_contain_text("Alarm: ")
    page.get_by_role("link", name="Details").click()
    page.wait_for_function("() => tonesHz.length > 0")
    expect(card).to_contain_text("not a dose rate")
    expect(page.locator("svg.chart")).to_have_count(2)
    expect(page.locator("summary")).to_contain_text("readings of")

    # The first estimate is about half of the strength, and its correction is a step up that sounds.
    cluster.sleep_until(SOURCE.start_s + 90)
    page.locator("#banner").get_by_role("button", name="Acknowledge").click()
    enter_operator_name(page, "Operator 1")
    expect(card).to_contain_text("Acknowledged by Operator 1")
    expect_silence(page)
    other_desk = DeskClient(cluster.processes["desk-1"].url, token)
    wait_until(
        lambda: [item for item in other_desk.get_json("/api/incidents") if item["acknowledged_by"]]
    )

    page.get_by_role("link", name="Map").click()
    expect(page.locator(".counters .clear")).to_be_visible()
    assert count_green_pixels(page) > 0
    # A paused desk keeps its connections open, so only the console's own timeout can detect it.
    cluster.signal_process("desk-0", signal.SIGSTOP)
    expect(headline).to_have_text("No connection to the desk")
    assert count_green_pixels(page) == 0
    cluster.kill_process("desk-0")
    cluster.restart_process("desk-0")
    expect(headline).to_contain_text("Alarm: ")
    expect(card).to_contain_text("Acknowledged by Operator 1")
    expect(page.locator(".counters .clear")).to_be_visible()

    for name in ("node-0", "node-1"):
        cluster.kill_process(name)
    expect(page.locator("#banner")).to_contain_text("2 regions unwatched")
    expect(page.locator(".card.unwatched", has_text="majority")).to_contain_text("s old")
    expect(page.locator("#panel")).to_contain_text("2 of 3 down")
    expect(card).to_contain_text("Not being updated")
    assert count_green_pixels(page) == 0
    cluster.restart_process("node-0")
    cluster.restart_process("node-1")
    expect(page.locator(".counters .alarm")).to_be_visible()
