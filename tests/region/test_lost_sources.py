"""A source that stands while a resumed region learns its backgrounds anew."""

import math

from gammamesh.evaluation.simulation import cluster as cluster_module
from gammamesh.evaluation.simulation.site import SiteSpec, prepare_site
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.decision import Acceptance, Verdict
from gammamesh.simulator.ground_truth.scenario import SourceTruth
from tests.region.test_scoring_fault import wait_for_verdict


def test_a_source_of_the_lost_log_stays_unverified_until_it_is_accepted(monkeypatch):
    spec = SiteSpec(25, seed=103)
    site = prepare_site(spec)._replace(calibrations=(None,))
    monkeypatch.setattr(cluster_module, "prepare_site", lambda _: site)
    cluster = cluster_module.Cluster(spec, 3, RadioConfig())
    desk, point = cluster.desks[0], (site.site.x_m.mean() + 15, site.site.y_m.mean() + 15)
    assert wait_for_verdict(cluster, Verdict.CLEAR, 500)
    cluster.world.add_source(
        SourceTruth(x_m=point[0], y_m=point[1], strength_cps=6.0, start_s=int(cluster.time_s))
    )
    assert wait_for_verdict(cluster, Verdict.ALARM, 90)
    (source,) = desk.decisions[0][-1][1].sources
    for node in cluster.nodes[0]:
        node.replace_disk(None)
        node.start()
    assert cluster.run_until(lambda: desk.resume_region(0), 90)
    for _ in range(130):
        desk.link.send_lost_source(0, source, desk.now)
        assert not wait_for_verdict(cluster, Verdict.CLEAR, 3)
    (item,) = desk.decisions[0][-1][1].unverified
    assert math.dist((item.x_m, item.y_m), point) < item.radius_m
    acceptance = Acceptance(
        key=1, x_m=item.x_m, y_m=item.y_m, radius_m=item.radius_m, time_s=int(cluster.time_s)
    )
    desk.link.request_acceptance(0, acceptance, desk.now, lambda: None)
    assert wait_for_verdict(cluster, Verdict.CLEAR, 120)
