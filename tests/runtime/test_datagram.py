from hypothesis import given
from hypothesis import strategies as st

from gammamesh.runtime.datagram import MAX_DATAGRAM_BYTES, pack_datagrams, unpack_datagram

frames = st.binary(min_size=21, max_size=254).map(lambda tail: b"\x7f" + tail)


@given(st.lists(frames, min_size=1, max_size=40))
def test_frames_round_trip_in_bounded_datagrams(expected):
    datagrams = pack_datagrams(expected)
    assert max(map(len, datagrams)) <= MAX_DATAGRAM_BYTES
    assert [frame for datagram in datagrams for frame in unpack_datagram(datagram)] == expected


@given(st.binary())
def test_arbitrary_batch_is_split_without_losing_bytes(tail):
    assert sum(len(frame) + 1 for frame in unpack_datagram(b"\xff" + tail)) == len(tail)
