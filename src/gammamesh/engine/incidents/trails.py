"""Where and when each incident's source was seen, so that late readings of it repeat no alarm."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Point, Span
from gammamesh.engine.background.readings import PAGE_S

TRAIL_S = 7200 + 1800
"""[spec] A detector keeps 7,200 readings, and their backfill takes up to half an hour more."""

MAX_SEGMENT_COUNT, OPEN_SEGMENT_COUNT = 64, 3
"""[spec] A trail keeps its newest segments, of which the last few can still be extended."""

SEGMENT_SPACINGS = 0.5
"""[spec] Estimates that are closer together share a segment."""

MARGIN_S = 4
"""[tuned] A segment also holds for this long before and after its readings."""

MAX_ERROR_SPACINGS = 2.0
"""[tuned] Caps the sum of two radii, by which estimates of one source differ beyond a spacing."""


class Segment(NamedTuple):
    """A source was within about `radius_m` of `point`, from `first_s` through `last_s`."""

    first_s: int
    last_s: int
    point: Point
    radius_m: float


def extend_trail(trail: list[Segment], segment: Segment, spacing_m: float) -> None:
    for index in range(len(trail))[-OPEN_SEGMENT_COUNT:]:
        known = trail[index]
        is_adjacent = known.first_s - PAGE_S <= segment.last_s
        is_adjacent &= segment.first_s <= known.last_s + PAGE_S
        if is_adjacent and math.dist(known.point, segment.point) < SEGMENT_SPACINGS * spacing_m:
            first_s, last_s = min(known.first_s, segment.first_s), max(known.last_s, segment.last_s)
            trail[index] = known._replace(first_s=first_s, last_s=last_s)
            return
    trail.append(segment)
    del trail[:-MAX_SEGMENT_COUNT]


def list_missing_parts(trail: Sequence[Segment], segment: Segment) -> list[Segment]:
    """Return the parts of `segment` in whose seconds `trail` has no position."""
    times_s = np.arange(segment.first_s, segment.last_s + 1)
    is_missing = np.ones(len(times_s), bool)
    for known in trail:
        is_missing &= (times_s < known.first_s) | (times_s > known.last_s)
    edges_s = segment.first_s + np.flatnonzero(np.diff(is_missing, prepend=False, append=False))
    spans = edges_s.reshape(-1, 2).tolist()
    return [segment._replace(first_s=first_s, last_s=end_s - 1) for first_s, end_s in spans]


def clip_trail(trail: Sequence[Segment], span: Span) -> list[Segment]:
    """Return the parts of `trail` within `span`."""
    return [
        item._replace(first_s=max(item.first_s, span[0]), last_s=min(item.last_s, span[1] - 1))
        for item in trail
        if item.first_s < span[1] and span[0] <= item.last_s
    ]


def get_span(trail: Sequence[Segment]) -> Span:
    first_s, last_s = min(item.first_s for item in trail), max(item.last_s for item in trail)
    return first_s - MARGIN_S, last_s + MARGIN_S + 1


def measure_mismatches(
    trail: Sequence[Segment], other: Sequence[Segment], span: Span, spacing_m: float
) -> Floats:
    """Return the distance of both trails in each second of `span`, over the most of one source.

    It is infinite in a second that either of them lacks.
    """
    mismatches = np.full(span[1] - span[0], np.inf)
    for own in trail:
        for item in other:
            first_s = max(max(own.first_s, item.first_s) - MARGIN_S, span[0])
            if first_s < (end_s := min(own.last_s, item.last_s) + MARGIN_S + 1):
                error_m = min(own.radius_m + item.radius_m, MAX_ERROR_SPACINGS * spacing_m)
                rows = mismatches[first_s - span[0] : end_s - span[0]]
                np.minimum(rows, math.dist(own.point, item.point) / (spacing_m + error_m), out=rows)
    return mismatches
