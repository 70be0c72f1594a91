"""No pattern backtracks over a long cell. With quadratic time, each of these would take hours."""

import re

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gammamesh.importers.counts.dates import SUFFIX_PATTERN
from gammamesh.importers.counts.quantities import SUM_PATTERN
from gammamesh.importers.formulas import escape_formula, unescape_formula
from gammamesh.importers.numbers import PLAIN_PATTERN

LENGTH = 2_000_000
FORMULA_START = re.compile(r"""(?<![^;\t\r\n])(?=[\s"']*[-=+@])""")


@pytest.mark.parametrize(
    ("pattern", "character"), [(PLAIN_PATTERN, "1"), (SUM_PATTERN, " "), (SUFFIX_PATTERN, " ")]
)
def test_a_long_invalid_cell_is_rejected(pattern, character):
    assert pattern.fullmatch(character * LENGTH + "x y z") is None


@pytest.mark.parametrize("ending", ["a", "=1"])
def test_a_text_of_many_line_breaks_is_escaped(ending):
    text = "'\n" * (LENGTH // 2) + ending
    assert unescape_formula(escape_formula(text)) == text


@settings(max_examples=500, deadline=None, derandomize=True)
@given(st.text("a;\t\r\n \"'-=+@", max_size=12))
def test_each_cell_that_starts_a_formula_is_escaped(text):
    assert escape_formula(text) == FORMULA_START.sub("'", text)
