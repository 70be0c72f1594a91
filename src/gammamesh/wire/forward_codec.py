"""The message in which a follower passes its detectors' readings to the leader."""

from typing import NamedTuple

from gammamesh.model.reading import Floor, Reading
from gammamesh.wire.bits import BitReader, BitWriter
from gammamesh.wire.reading_codec import decode_readings, encode_readings, read_floors, write_floors

SECOND_MODULUS = 64


class Forward(NamedTuple):
    """`completed_s` is the second that this message completes, modulo `SECOND_MODULUS`."""

    completed_s: int | None
    readings: list[Reading]
    floors: list[Floor]


def encode_forward(forward: Forward) -> bytes:
    writer = BitWriter()
    writer.write_bits(forward.completed_s is not None, 1)
    writer.write_bits((forward.completed_s or 0) % SECOND_MODULUS, 6)
    write_floors(writer, forward.floors, 0)
    return writer.to_bytes() + encode_readings(forward.readings)


def decode_forward(data: bytes) -> Forward:
    reader = BitReader(data)
    is_complete, completed_s = reader.read_bits(1), reader.read_bits(6)
    floors = read_floors(reader, 0)
    readings = decode_readings(reader.read_remaining_bytes())
    return Forward(completed_s if is_complete else None, readings, floors)
