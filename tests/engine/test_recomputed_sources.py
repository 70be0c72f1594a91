"""An audit recomputes each source of an intact alarm without a mismatch."""

import numpy as np

from gammamesh.desk.audit.verification import list_source_mismatches
from gammamesh.engine.audit import recompute_sources
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite


def test_a_later_source_is_not_subtracted_from_the_readings_before_its_onset():
    site = SyntheticSite(200, 13)
    site.add_source((272, 270), 50.0, START_S + 120)
    site.add_source((266, 345), 125.0, START_S + 186)
    counts = site.draw_counts()
    alarm = site.replay(counts)[1][-1]
    readings = [(slot, time_s, count) for (time_s, slot), count in np.ndenumerate(counts)]
    fits = recompute_sources(site.layout, CONFIG, alarm, readings, None)
    assert len(fits) == 2
    assert list_source_mismatches(alarm.sources[0], fits[0]) == []
