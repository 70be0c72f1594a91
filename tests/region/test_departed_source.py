"""A region returns to `clear` after a source has left."""

import pytest

from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.site import SiteSpec
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.decision import Verdict
from gammamesh.simulator.ground_truth.scenario import SourceTruth


@pytest.mark.parametrize("seed", [1, 10])
def test_a_source_that_was_suspected_before_its_alarm_leaves_no_suspicion(seed):
    cluster = Cluster(SiteSpec(96, 48, seed=seed % 4), seed, RadioConfig(loss_fraction=0.02))
    cluster.run_for(40)
    _, min_y_m, border_x_m, max_y_m = cluster.layouts[0].bounds_m
    for offset_m, fraction, delay_s in [(-22, 0.2, 40), (22, 0.8, 60)]:
        start_s, y_m = int(cluster.time_s) + delay_s, min_y_m + fraction * (max_y_m - min_y_m)
        source = SourceTruth(
            x_m=border_x_m + offset_m,
            y_m=y_m,
            strength_cps=30,
            start_s=start_s,
            end_s=start_s + 120,
        )
        cluster.world.add_source(source)
    cluster.run_for(400)
    verdicts = [region.decisions[-1].verdict for region in cluster.checker.regions]
    assert verdicts == [Verdict.CLEAR, Verdict.CLEAR]


def test_a_source_that_left_before_a_resume_leaves_no_suspicion():
    spec = SiteSpec(16, 16, node_link_count=2, seed=1)
    cluster = Cluster(spec, 17, RadioConfig(loss_fraction=0.02))
    start_s = int(cluster.time_s) + 309
    source = SourceTruth(x_m=42.2, y_m=94.3, strength_cps=15, start_s=start_s, end_s=start_s + 60)
    cluster.world.add_source(source)
    cluster.run_for(330)
    for node in cluster.nodes[0]:
        node.replace_disk(None)
        node.start()
    cluster.run_for(117)
    if not cluster.desks[0].resume_region(0):
        pytest.fail("precondition not satisfied: the region waits at a log gap")
    cluster.run_for(600)
    assert cluster.desks[0].read_status(0).verdict is Verdict.CLEAR
