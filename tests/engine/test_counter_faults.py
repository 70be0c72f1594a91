"""Counters that misreport raise no alarm, and the health report names what is wrong."""

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.audit.verification import list_source_mismatches
from gammamesh.engine import CellClass, compute_coverage, recompute_sources
from gammamesh.model.decision import Verdict
from gammamesh.model.status import DetectorFault
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, build_layout, list_incidents

ONSET_S = START_S + 300


def compute_moving_sum(counts, length):
    return np.convolve(counts, np.ones(length, int))[: len(counts)]


@pytest.mark.parametrize("first_s", [100, ONSET_S])
@pytest.mark.parametrize(
    ("fault", "distort"),
    [
        (DetectorFault.COUNTS_PER_MINUTE, lambda counts: 60 * counts),
        (DetectorFault.COUNTS_PER_MINUTE, lambda counts: compute_moving_sum(counts, 60)),
        (DetectorFault.MOVING_AVERAGE, lambda counts: (compute_moving_sum(counts, 10) + 5) // 10),
        (DetectorFault.RUNNING_TOTAL, np.cumsum),
        (DetectorFault.STUCK, lambda counts: 0 * counts + 30),
        (DetectorFault.CORRUPT_READINGS, lambda c: c + 32_000 * (np.arange(len(c)) % 250 == 0)),
    ],
)
def test_a_misreporting_counter_is_named(fault, distort, first_s):
    site = SyntheticSite(1500)
    counts = site.draw_counts()
    counts[first_s:, 44] = distort(counts[:, 44])[first_s:]
    monitor, decisions = site.replay(counts)
    assert list_incidents(decisions) == []
    assert monitor.get_health().detector_faults == ((44, fault),)
    assert decisions[-1].verdict is Verdict.CLEAR


def test_bursts_that_a_row_shares_raise_no_alarm():
    site = SyntheticSite(1500)
    site.rates[ONSET_S:, 40:50] += 80 * (np.arange(1200) % 100 < 5)[:, None]
    assert list_incidents(site.replay()[1]) == []


@pytest.mark.parametrize("distort", [lambda c: c % 256, lambda c: np.where(c > 1000, 0, c)])
def test_overloaded_counters_neither_split_nor_hide_a_strong_source(distort):
    site = SyntheticSite(600)
    site.add_source((180, 200), 2000, ONSET_S)
    monitor, decisions = site.replay(distort(site.draw_counts()))
    assert len(list_incidents(decisions)) == 1
    (source,) = decisions[-1].sources
    assert np.hypot(source.x_m - 180, source.y_m - 200) < 25
    assert DetectorFault.OVERLOADED in dict(monitor.get_health().detector_faults).values()


def test_a_mast_that_steps_raises_no_alarm():
    layout = build_layout()
    specs = list(layout.detectors)
    specs[44] = replace(specs[44], mast="m")
    specs += [
        replace(specs[44], index=100 + n, id=f"m{n}", x_m=specs[44].x_m + 3 * n) for n in (1, 2)
    ]
    site = SyntheticSite(900, layout=replace(layout, detectors=tuple(specs)))
    site.rates[ONSET_S:, [44, 100, 101]] += 20
    monitor, decisions = site.replay()
    assert list_incidents(decisions) == []
    assert monitor.get_health().quarantined_slots == (44, 100, 101)


def test_a_detector_that_was_dead_in_the_calibration_returns():
    site = SyntheticSite(1500)
    counts = site.draw_counts()
    counts[:ONSET_S, 44] = 0
    monitor, decisions = site.replay(counts)
    assert list_incidents(decisions) == []
    assert monitor.get_health().detector_faults == ()
    assert monitor.get_health().covered_fraction == pytest.approx(
        site.replay()[0].get_health().covered_fraction, abs=0.015
    )


def test_declared_efficiencies_scale_strength_and_coverage():
    layout, efficiencies = build_layout(), np.random.default_rng(0).choice([1.0, 4.0], 100)
    specs = tuple(
        replace(s, efficiency=float(e)) for s, e in zip(layout.detectors, efficiencies, strict=True)
    )
    site = SyntheticSite(500, layout=replace(layout, detectors=specs))
    site.add_source((180, 200), 3.5, ONSET_S)
    site.rates *= efficiencies
    (source,) = site.replay()[1][-1].sources
    assert source.strength_cps == pytest.approx(3.5, rel=0.3)
    plain, mixed = (compute_coverage(item, CONFIG).classes for item in (layout, site.layout))
    assert (mixed >= plain).mean() > 0.99
    assert (mixed == CellClass.COVERED).mean() > (plain == CellClass.COVERED).mean() + 0.1


@pytest.mark.parametrize(("stall_count", "is_named"), [(1, False), (3, True)])
def test_a_doubled_reading_after_a_lost_second_is_named_only_if_it_recurs(stall_count, is_named):
    site = SyntheticSite(400)
    site.rates[:, 44] = 30
    counts = site.draw_counts()
    lost_s = START_S + 100 + 7 * np.arange(stall_count)
    counts[lost_s, 44] = -1
    counts[lost_s + 1, 44] = 60  # A healthy 30 cps detector reaches this once in 13 days.
    faults = site.replay(counts)[0].get_health().detector_faults
    assert faults == ((44, DetectorFault.CATCH_UP_SUMS),) * is_named


@pytest.mark.parametrize(("duration_s", "is_listed"), [(800, True), (1200, False)])
def test_a_quarantine_stays_listed_for_10_minutes_after_it_ends(duration_s, is_listed):
    site = SyntheticSite(duration_s)
    site.rates[START_S + 100 : START_S + 220, 44] *= 0.2
    health = site.replay()[0].get_health()
    assert health.quarantined_slots == ()
    assert health.detector_faults == ((44, DetectorFault.LOW),) * is_listed


@pytest.mark.parametrize(("seed", "outage_s"), [(0, 43), (13, 0), (13, 43)])
def test_a_high_detector_does_not_alarm_when_a_source_arrives_elsewhere(seed, outage_s):
    site, step_s = SyntheticSite(500, seed=seed), START_S + 97
    site.rates[step_s:, 44] *= 3
    site.add_source(site.points[44] + (80, 77), 35, step_s + 163)
    counts = site.draw_counts()
    counts[step_s + 82 : step_s + 82 + outage_s] = -1
    assert len(list_incidents(site.replay(counts)[1])) == 1


@pytest.mark.parametrize("factor", [0, 0.25, 60])
def test_audit_does_not_learn_a_background_from_misreported_readings(factor):
    site = SyntheticSite(900)
    site.rates[START_S + 100 : START_S + 300, 44] *= factor
    site.add_source(site.points[44] + (45, 20), 5, START_S + 650)
    counts = site.draw_counts()
    alarm = [decision for decision in site.replay(counts)[1] if decision.sources][-1]
    readings = [(slot, time_s, count) for (time_s, slot), count in np.ndenumerate(counts)]
    (fit,) = recompute_sources(site.layout, CONFIG, alarm, readings, None)
    assert list_source_mismatches(alarm.sources[0], fit) == []
