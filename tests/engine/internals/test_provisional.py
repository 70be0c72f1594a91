"""Explanations that were accepted while readings were missing."""

import numpy as np

from tests.engine.builders.provisional import ONSET_S, SLOT, replay_partial_readings
from tests.engine.synthetic import SyntheticSite


def test_distant_late_readings_withdraw_nothing(monkeypatch):
    site, withdrawn_slots = SyntheticSite(1500), []
    site.rates[ONSET_S:, SLOT] += 50
    monitor = replay_partial_readings(site, 220, np.inf)
    monkeypatch.setattr(monitor._review.quarantines, "withdraw", withdrawn_slots.append)
    monitor.advance(site.end_s - 1)
    assert withdrawn_slots == []
