"""Codes lists of integer records as differences from lists that the reader has, and sets of bits.

A record is a tuple of vectors. A vector takes one bit if it equals the one that it is coded
against, and otherwise a signed exponential Golomb code for each element.
"""

from collections.abc import Sequence
from typing import NamedTuple

from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.bits import BitReader, BitWriter
from gammamesh.protocol.codec.numbers import read_count

MAX_ELEMENT = 2**60
MAX_RECORD_COUNT = 255
MAX_DEFAULT_RUN_COUNT, MAX_ORDER = 3, 5
"""A set of bits with more runs states the Golomb orders of their gaps and lengths."""

Vector = tuple[int, ...]
Record = tuple[Vector, ...]


class RecordFormat(NamedTuple):
    """`orders` has each element's Golomb order. The first vector identifies a record in a list.

    A record that the bases lack is coded against the one before it, or else against `default`.
    """

    orders: Record
    default: Record


def write_record(writer: BitWriter, record: Record, base: Record, orders: Record) -> None:
    for vector, base_vector, vector_orders in zip(record, base, orders, strict=True):
        writer.write_bits(vector != base_vector, 1)
        if vector != base_vector:
            for value, base_value, order in zip(vector, base_vector, vector_orders, strict=True):
                writer.write_signed(value - base_value, order)


def read_record(reader: BitReader, base: Record, orders: Record) -> Record:
    record = tuple(
        tuple(value + reader.read_signed(order) for value, order in zip(*pair, strict=True))
        if reader.read_bits(1)
        else pair[0]
        for pair in zip(base, orders, strict=True)
    )
    if any(abs(value) > MAX_ELEMENT for vector in record for value in vector):
        raise ProtocolError(f"an element of a record exceeds {MAX_ELEMENT}")
    return record


def write_records(
    writer: BitWriter, records: Sequence[Record], bases: Sequence[Record], form: RecordFormat
) -> None:
    """Write the change of the count, and for each record the index of its base and its vectors.

    An index is relative to that of the previous record, and `len(bases)` means none.
    """
    indexes, expected_index = {base[0]: index for index, base in enumerate(bases)}, 0
    writer.write_signed(len(records) - len(bases))
    for previous, record in zip([form.default, *records], records, strict=False):
        index = indexes.get(record[0], len(bases))
        writer.write_signed(index - expected_index)
        is_repeated = index < len(bases) and record == bases[index]
        if index < len(bases):
            writer.write_bits(is_repeated, 1)
        if not is_repeated:
            write_record(writer, record, [*bases, previous][index], form.orders)
        expected_index = min(index + 1, len(bases))


def read_records(reader: BitReader, bases: Sequence[Record], form: RecordFormat) -> list[Record]:
    count, expected_index, records = len(bases) + reader.read_signed(), 0, [form.default]
    if not 0 <= count <= MAX_RECORD_COUNT:
        raise ProtocolError(f"record count {count} is outside 0 to {MAX_RECORD_COUNT}")
    for _ in range(count):
        index = expected_index + reader.read_signed()
        if not 0 <= index <= len(bases):
            raise ProtocolError(f"base index {index} is outside 0 to {len(bases)}")
        base = [*bases, records[-1]][index]
        is_repeated = index < len(bases) and reader.read_bits(1)
        records.append(base if is_repeated else read_record(reader, base, form.orders))
        expected_index = min(index + 1, len(bases))
    return records[1:]


def list_runs(bits: int) -> list[tuple[int, int]]:
    """Return (zero count before it, length) for each run of ones in `bits`, lowest first."""
    runs = []
    while bits:
        zero_count = (bits & -bits).bit_length() - 1
        bits >>= zero_count
        length = (~bits & bits + 1).bit_length() - 1
        bits >>= length
        runs.append((zero_count, length))
    return runs


def write_bit_set(writer: BitWriter, bits: int, width: int) -> None:
    """Write the runs of ones in `bits`, which has at most `width` bits."""
    runs = list_runs(bits)
    writer.write_unsigned(len(runs))
    gaps = [zero_count - (index > 0) for index, (zero_count, _) in enumerate(runs)]
    lengths = [length - 1 for _, length in runs]
    for values, order in zip((gaps, lengths), _get_default_orders(width), strict=True):
        if len(runs) > MAX_DEFAULT_RUN_COUNT:
            order = _choose_order(values)
            writer.write_unsigned(order, 1)
        for value in values:
            writer.write_unsigned(value, order)


def read_bit_set(reader: BitReader, width: int) -> int:
    run_count, columns, bits, end = read_count(reader, width), [], 0, -1
    for order in _get_default_orders(width):
        if run_count > MAX_DEFAULT_RUN_COUNT:
            order = read_count(reader, MAX_ORDER, 1)
        columns.append([reader.read_unsigned(order) for _ in range(run_count)])
    for gap, length in zip(*columns, strict=True):
        start, end = end + gap + 1, end + gap + length + 2
        if end > width:
            raise ProtocolError(f"a run of bits ends at {end}, beyond the width {width}")
        bits |= (1 << end) - (1 << start)
    return bits


def _get_default_orders(width: int) -> tuple[int, int]:
    """Return those of gaps and lengths. Most runs are short, and near the lowest bit."""
    return min((width // 8).bit_length(), 4), 0


def _choose_order(values: list[int]) -> int:
    def count_bits(order: int) -> int:
        return sum(2 * (value + (1 << order)).bit_length() - order for value in values)

    return min(range(MAX_ORDER + 1), key=count_bits)
