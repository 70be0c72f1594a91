"""Decimal numbers in a table, with either decimal separator, and never a silent guess."""

import re
from dataclasses import dataclass

from gammamesh.importers.table import Table

PLAIN_PATTERN = re.compile(r"[+-]?(?:\d++([.,])?\d*|([.,])\d+)(?:[eE][+-]?\d+)?", re.ASCII)
GROUPED_PATTERN = re.compile(
    r"[+-]?\d{1,3}(?P<group>[.,' \u00a0\u202f])\d{3}(?:(?P=group)\d{3})*(?:(?!(?P=group))[.,]\d+)?",
    re.ASCII,
)
AMBIGUOUS_PATTERN = re.compile(r"[+-]?[1-9]\d{0,2}[.,]\d{3}", re.ASCII)
"""Either a decimal number or a whole number with one thousands separator."""


@dataclass
class NumberParser:
    """Parses one table's numbers, which must all use the same decimal separator."""

    table: Table
    _separator: str | None = None
    _is_separator_certain: bool = False
    _is_point_certain: bool = False
    _first_ambiguous: tuple[int, str, str] | None = None

    def parse_number(self, line: int, name: str, text: str) -> float:
        """Parse the cell `text` of column `name`."""
        if self._is_point_certain and text.replace(".", "", 1).isdecimal() and text.isascii():
            return float(text)
        plain = text.replace("\N{MINUS SIGN}", "-")
        match = PLAIN_PATTERN.fullmatch(plain)
        if match is None and (grouped := GROUPED_PATTERN.fullmatch(plain)):
            plain = plain.replace(grouped["group"], "")
            match = PLAIN_PATTERN.fullmatch(plain)
            if grouped["group"] in ".,":
                self._note_separator(line, name, text, "." if grouped["group"] == "," else ",")
        if match is None:
            cause = f"{text[:40]!r} is not a plain number" if text else "is empty"
            raise self.table.build_error(line, f"{name} {cause}")
        if separator := match[1] or match[2]:
            self._note_separator(line, name, text, separator)
        return float(plain.replace(",", "."))

    def check_unambiguous(self) -> None:
        """Raise InputError if the separator may group thousands in every number that has it.

        The delimiter's usual decimal separator, a comma for semicolons and else a point, is
        always taken as one.
        """
        usual_separator = self.table.get_decimal_separator()
        if self._is_separator_certain or self._separator == usual_separator:
            return
        if self._first_ambiguous:
            line, name, text = self._first_ambiguous
            raise self.table.build_error(
                line,
                f"{name} {text!r} is ambiguous; remove thousands separators, "
                f"or write decimals with {usual_separator!r}",
            )

    def _note_separator(self, line: int, name: str, text: str, separator: str) -> None:
        if self._separator not in (None, separator):
            raise self.table.build_error(
                line,
                f"{name} {text!r} is ambiguous: earlier numbers have {self._separator!r} as the "
                "decimal separator; use one separator, and none for thousands",
            )
        self._separator = separator
        if not self._is_separator_certain:
            self._is_separator_certain = not AMBIGUOUS_PATTERN.fullmatch(text)
            self._is_point_certain = self._is_separator_certain and separator == "."
            self._first_ambiguous = self._first_ambiguous or (line, name, text)
