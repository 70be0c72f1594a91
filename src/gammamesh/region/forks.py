"""The points at which a log went on without a replica that may have held later commits."""

from collections.abc import Sequence
from typing import NamedTuple

from gammamesh.consensus.limits import WITNESS_TERM_JUMP
from gammamesh.model.reading import LogPosition

MAX_FORK_COUNT = 8
MAX_UNCOMMITTED_COUNT = 64
"""Bounds the entries that a deposed leader appended without a quorum."""


class Fork(NamedTuple):
    """The entry after `position` has `next_term`. `sequence` is the last decision's up to there."""

    position: LogPosition
    next_term: int
    sequence: int


def add_fork(forks: tuple[Fork, ...], fork: Fork) -> tuple[Fork, ...]:
    """Only a recovery through the witnesses or past a log gap can drop commits. Both skip terms."""
    if fork.next_term - fork.position.term < WITNESS_TERM_JUMP:
        return forks
    return (*forks, fork)[-MAX_FORK_COUNT:]


def find_shared_prefix(forks: Sequence[Fork], applied: LogPosition) -> tuple[int, int] | None:
    """Return the last (log_index, sequence) that a log ending at `applied` shares with this one.

    Return None if it is a prefix of the log that has `forks`.
    """
    for position, next_term, sequence in forks:
        if position < applied and applied.term < next_term:
            margin = MAX_UNCOMMITTED_COUNT if applied.term > position.term else 0
            return max(position.log_index - margin, 0), max(sequence - margin, 0)
    return None
