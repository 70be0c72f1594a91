"""The points at which a log went on without a replica that may have held later commits."""

from collections.abc import Sequence
from typing import NamedTuple

from gammamesh.consensus.limits import LOG_GAP_TERM_JUMP, WITNESS_TERM_JUMP
from gammamesh.model.reading import LogPosition

MAX_FORK_COUNT = 8
MAX_UNCOMMITTED_COUNT = 64
"""Bounds the entries that a deposed leader appended without a quorum."""


class Fork(NamedTuple):
    """The entry after `position` has `next_term`. `sequence` is the last decision's up to there."""

    position: LogPosition
    next_term: int
    sequence: int


def get_epoch(term: int) -> int:
    """Return the number of log gaps that operators had accepted by `term`."""
    return term // LOG_GAP_TERM_JUMP


def may_drop_commits(term: int, next_term: int) -> bool:
    """Only a recovery through the witnesses or past a log gap can drop commits. Both skip terms."""
    return next_term - term >= WITNESS_TERM_JUMP // 2


def add_fork(forks: tuple[Fork, ...], fork: Fork) -> tuple[Fork, ...]:
    if not may_drop_commits(fork.position.term, fork.next_term):
        return forks
    return (*forks, fork)[-MAX_FORK_COUNT:]


def add_term_end(term_ends: tuple[Fork, ...], term_end: Fork) -> tuple[Fork, ...]:
    return (*term_ends, term_end)[-MAX_FORK_COUNT:]


def find_shared_term_end(
    archived: Sequence[Fork], received: Sequence[Fork]
) -> tuple[int, int] | None:
    """Return exactly the last (log_index, sequence) that two logs share, if their terms show it.

    Each log is given as the ends of its latest terms. Logs that both hold entries of a term are
    equal through the earlier of its two ends.
    """
    received_ends = {end.position.term: end for end in received}
    for own in reversed(archived):
        if other := received_ends.get(own.position.term):
            return min((end.position.log_index, end.sequence) for end in (own, other))
    return None


def find_shared_prefix(archived: Sequence[Fork], received: Sequence[Fork]) -> tuple[int, int]:
    """Return a lower bound of the last (log_index, sequence) that two logs share.

    Each log is given as its forks and then its end, whose `next_term` is 0. Either may be the one
    that went on first, because a lost log can lead again after a later recovery.
    """
    shared = set(archived[:-1]).intersection(received)
    if len(received) > MAX_FORK_COUNT:  # Its older forks have been dropped.
        shared.update(fork for fork in archived[:-1] if fork < received[0])
    own, other = (
        min(fork for fork in forks if not shared or fork > max(shared) or fork is forks[-1])
        for forks in (archived, received)
    )
    is_prefix = own is archived[-1] and own.position <= other.position
    margin = 0 if is_prefix or own.position.term == other.position.term else MAX_UNCOMMITTED_COUNT
    log_index = min(own.position.log_index, other.position.log_index)
    return max(log_index - margin, 0), max(min(own.sequence, other.sequence) - margin, 0)
