"""The engine keeps its promises on the first seeds of the campaigns."""

import pytest

from gammamesh.evaluation.composed.campaigns import run_seed
from gammamesh.simulator.composed import scenarios
from gammamesh.simulator.composed.conditions import Condition
from gammamesh.simulator.composed.events import DRYING_S
from gammamesh.simulator.composed.sites import SiteLayout

SEED_COUNTS = {
    "false-clear": len(Condition),
    "failover": 4,
    "hotspot": 4,
    "succession": 2,
    "removal": 2,
    "operator": 3,
}


@pytest.mark.parametrize(
    ("kind", "seed"), [(kind, seed) for kind, count in SEED_COUNTS.items() for seed in range(count)]
)
def test_seed_has_no_violation(kind, seed, monkeypatch):
    # Watching until the rain stops, and not for 5 hours more, takes a third of the time.
    monkeypatch.setattr(scenarios, "DRY_WATCH_S", -DRYING_S)
    layout = list(SiteLayout)[seed % len(SiteLayout)]
    result, _ = run_seed(kind, "composed", layout, seed)
    assert result.findings.violations == []
