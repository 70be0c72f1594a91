"""The engine keeps its promises on the first seeds of the campaigns."""

import pytest

from gammamesh.evaluation.composed.campaigns import run_seed
from gammamesh.simulator.composed.conditions import Condition
from gammamesh.simulator.composed.sites import SiteLayout

SEED_COUNTS = {
    "false-clear": len(Condition),
    "failover": 2,
    "hotspot": 4,
    "succession": 2,
    "removal": 2,
}


@pytest.mark.parametrize(
    ("kind", "seed"), [(kind, seed) for kind, count in SEED_COUNTS.items() for seed in range(count)]
)
def test_seed_has_no_violation(kind, seed):
    layout = list(SiteLayout)[seed % len(SiteLayout)]
    result, _ = run_seed(kind, "composed", layout, seed)
    assert result.findings.violations == []
