"""The site rows of the detector ids in count files."""

import unicodedata

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gammamesh.importers.table import clean_id
from gammamesh.model.site import Site

UNKNOWN_DETECTOR = -1
EMPTY_ID = -2
MAX_UNKNOWN_ID_COUNT = 1000


def _compose_accents(name: str) -> str:
    """macOS stores the accents of a file's name as separate characters."""
    return unicodedata.normalize("NFC", name)


def _fold_name(name: str) -> str:
    return _compose_accents(name.casefold())


class DetectorIds:
    """Matches ids exactly, or ignoring case and Unicode form where that is unambiguous."""

    def __init__(self, site: Site) -> None:
        for normalize in (_fold_name, _compose_accents, str):
            self._normalize = normalize
            self._rows = {normalize(name): row for row, name in enumerate(site.ids)}
            if len(self._rows) == len(site.ids):
                break
        self._exact_ids = pa.array(site.ids, pa.string())
        self.unknown_ids: dict[str, None] = {}

    def find_row(self, name: str) -> int:
        row = self._rows.get(self._normalize(name))
        if row is None:
            row = self._rows.get(self._normalize(clean_id(name)), UNKNOWN_DETECTOR)
        return row

    def parse_ids(self, texts: pa.Array) -> NDArray[np.int32]:
        """Return the site rows of `texts`, or EMPTY_ID, and record the ids that the site lacks."""
        rows = np.array(pc.index_in(texts, self._exact_ids).fill_null(UNKNOWN_DETECTOR), np.int32)
        inexact = np.flatnonzero(rows == UNKNOWN_DETECTOR)
        for index, name in zip(inexact.tolist(), texts.take(inexact).to_pylist(), strict=True):
            rows[index] = row = self.find_row(name) if name else EMPTY_ID
            if row == UNKNOWN_DETECTOR and len(self.unknown_ids) < MAX_UNKNOWN_ID_COUNT:
                self.unknown_ids[name[:80]] = None
        return rows
