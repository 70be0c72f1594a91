"""On slow nodes the log runs ahead of the engine. The simulation checks P1 for each decision."""

from random import Random

import pytest

from gammamesh.consensus.limits import SizeLimits
from gammamesh.engine.background.history import History
from gammamesh.engine.monitor import RegionMonitor
from gammamesh.engine.pacing import offer_pause
from gammamesh.evaluation.simulation.measurements import (
    find_alarm_delay_s,
    is_acknowledged_through,
    plant_source,
    start_cluster,
)
from gammamesh.evaluation.simulation.node_process import NodeProcess
from gammamesh.model.decision import Cause, Reason, Verdict
from gammamesh.region.ingest.appender import MAX_SCORING_LAG_S
from gammamesh.region.log.entries import is_lag_entry
from gammamesh.region.log.store import SEGMENT_ENTRY_COUNT
from gammamesh.region.scoring.engine_checkpoint import decode_engine_checkpoint
from gammamesh.simulator.ground_truth.scenario import SourceTruth

STEP_S = 0.2


def set_step_duration(nodes, duration_s):
    for node in nodes:
        node.scheduler.step_duration_s = duration_s


def get_status(cluster):
    return cluster.desks[0].read_status(0)


def wait_for_verdict(cluster, verdict, timeout_s):
    return cluster.run_until(lambda: get_status(cluster).verdict is verdict, timeout_s, 1)


def list_terms(cluster):
    return sorted({entry.term for entry in cluster.checker.regions[0].entries})


def charge_fit_time(monkeypatch, fit_duration_s):
    """Block a node for `fit_duration_s` for each fit of its engine."""
    fit, run, running_nodes = History.fit, NodeProcess.run, []

    def charge_and_fit(history, end_s, *, is_fine):
        for node in running_nodes:
            node.scheduler.time_s += fit_duration_s
        return fit(history, end_s, is_fine=is_fine)

    def record_and_run(node):
        running_nodes.append(node)
        frames = run(node)
        running_nodes.clear()
        return frames

    monkeypatch.setattr(History, "fit", charge_and_fit)
    monkeypatch.setattr(NodeProcess, "run", record_and_run)


def restart_beside_hotspot(monkeypatch, fit_duration_s):
    cluster = start_cluster(3670601, 49)
    plant_source(cluster, Random(3670601), 0, 300)
    cluster.run_for(350)
    charge_fit_time(monkeypatch, fit_duration_s)
    for node in cluster.nodes[0]:
        node.kill()
        cluster.schedule(60, node.start)
    cluster.run_for(60)
    return cluster


def wait_for_backlog(cluster):
    return cluster.run_until(lambda: is_acknowledged_through(cluster, cluster.time_s - 20), 300, 1)


@pytest.mark.parametrize("fit_duration_s", [0.06, 0.8])
def test_the_backlog_is_delivered_within_300_s_by_one_leader(monkeypatch, fit_duration_s):
    cluster = restart_beside_hotspot(monkeypatch, fit_duration_s)
    assert wait_for_backlog(cluster)
    assert len(list_terms(cluster)) == 2
    assert [item for item in cluster.checker.regions[0].decisions if item.gap_s]


def test_the_backlog_is_delivered_once_the_shortage_ends(monkeypatch):
    cluster = restart_beside_hotspot(monkeypatch, 0.8)
    cluster.run_for(150)
    monkeypatch.undo()
    assert wait_for_backlog(cluster)


class Stall:
    """Keeps each engine that scores as a leader in its next call, until `end`."""

    def __init__(self, cluster, monkeypatch, method_name="advance"):
        self._is_active, method = True, getattr(RegionMonitor, method_name)
        self._nodes = cluster.nodes[0]
        set_step_duration(self._nodes, STEP_S)

        def wait_and_call(*arguments):
            while self._is_active:
                offer_pause()
            return method(*arguments)

        monkeypatch.setattr(RegionMonitor, method_name, wait_and_call)

    def end(self):
        self._is_active = False
        set_step_duration(self._nodes, 0.004)


@pytest.fixture
def cluster():
    cluster = start_cluster(seed=3, detector_count=25)
    assert wait_for_verdict(cluster, Verdict.CLEAR, 300)
    return cluster


def add_brief_source(cluster):
    min_x_m, min_y_m, max_x_m, max_y_m = cluster.layouts[0].bounds_m
    start_s = (int(cluster.time_s) // 32 + 1) * 32 + 2
    source = SourceTruth(
        x_m=(min_x_m + max_x_m) / 2,
        y_m=(min_y_m + max_y_m) / 2,
        strength_cps=25,
        start_s=start_s,
        end_s=start_s + 6,
    )
    cluster.world.add_source(source)
    return source


def test_a_lag_reads_undecided_with_its_true_age_while_readings_commit(cluster, monkeypatch):
    stall, stalled_s = Stall(cluster, monkeypatch), cluster.time_s
    cluster.run_for(8)
    for _ in range(40):
        status = get_status(cluster)
        assert (status.verdict, status.reason) == (Verdict.UNDECIDED, Reason.SCORING_LAG)
        assert (status.cause, status.excluded_strength_cps) == (Cause.OUTAGE, None)
        assert 0 <= status.evidence_age_s - (cluster.time_s - stalled_s) < 4
        cluster.run_for(1)
    assert is_acknowledged_through(cluster, stalled_s + 15)
    stall.end()
    assert wait_for_verdict(cluster, Verdict.CLEAR, 120)
    assert get_status(cluster).evidence_age_s < 10
    assert len(list_terms(cluster)) == 1


def test_a_follower_that_answers_for_a_lagging_leader_withholds_clear(cluster, monkeypatch):
    cluster.cut_links([cluster.desks[0].address], [cluster.find_leader(0).address])
    cluster.run_for(20)
    assert wait_for_verdict(cluster, Verdict.CLEAR, 20)
    Stall(cluster, monkeypatch)
    cluster.run_for(14)
    assert get_status(cluster).reason is Reason.SCORING_LAG


@pytest.mark.parametrize("disruption", [None, "leader change", "partition", "restart"])
def test_a_source_that_comes_and_goes_in_a_lag_alarms_before_any_clear(
    cluster, monkeypatch, disruption
):
    stall, source = Stall(cluster, monkeypatch), add_brief_source(cluster)
    cluster.run_for(100)
    leader = cluster.find_leader(0)
    if disruption == "leader change":
        leader.kill()
    elif disruption == "partition":
        links = cluster.cut_links([leader.address], [node.address for node in cluster.nodes[0]])
        cluster.run_for(12)
        cluster.environment.cut_links -= links
    elif disruption == "restart":
        for node in cluster.nodes[0]:
            node.start()
    stall.end()
    assert cluster.run_until(
        lambda: get_status(cluster).verdict is not Verdict.UNDECIDED, 120, interval_s=0.2
    )
    assert find_alarm_delay_s(cluster, source) < 220


def test_a_lasting_overload_stops_the_log_and_ends_with_its_cause(cluster, monkeypatch):
    stall, stalled_s = Stall(cluster, monkeypatch), cluster.time_s
    cluster.run_for(MAX_SCORING_LAG_S + 60)
    newest_s = max(second for _, second in cluster.checker.regions[0].readings)
    assert abs(newest_s - stalled_s - MAX_SCORING_LAG_S) < 5
    assert get_status(cluster).reason is Reason.SCORING_LAG
    stall.end()
    assert cluster.run_until(lambda: is_acknowledged_through(cluster, cluster.time_s - 40), 200, 1)
    assert wait_for_verdict(cluster, Verdict.CLEAR, 400)
    assert len(list_terms(cluster)) == 1


def test_an_alarm_outlasts_a_short_lag_but_not_a_long_one(cluster, monkeypatch):
    plant_source(cluster, Random(1), 0, 30)
    assert wait_for_verdict(cluster, Verdict.ALARM, 60)
    stall = Stall(cluster, monkeypatch)
    assert not wait_for_verdict(cluster, Verdict.UNDECIDED, 15)
    assert wait_for_verdict(cluster, Verdict.UNDECIDED, 15)
    stall.end()
    assert wait_for_verdict(cluster, Verdict.ALARM, 15)


def test_nodes_that_keep_up_log_no_lag(cluster):
    set_step_duration(cluster.nodes[0], 0.004)
    plant_source(cluster, Random(1), 0, 30)
    assert wait_for_verdict(cluster, Verdict.ALARM, 60)
    assert not any(is_lag_entry(entry.data) for entry in cluster.checker.regions[0].entries)


def test_a_checkpoint_gets_its_engine_state_once_that_is_exported(cluster, monkeypatch):
    stall, node = Stall(cluster, monkeypatch, "export_state"), cluster.nodes[0][0]

    def get_indexes():
        if (checkpoint := node.database.get_store(0).load()[1]) is None:
            return None
        return checkpoint.position.log_index, decode_engine_checkpoint(checkpoint, 0, 0).log_index

    assert cluster.run_until(get_indexes, 300, 1)
    assert get_indexes() == (SEGMENT_ENTRY_COUNT, 0)
    stall.end()
    cluster.run_for(3)
    assert get_indexes() == (SEGMENT_ENTRY_COUNT, SEGMENT_ENTRY_COUNT)


def test_an_empty_node_gets_a_snapshot_once_that_is_exported(cluster, monkeypatch):
    leader = cluster.find_leader(0)
    leader.replica.raft.size_limits = SizeLimits(tail_bytes=0)
    assert cluster.run_until(lambda: leader.replica.raft.log.base.log_index, 300, 1)
    stall = Stall(cluster, monkeypatch, "export_compact_state")
    follower = next(node for node in cluster.nodes[0] if node is not leader)
    follower.replace_disk(None)
    follower.start()
    assert not cluster.run_until(lambda: follower.replica.is_caught_up, 30)
    stall.end()
    assert cluster.run_until(lambda: follower.replica.is_caught_up, 60)
    assert len(list_terms(cluster)) == 1
