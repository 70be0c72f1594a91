"""Holds what other regions have reported, until this engine has reached the time of each report."""

import math
from collections.abc import Iterable

from gammamesh.engine.arrays import NEVER_S, Point
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents.association import HALO_REACH, MAX_UNTRACKED_S, OWNER_TIMEOUT_S
from gammamesh.engine.incidents.lifecycle import State
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState
from gammamesh.model.decision import Acceptance, Source
from gammamesh.model.neighbor_context import NeighborContext
from gammamesh.model.site import RegionLayout

MIN_RELAYED_CPS, NARROWEST_REGION_M = 100.0, 200.0
"""[physics] A weaker source adds under 0.5 cps beyond the narrowest region."""
CORNER_REACH = 2.0
"""[physics] In spacings: a region across a corner from the owner sees a source this close."""
MAX_ENDED_COUNT = 4
"""[spec] Keeps the ended sources of a context within one radio frame."""


class Neighbors:
    """`reports` has the open incidents of each adjacent region, and those that they relay."""

    def __init__(self, layout: RegionLayout, geometry: Geometry, state: EngineState) -> None:
        self._layout, self._geometry, self._state = layout, geometry, state
        self.reports: dict[int, tuple[Source, ...]] = {}
        self._newest: dict[int, tuple[Source, ...]] = {}
        self._queue: list[tuple[int, int, tuple[Source, ...]]] = []
        self._contexts: dict[int, NeighborContext] = {}
        self._ended: list[Source] = []
        self._leading_s = NEVER_S

    def queue_report(self, region: int, sources: tuple[Source, ...], time_s: int) -> bool:
        """Queue `sources` until `time_s` and their own time. Return whether they are new."""
        sources = tuple(source for source in sources if source.merged_into is None)
        if sources == self._newest.get(region, ()):
            return False
        queued_s = [item[0] for item in self._queue if item[1] == region]
        due_s = max([time_s, *queued_s, *(source.last_s for source in sources)])
        self._queue.append((due_s, region, sources))
        self._newest[region] = sources
        return True

    def queue_context(self, region: int, context: NeighborContext, time_s: int) -> bool:
        """Replace the context of the adjacent `region`. Return whether a relayed report is new."""
        previous = self._contexts.get(region, NeighborContext())
        self._contexts[region] = context
        if context == previous:
            return False
        self._ended += [source for source in context.ended if source not in previous.ended]
        relayed = [item for known in self._contexts.values() for item in known.relayed]
        # Several neighbors may relay one region, so the newest and fullest copy comes last.
        relayed.sort(key=lambda item: (max((s.last_s for s in item[1]), default=0), len(item[1])))
        reports = dict.fromkeys(self._newest, ()) | dict(relayed)
        distant = reports.keys() - {self._layout.region, *self._layout.neighbors}
        return sum(self.queue_report(key, reports[key], time_s) for key in sorted(distant)) > 0

    def build_context(self) -> NeighborContext:
        relayed = []
        for region in self._layout.neighbors:
            sources = self._newest.get(region, ())
            if visible := tuple(filter(self._may_reach_others, sources)):
                relayed.append((region, visible))
        relayed += self._list_passed_on()
        ended = [
            incident.source
            for incident in self._state.incidents
            if incident.state is State.ENDED and incident.source and not incident.record
            if incident.since_s > self._state.time_s - PARAMETERS.history_s
        ]
        return NeighborContext(
            self._list_watched(), tuple(relayed), tuple(ended[-MAX_ENDED_COUNT:])
        )

    def _list_passed_on(self) -> list[tuple[int, tuple[Source, ...]]]:
        """Return the relayed sources that are strong enough to reach a further region.

        Each comes from a neighbor that is closer to it than this region, so none can return.
        """
        geometry, layout = self._geometry, self._layout
        passed: dict[int, dict[str, Source]] = {}
        for neighbor, context in sorted(self._contexts.items()):
            slots = layout.list_owned_slots(neighbor)
            for region, sources in context.relayed:
                for source in sources if region not in (layout.region, *layout.neighbors) else ():
                    distances_m = geometry.compute_distances_m((source.x_m, source.y_m))
                    own_m = distances_m[geometry.own].min(initial=math.inf)
                    min_cps = MIN_RELAYED_CPS * max(own_m / NARROWEST_REGION_M, 1) ** 2
                    is_closer = distances_m[slots].min(initial=math.inf) < own_m
                    if is_closer and source.strength_cps >= min_cps:
                        passed.setdefault(region, {}).setdefault(source.incident, source)
        return [(region, tuple(sources.values())) for region, sources in sorted(passed.items())]

    def _may_reach_others(self, source: Source) -> bool:
        """Return whether a region that is not adjacent to its owner may see `source`."""
        outside_m = self._geometry.get_distance_outside_m((source.x_m, source.y_m))
        is_near = outside_m < CORNER_REACH * self._layout.spacing_m
        return is_near or source.strength_cps >= MIN_RELAYED_CPS or self._has_stopped(source)

    def _has_stopped(self, source: Source) -> bool:
        """Return whether `source` stands, and another region may still continue it as lost."""
        first_s = self._state.time_s - 2 * MAX_UNTRACKED_S
        return not source.is_moving and any(
            item.id == source.incident and item.moving_source.last_s > first_s
            for item in self._state.incidents
            if item.moving_source
        )

    def pop_ended_sources(self) -> list[Source]:
        """Return the neighbors' ended sources that have arrived since the last call."""
        sources, self._ended = self._ended, []
        return sources

    def get_due_s(self) -> int:
        return min((item[0] for item in self._queue), default=NEVER_S)

    def dequeue_due_reports(self) -> bool:
        """Move the reports that are due into `reports`. Return whether there was one.

        With sparse reviews, a source can be listed and end between two. It counts as ended.
        """
        time_s = self._state.time_s
        items = [(region, sources) for due_s, region, sources in self._queue if due_s <= time_s]
        due = dict(items)
        listed = {source.incident for sources in due.values() for source in sources}
        self._ended += [s for _, sources in items for s in sources if s.incident not in listed]
        self.reports |= due
        self._queue = [item for item in self._queue if item[0] > time_s]
        return bool(due)

    def start_leading(self) -> None:
        """Start the timeout of the neighbors that have not been heard. Later calls do nothing."""
        self._leading_s = min(self._leading_s, self._state.time_s)

    def is_accepted(self, point: Point, radius_m: float) -> bool:
        """Return whether a live neighbor watches an accepted source within `radius_m` of `point`.

        After a start, one that has not been heard yet may watch any that this region has logged.
        If this region watches one there too, none counts: each would wait for the other.
        """
        logged = self._state.acceptances

        def is_any_near(items: Iterable[Acceptance]) -> bool:
            return any(
                math.dist(point, (item.x_m, item.y_m)) <= item.radius_m + radius_m
                for item in items
                if not logged.get(item.key, item).is_revoked
            )

        if is_any_near(self._list_watched()):
            return False
        for region in {*self._layout.neighbors, *self._contexts}:
            context = self._contexts.get(region)
            items = logged.values() if context is None else context.acceptances
            watched = (item for item in items if self._can_watch(region, (item.x_m, item.y_m)))
            if is_any_near(watched) and self._is_live(region, has_context=context is not None):
                return True
        return False

    def list_watched_keys(self) -> set[int]:
        """Return the keys of the acceptances whose source a neighbor says is still there."""
        return {item.key for context in self._contexts.values() for item in context.acceptances}

    def _can_watch(self, region: int, point: Point) -> bool:
        """Return whether `region` would alarm at `point`, which a split may have taken from it."""
        geometry, slots = self._geometry, self._layout.list_owned_slots(region)
        distance_m = geometry.compute_distances_m(point)[slots].min(initial=math.inf)
        is_outside = geometry.get_distance_outside_m(point) > 0
        return bool(is_outside or distance_m < HALO_REACH * geometry.spacing_m)

    def _is_live(self, region: int, *, has_context: bool) -> bool:
        state, heard_s = self._state, self._leading_s
        if has_context:
            slots = self._layout.list_owned_slots(region)
            ends_s = state.edges_s[1:][state.sums[1][:, slots].any(axis=1)]
            heard_s = ends_s.max(initial=heard_s) if slots else state.time_s
        return bool(state.time_s < heard_s + OWNER_TIMEOUT_S)

    def _list_watched(self) -> tuple[Acceptance, ...]:
        """Return the acceptances that cover a source whose incident they ended in this region."""
        keys = {i.acceptance_key for i in self._state.incidents if i.state is State.ACCEPTED}
        return tuple(item for key, item in self._state.acceptances.items() if key in keys)
