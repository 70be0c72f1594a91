"""What a user can state about count tables. This module does not load the table library."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import StrEnum

MAX_INTERVAL_S = 900
"""Over a longer interval, weather hides any source near the target strength."""
PULSE_ADVICE = "export each detector's counts per second, with a row for every second"
MAX_EMPTY_RATIO = 10
MAX_EMPTY_S = 3 * 86_400
MAX_EMPTY_CELL_COUNT = 1 << 26


def is_too_sparse(span_s: int, filled_s: int, detector_count: int) -> bool:
    """Return whether readings that cover `filled_s` of `span_s` are refused as one period."""
    allowed_s = min(MAX_EMPTY_S, MAX_EMPTY_CELL_COUNT // detector_count)
    return span_s - filled_s > max(MAX_EMPTY_RATIO * filled_s, allowed_s)


class CountUnit(StrEnum):
    SUM = "sum"
    CPS = "cps"
    CPM = "cpm"

    def compute_scale(self, interval_s: int) -> float:
        """Return the factor from a value in this unit to the sum of its interval."""
        return {"sum": 1.0, "cps": interval_s, "cpm": interval_s / 60}[self]


class DateOrder(StrEnum):
    DMY = "dmy"
    MDY = "mdy"
    YMD = "ymd"


START_NAMES = ("start_time", "start", "time_start", "interval_start", "begin", "from")
GROSS_COUNT_NAMES = ("gross_count", "gross_counts", "gamma_count", "gamma_counts")
COLUMN_NAMES = {
    "timestamp": (
        *("time_s", "timestamp", "time", "date_time", "unix_time", "unix_timestamp", "unix"),
        *("epoch", "epoch_time", "ts", "utc", "utc_time", "local_time", *START_NAMES),
        *("measured_at", "recorded_at", "elapsed", "elapsed_time"),
        *("zeitstempel", "zeit", "uhrzeit", "tijd", "created_at", "date", "datum"),
    ),
    "date": ("date", "datum"),
    "end_time": ("end_time", "end", "time_end", "interval_end", "stop_time", "stop", "to"),
    "time_zone": ("time_zone", "tz", "utc_offset"),
    "detector_id": (
        *("detector_id", "detector", "sensor_id", "sensor", "device_id", "device", "id", "name"),
    ),
    "count": (
        *("count", "counts", *GROSS_COUNT_NAMES),
        *("pulses", "cps", "cpm", "kcps", "count_rate", "rate", "gross", "gamma", "value"),
    ),
    "unit": ("unit", "units", "count_unit", "uom", "unit_of_measure", "unit_of_measurement"),
    "live_time": ("live_time", "live"),
    "duration": (
        *("duration", "real_time", "integration_time", "integration", "acquisition_time"),
        *("acq_time", "count_time", "counting_time", "measuring_time", "measurement_time"),
        *("measurement_duration", "exposure_time", "dwell_time", "dwell", "gate_time"),
        *("sample_time", "interval", "period", "window", "exposure"),
    ),
    "dead_time_percent": ("dead_time_percent", "dead_time_pct", "dead_percent"),
}
"""A name may be followed by a unit or a time zone, as in `live_time_ms` and `Time (CET)`."""


@dataclass(frozen=True)
class CountFormat:
    """`columns` maps keys of COLUMN_NAMES to header cells. What is not given is inferred.

    `time_zone` is that of the timestamps for which the files state none. With `head_s`, the
    caller needs only so many first seconds, and later rows may be left unread. With `is_partial`,
    a wide table may lack the columns of some detectors.
    """

    columns: Mapping[str, str] = field(default_factory=dict)
    interval_s: int | None = None
    unit: CountUnit | None = None
    time_zone: str | None = None
    date_order: DateOrder | None = None
    head_s: int | None = None
    is_partial: bool = False
