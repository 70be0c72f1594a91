"""Estimates how much parity the next reference needs, from what followers have lacked.

A *shortfall* is the parity that replaces the counts which a follower lacks of one entry, as a share
of the size of that entry's counts.
"""

REPAIR_COST_FACTOR = 1.2
"""A count takes this much more as parity or in a reply than in its entry."""
MIN_RISE, RISE_GAIN, MAX_RISE, MAX_SHORTFALL = 0.02, 0.5, 0.1, 0.6
SPARE_FALL, NEEDED_FALL = 0.02, 0.0025
"""For each entry. Against the mean rise, about 3 entries in 10 then exceed the estimate that holds
with a spare follower. Without one, each request delays a commit by a round trip, so 1 in 20 does.
"""


class ShortfallEstimator:
    """Tracks two quantiles. A follower feeds it its own shortfalls, in case it is elected."""

    def __init__(self) -> None:
        self._spare_quantile = self._needed_quantile = 0.0

    def get_share(self, *, has_spare_follower: bool) -> float:
        return self._spare_quantile if has_spare_follower else self._needed_quantile

    def record_entry(self) -> None:
        self._spare_quantile = max(self._spare_quantile - SPARE_FALL, 0)
        self._needed_quantile = max(self._needed_quantile - NEEDED_FALL, 0)

    def record_shortfall(self, missing_count: int, reading_count: int) -> None:
        share = REPAIR_COST_FACTOR * missing_count / max(reading_count, 1)
        self._spare_quantile = _raise_quantile(self._spare_quantile, share)
        self._needed_quantile = _raise_quantile(self._needed_quantile, share)


def _raise_quantile(quantile: float, share: float) -> float:
    if share <= quantile:
        return quantile
    return min(quantile + min(MIN_RISE + RISE_GAIN * (share - quantile), MAX_RISE), MAX_SHORTFALL)
