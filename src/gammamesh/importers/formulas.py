"""Keeps users' text from becoming a formula when a spreadsheet opens a CSV file."""

import re

CELL_START = r"(?<=[;\t\r\n])"
"""With `;` or a tab as its delimiter, a spreadsheet also splits inside a quoted value."""
PADDING_PATTERN = re.compile(r"""[^\s"'][\s"']*+(?=[-=+@\uff1d\uff0b\uff0d\uff20])""")
"""What a spreadsheet skips before a formula, with the character before that.

Apostrophes are included so that text which already has one is restored too.
"""
ESCAPE_PATTERN = re.compile(CELL_START)
UNESCAPE_PATTERN = re.compile(f"{CELL_START}'")


def _replace_in_padding(pattern: re.Pattern[str], replacement: str, text: str) -> str:
    """Each padding is scanned once, however many cells start in it, so the time is linear."""
    return PADDING_PATTERN.sub(lambda match: pattern.sub(replacement, match[0]), f";{text}")[1:]


def escape_formula(text: str) -> str:
    """Prefix an apostrophe to each part of `text` that a spreadsheet could evaluate."""
    return _replace_in_padding(ESCAPE_PATTERN, "'", text)


def escape_cell(value: object) -> object:
    """Like `escape_formula` for text. A number, which may be negative, stays as it is."""
    return escape_formula(value) if isinstance(value, str) else value


def unescape_formula(text: str) -> str:
    """Invert `escape_formula`."""
    return _replace_in_padding(UNESCAPE_PATTERN, "", text) if "'" in text else text
