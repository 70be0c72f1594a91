"""A known source's weekly hours, on the wall clock of a time zone that all desks read alike."""

import bisect
import functools
import math
import zoneinfo
from datetime import datetime, time, timedelta
from importlib import resources
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

TIME_OF_DAY_PATTERN = r"^([01][0-9]|2[0-3]):[0-5][0-9](?!\n)$"
TimeOfDay = Annotated[str, Meta(pattern=TIME_OF_DAY_PATTERN)]
DAYS_PER_WEEK = 7
PORTABLE_ZONES = frozenset((resources.files("tzdata") / "zones").read_text().split()) - {"Factory"}
"""The IANA names. A machine's own database adds names such as `localtime` and `right/UTC`."""


class Schedule(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Weekly hours. Weekday 0 is Monday. If `end` is not after `start`, it is on the next day.

    The API admits only PORTABLE_ZONES. Stored records may name others, and decode everywhere.
    """

    weekdays: Annotated[
        tuple[Annotated[int, Meta(ge=0, le=6)], ...], Meta(min_length=1, max_length=DAYS_PER_WEEK)
    ]
    start: TimeOfDay
    end: TimeOfDay
    time_zone: Annotated[str, Meta(max_length=64)]

    def find_end_time(self, unix_time: float) -> float:
        """Return the first Unix time from `unix_time` on whose wall time is outside the hours.

        A zone that this machine lacks has no hours.
        """
        if (zone := load_zone(self.time_zone)) is None:
            return unix_time
        if self.start == self.end and len(set(self.weekdays)) == DAYS_PER_WEEK:
            return math.inf
        time_s = math.floor(unix_time)
        while remaining_s := self._count_remaining_seconds(datetime.fromtimestamp(time_s, zone)):
            time_s = _find_offset_change(zone, time_s, time_s + remaining_s)
        return max(unix_time, time_s)

    def _count_remaining_seconds(self, moment: datetime) -> int:
        """Return the wall-clock seconds from `moment` to the end of its period, or 0 outside."""
        start, end = time.fromisoformat(self.start), time.fromisoformat(self.end)
        wall_time = moment.replace(tzinfo=None)
        day = wall_time.date() - timedelta(wall_time.time() < start)
        closes_at = datetime.combine(day + timedelta(end <= start), end)
        if day.weekday() not in self.weekdays:
            return 0
        return max(0, int((closes_at - wall_time).total_seconds()))


def _find_offset_change(zone: zoneinfo.ZoneInfo, first_s: int, last_s: int) -> int:
    """Return the first Unix second with another UTC offset than `first_s`, or else `last_s`."""
    offset = datetime.fromtimestamp(first_s, zone).utcoffset()
    return first_s + bisect.bisect_left(
        range(first_s, last_s),
        True,
        key=lambda time_s: datetime.fromtimestamp(time_s, zone).utcoffset() != offset,
    )


@functools.cache
def load_zone(name: str) -> zoneinfo.ZoneInfo | None:
    """Prefer the tzdata package to the machine's database, whose age differs between desks."""
    if name in PORTABLE_ZONES:
        with (resources.files("tzdata.zoneinfo") / name).open("rb") as file:
            return zoneinfo.ZoneInfo.from_file(file, name)
    try:
        return zoneinfo.ZoneInfo(name)
    except (zoneinfo.ZoneInfoNotFoundError, ValueError, OSError):
        return None


def find_portable_zone(name: str) -> str | None:
    """Return the IANA name of the file that `name` is, or links to, on this machine."""
    paths = [(Path(directory) / name).resolve() for directory in zoneinfo.TZPATH]
    suffixes = (
        "/".join(path.parts[index:])
        for path in paths
        if path.is_file()
        for index in range(len(path.parts))
    )
    return next((suffix for suffix in suffixes if suffix in PORTABLE_ZONES), None)
