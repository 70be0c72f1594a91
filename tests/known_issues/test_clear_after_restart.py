"""A restart must not make a region `clear` earlier than an uninterrupted engine would."""

import pytest

from gammamesh.evaluation.composed.campaigns import run_seed
from gammamesh.simulator.composed.sites import SiteLayout


@pytest.mark.xfail(reason="region 3 is clear 32 s earlier", raises=AssertionError, strict=True)
def test_a_restarted_region_does_not_clear_earlier():
    result, _ = run_seed("failover", "fixed", SiteLayout("grid"), 3_550_005)
    assert result.findings.violations == []
