"""What a desk takes from a peer about the regions that it has not fetched since its start.

The peer gives its position, its outages and the histories of its open incidents. Decisions still
come only from their regions, and each copied history yields to the desk's own once that is as new.
"""

import asyncio
import math
from collections.abc import Collection, Iterable

import msgspec

from gammamesh.desk.incidents.peers import PeerFollower
from gammamesh.desk.incidents.projection import IncidentProjection
from gammamesh.desk.incidents.supervisor import IncidentSupervisor
from gammamesh.desk.mirror.decision_mirror import Mirror
from gammamesh.desk.mirror.statuses import RegionStatusCache
from gammamesh.desk.outbound import RequestError
from gammamesh.desk.types.cursor import decode_cursor, encode_cursor
from gammamesh.desk.types.histories import RegionIncidentHistory, replace_open_end

CHECK_INTERVAL_S = 0.5


class PeerState(msgspec.Struct):
    """`cursor` is that of a reader who has seen all that the desk knows to be published."""

    cursor: str
    unwatched_regions: list[int]
    histories: list[RegionIncidentHistory]
    unknown_regions: list[int] = []


class Refill:
    def __init__(
        self,
        mirror: Mirror,
        statuses: RegionStatusCache,
        projection: IncidentProjection,
        supervisor: IncidentSupervisor,
    ) -> None:
        self._mirror = mirror
        self._statuses = statuses
        self._projection = projection
        self._supervisor = supervisor
        self._copies: dict[str, RegionIncidentHistory] = {}

    def build_state(self, incident_ids: Collection[str]) -> PeerState:
        """Return this desk's state, with the open incidents and `incident_ids`."""
        entries = filter(
            None,
            map(self._projection.find_entry, {*self._projection.open_incidents, *incident_ids}),
        )
        return PeerState(
            encode_cursor(self._statuses.build_published_cursor()),
            sorted(self._statuses.outages.unwatched_regions),
            [replace_open_end(item, 0.0) for entry in entries for item in entry.evidence.histories],
            self._statuses.list_unknown_regions(),
        )

    async def follow_peer(self, peer: PeerFollower) -> None:
        """Return once every region is fetched. Records go first, so no answered alarm sounds."""
        copied_sequences: list[int] | None = None
        await peer.wait_until_checked()
        while regions := self._statuses.list_unfetched_regions():
            is_due = copied_sequences is None or peer.is_ahead(copied_sequences, regions)
            if is_due and peer.is_checked and peer.last_error is None:
                copied_sequences = await self._copy_state(peer)
            await asyncio.sleep(CHECK_INTERVAL_S)

    async def _copy_state(self, peer: PeerFollower) -> list[int] | None:
        """Return the peer's sequences, or None if the request fails."""
        active_ids = [item.source.incident for item in self._copies.values() if item.is_active]
        try:
            body = await peer.fetch_document("/api/peer-state", incident=active_ids)
            state = msgspec.json.decode(body, type=PeerState)
            position = decode_cursor(state.cursor, len(self._mirror.sequences))
        except (RequestError, ValueError):
            return None
        regions = set(self._statuses.list_unfetched_regions())
        copies = [
            replace_open_end(item, math.inf)
            for item in state.histories
            if item.region in regions and self._is_newer(item)
        ]
        self._copies.update((item.key, item) for item in copies)
        self._statuses.outages.unwatched_regions |= regions.intersection(state.unwatched_regions)
        self._supervisor.handle_copied_histories(copies)
        for region in {item.region for item in copies}:
            sources = (
                c.source for c in self._copies.values() if c.region == region and c.is_active
            )
            ids = {source.merged_into or source.incident for source in sources}
            self._statuses.copied_incidents[region] = sorted(ids)
        await self._statuses.adopt_position(position, regions, state.unknown_regions)
        return list(map(int, position.sequences))

    def _is_newer(self, history: RegionIncidentHistory) -> bool:
        """Return whether `history` follows the mirror's position, and any shown with its key."""
        shown = self._projection.index.list_histories(history.source.incident)
        is_newest = all(history.position > s.position for s in shown if s.key == history.key)
        return is_newest and self._is_ahead_of_mirror(history)

    def _is_ahead_of_mirror(self, history: RegionIncidentHistory) -> bool:
        return history.position > self._mirror.position.get_position(history.region)

    def select_histories(
        self, histories: Iterable[RegionIncidentHistory]
    ) -> list[RegionIncidentHistory]:
        """Return those of the mirror's `histories` that no newer copy stands in for."""
        newest = {item.key: item for item in histories}
        self._copies = {
            key: copy
            for key, copy in self._copies.items()
            if self._is_ahead_of_mirror(copy) and newest.get(key, copy).position <= copy.position
        }
        return [item for key, item in newest.items() if key not in self._copies]
