"""What one region's decisions say about one incident.

A sighting depends only on its own region's log, so desks that receive the regions' decisions in
different orders still reach the same sightings.
"""

import math
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from msgspec import Struct, structs

from gammamesh.model.decision import Decision, Source

MAX_TRACK_POINT_COUNT = 128
MIN_TRACK_STEP_M = 3.0


class Receipt(Struct, frozen=True, array_like=True):
    """A decision with its time of arrival, as site time and as Unix time."""

    decision: Decision
    received_s: float
    received_at: float


class TrackPoint(NamedTuple):
    time_s: int
    x_m: float
    y_m: float
    radius_m: float


class Sighting(Struct, frozen=True, kw_only=True):
    """`source` is from decision `last_sequence`. `ended_s` is when a decision omitted it."""

    region: int
    source: Source
    ended_s: int | None
    first_sequence: int
    last_sequence: int
    first_s: int
    opened_at: float
    updated_at: float
    peak_strength_cps: float
    was_saturated: bool
    track: tuple[TrackPoint, ...]

    @property
    def is_active(self) -> bool:
        return self.ended_s is None


def update_sightings(sightings: Mapping[str, Sighting], receipt: Receipt) -> Iterator[Sighting]:
    """Yield the sightings that `receipt` changes. `sightings` are its region's, by incident."""
    listed_incidents = {source.incident for source in receipt.decision.sources}
    for incident, sighting in sightings.items():
        if sighting.is_active and incident not in listed_incidents:
            yield structs.replace(
                sighting, ended_s=receipt.decision.time_s, updated_at=receipt.received_at
            )
    for source in receipt.decision.sources:
        yield _extend_sighting(sightings.get(source.incident), source, receipt)


def _extend_sighting(previous: Sighting | None, source: Source, receipt: Receipt) -> Sighting:
    decision = receipt.decision
    point = TrackPoint(source.last_s, source.x_m, source.y_m, source.radius_m)
    sighting = Sighting(
        region=decision.region,
        source=source,
        ended_s=None,
        first_sequence=decision.sequence,
        last_sequence=decision.sequence,
        first_s=source.first_s,
        opened_at=receipt.received_at,
        updated_at=receipt.received_at,
        peak_strength_cps=source.strength_cps,
        was_saturated=source.saturated,
        track=(point,),
    )
    if previous is None:
        return sighting
    return structs.replace(
        sighting,
        source=structs.replace(
            source, merged_into=source.merged_into or previous.source.merged_into
        ),
        first_sequence=previous.first_sequence,
        first_s=min(previous.first_s, source.first_s),
        opened_at=previous.opened_at,
        peak_strength_cps=max(previous.peak_strength_cps, source.strength_cps),
        was_saturated=previous.was_saturated or source.saturated,
        track=_extend_track(previous.track, point),
    )


def _extend_track(track: tuple[TrackPoint, ...], point: TrackPoint) -> tuple[TrackPoint, ...]:
    """Append `point` if it moved. A full track loses the point with the smallest detour."""
    if _get_distance_m(track[-1], point) < MIN_TRACK_STEP_M:
        return track
    points = [*track, point]
    if len(points) > MAX_TRACK_POINT_COUNT:
        detours_m = [
            _get_distance_m(before, middle)
            + _get_distance_m(middle, after)
            - _get_distance_m(before, after)
            for before, middle, after in zip(points, points[1:], points[2:], strict=False)
        ]
        del points[1 + detours_m.index(min(detours_m))]
    return tuple(points)


def _get_distance_m(first: TrackPoint, second: TrackPoint) -> float:
    return math.hypot(first.x_m - second.x_m, first.y_m - second.y_m)
