"""An incident that a region logged before its split keeps its nearest detectors."""

from gammamesh.desk.geography import Geography
from gammamesh.model.config import Config
from gammamesh.planning.deployment.planner import plan_network
from gammamesh.planning.topology.revision import revise_network
from tests.planning.sites import build_lattice, build_site


def test_a_split_changes_no_nearest_detector():
    site = build_site(build_lattice(12, 4, 39.0))
    network = plan_network(site, Config(), bytes(32), 1)
    before = Geography(network.layouts, None)
    after = Geography(revise_network(network, site, [0])[0].layouts, None)
    assert len(after.layouts) == 2
    for x_m, y_m in zip(site.x_m + 3, site.y_m + 1, strict=True):
        expected, actual = (
            [spec.id for spec in geography.find_nearest_detectors(0, x_m, y_m, 3)]
            for geography in (before, after)
        )
        assert actual == expected
