import contextlib
import math
import random

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from gammamesh.model.citations import attach_citations
from gammamesh.model.decision import (
    Acceptance,
    BatchReference,
    Cause,
    Citation,
    Decision,
    EndedIncident,
    Reason,
    Source,
    UnverifiedItem,
    Verdict,
)
from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.decision_codec import (
    decode_acceptance,
    decode_decision,
    decode_sources,
    encode_acceptance,
    encode_decision,
    encode_sources,
)
from gammamesh.protocol.codec.numbers import decode_limit, encode_limit

TIMES = st.integers(0, 2**33)
COORDINATES = st.floats(-1e7, 1e7)
STRENGTHS = st.floats(1e-3, 1e6)
FRACTIONS = st.floats(0, 1)
INCIDENTS = st.sampled_from(["0-1", "17-42", "1999-100000.0", "3-9.2"])
SOURCES = st.builds(
    Source,
    incident=INCIDENTS,
    x_m=COORDINATES,
    y_m=COORDINATES,
    radius_m=st.floats(0.05, 500),
    strength_cps=STRENGTHS,
    strength_low_cps=st.floats(0, 1e6),
    strength_high_cps=st.floats(),
    first_s=TIMES,
    last_s=TIMES,
    statistic=st.floats(),
    saturated=st.booleans(),
    merged_into=st.none() | INCIDENTS,
    is_moving=st.booleans(),
    velocity_m_s=st.tuples(*[st.floats(-50, 50)] * 2),
    prior_duration_s=st.just(0) | TIMES,
).map(lambda source: source if source.is_moving else replace(source, velocity_m_s=(0.0, 0.0)))
ENDED_INCIDENTS = st.builds(
    EndedIncident,
    incident=INCIDENTS,
    unseen_s=st.sampled_from([0, 62, 10**6]),
    acceptance_key=st.none() | st.integers(0, 2**32 - 1),
)
BATCHES = st.lists(st.tuples(st.integers(0, 8) | st.integers(0, 400), TIMES, TIMES), max_size=12)
CIRCLES = {"x_m": COORDINATES, "y_m": COORDINATES, "radius_m": st.floats(0.05, 500)}
UNVERIFIED_ITEMS = st.builds(UnverifiedItem, since_s=TIMES, **CIRCLES)
ACCEPTANCE_FIELDS = {"key": st.integers(0, 2**32 - 1), "time_s": TIMES, "is_revoked": st.booleans()}
ACCEPTANCES = st.builds(Acceptance, **ACCEPTANCE_FIELDS, **CIRCLES) | st.builds(
    Acceptance,
    incidents=st.lists(INCIDENTS, max_size=3).map(tuple),
    max_strength_cps=st.sampled_from([0.0, 4.55, 2730.0]),
    **ACCEPTANCE_FIELDS,
    **CIRCLES,
)
DECISIONS = st.builds(
    Decision,
    region=st.integers(0, 2000),
    sequence=st.integers(1, 2**32),
    time_s=TIMES,
    covered_fraction=FRACTIONS,
    slow_fraction=FRACTIONS,
    blind_fraction=FRACTIONS,
    sources=st.lists(SOURCES, max_size=2).map(tuple),
    batches=BATCHES.map(lambda rows: tuple(BatchReference(*row) for row in sorted(rows))),
    suspect_m=st.none() | st.tuples(COORDINATES, COORDINATES),
    gap_s=st.none() | st.tuples(TIMES, TIMES),
    evidence_checksum=st.just(0),
    log_index=TIMES,
    reading_total=st.integers(0, 2**45),
    excluded_strength_cps=st.none() | st.floats(),
    cause=st.none() | st.sampled_from(Cause),
    unverified=st.lists(UNVERIFIED_ITEMS, max_size=4).map(tuple),
    acceptance=st.none() | ACCEPTANCES,
    split_count=st.integers(0, 5),
    time_correction_s=st.sampled_from([0, 3, 2**32]),
    epoch=st.sampled_from([0, 1, 300]),
    ended=st.lists(ENDED_INCIDENTS, max_size=3).map(tuple),
)


@given(DECISIONS)
def test_decision_round_trip_is_exact_except_for_float_quantization(decision):
    data = encode_decision(decision)
    decoded = decode_decision(data, decision.region)
    assert encode_decision(decoded) == data
    floats = ("covered_fraction", "slow_fraction", "blind_fraction", "suspect_m", "sources")
    floats += ("excluded_strength_cps", "unverified", "acceptance")
    assert replace(decoded, **{name: getattr(decision, name) for name in floats}) == decision
    assert decoded.covered_fraction == pytest.approx(decision.covered_fraction, abs=6e-4)
    assert decode_sources(encode_sources(decision.sources)) == decoded.sources
    for actual, expected in zip(decoded.sources, decision.sources, strict=True):
        assert abs(actual.x_m - expected.x_m) <= 0.011 * expected.radius_m
        assert actual.strength_cps == pytest.approx(expected.strength_cps, rel=0.005)
        assert math.isfinite(actual.statistic)
        assert actual.velocity_m_s == pytest.approx(expected.velocity_m_s, abs=0.051)
        assert (actual.is_moving, actual.onset_s) == (expected.is_moving, expected.onset_s)
        for name in ("incident", "merged_into", "first_s", "last_s", "saturated"):
            assert getattr(actual, name) == getattr(expected, name)


@given(DECISIONS, st.data())
def test_each_source_of_a_cited_alarm_keeps_its_fault_flag(decision, data):
    sources = tuple(
        replace(item, may_be_fault=data.draw(st.booleans()), risen_s=data.draw(st.integers(0, 1)))
        for item in decision.sources
    )
    citations = [Citation(decision.sequence)] * len(sources)
    decision = attach_citations(replace(decision, sources=sources), citations)
    decoded = decode_decision(encode_decision(decision), decision.region)
    assert [(s.may_be_fault, s.risen_s) for s in decoded.sources] == [
        (s.may_be_fault, s.risen_s) for s in sources
    ]
    assert decoded.ended == decision.ended


@given(DECISIONS)
def test_unverified_items_and_acceptances_keep_their_circles(decision):
    decoded = decode_decision(encode_decision(decision), decision.region)
    pairs = list(zip(decoded.unverified, decision.unverified, strict=True))
    if decision.acceptance or decoded.acceptance:
        pairs.append((decoded.acceptance, decision.acceptance))
        assert decode_acceptance(encode_acceptance(decision.acceptance)) == decoded.acceptance
    for actual, expected in pairs:
        assert replace(actual, **{name: getattr(expected, name) for name in CIRCLES}) == expected
        assert actual.radius_m == pytest.approx(expected.radius_m, rel=0.005)
        assert math.dist((actual.x_m, actual.y_m), (expected.x_m, expected.y_m)) < (
            0.15 * expected.radius_m
        )


@given(DECISIONS, STRENGTHS)
def test_the_excluded_strength_is_rounded_up(decision, limit):
    data = encode_decision(replace(decision, excluded_strength_cps=limit))
    assert limit <= decode_decision(data, 0).excluded_strength_cps <= 1.01 * limit


@pytest.mark.parametrize(
    ("limit", "expected"),
    [(3.5, 3.5), (0.1, 0.1), (3.5001, 3.51), (9.991, 10), (math.inf, None), (math.nan, None)],
)
def test_limit_codes(limit, expected):
    assert decode_limit(encode_limit(limit)) == expected


VERSION_1_DECISIONS = [
    "922866938349ced1e884600108cf072657de609896886e47fafc3d71032280408a000e8ab060",
    "9228669384a4e768f4423000846783932bef304c4b443723fd7e1eb881914020450007455830",
    "92286693865273b47a2118004233c1c995f7982625a21b91febf0f5c40c8a010228003a2ac18",
    "92286693882939da3d108c002119e0e4cafbcc1312d10dc8ff5f87ae20645008114001d1560c",
    "922866938a149ced1e884600108cf072657de609896886e47fafc3d71032280408a000e8ab06",
    "922866938c0a4e768f4423000846783932bef304c4b443723fd7e1eb88191402045000745583",
    "922866938e05273b47a2118004233c1c995f7982625a21b91febf0f5c40c8a010228003a2ac180",
    "922866939002939da3d108c002119e0e4cafbcc1312d10dc8ff5f87ae20645008114001d1560c0",
]
"""Encoded by release 0.1.0. Their log indexes give each of the eight padding lengths."""


@pytest.mark.parametrize(("exponent", "text"), list(enumerate(VERSION_1_DECISIONS)))
def test_a_version_1_decision_decodes_unchanged_and_keeps_its_bytes(exponent, text):
    decision = decode_decision(bytes.fromhex(text), 3)
    assert (decision.log_index, decision.gap_s) == (2**exponent, (3710, 3730))
    assert (decision.sources[0].x_m, decision.sources[0].strength_cps) == (101.5, 3.6)
    assert (decision.excluded_strength_cps, decision.cause) == (None, None)
    assert (decision.unverified, decision.acceptance) == ((), None)
    assert encode_decision(decision).hex() == text


@given(st.binary(max_size=120))
def test_random_bytes_decode_to_finite_values_or_raise_protocol_error(data):
    with contextlib.suppress(ProtocolError):
        assert all(math.isfinite(source.statistic) for source in decode_decision(data, 0).sources)


def test_typical_alarm_is_small():
    generator = random.Random(1)
    time_s = 1_800_000_000
    slots = [row * 13 + column for row in range(3, 10) for column in range(4, 11)]
    batches = []
    for slot in slots:
        first_s = time_s - 30
        if slot in slots[5::20]:
            batches.append(BatchReference(slot, first_s, time_s - 12))
            first_s = time_s - 9
        batches.append(BatchReference(slot, first_s, time_s - generator.choice([0] * 8 + [1, 2])))
    source = Source(
        incident="117-42",
        x_m=512_345.6,
        y_m=5_712_345.6,
        radius_m=14.0,
        strength_cps=3.6,
        strength_low_cps=2.2,
        strength_high_cps=5.1,
        first_s=time_s - 30,
        last_s=time_s,
        statistic=24.5,
    )
    alarm = Decision(
        region=117,
        sequence=42,
        time_s=time_s,
        verdict=Verdict.ALARM,
        reason=Reason.THRESHOLD_CROSSED,
        covered_fraction=0.93,
        slow_fraction=0.07,
        blind_fraction=0.0,
        sources=(source,),
        batches=tuple(batches),
        evidence_checksum=54_321,
        log_index=2_600_000,
        reading_total=260_000_000,
    )
    data = encode_decision(alarm)
    assert decode_decision(data, 117) == alarm
    assert len(data) <= 80
    assert len(encode_decision(replace(alarm, excluded_strength_cps=2.9))) <= len(data) + 3
