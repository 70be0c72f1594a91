"""Registered sources, and the test of whether an incident stays within one's limits."""

import math
from collections.abc import Callable, Iterable, Sequence

from gammamesh.desk.incidents.records import KnownSourceLimits, Record
from gammamesh.desk.incidents.sightings import Sighting
from gammamesh.desk.schema import KnownSource


def build_known_sources(
    registrations: Iterable[Record], revocations: Iterable[Record]
) -> list[KnownSource]:
    revoked_at: dict[str, float] = {}
    for record in revocations:
        revoked_at[record.subject] = min(
            record.created_at, revoked_at.get(record.subject, math.inf)
        )
    return [
        KnownSource(
            id=record.id,
            limits=record.limits,
            operator=record.operator,
            created_at=record.created_at,
            valid_until=min(record.limits.expires_at, revoked_at.get(record.id, math.inf)),
        )
        for record in registrations
        if record.limits is not None
    ]


def match_known_source(
    known_sources: Iterable[KnownSource],
    sightings: Sequence[Sighting],
    list_concurrent_incidents: Callable[[], Iterable[Sequence[Sighting]]],
    unix_time: float,
) -> tuple[str | None, str | None]:
    """Return (name of the known source that explains `sightings`, None), or (None, violation).

    Both are None if no known source applies. The tests use the incident's whole history, so once
    it has exceeded a limit, it never becomes quiet again under that registration.
    """
    opened_at = min(sighting.opened_at for sighting in sightings)
    ended_at = max(math.inf if item.is_active else item.updated_at for item in sightings)
    peak_cps = max(math.inf if item.was_saturated else item.peak_strength_cps for item in sightings)
    violation = None
    for known in known_sources:
        limits = known.limits
        is_in_period = opened_at < known.valid_until and known.created_at < ended_at
        if not is_in_period or not any(_test_track(sightings, limits)):
            continue
        source_count = sum(any(_test_track(other, limits)) for other in list_concurrent_incidents())
        if known.valid_until <= min(unix_time, ended_at):
            violation = f"The registration of {limits.name} has ended"
        elif not all(_test_track(sightings, limits)):
            violation = f"Seen outside the area registered for {limits.name}"
        elif peak_cps > limits.max_strength_cps:
            violation = f"Above the {limits.max_strength_cps:g} cps registered for {limits.name}"
        elif source_count > limits.source_count:
            violation = f"{source_count} sources where {limits.name} has {limits.source_count}"
        else:
            return limits.name, None
    return None, violation


def _test_track(sightings: Sequence[Sighting], limits: KnownSourceLimits) -> Iterable[bool]:
    """Yield whether each recorded position is inside the registered circle."""
    for sighting in sightings:
        positions = [(point.x_m, point.y_m) for point in sighting.track]
        for position in (*positions, (sighting.source.x_m, sighting.source.y_m)):
            yield math.dist(position, (limits.x_m, limits.y_m)) <= limits.radius_m
