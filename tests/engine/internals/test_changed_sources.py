"""Sources that weaken, leave beside a strong one, or stand while others come and go."""

import math

import numpy as np

from gammamesh.engine import remnants
from tests.engine.builders.changed_sources import AttenuatedSite


def test_a_remnant_that_ends_at_once_gives_its_position_no_second_id(monkeypatch):
    """Without the departure test, a stack's rise is accepted, and the change test ends it."""
    monkeypatch.setattr(remnants, "_compare_departures", lambda *_: math.inf)
    site, point = AttenuatedSite(34, 3100), (230, 200)
    site.rates[:2550] *= 1 - 0.28 * np.exp(-((site.points - point) ** 2).sum(axis=1) / 2 / 22**2)
    site.add_source((130, 150), 800, 1850)
    site.add_source(point, 10, 2100, 2260)
    assert len({s.incident for item in site.score_counts(is_yard=True) for s in item.sources}) == 2
