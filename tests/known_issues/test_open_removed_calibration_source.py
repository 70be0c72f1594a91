"""A source that the calibration lists as `unverified` is removed, and another one arrives."""

import math

import numpy as np
import pytest

from gammamesh.engine.offline import OfflineNetwork, calibrate_regions
from gammamesh.model.config import Config
from gammamesh.planning.topology.regions import plan_regions
from tests.planning.sites import build_lattice, build_site

POINT = 120.0, 120.0
CALIBRATION_S, REMOVAL_S, ONSET_S = 1800, 2400, 6000
OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-removed-calibration-source.md"
)


@pytest.mark.parametrize("removed_cps", [0, pytest.param(35, marks=OPEN_BUG)])
def test_a_source_alarms_where_a_calibration_peak_was_removed(removed_cps):
    site, config = build_site(build_lattice(8, 8, 35.0)), Config()
    distances_m = np.sqrt((site.x_m - POINT[0]) ** 2 + (site.y_m - POINT[1]) ** 2 + 9)
    responses = (25 / distances_m) ** 2 * np.exp((25 - distances_m) / 200)
    strengths_cps = np.zeros((ONSET_S + 90, 1))
    strengths_cps[:REMOVAL_S], strengths_cps[ONSET_S:] = removed_cps, 10
    counts = np.random.default_rng(0).poisson(30 + strengths_cps * responses).astype(np.int32)
    layouts = plan_regions(site, config.planner)
    states = calibrate_regions(layouts, config.detection, counts[:CALIBRATION_S])
    network = OfflineNetwork(layouts, config.detection, states)
    decisions = network.process_counts(CALIBRATION_S, counts[CALIBRATION_S:])
    assert any(item.unverified for item in decisions) == bool(removed_cps)
    assert [math.dist((item.x_m, item.y_m), POINT) < 25 for item in decisions[-1].sources] == [True]
