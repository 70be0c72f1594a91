"""The occasional report that each replica sends to the others: its clocks and local health."""

import math
from collections.abc import Callable

import msgspec

from gammamesh.protocol.codec.msgpack import decode_message
from gammamesh.protocol.link.port import Priority, Radio
from gammamesh.protocol.mesh.gateway import MeshGateway
from gammamesh.region import messages
from gammamesh.region.clock import RegionClock

REPORT_INTERVAL_S = 60.0
RETRY_INTERVAL_S = 2.0
MAX_REPORTED_SLOT_COUNT = 64


class PeerReport(msgspec.Struct, frozen=True, array_like=True):
    """`requests_reply` is set while the sender has no region time."""

    wall_time_ms: int
    region_offset_ms: int | None
    requests_reply: bool
    has_bad_clock: bool
    bad_clock_slots: tuple[int, ...]
    busiest_link_bytes_per_s: int
    rejected_frame_count: int


REPORT_DECODER = msgspec.msgpack.Decoder(PeerReport)


class PeerExchange:
    """`reports` holds the newest report of each rank, this replica's included."""

    def __init__(
        self,
        rank: int,
        peer_addresses: dict[int, int],
        radio: Radio,
        gateway: MeshGateway,
        clock: RegionClock,
        read_clock: Callable[[], float],
    ) -> None:
        self._rank = rank
        self._peer_addresses = peer_addresses
        self._radio = radio
        self._gateway = gateway
        self._clock = clock
        self._read_clock = read_clock
        self._due_at = dict.fromkeys(peer_addresses, -math.inf)
        self.reports: dict[int, PeerReport] = {}

    def receive(self, rank: int, payload: bytes, now: float) -> None:
        report = decode_message(REPORT_DECODER, payload)
        self.reports[rank] = report
        wall_time = report.wall_time_ms / 1000
        offset_ms = report.region_offset_ms
        region_time = None if offset_ms is None else wall_time + offset_ms / 1000
        self._clock.observe_peer(rank, wall_time, region_time, now)
        if report.requests_reply and self._clock.offset is not None:
            self.request_report(rank)

    def request_report(self, rank: int) -> None:
        """Make the next `poll` send a report to `rank`."""
        self._due_at[rank] = -math.inf

    def poll(self, now: float) -> None:
        """Send the reports that are due, and any that changes a clock finding."""
        wall_time, region_time = self._read_clock(), self._clock.get_time(now)
        previous = self.reports.get(self._rank)
        report = self.reports[self._rank] = PeerReport(
            round(wall_time * 1000),
            None if region_time is None else round((region_time - wall_time) * 1000),
            region_time is None,
            self._clock.is_wall_clock_wrong(),
            tuple(self._gateway.list_bad_clock_slots(now)[:MAX_REPORTED_SLOT_COUNT]),
            round(self._radio.get_busiest_link_bytes_per_s(now)),
            self._radio.rejected_frame_count,
        )
        has_changed = previous is not None and (
            previous.has_bad_clock != report.has_bad_clock
            or previous.bad_clock_slots != report.bad_clock_slots
        )
        for rank, address in self._peer_addresses.items():
            if not has_changed and now < self._due_at[rank]:
                continue
            # A report that waits in a queue would make this clock look slow.
            if self._radio.get_backlog_bytes(address, Priority.CONTROL) == 0:
                payload = messages.CLOCK + msgspec.msgpack.encode(report)
                self._radio.send(address, payload, Priority.CONTROL, now)
                interval_s = RETRY_INTERVAL_S if region_time is None else REPORT_INTERVAL_S
                self._due_at[rank] = now + interval_s
