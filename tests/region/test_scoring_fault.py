"""An exception in the engine makes a simulated region undecided, and loses no reading or source."""

import pytest
from msgspec.structs import replace

from gammamesh.engine import RegionMonitor
from gammamesh.engine.incidents.publisher import Publisher
from gammamesh.evaluation.simulation.measurements import (
    find_alarm_delay_s,
    is_acknowledged_through,
    start_cluster,
)
from gammamesh.model.decision import BatchReference, Cause, Reason, Verdict
from gammamesh.model.status import EngineHealth
from gammamesh.region.scoring.log_prefix import LogPrefix
from gammamesh.region.scoring.scorer import MAX_REPLAY_SEGMENT_COUNT, MAX_RETRY_DELAY_S, Scorer
from gammamesh.simulator.ground_truth.scenario import SourceTruth


@pytest.fixture
def cluster():
    cluster = start_cluster(seed=3, detector_count=25)
    for node in cluster.nodes[0]:
        node.scoring_faults = []
    assert wait_for_verdict(cluster, Verdict.CLEAR, 300)
    return cluster


def get_status(cluster):
    return cluster.desks[0].read_status(0)


def wait_for_verdict(cluster, verdict, timeout_s):
    return cluster.run_until(lambda: get_status(cluster).verdict is verdict, timeout_s, 1)


def inject_fault(monkeypatch, *method_names):
    def raise_error(*_):
        raise ZeroDivisionError("injected")

    for name in method_names:
        monkeypatch.setattr(RegionMonitor, name, raise_error)


def add_source(cluster, duration_s=None, strength_cps=20):
    min_x_m, min_y_m, max_x_m, max_y_m = cluster.layouts[0].bounds_m
    start_s = int(cluster.time_s) + 1
    source = SourceTruth(
        x_m=(min_x_m + max_x_m) / 2,
        y_m=(min_y_m + max_y_m) / 2,
        strength_cps=strength_cps,
        start_s=start_s,
        end_s=duration_s and start_s + duration_s,
    )
    cluster.world.add_source(source)
    return source


def restart_nodes(nodes):
    for node in nodes:
        node.kill()
    for node in nodes:
        node.start()


@pytest.mark.parametrize(
    "method_name",
    ["__init__", "add_readings", "advance", "apply_decision", "export_state", "get_health"],
)
def test_a_fault_is_named_and_logged_while_ingest_continues(cluster, monkeypatch, method_name):
    decisions = cluster.checker.regions[0].decisions
    inject_fault(monkeypatch, method_name)
    if method_name in ("__init__", "apply_decision"):
        restart_nodes(cluster.nodes[0])
    assert cluster.run_until(lambda: decisions[-1].reason is Reason.SCORING_FAULT, 300)
    assert (decisions[-1].verdict, decisions[-1].cause) == (Verdict.UNDECIDED, Cause.OUTAGE)

    def get_fault():
        return get_status(cluster).health.scoring_fault

    assert cluster.run_until(get_fault, 300)
    assert get_fault().startswith("ZeroDivisionError in ") and get_fault().endswith(": injected")
    assert get_fault() in cluster.find_leader(0).scoring_faults
    time_s = cluster.time_s + 20
    cluster.run_for(21)
    assert cluster.run_until(lambda: is_acknowledged_through(cluster, time_s), 30)
    monkeypatch.undo()
    assert wait_for_verdict(cluster, Verdict.CLEAR, 400)
    assert cluster.run_until(lambda: get_fault() is None, 20)


@pytest.mark.parametrize("disruption", [None, "leader change", "restart", "empty disk"])
def test_a_source_that_comes_and_goes_during_a_fault_alarms_before_any_clear(
    cluster, monkeypatch, disruption
):
    decisions = cluster.checker.regions[0].decisions
    inject_fault(monkeypatch, "advance")
    decision_count = len(decisions)
    cluster.run_for(20)
    source = add_source(cluster, 60)
    cluster.run_for(580)
    leader = cluster.find_leader(0)
    follower, other = (node for node in cluster.nodes[0] if node is not leader)
    if disruption == "restart":
        restart_nodes(cluster.nodes[0])
    elif disruption == "empty disk":
        follower.replace_disk(None)
        follower.start()
        assert cluster.run_until(lambda: follower.replica.is_caught_up, 100)
        assert cluster.run_until(lambda: not follower.get_archive_gaps().log_indexes, 600, 5)
        cluster.cut_links([leader.address], [other.address])
        cluster.run_for(4)
        leader.kill()
        assert cluster.run_until(lambda: cluster.find_leader(0) is follower, 15)
    elif disruption == "leader change":
        leader.kill()
    cluster.run_for(20)
    status = get_status(cluster)
    assert (status.verdict, status.reason) == (Verdict.UNDECIDED, Reason.SCORING_FAULT)
    assert len(decisions) - decision_count <= 2
    assert len(leader.scoring_faults) < 20
    monkeypatch.undo()
    assert wait_for_verdict(cluster, Verdict.CLEAR, 600)
    verdicts = [item.verdict for item in decisions[decision_count:]]
    assert verdicts.index(Verdict.ALARM) < verdicts.index(Verdict.CLEAR)
    assert find_alarm_delay_s(cluster, source) < 3600


def test_a_rebuild_is_spread_over_entries_and_withholds_clear(cluster, monkeypatch):
    decisions = cluster.checker.regions[0].decisions
    with monkeypatch.context() as patch:
        inject_fault(patch, "advance")
        decision_count = len(decisions)
        cluster.run_for(1400)
        source = add_source(cluster)
        cluster.run_for(60)
    read_segment, calls = LogPrefix.read_segment, []

    def record_call(log, after_index):
        calls.append((log, log.last_index))
        return read_segment(log, after_index)

    monkeypatch.setattr(LogPrefix, "read_segment", record_call)
    assert wait_for_verdict(cluster, Verdict.ALARM, 200)
    assert max(map(calls.count, calls)) <= MAX_REPLAY_SEGMENT_COUNT < len(calls)
    assert Verdict.CLEAR not in [item.verdict for item in decisions[decision_count:]]
    assert decisions[-1].sources[0].first_s >= source.start_s - 30


def test_open_incidents_stay_listed_through_a_fault(cluster, monkeypatch):
    decisions = cluster.checker.regions[0].decisions
    add_source(cluster)
    assert wait_for_verdict(cluster, Verdict.ALARM, 60)
    incident = decisions[-1].sources[0].incident
    decision_count = len(decisions)
    inject_fault(monkeypatch, "advance", "advance_as_follower")
    cluster.run_for(30)
    status = get_status(cluster)
    assert (status.verdict, status.reason) == (Verdict.UNDECIDED, Reason.SCORING_FAULT)
    monkeypatch.undo()
    assert wait_for_verdict(cluster, Verdict.ALARM, 60)
    for decision in decisions[decision_count:]:
        assert [source.incident for source in decision.sources] == [incident]


@pytest.mark.parametrize("value", ["sequence", "slot", "health"])
def test_a_value_that_the_codecs_refuse_is_a_fault(cluster, monkeypatch, value):
    last = cluster.checker.regions[0].decisions[-1]
    method_name, result = {
        "sequence": ("advance", [replace(last, sequence=-1)]),
        "slot": ("advance", [replace(last, batches=(BatchReference(-1, 0, 0),))]),
        "health": ("get_health", EngineHealth(detector_faults=((0, "unknown"),))),
    }[value]
    monkeypatch.setattr(RegionMonitor, method_name, lambda *_: result)
    assert cluster.run_until(lambda: get_status(cluster).reason is Reason.SCORING_FAULT, 20)


def test_a_followers_fault_leaves_the_region_clear(cluster, monkeypatch):
    inject_fault(monkeypatch, "advance_as_follower")
    assert not cluster.run_until(lambda: get_status(cluster).verdict is not Verdict.CLEAR, 60)
    leader = cluster.find_leader(0)
    assert all(bool(node.scoring_faults) != (node is leader) for node in cluster.nodes[0])


def make_one_second_fail(cluster, monkeypatch):
    """Make every engine raise whenever it is given the readings of one second. Return that."""
    failing_s, add_readings = int(cluster.time_s) + 3, RegionMonitor.add_readings

    def add_or_raise(monitor, slots, times_s, counts):
        if failing_s in times_s:
            raise ZeroDivisionError("injected")
        add_readings(monitor, slots, times_s, counts)

    monkeypatch.setattr(RegionMonitor, "add_readings", add_or_raise)
    return failing_s


@pytest.mark.parametrize("disruption", [None, "leader change", "restart"])
def test_readings_that_always_raise_become_a_gap_and_a_later_source_alarms(
    cluster, monkeypatch, disruption
):
    failing_s = make_one_second_fail(cluster, monkeypatch)
    cluster.run_for(40)
    ((first_s, last_s),) = (d.gap_s for d in cluster.checker.regions[0].decisions if d.gap_s)
    assert first_s <= failing_s <= last_s < failing_s + 10
    if disruption == "restart":
        restart_nodes(cluster.nodes[0])
    elif disruption == "leader change":
        cluster.find_leader(0).kill()
    add_source(cluster)
    assert wait_for_verdict(cluster, Verdict.ALARM, 90)


@pytest.mark.parametrize("disruption", [None, "leader change"])
def test_a_brief_source_just_after_readings_that_always_raise_alarms(
    cluster, monkeypatch, disruption
):
    failing_s = make_one_second_fail(cluster, monkeypatch)
    cluster.run_for(3)
    source = add_source(cluster, duration_s=5, strength_cps=60)
    if disruption == "leader change":
        assert cluster.run_until(lambda: get_status(cluster).reason is Reason.SCORING_FAULT, 10)
        cluster.find_leader(0).kill()
    cluster.run_for(60)
    assert find_alarm_delay_s(cluster, source) < 60
    decisions = cluster.checker.regions[0].decisions
    first_s, last_s = next(item.gap_s for item in decisions if item.gap_s)
    assert first_s <= last_s == failing_s


def test_an_incident_outlasts_readings_that_always_raise(cluster, monkeypatch):
    decisions = cluster.checker.regions[0].decisions
    add_source(cluster)
    assert wait_for_verdict(cluster, Verdict.ALARM, 60)
    incident, decision_count = decisions[-1].sources[0].incident, len(decisions)
    make_one_second_fail(cluster, monkeypatch)
    cluster.run_for(300)
    assert get_status(cluster).verdict is Verdict.ALARM
    for decision in decisions[decision_count:]:
        assert [source.incident for source in decision.sources] == [incident]
    assert not any(node.replica.get_health(node.now).scoring_fault for node in cluster.nodes[0])


def test_a_source_whose_alarm_always_raises_is_never_cleared(cluster, monkeypatch):
    monkeypatch.setattr(Publisher, "publish_alarm", lambda *_: 1 / 0)
    add_source(cluster)
    assert wait_for_verdict(cluster, Verdict.UNDECIDED, 60)
    assert not wait_for_verdict(cluster, Verdict.CLEAR, 900)
    monkeypatch.undo()
    assert wait_for_verdict(cluster, Verdict.ALARM, 200)


def make_stored_checkpoints_fail(cluster, monkeypatch, *, includes_previous=False):
    """Run until each node has a new checkpoint. Make only engines that load its states raise."""
    checkpoints, export_checkpoint = {}, Scorer.export_checkpoint

    def record_checkpoint(scorer, *arguments):
        checkpoints[scorer] = export_checkpoint(scorer, *arguments)
        return checkpoints[scorer]

    with monkeypatch.context() as patch:
        patch.setattr(Scorer, "export_checkpoint", record_checkpoint)
        cluster.run_until(lambda: len(checkpoints) == len(cluster.nodes[0]), 600, 1)
        cluster.run_for(5)
    failing_states = {s for item in checkpoints.values() for s in (item.state, item.compact_state)}
    if includes_previous:
        failing_states |= {item.previous.state for item in checkpoints.values()}
    initialize_monitor = RegionMonitor.__init__

    def initialize_or_raise(monitor, layout, config, state):
        if state and state in failing_states:
            raise ZeroDivisionError("injected")
        initialize_monitor(monitor, layout, config, state)

    monkeypatch.setattr(RegionMonitor, "__init__", initialize_or_raise)


def test_a_checkpoint_that_always_raises_withholds_clear_and_loses_no_source(cluster, monkeypatch):
    make_stored_checkpoints_fail(cluster, monkeypatch, includes_previous=True)
    restart_nodes(cluster.nodes[0])
    assert cluster.run_until(lambda: get_status(cluster).reason is Reason.SCORING_FAULT, 60)
    add_source(cluster, 60)
    assert not wait_for_verdict(cluster, Verdict.CLEAR, 300)
    monkeypatch.undo()
    decisions = cluster.checker.regions[0].decisions
    assert cluster.run_until(lambda: any(decision.sources for decision in decisions), 300, 1)


def test_a_source_alarms_although_the_stored_checkpoint_always_raises(cluster, monkeypatch):
    make_stored_checkpoints_fail(cluster, monkeypatch)
    restart_nodes(cluster.nodes[0])
    cluster.run_for(150)
    if not all(node.scoring_faults for node in cluster.nodes[0]):
        pytest.fail("precondition not satisfied: each node's checkpoint raises")
    add_source(cluster)
    assert wait_for_verdict(cluster, Verdict.ALARM, 2 * MAX_RETRY_DELAY_S)


def test_the_previous_checkpoint_keeps_an_incident(cluster, monkeypatch):
    decisions = cluster.checker.regions[0].decisions
    add_source(cluster)
    assert wait_for_verdict(cluster, Verdict.ALARM, 60)
    incident = decisions[-1].sources[0].incident
    make_stored_checkpoints_fail(cluster, monkeypatch)
    restart_nodes(cluster.nodes[0])
    cluster.run_for(30)
    assert all(node.scoring_faults for node in cluster.nodes[0])
    assert wait_for_verdict(cluster, Verdict.ALARM, 60)
    cluster.run_for(60)
    assert not any(node.replica.get_health(node.now).scoring_fault for node in cluster.nodes[0])
    assert {item.incident for decision in decisions for item in decision.sources} == {incident}
