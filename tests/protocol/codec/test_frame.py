from hypothesis import given
from hypothesis import strategies as st

from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.frame import join_chunks, split_chunks

chunk_lists = st.lists(st.tuples(st.integers(0, 0x7FFF), st.binary(max_size=60)), min_size=1)


@given(chunk_lists)
def test_chunks_round_trip(chunks):
    assert split_chunks(*join_chunks(chunks)) == chunks


@given(st.integers(0, 0xFFFF), st.binary(max_size=233))
def test_arbitrary_payload_is_rejected_or_parsed_exactly(descriptor, payload):
    try:
        chunks = split_chunks(descriptor, payload)
    except ProtocolError:
        return
    assert join_chunks(chunks) == (descriptor, payload)
