"""A track is tested again against the sources, known or not, whose fringe it may be."""

import math

import numpy as np
import pytest

from gammamesh.model.reading import NO_READING
from tests.engine.builders.companions import ONSET_S, compute_excess, create_site
from tests.engine.synthetic import START_S, SyntheticSite, list_incidents


@pytest.mark.parametrize("gap_m", [80, 130])
def test_the_circle_of_a_hotspot_among_unread_detectors_holds_it(gap_m):
    site, point = create_site(1), np.array([330.0, 240.0])
    site.rates[ONSET_S:] += compute_excess(site, point, 3000, path_m=90)
    counts = site.draw_counts()
    counts[ONSET_S - 20 :, site.points[:, 0] > point[0] - gap_m] = NO_READING
    (source,) = site.replay(counts)[1][-1].sources
    assert math.dist((source.x_m, source.y_m), point) < source.radius_m < 2 * gap_m


@pytest.mark.parametrize("seed", range(12))
def test_a_strong_source_that_passes_within_one_minute_row_alarms(seed):
    """Its excess is a ridge along the road, which fits the fringe of a distant source too."""
    site, first_s = SyntheticSite(480, seed=seed), START_S + 300
    y_m = site.generator.uniform(80, 310)
    for age_s in range(40):
        site.add_source((10 * age_s, y_m), 200 / 60, first_s, first_s + 60)
    assert list_incidents(site.replay()[1])
