"""Self-contained blocks of readings, for backfill, halo exchange and archive queries.

A block holds a time origin, the keys and the counts.
"""

from collections.abc import Iterable

import numpy as np

from gammamesh.model.errors import ProtocolError
from gammamesh.model.kernel import compile_codec
from gammamesh.model.reading import Reading
from gammamesh.protocol.codec.bit_stream import (
    ONE,
    Stream,
    code_keys,
    code_unsigned,
    get_written_bytes,
    is_fully_read,
    open_reader,
    open_writer,
)
from gammamesh.protocol.codec.count_codec import MODEL_SIZE, UNSEEN, code_counts
from gammamesh.protocol.codec.packed import (
    TIME_BITS,
    TIME_MASK,
    Integers,
    PackedReadings,
    pack_readings,
    sort_readings,
    unpack_readings,
)

ORIGIN_ORDER = 16


def encode_block(readings: PackedReadings) -> bytes:
    """`readings` are distinct and in any order."""
    return get_written_bytes(_write_block(sort_readings(readings)))


def decode_block(data: bytes) -> PackedReadings:
    """Return the readings, sorted."""
    readings, is_valid = _read_block(data)
    if not is_valid:
        raise ProtocolError(f"{len(data)} bytes are not a block of readings")
    return readings


def encode_readings(readings: Iterable[Reading]) -> bytes:
    return encode_block(pack_readings(list(readings)))


def decode_readings(data: bytes) -> list[Reading]:
    return unpack_readings(decode_block(data))


@compile_codec
def _code_block(stream: Stream, keys: Integers, counts: Integers) -> PackedReadings:
    origin_s = code_unsigned(stream, keys[0] & TIME_MASK if len(keys) else 0, ONE * ORIGIN_ORDER)
    keys = code_keys(stream, keys, origin_s)
    models = np.zeros(((keys[-1] >> TIME_BITS) + 1 if len(keys) else 0, MODEL_SIZE), np.int64)
    models[:] = UNSEEN
    return code_counts(stream, keys, counts, models)


@compile_codec
def _write_block(readings: PackedReadings) -> Stream:
    stream = open_writer(readings.shape[1])
    _code_block(stream, readings[0], readings[1])
    return stream


@compile_codec
def _read_block(data: bytes) -> tuple[PackedReadings, bool]:
    stream, empty = open_reader(data), np.zeros(0, np.int64)
    return _code_block(stream, empty, empty), is_fully_read(stream)
