import contextlib

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.packed import pack_readings, unpack_readings
from gammamesh.region.ingest.forward_stream import Forward, ForwardDecoder, ForwardEncoder

slots, ages_s = st.integers(0, 8), st.integers(0, 15)
seconds = st.tuples(
    st.dictionaries(st.tuples(slots, ages_s), st.integers(-1, 10**6), max_size=20),
    st.dictionaries(slots, ages_s, max_size=2),
)


def encode_stream(second_count):
    encoder = ForwardEncoder()
    return [
        encoder.encode(Forward(time_s, pack_readings([(slot, time_s, 30) for slot in (1, 4)]), []))
        for time_s in range(second_count)
    ]


@given(st.lists(seconds, max_size=8))
def test_stream_round_trip_with_repeated_readings(second_list):
    encoder, decoder = ForwardEncoder(), ForwardDecoder()
    for time_s, (counts, floor_ages) in enumerate(second_list, 1_800_000_000):
        readings = sorted((slot, time_s - age_s, count) for (slot, age_s), count in counts.items())
        floors = sorted((slot, time_s - age_s) for slot, age_s in floor_ages.items())
        forward = decoder.decode(encoder.encode(Forward(time_s, pack_readings(readings), floors)))
        assert (forward.time_s, forward.floors) == (time_s, floors)
        assert unpack_readings(forward.readings) == readings


def test_a_gap_is_rejected_until_a_new_stream_starts():
    messages, decoder = encode_stream(300), ForwardDecoder()
    assert [decoder.decode(data).time_s for data in messages[:280]] == list(range(280))
    for data in messages[281:]:
        with pytest.raises(ProtocolError):
            decoder.decode(data)
    assert decoder.decode(messages[0]).time_s == 0


def test_random_bytes_raise_only_protocol_errors():
    generator, first = np.random.default_rng(3), encode_stream(1)[0]
    for _ in range(5000):
        decoder = ForwardDecoder()
        decoder.decode(first)
        data = b"\x01" + generator.bytes(generator.integers(0, 12))
        with contextlib.suppress(ProtocolError):
            readings = unpack_readings(decoder.decode(data).readings)
            assert readings == sorted(set(readings))
