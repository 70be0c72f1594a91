"""Collects the sections of one frame, and encrypts them."""

from cryptography.hazmat.primitives.ciphers.aead import AESCCM

from gammamesh.protocol.codec.frame import (
    AUDIENCE_SHIFT,
    AUDIENCE_TAG_BYTES,
    BROADCAST_ADDRESS,
    LONG_MEMBER_TAG_BYTES,
    LONG_TAGS,
    MEMBERS_SHIFT,
    MESSAGE,
    MIN_CONTENT_BYTES,
    MORE_SECTIONS,
    PLAIN,
    PREFIX,
    PREFIX_BYTES,
    RELIABLE,
    SINGLE_BYTES,
    UNICAST,
    Chunk,
    build_nonce,
    compute_member_tag,
    encode_selector,
    join_chunks,
    measure_selector,
)
from gammamesh.protocol.link.link import Link

MAX_CHUNKS_PER_SECTION = 16

Links = tuple[Link, ...]
"""The addressees of a section: links of one audience, ordered by index."""


def build_selector(links: Links) -> int:
    selector = links[0].audience << AUDIENCE_SHIFT
    for link in links:
        selector |= 1 << MEMBERS_SHIFT + link.index
        if link.needs_long_tags and len(links) > 1 and link.short_tag_bytes:
            selector |= LONG_TAGS
    return selector


def measure_tags(links: Links, selector: int) -> int:
    if len(links) == 1:
        return links[0].tag_bytes
    size, count = get_member_tag_bytes(links, selector), len(links)
    if links[0].is_neighbor:
        count = 1 + max(link.neighbor_tag[0] for link in links)
    return AUDIENCE_TAG_BYTES[links[0].audience] + count * size + links[0].is_neighbor


def get_member_tag_bytes(links: Links, selector: int) -> int:
    return LONG_MEMBER_TAG_BYTES if selector & LONG_TAGS else links[0].short_tag_bytes


def compute_member_tags(links: Links, signed: bytes, size: int) -> bytes:
    """Neighbors get a tag for each region, and then the number of those."""
    if not links[0].is_neighbor:
        return b"".join(
            [compute_member_tag(link.keys.member_key, signed, size) for link in links if link.keys]
        )
    keys = dict(link.neighbor_tag for link in links)
    tags = [
        compute_member_tag(keys[index], signed, size) if index in keys else bytes(size)
        for index in range(max(keys) + 1)
    ]
    return b"".join(tags) + SINGLE_BYTES[len(tags)]


def encode_content(chunks: list[Chunk]) -> tuple[int, bytes]:
    """Return the selector's `PLAIN` bit and the content."""
    if len(chunks) == 1 and chunks[0][0] == MESSAGE and len(chunks[0][1]) >= MIN_CONTENT_BYTES:
        return PLAIN, chunks[0][1]
    return 0, join_chunks(chunks)


class FrameContents:
    """`size` is an upper bound of the frame's size, and at most a byte a section too high.

    `segments` holds each link's chunks that need an acknowledgement.
    """

    __slots__ = ("_formats", "sections", "segments", "size")

    def __init__(self) -> None:
        self.sections: dict[Links, list[Chunk]] = {}
        self.segments: dict[Link, list[Chunk]] = {}
        self.size = PREFIX_BYTES
        self._formats: dict[Links, tuple[int, int]] = {}

    def get_format(self, links: Links) -> tuple[int, int]:
        """Return the selector, and the size of all tags, of a section in a broadcast frame."""
        if (section_format := self._formats.get(links)) is None:
            selector = build_selector(links)
            section_format = self._formats[links] = selector, measure_tags(links, selector)
        return section_format

    def can_address(self, links: Links) -> bool:
        """A peer that is not yet a member can only be the sole addressee of a frame."""
        if chunks := self.sections.get(links):
            return len(chunks) < MAX_CHUNKS_PER_SECTION
        return not self.sections or (links[0].is_member and next(iter(self.sections))[0].is_member)

    def measure_overhead(self, links: Links, descriptor: int) -> int:
        """Return by how much a chunk for `links` lengthens the frame, beyond its data."""
        size = 2 * len(links) if descriptor & RELIABLE else 1
        sections = self.sections
        if links in sections:
            return size + 1
        if not sections and len(links) == 1:
            return size + 1 + links[0].tag_bytes
        selector, tag_bytes = self.get_format(links)
        size += measure_selector(selector) + tag_bytes + bool(sections)
        if len(sections) == 1 and len(first_links := next(iter(sections))) == 1:
            size += measure_selector(self.get_format(first_links)[0]) - 1
        return size

    def add_chunk(self, links: Links, descriptor: int, data: bytes) -> None:
        self.size += self.measure_overhead(links, descriptor) + len(data) + (len(data) < 2)
        self.sections.setdefault(links, []).append((descriptor, data))

    def add_segment(self, links: Links, descriptors: list[int], data: bytes) -> None:
        """Add a reliable segment. `descriptors` has its descriptor in each link's stream."""
        self.size += self.measure_overhead(links, RELIABLE) + len(data)
        further = b"".join(descriptor.to_bytes(2) for descriptor in descriptors[1:])
        self.sections.setdefault(links, []).append((descriptors[0], further + data))
        for link, descriptor in zip(links, descriptors, strict=True):
            self.segments.setdefault(link, []).append((descriptor, data))

    def seal_frame(self, source: int, counter: int, audience_ciphers: dict[int, AESCCM]) -> bytes:
        links, chunks = next(iter(self.sections.items()))
        if len(self.sections) > 1 or len(links) > 1:
            prefix = PREFIX.pack(BROADCAST_ADDRESS, source, counter)
            return self._seal_broadcast(prefix, audience_ciphers)
        link, (plain_bit, content) = links[0], encode_content(chunks)
        assert link.keys is not None
        prefix, selector = (
            PREFIX.pack(link.peer, source, counter),
            SINGLE_BYTES[UNICAST | plain_bit],
        )
        layout = SINGLE_BYTES[PREFIX_BYTES + 1 + len(content) + link.tag_bytes] + selector
        return prefix + selector + link.keys.cipher.encrypt(build_nonce(prefix, 0), content, layout)

    def _seal_broadcast(self, prefix: bytes, audience_ciphers: dict[int, AESCCM]) -> bytes:
        parts: list[tuple[Links, int, bytes, bytes]] = []
        layout, size = b"", PREFIX_BYTES
        for links, chunks in self.sections.items():
            selector, tag_bytes = self.get_format(links)
            plain_bit, content = encode_content(chunks)
            length = len(content) + tag_bytes
            if len(parts) + 1 < len(self.sections):
                head = encode_selector(selector | plain_bit | MORE_SECTIONS) + SINGLE_BYTES[length]
            else:
                head = encode_selector(selector | plain_bit)
            parts.append((links, selector, head, content))
            layout, size = layout + head, size + len(head) + length
        frame, layout = prefix, SINGLE_BYTES[size] + layout
        for index, (links, selector, head, content) in enumerate(parts):
            nonce = build_nonce(prefix, index)
            first_link = links[0]
            assert first_link.keys is not None
            cipher = audience_ciphers[first_link.audience] if links[1:] else first_link.keys.cipher
            if len(links) > 1 and (tag_bytes := get_member_tag_bytes(links, selector)):
                content += compute_member_tags(links, nonce + layout + content, tag_bytes)
            frame += head + cipher.encrypt(nonce, content, layout)
        return frame
