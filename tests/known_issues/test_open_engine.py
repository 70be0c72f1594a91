"""Open and fixed issues of the engine whose tests replay long inputs."""

import dataclasses
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.evaluation.composed.campaigns import GROUND_TRUTHS, compose_scenario
from gammamesh.evaluation.composed.runner import run_scenario
from gammamesh.evaluation.composed.timeline import Timeline
from gammamesh.simulator.composed.events import Emitter
from gammamesh.simulator.composed.sites import SiteLayout
from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import SyntheticSite
from tests.importers.test_import_commands import list_alarms, run_gammamesh

INTERVAL_S = 10
CALIBRATION_S = 1800


def replay_counts(directory, *arguments):
    """Return the alarms of `replay`. Its failure must not raise the expected AssertionError."""
    options = ["--calibration-s", CALIBRATION_S, "--workers", 1]
    try:
        return list_alarms(run_gammamesh(directory, "replay", "site.csv", *arguments, *options))
    except AssertionError as error:
        pytest.fail(f"replay failed: {error}")


def replay_interval_log(directory, site, is_logged):
    """Return the alarms of `replay` on the rows for which `is_logged` [rows, slots] is true."""
    sums = site.draw_counts().reshape(-1, INTERVAL_S, len(site.points)).sum(axis=1)
    site_rows = [f"d{slot},{x_m:.1f},{y_m:.1f}" for slot, (x_m, y_m) in enumerate(site.points)]
    count_rows = [
        f"{row * INTERVAL_S},d{slot},{sums[row, slot]}" for row, slot in np.argwhere(is_logged)
    ]
    (directory / "site.csv").write_text("\n".join(["id,x_m,y_m", *site_rows]))
    (directory / "counts.csv").write_text("\n".join(["timestamp,detector_id,count", *count_rows]))
    return replay_counts(directory, "counts.csv")


@pytest.mark.xfail(reason="journal/bug-restarted-counters-alarm.md", raises=AssertionError)
def test_four_adjacent_loggers_that_restart_with_high_counts_raise_no_alarm(tmp_path):
    site = SyntheticSite(7500)
    is_logged = np.ones((site.end_s // INTERVAL_S, len(site.points)), bool)
    steady_rates = site.rates.copy()
    decay = np.exp(-np.arange(100)[:, None] / 15)
    for restart_s in range(2200, 8200, 600):
        slots = find_nearest(site, site.generator.uniform(60, 330, 2), 4)
        is_logged[(restart_s - 120) // INTERVAL_S : restart_s // INTERVAL_S, slots] = False
        site.rates[restart_s : restart_s + 100, slots] *= (
            1 + site.generator.uniform(2, 6, 4) * decay
        )
    alarms = replay_interval_log(tmp_path, site, is_logged)
    site.rates = steady_rates
    if replay_interval_log(tmp_path, site, is_logged):
        pytest.fail("the control, with the same outages and steady rates, alarms")
    assert alarms == []


def test_a_first_shower_with_unequal_rain_responses_raises_no_alarm(tmp_path):
    """The input has 95 detectors of a site of 5,000 and no source. Responses differ by 18%.

    Detector 48 reads 25% low for 110 s as the rain rises.
    """
    data = np.load(Path(__file__).with_name("data") / "first-shower.npz")
    rows = [f"d{slot},{x},{y},{z}" for slot, (x, y, z) in enumerate(data["positions_m"])]
    (tmp_path / "site.csv").write_text("\n".join(["id,x_m,y_m,height_m", *rows]))
    (tmp_path / "config.toml").write_text("[detection]\nfalse_alarms_per_week = 0.00047\n")
    np.save(tmp_path / "counts.npy", data["counts"].astype(np.int32))
    assert replay_counts(tmp_path, "counts.npy", "--config", "config.toml") == []


BELOW_THRESHOLD = pytest.mark.xfail(reason="it adds 1.6 cps at most", raises=AssertionError)


@pytest.mark.parametrize("seed", [3_430_020, pytest.param(3_430_036, marks=BELOW_THRESHOLD)])
def test_a_source_that_a_first_shower_hides_alarms_within_four_hours(seed):
    scenario = compose_scenario("weather-delay", SiteLayout("harbor"), seed)
    timeline = Timeline(scenario, run_scenario(scenario, GROUND_TRUTHS["composed"]))
    assert [emitter for emitter in timeline.emitters if not timeline.list_reports(emitter)] == []


def test_a_standing_source_that_arrives_around_a_first_shower_stays_in_alarm():
    scenario = compose_scenario("removal", SiteLayout("grid"), 1_130_242)
    events = tuple(
        replace(event, end_s=scenario.end_s, strength_cps=3.5)
        if isinstance(event, Emitter)
        else event
        for event in scenario.events
    )
    scenario = dataclasses.replace(scenario, events=events)
    timeline = Timeline(scenario, run_scenario(scenario, GROUND_TRUTHS["fixed"]))
    masks = [timeline.compute_alarm_mask(emitter) for emitter in timeline.emitters]
    if sum(mask.any() for mask in masks) != 3:
        pytest.fail("precondition not satisfied: each of the 3 sources alarms")
    assert [np.count_nonzero(~mask[mask.argmax() :]) for mask in masks] == [0, 0, 0]
