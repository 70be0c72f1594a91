"""The audit of alarms with several sources, and of alarms under earlier settings."""

import asyncio

import pytest
from msgspec.structs import replace

from gammamesh.audit.collection import collect_log_context, collect_readings
from gammamesh.audit.evidence import Evidence, list_evidence_ranges
from gammamesh.audit.late_onsets import find_onset_delays
from gammamesh.audit.verification import compare_sources, verify_readings
from gammamesh.engine import LEAD_S, recompute_sources
from gammamesh.model.citations import attach_citations, find_citation
from gammamesh.model.decision import Cause, EndedIncident, EndReason, Verdict
from gammamesh.model.reading import NO_READING
from gammamesh.region.clock.timeline import correct_decision
from tests.desk.scripted_desk import build_decision, build_source
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite


def audit_alarm(site, counts, alarm, config=CONFIG, decisions=()):
    async def read_range(reading_range, time_mapping):
        slots, first_s, last_s = reading_range
        seconds = range(first_s, last_s + 1)
        return [(slot, time_s, int(counts[time_s, slot])) for slot in slots for time_s in seconds]

    async def read_decision(sequence):
        return replace(alarm, sequence=sequence)  # No clock is corrected.

    async def read_log(region, sequence):
        return next((d for d in decisions if (d.region, d.sequence) == (region, sequence)), None)

    evidence = Evidence(alarm, replace(site.layout, neighbors=(1,)), config, [])
    asyncio.run(collect_log_context(evidence, read_log))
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


@pytest.mark.parametrize("other_region", [0, 1], ids=["accepted", "neighbor"])
def test_a_source_that_only_another_decision_lists_is_subtracted(other_region):
    site = SyntheticSite(200, 7033)
    site.add_source((165, 134), 12, START_S + 100)
    site.add_source((163, 10), 25, START_S + 100)
    counts = site.draw_counts()
    both = site.replay(counts)[1][-1]
    listed, other = sorted(both.sources, key=lambda source: source.strength_cps)
    alarm = attach_citations(
        replace(both, sources=(listed,)), [find_citation(both, listed.incident)]
    )
    older = replace(both, region=other_region, time_s=0, sources=())
    decisions = [replace(older, sequence=sequence) for sequence in range(1, 12)]
    duplicate = replace(listed, incident="1-12")
    decisions.append(replace(both, region=other_region, sequence=12, sources=(other, duplicate)))
    assert audit_alarm(site, counts, alarm, decisions=decisions) == []
    wrong = replace(listed, strength_low_cps=30.0, strength_high_cps=40.0)
    (mismatch,) = audit_alarm(site, counts, replace(alarm, sources=(wrong,)), decisions=decisions)
    assert "strength" in mismatch


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.parametrize("reason", [EndReason.SIGNAL_LOST, EndReason.ACCEPTED])
def test_a_source_that_has_left_is_not_subtracted(reason, seed):
    site = SyntheticSite(640, seed)
    site.add_source((150, 200), 100, START_S + 20, START_S + 90)
    site.add_source((230, 200), 12, START_S + 560)
    counts = site.draw_counts()
    decisions = [
        replace(decision, ended=tuple(replace(item, reason=reason) for item in decision.ended))
        for decision in site.replay(counts)[1]
    ]
    (source,) = decisions[-1].sources
    assert source.strength_low_cps < 12 < source.strength_high_cps
    assert audit_alarm(site, counts, decisions[-1], decisions=decisions) == []
    wrong = replace(source, strength_low_cps=30.0, strength_high_cps=42.0)
    assert audit_alarm(site, counts, replace(decisions[-1], sources=(wrong,)), decisions=decisions)


@pytest.mark.parametrize("has_earlier_source", [False, True])
def test_a_departed_source_is_not_in_the_backgrounds(has_earlier_source):
    site = SyntheticSite(890, 2)
    if has_earlier_source:
        site.add_source((150, 200), 100, START_S + 20, START_S + 700)
    site.add_source((230, 200), 12, START_S + 800)
    counts = site.draw_counts()
    decisions = site.replay(counts)[1]
    check_audit(site, counts, decisions[-1], decisions)


def check_audit(site, counts, alarm, decisions):
    """Assert that the audit confirms the alarm of 12 cps, but no other strength or count."""
    (source,) = alarm.sources
    assert source.strength_low_cps < 12 < source.strength_high_cps
    assert audit_alarm(site, counts, alarm, decisions=decisions) == []
    wrong = replace(source, strength_cps=36.0, strength_low_cps=30.0, strength_high_cps=42.0)
    assert audit_alarm(site, counts, replace(alarm, sources=(wrong,)), decisions=decisions)
    counts[alarm.batches[0].first_s, alarm.batches[0].slot] += 1
    assert "checksum" in audit_alarm(site, counts, alarm, decisions=decisions)[0]


def test_a_departed_source_at_the_same_position_is_not_in_the_backgrounds():
    site = SyntheticSite(1090, 2)
    site.add_source((230, 200), 100, START_S + 20, START_S + 850)
    site.add_source((230, 200), 12, START_S + 1000)
    counts = site.draw_counts()
    decisions = site.replay(counts)[1]
    check_audit(site, counts, decisions[-1], decisions)


def check_audit_after_acceptance(site, accepted_s):
    """Audit the newest source, with a log in which the others are accepted at `accepted_s`."""
    counts = site.draw_counts()
    *decisions, last = site.replay(counts)[1]
    source = max(last.sources, key=lambda item: item.onset_s)
    alarm = attach_citations(
        replace(last, sources=(source,)), [find_citation(last, source.incident)]
    )
    log = [item for item in decisions if item.time_s < accepted_s]
    ended = tuple(
        EndedIncident(incident=item.incident, reason=EndReason.ACCEPTED) for item in log[-1].sources
    )
    log.append(replace(log[-1], sequence=len(log) + 1, sources=(), ended=ended))
    check_audit(site, counts, alarm, log)


@pytest.mark.parametrize("seed", [2, 3])
def test_one_of_two_accepted_sources_may_have_left(seed):
    site = SyntheticSite(590, seed)
    site.add_source((120, 200), 100, START_S + 20)
    site.add_source((280, 200), 100, START_S + 50, START_S + 300)
    site.add_source((200, 200), 12, START_S + 500)
    check_audit_after_acceptance(site, START_S + 150)


def test_a_long_accepted_source_that_left_is_not_in_the_backgrounds():
    site = SyntheticSite(890, 2)
    site.add_source((150, 200), 100, START_S + 20, START_S + 700)
    site.add_source((230, 200), 12, START_S + 800)
    check_audit_after_acceptance(site, START_S + 150)


@pytest.mark.parametrize("strength_cps", [8, 300])
@pytest.mark.parametrize("lateness_s", [30, 170, 400])
def test_a_source_whose_onset_is_logged_late_is_not_in_the_backgrounds(strength_cps, lateness_s):
    site = SyntheticSite(700, 2)
    site.add_source((190, 170), strength_cps, START_S + 200)
    counts = site.draw_counts()
    alarm = site.replay(counts)[1][-1]
    (source,) = alarm.sources
    first_s = START_S + 200 + lateness_s
    source = replace(source, first_s=first_s, last_s=START_S + 699, prior_duration_s=0)
    batches = tuple(replace(item, first_s=first_s, last_s=source.last_s) for item in alarm.batches)
    readings = [
        (slot, time_s, int(counts[time_s, slot]))
        for slot in sorted({item.slot for item in batches})
        for time_s in range(first_s - LEAD_S, source.last_s + 1)
    ]
    alarm = replace(alarm, sources=(source,), batches=batches, citations=())
    (fit,) = recompute_sources(site.layout, CONFIG, alarm, readings, None)
    assert fit.source.strength_cps == pytest.approx(strength_cps, rel=0.15)


@pytest.mark.parametrize("outage_s", [400, 700])
def test_an_alarm_for_a_source_that_arrived_in_an_outage_is_confirmed(outage_s):
    """The archive has the readings of the outage, which the engine has not scored."""
    site, first_s = SyntheticSite(outage_s + 300, 2), START_S + 100
    site.add_source((190, 170), 300, first_s + 20)
    archived_counts = site.draw_counts()
    scored_counts = archived_counts.copy()
    scored_counts[first_s : first_s + outage_s] = NO_READING
    decisions = site.replay(scored_counts)[1]
    alarm = decisions[-1]
    (source,) = alarm.sources
    if not source.strength_low_cps < 300 < source.strength_high_cps:
        pytest.fail(f"expected an alarm of 300 cps, got {source}")
    assert audit_alarm(site, archived_counts, alarm, decisions=decisions) == []
    for factor in (0.3, 3.0):
        interval = {"strength_low_cps": 270 * factor, "strength_high_cps": 330 * factor}
        wrong = replace(alarm, sources=(replace(source, strength_cps=300 * factor, **interval),))
        assert audit_alarm(site, archived_counts, wrong, decisions=decisions)


SILENT = {"verdict": Verdict.UNDECIDED, "cause": Cause.OUTAGE}


@pytest.mark.parametrize(
    ("log", "expected_delay_s"),
    [
        ([{"time_s": 5200, "gap_s": (4000, 5200)}], 1000),
        ([{"time_s": 5200, "gap_s": (4800, 5200)}], None),
        ([{"time_s": 5200, "gap_s": (5100, 5200)}], None),
        ([{"time_s": 4000, "gap_s": (3000, 4000)}], None),
        ([{"time_s": 4400, "gap_s": (4000, 4400)}, {"time_s": 4990, "gap_s": (4450, 4990)}], 1000),
        ([{"time_s": 3000}], 2000),
        ([{"time_s": 3000}, {"time_s": 4900, "verdict": Verdict.CLEAR, "cause": None}], None),
        ([{"time_s": 5100, "gap_s": (3900, 5100), "time_correction_s": 100}], 1000),
    ],
)
def test_an_onset_is_backdated_only_over_the_outages_before_it(log, expected_delay_s):
    decisions = [build_decision(0, 1, time_s=100)]
    decisions += (build_decision(0, index, **SILENT | item) for index, item in enumerate(log, 2))
    decisions.append(build_decision(0, len(log) + 2, build_source("a", first_s=5000, last_s=5300)))

    async def read_log(region, sequence):
        return next((item for item in decisions if item.sequence == sequence), None)

    assert asyncio.run(find_onset_delays(decisions[-1], read_log)).get("a") == expected_delay_s


@pytest.mark.parametrize("earlier_index", [0, 1])
def test_an_alarm_whose_citations_were_made_under_two_corrections_is_confirmed(earlier_index):
    site, correction_s = SyntheticSite(200), 50
    site.add_source((100, 100), 30, START_S + 30)
    site.add_source((220, 200), 30, START_S + 90)
    counts = site.draw_counts()
    logged = site.replay(counts)[1][-1]
    citations = [
        replace(item, sequence=logged.sequence - (index == earlier_index))
        for index, item in enumerate(logged.citations)
    ]
    alarm = correct_decision(attach_citations(logged, citations), correction_s)

    async def read_range(reading_range, time_mapping):
        slots, first_s, last_s = reading_range
        return [
            (slot, time_s, int(counts[time_s + time_mapping.correction_s, slot]))
            for slot in slots
            for time_s in range(first_s, last_s + 1)
        ]

    async def read_decision(sequence):
        return replace(logged, sequence=sequence)

    evidence = Evidence(alarm, site.layout, CONFIG, [])
    evidence = asyncio.run(collect_readings(evidence, 300, read_range, read_decision))
    report = verify_readings(evidence)
    compare_sources(report, evidence, None)
    assert (report.mismatches, [bool(item.recomputed) for item in report.sources]) == (
        [],
        [True] * 2,
    )
    assert len(set(evidence.readings)) == len(evidence.readings)
