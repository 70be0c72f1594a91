"""Accepted changes of the count rates, and their effect on the background model."""

from enum import StrEnum

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gammamesh.engine.arrays import Floats, Indexes, Point, Span
from gammamesh.engine.background.smoother import (
    CORRECTED_INPUTS,
    INPUT_COUNT,
    JUMP_VARIANCE,
    KEPT,
    SHIFT,
    TRANSIENT_VARIANCE,
)

MASK_RATIO = 4.0
"""[tuned] The variance of a rate that may hold any part of an excess, over that excess squared."""


class ChangeKind(StrEnum):
    SOURCE = "source"
    OBSTRUCTION = "obstruction"
    DISTURBANCE = "disturbance"
    """Steps of many detectors that fit no source, such as the scatter of a distant hotspot."""


class Change(Struct, eq=False, kw_only=True, omit_defaults=True):
    """An excess [slots] in cps, with its prior `variance`, that began within `start`.

    It stands until it has an `end`. One whose `end` equals its `start` is a transient: the
    readings of that span may hold any part of the excess. A `correction` [4, slots] holds the
    smoother's CORRECTED_INPUTS at its start. A transient with a `passage` [2, slots] is a moving
    source, whose part is known: `passages` subtracts it, and its `excess` is only a bound.
    """

    kind: ChangeKind
    point: Point
    excess: Floats
    variance: Floats
    start: Span
    end: Span | None = None
    correction: Floats | None = None
    passage: Floats | None = None

    def is_standing(self, time_s: int) -> bool:
        return self.start[0] < time_s and (self.end is None or self.end[0] >= time_s)


def build_transient(point: Point, excess: Floats, span: Span) -> Change:
    """Return the change of a source that may add any part of `excess` within `span`."""
    return Change(
        kind=ChangeKind.SOURCE,
        point=point,
        excess=excess,
        variance=0 * excess,
        start=span,
        end=span,
    )


def build_correction(point: Point, rows: Floats, span: Span) -> Change:
    """Return a change that only adds `rows` to the smoother's CORRECTED_INPUTS within `span`."""
    return replace(build_transient(point, 0 * rows[0], span), correction=rows)


def find_bins(edges_s: Indexes, span: Span) -> slice:
    """Return the bins that overlap `span`."""
    first = int(edges_s.searchsorted(span[0], "right")) - 1
    return slice(max(first, 0), min(int(edges_s.searchsorted(span[1])), len(edges_s) - 1))


def split_excess(change: Change, standing: list[Change], total: Floats) -> tuple[Floats, Floats]:
    """Return the share of `change` in a measured `total` excess, and the mean of its part.

    The `standing` changes are independent normals, conditioned on their sum.
    """
    share = (change.variance + 1e-12) / sum(other.variance + 1e-12 for other in standing)
    return share, change.excess + share * (total - sum(other.excess for other in standing))


def build_inputs(changes: list[Change], edges_s: Indexes, slot_count: int) -> Floats:
    """Return the smoother's inputs [bins, INPUT_COUNT, slots]. Earlier jumps are in its prior."""
    inputs = np.zeros((len(edges_s) - 1, INPUT_COUNT, slot_count))
    inputs[:, KEPT] = 1
    events = [(change.start, False, change) for change in changes]
    events += [(c.end, True, c) for c in changes if c.end is not None and c.end != c.start]
    standing: list[Change] = []
    for span, is_end, change in sorted(events, key=lambda event: (event[0][0], not event[1])):
        is_open = edges_s[0] < span[1] and span[0] < edges_s[-1]
        if is_open:
            bins = find_bins(edges_s, span)
            inputs[bins, TRANSIENT_VARIANCE] += MASK_RATIO * (change.excess**2 + change.variance)
        is_jump = is_open and edges_s[0] <= span[0]
        if is_jump and change.correction is not None:
            inputs[bins.start, CORRECTED_INPUTS] += change.correction
        if change.end == change.start:
            continue
        if is_end and change in standing:
            if is_jump:
                share, part = split_excess(change, standing, np.zeros(slot_count))
                row = inputs[bins.start]
                row[KEPT] *= 1 - share
                row[SHIFT] = (1 - share) * row[SHIFT] - part
                row[JUMP_VARIANCE] *= (1 - share) ** 2
                row[JUMP_VARIANCE] += change.variance * (1 - share)
            standing.remove(change)
        elif not is_end:
            if is_jump:
                inputs[bins.start, SHIFT] += change.excess
                inputs[bins.start, JUMP_VARIANCE] += change.variance
            standing.append(change)
    return inputs
