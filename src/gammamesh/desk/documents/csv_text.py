"""CSV as the desk writes it for spreadsheets."""

import csv
import io
from collections.abc import Iterable, Sequence

from gammamesh.importers.formulas import escape_cell


def encode_csv(header: Sequence[str], rows: Iterable[Sequence[object]]) -> bytes:
    """Return UTF-8 with a byte order mark, which spreadsheets need to detect the encoding."""
    output = io.StringIO()
    writer = csv.writer(output, quoting=csv.QUOTE_NONNUMERIC)
    writer.writerow(header)
    writer.writerows(map(escape_cell, row) for row in rows)
    return output.getvalue().encode("utf-8-sig")
