"""Consensus messages and their wire form.

In steady state the leader sends one `ShortAppend` (3 B of header) a second, and each follower one
`ShortAck` (3 B). They hold only the low bits of the term and index, so a leader uses them only
after each follower has acknowledged a full `Append` of the same term in the same link session.
"""

from hashlib import blake2s
from itertools import accumulate, pairwise
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from gammamesh.consensus.types import Delivery, Generations
from gammamesh.model.errors import ProtocolError
from gammamesh.model.intervals import Interval
from gammamesh.model.reading import LogPosition
from gammamesh.protocol.codec.bit_struct import (
    MAX_INTEGER,
    BitCodec,
    build_codec,
    read_whole_message,
)
from gammamesh.protocol.codec.bits import BitReader, BitWriter

TERM_TAG_BITS = 4
INDEX_TAG_BITS = 12
DIGEST_BYTES = 6

_SHORT_APPEND, _SHORT_ACK, _LONG_FORM, _GENERATIONS_PREFIX = range(4)
_FORM_BITS = 2
_KIND_BITS = 4


class Payload(NamedTuple):
    """An entry's data or, with its `digest`, a reference from which a follower can rebuild that."""

    data: bytes
    digest: int | None = None


TermEntries = tuple[tuple[int, Payload], ...]
"""Consecutive entries as (term, payload)."""


class Probe(Struct, frozen=True):
    """Asks for a `Status`. Serves as recovery poll, pre-vote request and ping of a quiet leader.

    A leader answers only if `is_poll`, and otherwise with its next broadcast.
    """

    poll_id: int
    last: LogPosition
    is_pre_vote: bool = False
    is_poll: bool = False


class Status(Struct, frozen=True):
    """`would_vote` is the pre-vote. `has_leader` is true on the leader itself, too.

    A leader knows that none of its entries after `commit_bound` is committed.
    """

    poll_id: int
    term: int
    last: LogPosition
    is_voter: bool
    has_leader: bool
    would_vote: bool
    is_incomplete: bool = False
    commit_bound: LogPosition | None = None


class VoteRequest(Struct, frozen=True):
    term: int
    last: LogPosition


class Vote(Struct, frozen=True):
    """`last` lets the new leader start replication at the right index."""

    term: int
    last: LogPosition
    is_granted: bool


class Append(Struct, frozen=True):
    term: int
    previous: LogPosition
    commit_index: int
    entries: TermEntries


class Ack(Struct, frozen=True):
    """The sender's durable log matches through `match_index`. Counts only if `is_voter`.

    It has received `held_count` further entries, and waits for what it needs to rebuild the first.
    """

    term: int
    match_index: int
    is_voter: bool
    held_count: int = 0


class Reject(Struct, frozen=True):
    """The sender lacks the entries after `hint`, its last that may match, through `last_index`.

    With `needs_data`, it has failed to rebuild one of them from its reference. `next_gap` holds the
    first and last index of the next entries that it lacks. `received_index` is that of the newest
    entry in its buffer, or 0 unless it is a voter. With `awaits_snapshot`, a former leader is
    sending it a snapshot, so it needs no repair yet.
    """

    term: int
    hint: LogPosition
    last_index: int
    needs_snapshot: bool
    needs_data: bool = False
    next_gap: tuple[int, int] | None = None
    received_index: int = 0
    awaits_snapshot: bool = False


class SnapshotChunk(Struct, frozen=True):
    """`checksum` is the CRC-32 of all `byte_count` bytes, and identifies the transfer.

    `attempt` rises whenever the sender rewinds, so that it can ignore obsolete answers.
    """

    term: int
    attempt: int
    position: LogPosition
    checksum: int
    byte_count: int
    offset: int
    data: bytes


class SnapshotAck(Struct, frozen=True):
    """The sender holds `offset` bytes of the snapshot. `has_gap`: the chunk began beyond them."""

    term: int
    attempt: int
    offset: int
    has_gap: bool


class SnapshotRequest(Struct, frozen=True):
    """Asks a former leader for the rest of its snapshot with `checksum`."""

    checksum: int
    offset: int


class FetchRequest(Struct, frozen=True):
    """Asks a peer for the entries at these log indexes. It replaces the earlier request."""

    gaps: tuple[Interval, ...]


class FetchReply(Struct, frozen=True):
    """The data of consecutive entries of `entry_term`."""

    previous: LogPosition
    entry_term: int
    entries: tuple[bytes, ...]


class ShortAppend(Struct, frozen=True):
    """Entries of the leader's term behind another. `commit_offset` is relative to that entry."""

    term_tag: int
    previous_tag: int
    commit_offset: int
    payloads: tuple[Payload, ...]


class ShortAck(Struct, frozen=True):
    """A voter's answer to a `ShortAppend`."""

    term_tag: int
    match_tag: int


TermMessage = VoteRequest | Vote | Append | Ack | Reject | SnapshotChunk | SnapshotAck
FetchMessage = SnapshotRequest | FetchRequest | FetchReply
Message = Probe | Status | TermMessage | ShortAppend | ShortAck | FetchMessage
AddressedMessage = tuple[tuple[int, ...], Message, Delivery]


def compute_entry_digest(data: bytes) -> int:
    return int.from_bytes(blake2s(data, digest_size=DIGEST_BYTES).digest())


def get_term_tag(term: int) -> int:
    return term % (1 << TERM_TAG_BITS)


def get_index_tag(log_index: int) -> int:
    return log_index % (1 << INDEX_TAG_BITS)


def expand_index_tag(tag: int, reference_index: int) -> int:
    """Return the index with the low bits `tag` that is nearest to `reference_index`."""
    half_range = 1 << INDEX_TAG_BITS - 1
    return reference_index + get_index_tag(tag - reference_index + half_range) - half_range


def shorten_answer(answer: Ack | Reject) -> Ack | ShortAck | Reject:
    if isinstance(answer, Ack) and answer.is_voter and not answer.held_count:
        return ShortAck(get_term_tag(answer.term), get_index_tag(answer.match_index))
    return answer


def validate_terms(message: TermMessage, sender_rank: int, replica_count: int) -> None:
    """Raise `ProtocolError` for terms that no correct replica of rank `sender_rank` sends."""
    is_request = isinstance(message, VoteRequest | Append)
    if is_request and message.term % replica_count != sender_rank:
        raise ProtocolError(f"term {message.term} does not belong to rank {sender_rank}")
    if isinstance(message, Append):
        terms = [message.previous.term, *(term for term, _ in message.entries), message.term]
        if terms != sorted(terms):
            raise ProtocolError(f"entry terms of an append in term {message.term} decrease")


# The wire form of a long message is its index here, then its fields in order: only append.
_LONG_TYPES: tuple[type[Message], ...] = (
    Probe,
    Status,
    VoteRequest,
    Vote,
    Append,
    Ack,
    Reject,
    SnapshotChunk,
    SnapshotAck,
    SnapshotRequest,
    FetchRequest,
    FetchReply,
)
_Offset = Annotated[int, Meta(ge=-MAX_INTEGER)]
_APPEND_HEADER_CODEC = build_codec(tuple[int, _Offset, int, _Offset, tuple[_Offset, ...]])
_LONG_CODECS = {kind: build_codec(kind) for kind in _LONG_TYPES if kind is not Append}
_DIGEST_CODEC = build_codec(int | None)
_SHORT_ACK_CODEC = BitCodec(
    lambda writer, ack: writer.write_bits(
        ack.term_tag << INDEX_TAG_BITS | ack.match_tag, TERM_TAG_BITS + INDEX_TAG_BITS
    ),
    lambda reader: ShortAck(reader.read_bits(TERM_TAG_BITS), reader.read_bits(INDEX_TAG_BITS)),
)


def encode_message(message: Message) -> bytes:
    writer = BitWriter()
    if isinstance(message, ShortAppend):
        writer.write_bits(_SHORT_APPEND, _FORM_BITS)
        writer.write_bits(message.term_tag, TERM_TAG_BITS)
        writer.write_bits(message.previous_tag, INDEX_TAG_BITS)
        writer.write_signed(message.commit_offset)
        writer.write_unsigned(len(message.payloads))
        return _join_payloads(writer, message.payloads)
    if isinstance(message, ShortAck):
        writer.write_bits(_SHORT_ACK, _FORM_BITS)
        _SHORT_ACK_CODEC.write(writer, message)
        return writer.to_bytes()
    writer.write_bits(_LONG_FORM, _FORM_BITS)
    writer.write_bits(_LONG_TYPES.index(type(message)), _KIND_BITS)
    if isinstance(message, Append):
        return _encode_append(writer, message)
    _LONG_CODECS[type(message)].write(writer, message)
    return writer.to_bytes()


def _encode_append(writer: BitWriter, append: Append) -> bytes:
    """Code terms relative to the leader's, and the commit index relative to the previous entry."""
    term, (previous_term, previous_index) = append.term, append.previous
    ages = tuple(term - entry_term for entry_term, _ in append.entries)
    fields = term, term - previous_term, previous_index, append.commit_index - previous_index
    _APPEND_HEADER_CODEC.write(writer, (*fields, ages))
    return _join_payloads(writer, tuple(payload for _, payload in append.entries))


def _decode_append(reader: BitReader) -> Append:
    term, term_offset, previous_index, commit_offset, ages = _APPEND_HEADER_CODEC.read(reader)
    previous = LogPosition(term - term_offset, previous_index)
    if min(previous.term, commit_index := previous_index + commit_offset) < 0:
        raise ProtocolError(f"append after {previous} has a negative term or commit index")
    entries = zip((term - age for age in ages), _split_payloads(reader, len(ages)), strict=True)
    return Append(term, previous, commit_index, tuple(entries))


def _decode_short_append(reader: BitReader) -> ShortAppend:
    tags = reader.read_bits(TERM_TAG_BITS), reader.read_bits(INDEX_TAG_BITS)
    commit_offset = reader.read_signed()
    return ShortAppend(*tags, commit_offset, _split_payloads(reader, reader.read_unsigned()))


def _join_payloads(writer: BitWriter, payloads: tuple[Payload, ...]) -> bytes:
    """End the message. Each entry starts at a byte, so that a desk can overhear a decision."""
    for _, digest in payloads:
        _DIGEST_CODEC.write(writer, digest)
    for data, _ in payloads[:-1]:
        writer.write_unsigned(len(data), 7)
    return writer.to_bytes() + b"".join(data for data, _ in payloads)


def _split_payloads(reader: BitReader, entry_count: int) -> tuple[Payload, ...]:
    digests = [_DIGEST_CODEC.read(reader) for _ in range(entry_count)]
    lengths = [reader.read_unsigned(7) for _ in range(entry_count - 1)]
    data = reader.read_remaining_bytes()
    if sum(lengths) > len(data) or (data and not entry_count):
        raise ProtocolError(f"{len(data)} bytes of an append do not hold {entry_count} entries")
    offsets = [*accumulate(lengths, initial=0), len(data)]
    return tuple(map(Payload, (data[start:end] for start, end in pairwise(offsets)), digests))


def decode_message(payload: bytes) -> Message:
    """Raise `ProtocolError` if `payload` is malformed."""
    reader = BitReader(payload)
    form = reader.read_bits(_FORM_BITS)
    if form == _SHORT_APPEND:
        return _decode_short_append(reader)
    if form == _SHORT_ACK:
        codec = _SHORT_ACK_CODEC
    elif (kind := reader.read_bits(_KIND_BITS)) < len(_LONG_TYPES) and form == _LONG_FORM:
        if _LONG_TYPES[kind] is Append:
            return _decode_append(reader)
        codec = _LONG_CODECS[_LONG_TYPES[kind]]
    else:
        raise ProtocolError(f"unknown consensus message: form {form}, kind {kind}")
    message: Message = read_whole_message(codec, reader)
    return message


def prefix_generations(generations: Generations, payload: bytes) -> bytes:
    """Return the encoded message `payload` behind its sender's `generations`, if there are any."""
    if not generations:
        return payload
    writer = BitWriter()
    writer.write_bits(_GENERATIONS_PREFIX, _FORM_BITS)
    for value in (len(generations), *generations):
        writer.write_unsigned(value)
    return writer.to_bytes() + payload


def split_generations(payload: bytes) -> tuple[Generations, bytes]:
    """Invert `prefix_generations`. Raise `ProtocolError` if the prefix is malformed."""
    reader = BitReader(payload)
    if reader.read_bits(_FORM_BITS) != _GENERATIONS_PREFIX:
        return (), payload
    generations = tuple(reader.read_unsigned() for _ in range(reader.read_unsigned()))
    if max(generations, default=0) > MAX_INTEGER:
        raise ProtocolError(f"a generation exceeds {MAX_INTEGER}")
    return generations, reader.read_remaining_bytes()
