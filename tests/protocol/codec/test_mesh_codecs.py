import contextlib
import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import MAX_COUNT, NO_READING, LogPosition
from gammamesh.protocol.codec import mesh_control as control
from gammamesh.protocol.codec import mesh_uplink as uplink
from gammamesh.protocol.codec.frame import MAX_FRAME_PAYLOAD_BYTES

slots = st.integers(0, 300) | st.integers(0, uplink.MAX_SLOT)
counts = st.integers(NO_READING, 60) | st.integers(NO_READING, MAX_COUNT)
time_codes = st.integers(0, uplink.TIME_CODE_MASK)
times_s = st.integers(0, 2**33)
positions = st.builds(LogPosition, st.integers(0, 2**40), st.integers(0, 2**40))
tags = st.integers(0, 2**uplink.TAG_BITS - 1)
count_tags = st.integers(0, uplink.COUNT_TAG_MASK)
tagged_counts = counts | st.builds(uplink.join_tagged_count, counts, count_tags)
witness_tags = st.integers(0, 2**uplink.WITNESS_TAG_BITS - 1)
witnesses = st.builds(uplink.Witness, positions, witness_tags)
epochs = st.none() | st.integers(0, control.EPOCH_MASK)
proofs = st.builds(control.AckProof, witnesses, times_s, epochs, tags.filter(bool))
intervals = st.builds(
    lambda first_s, span_s: (first_s, first_s + span_s), times_s, st.integers(0, 255)
)


def decode_all(records):
    assert all(len(record) <= uplink.MAX_RECORD_BODY_BYTES + 1 for record in records)
    decoded = uplink.decode_records(b"".join(records))
    assert [data for _, data in decoded] == records
    return [record for record, _ in decoded]


@given(time_codes, st.dictionaries(slots, tagged_counts, min_size=1, max_size=80))
def test_block_round_trip(time_code, readings):
    decoded_code, decoded_slots, decoded_counts = uplink.decode_block(
        uplink.encode_block(time_code, readings)
    )
    assert decoded_code == time_code
    assert list(zip(decoded_slots, decoded_counts, strict=True)) == sorted(readings.items())


@given(st.lists(st.tuples(slots, time_codes, tagged_counts), min_size=1, max_size=80).map(sorted))
def test_late_readings_round_trip(readings):
    parts = decode_all(uplink.encode_late_records(uplink.Late(readings)))
    assert [reading for part in parts for reading in part.readings] == readings


@given(st.builds(uplink.Run, slots, times_s, st.lists(counts, min_size=1, max_size=256), tags))
def test_run_round_trip(run):
    parts = decode_all(uplink.encode_run_records(run))
    assert {(part.slot, part.tag) for part in parts} == {(run.slot, run.tag)}
    decoded = [item for part in parts for item in enumerate(part.counts, part.first_s)]
    assert decoded == list(enumerate(run.counts, run.first_s))


@given(st.builds(uplink.Status, slots, st.booleans(), st.none() | times_s, tags, tags), witnesses)
def test_status_and_witness_round_trip(status, witness):
    records = [uplink.encode_status_record(status), uplink.encode_witness_record(*witness)]
    assert decode_all(records) == [status, witness]


@given(
    st.integers(0, control.EPOCH_MASK),
    st.integers(0, control.AGE_MASK),
    st.tuples(st.integers(0, control.NO_ROUTE), st.booleans(), st.booleans(), positions),
    st.lists(
        st.builds(
            control.SlotAck,
            slots,
            st.just(-1) | times_s,
            st.none() | intervals,
            st.just(()) | st.lists(intervals, min_size=1, max_size=control.MAX_REQUEST_COUNT),
            st.none() | proofs,
        ),
        max_size=40,
        unique_by=lambda slot_ack: slot_ack.slot,
    ).map(sorted),
    st.sampled_from([0, 3, 2**32]),
    witness_tags,
)
def test_ack_round_trip(epoch, age, route, slot_acks, correction_s, witness_tag):
    ack = control.Ack(epoch + age, epoch, *route, slot_acks, correction_s, witness_tag)
    messages = control.encode_ack(ack)
    assert all(len(message) <= MAX_FRAME_PAYLOAD_BYTES for message in messages)
    parts = [control.decode_ack(message) for message in messages]
    assert all(part._replace(slot_acks=slot_acks) == ack for part in parts)
    assert [slot_ack for part in parts for slot_ack in part.slot_acks] == slot_acks


@given(
    st.builds(
        control.Solicit,
        st.integers(-1, control.EPOCH_MASK),
        positions,
        st.none(),
        st.just(0),
        witness_tags,
    )
)
def test_solicit_round_trip(solicit):
    for message in (solicit, solicit._replace(time_s=1_800_000_000, time_correction_s=3600)):
        assert control.decode_solicit(control.encode_solicit(message)) == message


def test_nack_lists_sequences_across_the_wrap():
    assert control.decode_nack(control.encode_nack(1, 0b100_0000_0000_0101)) == [18, 30, 0]


@given(st.binary(max_size=MAX_FRAME_PAYLOAD_BYTES))
def test_decoders_return_valid_values_or_reject(data):
    for decode in (control.decode_solicit, control.decode_nack, uplink.decode_records):
        with contextlib.suppress(ProtocolError):
            decode(data)
    with contextlib.suppress(ProtocolError):
        _, decoded_slots, decoded_counts = uplink.decode_block(data)
        assert decoded_slots == sorted(set(decoded_slots))
        for count, tag in map(uplink.split_tagged_count, decoded_counts):
            assert NO_READING <= count <= MAX_COUNT
            assert 0 <= tag <= uplink.COUNT_TAG_MASK
    with contextlib.suppress(ProtocolError):
        ack = control.decode_ack(data)
        parts = [control.decode_ack(message) for message in control.encode_ack(ack)]
        assert parts[0]._replace(slot_acks=()) == ack._replace(slot_acks=())
        assert [item for part in parts for item in part.slot_acks] == ack.slot_acks


@given(st.dictionaries(slots, counts, min_size=1, max_size=20), st.data())
def test_truncated_block_is_rejected(readings, data):
    encoded = uplink.encode_block(5, readings)
    with pytest.raises(ProtocolError):
        uplink.decode_block(encoded[: data.draw(st.integers(0, len(encoded) - 1))])


@pytest.mark.parametrize("mean_cps", [30, 100_000])
def test_backfill_code_is_near_the_entropy(mean_cps):
    run = uplink.Run(5, 1_800_000_000, np.random.default_rng(0).poisson(mean_cps, 4000).tolist())
    bit_count = 8 * sum(map(len, uplink.encode_run_records(run)))
    entropy_bits = math.log2(2 * math.pi * math.e * mean_cps) / 2
    assert bit_count / len(run.counts) < 1.6 * entropy_bits
