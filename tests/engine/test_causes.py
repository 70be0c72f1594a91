"""`undecided` names what really keeps the region from `clear`, and only while it does."""

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.model.decision import Cause, Reason, Verdict
from gammamesh.model.reading import NO_READING
from tests.engine.synthetic import (
    START_S,
    SyntheticSite,
    build_layout,
    find_first_alarm,
    get_standing_decision,
)

POINT, ONSET_S = (195.0, 234.0), START_S + 600


def list_causes(decisions, first_s):
    return {d.cause for d in decisions if d.time_s >= first_s and d.cause is not None}


@pytest.mark.parametrize("gap_s", [50, 70, 400, 1500])
@pytest.mark.parametrize("slots", [slice(None), slice(30, 60)])
def test_the_recovery_from_an_outage_is_an_outage(gap_s, slots):
    site = SyntheticSite(gap_s + 1800)
    counts = site.draw_counts()
    counts[ONSET_S : ONSET_S + gap_s, slots] = NO_READING
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    last = monitor.advance(ONSET_S)[-1]
    causes = set()
    for time_s in range(ONSET_S + 16, site.end_s, 16):
        last = [last, *monitor.advance(time_s)][-1]
        causes.add(monitor.get_health().cause)
    assert causes == {Cause.OUTAGE, None}
    assert last.verdict is Verdict.CLEAR


@pytest.mark.parametrize("strength_cps", [5, 200])
def test_a_source_that_has_left_is_no_strong_neighbor(strength_cps):
    site = SyntheticSite(1500)
    site.add_source(POINT, strength_cps, ONSET_S, ONSET_S + 200)
    monitor = site.create_monitor(counts := site.draw_counts())
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance(ONSET_S + 200)
    causes = set()
    for time_s in range(ONSET_S + 208, site.end_s, 8):
        monitor.advance(time_s)
        causes.add(monitor.get_health().cause)
    assert causes == {Cause.POSSIBLE_SOURCE, None}


@pytest.mark.parametrize("side_count", [3, 4])
@pytest.mark.parametrize("interval_s", [30, 60])
def test_single_missing_rows_do_not_interrupt_clear_on_a_small_site(side_count, interval_s):
    site = SyntheticSite(4200, 2, build_layout(side_count))
    counts = site.draw_counts()
    for slot, first_s in enumerate(range(ONSET_S, site.end_s, 410)):
        counts[first_s : first_s + interval_s, slot] = NO_READING
    _, decisions = site.replay(counts)
    assert decisions[-1].verdict is Verdict.CLEAR
    assert decisions[-1].time_s < ONSET_S


def test_a_detector_that_stays_silent_on_a_small_site_is_lost_coverage():
    site = SyntheticSite(900, 2, build_layout(3))
    counts = site.draw_counts()
    counts[ONSET_S:, 4] = NO_READING
    standing = get_standing_decision(site.replay(counts)[1], ONSET_S + 135)
    assert (standing.reason, standing.cause) == (Reason.COVERAGE_LOST, Cause.OUTAGE)


def test_a_region_that_its_halo_covers_is_not_clear_without_it():
    layout = build_layout()
    specs = tuple(replace(spec, region=int(spec.index // 10 != 4)) for spec in layout.detectors)
    layout = replace(layout, detectors=specs, bounds_m=(156.0, 0.0, 195.0, 390.0), neighbors=(1,))
    site = SyntheticSite(1500, layout=layout)
    counts = site.draw_counts()
    counts[ONSET_S:, np.arange(100) // 10 != 4] = NO_READING
    monitor, decisions = site.replay(counts)
    usual = get_standing_decision(decisions, ONSET_S)
    assert usual.verdict is Verdict.CLEAR
    assert monitor.get_health().covered_fraction < usual.covered_fraction / 2
    assert get_standing_decision(decisions, ONSET_S + 50) is decisions[-1]
    assert (decisions[-1].reason, decisions[-1].cause) == (Reason.COVERAGE_LOST, Cause.OUTAGE)


def test_every_clear_has_its_excluded_strength_and_most_of_its_area_around_outages():
    site = SyntheticSite(3000)
    counts = site.draw_counts()
    for first_s, gap_s in ((ONSET_S, 20), (ONSET_S + 600, 45), (ONSET_S + 1200, 300)):
        returns_s = first_s + gap_s + np.random.default_rng(gap_s).integers(0, 40, 100)
        times_s = np.arange(site.end_s)[:, None]
        counts[(times_s >= first_s) & (times_s < returns_s)] = NO_READING
    clears = [d for d in site.replay(counts)[1] if d.verdict is Verdict.CLEAR]
    assert len(clears) >= 4
    assert {d.excluded_strength_cps for d in clears} == {3.5}
    assert min(d.covered_fraction for d in clears) >= 0.8 * clears[0].covered_fraction


def build_western_region(seed=0):
    """Return a site whose region is the western 6 columns, and whose halo is the others."""
    layout = build_layout(seed=seed)
    specs = tuple(replace(spec, region=int(spec.index >= 60)) for spec in layout.detectors)
    layout = replace(layout, detectors=specs, bounds_m=(0.0, 0.0, 234.0, 390.0), neighbors=(1,))
    return SyntheticSite(1500, seed, layout)


@pytest.mark.parametrize(
    ("strength_cps", "expected"), [(5, Cause.POSSIBLE_SOURCE), (300, Cause.STRONG_NEIGHBOR)]
)
def test_only_a_strong_source_across_the_border_is_a_strong_neighbor(strength_cps, expected):
    site = build_western_region()
    site.add_source((242.0, 200.0), strength_cps, ONSET_S)
    counts, whole = site.draw_counts(), SyntheticSite(1500)
    alarm = find_first_alarm(whole.replay(counts)[1])
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance_as_follower(alarm.time_s - 1)
    monitor.observe_neighbor(1, (replace(alarm.sources[0], incident="1-1"),), alarm.time_s - 1)
    last = monitor.advance(alarm.time_s + 20)[-1]
    assert last.reason is Reason.NEIGHBOR_SOURCE
    assert last.cause is expected


@pytest.mark.parametrize("seed", range(3))
def test_the_scatter_of_a_hotspot_is_neither_rain_nor_an_obstruction(seed):
    site = build_western_region(seed)
    site.add_source((370.0, 200.0), 400, ONSET_S)
    distances_m = np.hypot(*(site.points - (370.0, 200.0)).T)
    site.rates[ONSET_S:] += 30 * np.exp(-distances_m / 300) * site.generator.lognormal(0, 0.3, 100)
    _, decisions = site.replay()
    assert {d.cause for d in decisions if d.time_s >= ONSET_S} == {Cause.STRONG_NEIGHBOR}
