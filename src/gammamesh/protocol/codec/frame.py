"""The radio frame: a 16-byte header and encrypted sections, one for each set of addressees.

    destination u32   the addressee of a frame with one, else `BROADCAST_ADDRESS`
    source      u32
    counter     u32   of the transmitter's frames
    sections          the first one's selector and first 3 bytes complete the header

A section is a selector, a length byte unless it is the last, and an AES-CCM ciphertext with its
tag. The plaintext is the content, and for several addressees a short pairwise tag of each. The
content is one plain message, or chunks. docs/link-layer.md specifies every field.
"""

import struct
from enum import IntEnum
from hashlib import blake2s
from hmac import compare_digest
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESCCM

from gammamesh.model.address import is_desk, is_detector, is_replica, split_replica_address
from gammamesh.model.errors import ProtocolError

ADDRESSES = struct.Struct(">II")
PREFIX = struct.Struct(">III")
PREFIX_BYTES = PREFIX.size
HEADER_BYTES = 16
BROADCAST_ADDRESS = 0xFFFF_FFFF
MAX_COUNTER = 0xFFFF_FFFF
MAX_FRAME_BYTES = 255
TAG_BYTES = 6
SHORT_TAG_BYTES = 4
"""For a link with a detector at one end, and for a section that also has member tags."""
LONG_MEMBER_TAG_BYTES = 4
MIN_FRAME_BYTES = HEADER_BYTES + SHORT_TAG_BYTES
MIN_CONTENT_BYTES = HEADER_BYTES - PREFIX_BYTES - 1
FRAME_OVERHEAD_BYTES = HEADER_BYTES + TAG_BYTES
MAX_FRAME_PAYLOAD_BYTES = MAX_FRAME_BYTES - FRAME_OVERHEAD_BYTES
"""A message of this size to one peer always fits a frame."""
CIPHER_KEY_BYTES = 16
NEIGHBOR_KEY_BYTES = 12

HANDSHAKE_HEADER = struct.Struct(">IIHHHH")
"""Destination, source, protocol version, 0, 0 and kind. All releases share this layout."""
HELLO = 0x0001
VERSION_1_WELCOME = 0x0002
HANDSHAKE_KINDS = {kind.to_bytes(6): kind for kind in (HELLO, VERSION_1_WELCOME)}
"""By bytes 10 to 15 of a frame. No other frame matches, as a selector is never 0."""
NONCE_BYTES = 8

# The bits of a selector.
MORE_SECTIONS = 0x01
PLAIN = 0x02
LONG_TAGS = 0x04
AUDIENCE_SHIFT = 3
MEMBERS_SHIFT = 5
UNICAST = LONG_TAGS
"""The selector of a frame's only section, if that is for the header's destination alone."""
WELCOME = 1 << AUDIENCE_SHIFT
"""As `UNICAST`, but a handshake nonce precedes the ciphertext, and the content is an offer."""

# The descriptors of chunks. Those of reliable segments have two bytes, and the others one.
MESSAGE = 0x01
OFFER = 0x02
ACK_REQUEST = 0x03
FRAGMENT = 0x04
LAST_FRAGMENT = 0x05
ACK = 0x20
"""Plus the position, among the section's members, of the one whose frames it acknowledges."""
MAX_ACK_POSITION = 0x1F
MORE_CHUNKS = 0x80
"""In a descriptor's first byte: a length byte precedes the data."""
RELIABLE = 0x4000
FINAL = 0x2000
"""With `RELIABLE`: this segment ends its message."""
PRIORITY_SHIFT = 11
SEQUENCE_MASK = 0x07FF
SEGMENT_ID_MASK = 0x1FFF
"""Priority and sequence, which together identify a segment."""

Chunk = tuple[int, bytes]
"""(descriptor without `MORE_CHUNKS`, data)."""

SINGLE_BYTES = [bytes([value]) for value in range(256)]


class Audience(IntEnum):
    """The peers of a transmitter that share one of its keys.

    `REGION` is a replica's desks and the other replicas of its region.
    """

    DETECTORS = 0
    REGION = 1
    OTHER_REPLICAS = 2


MEMBER_TAG_BYTES = (1, 3, 1)
AUDIENCE_TAG_BYTES = (SHORT_TAG_BYTES, SHORT_TAG_BYTES, TAG_BYTES)
"""Both are indexed by `Audience`."""


class SessionKeys(NamedTuple):
    cipher: AESCCM
    member_key: bytes


def find_audience(sender: int, peer: int) -> Audience:
    if is_detector(peer):
        return Audience.DETECTORS
    if is_desk(peer) or split_replica_address(sender)[0] == split_replica_address(peer)[0]:
        return Audience.REGION
    return Audience.OTHER_REPLICAS


def get_pairwise_tag_bytes(address: int, peer: int) -> int:
    return SHORT_TAG_BYTES if is_detector(min(address, peer)) else TAG_BYTES


def get_short_tag_bytes(sender: int, peer: int) -> int:
    """Return the size of a member tag from `sender` to `peer`, until `peer` requires long ones."""
    audience = find_audience(sender, peer)
    return MEMBER_TAG_BYTES[audience] * (audience != Audience.OTHER_REPLICAS or is_replica(sender))


def derive_session_keys(
    link_key: bytes, lower_nonce: bytes, higher_nonce: bytes, tag_bytes: int
) -> SessionKeys:
    """`lower_nonce` is the nonce of the station with the lower address."""
    secret = blake2s(lower_nonce + higher_nonce, key=link_key, person=b"gmsh-v2").digest()
    return SessionKeys(AESCCM(secret[:CIPHER_KEY_BYTES], tag_bytes), secret[CIPHER_KEY_BYTES:])


def create_audience_cipher(key: bytes, audience: Audience) -> AESCCM:
    return AESCCM(key, AUDIENCE_TAG_BYTES[audience])


def compute_member_tag(key: bytes, signed: bytes, size: int) -> bytes:
    """`signed` is the section's nonce, the frame's layout and the section's content."""
    return blake2s(signed, key=key, digest_size=LONG_MEMBER_TAG_BYTES).digest()[:size]


def build_nonce(prefix: bytes, section_index: int) -> bytes:
    """`prefix` is the frame, or at least its first `PREFIX_BYTES`."""
    return prefix[4:PREFIX_BYTES] + SINGLE_BYTES[section_index]


def decrypt_section(cipher: AESCCM, nonce: bytes, data: bytes, layout: bytes) -> bytes | None:
    """Return None if the section is not authentic."""
    try:
        return cipher.decrypt(nonce, data, layout)
    except InvalidTag:
        return None


def seal_welcome(prefix: bytes, keys: SessionKeys, own_nonce: bytes, offer: bytes) -> bytes:
    head = SINGLE_BYTES[WELCOME] + own_nonce
    return prefix + head + keys.cipher.encrypt(build_nonce(prefix, 0), offer, head)


def get_welcome_nonce(frame: bytes) -> bytes:
    return frame[PREFIX_BYTES + 1 :][:NONCE_BYTES]


def open_welcome(frame: bytes, keys: SessionKeys) -> bytes | None:
    """Return the offer, or None if `frame` is not authentic."""
    start = PREFIX_BYTES + 1 + NONCE_BYTES
    nonce, head = build_nonce(frame, 0), frame[PREFIX_BYTES:start]
    return decrypt_section(keys.cipher, nonce, frame[start:], head)


def seal_handshake(link_key: bytes, body: bytes) -> bytes:
    """Return `body` (header and nonce) followed by its MAC."""
    return body + blake2s(bytes(6) + body, key=link_key, digest_size=TAG_BYTES).digest()


def is_authentic_handshake(link_key: bytes, frame: bytes) -> bool:
    return compare_digest(seal_handshake(link_key, frame[:-TAG_BYTES]), frame)


def measure_selector(selector: int) -> int:
    return (selector.bit_length() + 6) // 7


def encode_selector(selector: int) -> bytes:
    """Seven bits a byte, low bits first. The top bit says that another byte follows."""
    if selector < 0x80:
        return SINGLE_BYTES[selector]
    return SINGLE_BYTES[selector & 0x7F | 0x80] + encode_selector(selector >> 7)


def split_sections(frame: bytes) -> tuple[list[tuple[int, bytes]], bytes]:
    """Return each section's (selector, ciphertext), and the frame's layout.

    The layout is the frame's size and all selectors and lengths. Every tag covers it, so nobody
    can remove a section from a frame that its addressee then acknowledges as a whole.
    """
    sections, layout, offset = [], SINGLE_BYTES[len(frame)], PREFIX_BYTES
    try:
        while True:
            start, selector, shift = offset, 0, 0
            while frame[offset] & 0x80:
                selector |= (frame[offset] & 0x7F) << shift
                offset, shift = offset + 1, shift + 7
            selector |= frame[offset] << shift
            offset += 1
            if not selector & MORE_SECTIONS:
                sections.append((selector, frame[offset:]))
                return sections, layout + frame[start:offset]
            end = offset + 1 + frame[offset]
            layout += frame[start : offset + 1]
            sections.append((selector, frame[offset + 1 : end]))
            offset = end
    except IndexError:
        raise ProtocolError(f"a section exceeds its frame of {len(frame)} bytes") from None


def join_chunks(chunks: list[Chunk]) -> bytes:
    """Return the content that carries `chunks`. It has at least `MIN_CONTENT_BYTES`."""
    content, last_index = b"", len(chunks) - 1
    for index, (descriptor, data) in enumerate(chunks):
        size = 2 if descriptor & RELIABLE else 1
        if index < last_index or len(content) + size + len(data) < MIN_CONTENT_BYTES:
            descriptor |= MORE_CHUNKS << 8 * (size - 1)
            data = SINGLE_BYTES[len(data)] + data
        content += descriptor.to_bytes(size) + data
    return content


def split_chunks(content: bytes) -> list[Chunk]:
    """Invert `join_chunks`."""
    chunks, offset, size = [], 0, len(content)
    while offset < size:
        first_byte = content[offset]
        start = offset + (2 if first_byte << 8 & RELIABLE else 1)
        descriptor = int.from_bytes(content[offset:start]) & ~(0x80 << 8 * (start - offset - 1))
        offset = size
        if first_byte & MORE_CHUNKS:
            start += 1
            offset = start + int.from_bytes(content[start - 1 : start])
        if not start <= offset <= size:
            raise ProtocolError(f"a chunk exceeds its section of {size} bytes")
        chunks.append((descriptor, content[start:offset]))
    return chunks


def address_copy(frame: bytes, destination: int) -> bytes:
    """Return the emulator's copy of a broadcast `frame` for one addressee."""
    return destination.to_bytes(4) + frame[4:]


def is_broadcast(frame: bytes) -> bool:
    """Return whether `frame`, or the frame that it is a copy of, has several addressees."""
    return frame[PREFIX_BYTES] >> MEMBERS_SHIFT != 0
