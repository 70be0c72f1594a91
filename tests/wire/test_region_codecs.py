import contextlib

from hypothesis import given
from hypothesis import strategies as st

from gammamesh.model.errors import ProtocolError
from gammamesh.wire.forward_codec import Forward, decode_forward, encode_forward
from gammamesh.wire.halo_codec import (
    HaloData,
    Subscription,
    decode_halo_data,
    decode_subscription,
    encode_halo_data,
    encode_subscription,
)

slots, times_s = st.integers(0, 200), st.integers(0, 2**32)
readings = st.dictionaries(st.tuples(slots, times_s), st.integers(-1, 10**6), max_size=20).map(
    lambda values: sorted((*key, count) for key, count in values.items())
)
floors = st.dictionaries(slots, times_s, max_size=5).map(lambda values: sorted(values.items()))
intervals = st.tuples(times_s, times_s).map(lambda pair: tuple(sorted(pair)))


@given(st.builds(Forward, st.none() | st.integers(0, 63), readings, floors))
def test_forward_round_trip(forward):
    assert decode_forward(encode_forward(forward)) == forward


@given(st.builds(Subscription, st.integers(0, 600), times_s))
def test_subscription_round_trip(subscription):
    assert decode_subscription(encode_subscription(subscription)) == subscription


@given(
    st.builds(
        HaloData,
        times_s,
        st.integers(0, 8191),
        st.none() | st.integers(0, 4),
        st.sampled_from([None, ()]),
        st.none() | intervals,
        readings,
    )
)
def test_halo_round_trip(halo):
    assert decode_halo_data(encode_halo_data(halo)) == halo


@given(st.binary(max_size=60))
def test_random_bytes_raise_only_protocol_errors(data):
    for decode in (decode_forward, decode_halo_data, decode_subscription):
        with contextlib.suppress(ProtocolError):
            assert isinstance(decode(data), tuple)
