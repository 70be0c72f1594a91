"""Each rule fires on a correct history after one edit, and histories survive their files."""

import copy
import math
from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from gammamesh.evaluation.history import events, files
from gammamesh.evaluation.history.checker import check_history
from gammamesh.evaluation.history.collection import add_disturbances
from gammamesh.evaluation.history.report import Report
from gammamesh.evaluation.history.scoring import find_detectable_time
from gammamesh.evaluation.history.tables import NEVER, unpack_keys
from gammamesh.evaluation.history.views import list_events
from gammamesh.evaluation.traffic import Traffic
from gammamesh.model.errors import InputError
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.ground_truth.scenario import Obstruction, Scenario, Shower, SourceTruth
from gammamesh.simulator.ground_truth.world import World
from tests.evaluation.history.simulated import SimulatedRun


@pytest.fixture(scope="module")
def correct_history():
    run = SimulatedRun()
    run.run_for(20)
    run.add_source(20)
    run.run_for(30)
    with run.kill_nodes(*run.nodes[:2]):
        run.run_for(25)
    run.run_for(60)
    return run.finish()


def get_first_alarm(history):
    return next(item for item in list_events(history, events.Decision) if item.sources)


def get_last_status(history):
    return list_events(history, events.StatusRead)[-1].statuses[0]


def get_outage_status(history):
    end_s = list_events(history, events.Fault)[0].end_s
    reads = list_events(history, events.StatusRead)
    return [read for read in reads if read.end_s < end_s][-1].statuses[0]


def describe_last_read(history):
    end_s = history.manifest.end_s + 40
    return {"reader": "added", "desk": 0, "start_s": end_s, "end_s": end_s}


def change_logged_count(history):
    history.logs[0][1].counts[10] += 1


def keep_one_disk(history):
    del history.logs[0][1], history.logs[0][2]


def withhold_acknowledgement(history):
    history.stamps.ack_delays_cs[100] = NEVER


def shift_truth(history):
    history.true_counts[:] = np.roll(history.true_counts, 30, axis=0)


def undercount(history):
    max(list_events(history, events.Decision), key=lambda item: item.sequence).reading_total //= 2


def overcount(history):
    get_first_alarm(history).reading_total *= 2


def cite_the_future(history):
    get_first_alarm(history).batches[0].last_s += 20


def drop_batches(history):
    get_first_alarm(history).batches.clear()


def rewrite_decision(history):
    history.events.append(copy.deepcopy(get_first_alarm(history)))
    history.events[-1].digest = "other"


def skip_decision(history):
    history.events.remove(list_events(history, events.DecisionRead)[0])


def return_older_status(history):
    get_last_status(history).sequence -= 1


def reverse_verdict(history):
    get_last_status(history).verdict = "clear"


def hide_incident(history):
    get_outage_status(history).open_incidents.clear()


def forget_incident(history):
    history.events.append(events.IncidentRead({}, **describe_last_read(history)))


def understate_age(history):
    get_outage_status(history).evidence_age_s = 2.0


def answer_in_outage(history):
    get_outage_status(history).verdict = "alarm"


def move_truth(history):
    source = history.manifest.sources[0]
    history.manifest.sources[0] = type(source)(
        x_m=source.x_m, y_m=source.y_m, strength_cps=20, start_s=history.manifest.end_s
    )


def move_incident(history):
    list_events(history, events.Decision)[-1].sources[0].x_m += 200


def lose_coverage(history):
    reads = [read for read in list_events(history, events.StatusRead) if read.reader == "status-0"]
    earlier, later = (read.statuses[0] for read in reads[-2:])
    earlier.verdict, earlier.covered_fraction = "clear", 0.9
    later.verdict, later.covered_fraction = "clear", 0.1


def split_incident(history):
    list_events(history, events.Decision)[-1].sources[0].incident = "0-999"


def move_incident_to_a_second_source(history):
    source = history.manifest.sources[0]
    history.manifest.sources.append(structs.replace(source, x_m=source.x_m + 200))
    history.manifest.excess_cps.append({})
    west, south, east, north = history.manifest.region_bounds_m[0]
    history.manifest.region_bounds_m[0] = (west, south, east + 200, north)
    move_incident(history)


def omit_archived_reading(history):
    first_s = history.manifest.start_s + 10
    history.events.append(events.ArchiveRead(first_s, {0: [-1] * 5}, **describe_last_read(history)))


def invent_archived_reading(history):
    first_s = history.manifest.start_s + 10
    history.events.append(events.ArchiveRead(first_s, {0: [999]}, **describe_last_read(history)))


def drop_decision_cause(history):
    list_events(history, events.Decision)[0].cause = None


def drop_status_cause(history):
    get_outage_status(history).cause = None


def clear_without_a_limit(history):
    status = get_last_status(history)
    status.verdict, status.excluded_strength_cps = "clear", None


def clear_above_the_target(history):
    decision = list_events(history, events.Decision)[0]
    decision.verdict, decision.excluded_strength_cps = "clear", 3.51


def remove_incidents(history):
    for decision in list_events(history, events.Decision):
        decision.sources.clear()


def clear_before_a_late_incident(history):
    for read in list_events(history, events.DecisionRead):
        read.receipts[0].received_s += 1000
    get_last_status(history).verdict = "clear"


def list_rules(history):
    return {violation.rule for violation in check_history(history).violations}


def test_correct_history_passes_after_a_round_trip_through_files(correct_history, tmp_path):
    history = correct_history
    files.write_truth(tmp_path, history.manifest, history.true_counts)
    files.write_stamps(tmp_path, "host", history.stamps)
    for rank, log in history.logs[0].items():
        files.write_log(tmp_path, 0, rank, log)
    writer = files.EventWriter(tmp_path, "test")
    for event in history.events:
        writer.write_event(event)
    writer.close()
    report = check_history(files.read_history(tmp_path))
    assert report.violations == []
    assert report.format_text() == check_history(history).format_text()
    assert report.counts["statuses without a reachable majority"] > 20

    content = bytearray((tmp_path / "log-0-1.npz").read_bytes())
    content[len(content) // 3] ^= 1
    (tmp_path / "log-0-1.npz").write_bytes(content)
    with pytest.raises(InputError, match=r"log-0-1\.npz"):
        files.read_history(tmp_path)


@pytest.mark.parametrize(
    ("edit_history", "expected_rule"),
    [
        (change_logged_count, "P1 logged count that no detector stamped"),
        (change_logged_count, "P1 replicas disagree"),
        (keep_one_disk, "P1 acknowledged reading on a minority"),
        (withhold_acknowledgement, "P1 reading never acknowledged"),
        (shift_truth, "P1 count stored under a wrong second"),
        (undercount, "P1 acknowledged reading not counted"),
        (undercount, "P1 reading_total differs from the log"),
        (overcount, "P1 more readings counted than measured"),
        (omit_archived_reading, "P1 archive read omits acknowledged readings"),
        (invent_archived_reading, "P1 archive read returns a wrong count"),
        (remove_incidents, "P1 detectable source has no incident"),
        (clear_before_a_late_incident, "P1 clear before a detectable source's incident"),
        (cite_the_future, "P2 alarm cites readings that the log lacks"),
        (drop_batches, "P2 sources or batches do not match the verdict"),
        (move_incident, "P2 wrong location"),
        (lose_coverage, "P4 clear after losing coverage"),
        (skip_decision, "P2 reader sees decisions out of order"),
        (return_older_status, "P2 reader sees decisions out of order"),
        (return_older_status, "P2 desk goes back to an older decision"),
        (rewrite_decision, "P3 one sequence has two contents"),
        (reverse_verdict, "P3 verdict without a decision"),
        (hide_incident, "P3 status hides a standing alarm"),
        (forget_incident, "P3 incident vanishes without a disposition"),
        (reverse_verdict, "P4 clear with a source present"),
        (drop_decision_cause, "P4 undecided without a cause"),
        (drop_status_cause, "P4 undecided without a cause"),
        (clear_without_a_limit, "P4 clear does not exclude the target strength"),
        (clear_above_the_target, "P4 clear does not exclude the target strength"),
        (understate_age, "P4 evidence age understated"),
        (answer_in_outage, "P4 alarm without a majority"),
        (move_truth, "P4 strong source never raises an alarm"),
        (move_truth, "P5 false alarm"),
        (split_incident, "one source has several incidents"),
        (move_incident_to_a_second_source, "one incident has several sources"),
    ],
)
def test_edit_breaks_a_rule(correct_history, edit_history, expected_rule):
    history = copy.deepcopy(correct_history)
    edit_history(history)
    assert expected_rule in list_rules(history)


@pytest.mark.parametrize(
    ("onset_class", "current_class", "age_s", "is_violation"),
    [
        ("covered", "covered", 185, False),
        ("covered", "blind", 195, True),
        ("blind", "covered", 195, True),
        ("slow", "slow", 905, False),
        ("blind", "slow", 915, True),
        ("blind", "blind", 3000, False),
    ],
)
def test_clear_deadline_follows_the_cell_class(
    correct_history, onset_class, current_class, age_s, is_violation
):
    history = copy.deepcopy(correct_history)
    read = list_events(history, events.StatusRead)[-1]
    read.statuses[0].verdict = "clear"
    history.manifest.sources[0] = structs.replace(
        history.manifest.sources[0], strength_cps=3.5, start_s=int(read.start_s) - age_s
    )
    survey = list_events(history, events.CoverageRead)[0]
    survey.cell_class = onset_class
    history.events.append(structs.replace(survey, cell_class=current_class, start_s=read.start_s))
    assert ("P4 clear with a source present" in list_rules(history)) == is_violation


def test_detectable_time_follows_the_acknowledgements(correct_history):
    manifest, stamps = correct_history.manifest, copy.deepcopy(correct_history.stamps)
    detectable_s = find_detectable_time(manifest, stamps, 0)
    assert 0 < detectable_s - manifest.sources[0].start_s < 30
    stamps.ack_delays_cs[stamps.ack_delays_cs != NEVER] += 7000 * 100
    assert find_detectable_time(manifest, stamps, 0) == detectable_s + 7000
    stamps.ack_delays_cs[:] = NEVER
    assert find_detectable_time(manifest, stamps, 0) == math.inf


def test_source_is_not_detectable_in_one_detector_or_in_background_counts(correct_history):
    manifest, stamps = correct_history.manifest, correct_history.stamps
    detectors = unpack_keys(stamps.keys)[0]
    nearest = max(manifest.excess_cps[0], key=manifest.excess_cps[0].get)
    counts = np.random.default_rng(0).poisson(np.take(manifest.background_cps, detectors))
    counts[detectors == nearest] += 1000
    assert find_detectable_time(manifest, stamps._replace(counts=counts), 0) == math.inf


def test_history_of_another_version_is_refused(tmp_path):
    (tmp_path / "manifest.json").write_text('{"version": 1}')
    with pytest.raises(InputError, match="version 1, not 2"):
        files.read_history(tmp_path)


def test_files_keep_a_missing_acknowledgement_beside_a_negative_delay(correct_history, tmp_path):
    stamps = copy.deepcopy(correct_history.stamps)
    stamps.ack_delays_cs[:3] = -500, NEVER, 300
    files.write_truth(tmp_path, correct_history.manifest, correct_history.true_counts)
    files.write_stamps(tmp_path, "host", stamps)
    assert np.array_equal(files.read_history(tmp_path).stamps, stamps)


def test_empty_history_does_not_pass(correct_history):
    report = check_history(replace(correct_history, events=[]))
    assert "history is incomplete" in {violation.rule for violation in report.violations}


@pytest.mark.parametrize(("late_count", "expected_count"), [(2, 0), (7, 7)])
def test_percentile_fails_only_beyond_chance(late_count, expected_count):
    report = Report()
    for index in range(100):
        report.add_sample("delay", 20 if index < late_count else 5, "", limit=10, probability=0.99)
    report.check_limits()
    assert len(report.violations) == expected_count
    assert report.list_wrong_answers() == []


def remove_source(history):
    (source,) = history.manifest.sources
    history.manifest.sources, history.manifest.excess_cps = [], []
    return source


@pytest.mark.parametrize(("offset_m", "is_false_alarm"), [(0, False), (100, True), (400, True)])
def test_incident_is_no_false_alarm_only_on_the_traffic(correct_history, offset_m, is_false_alarm):
    history = copy.deepcopy(correct_history)
    source = remove_source(history)
    history.manifest.traffic = Traffic((structs.replace(source, x_m=source.x_m + offset_m),))
    assert list_rules(history) == ({"P5 false alarm"} if is_false_alarm else set())


def test_incident_at_a_departed_stack_is_a_false_alarm(correct_history):
    history = copy.deepcopy(correct_history)
    source = remove_source(history)
    stack = Obstruction(x_m=source.x_m, y_m=source.y_m, start_s=0, end_s=source.start_s)
    history.manifest.traffic = Traffic(stacks=(stack,))
    assert list_rules(history) == {"P5 false alarm"}


def add_passing_vehicle(history):
    """Its route crosses the source's first reported position."""
    reported, start_s = get_first_alarm(history).sources[0], history.manifest.sources[0].start_s
    vehicle = SourceTruth(
        x_m=reported.x_m - 100,
        y_m=reported.y_m,
        strength_cps=50,
        start_s=start_s - 20,
        end_s=start_s,
        velocity_m_s=(10, 0),
    )
    history.manifest.traffic = Traffic((vehicle,))


def test_source_on_a_road_keeps_its_own_incident(correct_history):
    history = copy.deepcopy(correct_history)
    expected = check_history(history)
    add_passing_vehicle(history)
    report = check_history(history)
    assert (report.violations, report.samples) == ([], expected.samples)


@pytest.mark.parametrize(
    ("mutate", "rule"),
    [
        (remove_incidents, "P1 detectable source has no incident"),
        (remove_incidents, "P4 strong source never raises an alarm"),
        (move_incident, "P2 wrong location"),
        (split_incident, "one source has several incidents"),
    ],
)
def test_rule_holds_beside_traffic(correct_history, mutate, rule):
    history = copy.deepcopy(correct_history)
    add_passing_vehicle(history)
    mutate(history)
    assert rule in list_rules(history)


def test_a_stack_excuses_no_loss_of_coverage(correct_history):
    history = copy.deepcopy(correct_history)
    (source,) = history.manifest.sources
    stack = Obstruction(x_m=source.x_m, y_m=source.y_m, start_s=0)
    history.manifest.traffic = Traffic(stacks=(stack,))
    reads = sorted(list_events(history, events.StatusRead), key=lambda read: read.start_s)
    for index, read in enumerate(reads[-30:]):
        read.statuses[0].verdict = "clear"
        read.statuses[0].covered_fraction = 0.9 if index < 10 else 0.1
    assert "P4 clear after losing coverage" in list_rules(history)


@pytest.mark.parametrize("disturbance", ["rain", "hotspot"])
@pytest.mark.parametrize(("strength_cps", "is_detectable"), [(0, False), (100, True)])
def test_rain_and_traffic_are_not_taken_for_a_source(
    correct_history, disturbance, strength_cps, is_detectable
):
    manifest, stamps = copy.deepcopy(correct_history.manifest), correct_history.stamps
    (source,), site = manifest.sources, generate_site("grid", len(manifest.detector_ids), 0)
    scenario, traffic = Scenario(), Traffic()
    if disturbance == "rain":
        shower = Shower(x_m=0, y_m=0, start_s=source.start_s - 300, peak_fraction=0.5)
        scenario = Scenario(showers=(shower,))
    else:
        traffic = Traffic((structs.replace(source, x_m=source.x_m + 90, strength_cps=300),))
    manifest.background_cps = World(site, Scenario()).compute_rates(0, 60).mean(axis=0).tolist()
    detectors, times_s = unpack_keys(stamps.keys)
    world = World(site, traffic.extend_scenario(scenario))
    counts = world.draw_counts(0, times_s.max() + 1)[times_s, detectors]
    excess_cps = np.array([manifest.excess_cps[0].get(index, 0) for index in detectors])
    counts = counts + np.random.default_rng(0).poisson(excess_cps * strength_cps / 20)
    stamps = stamps._replace(counts=counts)
    assert find_detectable_time(manifest, stamps, 0) < math.inf
    add_disturbances(manifest, site, scenario, traffic)
    assert (find_detectable_time(manifest, stamps, 0) < math.inf) == is_detectable
