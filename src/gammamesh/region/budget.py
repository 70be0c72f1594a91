"""Turns a share of a link's second into a number of pending readings."""

from gammamesh.protocol.codec.packed import PackedReadings
from gammamesh.region.pending import FRESH_AGE_S, PendingReadings

INITIAL_BYTES_PER_READING = 0.7
MAX_READING_COUNT = 1500
"""On any link, so that an entry or a forward of the largest counts fits in one message."""
MIN_SAMPLE_READING_COUNT = 10
MIN_BACKFILL_COUNT = 10
"""Beside a strong source, fresh counts exceed the backfill's share for as long as it stays."""


class ReadingBudget:
    """A `link_fraction` is a message's size as a fraction of `link_bytes_per_s`."""

    def __init__(
        self, pending: PendingReadings, link_bytes_per_s: float, detector_count: int
    ) -> None:
        self.pending = pending
        self.link_bytes_per_s = link_bytes_per_s
        self._detector_count = detector_count
        self._bytes_per_reading = INITIAL_BYTES_PER_READING

    def take_fresh(self, time_s: int, link_fraction: float) -> PackedReadings:
        """Never take less than a second: part of one shows a strong source at a wrong position."""
        limit = self._get_limit(link_fraction)
        # The backlog shrinks by what an entry holds beyond one second.
        spare_count = limit - self._detector_count
        is_overloaded = self.pending.count_fresh(time_s) - limit > FRESH_AGE_S * spare_count
        return self.pending.take_fresh(
            time_s, max(limit, self._detector_count), is_overloaded=is_overloaded
        )

    def take_backfill(
        self, time_s: int, link_fraction: float, fresh: PackedReadings
    ) -> PackedReadings:
        """Take what fits beside `fresh`."""
        limit = self._get_limit(link_fraction) - fresh.shape[1]
        return self.pending.take_backfill(time_s, max(limit, MIN_BACKFILL_COUNT))

    def record_size(self, data: bytes, readings: PackedReadings) -> None:
        if (reading_count := readings.shape[1]) >= MIN_SAMPLE_READING_COUNT:
            self._bytes_per_reading += (len(data) / reading_count - self._bytes_per_reading) / 2

    def _get_limit(self, link_fraction: float) -> int:
        count = int(link_fraction * self.link_bytes_per_s / self._bytes_per_reading)
        return min(count, MAX_READING_COUNT)
