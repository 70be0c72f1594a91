"""Seeded fault runs, their exact replay, and proof that the invariants catch planted bugs."""

import gc
import os
import subprocess
import sys

import pytest

from gammamesh.consensus.limits import SizeLimits
from gammamesh.consensus.node import RaftNode
from gammamesh.consensus.peers import Outbox
from gammamesh.desk.link import status as link_status
from gammamesh.evaluation.simulation.campaign import run_placements, run_seed
from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.records import InvariantError, RegionRecord
from gammamesh.evaluation.simulation.site import SiteSpec
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.decision import Verdict
from gammamesh.region.log.store import SEGMENT_ENTRY_COUNT
from gammamesh.region.replica import Replica


def start_small_cluster() -> Cluster:
    cluster = Cluster(SiteSpec(9, 9, node_link_count=1), 0, RadioConfig(loss_fraction=0))
    cluster.run_for(15)
    return cluster


def run_simulate(*arguments: str, hash_seed: int = 0) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [sys.executable, "-m", "gammamesh", "simulate", *arguments],
        env=os.environ | {"PYTHONHASHSEED": str(hash_seed)},
        capture_output=True,
        text=True,
    )


@pytest.mark.parametrize("seed", range(8))
def test_cluster_keeps_its_promises_under_random_faults(seed):
    for result in run_placements(seed, can_replace=False, can_omit=False, can_charge=False):
        assert result.failure is None, "\n".join(result.events)


@pytest.mark.parametrize("seed", [1437, 12888])
def test_a_halo_is_published_across_a_log_gap(seed):
    for result in run_placements(
        seed, can_delay=False, can_replace=False, can_omit=False, can_charge=False
    ):
        assert result.failure is None, result.failure


REGRESSION_SEEDS = {
    "a second resume elects a lost log": (
        1577,
        7514,
        7590,
        9854,
        17689,
        5506,
        11846,
        11978,
        13419,
        19806,
    ),
    "one resume accepts two gaps": (3716, 4993),
    "a relay forwards a lost acknowledgement": (2769, 6278, 9599, 911098),
    "a snapshot leaves lost entries in the archive": (14370,),
    "an alarm cites a neighbor's lost halo": (8886, 13277, 13471, 15630),
    "a rollback is undetectable": (18332,),
    "a snapshot carries a scoring fault": (19165,),
    "two clocks disagree at a start": (4658, 6795, 12941),
    "partial backfill passes for a disturbance": (13290,),
    "a single replica loses power after its first write": (203804,),
    "a source arrives while readings are missing": (
        1216,
        5958,
        202965,
        205115,
        910278,
        910308,
        912060,
        1004922,
    ),
    "an alarm has no batches after a jump of log time": (200704,),
    "an empty disk passes for a new region": (211056, 211602),
    "a follower starts to move a source from before its change": (1003327,),
}


@pytest.mark.parametrize("seed", [seed for seeds in REGRESSION_SEEDS.values() for seed in seeds])
def test_a_seed_that_once_failed_keeps_the_promises(seed):
    for result in run_placements(
        seed, can_delay=False, can_replace=False, can_omit=False, can_charge=False
    ):
        assert result.failure is None, result.failure


@pytest.mark.parametrize("seed", [1180022, 1180024, 1180214])
def test_delayed_beacons_do_not_shift_the_stamps(seed):
    for result in run_placements(seed, can_omit=False, can_charge=False):
        assert any("delay frames" in event for event in result.events)
        assert result.failure is None, result.failure


def test_a_delayed_acknowledgement_may_arrive_after_a_resume():
    for result in run_placements(1182977, can_omit=False, can_charge=False):
        assert result.failure is None, result.failure


@pytest.mark.parametrize("seed", [2006390, 2006859], ids=["damaged key", "void entries"])
def test_a_region_recovers_from_disk_faults_that_once_blocked_it(seed):
    for result in run_placements(seed, can_omit=False, can_charge=False):
        assert result.failure is None, result.failure


def test_a_source_on_a_low_background_alarms_after_full_disks():
    for result in run_placements(2002594, can_replace=False, can_omit=False, can_charge=False):
        assert result.failure is None, result.failure


@pytest.mark.parametrize("seed", [3100015, 3100069, 3100122, 3100204])
def test_a_node_replacement_never_forks_the_log(seed):
    for result in run_placements(seed, can_omit=False, can_charge=False):
        assert any("replace node" in event for event in result.events)
        assert result.failure is None, result.failure


def test_a_follower_that_lags_at_a_checkpoint_gets_entries_and_no_snapshot():
    limits = SizeLimits(tail_bytes=0)
    cluster = Cluster(SiteSpec(9, 9), 0, RadioConfig(loss_fraction=0), limits)
    entries = cluster.checker.regions[0].entries
    cluster.run_until(lambda: len(entries) >= SEGMENT_ENTRY_COUNT - 1, 400)
    leader = cluster.find_leader(0)
    follower = next(node for node in cluster.nodes[0] if node is not leader)
    cluster.cut_links([leader.address], [follower.address], is_one_way=True)
    cluster.run_for(2.5)
    cluster.environment.cut_links.clear()
    cluster.run_for(20)
    assert follower.replica.applied_position.log_index > SEGMENT_ENTRY_COUNT + 15
    assert not any(follower.get_archive_gaps())


def test_a_wrong_stamp_is_caught(monkeypatch):
    monkeypatch.setattr(RegionRecord, "get_correction_s", lambda _: 3)
    assert "has a right clock, and stamps readings -3 s off" in run_seed(0).failure


def test_seed_replays_exactly_in_another_process():
    expected = run_seed(1)
    replay = run_simulate("--seed", "1", hash_seed=7)
    assert replay.returncode == 0
    assert f"frame digest {expected.digest:08x}" in replay.stdout
    assert expected.events[-1] in replay.stdout


def test_a_run_does_not_depend_on_the_garbage_collector():
    digests = []
    for collect_garbage in (gc.collect, lambda: None):
        cluster = start_small_cluster()
        for node in cluster.nodes[0]:
            node.scheduler.set_core_share(0.08)
            node.kill()
        collect_garbage()
        for node in cluster.nodes[0]:
            node.start()
        cluster.run_for(30)
        digests.append(cluster.digest)
    assert digests[0] == digests[1]


def test_unknown_scenario_is_bad_input():
    result = run_simulate("--scenario", "meteor")
    assert result.returncode == 2
    assert "'meteor' is not one of" in result.stderr


def test_acknowledging_before_commit_is_caught(monkeypatch):
    cluster = start_small_cluster()
    monkeypatch.setattr(Replica, "get_head", lambda _, slot: int(cluster.time_s) - 1)
    with pytest.raises(InvariantError, match="was acknowledged"):
        cluster.run_for(30)


def test_acknowledging_before_fsync_is_caught(monkeypatch):
    monkeypatch.setattr(Outbox, "send_when_durable", Outbox.send_now)
    cluster = start_small_cluster()
    leader = cluster.find_leader(0)
    followers = [node for node in cluster.nodes[0] if node is not leader]
    for node in followers:
        node.fsync_ticks = 10_000
    cluster.run_for(10)
    leader.replace_disk(None)
    for node in cluster.nodes[0]:
        node.fsync_ticks = 1
    monkeypatch.setattr(RaftNode, "observe_witness", lambda *_: None)
    for node in cluster.nodes[0]:
        node.start()
    with pytest.raises(InvariantError, match="was committed in term"):
        cluster.run_for(30)


def test_status_without_a_quorum_is_caught(monkeypatch):
    cluster = start_small_cluster()
    desk = cluster.desks[0]
    assert cluster.run_until(lambda: desk.read_status(0).verdict is Verdict.CLEAR, 300)
    status = desk.read_status(0)
    monkeypatch.setattr(link_status.StatusTracker, "get_status", lambda *_: status)
    for node in cluster.nodes[0][:2]:
        node.kill()
    with pytest.raises(InvariantError, match="without a quorum"):
        cluster.run_for(12)


@pytest.mark.parametrize("seed", [3110000, 3110001, 3110002])
def test_a_seed_with_missing_seconds_passes(seed):
    for result in run_placements(seed):
        assert "of the counts are missing" in result.events[1]
        assert result.failure is None
