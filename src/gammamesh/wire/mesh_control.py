"""Mesh messages for acknowledgement, hop recovery and routing. docs/protocol.md specifies them."""

from collections.abc import Sequence
from typing import NamedTuple

from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import LogPosition
from gammamesh.wire.bits import BitReader, BitWriter
from gammamesh.wire.frame import MAX_FRAME_PAYLOAD_BYTES
from gammamesh.wire.mesh_uplink import (
    ACK,
    NACK,
    SEQUENCE_MASK,
    SOLICIT,
    encode_in_parts,
    read_ascending_slots,
    read_position,
    write_ascending_slots,
    write_position,
)
from gammamesh.wire.numbers import read_count, read_integer, write_integer

TICKS_PER_S = 16
MAX_TICKS = 2**44
"""Bounds every time and duration, so that their sums and differences can be encoded again."""
NO_EPOCH = -1
NO_ROUTE = 15
NACK_WINDOW = 15
MAX_REQUEST_COUNT = 4
MAX_REQUEST_S = 256

Interval = tuple[int, int]
"""Inclusive (first_s, last_s)."""


class SlotAck(NamedTuple):
    """The region has committed, or given up on, each second through `head_s` outside `awaited`.

    `requests` lists the seconds that the detector should send again now.
    """

    slot: int
    head_s: int
    awaited: Interval | None = None
    requests: Sequence[Interval] = ()


class Ack(NamedTuple):
    """A parent's message to a child, and its offer to a detector that solicits a route.

    `beacon` is the region's time when transmission starts and `epoch` its time when a replica
    issued this route, both in ticks. `hop_count` is the sender's distance from that replica, at
    most 14, or `NO_ROUTE`. A busy route acknowledges only every second period.
    `witness` is the highest commit that the sender knows.
    """

    beacon: int
    epoch: int
    hop_count: int
    is_serving: bool
    is_busy: bool
    witness: LogPosition
    slot_acks: Sequence[SlotAck]


class Solicit(NamedTuple):
    """A request for a route newer than `epoch`."""

    epoch: int
    witness: LogPosition


def _write_interval(writer: BitWriter, interval: Interval, reference_s: int) -> None:
    writer.write_signed(reference_s - interval[1], 4)
    writer.write_unsigned(interval[1] - interval[0], 3)


def _read_time(reader: BitReader, reference_s: int, order: int) -> int:
    time_s = reference_s - reader.read_signed(order)
    if abs(time_s) > MAX_TICKS:
        raise ProtocolError(f"time {time_s} exceeds {MAX_TICKS} in magnitude")
    return time_s


def _read_interval(reader: BitReader, reference_s: int, max_length_s: int) -> Interval:
    last_s = _read_time(reader, reference_s, 4)
    return last_s - read_count(reader, max_length_s - 1, 3), last_s


def _encode_ack_part(ack: Ack, slot_acks: Sequence[SlotAck]) -> bytes:
    writer = BitWriter()
    writer.write_bits(ACK | ack.hop_count << 1 | ack.is_serving, 8)
    writer.write_bits(ack.is_busy, 1)
    write_integer(writer, ack.epoch)
    writer.write_signed(ack.epoch - ack.beacon, 4)
    write_position(writer, ack.witness)
    writer.write_unsigned(len(slot_acks), 1)
    write_ascending_slots(writer, [slot_ack.slot for slot_ack in slot_acks])
    previous_head_s = ack.epoch // TICKS_PER_S
    for _, head_s, awaited, requests in slot_acks:
        writer.write_signed(previous_head_s - head_s)
        previous_head_s = head_s
        if awaited is None and not requests:
            writer.write_bits(0, 1)
            continue
        writer.write_bits(2 | (awaited is not None), 2)
        if awaited is not None:
            _write_interval(writer, awaited, head_s)
        writer.write_unsigned(len(requests))
        for request in requests:
            _write_interval(writer, request, head_s)
    return writer.to_bytes()


def encode_ack(ack: Ack) -> list[bytes]:
    """Return as many messages as `ack.slot_acks`, which ascend by slot, need."""
    return encode_in_parts(
        ack.slot_acks, lambda part: _encode_ack_part(ack, part), MAX_FRAME_PAYLOAD_BYTES
    )


def decode_ack(payload: bytes) -> Ack:
    reader = BitReader(payload)
    argument = reader.read_bits(8) & SEQUENCE_MASK
    is_busy = bool(reader.read_bits(1))
    epoch = read_integer(reader)
    if not 0 <= epoch <= MAX_TICKS:
        raise ProtocolError(f"epoch {epoch} is outside 0 to {MAX_TICKS}")
    beacon = _read_time(reader, epoch, 4)
    witness = read_position(reader)
    head_s = epoch // TICKS_PER_S
    slot_acks = []
    for slot in read_ascending_slots(reader, reader.read_unsigned(1)):
        head_s = _read_time(reader, head_s, 0)
        if not reader.read_bits(1):
            slot_acks.append(SlotAck(slot, head_s))
            continue
        awaited = _read_interval(reader, head_s, MAX_TICKS) if reader.read_bits(1) else None
        requests = tuple(
            _read_interval(reader, head_s, MAX_REQUEST_S)
            for _ in range(read_count(reader, MAX_REQUEST_COUNT))
        )
        slot_acks.append(SlotAck(slot, head_s, awaited, requests))
    return Ack(beacon, epoch, argument >> 1, bool(argument & 1), is_busy, witness, slot_acks)


def encode_solicit(solicit: Solicit) -> bytes:
    writer = BitWriter()
    writer.write_bits(SOLICIT, 8)
    write_integer(writer, solicit.epoch)
    write_position(writer, solicit.witness)
    return writer.to_bytes()


def decode_solicit(payload: bytes) -> Solicit:
    reader = BitReader(payload[1:])
    return Solicit(read_integer(reader), read_position(reader))


def encode_nack(newest_sequence: int, missing_mask: int) -> bytes:
    """Bit i of `missing_mask` asks for the message `newest_sequence - 1 - i`."""
    size = (missing_mask.bit_length() + 7) // 8
    return (NACK | newest_sequence).to_bytes(1) + missing_mask.to_bytes(size)


def decode_nack(payload: bytes) -> list[int]:
    """Return the missing sequence numbers, oldest first."""
    missing_mask = int.from_bytes(payload[1:])
    if missing_mask >> NACK_WINDOW:
        raise ProtocolError(f"NACK mask {missing_mask:#x} exceeds {NACK_WINDOW} bits")
    return [
        payload[0] - 1 - index & SEQUENCE_MASK
        for index in reversed(range(missing_mask.bit_length()))
        if missing_mask >> index & 1
    ]
