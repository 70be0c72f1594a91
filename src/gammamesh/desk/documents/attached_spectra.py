"""The spectra in attached files, reduced for plotting.

Anybody with a patrol's link can attach a file, and nobody can delete it. So each is parsed and
classified in a child process, whose failure or timeout is only that file's `error`.
"""

import asyncio
import contextlib
import errno
import os
import resource
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from tempfile import TemporaryDirectory

import msgspec
import numpy as np
from msgspec import Struct

from gammamesh.desk.types.identification import describe_class
from gammamesh.desk.types.records import Attachment
from gammamesh.model.errors import InputError
from gammamesh.runtime.logs import log_event
from gammamesh.spectra.files import read_spectra
from gammamesh.spectra.spectrum import MAX_ENERGY_KEV, Role

SPECTRUM_SUFFIXES = (
    *(".n42", ".spe", ".chn", ".spc", ".cnf", ".pcf", ".mca", ".tka", ".iec"),
    *(".xml", ".json", ".csv", ".txt"),
)
PLOT_BIN_COUNT = 300
MAX_CACHED_COUNT = 200
PARSE_TIMEOUT_S, MAX_CPU_TIME_S = 40, 30
"""Only the second is the file's fault, and so is cached. A busy machine can cause the first."""
WAIT_TIMEOUT_S = 60.0
"""For all the files of one request, including the time behind other requests' files."""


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


def has_spectrum_suffix(attachment: Attachment) -> bool:
    return attachment.name.lower().endswith(SPECTRUM_SUFFIXES)


class SpectrumCache:
    """Parses each file once, and one at a time. No file is queued beyond its request's end."""

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(1, "desk-spectra")
        self._results: dict[Attachment, asyncio.Future[AttachedSpectra]] = {}

    async def read_spectra(
        self, attachment: Attachment, content: bytes, timeout_s: float = WAIT_TIMEOUT_S
    ) -> AttachedSpectra:
        if not has_spectrum_suffix(attachment):
            return AttachedSpectra()
        try:
            async with asyncio.timeout(timeout_s):
                return await asyncio.shield(await self._start_parsing(attachment, content))
        except TimeoutError:
            return AttachedSpectra(error=f"{attachment.name}: not parsed yet; try again later")
        except OSError as error:  # The parser needs a process, a temporary file and time.
            self._results.pop(attachment, None)
            return AttachedSpectra(error=f"{attachment.name}: {error.strerror}")

    async def _start_parsing(
        self, attachment: Attachment, content: bytes
    ) -> asyncio.Future[AttachedSpectra]:
        while attachment not in self._results:
            if running := [item for item in self._results.values() if not item.done()]:
                await asyncio.wait(running)
                continue
            if len(self._results) >= MAX_CACHED_COUNT:
                del self._results[next(iter(self._results))]
            future = self._executor.submit(_run_parser, content, attachment.name)
            self._results[attachment] = asyncio.wrap_future(future)
        return self._results[attachment]


def _run_parser(content: bytes, name: str) -> AttachedSpectra:
    with TemporaryDirectory() as directory:  # A killed child leaves its temporary files.
        try:
            process = subprocess.run(
                [sys.executable, "-P", "-m", __name__],
                input=msgspec.msgpack.encode((content, name)),
                env=os.environ | {"TMPDIR": directory, "OPENBLAS_NUM_THREADS": "1"},
                capture_output=True,
                timeout=PARSE_TIMEOUT_S,
                check=True,
            )
        except subprocess.TimeoutExpired:
            raise OSError(errno.ETIME, f"not parsed within {PARSE_TIMEOUT_S} s") from None
        except subprocess.CalledProcessError as error:
            cause = error.stderr.decode(errors="replace")[-500:]
            log_event("spectrum_failed", name=name, error=cause)
            return AttachedSpectra(error=f"{name}: the parser failed on its values")
    return msgspec.msgpack.decode(process.stdout, type=AttachedSpectra)


def _parse_spectra(content: bytes, name: str) -> AttachedSpectra:
    try:
        spectra = read_spectra(content, name)
    except InputError as error:
        return AttachedSpectra(error=str(error))
    class_text = None
    if len(spectra) > 1:
        # Most files have no background, and need not wait for the classifier's imports.
        from gammamesh.spectra.classifier import identify_spectrum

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


if __name__ == "__main__":
    # The instrument reader inherits this limit, which ends it even if this process is killed.
    resource.setrlimit(resource.RLIMIT_CPU, (MAX_CPU_TIME_S, MAX_CPU_TIME_S))
    request = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=tuple[bytes, str])
    sys.stdout.buffer.write(msgspec.msgpack.encode(_parse_spectra(*request)))
