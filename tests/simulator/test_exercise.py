"""The demo's exercise actions and reports, on a cluster whose clock the test sets."""

import json
import math
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from gammamesh.desk.exercise import ExerciseState, get_state_path
from gammamesh.simulator.exercise import Exercise
from gammamesh.simulator.ground_truth.layouts import generate_layout, generate_site
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World

SITE = generate_site("grid", 100, 1)


class ExerciseDriver:
    def __init__(self, directory, capsys):
        self.time_s = 1000.0
        self.killed_names = []
        self.scenario_path, self.action_path = directory / "truth.json", directory / "actions.jsonl"
        self.capsys = capsys
        cluster = SimpleNamespace(
            start_s=1000,
            end_s=math.inf,
            clock=SimpleNamespace(read_site_time=lambda: self.time_s),
            processes=SimpleNamespace(kill_process=lambda name: not self.killed_names.append(name)),
            restart_process=self.killed_names.remove,
        )
        self.exercise = Exercise(cluster, SITE, Scenario(), self.scenario_path, self.action_path)

    def advance_time(self, duration_s):
        """Return the lines printed by then."""
        self.time_s += duration_s
        self.exercise.apply_actions()
        return self.capsys.readouterr().out.splitlines()

    def run_action(self, action, duration_s=5, **fields):
        with self.action_path.open("a") as file:
            file.write(json.dumps({"action": action, **fields}) + "\n")
        return self.advance_time(0) + self.advance_time(duration_s)

    def report_alarm(self, x_m, y_m, first_s, region=0, statistic=500):
        source = {"incident": f"0-{first_s}", "x_m": x_m, "y_m": y_m, "first_s": first_s}
        source |= {"radius_m": 9, "strength_cps": 4, "last_s": self.time_s, "statistic": statistic}
        self.exercise.report_decision(
            {"region": region, "verdict": "alarm", "sources": [source], "received_s": self.time_s}
        )
        return self.capsys.readouterr().out

    def read_state(self):
        path = get_state_path(self.action_path)
        return msgspec.json.decode(path.read_bytes(), type=ExerciseState)

    def build_world(self):
        return World(SITE, msgspec.json.decode(self.scenario_path.read_bytes(), type=Scenario))


@pytest.fixture
def driver(tmp_path, capsys):
    return ExerciseDriver(tmp_path, capsys)


def test_source_is_reported_only_once_it_is_present(driver):
    assert driver.run_action("plant_source", 1, x_m=100, y_m=100, strength_cps=4) == []
    assert driver.advance_time(1) == [
        "Planted a source of strength 4 cps at (100, 100) m, 2 s after the start."
    ]
    assert len(driver.read_state().sources) == 1


def test_removal_ends_the_counts_of_the_nearest_source_only(driver):
    assert driver.run_action("remove_source", x_m=0, y_m=0) == [
        "There is no planted source to remove."
    ]
    for index in (11, 88):
        position = {"x_m": SITE.x_m[index], "y_m": SITE.y_m[index]}
        driver.run_action("plant_source", strength_cps=100, **position)
    (line,) = driver.run_action("remove_source", x_m=400, y_m=400)
    assert line.startswith("Removed the source") and driver.read_state().last_event == line
    assert [source.x_m for source in driver.read_state().sources] == [SITE.x_m[11]]
    counts = driver.build_world().draw_counts(int(driver.time_s), 5).max(axis=0)
    assert counts[11] > 1000 and counts[88] < 100


def test_stopped_shower_decays_from_its_present_level(driver):
    assert driver.run_action("stop_shower") == ["There is no shower to stop."]
    assert "would miss the site" in driver.run_action("start_shower", x_m=0, y_m=9000)[0]
    assert not driver.read_state().is_raining
    driver.run_action("start_shower", 60, x_m=0, y_m=200)
    assert driver.read_state().is_raining
    times_s = driver.time_s + np.array([0.0, 10, 300])
    before = driver.build_world().compute_rain(times_s).mean(axis=1)
    assert driver.run_action("stop_shower")[0].startswith("Stopped the rain")
    after = driver.build_world().compute_rain(times_s).mean(axis=1)
    assert not driver.read_state().is_raining
    assert after[0] == before[0] > 0 and after[2] < after[1] < before[1] < before[2]


def test_dead_node_is_not_killed_again(driver):
    assert driver.run_action("kill_node", name="node-1")[0].startswith("Killed node-1")
    assert driver.run_action("kill_node", name="node-1") == ["node-1 is already down."]
    assert driver.advance_time(60) == ["Restarted node-1."]
    assert driver.killed_names == []


def test_alarm_is_not_credited_to_a_source_that_was_absent(driver):
    driver.run_action("plant_source", x_m=100, y_m=100, strength_cps=4)
    driver.run_action("remove_source", 100, x_m=100, y_m=100)
    driver.exercise.plant_source(100, 100, 9, start_s=5000)
    assert "no planted source was within" in driver.report_alarm(100, 100, first_s=1090)
    driver.run_action("plant_source", 12, x_m=118, y_m=100, strength_cps=8)
    assert "error 15.0 m, 10.0 s after" in driver.report_alarm(103, 100, first_s=1107)
    driver.exercise.report_summary()
    misses = [line for line in driver.advance_time(0) if line.startswith("No alarm")]
    assert misses == [
        "No alarm within 25 m of the source of strength 4 cps at (100, 100) m in its 5 s."
    ]


def test_returning_incident_is_a_new_alarm_and_both_sources_count_as_located(driver):
    driver.run_action("plant_source", x_m=100, y_m=100, strength_cps=4)
    assert driver.report_alarm(100, 100, first_s=1002).startswith("ALARM")
    assert driver.report_alarm(101, 100, first_s=1002) == ""
    driver.run_action("remove_source", x_m=100, y_m=100)
    driver.exercise.report_decision({"region": 0, "verdict": "clear", "sources": []})
    driver.run_action("plant_source", x_m=140, y_m=100, strength_cps=3100)
    assert "error 22.0 m, 3.0 s after" in driver.report_alarm(118, 100, first_s=1002)
    driver.exercise.report_summary()
    assert not any(line.startswith("No alarm") for line in driver.advance_time(0))


def test_final_estimate_is_the_best_supported_one_and_not_the_newest(driver):
    driver.run_action("plant_source", x_m=100, y_m=100, strength_cps=3100)
    driver.report_alarm(102, 100, first_s=1002)
    driver.report_alarm(190, 100, first_s=1002, region=1, statistic=30)
    driver.exercise.report_summary()
    assert driver.advance_time(0)[-1].endswith("error 2.0 m.")


@pytest.mark.parametrize("layout_name", ["grid", "harbor"])
def test_generated_places_have_unique_names(layout_name):
    features = generate_layout(layout_name, 5000, 1).build_outlines()["features"]
    properties = [feature["properties"] for feature in features]
    names = [item["name"] for item in properties if item["kind"] != "water"]
    assert all(names) and len(set(names)) == len(names) > 50
