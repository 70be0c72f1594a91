"""The bulk of a history: the readings that detectors stamped and that replicas hold."""

from typing import NamedTuple, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

Integers = NDArray[np.int64]
TIME_BITS = 32
NEVER = np.iinfo(np.int32).max


def pack_keys(detectors: ArrayLike, times_s: ArrayLike) -> Integers:
    """Return one integer per reading, which sorts by detector and then by second."""
    keys: Integers = np.asarray(detectors, np.int64) << TIME_BITS | np.asarray(times_s, np.int64)
    return keys


def unpack_keys(keys: Integers) -> tuple[Integers, Integers]:
    return keys >> TIME_BITS, keys & (1 << TIME_BITS) - 1


def find_keys(sorted_keys: Integers, keys: Integers) -> Integers:
    """Return the first index of each of `keys` in `sorted_keys`, or -1."""
    if not len(sorted_keys):
        return np.full(len(keys), -1)
    indexes = np.minimum(np.searchsorted(sorted_keys, keys), len(sorted_keys) - 1)
    return np.where(sorted_keys[indexes] == keys, indexes, -1)


def describe_readings(keys: Integers) -> str:
    detector, time_s = unpack_keys(keys[:1])
    return f"{len(keys)} readings, the first of detector {detector[0]} in second {time_s[0]}"


class Stamps(NamedTuple):
    """One row each time that a detector assigned a count to a second, sorted by key.

    The times are hundredths of a second after the start of that second, or `NEVER`.
    """

    keys: Integers
    counts: Integers
    stamp_delays_cs: Integers
    ack_delays_cs: Integers

    @classmethod
    def from_events(cls, rows: NDArray[np.float64]) -> Self:
        """Convert rows of (is_ack, detector, time_s, count, site_time_s) in the order of time.

        An acknowledgement belongs to the latest stamp of its reading.
        """
        keys = pack_keys(rows[:, 1], rows[:, 2])
        order = np.argsort(keys, kind="stable")
        rows, keys = rows[order], keys[order]
        is_stamp = rows[:, 0] == 0
        delays_cs = np.round((rows[:, 4] - rows[:, 2]) * 100).astype(np.int64)
        acknowledged_rows = np.cumsum(is_stamp)[~is_stamp] - 1
        stamps = cls(
            keys[is_stamp],
            rows[is_stamp, 3].astype(np.int64),
            delays_cs[is_stamp],
            np.full(is_stamp.sum(), NEVER, np.int64),
        )
        if (stamps.keys[acknowledged_rows] != keys[~is_stamp]).any():
            raise ValueError("an acknowledgement has no stamp")
        stamps.ack_delays_cs[acknowledged_rows] = delays_cs[~is_stamp]
        return stamps

    def select_rows(self, selection: NDArray[np.bool_] | Integers) -> Self:
        return type(self)(*(column[selection] for column in self))

    def compute_stamp_times(self) -> NDArray[np.float64]:
        return unpack_keys(self.keys)[1] + self.stamp_delays_cs / 100

    def compute_ack_times(self) -> NDArray[np.float64]:
        times_s = unpack_keys(self.keys)[1] + self.ack_delays_cs / 100
        return np.where(self.ack_delays_cs == NEVER, np.inf, times_s)


class ReplicaLog(NamedTuple):
    """The readings on one replica's disk after the run, sorted by key.

    `entry_indexes` lists the entries, with or without readings, that the disk holds and marks as
    committed. A later leader may replace the others.
    """

    keys: Integers
    counts: Integers
    log_indexes: Integers
    entry_indexes: Integers
