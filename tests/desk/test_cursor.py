import base64
import contextlib
import zlib

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.desk.mirror.cursor import decode_cursor, encode_cursor


@given(st.lists(st.integers(0, 2**32 - 1), min_size=1, max_size=40), st.integers(0, 3))
def test_round_trip_extends_to_added_regions(sequences, added_count):
    text = encode_cursor(np.array(sequences, "<u4"))
    assert (
        decode_cursor(text, len(sequences) + added_count).tolist() == sequences + [0] * added_count
    )


def test_cursor_of_2000_regions_fits_an_8_kb_header():
    sequences = np.random.default_rng(1).integers(0, 1_000_000, 2000).astype("<u4")
    assert len(encode_cursor(sequences)) < 7000


def test_refuses_truncated_oversized_and_unknown_cursors():
    text = encode_cursor(np.arange(10, dtype="<u4"))
    oversized = "1" + base64.urlsafe_b64encode(zlib.compress(bytes(10**7))).decode()
    for invalid in (*(text[:size] for size in range(len(text) - 1)), "2" + text[1:], oversized):
        with pytest.raises(ValueError, match="the cursor"):
            decode_cursor(invalid, 10)
    with pytest.raises(ValueError, match="more than this site's 9 regions"):
        decode_cursor(text, 9)


@given(st.text(max_size=60))
def test_arbitrary_text_raises_only_value_error(text):
    with contextlib.suppress(ValueError):
        assert len(decode_cursor("1" + text, 4)) == 4


def test_cursor_of_a_later_revision_is_valid_until_it_has_seen_an_added_region():
    assert decode_cursor(encode_cursor(np.array([4, 7, 0], "<u4")), 2).tolist() == [4, 7]
