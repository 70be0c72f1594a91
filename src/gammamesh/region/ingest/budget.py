"""Turns a share of a link's second into a number of pending readings."""

from gammamesh.protocol.codec.packed import PackedReadings
from gammamesh.region.ingest.pending import FRESH_AGE_S, PendingReadings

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
        self.detector_count = detector_count
        self._bytes_per_reading = INITIAL_BYTES_PER_READING
        self._bytes_per_backfill_reading = 2 * INITIAL_BYTES_PER_READING
        """Single old readings take several times as much as long runs."""

    def take_fresh(self, time_s: int, link_fraction: float) -> PackedReadings:
        """Never take less than a second: part of one shows a strong source at a wrong position."""
        limit = self._get_limit(link_fraction)
        # The backlog shrinks by what an entry holds beyond one second.
        spare_count = limit - self.detector_count
        is_overloaded = self.pending.count_fresh(time_s) - limit > FRESH_AGE_S * spare_count
        return self.pending.take_fresh(
            time_s, max(limit, self.detector_count), is_overloaded=is_overloaded
        )

    def take_backfill(
        self, time_s: int, link_fraction: float, fresh: PackedReadings, min_bytes: float = 0.0
    ) -> PackedReadings:
        """Take what fits beside `fresh`, or in `min_bytes` if that is more."""
        free_bytes = (
            link_fraction * self.link_bytes_per_s - fresh.shape[1] * self._bytes_per_reading
        )
        limit = min(
            max(free_bytes, min_bytes) / self._bytes_per_backfill_reading,
            MAX_READING_COUNT - fresh.shape[1],
        )
        return self.pending.take_backfill(time_s, max(int(limit), MIN_BACKFILL_COUNT))

    def record_size(self, byte_count: float, fresh_count: int, backfill_count: int = 0) -> None:
        """Note what a message with that many readings takes on the radio."""
        expected_bytes = (
            fresh_count * self._bytes_per_reading
            + backfill_count * self._bytes_per_backfill_reading
        )
        if fresh_count + backfill_count >= MIN_SAMPLE_READING_COUNT:
            # Each rate takes a part of the error, in proportion to its part of the estimate.
            fresh_share = fresh_count * self._bytes_per_reading / expected_bytes
            error = (byte_count / expected_bytes - 1) / 2
            self._bytes_per_reading *= 1 + error * fresh_share
            self._bytes_per_backfill_reading *= 1 + error * (1 - fresh_share)

    def _get_limit(self, link_fraction: float) -> int:
        count = int(link_fraction * self.link_bytes_per_s / self._bytes_per_reading)
        return min(count, MAX_READING_COUNT)
