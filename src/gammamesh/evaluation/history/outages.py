"""When the injected faults left a region without a majority, a desk or its detectors."""

from collections.abc import Callable, Sequence
from itertools import pairwise
from typing import NamedTuple

from gammamesh.evaluation.history.events import Fault, Manifest
from gammamesh.model.address import get_desk_address, get_replica_address

Interval = tuple[float, float]


class Outages(NamedTuple):
    """Maximal intervals in ascending order.

    In `unconfirmable[desk]`, no majority can have answered that desk. In `unreachable`, that
    holds for all desks. In `silent`, half of the detectors or more are stopped or cut off.
    """

    unconfirmable: list[list[Interval]]
    unreachable: list[Interval]
    silent: list[Interval]


def find_interval(intervals: Sequence[Interval], start_s: float, end_s: float) -> Interval | None:
    """Return the interval that contains all of [start_s, end_s], if any."""
    return next((item for item in intervals if item[0] <= start_s and end_s <= item[1]), None)


def has_overlap(intervals: Sequence[Interval], start_s: float, end_s: float) -> bool:
    return any(first_s < end_s and start_s < last_s for first_s, last_s in intervals)


def find_outages(manifest: Manifest, faults: Sequence[Fault], region: int) -> Outages:
    ranks = range(len(manifest.node_names[region]))
    replicas = [get_replica_address(region, rank) for rank in ranks]
    desks = [get_desk_address(index) for index in range(manifest.desk_count)]
    detectors = [index for index, owner in enumerate(manifest.detector_regions) if owner == region]
    stations = {*replicas, *desks, *detectors}
    faults = [fault for fault in faults if not stations.isdisjoint(_list_named_addresses(fault))]

    def is_unconfirmable(desk: int, active: list[Fault]) -> bool:
        # A desk may ask any replica, which may ask the leader, which needs a majority.
        for leader in replicas:
            linked = [peer for peer in replicas if _is_linked(leader, peer, active)]
            if 2 * len(linked) > len(replicas) and any(_is_linked(desk, p, active) for p in linked):
                return False
        return True

    def is_silent(active: list[Fault]) -> bool:
        silent_count = sum(
            not any(_is_linked(detector, replica, active) for replica in replicas)
            for detector in detectors
        )
        return 2 * silent_count >= len(detectors)

    def find_unconfirmable(*addresses: int) -> list[Interval]:
        return _find_intervals(
            faults, lambda active: all(is_unconfirmable(desk, active) for desk in addresses)
        )

    return Outages(
        [find_unconfirmable(desk) for desk in desks],
        find_unconfirmable(*desks),
        _find_intervals(faults, is_silent),
    )


def _list_named_addresses(fault: Fault) -> list[int]:
    sides = (side or () for cut in fault.cuts for side in (cut.sources, cut.destinations))
    return [*fault.stopped, *(address for side in sides for address in side)]


def _is_linked(first: int, second: int, active: list[Fault]) -> bool:
    """Return whether a request and its answer can pass between two stations."""
    return not any(
        first in fault.stopped
        or second in fault.stopped
        or any(cut.matches(first, second) or cut.matches(second, first) for cut in fault.cuts)
        for fault in active
    )


def _find_intervals(
    faults: Sequence[Fault], is_outage: Callable[[list[Fault]], bool]
) -> list[Interval]:
    intervals: list[Interval] = []
    times_s = sorted({time_s for fault in faults for time_s in (fault.start_s, fault.end_s)})
    for start_s, end_s in pairwise(times_s):
        if is_outage([fault for fault in faults if fault.start_s <= start_s < fault.end_s]):
            is_adjacent = intervals and intervals[-1][1] == start_s
            intervals.append((intervals.pop()[0] if is_adjacent else start_s, end_s))
    return intervals
