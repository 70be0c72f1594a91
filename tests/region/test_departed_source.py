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
