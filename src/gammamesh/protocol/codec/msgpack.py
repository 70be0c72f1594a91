"""MessagePack decoding of untrusted payloads."""

from typing import TypeVar

import msgspec

from gammamesh.model.errors import ProtocolError

Decoded = TypeVar("Decoded")


def decode_message(decoder: "msgspec.msgpack.Decoder[Decoded]", payload: bytes) -> Decoded:
    try:
        return decoder.decode(payload)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"malformed message: {error}") from error
