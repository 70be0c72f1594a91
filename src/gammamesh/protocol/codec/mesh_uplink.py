"""Mesh messages that carry readings toward a replica. docs/protocol.md specifies them.

The first byte of every mesh message is `kind:3 argument:5`. For these messages the argument is the
hop's sequence number.
"""

from collections.abc import Callable, Sequence
from operator import attrgetter
from typing import NamedTuple, TypeVar

from gammamesh.model.address import MAX_REPLICA_COUNT
from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import MAX_COUNT, LogPosition
from gammamesh.protocol.codec.bits import BitReader, BitWriter, decode_zigzag, encode_zigzag
from gammamesh.protocol.codec.numbers import read_count, read_integer, write_integer

KIND_MASK = 0xE0
SEQUENCE_MASK = 0x1F
ROUND, BATCH, NACK, SOLICIT, ACK, QUERY, COUNT = range(0, 0xE0, 0x20)
COUNT_ACK_FLAG = 0x20
"""COUNT takes the last two kinds. This bit between them requests an ACK."""

RUN_RECORD, STATUS_RECORD, WITNESS_RECORD = 0x40, 0x80, 0xC0
MAX_RECORD_BODY_BYTES = 64
NACK_WINDOW = 15
RANK_BITS = 3

TIME_CODE_BITS = 20
TIME_CODE_MASK = (1 << TIME_CODE_BITS) - 1
"""A time code is a second modulo 2**20, which repeats after 12 days."""
SHORT_TIME_CODE_BITS = 12
SHORT_TIME_CODE_MASK = (1 << SHORT_TIME_CODE_BITS) - 1
COUNT_HEADER_BYTES = 4
MAX_SLOT = 0xFFFF
SLOT_ORDER = 6
BASE_ORDER = 5
ORDER_BITS = 5
TAG_BITS = NONCE_BITS = 32
WITNESS_TAG_BITS = 40
COUNT_TAG_BITS = 12
COUNT_TAG_MASK = (1 << COUNT_TAG_BITS) - 1
COUNT_TAG_SHIFT = 32

Item = TypeVar("Item")


CodedReading = tuple[int, int, int]
"""(slot, time_code, tagged count)."""


class Addressees(NamedTuple):
    """The replicas that a head sends to, as a bit mask of ranks, and the rank of its parent."""

    rank_mask: int
    parent_rank: int


class Batch(NamedTuple):
    """What a detector sends its parent in one frame. `readings` are sorted, `records` encoded.

    A round is the batch that ends the second `time_code`. Any other has `time_code` None. Bit i of
    `repaired_mask` says that the content of batch `sequence - 1 - i` has been queued again.
    """

    sequence: int
    time_code: int | None
    readings: Sequence[CodedReading]
    records: bytes = b""
    requests_ack: bool = False
    repaired_mask: int = 0
    addressees: Addressees | None = None


class Count(NamedTuple):
    """A round of only the sender's own reading. The parent completes its slot and time code."""

    sequence: int
    short_time_code: int
    tagged_count: int
    requests_ack: bool = False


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


Record = Run | Status | Witness


def join_tagged_count(count: int, tag: int) -> int:
    """Return the one integer as which relays pass both on. With the tag 0 it equals `count`."""
    return count + (tag << COUNT_TAG_SHIFT)


def split_tagged_count(tagged_count: int) -> tuple[int, int]:
    """Return (count, tag)."""
    tag = tagged_count + 1 >> COUNT_TAG_SHIFT
    return tagged_count - (tag << COUNT_TAG_SHIFT), tag


def subtract_time_codes(time_code: int, reference: int, mask: int = TIME_CODE_MASK) -> int:
    """Return the difference of least magnitude. Either argument may be a whole time."""
    half = mask + 1 >> 1
    return (time_code - reference + half & mask) - half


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


def _encode_keys(readings: Sequence[CodedReading], time_code: int) -> tuple[int, int]:
    """Return (bits, width) of each reading's steps from the previous slot and time code."""
    order = get_gap_order(len(readings))
    bias, bits, total_width, previous_slot = 1 << order, 0, 0, 0
    for slot, next_code, _ in readings:
        code, time_step_code = slot - previous_slot + bias, 1
        if next_code != time_code:
            time_step_code += encode_zigzag(subtract_time_codes(next_code, time_code))
        width, step_width = 2 * code.bit_length() - order - 1, 2 * time_step_code.bit_length() - 1
        bits = (bits << width | code) << step_width | time_step_code
        total_width, previous_slot, time_code = total_width + width + step_width, slot, next_code
    return bits, total_width


def _decode_keys(
    bits: int, width: int, length: int, time_code: int
) -> tuple[list[int], list[int], int, int]:
    """Invert `_encode_keys`. Return slots, time codes, and the bits and width that follow them."""
    order = get_gap_order(length)
    bias, slot, slots, time_codes = 1 << order, 0, [], []
    try:
        for _ in range(length):
            # The slot's code and the next bit, which is the whole code of the usual time step 0.
            width = 2 * bits.bit_length() - width - order - 2
            code = bits >> width
            bits ^= code << width
            slot += (code >> 1) - bias
            if not code & 1:
                width = 2 * bits.bit_length() - width - 2
                code = bits >> width
                bits ^= code << width
                time_code = time_code + decode_zigzag(code - 1) & TIME_CODE_MASK
            slots.append(slot)
            time_codes.append(time_code)
    except ValueError:  # A negative shift.
        raise ProtocolError(f"message ends within its {length} slots") from None
    if slot > MAX_SLOT:
        raise ProtocolError(f"slot {slot} exceeds {MAX_SLOT}")
    return slots, time_codes, bits, width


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


def _encode_tagged_counts(readings: Sequence[CodedReading]) -> tuple[int, int]:
    """Code the counts, then their tags."""
    counts, tag_bits = [], 0
    for _, _, tagged_count in readings:
        tag = tagged_count + 1 >> COUNT_TAG_SHIFT
        counts.append(tagged_count - (tag << COUNT_TAG_SHIFT))
        tag_bits = tag_bits << COUNT_TAG_BITS | tag
    bits, width = _encode_counts(counts)
    tag_width = COUNT_TAG_BITS * len(counts)
    return bits << tag_width | tag_bits, width + tag_width


def _decode_readings(
    bits: int, width: int, length: int, time_code: int
) -> tuple[list[CodedReading], int]:
    """Return the readings, and the width that follows them."""
    slots, time_codes, bits, width = _decode_keys(bits, width, length, time_code)
    counts, bits, width = _decode_counts(bits, width, length)
    if width < COUNT_TAG_BITS * length:
        raise ProtocolError(f"message ends within its {length} tags")
    readings = []
    for index in range(length):
        width -= COUNT_TAG_BITS
        tag = bits >> width & COUNT_TAG_MASK
        readings.append((slots[index], time_codes[index], counts[index] + (tag << COUNT_TAG_SHIFT)))
    return readings, width


def encode_batch(batch: Batch) -> bytes:
    sequence, time_code, readings, records, requests_ack, repaired_mask, addressees = batch
    writer = BitWriter()
    kind = BATCH if time_code is None else ROUND
    if time_code is None:
        time_code = readings[0][1] if readings else 0
    header = ((kind | sequence) << TIME_CODE_BITS | time_code) << 1 | requests_ack
    writer.write_bits(header << 1 | (addressees is not None), 10 + TIME_CODE_BITS)
    if addressees is not None:
        writer.write_unsigned(addressees.rank_mask, RANK_BITS)
        writer.write_bits(addressees.parent_rank, RANK_BITS)
    writer.write_unsigned(repaired_mask)
    writer.write_unsigned(len(readings), 2)
    if readings:
        writer.write_bits(*_encode_keys(readings, time_code))
        writer.write_bits(*_encode_tagged_counts(readings))
    return writer.to_bytes() + records


def decode_batch(payload: bytes) -> Batch:
    reader = BitReader(payload)
    header = reader.read_bits(10 + TIME_CODE_BITS)
    time_code, addressees = header >> 2 & TIME_CODE_MASK, None
    readings: list[CodedReading] = []
    if header & 1:
        rank_mask = read_count(reader, (1 << MAX_REPLICA_COUNT) - 1, RANK_BITS)
        addressees = Addressees(rank_mask, reader.read_bits(RANK_BITS))
    repaired_mask = read_count(reader, (1 << NACK_WINDOW) - 1)
    length = reader.read_unsigned(2)
    bits, width = _read_remainder(reader)
    if length:
        readings, width = _decode_readings(bits, width, length, time_code)
    return Batch(
        payload[0] & SEQUENCE_MASK,
        time_code if payload[0] & KIND_MASK == ROUND else None,
        readings,
        payload[len(payload) - (width >> 3) :],
        header & 2 > 0,
        repaired_mask,
        addressees,
    )


def encode_count(count: Count) -> bytes:
    value, tag = split_tagged_count(count.tagged_count)
    header = COUNT | COUNT_ACK_FLAG * count.requests_ack | count.sequence
    header = (header << SHORT_TIME_CODE_BITS | count.short_time_code) << COUNT_TAG_BITS | tag
    return header.to_bytes(COUNT_HEADER_BYTES) + (value + 1).to_bytes(
        (value + 1).bit_length() + 7 >> 3
    )


def decode_count(payload: bytes) -> Count:
    value = int.from_bytes(payload[COUNT_HEADER_BYTES:]) - 1
    if len(payload) < COUNT_HEADER_BYTES or value > MAX_COUNT:
        raise ProtocolError(f"COUNT of {len(payload)} bytes is short or exceeds {MAX_COUNT}")
    header = int.from_bytes(payload[:COUNT_HEADER_BYTES])
    return Count(
        payload[0] & SEQUENCE_MASK,
        header >> COUNT_TAG_BITS & SHORT_TIME_CODE_MASK,
        join_tagged_count(value, header & COUNT_TAG_MASK),
        payload[0] & COUNT_ACK_FLAG > 0,
    )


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
    if record_type == WITNESS_RECORD:
        return Witness(read_position(reader), read_trailer(reader, WITNESS_TAG_BITS))
    slot = read_count(reader, MAX_SLOT, SLOT_ORDER)
    if record_type == RUN_RECORD:
        return _read_run(reader, slot)
    if record_type != STATUS_RECORD:
        raise ProtocolError(f"record type {record_type >> 6} is unknown")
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
