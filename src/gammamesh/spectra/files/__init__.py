"""Reads spectrum files. Each function raises an InputError that names the file and the cause."""

import re
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from gammamesh.model.errors import InputError
from gammamesh.spectra.files.columns import read_columns
from gammamesh.spectra.files.npes import parse_npes
from gammamesh.spectra.files.offsets import SPE_DATA_PATTERN, find_first_channel
from gammamesh.spectra.files.record import RawSpectrum
from gammamesh.spectra.files.separators import check_count_separators, normalize_separators
from gammamesh.spectra.spectrum import FloatArray, Spectrum, compute_channel_edges

MAX_FILE_BYTES = 16 << 20
MIN_CHANNEL_COUNT, MAX_CHANNEL_COUNT = 16, 1 << 16
MAX_LINE_COUNT, MAX_TABLE_LINE_LENGTH = 2 * MAX_CHANNEL_COUNT, 100_000
MAX_CHANNEL_VALUE = 1e15
MIN_RANGE_KEV, MAX_RANGE_KEV = 200.0, 30_000.0
"""A top energy outside these is in another unit, or comes from a wrong calibration."""
MIN_LIVE_TIME_S, MAX_LIVE_TIME_S = 1e-3, 1e9
MAX_OFFSET_ERROR_KEV = 50.0
"""A table whose first energy is further above that of channel 0 has lost its first rows."""
MAX_SUFFIX_LENGTH = 8
XML_ROOT_PATTERN = re.compile(r"<([A-Za-z][\w:.-]{0,200})")


def read_spectrum_file(path: Path, coefficients: tuple[float, ...] | None = None) -> list[Spectrum]:
    """Return the file's foreground, its background, or both in that order.

    `coefficients` replace the file's energy calibration. This call can block for 30 s.
    """
    try:
        with path.open("rb") as file:
            data = file.read(MAX_FILE_BYTES + 1)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    return read_spectra(data, str(path), coefficients)


def read_spectra(
    data: bytes, name: str, coefficients: tuple[float, ...] | None = None
) -> list[Spectrum]:
    """As `read_spectrum_file`, for the contents of a file called `name`."""
    if len(data) > MAX_FILE_BYTES:
        raise InputError(f"{name}: exceeds the limit of {MAX_FILE_BYTES:,} bytes")
    extension = name.rpartition(".")[2].lower()
    is_plain = extension.isalnum() and len(extension) <= MAX_SUFFIX_LENGTH and extension != "gz"
    with TemporaryDirectory() as directory:
        path = Path(directory) / f"spectrum.{extension if is_plain else 'dat'}"
        path.write_bytes(data)
        try:
            return [
                _check_spectrum(path, raw, coefficients)
                for raw in _parse_file(path, data, coefficients is not None)
            ]
        except InputError as error:
            raise type(error)(str(error).replace(str(path), name)) from None


def _parse_file(path: Path, data: bytes, has_calibration: bool) -> list[RawSpectrum]:
    text = data.decode("utf-8-sig", "replace").lstrip()
    if not text:
        raise InputError(f"{path}: the file is empty")
    _check_complete(path, text)
    if text.startswith("{"):
        spectra = parse_npes(path, text)
    elif not _may_be_table(path, text) or (table := read_columns(path)) is None:
        spectra = _read_with_library(path, data, text)
    elif table.edges_kev or has_calibration:
        spectra = [table]
    else:
        # Some instruments state the calibration above a table of channels.
        spectra = [table]
        for raw in _read_with_library(path, data, text)[:1]:
            table.coefficients = raw.coefficients
            table.edges_kev = raw.edges_kev if len(raw.counts) == len(table.counts) else None
            table.live_time_s = table.live_time_s or raw.live_time_s
    if not spectra:
        raise InputError(
            f"{path}: found no spectrum; expected a complete N42, SPE, CHN, RadiaCode XML or NPES "
            "JSON file, or UTF-8 CSV with the columns energy_kev and counts"
        )
    return spectra


def _read_with_library(path: Path, data: bytes, text: str) -> list[RawSpectrum]:
    # The child process runs this module as its main one, so the package must not import it first.
    from gammamesh.spectra.files.specutils import read_instrument_file

    first_channel = find_first_channel(path, data, text)
    path.write_bytes(normalize_separators(path, data))
    spectra = read_instrument_file(path)
    for raw in spectra:
        raw.first_channel = first_channel
        check_count_separators(path, raw.counts)
        if text.startswith("<<"):  # The library takes an Amptek file's gain for its calibration.
            raw.edges_kev = raw.coefficients = None
    return spectra


def _check_complete(path: Path, text: str) -> None:
    """The library accepts a cut file, whose missing channels may hold a threat's lines."""
    if text[0] == "<" and text[:2] != "<<" and (root := XML_ROOT_PATTERN.search(text)):
        if not re.search(rf"</{re.escape(root[1])}\s*>", text):
            raise InputError(f"{path}: the file is incomplete: <{root[1][:40]}> is never closed")
    elif text[0] == "$" and (data := SPE_DATA_PATTERN.search(text)):
        # Some instruments state the number of channels in place of the last one.
        first, last, count = int(data[1]), int(data[2]), len(data[3].split())
        if count < last - first:
            cause = f"$DATA has {count:,} of the channels {first} to {last}"
            raise InputError(f"{path}: the file is incomplete: {cause}")
        if count > last - first + 1:
            cause = f"$DATA has {count:,} numbers for the channels {first} to {last}"
            raise InputError(f"{path}: {cause}; remove thousands separators")


def _may_be_table(path: Path, text: str) -> bool:
    """Apply the limits first, since parsing the largest file as a table would take 10 s."""
    if "\0" in text or text[0] in "<$":
        return False
    lines = list(filter(None, text.splitlines()))
    if len(lines) > MAX_LINE_COUNT:
        limit = f"a spectrum has at most {MAX_CHANNEL_COUNT:,} channels"
        raise InputError(f"{path}: has {len(lines):,} lines; {limit}")
    return max(map(len, lines)) <= MAX_TABLE_LINE_LENGTH


def _check_spectrum(
    path: Path, raw: RawSpectrum, coefficients: tuple[float, ...] | None
) -> Spectrum:
    counts = np.array(raw.counts)
    if not MIN_CHANNEL_COUNT <= len(counts) <= MAX_CHANNEL_COUNT:
        raise InputError(
            f"{path}: the {raw.role} has {len(counts):,} channels; "
            f"expected {MIN_CHANNEL_COUNT} to {MAX_CHANNEL_COUNT:,}"
        )
    if len(invalid := np.flatnonzero(~((counts >= 0) & (counts <= MAX_CHANNEL_VALUE)))):
        raise InputError(
            f"{path}: channel {invalid[0]} of the {raw.role} has {counts[invalid[0]]:g} counts; "
            "expected the measured counts, with no background subtracted"
        )
    if raw.live_time_s is not None and not MIN_LIVE_TIME_S <= raw.live_time_s <= MAX_LIVE_TIME_S:
        raise InputError(
            f"{path}: the {raw.role}'s live time is {raw.live_time_s:g} s; "
            f"expected {MIN_LIVE_TIME_S:g} to {MAX_LIVE_TIME_S:g} s"
        )
    if not 0 <= (raw.neutron_count or 0) <= MAX_CHANNEL_VALUE:
        raise InputError(f"{path}: the {raw.role} has {raw.neutron_count:g} neutron counts")
    with np.errstate(all="ignore"):  # An overflow fails the test.
        edges_kev = _compute_edges(path, raw, coefficients)
        is_rising = edges_kev[0] > -MAX_RANGE_KEV and np.all(np.diff(edges_kev) > 0)
    if not (is_rising and MIN_RANGE_KEV <= edges_kev[-1] <= MAX_RANGE_KEV):
        raise InputError(
            f"{path}: the energies run from {edges_kev[0]:g} to {edges_kev[-1]:g} keV; expected "
            f"them to rise steadily, and to end between {MIN_RANGE_KEV:g} and {MAX_RANGE_KEV:g} keV"
        )
    return Spectrum(counts, edges_kev, raw.live_time_s, raw.role, raw.neutron_count)


def _compute_edges(
    path: Path, raw: RawSpectrum, coefficients: tuple[float, ...] | None
) -> FloatArray:
    first_channel, channel_count = raw.first_channel or 0, len(raw.counts)
    if first_channel == 1 and channel_count.bit_count() == 1:  # It is whole, and numbered from 1.
        first_channel = 0
    if coefficients and raw.edges_kev and raw.first_channel is None:
        if raw.edges_kev[0] > coefficients[0] + MAX_OFFSET_ERROR_KEV:
            raise InputError(
                f"{path}: starts at {raw.edges_kev[0]:g} keV, and so not at channel 0; "
                "--energy-calibration needs a column channel"
            )
    elif raw.edges_kev and not coefficients and not (first_channel and raw.coefficients):
        return np.array(raw.edges_kev)
    if not (coefficients := coefficients or raw.coefficients):
        raise InputError(
            f"{path}: has no energy calibration; export it with a column energy_kev, or give "
            "--energy-calibration"
        )
    return compute_channel_edges(coefficients, channel_count, first_channel)
