"""Which of a log's timestamps have a time zone, and whether the others can be UTC."""

from datetime import UTC, datetime
from itertools import islice

import numpy as np

from gammamesh.importers.counts.cells import Times
from gammamesh.model.errors import InputError

ZONE_EXAMPLES = "such as Europe/Amsterdam, UTC or +01:00"
ZONE_ADVICE = f"pass --time-zone for those without, {ZONE_EXAMPLES}"
NO_ZONE_NOTE = (
    "The timestamps have no time zone, so time_s counts them as if they were UTC; "
    "--time-zone gives true Unix times"
)
MAX_LISTED_NAME_COUNT = 5
OFFSET_STEP_S, MAX_OFFSET_S = 1800, 14 * 3600
"""Nearly all UTC offsets are multiples of the first, up to the second."""
TOLERANCE_S = 120
"""By which two loggers' first or last rows of one period differ: a minute's row, and jitter."""


class ZoneUsage:
    """Among timestamps with a zone, those without are UTC, unless they look like local times."""

    def __init__(self) -> None:
        self._spans_s: dict[bool, tuple[float, float]] = {}
        """The first and last time, by whether they have a zone."""
        self.unknown_names: dict[str, str] = {}
        """The stated zones that are not recognized, by their normalized name."""

    @property
    def is_mixed(self) -> bool:
        return len(self._spans_s) > 1

    @property
    def is_zoneless(self) -> bool:
        return self._spans_s.keys() == {False}

    def add_times(self, has_zone: bool, times_s: Times) -> None:
        """`times_s` is NaN where a cell has no such time."""
        if not np.isnan(times_s).all():
            first_s, last_s = self._spans_s.get(has_zone, (np.inf, -np.inf))
            self._spans_s[has_zone] = (
                min(first_s, np.nanmin(times_s)),
                max(last_s, np.nanmax(times_s)),
            )

    def is_aligned(self, times_s: Times) -> bool:
        """Return whether `times_s` start with, end with or adjoin the times that have a zone."""
        ends_s = self._spans_s.get(True, (np.inf,))
        offsets_s = np.subtract.outer([times_s.min(), times_s.max()], ends_s)
        return bool(np.abs(offsets_s).min() <= TOLERANCE_S)

    def check_displacement(self) -> None:
        """Raise InputError if a UTC offset would make the two spans coincide or adjoin."""
        if not self.is_mixed:
            return
        (first_s, last_s), (zoned_first_s, zoned_last_s) = self._spans_s[False], self._spans_s[True]
        gap_s = max(first_s - zoned_last_s, zoned_first_s - last_s)
        if abs(gap_s) <= TOLERANCE_S:
            return
        is_equally_long = abs(last_s - first_s - zoned_last_s + zoned_first_s) <= TOLERANCE_S
        for shift_s in (abs(first_s - zoned_first_s) * is_equally_long, gap_s):
            offset_s = OFFSET_STEP_S * round(shift_s / OFFSET_STEP_S)
            if 0 < offset_s <= MAX_OFFSET_S and abs(shift_s - offset_s) <= TOLERANCE_S:
                raise InputError(
                    f"the timestamps without a time zone, {self._describe_zoneless()}, are "
                    f"{offset_s / 3600:g} h off those with one if they are UTC; {ZONE_ADVICE}"
                )

    def list_notes(self) -> list[str]:
        notes = [NO_ZONE_NOTE] * self.is_zoneless
        if self.is_mixed:
            span = self._describe_zoneless()
            notes = [f"Timestamps without a time zone, taken as UTC: {span}; else {ZONE_ADVICE}"]
        if self.unknown_names:
            notes.append(f"Time zones that are not recognized, so ignored: {self.quote_names()}")
        return notes

    def quote_names(self) -> str:
        names = islice(self.unknown_names.values(), MAX_LISTED_NAME_COUNT)
        return ", ".join(repr(name[:60]) for name in names)

    def _describe_zoneless(self) -> str:
        times = (datetime.fromtimestamp(time_s, UTC) for time_s in self._spans_s[False])
        return " to ".join(f"{time:%Y-%m-%d %H:%M:%S}" for time in times)
