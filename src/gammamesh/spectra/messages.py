"""A desk's query to one spectrometer, and the answer. The mesh carries both as opaque bytes.

A query takes 6 bytes, and an answer typically 35 to 65. An answer repeats its query, so either
may be lost or repeated.
"""

from typing import NamedTuple

from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.bits import BitReader, BitWriter
from gammamesh.spectra.spectrum import BIN_COUNT

MAX_ANSWER_BYTES = 120
MAX_DURATION_S = 4095
MAX_BIN_COUNT = (1 << 24) - 1
TIME_BITS, DURATION_BITS, ORDER_BITS = 35, 12, 5


class SpectrumQuery(NamedTuple):
    """Asks for the sum of `duration_s` seconds of site time, from `first_s`.

    A background leaves out the minutes in which a source or a shower passed.
    """

    first_s: int
    duration_s: int
    is_background: bool


class SpectrumAnswer(NamedTuple):
    """`live_time_s` counts the seconds that are in `counts`. It is 0 if there are none."""

    query: SpectrumQuery
    live_time_s: int
    counts: tuple[int, ...]


def encode_query(query: SpectrumQuery) -> bytes:
    return _write_query(query).to_bytes()


def decode_query(data: bytes) -> SpectrumQuery:
    return _read_query(BitReader(data))


def encode_answer(answer: SpectrumAnswer) -> bytes:
    """Counts of up to MAX_BIN_COUNT fit MAX_ANSWER_BYTES."""
    return min((_encode_answer(answer, order) for order in range(25)), key=len)


def decode_answer(data: bytes) -> SpectrumAnswer:
    reader = BitReader(data)
    query, live_time_s = _read_query(reader), reader.read_bits(DURATION_BITS)
    order = reader.read_bits(ORDER_BITS)
    counts = tuple(reader.read_unsigned(order) for _ in range(BIN_COUNT))
    if live_time_s > query.duration_s or max(counts) > (MAX_BIN_COUNT if live_time_s else 0):
        raise ProtocolError(f"spectrum of {sum(counts)} counts in {live_time_s} s for {query}")
    return SpectrumAnswer(query, live_time_s, counts)


def _encode_answer(answer: SpectrumAnswer, order: int) -> bytes:
    writer = _write_query(answer.query)
    writer.write_bits(answer.live_time_s, DURATION_BITS)
    writer.write_bits(order, ORDER_BITS)
    for count in answer.counts:
        writer.write_unsigned(count, order)
    return writer.to_bytes()


def _write_query(query: SpectrumQuery) -> BitWriter:
    writer = BitWriter()
    writer.write_bits(query.first_s, TIME_BITS)
    writer.write_bits(query.duration_s, DURATION_BITS)
    writer.write_bits(query.is_background, 1)
    return writer


def _read_query(reader: BitReader) -> SpectrumQuery:
    first_s, duration_s = reader.read_bits(TIME_BITS), reader.read_bits(DURATION_BITS)
    return SpectrumQuery(first_s, duration_s, bool(reader.read_bits(1)))
