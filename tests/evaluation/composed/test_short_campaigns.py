"""The engine keeps its promises on the first seeds of the campaigns."""

import pytest

from gammamesh.evaluation.composed.campaigns import CAMPAIGNS, run_seed
from gammamesh.simulator.composed.conditions import Condition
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
def test_seed_has_no_violation(kind, seed):
    layout = list(SiteLayout)[seed % len(SiteLayout)]
    result, _ = run_seed(kind, "composed", layout, seed)
    assert result.findings.violations == []


def test_no_departure_alarms_in_a_declared_yard(monkeypatch):
    monkeypatch.setitem(CAMPAIGNS, "stacks", CAMPAIGNS["yard"])
    result, _ = run_seed("stacks", "composed", SiteLayout.GRID, 0)
    assert result.findings.violations == []
    assert result.findings.tallies["alarms a departure: unseen, declared yard"][1] >= 10


class SeenDepartureError(Exception):
    """Tells the known false alarm from any other failure."""


@pytest.mark.xfail(raises=SeenDepartureError, reason="journal/bug-seen-departure-alarms.md")
def test_no_departure_alarms_where_an_undeclared_yard_has_shown_itself():
    """Elsewhere no count tells a departure from a source, which must alarm at its usual speed."""
    result, _ = run_seed("stacks", "composed", SiteLayout.GRID, 0)
    unseen, seen = (f"alarms a departure: {kind}, undeclared yard" for kind in ("unseen", "seen"))
    metrics = [item.metric for item in result.findings.violations if item.metric != unseen]
    assert metrics in ([], [seen])
    beside = "alarms a departure: unseen beside a seen stack, undeclared yard"
    assert result.findings.tallies[beside][0] == 0
    assert result.findings.tallies[beside][1] > 0
    if metrics:
        raise SeenDepartureError
