"""What a user can state about count tables. This module does not load the table library."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import StrEnum

MAX_INTERVAL_S = 900
"""Over a longer interval, weather hides any source near the target strength."""


class CountUnit(StrEnum):
    SUM = "sum"
    CPS = "cps"
    CPM = "cpm"

    def compute_scale(self, interval_s: int) -> float:
        """Return the factor from a value in this unit to the sum of its interval."""
        return {"sum": 1.0, "cps": interval_s, "cpm": interval_s / 60}[self]


MILLISECOND_NAMES = ("time_ms", "timestamp_ms", "unix_ms", "epoch_ms")
UNIT_BY_NAME = {
    **dict.fromkeys(("cps", "count_cps", "rate_cps", "count_rate_cps"), CountUnit.CPS),
    **dict.fromkeys(("cpm", "count_cpm", "rate_cpm", "count_rate_cpm"), CountUnit.CPM),
    "counts_per_second": CountUnit.CPS,
    "counts_per_minute": CountUnit.CPM,
}
COLUMN_NAMES = {
    "timestamp": (
        *("time_s", "timestamp", "time", "datetime", "date_time", "timestamp_utc", "time_utc"),
        *("unix_time", "epoch", "ts", *MILLISECOND_NAMES),
    ),
    "detector_id": (
        *("detector_id", "detector", "sensor_id", "sensor", "device_id", "device", "id", "name"),
    ),
    "count": ("count", "counts", *UNIT_BY_NAME, "count_rate", "rate", "value"),
}


@dataclass(frozen=True)
class CountFormat:
    """`columns` maps keys of COLUMN_NAMES to header cells. What is not given is inferred."""

    columns: Mapping[str, str] = field(default_factory=dict)
    interval_s: int | None = None
    unit: CountUnit | None = None
