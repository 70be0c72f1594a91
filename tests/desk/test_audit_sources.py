"""The audit of alarms with several sources, and of alarms under earlier settings."""

import asyncio

import pytest
from msgspec.structs import replace

from gammamesh.desk.audit.collection import collect_readings
from gammamesh.desk.audit.evidence import Evidence, list_evidence_ranges
from gammamesh.desk.audit.verification import compare_sources, verify_readings
from gammamesh.engine.audit import LEAD_S
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite


def audit_alarm(site, counts, alarm, config=CONFIG):
    async def read_range(reading_range, dating):
        slots, first_s, last_s = reading_range
        seconds = range(first_s, last_s + 1)
        return [(slot, time_s, int(counts[time_s, slot])) for slot in slots for time_s in seconds]

    async def read_decision(sequence):
        return replace(alarm, sequence=sequence)  # No clock is corrected.

    evidence = Evidence(alarm, site.layout, config, [])
    evidence = asyncio.run(collect_readings(evidence, LEAD_S, read_range, read_decision))
    report = verify_readings(evidence)
    compare_sources(report, evidence, None)
    assert all(item.recomputed for item in report.sources)
    return report.mismatches


@pytest.mark.parametrize("second_point", [(290, 290), (150, 100)])
def test_an_alarm_hours_after_a_standing_source_needs_only_minutes_of_readings(second_point):
    site = SyntheticSite(9800)
    site.add_source((60, 60), 30, START_S + 30)
    site.add_source(second_point, 30, START_S + 9600)
    counts = site.draw_counts()
    alarm = site.replay(counts)[1][-1]
    assert len(alarm.sources) == 2
    ranges = list_evidence_ranges(alarm, LEAD_S)
    assert sum(len(slots) * (last_s + 1 - first_s) for slots, first_s, last_s in ranges) < 100_000
    assert audit_alarm(site, counts, alarm) == []
    wrong = replace(alarm.sources[1], strength_low_cps=90.0, strength_high_cps=100.0)
    (mismatch,) = audit_alarm(site, counts, replace(alarm, sources=(alarm.sources[0], wrong)))
    assert "strength" in mismatch


@pytest.mark.parametrize("visitor_cps", [20, 200, 2000])
def test_a_source_that_came_and_went_in_the_cited_interval_is_no_mismatch(visitor_cps):
    site = SyntheticSite(300)
    site.add_source((50, 50), 20, START_S + 20)
    site.add_source((120, 100), visitor_cps, START_S + 40, START_S + 67)
    site.add_source((280, 85), 10, START_S + 230)
    counts = site.draw_counts()
    alarms = [decision for decision in site.replay(counts)[1] if decision.sources]
    assert len(alarms) > 3
    assert [audit_alarm(site, counts, alarm) for alarm in alarms] == [[]] * len(alarms)


def test_an_alarm_is_recomputed_under_the_reference_distance_of_its_time():
    site = SyntheticSite(120)
    site.add_source((120, 85), 8, START_S + 20)
    counts = site.draw_counts()
    config = replace(CONFIG, reference_distance_m=10.0, target_strength_cps=22.0)
    assert audit_alarm(site, counts, site.replay(counts)[1][-1], config) == []
