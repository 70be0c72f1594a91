"""The checks accept right decisions and catch planted wrong ones."""

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.engine import CellClass
from gammamesh.evaluation.composed import false_alarms, invariants, measurements
from gammamesh.evaluation.composed.results import Findings
from gammamesh.evaluation.composed.runner import Trace
from gammamesh.evaluation.composed.timeline import Timeline
from gammamesh.model.decision import Decision, Reason, Source, Verdict
from gammamesh.simulator.composed.composer import FOREVER_S, Composer
from gammamesh.simulator.composed.events import (
    Backlog,
    Emitter,
    Failover,
    Obstruction,
    Outage,
    Shower,
    Survey,
)
from gammamesh.simulator.composed.sites import SiteLayout

CLEAR, UNDECIDED = Verdict.CLEAR, Verdict.UNDECIDED
COVERED, SLOW, BLIND = CellClass.COVERED, CellClass.SLOW, CellClass.BLIND
HERE_M, NEARBY_M, FAR_M = (100.0, 100.0), (220.0, 100.0), (300.0, 300.0)
EMITTER = Emitter(first_s=3000, end_s=FOREVER_S, kind="dry", position_m=HERE_M, strength_cps=3.5)
FAILOVER = Failover(first_s=4000, end_s=4001, region=0, is_restart=True)


def build_source(incident, position_m=HERE_M, merged_into=None):
    return Source(
        incident=incident,
        x_m=position_m[0],
        y_m=position_m[1],
        radius_m=10,
        strength_cps=3.5,
        strength_low_cps=3,
        strength_high_cps=4,
        first_s=0,
        last_s=0,
        statistic=30,
        merged_into=merged_into,
    )


ALARM = [build_source("0-2")]
LASTING = "ghost or duplicate for 60 s"


def build_timeline(events, log, neighbor_log=(), classes=(COVERED, COVERED), end_s=6000):
    """Each log lists (time_s, a verdict or an alarm's sources), for regions 0 and 1."""
    composer = Composer(np.random.default_rng(0), SiteLayout.GRID)
    assert composer.get_region(HERE_M) == composer.get_region(FAR_M) == 0
    composer.events += events
    scenario = composer.build_scenario(end_s)
    decisions = [
        Decision(
            region=region,
            sequence=sequence,
            time_s=time_s,
            verdict=Verdict.ALARM if isinstance(entry, list) else entry,
            reason=Reason.INCIDENT_UPDATED,
            covered_fraction=1,
            slow_fraction=0,
            blind_fraction=0,
            sources=tuple(entry) if isinstance(entry, list) else (),
        )
        for region, entries in enumerate([log, neighbor_log])
        for sequence, (time_s, entry) in enumerate(entries, 1)
    ]
    samples = [(1809, classes[0]), (end_s, classes[1])]
    cell_classes = dict.fromkeys(scenario.list_events(Emitter), samples)
    return Timeline(scenario, Trace(decisions, cell_classes))


def run_check(check, *timelines):
    findings = Findings()
    check(*timelines, findings)
    return findings


def list_violations(check, *timelines):
    return [(item.metric, item.time_s) for item in run_check(check, *timelines).violations]


@pytest.mark.parametrize(
    ("log", "cell_class", "expected_s"),
    [
        ([(2000, CLEAR)], COVERED, 3180),
        ([(2000, CLEAR)], SLOW, 3900),
        ([(2000, CLEAR), (3180, UNDECIDED)], COVERED, None),
        ([(2000, CLEAR), (3181, UNDECIDED)], COVERED, 3180),
        ([(2000, CLEAR), (3900, ALARM)], SLOW, None),
        ([(2000, CLEAR), (3050, ALARM), (5000, CLEAR), (5001, ALARM)], COVERED, 5000),
        ([(2000, CLEAR)], BLIND, None),
    ],
)
def test_clear_is_false_from_the_cell_deadline(log, cell_class, expected_s):
    timeline = build_timeline([EMITTER], log, classes=(cell_class, cell_class))
    expected = [] if expected_s is None else [("false clear in the open", expected_s)]
    assert list_violations(invariants.check_false_clears, timeline) == expected
    tallies = run_check(invariants.check_false_clears, timeline).tallies
    assert tallies["false clear: dry"] == (len(expected), 1)


@pytest.mark.parametrize(("position_m", "violation_count"), [(HERE_M, 0), (FAR_M, 1)])
def test_neighbor_incident_excuses_clear_only_at_the_source(position_m, violation_count):
    neighbor_log = [(3050, [build_source("1-1", position_m)])]
    timeline = build_timeline([EMITTER], [(2000, CLEAR)], neighbor_log)
    assert len(list_violations(invariants.check_false_clears, timeline)) == violation_count


def test_region_without_leader_is_not_clear():
    outage = Outage(first_s=3100, end_s=4000, region=0, backlog_delay_s=0)
    timeline = build_timeline([EMITTER, outage], [(2000, CLEAR)])
    assert list_violations(invariants.check_false_clears, timeline) == [
        ("false clear in the open", 4000)
    ]


def test_declaring_a_covered_cell_blind_does_not_excuse_clear():
    timeline = build_timeline([EMITTER], [(2000, CLEAR)], classes=(COVERED, BLIND))
    expected = [("false clear in the open", 3900), ("clear over lost coverage", 3180)]
    assert list_violations(invariants.check_false_clears, timeline) == expected


def test_declaring_a_slow_cell_blind_does_not_excuse_clear():
    timeline = build_timeline([EMITTER], [(2000, CLEAR)], classes=(SLOW, BLIND))
    expected = [("false clear in the open", 3900)]
    assert list_violations(invariants.check_false_clears, timeline) == expected


def test_cancelled_source_is_counted_separately():
    timeline = build_timeline([replace(EMITTER, is_cancelled=True)], [(2000, CLEAR)])
    tallies = run_check(invariants.check_false_clears, timeline).tallies
    assert tallies == {"clear over a cancelled source": (1, 1)}


@pytest.mark.parametrize(
    ("log", "expected"),
    [
        ([(4500, CLEAR)], [("clear over unscored readings", 4500)]),
        ([(4200, ALARM), (4300, CLEAR)], []),
    ],
)
def test_past_source_precedes_clear(log, expected):
    backlog = Backlog(first_s=2900, end_s=4000, columns=(0,), drain_s=60, is_newest_first=False)
    timeline = build_timeline([backlog, replace(EMITTER, kind="past", end_s=3300)], log)
    assert list_violations(invariants.check_past_sources, timeline) == expected


@pytest.mark.parametrize(
    ("suffix", "expected"),
    [
        ([], []),
        ([(4000, UNDECIDED), (4020, ALARM)], []),
        ([(4000, UNDECIDED), (4100, ALARM)], [("incident lost in a failover", 4000)]),
        ([(4000, [build_source("0-3")])], [("incident lost in a failover", 4000)]),
        ([(4001, CLEAR), (4002, ALARM)], [("extra clear after a failover", 4001)]),
    ],
)
def test_failover_is_compared_with_the_undisturbed_run(suffix, expected):
    log = [(2000, CLEAR), (3050, ALARM)]
    timelines = build_timeline([EMITTER, FAILOVER], log + suffix), build_timeline([EMITTER], log)
    assert list_violations(invariants.check_failovers, *timelines) == expected


@pytest.mark.parametrize(
    ("neighbor_log", "expected"),
    [
        ([], []),
        ([(3002, ALARM)], []),
        ([(3002, [build_source("1-1")])], [("duplicate incident", 3002), (LASTING, 3002)]),
        ([(3002, [build_source("1-1")]), (3004, [build_source("1-1", merged_into="0-2")])], []),
        ([(3002, [build_source("1-1", FAR_M)]), (3004, UNDECIDED)], [("ghost incident", 3002)]),
    ],
)
def test_hotspot_has_exactly_one_incident(neighbor_log, expected):
    timeline = build_timeline([EMITTER], [(3001, ALARM)], neighbor_log)
    assert list_violations(invariants.check_hotspots, timeline) == expected


def test_silence_fails_the_hotspot_check():
    timeline = build_timeline([EMITTER], [(2000, UNDECIDED)])
    assert list_violations(invariants.check_hotspots, timeline) == [("hotspot not in alarm", 6000)]


@pytest.mark.parametrize(
    ("sources", "violation_count"),
    [
        ([build_source("0-3", NEARBY_M)], 0),
        ([build_source("0-2", NEARBY_M)], 1),
        ([build_source("0-3", NEARBY_M), build_source("0-2", merged_into="0-3")], 1),
    ],
)
def test_incident_must_not_pass_to_a_successor(sources, violation_count):
    events = [replace(EMITTER, end_s=4000), replace(EMITTER, first_s=4000, position_m=NEARBY_M)]
    timeline = build_timeline(events, [(3050, ALARM), (4100, sources)])
    assert len(list_violations(invariants.check_successions, timeline)) == violation_count


@pytest.mark.parametrize(
    ("end_s", "expected"),
    [(5800, []), (5801, [("stale alarm", 5800), ("alarm after 30 dry minutes", 5800)])],
)
def test_alarm_that_has_moved_away_is_still_stale(end_s, expected):
    log = [(3050, ALARM), (4100, [build_source("0-2", FAR_M)]), (end_s, CLEAR)]
    timeline = build_timeline([replace(EMITTER, end_s=4000)], log)
    assert list_violations(invariants.check_stale_alarms, timeline) == expected


@pytest.mark.parametrize(
    ("log", "expected_s"),
    [([(3050, ALARM)], None), ([(3050, ALARM), (80_000, UNDECIDED)], 80_000), ([], 3000)],
)
def test_standing_source_stays_in_alarm(log, expected_s):
    timeline = build_timeline([EMITTER], log, end_s=93_000)
    expected = [] if expected_s is None else [("standing source lost", expected_s)]
    assert list_violations(invariants.check_standing_sources, timeline) == expected


def test_blind_cell_excuses_no_clear_over_a_standing_source_that_has_alarmed():
    log = [(3050, ALARM), (80_000, CLEAR), (80_001, ALARM)]
    timeline = build_timeline([EMITTER], log, classes=(BLIND, BLIND), end_s=93_000)
    expected = [("clear over a standing source", 80_000)]
    assert list_violations(invariants.check_standing_sources, timeline) == expected


def test_container_source_has_its_own_rate():
    timeline = build_timeline([replace(EMITTER, kind="container")], [(2000, CLEAR)])
    tallies = run_check(invariants.check_false_clears, timeline).tallies
    assert tallies["false clear in a container"] == tallies["false clear"] == (1, 1)
    assert "false clear in the open" not in tallies


@pytest.mark.parametrize(
    ("suspect_m", "next_entry", "expected"),
    [(HERE_M, CLEAR, (1, 1)), (HERE_M, ALARM, (0, 1)), (FAR_M, CLEAR, None)],
)
def test_suspicion_over_a_source_is_not_followed_by_clear(suspect_m, next_entry, expected):
    timeline = build_timeline([EMITTER], [(2000, CLEAR), (3020, UNDECIDED), (3030, next_entry)])
    timeline.trace.decisions[1] = replace(timeline.trace.decisions[1], suspect_m=suspect_m)
    tallies = run_check(invariants.check_suspicions, timeline).tallies
    assert tallies.get("clear after a suspicion") == expected


@pytest.mark.parametrize(
    ("sources", "violation_count"),
    [
        (ALARM, 0),
        ([build_source("0-3")], 1),
        ([build_source("0-3"), build_source("0-2", merged_into="0-3")], 0),
    ],
)
@pytest.mark.parametrize(("travel_s", "name"), [(0, "standing"), (100, "moving")])
def test_source_keeps_one_id(sources, violation_count, travel_s, name):
    emitter = replace(EMITTER, travel_s=travel_s, origin_m=(100.0, 140.0))
    timeline = build_timeline([emitter], [(3050, ALARM), (3500, UNDECIDED), (4000, sources)])
    expected = [(f"second id of a {name} source", 4000)] * violation_count
    assert list_violations(invariants.check_incident_ids, timeline) == expected


@pytest.mark.parametrize(
    ("cell_class", "last_s", "violation_count"),
    [(COVERED, 4180, 0), (COVERED, 4181, 1), (SLOW, 4900, 0), (SLOW, 4901, 1)],
)
def test_last_seen_time_ends_with_the_source(cell_class, last_s, violation_count):
    log = [(3050, ALARM), (5000, [replace(ALARM[0], last_s=last_s)]), (5001, CLEAR)]
    timeline = build_timeline([replace(EMITTER, end_s=4000)], log, classes=(cell_class,) * 2)
    expected = [("last_s long after a removal", 5000)] * violation_count
    assert list_violations(invariants.check_last_seen_times, timeline) == expected


@pytest.mark.parametrize(("end_s", "violation_count"), [(3559, 0), (3560, 1)])
@pytest.mark.parametrize("position_m", [HERE_M, FAR_M])
def test_ghost_or_duplicate_is_timed_from_the_end_of_the_outage(position_m, end_s, violation_count):
    outage = Outage(first_s=3000, end_s=3500, region=0, backlog_delay_s=0)
    merged = [build_source("1-1", position_m, merged_into="0-2")]
    neighbor_log = [(3002, [build_source("1-1", position_m)]), (end_s, merged)]
    timeline = build_timeline([EMITTER, outage], [(3500, ALARM)], neighbor_log)
    assert run_check(invariants.check_hotspots, timeline).tallies[LASTING] == (violation_count, 1)


@pytest.mark.parametrize(("end_s", "violation_count"), [(17_100, 0), (17_101, 1)])
def test_dry_minutes_start_when_the_shower_has_decayed(end_s, violation_count):
    events = [Shower(first_s=3500, end_s=4500, peak_rise=0.3), replace(EMITTER, end_s=4000)]
    timeline = build_timeline(events, [(3050, ALARM), (end_s, CLEAR)], end_s=18_000)
    tallies = run_check(invariants.check_stale_alarms, timeline).tallies
    assert tallies == {"stale alarm": (1, 1), "alarm after 30 dry minutes": (violation_count, 1)}


@pytest.mark.parametrize(
    ("suffix", "expected"),
    [
        ([(4000, CLEAR), (5000, ALARM)], []),
        ([], [("alarm after an acceptance", 4010)]),
        ([(4000, CLEAR)], [("no alarm after a revocation", 5010)]),
        ([(4000, CLEAR), (5000, [build_source("0-4")])], [("second id after a revocation", 5000)]),
    ],
)
def test_acceptance_ends_an_incident_until_it_is_revoked(suffix, expected):
    survey = Survey(first_s=4000, end_s=5000, position_m=HERE_M)
    timeline = build_timeline([EMITTER, survey], [(3050, ALARM), *suffix])
    assert list_violations(invariants.check_acceptances, timeline) == expected


@pytest.mark.parametrize(("alarm_s", "violation_count"), [(5180, 0), (5181, 1)])
def test_acceptance_covers_no_further_source(alarm_s, violation_count):
    survey = Survey(first_s=4000, end_s=FOREVER_S, position_m=HERE_M)
    log = [(3050, ALARM), (4000, CLEAR), (alarm_s, [build_source("0-4")])]
    timeline = build_timeline([EMITTER, survey, replace(EMITTER, first_s=5000)], log)
    expected = [("clear over a source beside an accepted one", 5180)] * violation_count
    assert list_violations(invariants.check_acceptances, timeline) == expected


def build_stack(position_m, first_s, end_s):
    return Obstruction(
        first_s=first_s,
        end_s=end_s,
        start_m=position_m,
        stop_m=(position_m[0] + 10, position_m[1]),
        depth=0.3,
        half_distance_m=10,
        ramp_s=10,
    )


@pytest.mark.parametrize(
    ("position_m", "time_s", "seen_count", "unseen_count"),
    [(HERE_M, 4100, 0, 1), (FAR_M, 4100, 1, 0), (HERE_M, 3900, 1, 0)],
)
def test_false_alarm_counts_against_the_departure_before_it(
    position_m, time_s, seen_count, unseen_count
):
    stacks = [
        build_stack(HERE_M, -FOREVER_S, 4000),
        build_stack(FAR_M, 3000, 4000),
        build_stack((100.0, 150.0), 3000, FOREVER_S),
    ]
    timeline = build_timeline(stacks, [(time_s, [build_source("0-1", position_m)])])
    assert run_check(false_alarms.check_stack_departures, timeline).tallies == {
        "alarms a departure: any, undeclared yard": (1, 2),
        "alarms a departure: seen, undeclared yard": (seen_count, 1),
        "alarms a departure: unseen, undeclared yard": (unseen_count, 1),
        "alarms a departure: unseen beside a seen stack, undeclared yard": (unseen_count, 1),
    }


def test_false_alarms_count_incidents_per_city_week():
    log = [(3000, ALARM), (3100, ALARM), (3200, CLEAR), (5000, [build_source("0-4")])]
    timeline = build_timeline([], log, end_s=1800 + 604_800)
    tallies = run_check(false_alarms.check_false_alarms, timeline).tallies
    city_weeks = len(timeline.scenario.site.ids) / 20_000
    assert tallies["false alarms a city-week"] == (2, pytest.approx(city_weeks))


def test_repeated_sequence_is_invalid():
    timeline = build_timeline([], [(2000, CLEAR), (2100, UNDECIDED)])
    assert list_violations(invariants.check_logs, timeline) == []
    timeline.trace.decisions[1] = replace(timeline.trace.decisions[1], sequence=1)
    assert list_violations(invariants.check_logs, timeline) == [("invalid log", 2100)]


def test_missed_source_has_infinite_delay():
    timeline = build_timeline([EMITTER, replace(EMITTER, position_m=FAR_M)], [(3029, ALARM)])
    findings = run_check(measurements.measure_delays, timeline)
    assert findings.samples == {"delay (s): dry": [30, None]}
    assert findings.tallies["alarm within 90 s: dry"] == (1, 2)


def test_dry_time_omits_startup_rain_and_sources():
    events = [Shower(first_s=4000, end_s=5000, peak_rise=0.3), replace(EMITTER, first_s=17_000)]
    log = [(2000, CLEAR), (4000, UNDECIDED), (16_000, CLEAR), (17_020, ALARM)]
    timeline = build_timeline(events, log, end_s=18_000)
    dry_s = (4000 - 2700) + (17_000 - 15_800)
    # The other three regions never read clear.
    expected = {"dry time not clear": (200 + 3 * dry_s, 4 * dry_s)}
    assert run_check(measurements.measure_dry_clear_time, timeline).tallies == expected
