import base64
import contextlib
import zlib

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.desk.types.cursor import Cursor, decode_cursor, encode_cursor


def encode_numbers(sequences, epochs=0):
    return encode_cursor(Cursor(*np.array(np.broadcast_arrays(sequences, epochs), "<u4")))


@given(
    st.lists(st.tuples(st.integers(0, 2**32 - 1), st.integers(0, 2)), min_size=1, max_size=40),
    st.integers(0, 3),
)
def test_round_trip_extends_to_added_regions(positions, added_count):
    cursor = decode_cursor(encode_numbers(*np.transpose(positions)), len(positions) + added_count)
    assert list(zip(*cursor, strict=True)) == positions + [(0, 0)] * added_count


def test_cursor_of_2000_regions_fits_an_8_kb_header():
    generator = np.random.default_rng(1)
    sequences = generator.integers(0, 1_000_000, 2000)
    assert len(encode_numbers(sequences)) < 7000
    assert len(encode_numbers(sequences, generator.integers(0, 4, 2000))) < 8000


def test_cursor_without_epochs_has_the_released_text():
    assert encode_numbers([4, 7, 300]) == "1eAFiYdcBiIGBESAGBgaAgAAwAAJIADk"


def test_refuses_truncated_oversized_and_unknown_cursors():
    text = encode_numbers(range(10))
    oversized = "1" + base64.urlsafe_b64encode(zlib.compress(bytes(10**7))).decode()
    for invalid in (*(text[:size] for size in range(len(text) - 1)), "2" + text[1:], oversized):
        with pytest.raises(ValueError, match="the cursor"):
            decode_cursor(invalid, 10)
    with pytest.raises(ValueError, match="more than this site's 9 regions"):
        decode_cursor(text, 9)


@given(st.text(max_size=60))
def test_arbitrary_text_raises_only_value_error(text):
    with contextlib.suppress(ValueError):
        assert len(decode_cursor("1" + text, 4).sequences) == 4


def test_cursor_of_a_later_revision_is_valid_until_it_has_seen_an_added_region():
    assert decode_cursor(encode_numbers([4, 7, 0]), 2).sequences.tolist() == [4, 7]
