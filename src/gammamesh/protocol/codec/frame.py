"""The radio frame: a 16-byte link header, up to 233 bytes of chunks, and a 6-byte MAC.

Header, big-endian:

    destination u32, source u32
    counter     u16   low bits of the sender's frame counter; the MAC covers all 48 bits
    ack         u16   low bits of the highest counter received from the peer
    ack_mask    u16   bit i is set if counter `ack - 1 - i` was received
    descriptor  u16   of the first chunk

A descriptor is `more:1 kind:2 priority:2 sequence:11`. With `more` set, the chunk is a length byte,
its data and the next descriptor. Otherwise its data extends to the MAC. A frame with one message
therefore has no overhead beyond the header and the MAC.
"""

import struct
from hashlib import blake2s
from hmac import compare_digest

from gammamesh.model.errors import ProtocolError

HEADER = struct.Struct(">IIHHHH")
ADDRESSES = struct.Struct(">II")
HEADER_BYTES = HEADER.size
MAC_BYTES = 6
MAX_FRAME_BYTES = 255
FRAME_OVERHEAD_BYTES = HEADER_BYTES + MAC_BYTES
MAX_FRAME_PAYLOAD_BYTES = MAX_FRAME_BYTES - FRAME_OVERHEAD_BYTES
CHUNK_OVERHEAD_BYTES = 3
"""The cost of each chunk after the first."""

NONCE_BYTES = 8

# Descriptors of kind 0 describe the whole frame, which then has no chunks.
ACK_ONLY = 0x0000
HELLO = 0x0001
WELCOME = 0x0002

MORE = 0x8000
UNRELIABLE = 0x2000
RELIABLE = 0x4000
"""Set on every segment of a reliable stream."""
FINAL = 0x2000
"""With `RELIABLE`: this segment ends its message."""
PRIORITY_SHIFT = 11
SEQUENCE_MASK = 0x07FF
SEGMENT_ID_MASK = 0x1FFF
"""Priority and sequence, which together identify a segment."""

Chunk = tuple[int, bytes]
"""(descriptor without `MORE`, data)."""


def create_authenticator(key: bytes) -> blake2s:
    return blake2s(key=key, digest_size=MAC_BYTES)


def derive_session_key(link_key: bytes, lower_nonce: bytes, higher_nonce: bytes) -> bytes:
    """`lower_nonce` is the nonce of the station with the lower address."""
    return blake2s(lower_nonce + higher_nonce, key=link_key, person=b"gmsh-v1").digest()


def seal_frame(authenticator: blake2s, counter: int, body: bytes) -> bytes:
    """Return `body` (header and chunks) followed by its MAC."""
    state = authenticator.copy()
    state.update(counter.to_bytes(6) + body)
    return body + state.digest()


def is_authentic(authenticator: blake2s, counter: int, frame: bytes) -> bool:
    state = authenticator.copy()
    state.update(counter.to_bytes(6) + frame[:-MAC_BYTES])
    return compare_digest(state.digest(), frame[-MAC_BYTES:])


def join_chunks(chunks: list[Chunk]) -> tuple[int, bytes]:
    """Return the header's descriptor and the payload that carry `chunks`."""
    descriptor, payload = chunks[-1]
    for previous_descriptor, data in chunks[-2::-1]:
        payload = len(data).to_bytes(1) + data + descriptor.to_bytes(2) + payload
        descriptor = previous_descriptor | MORE
    return descriptor, payload


def split_chunks(descriptor: int, payload: bytes) -> list[Chunk]:
    """Invert `join_chunks`."""
    chunks = []
    while descriptor & MORE:
        if not payload or len(payload) < payload[0] + CHUNK_OVERHEAD_BYTES:
            raise ProtocolError(f"chunk exceeds the remaining {len(payload)} bytes of its frame")
        end = payload[0] + 1
        chunks.append((descriptor ^ MORE, payload[1:end]))
        descriptor = payload[end] << 8 | payload[end + 1]
        payload = payload[end + 2 :]
    chunks.append((descriptor, payload))
    return chunks
