"""The occasional report of its local health that each replica sends to the others."""

import math
from collections.abc import Container

import msgspec

from gammamesh.model.plan import ReplicaPlan
from gammamesh.protocol.codec.msgpack import decode_message
from gammamesh.protocol.link.port import Priority, Radio
from gammamesh.protocol.mesh.authenticator import FORGERY_TIMEOUT_S
from gammamesh.protocol.mesh.gateway import MeshGateway
from gammamesh.region import messages

REPORT_INTERVAL_S = 60.0
REPORT_DELAY_S = 1.0
"""A report waits this long for a frame that leaves anyway."""
MAX_REPORTED_SLOT_COUNT = 64


class PeerReport(msgspec.Struct, frozen=True, array_like=True):
    has_bad_clock: bool = False
    bad_clock_slots: tuple[int, ...] = ()
    busiest_link_bytes_per_s: int = 0
    rejected_frame_count: int = 0
    plan_revision: int = 0
    forging_slots: tuple[int, ...] = ()
    longest_turn_ms: int = 0


REPORT_DECODER = msgspec.msgpack.Decoder(PeerReport)


class PeerExchange:
    """`reports` holds the newest report of each rank, this replica's included."""

    def __init__(
        self, plan: ReplicaPlan, peer_addresses: dict[int, int], radio: Radio, gateway: MeshGateway
    ) -> None:
        self._rank = rank = plan.rank
        self._plan_revision = plan.revision
        self._peer_addresses = peer_addresses
        self._radio = radio
        self._gateway = gateway
        self._due_at = dict.fromkeys(peer_addresses, -math.inf)
        self._reported_at: dict[int, float] = {}
        self.reports = dict.fromkeys([rank, *peer_addresses], PeerReport())

    def receive(self, rank: int, payload: bytes, now: float) -> None:
        self.reports[rank] = decode_message(REPORT_DECODER, payload)
        self._reported_at[rank] = now

    def set_plan_revision(self, revision: int) -> None:
        self._plan_revision, self._due_at = revision, dict.fromkeys(self._due_at, -math.inf)

    def request_report(self, rank: int) -> None:
        """Make the next `poll` send a report to `rank`."""
        self._due_at[rank] = -math.inf

    def list_bad_clock_ranks(self) -> list[int]:
        return [rank for rank, report in self.reports.items() if report.has_bad_clock]

    def list_rejected_frame_counts(self, live_ranks: Container[int]) -> tuple[int | None, ...]:
        """Return each rank's count, or None if it has not reported or is not in `live_ranks`."""
        return tuple(
            report.rejected_frame_count
            if rank in live_ranks and rank in self._reported_at
            else None
            for rank, report in sorted(self.reports.items())
        )

    def list_revised_ranks(self) -> list[int]:
        """Return the ranks that have a later revision of this region's plan."""
        reports = self.reports.items()
        return [rank for rank, report in reports if report.plan_revision > self._plan_revision]

    def list_forging_slots(self, now: float) -> tuple[int, ...]:
        """Return the linked detectors through which forgeries reach any replica that reports."""
        ranks = (rank for rank, at in self._reported_at.items() if now - at < FORGERY_TIMEOUT_S)
        return tuple(sorted({slot for rank in ranks for slot in self.reports[rank].forging_slots}))

    def poll(self, has_bad_clock: bool, longest_turn_ms: int, now: float) -> None:
        """Send the reports that are due, and any that changes a finding on clocks or forgeries."""
        slots = tuple(self._gateway.list_bad_clock_slots(now)[:MAX_REPORTED_SLOT_COUNT])
        forging_slots = tuple(self._gateway.authenticator.list_forging_slots(now))
        previous, self._reported_at[self._rank] = self.reports[self._rank], now
        findings = previous.has_bad_clock, previous.bad_clock_slots, previous.forging_slots
        if findings != (has_bad_clock, slots, forging_slots):
            self._due_at = dict.fromkeys(self._due_at, now)
        report = self.reports[self._rank] = PeerReport(
            has_bad_clock,
            slots,
            round(self._radio.get_busiest_link_bytes_per_s(now)),
            self._radio.rejected_frame_count,
            self._plan_revision,
            forging_slots,
            longest_turn_ms,
        )
        due = {
            rank: address
            for rank, address in self._peer_addresses.items()
            if now >= self._due_at[rank]
            and not self._radio.get_backlog_bytes(address, Priority.FRESH)
        }
        payload = messages.PEER_REPORT + msgspec.msgpack.encode(report)
        if due and self._radio.multicast(
            list(due.values()), payload, Priority.FRESH, now, reliable=True, delay_s=REPORT_DELAY_S
        ):
            self._due_at |= dict.fromkeys(due, now + REPORT_INTERVAL_S)
