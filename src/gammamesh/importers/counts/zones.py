"""Time zones as people name them, and the Unix times of their wall clocks."""

import functools
import re
import zoneinfo
from collections import defaultdict
from datetime import UTC, datetime, timedelta, timezone, tzinfo

import numpy as np
from numpy.typing import NDArray

Times = NDArray[np.float64]
Zones = tuple[tzinfo, ...]
"""The zones that one name can mean."""

UTC_NAMES = ("UTC", "GMT", "Z", "UT")
OFFSET_PATTERN = re.compile(
    r"(?![+-]\d{3}$)(?:UTC|GMT)? ?([+-])(0?\d|1[0-4])(?::?([0-5]\d))?(?::00)?"
)
"""Three bare digits, as in -300, may be minutes."""
ABBREVIATION_PATTERN = re.compile(r"([A-Z]{2,4}T)(/[A-Z]{2,4}T)?")
INFORMAL_NAME_PATTERN = re.compile(
    r"\b(?:[ECMP]T|eastern|central|mountain|pacific|atlantic|alaska|hawaii|europe(?:an)?"
    r"|(?:standard|daylight|summer|winter) time)\b",
    re.IGNORECASE,
)
TRANSLATED_ABBREVIATIONS = {"MEZ": "CET", "MESZ": "CEST"}
SEASON_DATES = (datetime(2025, 1, 15), datetime(2025, 7, 15))
"""One is in daylight saving time in each hemisphere."""
TRANSITION_STEP_S = 900
"""Clocks change at multiples of this wall-clock time."""
EPOCH = datetime(1970, 1, 1)


@functools.lru_cache(1024)
def find_zones(name: str, preferred: Zones = (), *, is_exact: bool = False) -> Zones:
    """Return what an IANA name, a UTC offset or an abbreviation can mean; nothing if unknown.

    A column headed "CET" may keep that offset all year, or follow summer time. With `is_exact`,
    an abbreviation stands for its own offsets only. One of `preferred` that fits it is taken.
    """
    upper = name.strip().upper().replace("\N{MINUS SIGN}", "-")
    upper = TRANSLATED_ABBREVIATIONS.get(upper, upper)
    if upper in UTC_NAMES:
        return (UTC,)
    if match := OFFSET_PATTERN.fullmatch(upper):
        offset = timedelta(hours=int(match[2]), minutes=int(match[3] or 0))
        return (timezone(offset if match[1] == "+" else -offset),)
    if match := ABBREVIATION_PATTERN.fullmatch(upper):
        return _expand_abbreviation(match[1], preferred, is_exact, has_pair=bool(match[2]))
    key = _index_zone_keys().get(upper.replace(" ", "_")) if "/" in upper else None
    return (zoneinfo.ZoneInfo(key),) if key else ()


@functools.lru_cache(1024)
def is_informal_zone_name(text: str) -> bool:
    """Return whether `text` is a zone such as "Eastern" or "New York", unlike "hh:mm:ss"."""
    suffix = "/" + text.upper().removesuffix(" TIME").replace(" ", "_")
    return bool(INFORMAL_NAME_PATTERN.search(text)) or any(
        key.endswith(suffix) for key in _index_zone_keys()
    )


def convert_wall_times(wall_s: Times, zone: tzinfo) -> tuple[Times, Times]:
    """Return the Unix times of `wall_s` with the offsets before and after a change of the clock.

    The second is later in the hour that repeats, earlier in the hour that is skipped, else equal.
    """
    if (offset := zone.utcoffset(None)) is not None:
        times_s = wall_s - offset.total_seconds()
        return times_s, times_s
    steps, codes = np.unique(np.nan_to_num(wall_s) // TRANSITION_STEP_S, return_inverse=True)
    walls = [EPOCH + timedelta(seconds=step * TRANSITION_STEP_S) for step in steps.tolist()]
    before_s, after_s = (
        np.array([_get_offset(zone, wall.replace(fold=fold)).total_seconds() for wall in walls])
        for fold in (0, 1)
    )
    return wall_s - before_s[codes], wall_s - after_s[codes]


@functools.lru_cache(1024)
def is_repeated_in_any_zone(wall_s: int) -> bool:
    """Return whether the clocks of some zone show `wall_s` twice, as daylight saving time ends."""
    wall = EPOCH + timedelta(seconds=wall_s)
    zones = map(zoneinfo.ZoneInfo, _index_zone_keys().values())
    return any(_get_offset(zone, wall) > _get_offset(zone, wall.replace(fold=1)) for zone in zones)


def _get_offset(zone: tzinfo, wall: datetime) -> timedelta:
    return zone.utcoffset(wall) or timedelta()


def _expand_abbreviation(name: str, preferred: Zones, is_exact: bool, has_pair: bool) -> Zones:
    users = _index_abbreviations().get(name, [])
    if fitting := [
        (zone, offset)
        for zone in preferred
        for user, offset in users
        if str(zone) == str(user) or zone.utcoffset(None) == offset
    ]:
        users = fitting[:1]
        if not is_exact:
            return (fitting[0][0],)
    fixed: list[tzinfo] = [timezone(offset, name) for offset in dict.fromkeys(o for _, o in users)]
    zones = {tuple(_get_offset(zone, date) for date in SEASON_DATES): zone for zone, _ in users}
    seasonal = [zone for (first, second), zone in zones.items() if first != second]
    return tuple(seasonal if has_pair else fixed if is_exact else fixed + seasonal)


@functools.cache
def _index_zone_keys() -> dict[str, str]:
    return {key.upper(): key for key in sorted(zoneinfo.available_timezones()) if "/" in key}


@functools.cache
def _index_abbreviations() -> dict[str, list[tuple[tzinfo, timedelta]]]:
    """Return the zones that use each abbreviation, and its offset in each."""
    users = defaultdict(list)
    for key in _index_zone_keys().values():
        zone: tzinfo = zoneinfo.ZoneInfo(key)
        for date in SEASON_DATES:
            users[str(zone.tzname(date))].append((zone, _get_offset(zone, date)))
    return dict(users)
