"""A checkpoint keeps the previous engine state, as it does beside an uncommitted decision."""

import pytest

from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.site import SiteSpec
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.decision import Verdict
from gammamesh.region.log.store import SEGMENT_ENTRY_COUNT
from gammamesh.region.scoring.scorer import Scorer
from gammamesh.simulator.ground_truth.scenario import SourceTruth


@pytest.mark.parametrize(("checkpoint_count", "restart_count"), [(1, 1), (2, 2)])
def test_a_restart_does_not_alarm_again_on_a_departed_source(
    monkeypatch, checkpoint_count, restart_count
):
    def keep_engine_state(scorer, log_index, time_s, sequence):
        return scorer._extend_checkpoint(sequence)

    monkeypatch.setattr(Scorer, "export_checkpoint", keep_engine_state)
    cluster = Cluster(SiteSpec(16, 16, node_link_count=2), 0, RadioConfig(loss_fraction=0))
    record, start_s = cluster.checker.regions[0], int(cluster.time_s) + 60
    source = SourceTruth(x_m=70, y_m=85, strength_cps=20, start_s=start_s, end_s=start_s + 40)
    cluster.world.add_source(source)
    entry_count = checkpoint_count * SEGMENT_ENTRY_COUNT + 3
    assert cluster.run_until(lambda: len(record.entries) > entry_count, 600, 1)
    assert any(decision.sources for decision in record.decisions)
    assert record.decisions[-1].verdict is Verdict.CLEAR
    decision_count = len(record.decisions)
    for _ in range(restart_count):
        for node in cluster.nodes[0]:
            node.start()
        cluster.run_for(40)
    assert cluster.find_leader(0)
    assert not [decision for decision in record.decisions[decision_count:] if decision.sources]
