"""Known issues: sources that are only in the late readings of an outage."""

import math

import pytest

from tests.engine.synthetic import START_S, SyntheticSite
from tests.engine.test_backfill import replay_with_outage


@pytest.mark.xfail(strict=True, reason="a past source is estimated once, from part of its readings")
def test_each_source_of_an_outage_has_its_own_incident_and_strength():
    site, points = SyntheticSite(1100), [(80, 80), (310, 80), (80, 310), (310, 310)]
    for index, point in enumerate(points):
        site.add_source(point, 20.0, START_S + 110 + 80 * index, START_S + 170 + 80 * index)
    decisions = replay_with_outage(site, START_S + 100, START_S + 430)
    sources = {source.incident: source for item in decisions for source in item.sources}.values()
    for point in points:
        (source,) = (item for item in sources if math.dist(point, (item.x_m, item.y_m)) < 25)
        assert source.strength_cps == pytest.approx(20, rel=0.3)
