"""The spectra in attached files, reduced for plotting."""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from msgspec import Struct

from gammamesh.desk.types.identification import describe_class
from gammamesh.desk.types.records import Attachment
from gammamesh.model.errors import InputError
from gammamesh.spectra.classifier import identify_spectrum
from gammamesh.spectra.files import read_spectra
from gammamesh.spectra.spectrum import MAX_ENERGY_KEV, Role

SPECTRUM_SUFFIXES = (
    *(".n42", ".spe", ".chn", ".spc", ".cnf", ".pcf", ".mca", ".tka", ".iec"),
    *(".xml", ".json", ".csv", ".txt"),
)
PLOT_BIN_COUNT = 300
MAX_CACHED_COUNT = 200


class SpectrumPlot(Struct):
    """`counts` are of equal bins from 0 to `max_energy_kev`."""

    role: Role
    live_time_s: float | None
    max_energy_kev: float
    counts: list[float]


class AttachedSpectra(Struct):
    """`error` says why a file that is named like a spectrum has none.

    `class_text` is the classifier's answer, for a file that also holds a background.
    """

    spectra: list[SpectrumPlot] = []
    error: str | None = None
    class_text: str | None = None


class SpectrumCache:
    """Parses each file once, and one at a time, since a parser can take 30 s."""

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(1, "desk-spectra")
        self._results: dict[Attachment, asyncio.Future[AttachedSpectra]] = {}

    async def read_spectra(self, attachment: Attachment, content: bytes) -> AttachedSpectra:
        if not attachment.name.lower().endswith(SPECTRUM_SUFFIXES):
            return AttachedSpectra()
        if attachment not in self._results:
            if len(self._results) >= MAX_CACHED_COUNT:
                del self._results[next(iter(self._results))]
            future = self._executor.submit(_parse_spectra, content, attachment.name)
            self._results[attachment] = asyncio.wrap_future(future)
        try:
            return await asyncio.shield(self._results[attachment])
        except OSError as error:  # The parser needs a temporary file.
            self._results.pop(attachment, None)
            return AttachedSpectra(error=f"{attachment.name}: {error.strerror}")


def _parse_spectra(content: bytes, name: str) -> AttachedSpectra:
    try:
        spectra = read_spectra(content, name)
    except InputError as error:
        return AttachedSpectra(error=str(error))
    class_text = None
    if len(spectra) > 1:
        with contextlib.suppress(InputError):
            class_text = f"Class: {describe_class(identify_spectrum(spectra[0], spectra[1]))}."
    max_energy_kev = min(MAX_ENERGY_KEV, float(spectra[0].edges_kev[-1]))
    edges_kev = np.linspace(0.0, max_energy_kev, PLOT_BIN_COUNT + 1)
    return AttachedSpectra(
        [
            SpectrumPlot(
                item.role,
                item.live_time_s,
                max_energy_kev,
                item.rebin_counts(edges_kev).round(2).tolist(),
            )
            for item in spectra
        ],
        class_text=class_text,
    )
