import contextlib

from hypothesis import given
from hypothesis import strategies as st

from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.frame import (
    MIN_CONTENT_BYTES,
    MORE_SECTIONS,
    PREFIX_BYTES,
    encode_selector,
    join_chunks,
    measure_selector,
    split_chunks,
    split_sections,
)

descriptors = st.integers(1, 0x3F) | st.integers(0x4000, 0x7FFF)
selectors = st.integers(1, 2**40).map(lambda value: value << 1)


@given(st.lists(st.tuples(descriptors, st.binary(min_size=1, max_size=60)), min_size=1))
def test_chunks_round_trip(chunks):
    content = join_chunks(chunks)
    assert split_chunks(content) == chunks
    assert len(content) >= MIN_CONTENT_BYTES


@given(st.binary(min_size=1, max_size=236))
def test_arbitrary_content_is_rejected_or_parsed_exactly(content):
    with contextlib.suppress(ProtocolError):
        chunks = split_chunks(content)
        assert split_chunks(join_chunks(chunks)) == chunks
        assert 0 < len(content) - sum(len(data) for _, data in chunks) <= 3 * len(chunks)


@given(st.lists(st.tuples(selectors, st.binary(max_size=40)), min_size=1, max_size=5))
def test_sections_round_trip(sections):
    sections = [(selector | MORE_SECTIONS, data) for selector, data in sections[1:]] + sections[:1]
    frame = bytes(PREFIX_BYTES)
    for selector, data in sections:
        assert measure_selector(selector) == len(encode_selector(selector))
        frame += encode_selector(selector) + bytes([len(data)] * (selector & MORE_SECTIONS)) + data
    parsed, layout = split_sections(frame)
    assert parsed == sections
    assert len(layout) == 1 + len(frame) - PREFIX_BYTES - sum(len(data) for _, data in sections)


@given(st.binary(min_size=20, max_size=255))
def test_arbitrary_frame_is_rejected_or_split_without_a_gap(frame):
    with contextlib.suppress(ProtocolError):
        sections, layout = split_sections(frame)
        assert len(frame) == PREFIX_BYTES + len(layout) - 1 + sum(len(data) for _, data in sections)
