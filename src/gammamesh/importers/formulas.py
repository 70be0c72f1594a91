"""Keeps users' text from becoming a formula when a spreadsheet opens a CSV file."""

import re

CELL_START = r"(?<![^;\t\r\n])"
"""With `;` or a tab as its delimiter, a spreadsheet also splits inside a quoted value."""
FORMULA = r"""(?=[\s"']*[-=+@\uff1d\uff0b\uff0d\uff20])"""
"""Apostrophes are included so that text which already has one is restored too."""
ESCAPE_PATTERN = re.compile(CELL_START + FORMULA)
UNESCAPE_PATTERN = re.compile(f"{CELL_START}'{FORMULA}")


def escape_formula(text: str) -> str:
    """Prefix an apostrophe to each part of `text` that a spreadsheet could evaluate."""
    return ESCAPE_PATTERN.sub("'", text)


def escape_cell(value: object) -> object:
    """Like `escape_formula` for text. A number, which may be negative, stays as it is."""
    return escape_formula(value) if isinstance(value, str) else value


def unescape_formula(text: str) -> str:
    """Invert `escape_formula`."""
    return UNESCAPE_PATTERN.sub("", text) if "'" in text else text
