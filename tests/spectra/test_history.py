import contextlib

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from gammamesh.model.errors import ProtocolError
from gammamesh.spectra.history import SpectrumHistory
from gammamesh.spectra.messages import (
    MAX_ANSWER_BYTES,
    MAX_BIN_COUNT,
    SpectrumAnswer,
    SpectrumQuery,
    decode_answer,
    encode_answer,
    encode_query,
)


def ask(history, *query):
    answer = decode_answer(history.answer_query(encode_query(SpectrumQuery(*query))))
    assert answer.query == query
    return answer.live_time_s, answer.counts[0]


def record(history, times_s, count):
    for time_s in times_s:
        history.record_second(time_s, np.full(32, float(count)))


def test_answer_sums_only_the_recorded_seconds_of_its_window():
    record(history := SpectrumHistory(), [*range(100, 110), *range(115, 130)], 1.5)
    assert ask(history, 105, 15, False) == (10, 15)
    assert ask(history, 0, 100, False) == (0, 0)


def test_background_is_an_hour_old_and_leaves_out_a_passing_source():
    record(history := SpectrumHistory(), range(600), 1)
    record(history, range(600, 620), 3)
    record(history, range(620, 5000), 1)
    assert ask(history, 0, 3600, True) == (3540, 3540)
    assert ask(history, 0, 3600, False) == (0, 0)


def test_records_from_before_a_step_back_of_time_are_dropped():
    record(history := SpectrumHistory(), range(100, 200), 1)
    record(history, range(150, 160), 2)
    assert ask(history, 100, 100, False) == (10, 20)


def test_answer_of_a_bright_source_has_fewer_seconds():
    record(history := SpectrumHistory(), range(100), 1e6)
    assert ask(history, 0, 100, False) == (16, 16_000_000)


@settings(derandomize=True, max_examples=100)
@given(st.lists(st.integers(0, MAX_BIN_COUNT), min_size=32, max_size=32), st.integers(0, 2**34))
def test_any_answer_fits_one_record_and_is_decoded_exactly(counts, first_s):
    answer = SpectrumAnswer(SpectrumQuery(first_s, 600, False), 599, tuple(counts))
    assert len(data := encode_answer(answer)) <= MAX_ANSWER_BYTES
    assert decode_answer(data) == answer


@settings(derandomize=True, max_examples=200)
@given(st.binary(max_size=130))
def test_arbitrary_bytes_are_answered_or_dropped(data):
    SpectrumHistory().answer_query(data)
    with contextlib.suppress(ProtocolError):
        assert max(decode_answer(data).counts) <= MAX_BIN_COUNT
