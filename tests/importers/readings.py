"""Reads count tables up to their batches, without the importer's inference."""

from typing import NamedTuple

import numpy as np

from gammamesh.importers.counts.format import CountFormat
from gammamesh.importers.counts.reader import CountReader
from tests.planning.sites import UNEVEN_SITES

SITE = UNEVEN_SITES["pair"]
LONG_HEADER = "timestamp,detector_id,count"


class Reading(NamedTuple):
    time_s: float
    detector: int
    value: float
    unit: str | None = None
    duration_s: float | None = None


def read_files(paths, **options):
    """Return the reader, and each cell that is not empty in the order of the batches."""
    reader, readings = CountReader(paths, SITE, CountFormat(**options)), []
    for batch in reader.read_batches():
        is_wide = batch.values.ndim == 2
        for row, time_s in enumerate(batch.times_s.tolist()):
            duration_s = np.nan if batch.durations_s is None else batch.durations_s[row].item()
            detectors = batch.detectors if is_wide else batch.detectors[row : row + 1]
            readings += [
                Reading(time_s, detector, value, batch.unit, duration_s if duration_s > 0 else None)
                for detector, value in zip(
                    detectors.tolist(), batch.values[..., row].ravel().tolist(), strict=True
                )
                if value >= 0
            ]
    return reader, readings


def read_lines(directory, *lines, name="counts.csv", **options):
    (directory / name).write_text("".join(f"{line}\n" for line in lines))
    return read_files([directory / name], **options)
