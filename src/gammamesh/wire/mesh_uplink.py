"""Mesh messages that carry readings toward a replica. docs/protocol.md specifies them.

The first byte of every mesh message is `kind:3 argument:5`. For ROUND and RECORDS the argument is
the hop's sequence number.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeVar

from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import MAX_COUNT, LogPosition
from gammamesh.wire.bits import BitReader, BitWriter
from gammamesh.wire.frame import MAX_FRAME_PAYLOAD_BYTES
from gammamesh.wire.numbers import read_count, read_integer, write_integer

KIND_MASK = 0xE0
SEQUENCE_MASK = 0x1F
ROUND, RECORDS, NACK, SOLICIT, ACK = 0x00, 0x20, 0x40, 0x60, 0x80

LATE_RECORD, RUN_RECORD, STATUS_RECORD, WITNESS_RECORD = 0x00, 0x40, 0x80, 0xC0
MAX_RECORD_BODY_BYTES = 64
MAX_BODY_BYTES = MAX_FRAME_PAYLOAD_BYTES - 1

TIME_CODE_BITS = 20
TIME_CODE_MASK = (1 << TIME_CODE_BITS) - 1
"""A block's time code is its second modulo 2**20, which repeats after 12 days."""
MAX_SLOT = 0xFFFF
SLOT_ORDER = 6
BASE_ORDER = 5

Item = TypeVar("Item")


class Block(NamedTuple):
    """One second of several detectors. `slots` ascend."""

    time_code: int
    slots: list[int]
    counts: list[int]


class Late(NamedTuple):
    """Readings that missed their round, as (slot, time_code, count)."""

    readings: list[tuple[int, int, int]]


class Run(NamedTuple):
    """Consecutive seconds of one detector."""

    slot: int
    first_s: int
    counts: list[int]


class Status(NamedTuple):
    """A detector's presence. It will never send a second below `floor_s`."""

    slot: int
    has_bad_clock: bool
    floor_s: int | None


Record = Late | Run | Status | LogPosition


def subtract_time_codes(time_code: int, reference: int) -> int:
    """Return the difference of least magnitude. Either argument may be a whole time."""
    half = 1 << TIME_CODE_BITS - 1
    return (time_code - reference + half & TIME_CODE_MASK) - half


def encode_in_parts(
    items: Sequence[Item], encode: Callable[[Sequence[Item]], bytes], max_size: int
) -> list[bytes]:
    """Return the codes of consecutive parts of `items`, halved until each fits `max_size`."""
    data = encode(items)
    if len(data) <= max_size or len(items) < 2:
        return [data]
    half = len(items) // 2
    return [
        part
        for subset in (items[:half], items[half:])
        for part in encode_in_parts(subset, encode, max_size)
    ]


def _get_gap_order(slot_count: int) -> int:
    return max(SLOT_ORDER + 1 - slot_count.bit_length(), 0)


def write_ascending_slots(writer: BitWriter, slots: Sequence[int]) -> None:
    order, next_slot = _get_gap_order(len(slots)), 0
    for slot in slots:
        writer.write_unsigned(slot - next_slot, order)
        next_slot = slot + 1


def read_ascending_slots(reader: BitReader, slot_count: int) -> list[int]:
    order, slot, slots = _get_gap_order(slot_count), -1, []
    for _ in range(slot_count):
        slot += reader.read_unsigned(order) + 1
        slots.append(slot)
    if slot > MAX_SLOT:
        raise ProtocolError(f"slot {slot} exceeds {MAX_SLOT}")
    return slots


def _write_counts(writer: BitWriter, counts: Sequence[int]) -> None:
    """Write the minimum, then each offset from it in the Golomb order that suits the median."""
    ordered = sorted(counts)
    base = ordered[0]
    writer.write_unsigned(base + 1, BASE_ORDER)
    if len(counts) > 1:
        order = (ordered[len(counts) // 2] - base).bit_length()
        writer.write_unsigned(order, 2)
        for count in counts:
            writer.write_unsigned(count - base, order)


def _read_counts(reader: BitReader, length: int) -> list[int]:
    base = reader.read_unsigned(BASE_ORDER) - 1
    counts = [base]
    if length > 1:
        order = reader.read_unsigned(2)
        counts = [base + reader.read_unsigned(order) for _ in range(length)]
    if max(counts) > MAX_COUNT:
        raise ProtocolError(f"count {max(counts)} exceeds {MAX_COUNT}")
    return counts


def write_position(writer: BitWriter, position: LogPosition) -> None:
    writer.write_unsigned(position.term, 3)
    write_integer(writer, position.log_index)


def read_position(reader: BitReader) -> LogPosition:
    position = LogPosition(read_count(reader, 2**62, 3), read_integer(reader))
    if position.log_index < 0:
        raise ProtocolError(f"log index {position.log_index} is negative")
    return position


def encode_block(time_code: int, readings: Sequence[tuple[int, int]]) -> bytes:
    """`readings` holds at least one (slot, count), in ascending slot order."""
    slots, counts = zip(*readings, strict=True)
    writer = BitWriter()
    writer.write_bits(time_code, TIME_CODE_BITS)
    writer.write_unsigned(len(slots) - 1)
    write_ascending_slots(writer, slots)
    _write_counts(writer, counts)
    return writer.to_bytes()


def decode_block(data: bytes) -> Block:
    reader = BitReader(data)
    time_code = reader.read_bits(TIME_CODE_BITS)
    slots = read_ascending_slots(reader, reader.read_unsigned() + 1)
    return Block(time_code, slots, _read_counts(reader, len(slots)))


def _frame_record(record_type: int, body: bytes) -> bytes:
    return (record_type | len(body) - 1).to_bytes(1) + body


def _encode_late_part(readings: Sequence[tuple[int, int, int]]) -> bytes:
    writer = BitWriter()
    previous_slot, previous_code = 0, readings[0][1]
    writer.write_bits(previous_code, TIME_CODE_BITS)
    writer.write_unsigned(len(readings) - 1)
    order = SLOT_ORDER
    for slot, time_code, _ in readings:
        writer.write_unsigned(slot - previous_slot, order)
        writer.write_signed(subtract_time_codes(time_code, previous_code))
        previous_slot, previous_code, order = slot, time_code, 1
    _write_counts(writer, [count for _, _, count in readings])
    return writer.to_bytes()


def encode_late_records(late: Late) -> list[bytes]:
    """`late.readings` is sorted. Each has its own time, since a deep tree mixes many seconds."""
    bodies = encode_in_parts(late.readings, _encode_late_part, MAX_RECORD_BODY_BYTES)
    return [_frame_record(LATE_RECORD, body) for body in bodies]


def _read_late(reader: BitReader) -> Late:
    slot, time_code, order, keys = 0, reader.read_bits(TIME_CODE_BITS), SLOT_ORDER, []
    for _ in range(reader.read_unsigned() + 1):
        slot, order = slot + read_count(reader, MAX_SLOT - slot, order), 1
        time_code = time_code + reader.read_signed() & TIME_CODE_MASK
        keys.append((slot, time_code))
    counts = _read_counts(reader, len(keys))
    return Late([(*key, count) for key, count in zip(keys, counts, strict=True)])


def encode_run_records(run: Run) -> list[bytes]:
    def encode_part(offsets: Sequence[int]) -> bytes:
        writer = BitWriter()
        writer.write_unsigned(run.slot, SLOT_ORDER)
        write_integer(writer, run.first_s + offsets[0])
        writer.write_unsigned(len(offsets) - 1, 2)
        _write_counts(writer, run.counts[offsets[0] : offsets[-1] + 1])
        return writer.to_bytes()

    bodies = encode_in_parts(range(len(run.counts)), encode_part, MAX_RECORD_BODY_BYTES)
    return [_frame_record(RUN_RECORD, body) for body in bodies]


def encode_status_record(status: Status) -> bytes:
    writer = BitWriter()
    writer.write_unsigned(status.slot, SLOT_ORDER)
    writer.write_bits(status.has_bad_clock, 1)
    writer.write_bits(status.floor_s is not None, 1)
    if status.floor_s is not None:
        write_integer(writer, status.floor_s)
    return _frame_record(STATUS_RECORD, writer.to_bytes())


def encode_witness_record(witness: LogPosition) -> bytes:
    writer = BitWriter()
    write_position(writer, witness)
    return _frame_record(WITNESS_RECORD, writer.to_bytes())


def _decode_record(record_type: int, body: bytes) -> Record:
    reader = BitReader(body)
    if record_type == LATE_RECORD:
        return _read_late(reader)
    if record_type == WITNESS_RECORD:
        return read_position(reader)
    slot = read_count(reader, MAX_SLOT, SLOT_ORDER)
    if record_type == RUN_RECORD:
        return Run(slot, read_integer(reader), _read_counts(reader, reader.read_unsigned(2) + 1))
    has_bad_clock = bool(reader.read_bits(1))
    return Status(slot, has_bad_clock, read_integer(reader) if reader.read_bits(1) else None)


def decode_records(data: bytes) -> list[tuple[Record, bytes]]:
    """Return each record with its encoded form, which a relay forwards unchanged."""
    records = []
    while data:
        size = (data[0] & MAX_RECORD_BODY_BYTES - 1) + 2
        if size > len(data):
            raise ProtocolError(f"record of {size} bytes exceeds the remaining {len(data)}")
        records.append((_decode_record(data[0] & WITNESS_RECORD, data[1:size]), data[:size]))
        data = data[size:]
    return records
