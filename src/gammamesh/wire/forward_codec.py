"""The message in which a follower passes its detectors' readings to the leader."""

from typing import NamedTuple

from gammamesh.wire.packed import Integers, PackedReadings
from gammamesh.wire.reading_codec import decode_block, encode_block

SECOND_MODULUS = 128


class Forward(NamedTuple):
    """`completed_s` is the second that this message completes, modulo `SECOND_MODULUS`."""

    completed_s: int | None
    readings: PackedReadings
    floors: Integers


def encode_forward(forward: Forward) -> bytes:
    marker = SECOND_MODULUS if forward.completed_s is None else forward.completed_s % SECOND_MODULUS
    return marker.to_bytes() + encode_block(forward.readings, forward.floors)


def decode_forward(data: bytes) -> Forward:
    readings, floors = decode_block(data[1:])
    return Forward(data[0] if data[0] < SECOND_MODULUS else None, readings, floors)
