"""A region's log keeps up at 10% loss, in rain and traffic, while a node is away or catching up."""

import numpy as np
import pytest

from gammamesh.evaluation.simulation.measurements import start_cluster
from gammamesh.evaluation.simulation.storm import SCORING_METHODS, Storm, StormSpec
from gammamesh.region.log.state import AppliedState
from gammamesh.region.scoring.scorer import Scorer
from tests.region.test_returning_nodes import list_followers


@pytest.fixture(autouse=True)
def disable_engine(monkeypatch):
    for name in SCORING_METHODS:
        monkeypatch.setattr(Scorer, name, lambda *_: [])


def test_a_storm_leaves_no_backlog_and_no_lagging_node():
    outcomes = []
    for seed in range(3):  # The leader fails in one, and each follower in another.
        storm = Storm(StormSpec(detector_count=100), seed)
        storm.run_for(135)
        outcomes.append(storm.measure_outcome())
    assert max(outcome["catch_up_s"][0] for outcome in outcomes) < 75
    assert sum(outcome["backlog_reading_count"][0] for outcome in outcomes) < 20
    assert np.mean([outcome["unconfirmed_percent"] for outcome in outcomes]) < 10
    assert max(np.median(outcome["reading_commit_s"]) for outcome in outcomes) < 4.5


def test_a_backlog_ends_while_a_long_snapshot_fills_the_leaders_radio(monkeypatch):
    make_snapshot = AppliedState.make_snapshot

    def make_long_snapshot(state):
        snapshot = make_snapshot(state)
        return snapshot and snapshot._replace(data=snapshot.data + bytes(60_000))

    monkeypatch.setattr(AppliedState, "make_snapshot", make_long_snapshot)
    cluster = start_cluster(seed=0, loss_fraction=0.1)
    cluster.run_for(30)
    nodes, follower = cluster.nodes[0], list_followers(cluster)[0]
    links = cluster.cut_links(cluster.detectors.plans, [node.address for node in nodes])
    cluster.run_for(30)
    cluster.environment.cut_links -= links
    for node in nodes:
        node.replica.raft.log.compact(node.replica.applied_position.log_index, tail_bytes=0)
    follower.replace_disk(None)
    follower.start()
    record = cluster.checker.regions[0]
    keys = set(record.stamped)
    assert cluster.run_until(lambda: keys <= record.readings.keys(), 250, interval_s=5)
    assert not follower.replica.is_caught_up
