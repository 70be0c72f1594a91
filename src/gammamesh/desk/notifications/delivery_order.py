"""Orders this desk's all-clears with the notifications that its peers send to the same receiver."""

import asyncio
import itertools
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.incidents.peers import PeerFollower
from gammamesh.desk.incidents.projection import IncidentProjection
from gammamesh.desk.incidents.supervisor import IncidentSupervisor
from gammamesh.desk.notifications.announcer import Announcer
from gammamesh.desk.types.records import SYSTEM_OPERATOR
from gammamesh.model.site import RegionLayout


class PeerComparison(NamedTuple):
    is_any_ahead: bool
    have_all_answered: bool


@dataclass(frozen=True)
class DeliveryOrder:
    """`list_sequences` returns each region's newest decision at this desk."""

    projection: IncidentProjection
    supervisor: IncidentSupervisor
    announcer: Announcer
    log: OperatorLog
    peers: Sequence[PeerFollower]
    layouts: Sequence[RegionLayout]
    list_sequences: Callable[[], list[int]]

    async def should_hold_all_clear(self, incident_id: str) -> bool:
        """Return whether a decision or record that this desk lacks may contradict it."""
        return (
            self.announcer.may_queued_all_clear_be_outdated(incident_id)
            or (await self._compare_with_peers(incident_id)).is_any_ahead
            # It now has the peers' new sequences.
            or self.announcer.may_queued_all_clear_be_outdated(incident_id)
        )

    async def report_all_clear(self, incident_id: str, *, is_delivered: bool) -> None:
        """After its request has ended, have the peers repeat any alarm that it may have followed.

        A record reaches even a peer that does not answer now. One is enough for all attempts, so
        only the attempt that `is_delivered` stores it for such a peer.
        """
        is_any_ahead, have_all_answered = await self._compare_with_peers(incident_id)
        if is_any_ahead or (is_delivered and not have_all_answered):
            covers = (incident_id,)
            await self.log.append("late_all_clear", "", SYSTEM_OPERATOR, None, covers=covers)

    async def repeat_notification(self, incident_id: str) -> None:
        self.announcer.request_repeats([incident_id])
        await self.announcer.announce_changes()

    async def _compare_with_peers(self, incident_id: str) -> PeerComparison:
        """Ask each peer whether it has newer decisions in the regions of `incident_id`.

        If it has ended here, their neighbors count too: one may have taken it over. A peer that
        lists the incident's regions narrows the neighbors to those.
        """
        has_answered, peer_regions = await asyncio.gather(
            asyncio.gather(*(peer.refresh_sequences() for peer in self.peers)),
            asyncio.gather(*(peer.fetch_incident_regions(incident_id) for peer in self.peers)),
        )
        if (entry := self.projection.find_entry(incident_id)) is None:
            return PeerComparison(False, all(has_answered))
        regions = self.supervisor.list_involved_regions(entry.incident)
        neighbors: set[int] = set()
        if not entry.evidence.is_active:
            neighbors = {item for region in regions for item in self.layouts[region].neighbors}
        answers = itertools.compress(zip(self.peers, peer_regions, strict=True), has_answered)
        is_any_ahead = any(
            peer.is_ahead(
                self.list_sequences(), [*regions, *neighbors.intersection(listed or neighbors)]
            )
            for peer, listed in answers
        )
        return PeerComparison(is_any_ahead, all(has_answered))
