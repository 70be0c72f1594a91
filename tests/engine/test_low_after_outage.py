"""A counter that starts to read low in an outage is quarantined for all of its low readings."""

import pytest

from tests.engine.builders.backfill import replay_with_outage
from tests.engine.synthetic import START_S, SyntheticSite, list_incidents

OUTAGE_S = START_S + 200, START_S + 400


def build_site(seed):
    site = SyntheticSite(750, seed)
    site.add_shower(OUTAGE_S[0] - 100, 0.5)
    for slot in site.generator.choice(100, 15, replace=False):
        site.rates[site.generator.integers(*OUTAGE_S) :, slot] *= 0.3
    return site


@pytest.mark.parametrize("seed", [0, 21, 23, 29, 2, 5, 25, 30, 35])
def test_low_counters_raise_no_alarm_after_an_outage_in_rain(seed):
    assert list_incidents(replay_with_outage(build_site(seed), *OUTAGE_S)) == []
