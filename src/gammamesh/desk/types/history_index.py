"""Histories grouped into incidents across regions and merges."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from gammamesh.desk.types.estimates import Estimate
from gammamesh.desk.types.histories import RegionIncidentHistory
from gammamesh.model.site import Bounds

BUCKET_S = 3600
RECENT_S = 10
MIN_ESTABLISHED_S = 5
MIN_EVIDENCE_RATE_RATIO = 0.25


class HistoryIndex:
    """Merges are connected components, so a mutual merge has one survivor."""

    def __init__(self, histories: Iterable[RegionIncidentHistory] = ()) -> None:
        self._histories: defaultdict[str, dict[int, RegionIncidentHistory]] = defaultdict(dict)
        self._merge_links: defaultdict[str, set[str]] = defaultdict(set)
        self._absorbed_ids: set[str] = set()
        self._active_ids: set[str] = set()
        self._accepted_ids: set[str] = set()
        self._ended_ids_by_bucket: defaultdict[int, set[str]] = defaultdict(set)
        self._bounds_m: dict[str, Bounds] = {}
        for history in histories:
            self.add_history(history)

    def __contains__(self, incident_id: str) -> bool:
        """A merge may name a survivor whose own region this desk has not heard."""
        return incident_id in self._histories or incident_id in self._merge_links

    def has_history(self, incident_id: str, region: int | None = None) -> bool:
        regions = self._histories.get(incident_id, {})
        return bool(regions) if region is None else region in regions

    def add_history(self, history: RegionIncidentHistory) -> None:
        incident_id, survivor_id = history.source.incident, history.source.merged_into
        self._histories[incident_id][history.region] = history
        if survivor_id is not None and survivor_id != incident_id:
            self._absorbed_ids.add(incident_id)
            self._merge_links[incident_id].add(survivor_id)
            self._merge_links[survivor_id].add(incident_id)
        for member in self.list_members(incident_id):
            self._bounds_m.pop(member, None)
        if history.acceptance_key is not None:
            self._accepted_ids.add(incident_id)
        self._active_ids.discard(incident_id)
        for item in self._histories[incident_id].values():
            if item.is_active:
                self._active_ids.add(incident_id)
            else:
                for bucket in range(item.first_s // BUCKET_S, int(item.end_s) // BUCKET_S + 1):
                    self._ended_ids_by_bucket[bucket].add(incident_id)

    def list_members(self, incident_id: str) -> list[str]:
        """Return every id that is merged with `incident_id`, the survivor first."""
        if incident_id not in self._merge_links:
            return [incident_id]
        members, frontier = {incident_id}, [incident_id]
        while frontier:
            linked = self._merge_links.get(frontier.pop(), set()) - members
            members |= linked
            frontier += linked
        return sorted(members, key=lambda member: (member in self._absorbed_ids, member))

    def list_histories(self, incident_id: str) -> list[RegionIncidentHistory]:
        return [
            history
            for member in self.list_members(incident_id)
            for _, history in sorted(self._histories.get(member, {}).items())
        ]

    def may_be_inside(self, incident_id: str, bounds_m: Bounds) -> bool:
        """Return False only if no estimate of `incident_id` or a merged id is in `bounds_m`."""
        if (own_m := self._bounds_m.get(incident_id)) is None:
            own_m = self._bounds_m[incident_id] = compute_bounds_m(self.list_histories(incident_id))
        west, south, east, north = bounds_m
        return own_m[0] <= east and own_m[1] <= north and own_m[2] >= west and own_m[3] >= south

    def list_all_histories(self) -> list[RegionIncidentHistory]:
        return [item for by_region in self._histories.values() for item in by_region.values()]

    def list_accepted_ids(self) -> set[str]:
        """Return a superset of the survivors that an acceptance has ended."""
        return {self.list_members(incident_id)[0] for incident_id in self._accepted_ids}

    def list_nearby_in_time(self, first_s: float, last_s: float) -> set[str]:
        """Return a superset of the survivors that have a history in the interval."""
        buckets = self._ended_ids_by_bucket
        last_bucket = max(buckets, default=0) if last_s == math.inf else int(last_s) // BUCKET_S
        incident_ids = set(self._active_ids)
        for bucket in range(int(first_s) // BUCKET_S, last_bucket + 1):
            incident_ids |= buckets.get(bucket, set())
        return {self.list_members(incident_id)[0] for incident_id in incident_ids}


def compute_bounds_m(histories: Iterable[RegionIncidentHistory]) -> Bounds:
    """Return the rectangle around all estimates. Without any, it intersects no other."""
    estimates = [estimate for item in histories for estimate in (*item.estimates, *item.omitted)]
    if not estimates:
        return math.inf, math.inf, -math.inf, -math.inf
    x_m, y_m = [item.x_m for item in estimates], [item.y_m for item in estimates]
    return min(x_m), min(y_m), max(x_m), max(y_m)


def select_best_history(histories: Sequence[RegionIncidentHistory]) -> RegionIncidentHistory:
    """Return the history whose estimate a patrol should follow.

    Of the regions that reported the source last, it is the newest estimate, unless another region
    gathers evidence (nats a second) much faster: a neighbor sees a source only from one side.
    An estimate that an established one has outdated does not compete, since its region may be down.
    """
    last_end_s = max(item.end_s for item in histories)
    candidates = [item for item in histories if item.end_s >= last_end_s - RECENT_S]
    established_s = max(
        (
            source.last_s
            for source in (item.source for item in candidates)
            if source.merged_into is None and source.last_s - source.onset_s >= MIN_ESTABLISHED_S
        ),
        default=-math.inf,
    )
    candidates = [item for item in candidates if item.source.last_s >= established_s - RECENT_S]
    min_rate = MIN_EVIDENCE_RATE_RATIO * max(map(_compute_evidence_rate, candidates))
    return max(
        (item for item in candidates if _compute_evidence_rate(item) >= min_rate),
        key=lambda item: (
            item.source.merged_into is None,
            item.source.last_s,
            item.source.statistic,
            item.key,
        ),
    )


def list_track_estimates(histories: Sequence[RegionIncidentHistory]) -> Iterator[Estimate]:
    """Yield the estimates, except those of a time at which another region saw far more."""
    for history in histories:
        rate = _compute_evidence_rate(history)
        intervals = [
            interval
            for other in histories
            if rate < MIN_EVIDENCE_RATE_RATIO * _compute_evidence_rate(other)
            for interval in other.intervals
        ]
        for estimate in history.estimates:
            if not any(p.start_s - RECENT_S <= estimate.time_s <= p.end_s for p in intervals):
                yield estimate


def _compute_evidence_rate(history: RegionIncidentHistory) -> float:
    source = history.source
    return max(source.statistic, 0.0) / max(1, source.last_s - source.first_s + 1)
