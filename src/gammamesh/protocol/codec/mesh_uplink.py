"""Mesh messages that carry readings toward a replica. docs/protocol.md specifies them.

The first byte of every mesh message is `kind:3 argument:5`. For ROUND and RECORDS the argument is
the hop's sequence number.
"""

from collections.abc import Callable, Sequence
from operator import attrgetter
from typing import NamedTuple, TypeVar

from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import MAX_COUNT, LogPosition
from gammamesh.protocol.codec.bits import BitReader, BitWriter
from gammamesh.protocol.codec.frame import MAX_FRAME_PAYLOAD_BYTES
from gammamesh.protocol.codec.numbers import read_count, read_integer, write_integer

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
ORDER_BITS = 5
TAG_BITS = NONCE_BITS = 32
WITNESS_TAG_BITS = 40
COUNT_TAG_BITS = 4
COUNT_TAG_MASK = (1 << COUNT_TAG_BITS) - 1
COUNT_TAG_SHIFT = 32

Item = TypeVar("Item")


Block = tuple[int, list[int], list[int]]
"""(time_code, ascending slots, tagged counts): one second of several detectors."""


class Late(NamedTuple):
    """Readings that missed their round, as (slot, time_code, tagged count)."""

    readings: list[tuple[int, int, int]]


class Run(NamedTuple):
    """Consecutive seconds of one detector."""

    slot: int
    first_s: int
    counts: list[int]
    tag: int = 0


class Status(NamedTuple):
    """A detector's presence. It will never send a second below `floor_s`, which `tag` covers.

    A `nonce` other than 0 requests an acknowledgement whose tag covers it.
    """

    slot: int
    has_bad_clock: bool
    floor_s: int | None
    tag: int = 0
    nonce: int = 0


class Witness(NamedTuple):
    """A commit, with the tag by which replicas recognize that one of them announced it."""

    position: LogPosition
    tag: int = 0


Record = Late | Run | Status | Witness


def join_tagged_count(count: int, tag: int) -> int:
    """Return the one integer as which relays pass both on. With the tag 0 it equals `count`."""
    return count + (tag << COUNT_TAG_SHIFT)


def split_tagged_count(tagged_count: int) -> tuple[int, int]:
    """Return (count, tag)."""
    tag = tagged_count + 1 >> COUNT_TAG_SHIFT
    return tagged_count - (tag << COUNT_TAG_SHIFT), tag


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


def get_gap_order(slot_count: int) -> int:
    return SLOT_ORDER + 1 - slot_count.bit_length() if slot_count < 64 else 0


# Every reading passes through the next functions at every hop. They work on a plain integer and
# its width, which takes half the time of a `BitWriter` or `BitReader` call for each code.


def _encode_slots(slots: Sequence[int]) -> tuple[int, int]:
    """Return (bits, width) of the gaps between the ascending `slots`."""
    order = get_gap_order(len(slots))
    bias, bits, total_width, next_slot = 1 << order, 0, 0, 0
    for slot in slots:
        code = slot - next_slot + bias
        width = 2 * code.bit_length() - order - 1
        bits, total_width, next_slot = bits << width | code, total_width + width, slot + 1
    return bits, total_width


def _decode_slots(bits: int, width: int, slot_count: int) -> tuple[list[int], int, int]:
    """Invert `_encode_slots`. Return the slots, and the bits and width that follow them."""
    order = get_gap_order(slot_count)
    bias, slot, slots = (1 << order) - 1, -1, []
    for _ in range(slot_count):
        width = 2 * bits.bit_length() - width - order - 1
        if width < 0:
            raise ProtocolError(f"message ends within its {slot_count} slots")
        code = bits >> width
        bits ^= code << width
        slot += code - bias
        slots.append(slot)
    if slot > MAX_SLOT:
        raise ProtocolError(f"slot {slot} exceeds {MAX_SLOT}")
    return slots, bits, width


def _encode_counts(counts: Sequence[int]) -> tuple[int, int]:
    """Code the minimum, then each offset from it in the Golomb order that suits the median."""
    ordered = sorted(counts)
    bits = ordered[0] + 1 + (1 << BASE_ORDER)
    total_width = 2 * bits.bit_length() - BASE_ORDER - 1
    if len(counts) > 1:
        order = (ordered[len(counts) >> 1] - ordered[0]).bit_length() % (1 << ORDER_BITS)
        bits, total_width = bits << ORDER_BITS | order, total_width + ORDER_BITS
        bias = (1 << order) - ordered[0]
        for count in counts:
            width = 2 * (count + bias).bit_length() - order - 1
            bits, total_width = bits << width | count + bias, total_width + width
    return bits, total_width


def _decode_counts(bits: int, width: int, length: int) -> tuple[list[int], int, int]:
    """Return the counts, and the bits and width that follow them."""
    try:
        width = 2 * bits.bit_length() - width - BASE_ORDER - 1
        code = bits >> width
        base = code - 1 - (1 << BASE_ORDER)
        bits ^= code << width
        if length == 1 and base <= MAX_COUNT:
            return [base], bits, width
        width -= ORDER_BITS
        order = bits >> width
        bits ^= order << width
        bias, counts = base - (1 << order), []
        for _ in range(length):
            width = 2 * bits.bit_length() - width - order - 1
            code = bits >> width
            bits ^= code << width
            counts.append(code + bias)
    except ValueError:  # A negative shift.
        raise ProtocolError(f"message ends within its {length} counts") from None
    if max(counts) > MAX_COUNT:
        raise ProtocolError(f"count {max(counts)} exceeds {MAX_COUNT}")
    return counts, bits, width


def _encode_tagged_counts(tagged_counts: Sequence[int]) -> tuple[int, int]:
    """Code the counts, then their tags unless all are 0."""
    counts, tag_bits = [], 0
    for count, tag in map(split_tagged_count, tagged_counts):
        counts.append(count)
        tag_bits = tag_bits << COUNT_TAG_BITS | tag
    bits, width = _encode_counts(counts)
    tag_width = COUNT_TAG_BITS * len(counts) if tag_bits else 0
    return bits << tag_width | tag_bits, width + tag_width


def _decode_tagged_counts(bits: int, width: int, length: int) -> list[int]:
    counts, bits, width = _decode_counts(bits, width, length)
    if width >= COUNT_TAG_BITS * length:
        for index, count in enumerate(counts):
            width -= COUNT_TAG_BITS
            counts[index] = join_tagged_count(count, bits >> width & COUNT_TAG_MASK)
    return counts


def encode_block(time_code: int, readings: dict[int, int]) -> bytes:
    """`readings` maps at least one slot to its tagged count."""
    slots = sorted(readings)
    slot_bits, slot_width = _encode_slots(slots)
    count_bits, count_width = _encode_tagged_counts([readings[slot] for slot in slots])
    length_width = 2 * len(slots).bit_length() - 1
    bits = ((time_code << length_width | len(slots)) << slot_width | slot_bits) << count_width
    width = TIME_CODE_BITS + length_width + slot_width + count_width
    return ((bits | count_bits) << (-width & 7)).to_bytes(width + 7 >> 3)


def decode_block(data: bytes) -> Block:
    bits, width = int.from_bytes(data), 8 * len(data) - TIME_CODE_BITS
    try:
        time_code = bits >> width
        bits ^= time_code << width
        width = 2 * bits.bit_length() - width - 1
        length = bits >> width
    except ValueError:  # A negative shift.
        raise ProtocolError(f"block of {len(data)} bytes ends within its header") from None
    slots, bits, width = _decode_slots(bits ^ length << width, width, length)
    return time_code, slots, _decode_tagged_counts(bits, width, length)


def _read_remainder(reader: BitReader) -> tuple[int, int]:
    """Return the bits and width that end a record."""
    width = reader.remaining_bit_count
    return reader.read_bits(width), width


def write_optional(writer: BitWriter, value: int, width: int) -> None:
    """Write a 1 bit and `value`, or only a 0 bit if `value` is 0."""
    writer.write_bits(value != 0, 1)
    if value:
        writer.write_bits(value, width)


def read_optional(reader: BitReader, width: int) -> int:
    """Invert `write_optional`. A message that ends before the field yields 0."""
    return reader.read_bits(width) if reader.read_extension_flag() else 0


def write_trailer(writer: BitWriter, value: int, width: int) -> None:
    """Write the last field of a message, unless `value` is 0. `width` exceeds the padding."""
    if value:
        writer.write_bits(value, width)


def read_trailer(reader: BitReader, width: int) -> int:
    return reader.read_bits(width) if reader.remaining_bit_count >= width else 0


def write_position(writer: BitWriter, position: LogPosition) -> None:
    writer.write_unsigned(position.term, 3)
    write_integer(writer, position.log_index)


def read_position(reader: BitReader) -> LogPosition:
    position = LogPosition(read_count(reader, 2**62, 3), read_integer(reader))
    if position.log_index < 0:
        raise ProtocolError(f"log index {position.log_index} is negative")
    return position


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
    writer.write_bits(*_encode_tagged_counts([count for _, _, count in readings]))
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
    counts = _decode_tagged_counts(*_read_remainder(reader), len(keys))
    return Late([(*key, count) for key, count in zip(keys, counts, strict=True)])


def encode_run_records(
    run: Run, compute_tag: Callable[[Run], int] = attrgetter("tag")
) -> list[bytes]:
    """Each record is a part of `run`, with the result of `compute_tag` for that part."""

    def encode_part(offsets: Sequence[int]) -> bytes:
        counts = run.counts[offsets[0] : offsets[-1] + 1]
        part = run._replace(first_s=run.first_s + offsets[0], counts=counts)
        writer = BitWriter()
        writer.write_unsigned(run.slot, SLOT_ORDER)
        write_integer(writer, part.first_s)
        writer.write_unsigned(len(offsets) - 1, 2)
        writer.write_bits(*_encode_counts(counts))
        write_trailer(writer, compute_tag(part), TAG_BITS)
        return writer.to_bytes()

    bodies = encode_in_parts(range(len(run.counts)), encode_part, MAX_RECORD_BODY_BYTES)
    return [_frame_record(RUN_RECORD, body) for body in bodies]


def _read_run(reader: BitReader, slot: int) -> Run:
    first_s, length = read_integer(reader), reader.read_unsigned(2) + 1
    counts, bits, width = _decode_counts(*_read_remainder(reader), length)
    return Run(slot, first_s, counts, bits >> width - TAG_BITS if width >= TAG_BITS else 0)


def encode_status_record(status: Status) -> bytes:
    writer = BitWriter()
    writer.write_unsigned(status.slot, SLOT_ORDER)
    writer.write_bits(status.has_bad_clock, 1)
    writer.write_bits(status.floor_s is not None, 1)
    if status.floor_s is not None:
        write_integer(writer, status.floor_s)
    if status.tag or status.nonce:
        write_optional(writer, status.tag, TAG_BITS)
        write_trailer(writer, status.nonce, NONCE_BITS)
    return _frame_record(STATUS_RECORD, writer.to_bytes())


def encode_witness_record(position: LogPosition, tag: int = 0) -> bytes:
    writer = BitWriter()
    write_position(writer, position)
    write_trailer(writer, tag, WITNESS_TAG_BITS)
    return _frame_record(WITNESS_RECORD, writer.to_bytes())


def _decode_record(record_type: int, body: bytes) -> Record:
    reader = BitReader(body)
    if record_type == LATE_RECORD:
        return _read_late(reader)
    if record_type == WITNESS_RECORD:
        return Witness(read_position(reader), read_trailer(reader, WITNESS_TAG_BITS))
    slot = read_count(reader, MAX_SLOT, SLOT_ORDER)
    if record_type == RUN_RECORD:
        return _read_run(reader, slot)
    has_bad_clock = bool(reader.read_bits(1))
    floor_s = read_integer(reader) if reader.read_bits(1) else None
    tag = read_optional(reader, TAG_BITS)
    return Status(slot, has_bad_clock, floor_s, tag, read_trailer(reader, NONCE_BITS))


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
