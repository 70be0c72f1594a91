import contextlib

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from gammamesh.model.citations import attach_citations, merge_batches
from gammamesh.model.decision import (
    BatchReference,
    Cause,
    EndedIncident,
    EndReason,
    UnverifiedItem,
    Verdict,
)
from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.bits import BitReader, BitWriter
from gammamesh.protocol.codec.decision_codec import decode_decision, encode_decision
from gammamesh.protocol.codec.decision_differences import (
    DIFFERENCE_PREFIX,
    compute_decision_digest,
    decode_successor,
    encode_successor,
)
from gammamesh.protocol.codec.numbers import decode_decimal, encode_decimal, round_decimal
from gammamesh.protocol.codec.record_differences import read_bit_set, write_bit_set
from tests.protocol.codec.busy_log import generate_busy_log
from tests.protocol.codec.test_decision_codec import DECISIONS

BASE, SUCCESSOR = generate_busy_log(2)
STORED_DIFFERENCE = bytes.fromhex(
    "83e93d74b0b04cf8195004230bcc9495ef457c36ebc7a4c7e7c108a4357c12bc00181a50a73a5b96b4e9ecec8a36"
    "c058a86a9044d000c0caa468ea3310509c9700000000d693a41935198905181e8896f3044a9ad09a274735908eb1"
    "ad09afe2a369006f3eb43b8f56682c6462595c1f62b51397d57ea1498599b6bbe7002db28cdc8e4717dd7c879b74"
    "383d4a40"
)


def round_decision(decision):
    return decode_decision(encode_decision(decision), decision.region)


def assert_round_trip(decision, base):
    data, expected = encode_successor(decision, base), round_decision(decision)
    decoded = decode_successor(data, decision.region, base)
    assert decoded == expected
    assert compute_decision_digest(decoded) == compute_decision_digest(expected)
    assert len(data) <= 1 + len(encode_decision(decision))
    return data


def build_varied_decision():
    """Return a successor of `BASE` that uses every field of a difference."""
    first, second, *others = SUCCESSOR.sources
    first = replace(first, merged_into="3-17.1", saturated=True, radius_m=0.3, may_be_fault=True)
    second = replace(second, incident="1-90", risen_s=second.first_s)
    citations = [replace(item, strength_model_m=(20.0, 150.0)) for item in SUCCESSOR.citations]
    citations[1] = replace(citations[1], sequence=SUCCESSOR.sequence, batches=())
    item = UnverifiedItem(x_m=-5.5, y_m=70.0, radius_m=60.3, since_s=BASE.time_s, cause=Cause.RAIN)
    decision = replace(
        SUCCESSOR,
        verdict=Verdict.UNDECIDED,
        cause=Cause.OUTAGE,
        covered_fraction=0.4,
        slow_fraction=0.5,
        blind_fraction=0.1,
        excluded_strength_cps=4.55,
        suspect_m=(12.25, -3.0),
        gap_s=(BASE.time_s, BASE.time_s + 3),
        unverified=(item,),
        ended=(EndedIncident(incident="0-1", reason=EndReason.SIGNAL_LOST, unseen_s=62),),
        sources=(first, second, *others[:-1]),
    )
    return attach_citations(decision, citations[:-1])


@pytest.mark.parametrize("seed", range(3))
def test_a_busy_log_takes_under_half_of_its_whole_size(seed):
    log = generate_busy_log(30, seed=seed)
    byte_count = sum(len(assert_round_trip(*pair)) for pair in zip(log[1:], log, strict=False))
    assert byte_count < sum(len(encode_decision(item)) for item in log[1:]) / 2


def test_a_stored_difference_keeps_its_meaning():
    decision = build_varied_decision()
    assert assert_round_trip(decision, BASE).startswith(DIFFERENCE_PREFIX)
    assert decode_successor(STORED_DIFFERENCE, 0, BASE) == round_decision(decision)


@given(DECISIONS, DECISIONS, st.booleans())
def test_any_decision_follows_any_other(decision, base, is_plain):
    base = round_decision(replace(base, region=decision.region, sequence=decision.sequence - 1))
    if is_plain:
        decision = replace(decision, sources=(), batches=(), acceptance=None)
        base = replace(base, split_count=decision.split_count, epoch=decision.epoch)
    assert_round_trip(decision, base)


@given(st.data())
def test_any_cited_seconds_are_a_difference(data):
    citations = []
    for source, citation in zip(SUCCESSOR.sources, SUCCESSOR.citations, strict=True):
        times_s = st.integers(source.first_s, source.last_s)
        runs = data.draw(st.lists(st.tuples(st.integers(0, 5), times_s, times_s), max_size=6))
        batches = merge_batches(BatchReference(slot, *sorted(span_s)) for slot, *span_s in runs)
        citations.append(replace(citation, batches=batches))
    decision = attach_citations(SUCCESSOR, citations)
    assert assert_round_trip(decision, BASE).startswith(DIFFERENCE_PREFIX)


@given(st.integers(1, len(STORED_DIFFERENCE) - 1), st.binary(min_size=1, max_size=8))
def test_a_damaged_difference_is_refused_or_is_some_decision(offset, damage):
    data = STORED_DIFFERENCE[:offset] + damage + STORED_DIFFERENCE[offset + len(damage) :]
    with contextlib.suppress(ProtocolError):
        assert encode_decision(decode_successor(data, 0, BASE))


def test_a_difference_without_a_base_is_refused():
    with pytest.raises(ProtocolError, match="no base"):
        decode_successor(STORED_DIFFERENCE, 0, None)


@given(st.floats())
def test_a_decimal_code_stands_for_the_rounded_value(value):
    assert decode_decimal(encode_decimal(value)) == round_decimal(value)


@given(st.integers(0, 2**300 - 1))
def test_a_bit_set_round_trip_is_exact(bits):
    writer = BitWriter()
    write_bit_set(writer, bits, 300)
    assert read_bit_set(BitReader(writer.to_bytes()), 300) == bits
