from hypothesis import given
from hypothesis import strategies as st

from gammamesh.model.decision import Cause
from gammamesh.model.status import DetectorFault, EngineHealth, RegionHealth
from gammamesh.protocol.codec.health_codec import MAX_FAULT_TEXT_BYTES, decode_health, encode_health

FAULTS = st.lists(st.tuples(st.integers(0, 400), st.sampled_from(DetectorFault))).map(tuple)
ENGINES = st.builds(
    EngineHealth,
    detector_faults=FAULTS,
    excluded_strength_cps=st.sampled_from([None, 0.03, 3.5, 5120.0]),
    cause=st.none() | st.sampled_from(Cause),
)


FRAME_COUNTS = st.lists(st.none() | st.integers(0, 10**9), max_size=7).map(tuple)


@given(ENGINES, st.none() | st.text(min_size=1, max_size=20), FRAME_COUNTS)
def test_health_round_trip(engine, scoring_fault, counts):
    health = RegionHealth(engine=engine, scoring_fault=scoring_fault, rejected_frame_counts=counts)
    assert decode_health(encode_health(health)) == health


def test_a_long_fault_text_is_truncated_between_characters():
    health = decode_health(encode_health(RegionHealth(scoring_fault="x" + "é" * 500)))
    assert health.scoring_fault == "x" + "é" * ((MAX_FAULT_TEXT_BYTES - 1) // 2)
