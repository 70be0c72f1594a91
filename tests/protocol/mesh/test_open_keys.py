"""Known issue: a relay that holds only its own keys alters the counts of the detectors behind it."""

import pytest

from tests.protocol.mesh import forgers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a fresh count has no tag")
def test_a_relay_cannot_commit_a_count_for_its_child():
    region, relay, child = forgers.start_region(forgers.CountForgingRelay)
    region.detectors[relay].target_slot = child
    region.run_for(3)
    assert forgers.FORGED_COUNT not in region.ledger.counts.values()
