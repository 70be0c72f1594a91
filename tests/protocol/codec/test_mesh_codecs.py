import contextlib
import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import LOG_START, MAX_COUNT, NO_READING, LogPosition
from gammamesh.protocol.codec import mesh_control as control
from gammamesh.protocol.codec import mesh_uplink as uplink
from gammamesh.protocol.codec.frame import MAX_FRAME_PAYLOAD_BYTES
from gammamesh.protocol.mesh.ack_queue import AckQueue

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
sequences = st.integers(0, uplink.SEQUENCE_MASK)
masks = st.integers(0, 2**uplink.NACK_WINDOW - 1)
tokens = st.integers(0, 2**control.TOKEN_BITS - 1)
coded_readings = st.lists(st.tuples(slots, time_codes, tagged_counts), max_size=80).map(sorted)
batches = st.builds(
    uplink.Batch,
    sequences,
    st.none() | time_codes,
    coded_readings,
    st.binary(max_size=20),
    st.booleans(),
    masks,
    st.none() | st.builds(uplink.Addressees, st.integers(0, 127), st.integers(0, 6)),
)


def decode_all(records):
    assert all(len(record) <= uplink.MAX_RECORD_BODY_BYTES + 1 for record in records)
    decoded = uplink.decode_records(b"".join(records))
    assert [data for _, data in decoded] == records
    return [record for record, _ in decoded]


@given(batches)
def test_batch_round_trip(batch):
    assert uplink.decode_batch(uplink.encode_batch(batch)) == batch


@given(
    st.builds(
        uplink.Count,
        sequences,
        st.integers(0, uplink.SHORT_TIME_CODE_MASK),
        tagged_counts,
        st.booleans(),
    )
)
def test_count_round_trip(count):
    assert uplink.decode_count(uplink.encode_count(count)) == count


def test_a_count_below_255_takes_five_bytes():
    count = uplink.Count(0, 0, uplink.join_tagged_count(254, uplink.COUNT_TAG_MASK))
    assert len(uplink.encode_count(count)) == 5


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


slot_ack_lists = st.lists(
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
).map(sorted)


@given(slot_ack_lists, st.integers(30, MAX_FRAME_PAYLOAD_BYTES))
def test_acks_stay_within_their_size_and_carry_every_entry(slot_acks, first_size):
    queue, header = AckQueue(), control.Ack(0, 0, 1, True, False, LOG_START, ())
    for slot_ack in slot_acks:
        queue.add_entry(slot_ack, 0.0)
    sent = []
    for max_size in [first_size, *[MAX_FRAME_PAYLOAD_BYTES] * len(slot_acks)]:
        message = queue.take_ack(header, [item.slot for item in slot_acks], max_size, 0.0)
        assert len(message) <= max_size
        sent += control.decode_ack(message).slot_acks if message else []
    assert sent == slot_acks


@given(
    st.integers(0, control.EPOCH_MASK),
    st.integers(0, control.AGE_MASK),
    st.tuples(st.integers(0, control.NO_ROUTE), st.booleans(), st.booleans(), positions),
    slot_ack_lists,
    st.sampled_from([0, 3, 2**32]),
    witness_tags,
    st.lists(st.tuples(slots, tokens), max_size=4).map(tuple),
)
def test_ack_round_trip(epoch, age, route, slot_acks, correction_s, witness_tag, echoes):
    ack = control.Ack(epoch + age, epoch, *route, slot_acks, correction_s, witness_tag, echoes)
    assert control.decode_ack(control.encode_ack(ack)) == ack


@given(
    st.builds(
        control.Solicit,
        slots,
        tokens,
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


@given(
    st.lists(
        st.builds(control.Nack, slots, sequences, masks, st.booleans()), min_size=1, max_size=32
    )
)
def test_nack_round_trip(nacks):
    assert control.decode_nacks(control.encode_nacks(nacks)) == nacks


@given(slots, st.binary(max_size=control.MAX_QUERY_BYTES), tags)
def test_query_round_trip(slot, data, tag):
    for query in (control.Query(slot, data), control.Query(slot, data, True, tag)):
        assert control.decode_query(control.encode_query(query)) == query


@given(st.binary(max_size=MAX_FRAME_PAYLOAD_BYTES))
def test_decoders_return_valid_values_or_reject(data):
    for decode in (
        control.decode_solicit,
        control.decode_nacks,
        control.decode_query,
        uplink.decode_records,
    ):
        with contextlib.suppress(ProtocolError):
            decode(data)
    decoded_counts = []
    with contextlib.suppress(ProtocolError):
        decoded_counts += [count for _, _, count in uplink.decode_batch(data).readings]
    with contextlib.suppress(ProtocolError):
        decoded_counts.append(uplink.decode_count(data).tagged_count)
    for count, tag in map(uplink.split_tagged_count, decoded_counts):
        assert NO_READING <= count <= MAX_COUNT
        assert 0 <= tag <= uplink.COUNT_TAG_MASK
    with contextlib.suppress(ProtocolError):
        ack = control.decode_ack(data)
        assert control.decode_ack(control.encode_ack(ack)) == ack


@given(coded_readings.filter(bool), st.data())
def test_truncated_batch_is_rejected(readings, data):
    encoded = uplink.encode_batch(uplink.Batch(0, 5, readings))
    with pytest.raises(ProtocolError):
        uplink.decode_batch(encoded[: data.draw(st.integers(0, len(encoded) - 1))])


@pytest.mark.parametrize("mean_cps", [30, 100_000])
def test_backfill_code_is_near_the_entropy(mean_cps):
    run = uplink.Run(5, 1_800_000_000, np.random.default_rng(0).poisson(mean_cps, 4000).tolist())
    bit_count = 8 * sum(map(len, uplink.encode_run_records(run)))
    entropy_bits = math.log2(2 * math.pi * math.e * mean_cps) / 2
    assert bit_count / len(run.counts) < 1.6 * entropy_bits
