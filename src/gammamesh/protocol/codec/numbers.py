"""Bit codes for large integers, decimal floats and integer columns."""

import math
from collections import Counter
from collections.abc import Sequence

from gammamesh.model.errors import ProtocolError
from gammamesh.model.limit import round_limit
from gammamesh.protocol.codec.bits import BitReader, BitWriter, decode_zigzag, encode_zigzag

MIN_MAGNITUDE = 1e-9
MAX_MAGNITUDE = 1e15
MIN_LIMIT_EXPONENT = -9
MAX_LIMIT_CODE = 24 * 900
"""The code of MAX_MAGNITUDE: 900 mantissas in each power of ten from MIN_MAGNITUDE on."""

SPARSE_MODE = 7
"""A column's 3-bit mode. Lower values are the order of a dense exponential Golomb code."""


def write_integer(writer: BitWriter, value: int) -> None:
    """Write a signed integer of up to 62 bits in 6 bits more than its magnitude takes."""
    code = encode_zigzag(value) + 1
    width = code.bit_length() - 1
    writer.write_bits(width, 6)
    writer.write_bits(code ^ 1 << width, width)


def read_integer(reader: BitReader) -> int:
    width = reader.read_bits(6)
    return decode_zigzag((1 << width | reader.read_bits(width)) - 1)


def clamp_finite(value: float) -> float:
    """Limit `value` to +-MAX_MAGNITUDE. NaN and magnitudes below MIN_MAGNITUDE become 0."""
    if not abs(value) >= MIN_MAGNITUDE:
        return 0.0
    return math.copysign(min(abs(value), MAX_MAGNITUDE), value)


def round_decimal(value: float) -> float:
    """Return `value` as `read_decimal` returns it."""
    return float(f"{clamp_finite(value):.2e}")


def write_decimal(writer: BitWriter, value: float) -> None:
    """Write `value` to three significant digits: 13 bits from 1 to 99.9."""
    mantissa, exponent = f"{abs(clamp_finite(value)):.2e}".split("e")
    writer.write_bits(round_decimal(value) < 0, 1)
    writer.write_bits(int(mantissa.replace(".", "")), 10)
    writer.write_signed(-int(exponent), 1)


def read_decimal(reader: BitReader) -> float:
    sign = "-" if reader.read_bits(1) else ""
    return round_decimal(float(f"{sign}{reader.read_bits(10)}e{-reader.read_signed(1) - 2}"))


def encode_decimal(value: float) -> int:
    """Return the rank of `round_decimal(value)` among all its results. That of 0 is 0."""
    mantissa, exponent = f"{abs(clamp_finite(value)):.2e}".replace(".", "").split("e")
    code = 900 * (int(exponent) - MIN_LIMIT_EXPONENT) + int(mantissa) - 99 if int(mantissa) else 0
    return -code if value < 0 else code


def decode_decimal(code: int) -> float:
    if abs(code) > MAX_LIMIT_CODE + 1:
        raise ProtocolError(f"decimal code {code} exceeds {MAX_LIMIT_CODE + 1}")
    decade, mantissa = divmod(abs(code) - 1, 900)
    magnitude = float(f"{mantissa + 100}e{decade + MIN_LIMIT_EXPONENT - 2}") if code else 0.0
    return -magnitude if code < 0 else magnitude


def encode_limit(limit: float | None) -> int:
    """Return the code of an upper limit, rounded up to three significant digits.

    The code is 0 for None, and for a value that limits nothing: NaN, or MAX_MAGNITUDE or more.
    """
    if limit is None or not limit < MAX_MAGNITUDE:
        return 0
    code = encode_decimal(round_limit(max(limit, MIN_MAGNITUDE)) or 0.0)
    return code if code <= MAX_LIMIT_CODE else 0


def decode_limit(code: int) -> float | None:
    if code > MAX_LIMIT_CODE:
        raise ProtocolError(f"limit code {code} exceeds {MAX_LIMIT_CODE}")
    return decode_decimal(code) if code else None


def write_limit(writer: BitWriter, limit: float | None) -> None:
    writer.write_bits(encode_limit(limit), MAX_LIMIT_CODE.bit_length())


def read_limit(reader: BitReader) -> float | None:
    return decode_limit(reader.read_bits(MAX_LIMIT_CODE.bit_length()))


def write_fraction(writer: BitWriter, fraction: float) -> None:
    writer.write_bits(round(1000 * min(max(clamp_finite(fraction), 0.0), 1.0)), 10)


def read_fraction(reader: BitReader) -> float:
    return min(reader.read_bits(10), 1000) / 1000


def read_count(reader: BitReader, limit: int, order: int = 0) -> int:
    count = reader.read_unsigned(order)
    if count > limit:
        raise ProtocolError(f"count {count} exceeds {limit}")
    return count


def _list_column_codes(values: Sequence[int], mode: int) -> tuple[int, list[tuple[int, int]]]:
    """Return the reference value and the (unsigned value, order) codes of `values` in `mode`."""
    if mode != SPARSE_MODE:
        minimum = min(values)
        return minimum, [(value - minimum, mode) for value in values]
    reference = Counter(values).most_common(1)[0][0]
    codes, run_length = [], 0
    for value in values:
        if value == reference:
            run_length += 1
        else:
            codes += [(run_length, 2), (encode_zigzag(value - reference) - 1, 1)]
            run_length = 0
    return reference, [*codes, (run_length, 2)]


def _count_column_bits(values: Sequence[int], mode: int) -> int:
    _, codes = _list_column_codes(values, mode)
    return sum(2 * (value + (1 << order)).bit_length() - order - 1 for value, order in codes)


def write_column(writer: BitWriter, values: Sequence[int]) -> None:
    """Write `values`, without their count, in the shortest mode.

    Dense modes code offsets from the minimum. The sparse mode codes runs of the most common
    value and the exceptions between them.
    """
    if not values:
        return
    mode = min(range(SPARSE_MODE + 1), key=lambda mode: _count_column_bits(values, mode))
    reference, codes = _list_column_codes(values, mode)
    writer.write_bits(mode, 3)
    writer.write_signed(reference, 1)
    for value, order in codes:
        writer.write_unsigned(value, order)


def read_column(reader: BitReader, count: int) -> list[int]:
    if not count:
        return []
    mode = reader.read_bits(3)
    reference = reader.read_signed(1)
    if mode != SPARSE_MODE:
        return [reference + reader.read_unsigned(mode) for _ in range(count)]
    values = [reference] * read_count(reader, count, 2)
    while len(values) < count:
        values.append(reference + decode_zigzag(reader.read_unsigned(1) + 1))
        values += [reference] * read_count(reader, count - len(values), 2)
    return values
