import contextlib

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import MAX_COUNT, NO_READING
from gammamesh.protocol.codec import bit_stream
from gammamesh.protocol.codec.bits import BitReader, BitWriter
from gammamesh.protocol.codec.reading_codec import decode_readings, encode_readings

counts = st.integers(0, 60) | st.just(NO_READING) | st.integers(0, MAX_COUNT)


@given(st.lists(st.tuples(st.integers(-(2**40), 2**40), st.integers(0, 20))), st.binary())
def test_bits_round_trip(values, trailer):
    writer = BitWriter()
    for value, order in values:
        writer.write_signed(value, order)
    reader = BitReader(writer.to_bytes() + trailer)
    assert [(reader.read_signed(order), order) for _, order in values] == values
    assert reader.read_remaining_bytes() == trailer


@given(
    st.dictionaries(st.tuples(st.integers(0, 300), st.integers(0, 12)), counts, max_size=200),
    st.sampled_from([0, 1_800_000_000]),
)
def test_block_round_trip(values, origin_s):
    readings = [(slot, origin_s + time_s, count) for (slot, time_s), count in values.items()]
    assert decode_readings(encode_readings(readings)) == sorted(readings)


def test_mutated_blocks_raise_only_protocol_errors():
    generator = np.random.default_rng(1)
    block = encode_readings(
        (slot, time_s, int(generator.poisson(30))) for slot in range(9) for time_s in range(3)
    )
    decoded_count = 0
    for _ in range(3000):
        data = bytearray(block[: generator.integers(1, len(block) + 8)])
        data[generator.integers(len(data))] = generator.integers(256)
        with contextlib.suppress(ProtocolError):
            readings = decode_readings(bytes(data))
            assert all(NO_READING <= count <= MAX_COUNT for _, _, count in readings)
            decoded_count += 1
    assert 0 < decoded_count < 3000


@given(st.lists(st.booleans(), max_size=300))
def test_selection_round_trip(flags):
    writer = bit_stream.open_writer(len(flags))
    bit_stream.code_selection(writer, np.array(flags, np.int64))
    decoded = np.zeros(len(flags), np.int64)
    reader = bit_stream.open_reader(bit_stream.get_written_bytes(writer))
    bit_stream.code_selection(reader, decoded)
    assert decoded.tolist() == flags
    assert bit_stream.is_fully_read(reader)
