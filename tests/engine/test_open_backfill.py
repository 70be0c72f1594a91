"""Known issues: sources that are only in the late readings of an outage."""

import pytest

from tests.engine.synthetic import START_S, SyntheticSite, list_incidents
from tests.engine.test_backfill import replay_with_outage


@pytest.mark.xfail(reason="its late readings raise no alarm", raises=AssertionError)
@pytest.mark.parametrize("seed", [5, 12])
def test_a_faint_source_that_alarms_on_time_also_does_from_a_backfill(seed):
    site = SyntheticSite(300, seed)
    for step in range(30):
        time_s = START_S + 105 + step
        site.add_source((50 + 10 * step, 190), 5.0, time_s, time_s + 1)
    assert list_incidents(replay_with_outage(site, START_S + 100, START_S + 150))
