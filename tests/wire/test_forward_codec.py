import contextlib

from hypothesis import given
from hypothesis import strategies as st

from gammamesh.model.errors import ProtocolError
from gammamesh.wire.forward_codec import Forward, decode_forward, encode_forward
from gammamesh.wire.packed import pack_floors, pack_readings, unpack_floors, unpack_readings

slots, times_s = st.integers(0, 200), st.integers(0, 2**32)
readings = st.dictionaries(st.tuples(slots, times_s), st.integers(-1, 10**6), max_size=20).map(
    lambda values: sorted((*key, count) for key, count in values.items())
)
floors = st.dictionaries(slots, times_s, max_size=5).map(lambda values: sorted(values.items()))


@given(st.none() | st.integers(0, 127), readings, floors)
def test_forward_round_trip(completed_s, readings, floors):
    data = encode_forward(Forward(completed_s, pack_readings(readings), pack_floors(floors)))
    forward = decode_forward(data)
    assert forward.completed_s == completed_s
    assert unpack_readings(forward.readings) == readings
    assert unpack_floors(forward.floors) == floors


@given(st.binary(max_size=60))
def test_random_bytes_raise_only_protocol_errors(data):
    with contextlib.suppress(ProtocolError):
        decoded = unpack_readings(decode_forward(data).readings)
        assert decoded == sorted(set(decoded))
