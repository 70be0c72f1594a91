"""A region scores its log even if its calibration is dated after the log's time."""

import pytest

from gammamesh.engine import redate_state
from gammamesh.evaluation.simulation import cluster as cluster_module
from gammamesh.evaluation.simulation.site import START_S, SiteSpec, prepare_site
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.decision import Verdict
from tests.region.test_scoring_fault import add_source, restart_nodes, wait_for_verdict


@pytest.mark.parametrize("lead_s", [300, 9 * 3600])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_calibration_from_the_future_hides_no_source(monkeypatch, lead_s, is_restarted):
    spec = SiteSpec(25, seed=103)
    site = prepare_site(spec)
    calibrations = tuple(redate_state(data, START_S + lead_s) for data in site.calibrations)
    monkeypatch.setattr(
        cluster_module, "prepare_site", lambda _: site._replace(calibrations=calibrations)
    )
    cluster = cluster_module.Cluster(spec, 3, RadioConfig())
    cluster.run_for(40)
    if is_restarted:
        restart_nodes(cluster.nodes[0])
    add_source(cluster)
    assert wait_for_verdict(cluster, Verdict.ALARM, 90)
