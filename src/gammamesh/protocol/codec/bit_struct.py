"""Bit-packs small, frequent messages from their type annotations, at half the size of MessagePack.

An integer is its bit length as a Golomb code, and then its bits after the leading 1. One that may
be negative is zigzag-coded first. An optional value follows a flag, and a sequence its length.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

from msgspec import inspect
from msgspec.structs import astuple

from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.bits import BitReader, BitWriter, decode_zigzag, encode_zigzag

MAX_INTEGER = 2**48
"""The upper bound of an integer whose annotation has none. The lower bound is then 0."""


class BitCodec(NamedTuple):
    """`read` raises `ProtocolError` for a truncated message, or an integer out of its bounds."""

    write: Callable[[BitWriter, Any], None]
    read: Callable[[BitReader], Any]


def build_codec(annotation: Any) -> BitCodec:
    return _build_from_info(inspect.type_info(annotation))


def read_whole_message(codec: BitCodec, reader: BitReader) -> Any:
    message = codec.read(reader)
    if reader.remaining_bit_count >= 8:
        raise ProtocolError(f"{reader.remaining_bit_count} bits follow a {type(message).__name__}")
    return message


def _build_from_info(info: inspect.Type) -> BitCodec:
    match info:
        case inspect.BoolType():
            return BitCodec(lambda out, flag: out.write_bits(flag, 1), _read_flag)
        case inspect.IntType(ge=minimum, le=maximum):
            return _build_integer_codec(minimum or 0, MAX_INTEGER if maximum is None else maximum)
        case inspect.BytesType():
            return BitCodec(_write_bytes, _read_bytes)
        case inspect.UnionType(types=(item, inspect.NoneType())):
            return _build_optional_codec(_build_from_info(item))
        case inspect.VarTupleType(item_type=item):
            return _build_sequence_codec(_build_from_info(item))
        case inspect.TupleType(item_types=items):
            return _build_record_codec(items, lambda *values: values, tuple)
        case inspect.NamedTupleType(cls=cls, fields=fields):
            return _build_record_codec(tuple(field.type for field in fields), cls, tuple)
        case inspect.StructType(cls=cls, fields=fields):
            return _build_record_codec(tuple(field.type for field in fields), cls, astuple)
    raise TypeError(f"{info} has no bit codec")


def _read_flag(reader: BitReader) -> bool:
    return reader.read_bits(1) > 0


def _write_bytes(writer: BitWriter, data: bytes) -> None:
    writer.write_unsigned(len(data), 3)
    writer.write_bits(int.from_bytes(data), 8 * len(data))


def _read_bytes(reader: BitReader) -> bytes:
    byte_count = reader.read_unsigned(3)
    return reader.read_bits(8 * byte_count).to_bytes(byte_count)


def _build_integer_codec(minimum: int, maximum: int) -> BitCodec:
    def write_integer(writer: BitWriter, value: int) -> None:
        code = encode_zigzag(value) if minimum < 0 else value
        writer.write_unsigned(bit_count := code.bit_length(), 2)
        if bit_count:
            writer.write_bits(code - (1 << bit_count - 1), bit_count - 1)

    def read_integer(reader: BitReader) -> int:
        bit_count = reader.read_unsigned(2)
        code = bit_count and reader.read_bits(bit_count - 1) | 1 << bit_count - 1
        value = decode_zigzag(code) if minimum < 0 else code
        if not minimum <= value <= maximum:
            raise ProtocolError(f"an integer of {bit_count} bits is outside {minimum} to {maximum}")
        return value

    return BitCodec(write_integer, read_integer)


def _build_optional_codec(item: BitCodec) -> BitCodec:
    def write_optional(writer: BitWriter, value: Any) -> None:
        writer.write_bits(value is not None, 1)
        if value is not None:
            item.write(writer, value)

    return BitCodec(
        write_optional, lambda reader: item.read(reader) if _read_flag(reader) else None
    )


def _build_sequence_codec(item: BitCodec) -> BitCodec:
    def write_sequence(writer: BitWriter, values: tuple[Any, ...]) -> None:
        writer.write_unsigned(len(values))
        for value in values:
            item.write(writer, value)

    def read_sequence(reader: BitReader) -> tuple[Any, ...]:
        return tuple(item.read(reader) for _ in range(reader.read_unsigned()))

    return BitCodec(write_sequence, read_sequence)


def _build_record_codec(
    field_types: tuple[inspect.Type, ...],
    create_record: Callable[..., Any],
    list_values: Callable[[Any], tuple[Any, ...]],
) -> BitCodec:
    codecs = [_build_from_info(field_type) for field_type in field_types]

    def write_record(writer: BitWriter, record: Any) -> None:
        for codec, value in zip(codecs, list_values(record), strict=True):
            codec.write(writer, value)

    return BitCodec(write_record, lambda reader: create_record(*[c.read(reader) for c in codecs]))
