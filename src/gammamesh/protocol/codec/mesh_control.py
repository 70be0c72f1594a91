"""Mesh messages for acknowledgement, hop recovery, routing and queries. See docs/protocol.md."""

from collections.abc import Sequence
from typing import NamedTuple

from gammamesh.model.errors import ProtocolError
from gammamesh.model.intervals import Interval
from gammamesh.model.reading import LogPosition
from gammamesh.protocol.codec.bits import BitReader, BitWriter, decode_zigzag, encode_zigzag
from gammamesh.protocol.codec.mesh_uplink import (
    ACK,
    MAX_SLOT,
    NACK,
    NACK_WINDOW,
    QUERY,
    SEQUENCE_MASK,
    SLOT_ORDER,
    SOLICIT,
    TAG_BITS,
    WITNESS_TAG_BITS,
    Witness,
    get_gap_order,
    read_optional,
    read_position,
    read_trailer,
    write_optional,
    write_position,
    write_trailer,
)
from gammamesh.protocol.codec.numbers import read_count, read_integer, write_integer

TICKS_PER_S = 16
EPOCH_BITS = 39
EPOCH_MASK = (1 << EPOCH_BITS) - 1
FRACTION_BITS = 4
EPOCH_STEP_ORDER = 6
AGE_BITS = 10
AGE_MASK = (1 << AGE_BITS) - 1
ACK_HEADER_BITS = 9 + EPOCH_BITS + AGE_BITS
MAX_TIME_S = 2**40
"""Bounds every time and duration, so that their sums and differences can be encoded again."""
NO_EPOCH = -1
NO_ROUTE = 15
TOKEN_BITS = 8
MAX_QUERY_BYTES = 120
MAX_REQUEST_COUNT = 4
MAX_REQUEST_S = 256


class AckProof(NamedTuple):
    """The `tag` of a `SlotAck`, and the values that it covers besides the entry's own.

    They are those of the replica's `Ack`, since a relay may send the entry in a later one. An
    entry has an `epoch` only if it answers a nonce.
    """

    witness: Witness
    time_correction_s: int
    epoch: int | None = None
    tag: int = 0


class SlotAck(NamedTuple):
    """The region has committed, or given up on, each second through `head_s` outside `awaited`.

    `requests` lists the seconds that the detector should send again now. A relay can forge them,
    and all of an entry that has no `proof`.
    """

    slot: int
    head_s: int
    awaited: Interval | None = None
    requests: Sequence[Interval] = ()
    proof: AckProof | None = None


class Ack(NamedTuple):
    """A parent's message to its children, and its offer to detectors that solicit a route.

    `beacon` is the region's time when transmission starts and `epoch` its time when a replica
    issued this route, both in ticks. `hop_count` is the sender's distance from that replica, at
    most 14, or `NO_ROUTE`. A replica `is_busy` while it leads, a relay if its route is overloaded.
    `witness` is the highest commit that the sender knows. `time_correction_s` is the region's log
    time less site time. Every other time in the mesh is log time. Only a replica sends a
    `witness_tag`. `echoes` has the (slot, token) of each solicitation that this answers.
    """

    beacon: int
    epoch: int
    hop_count: int
    is_serving: bool
    is_busy: bool
    witness: LogPosition
    slot_acks: Sequence[SlotAck]
    time_correction_s: int = 0
    witness_tag: int = 0
    echoes: Sequence[tuple[int, int]] = ()


class Solicit(NamedTuple):
    """The request of the detector in `slot` for a route newer than `epoch`.

    An answer that repeats `token` bounds the delay of its beacon. A detector that has a log time
    tells it to replicas, to a tick, with its `time_correction_s`.
    """

    slot: int
    token: int
    epoch: int
    witness: LogPosition
    time_s: float | None = None
    time_correction_s: int = 0
    witness_tag: int = 0


class Nack(NamedTuple):
    """Which batches a parent lacks from the child in `slot`, whose newest it has is `sequence`.

    Bit i of `missing_mask` stands for `sequence - 1 - i`. `is_overdue` stands for all later ones.
    """

    slot: int
    sequence: int
    missing_mask: int
    is_overdue: bool = False


class Query(NamedTuple):
    """Opaque `data` for the detector in `slot`, or with `is_answer` from it, under its `tag`."""

    slot: int
    data: bytes
    is_answer: bool = False
    tag: int = 0


def _write_correction(writer: BitWriter, correction_s: int) -> None:
    writer.write_bits(correction_s != 0, 1)
    if correction_s:
        write_integer(writer, correction_s)


def _read_correction(reader: BitReader) -> int:
    correction_s = read_integer(reader) if reader.read_extension_flag() else 0
    if not 0 <= correction_s <= MAX_TIME_S:
        raise ProtocolError(f"time correction {correction_s} is outside 0 to {MAX_TIME_S}")
    return correction_s


def _write_proofs(writer: BitWriter, ack: Ack) -> None:
    """A proof omits its witness and correction if the previous one, or `ack`, has the same."""
    write_optional(writer, ack.witness_tag, WITNESS_TAG_BITS)
    previous = Witness(ack.witness, ack.witness_tag), ack.time_correction_s
    for slot_ack in ack.slot_acks:
        write_optional(writer, slot_ack.proof.tag if slot_ack.proof else 0, TAG_BITS)
        if slot_ack.proof is None:
            continue
        witness, correction_s, epoch, _ = slot_ack.proof
        writer.write_bits((witness, correction_s) != previous, 1)
        if (witness, correction_s) != previous:
            writer.write_bits(witness.position != ack.witness, 1)
            if witness.position != ack.witness:
                write_position(writer, witness.position)
            writer.write_bits(witness.tag, WITNESS_TAG_BITS)
            _write_correction(writer, correction_s)
        writer.write_bits(epoch is not None, 1)
        if epoch is not None:
            writer.write_signed(ack.epoch - epoch, EPOCH_STEP_ORDER)
        previous = witness, correction_s


def _read_proofs(reader: BitReader, ack: Ack) -> Ack:
    witness_tag = read_optional(reader, WITNESS_TAG_BITS)
    witness, correction_s, slot_acks = Witness(ack.witness, witness_tag), ack.time_correction_s, []
    for slot_ack in ack.slot_acks:
        proof = epoch = None
        if tag := read_optional(reader, TAG_BITS):
            if reader.read_bits(1):
                position = read_position(reader) if reader.read_bits(1) else ack.witness
                witness = Witness(position, reader.read_bits(WITNESS_TAG_BITS))
                correction_s = _read_correction(reader)
            if reader.read_bits(1):
                epoch = ack.epoch - reader.read_signed(EPOCH_STEP_ORDER) & EPOCH_MASK
            proof = AckProof(witness, correction_s, epoch, tag)
        slot_acks.append(SlotAck(*slot_ack[:4], proof))
    return ack._replace(slot_acks=slot_acks, witness_tag=witness_tag)


def encode_ack(ack: Ack) -> bytes:
    """`ack.slot_acks` ascend by slot."""
    beacon, epoch, hop_count, is_serving, is_busy, witness, slot_acks, correction_s = ack[:8]
    age = min(max(beacon - epoch, 0), AGE_MASK)
    flags = (ACK | hop_count << 1 | is_serving) << 1 | is_busy
    writer = BitWriter()
    writer.write_bits((flags << EPOCH_BITS | epoch) << AGE_BITS | age, ACK_HEADER_BITS)
    write_position(writer, witness)
    writer.write_unsigned(len(ack.echoes))
    for slot, token in ack.echoes:
        writer.write_unsigned(slot, SLOT_ORDER)
        writer.write_bits(token, TOKEN_BITS)
    writer.write_unsigned(len(slot_acks), 1)
    order, next_slot, previous_head_s = get_gap_order(len(slot_acks)), 0, epoch // TICKS_PER_S
    for slot, head_s, awaited, requests, _ in slot_acks:
        has_details = awaited is not None or bool(requests)
        writer.write_unsigned(slot - next_slot, order)
        writer.write_unsigned(encode_zigzag(previous_head_s - head_s) << 1 | has_details, 1)
        next_slot, previous_head_s = slot + 1, head_s
        if has_details:
            writer.write_unsigned(len(requests) << 1 | (awaited is not None), 1)
            for first_s, last_s in requests if awaited is None else (awaited, *requests):
                writer.write_signed(head_s - last_s, 4)
                writer.write_unsigned(last_s - first_s, 3)
    has_tags = ack.witness_tag or any(slot_ack.proof for slot_ack in slot_acks)
    if correction_s or has_tags:
        _write_correction(writer, correction_s)
    if has_tags:
        _write_proofs(writer, ack)
    return writer.to_bytes()


def _read_interval(reader: BitReader, head_s: int, max_length_s: int) -> Interval:
    last_s = head_s - decode_zigzag(read_count(reader, MAX_TIME_S, 4))
    return last_s - read_count(reader, max_length_s - 1, 3), last_s


def _read_details(reader: BitReader, slot: int, head_s: int) -> SlotAck:
    code = read_count(reader, 2 * MAX_REQUEST_COUNT + 1, 1)
    awaited = _read_interval(reader, head_s, MAX_TIME_S) if code & 1 else None
    requests = [_read_interval(reader, head_s, MAX_REQUEST_S) for _ in range(code >> 1)]
    return SlotAck(slot, head_s, awaited, requests or ())


def decode_ack(payload: bytes) -> Ack:
    reader = BitReader(payload)
    header = reader.read_bits(ACK_HEADER_BITS)
    flags, epoch = header >> EPOCH_BITS + AGE_BITS, header >> AGE_BITS & EPOCH_MASK
    witness = read_position(reader)
    echoes = tuple(
        (reader.read_unsigned(SLOT_ORDER), reader.read_bits(TOKEN_BITS))
        for _ in range(reader.read_unsigned())
    )
    slot_count = reader.read_unsigned(1)
    order, slot, head_s, slot_acks = get_gap_order(slot_count), -1, epoch // TICKS_PER_S, []
    for _ in range(slot_count):
        slot += reader.read_unsigned(order) + 1
        code = reader.read_unsigned(1)
        head_s -= decode_zigzag(code >> 1)
        if slot > MAX_SLOT or not -1 <= head_s <= MAX_TIME_S:
            raise ProtocolError(f"slot {slot} or its head {head_s} is out of range")
        slot_acks.append(_read_details(reader, slot, head_s) if code & 1 else SlotAck(slot, head_s))
    beacon, hop_count = epoch + (header & AGE_MASK), flags >> 2 & NO_ROUTE
    correction_s = _read_correction(reader)
    is_serving, is_busy = flags & 2 > 0, flags & 1 > 0
    route = beacon, epoch, hop_count, is_serving, is_busy
    ack = Ack(*route, witness, slot_acks, correction_s, 0, echoes)
    return _read_proofs(reader, ack) if reader.remaining_bit_count >= TAG_BITS else ack


def encode_solicit(solicit: Solicit) -> bytes:
    writer = BitWriter()
    writer.write_bits(SOLICIT, 8)
    writer.write_bits(solicit.token, TOKEN_BITS)
    writer.write_unsigned(solicit.slot, SLOT_ORDER)
    write_integer(writer, solicit.epoch)
    write_position(writer, solicit.witness)
    if solicit.time_s is not None or solicit.witness_tag:
        writer.write_bits(solicit.time_s is not None, 1)
    if solicit.time_s is not None:
        whole_s = round(solicit.time_s)
        write_integer(writer, whole_s)
        write_integer(writer, solicit.time_correction_s)
        code = round((solicit.time_s - whole_s + 0.5) * TICKS_PER_S)
        write_optional(writer, min(max(code, 1), TICKS_PER_S - 1), FRACTION_BITS)
    write_trailer(writer, solicit.witness_tag, WITNESS_TAG_BITS)
    return writer.to_bytes()


def decode_solicit(payload: bytes) -> Solicit:
    reader = BitReader(payload[1:])
    token, slot = reader.read_bits(TOKEN_BITS), read_count(reader, MAX_SLOT, SLOT_ORDER)
    epoch, witness = read_integer(reader), read_position(reader)
    time_s: float | None = None
    correction_s = 0
    if reader.read_extension_flag():
        time_s, correction_s = read_integer(reader), read_integer(reader)
        if code := read_optional(reader, FRACTION_BITS):
            time_s += code / TICKS_PER_S - 0.5
    witness_tag = read_trailer(reader, WITNESS_TAG_BITS)
    return Solicit(slot, token, epoch, witness, time_s, correction_s, witness_tag)


def encode_nacks(nacks: Sequence[Nack]) -> bytes:
    """The header's argument is the number of `nacks`, 1 to 32, less 1."""
    writer = BitWriter()
    writer.write_bits(NACK | len(nacks) - 1, 8)
    for slot, sequence, missing_mask, is_overdue in nacks:
        writer.write_unsigned(slot, SLOT_ORDER)
        writer.write_bits(sequence << 1 | is_overdue, SEQUENCE_MASK.bit_length() + 1)
        writer.write_unsigned(missing_mask, 1)
    return writer.to_bytes()


def decode_nacks(payload: bytes) -> list[Nack]:
    reader, nacks = BitReader(payload), []
    for _ in range((reader.read_bits(8) & SEQUENCE_MASK) + 1):
        slot = read_count(reader, MAX_SLOT, SLOT_ORDER)
        code = reader.read_bits(SEQUENCE_MASK.bit_length() + 1)
        missing_mask = read_count(reader, (1 << NACK_WINDOW) - 1, 1)
        nacks.append(Nack(slot, code >> 1, missing_mask, code & 1 > 0))
    return nacks


def encode_query(query: Query) -> bytes:
    if len(query.data) > MAX_QUERY_BYTES:
        raise ValueError(f"query data of {len(query.data)} bytes exceeds {MAX_QUERY_BYTES}")
    header = (QUERY | query.is_answer).to_bytes(1) + query.slot.to_bytes(2)
    return header + (query.tag.to_bytes(TAG_BITS // 8) if query.is_answer else b"") + query.data


def decode_query(payload: bytes) -> Query:
    reader = BitReader(payload)
    is_answer, slot = reader.read_bits(8) & 1 > 0, reader.read_bits(16)
    tag = reader.read_bits(TAG_BITS) if is_answer else 0
    if len(data := reader.read_remaining_bytes()) > MAX_QUERY_BYTES:
        raise ProtocolError(f"query data of {len(data)} bytes exceeds {MAX_QUERY_BYTES}")
    return Query(slot, data, is_answer, tag)
