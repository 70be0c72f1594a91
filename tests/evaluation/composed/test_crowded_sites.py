"""The measurements of `compare` catch each wrong answer in a planted decision log."""

import numpy as np
import pytest

from gammamesh.engine import CellClass
from gammamesh.evaluation.composed.crowded_sites import measure_crowded_site
from gammamesh.evaluation.composed.results import Findings
from gammamesh.evaluation.composed.runner import Trace
from gammamesh.evaluation.composed.threats import list_threats
from gammamesh.evaluation.composed.timeline import Timeline
from gammamesh.model.decision import Decision, Reason, Source, Verdict
from gammamesh.simulator.composed.composer import Composer
from gammamesh.simulator.composed.events import Emitter, Traveler
from gammamesh.simulator.composed.sites import draw_single_region_site

THREAT_M, ONSET_S, END_S = (100.0, 100.0), 2200, 3100
TIMELY = "alarm in 90 s and 25 m: test"
PATIENT = Traveler(
    first_s=2100,
    end_s=2400,
    kind="patient",
    position_m=(100.0, 120.0),
    strength_cps=20.0,
    travel_s=300,
    is_neighbor=True,
    waypoints=((2100, 0.0, 120.0), (2200, 100.0, 120.0), (2400, 300.0, 120.0)),
    shielding_ratio=1.5,
)


def build_composer(*events):
    generator = np.random.default_rng(0)
    composer = Composer(generator, draw_single_region_site(generator))
    composer.add_emitter("threat", THREAT_M, 3.5, ONSET_S)
    composer.events += events
    return composer


def build_source(incident, x_m, y_m, strength_cps=3.5):
    return Source(
        incident=incident,
        x_m=x_m,
        y_m=y_m,
        radius_m=10,
        strength_cps=strength_cps,
        strength_low_cps=0,
        strength_high_cps=2 * strength_cps,
        first_s=0,
        last_s=0,
        statistic=30,
    )


def measure_log(log, *events):
    """`log` maps a time to a verdict, or to the arguments of `build_source` for each incident."""
    scenario = build_composer(*events).build_scenario(END_S, "case")
    decisions = [
        Decision(
            region=0,
            sequence=sequence,
            time_s=time_s,
            verdict=entry if isinstance(entry, Verdict) else Verdict.ALARM,
            reason=Reason.THRESHOLD_CROSSED,
            covered_fraction=1,
            slow_fraction=0,
            blind_fraction=0,
            sources=() if isinstance(entry, Verdict) else tuple(build_source(*s) for s in entry),
        )
        for sequence, (time_s, entry) in enumerate(log.items(), 1)
    ]
    classes = {emitter: [(0, CellClass.COVERED)] for emitter in scenario.list_events(Emitter)}
    findings = Findings()
    measure_crowded_site("test", Timeline(scenario, Trace(decisions, classes)), findings)
    return findings


def list_metrics(findings):
    return sorted(violation.metric.partition(":")[0] for violation in findings.violations)


def test_right_log_has_no_violation():
    findings = measure_log({2289: [("a", 106, 108)]})
    assert list_metrics(findings) == []
    assert findings.tallies[TIMELY] == findings.tallies["last 95% circle holds: test"] == (1, 1)
    assert findings.samples["delay (s): test"] == [90]
    assert findings.samples["last location error (m): test"] == [10]


@pytest.mark.parametrize(
    ("log", "metrics"),
    [
        ({2290: [("a", 100, 100)]}, ["no alarm in 90 s and 25 m"]),
        ({2230: [("a", 126, 100)]}, ["no alarm in 90 s and 25 m"]),
        ({2230: [("a", 141, 100)]}, ["misplaced", "missed"]),
        ({2230: [("a", 100, 100)], 3000: Verdict.UNDECIDED}, ["missed"]),
        ({2000: Verdict.CLEAR}, ["false clear", "missed"]),
        ({2230: [("a", 100, 100), ("b", 110, 100)]}, ["duplicate", "extra id"]),
        ({2230: [("a", 100, 100)], 2500: [("b", 100, 100)]}, ["extra id"]),
        ({2230: [("a", 100, 100), ("b", 200, 100)]}, ["ghost"]),
        ({2230: [("a", 100, 100), ("b", 200, 100)], 2259: [("a", 100, 100)]}, []),
        ({2230: [("a", 100, 100), ("b", 400, 400)]}, ["false alarm"]),
        ({2000: [("a", 100, 100)]}, ["ghost", "missed"]),
    ],
)
def test_wrong_answer_is_found(log, metrics):
    assert list_metrics(measure_log(log)) == metrics


def test_miss_is_an_infinite_delay():
    findings = measure_log({2000: Verdict.UNDECIDED})
    assert findings.samples["delay (s): test"] == [None]
    assert findings.tallies[TIMELY] == (0, 1)


def test_passing_patient_is_no_alarm_for_the_threat():
    log = {2120: [("a", 20, 120, 20)], 2205: [("a", 103, 115, 20)], 2400: Verdict.UNDECIDED}
    assert measure_log(log, PATIENT).tallies[TIMELY] == (0, 1)


def test_threat_that_keeps_the_id_of_a_patient_is_found():
    findings = measure_log({2120: [("a", 20, 120, 20)], 2260: [("a", 100, 100)]}, PATIENT)
    assert list_metrics(findings) == ["id shared with another source"]


def test_incident_of_a_departed_source_becomes_stale():
    log = {2230: [("a", 100, 100)], 2390: [("a", 100, 100), ("b", 290, 120, 20)]}
    assert list_metrics(measure_log(log, PATIENT)) == ["stale"]


def test_threat_is_labelled_by_its_neighbors_and_starts_after_a_gap():
    composer = build_composer(PATIENT)
    composer.add_site_gap(2150, 2250)
    (threat,) = list_threats(composer.build_scenario(END_S), "test")
    assert {"test, near gap", "test, near moving patient"} <= set(threat.labels)
    assert (threat.start_s, threat.due_s) == (2250, END_S - 1)
    (threat,) = list_threats(build_composer().build_scenario(END_S), "test")
    assert "test, near nothing" in threat.labels
