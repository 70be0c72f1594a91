import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.engine import RegionMonitor, calibrate_region, transfer_state
from gammamesh.model.config import Config
from gammamesh.model.decision import Verdict
from gammamesh.planning.topology.regions import plan_regions
from tests.planning.sites import build_lattice, build_site

CONFIG = Config()


@pytest.mark.parametrize("offset_m", [0.0, 0.2])
def test_transferred_backgrounds_reveal_a_source_that_is_there_from_the_start(offset_m):
    points = build_lattice(10, 10)
    (parent,) = plan_regions(build_site(points), CONFIG.planner)
    generator = np.random.default_rng(3)
    backgrounds_cps = generator.uniform(20, 40, len(points))
    counts = generator.poisson(backgrounds_cps, (900, len(points))).astype(np.int32)
    state = calibrate_region(parent, CONFIG.detection, counts)
    rows = generator.permutation(np.flatnonzero(points[:, 0] > 100))
    specs = [replace(parent.detectors[row], index=100 + row, region=1) for row in rows.tolist()]
    specs = [replace(spec, x_m=spec.x_m + offset_m) for spec in specs]
    child = replace(parent, region=1, bounds_m=(100, *parent.bounds_m[1:]), detectors=tuple(specs))

    monitor = RegionMonitor(child, CONFIG.detection, transfer_state(state, parent, child))
    excess_cps = 10 * 25**2 / (((points - (250, 170)) ** 2).sum(axis=1) + 16)
    later = generator.poisson((backgrounds_cps + excess_cps)[rows], (90, len(rows)))
    monitor.add_counts(900, later.astype(np.int32))
    decisions = monitor.advance(989)

    assert Verdict.CLEAR not in {decision.verdict for decision in decisions}
    (source,) = decisions[-1].sources
    assert np.hypot(source.x_m - 250, source.y_m - 170) < 25
