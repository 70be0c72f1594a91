"""Every campaign seed that has failed. They take half an hour of CPU, so only CI runs them."""

import numpy as np
import pytest

from gammamesh.evaluation.composed.campaigns import GROUND_TRUTHS, compose_scenario, run_seed
from gammamesh.evaluation.composed.invariants import SLOW_DEADLINE_S
from gammamesh.evaluation.composed.runner import run_scenario
from gammamesh.evaluation.composed.timeline import Timeline
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.replay.network import OfflineNetwork, calibrate_regions
from gammamesh.simulator.composed.counters import BLOCK_S, ReportedCounts
from gammamesh.simulator.composed.events import CALIBRATION_S
from gammamesh.simulator.composed.sites import SiteLayout

VARIANTS = [("composed", "grid"), ("composed", "harbor"), ("fixed", "grid"), ("fixed", "harbor")]
MAX_NOT_CLEAR_SHARE = 0.02
SEEDS = {
    "standing": "2000017 2000034 2000038",
    "false-alarm": "2000005 2000012 2000019 3000186 3601064 3601098",
    "gradual": "3130010 3410009",
    "false-clear": (
        "2000137 2000254 2000932 2000445 2000559 2001136 2000049 "
        "2000246 2000710 2001097 2001284 2001300 2000019 2000281 "
        "2000511 2000661 2000843 2000873 2001193 2001261 2001531 3621000"
    ),
    "container": "2000148 2000199 2000203 3532000",
    "weather-delay": "2000405 2000537",
    "failover": "2000004 2000015 2000016 2000017 2000022 2000035 2000053 3550005 3582016",
    "hotspot": "2000011 2000062 2000139 2000179 3310017 3310030 3640013",
    "simultaneous": "3310019 3502043 3622004 3640006 3640012 3640075 3640076 3640100 3640108",
    "moving": "3622001 3640049",
    "strong": "3640067",
    "beside-hotspot": "2000118 2000186 2000373 2000444",
    "operator": "2000008",
    "succession": "2000211 2000244",
    "removal": "2000123 3640012",
    "yard": "2000027",
    "stacks": "0 2000049 2000080 2000113",
}
FAILING_SEEDS = {
    "standing": "2000017",
    "false-alarm": "2000005 2000012 2000019 3000186 3601064",
    "false-clear": "2000049 2000445 2001261",
    "simultaneous": "3622004",
    "moving": "3622001",
    "removal": "3640012",
    "container": "3532000",
    "failover": "2000015",
    "hotspot": "3310030",
    "yard": "2000027",
    "stacks": "0 2000049 2000080 2000113",
}


def list_cases():
    for kind, seeds in SEEDS.items():
        for seed in seeds.split():
            is_failing = seed in FAILING_SEEDS.get(kind, "").split()
            mark = pytest.mark.xfail(is_failing, reason="known issue", raises=AssertionError)
            yield pytest.param(kind, int(seed), marks=mark)


# A pytest worker takes adjacent cases. Sorting by seed spreads the slow kinds over the workers.
@pytest.mark.timeout(3000)
@pytest.mark.parametrize(("kind", "seed"), sorted(list_cases(), key=lambda case: case.values[1]))
def test_seed_has_no_violation(kind, seed):
    ground_truth, layout = VARIANTS[(seed + seed // 4) % 4]
    findings = run_seed(kind, ground_truth, SiteLayout(layout), seed)[0].findings
    assert [violation.metric for violation in findings.violations] == []
    not_clear_s, dry_s = findings.tallies.get("dry time not clear", (0, 0))
    assert kind != "false-alarm" or not_clear_s <= MAX_NOT_CLEAR_SHARE * dry_s


def test_three_sources_that_pass_for_a_faulty_group_are_listed():
    """One of them may first share an incident with the others."""
    findings = run_seed("simultaneous", "composed", SiteLayout("harbor"), 3622004)[0].findings
    assert {item.metric for item in findings.violations} <= {"second id of a standing source"}


@pytest.mark.timeout(3000)
def test_a_standing_source_without_an_alarm_is_never_cleared():
    findings = run_seed("standing", "composed", SiteLayout("harbor"), 2000017)[0].findings
    assert "clear over a standing source" not in [item.metric for item in findings.violations]


@pytest.mark.timeout(3000)
@pytest.mark.parametrize("seed", [2000405, 2000537, 5570017])
def test_each_suspected_source_in_a_learned_shower_alarms(seed):
    ground_truth, layout = VARIANTS[(seed + seed // 4) % 4]
    findings = run_seed("weather-delay", ground_truth, SiteLayout(layout), seed)[0].findings
    assert None not in findings.samples["delay (s): learned_shower"]


@pytest.mark.timeout(3000)
@pytest.mark.parametrize("seed", [5570014, 5570020])
def test_a_source_whose_cell_turns_blind_is_never_cleared(seed):
    """Rain blinds the cell of one. That of the other stays open, and is marginal."""
    ground_truth, layout = VARIANTS[(seed + seed // 4) % 4]
    scenario = compose_scenario("weather-delay", SiteLayout(layout), seed)
    timeline = Timeline(scenario, run_scenario(scenario, GROUND_TRUTHS[ground_truth]))
    for emitter in timeline.emitters:
        is_clear = timeline.is_clear[timeline.get_region(emitter)]
        assert not is_clear[emitter.rest_s + SLOW_DEADLINE_S - 1 :].any()


def replay_false_alarm_window(seed, alarm_s, duration_s):
    """Return the decisions for the `duration_s` that end with the block that contains `alarm_s`.

    The counts are the campaign's, but the engine calibrates just before that window.
    """
    ground_truth, layout = VARIANTS[(seed + seed // 4) % 4]
    scenario, config = compose_scenario("false-alarm", SiteLayout(layout), seed), DetectionConfig()
    detectors = ReportedCounts(scenario, GROUND_TRUTHS[ground_truth](scenario))
    counts = detectors.generate_counts(0, CALIBRATION_S)
    for block_s in range(CALIBRATION_S, alarm_s + 1, BLOCK_S):
        block = detectors.generate_counts(block_s, block_s + BLOCK_S)
        counts = np.vstack([counts, block])[-CALIBRATION_S - duration_s :]
    first_s = block_s + BLOCK_S - len(counts)
    states = calibrate_regions(scenario.layouts, config, counts[:CALIBRATION_S], first_s)
    network = OfflineNetwork(scenario.layouts, config, states)
    return network.process_counts(first_s + CALIBRATION_S, counts[CALIBRATION_S:])


@pytest.mark.timeout(3000)
def test_two_bursts_on_eight_detectors_raise_no_alarm():
    decisions = replay_false_alarm_window(3_600_218, alarm_s=554_067, duration_s=1000)
    assert [decision.time_s for decision in decisions if decision.sources] == []
