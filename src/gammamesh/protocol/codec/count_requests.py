"""A follower's request for some counts of a log entry whose keys it has, and the leader's reply.

Both name the entry by the low bits of its index, and the counts by their place in the entry.
"""

from typing import NamedTuple

import numpy as np

from gammamesh.model.errors import ProtocolError
from gammamesh.model.kernel import compile_codec
from gammamesh.protocol.codec.bit_stream import (
    IS_INVALID,
    ONE,
    Stream,
    code_bits,
    code_selection,
    code_unsigned,
    get_written_bytes,
    is_fully_read,
    open_reader,
    open_writer,
)
from gammamesh.protocol.codec.count_codec import MODEL_SIZE, UNSEEN, code_counts
from gammamesh.protocol.codec.packed import NO_KEYS, Integers

INDEX_TAG_BITS, RANK_BITS = 12, 3
MAX_READING_COUNT = 4096


class CountRequest(NamedTuple):
    """`flags` has a 1 for each reading of the entry whose count is missing, and else a 0."""

    index_tag: int
    flags: Integers


class CountReply(NamedTuple):
    """For the follower of `rank`. `counts` is empty if the leader no longer has them."""

    index_tag: int
    rank: int
    counts: Integers


def encode_request(request: CountRequest) -> bytes:
    stream = open_writer(len(request.flags))
    _code_request(stream, *request)
    return get_written_bytes(stream)


def decode_request(data: bytes) -> CountRequest:
    stream = open_reader(data)
    request = CountRequest(*_code_request(stream, 0, NO_KEYS))
    _check_stream(stream, "request")
    return request


def encode_reply(reply: CountReply) -> bytes:
    stream = open_writer(len(reply.counts))
    _code_reply(stream, *reply)
    return get_written_bytes(stream)


def decode_reply(data: bytes) -> CountReply:
    stream = open_reader(data)
    reply = CountReply(*_code_reply(stream, 0, 0, NO_KEYS))
    _check_stream(stream, "reply")
    return reply


def _check_stream(stream: Stream, name: str) -> None:
    if not is_fully_read(stream):
        raise ProtocolError(f"a {name} for counts is malformed")


@compile_codec
def _code_length(stream: Stream, length: int, order: int) -> int:
    length = code_unsigned(stream, length, order)
    if length > MAX_READING_COUNT:
        stream[IS_INVALID] = 1
        return 0
    return length


@compile_codec
def _code_request(stream: Stream, index_tag: int, flags: Integers) -> tuple[int, Integers]:
    index_tag = code_bits(stream, index_tag, ONE * INDEX_TAG_BITS)
    coded = np.zeros(_code_length(stream, len(flags), int(ONE * 7)), np.int64)
    for index in range(min(len(flags), len(coded))):
        coded[index] = flags[index]
    code_selection(stream, coded)
    return index_tag, coded


@compile_codec
def _code_reply(
    stream: Stream, index_tag: int, rank: int, counts: Integers
) -> tuple[int, int, Integers]:
    index_tag = code_bits(stream, index_tag, ONE * INDEX_TAG_BITS)
    rank = code_bits(stream, rank, ONE * RANK_BITS)
    keys = np.zeros(_code_length(stream, len(counts), int(ONE * 4)), np.int64)
    models = np.zeros((1, MODEL_SIZE), np.int64)
    models[:] = UNSEEN
    return index_tag, rank, code_counts(stream, keys, counts, models)[1].copy()
