"""The tests of late readings are spread over time, and none is left out."""

from gammamesh.engine.history import History
from tests.engine.builders.late_review import start_backfill

MAX_FIT_COUNT = 30
"""Of past seconds, in one call of a follower."""


def test_a_follower_tests_a_backfill_in_short_calls(monkeypatch):
    _, monitor = start_backfill()
    fit_counts, fit_history = [], History.fit

    def count_fit(history, end_s, *, is_fine):
        fit_counts[-1] += end_s <= monitor.time_s
        return fit_history(history, end_s, is_fine=is_fine)

    monkeypatch.setattr(History, "fit", count_fit)
    for _ in range(6):
        fit_counts.append(0)
        monitor.advance_as_follower(monitor.time_s + 10)
    assert max(fit_counts) < MAX_FIT_COUNT < sum(fit_counts)
