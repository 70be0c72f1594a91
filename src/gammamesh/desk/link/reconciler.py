"""Finds the decisions of a desk that a `resume` has lost, and the log's own with their sequences.

Two logs that agree on a decision agree on all earlier ones. So the search fetches the desk's
newest sequence, and then ever earlier ones at doubling distances, until the two agree.
"""

from collections.abc import Callable
from typing import NamedTuple

from gammamesh.desk.link.decisions import DecisionFetcher
from gammamesh.model.decision import Decision


class Replacement(NamedTuple):
    """Two decisions with one sequence: the desk's, and the log's."""

    lost: Decision
    logged: Decision


class LogReconciler:
    """Rewinds `fetcher` to compare the log with the desk's decisions through `last_sequence`."""

    def __init__(
        self, fetcher: DecisionFetcher, last_sequence: int, read_decision: Callable[[int], Decision]
    ) -> None:
        self.replacements: list[Replacement] = []
        self.is_searching = True
        """Whether no shared decision has been found yet. Only the next one is worth fetching."""
        self._fetcher = fetcher
        self._last_sequence = last_sequence
        self._read_decision = read_decision
        fetcher.sequence = last_sequence - 1

    def compare_decision(self, logged: Decision) -> bool:
        """Take the fetcher's next decision. Return whether `replacements` is complete."""
        held = self._read_decision(logged.sequence)
        if self.is_searching and logged != held and logged.sequence > 1:
            self._fetcher.sequence = max(2 * logged.sequence - self._last_sequence - 2, 0)
            return False
        self.is_searching = False
        if logged != held or self.replacements:
            self.replacements.append(Replacement(held, logged))
        return logged.sequence == self._last_sequence
