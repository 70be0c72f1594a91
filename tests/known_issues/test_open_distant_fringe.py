"""The fringe of a source of 1,000,000 cps stays a second incident beyond a silent region."""

import pytest

from tests.desk.test_distant_fringe import replay_arrival_in_outage


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-distant-fringe-not-merged.md")
def test_a_fringe_three_borders_away_is_merged_within_300_s():
    decisions = replay_arrival_in_outage(seed=1, source_region=0, strength_cps=1_000_000)
    last_sources = {decision.region: decision.sources for decision in decisions}
    if len(last_sources[0]) != 1:
        pytest.fail("precondition not satisfied: region 0 lists the source")
    assert last_sources[3] == ()
