"""Explanations that were accepted while readings were missing."""

import numpy as np
import pytest

from gammamesh.model.reading import NO_READING
from tests.engine.synthetic import START_S, SyntheticSite, list_incidents

SLOT, ONSET_S, BACKFILL_S = 44, START_S + 200, START_S + 1400


def replay_partial_readings(site, low_m, high_m):
    """Withhold the detectors between `low_m` and `high_m` from SLOT until BACKFILL_S."""
    counts = site.draw_counts()
    distances_m = np.hypot(*(site.points - site.points[SLOT]).T)
    partial = counts[:BACKFILL_S].copy()
    partial[ONSET_S - 60 :, (low_m < distances_m) & (distances_m < high_m)] = NO_READING
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, partial[START_S:])
    assert not list_incidents(monitor.advance(BACKFILL_S - 1))
    assert monitor.get_health().quarantined_slots == (SLOT,)
    monitor.add_counts(START_S, counts[START_S:])
    return monitor


@pytest.mark.parametrize("seed", range(3))
def test_late_neighbors_turn_a_quarantine_into_an_alarm(seed):
    site = SyntheticSite(1500, seed)
    site.add_source(site.points[SLOT] + (3, 0), 2.0, ONSET_S)
    monitor = replay_partial_readings(site, 1, 130)
    decisions = monitor.advance(site.end_s - 1)
    assert monitor.get_health().quarantined_slots == ()
    assert len(list_incidents(decisions)) == 1
    (source,) = decisions[-1].sources
    assert np.hypot(*(site.points[SLOT] - (source.x_m, source.y_m))) < 10


def test_a_faulty_detector_is_quarantined_again_after_the_backfill():
    site = SyntheticSite(1500)
    site.rates[ONSET_S:, SLOT] += 50
    monitor = replay_partial_readings(site, 1, 130)
    assert not list_incidents(monitor.advance(site.end_s - 1))
    assert monitor.get_health().quarantined_slots == (SLOT,)


def test_distant_late_readings_withdraw_nothing(monkeypatch):
    site, withdrawn_slots = SyntheticSite(1500), []
    site.rates[ONSET_S:, SLOT] += 50
    monitor = replay_partial_readings(site, 220, np.inf)
    monkeypatch.setattr(monitor._review.quarantines, "withdraw", withdrawn_slots.append)
    monitor.advance(site.end_s - 1)
    assert withdrawn_slots == []
