"""Counts as they travel from detectors to the detection engine."""

from typing import NamedTuple

NO_READING = -1
"""The count of a second in which the detector measured nothing."""

MAX_COUNT = 2**31 - 1

MAX_FUTURE_S = 3
"""A reading further ahead of its receiver's time has a wrong clock, and is dropped."""

Reading = tuple[int, int, int]
"""(slot, time_s, count). The count covers site time [time_s, time_s + 1)."""

Floor = tuple[int, int]
"""(slot, floor_s): that detector will never send a second below floor_s."""


class LogPosition(NamedTuple):
    """The term and index of a log entry, ordered as Raft compares logs."""

    term: int
    log_index: int


LOG_START = LogPosition(0, 0)
