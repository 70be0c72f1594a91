"""NPES JSON, versions 1 and 2, which Open Gamma's Gamma MCA and other hobby programs write."""

from pathlib import Path

import msgspec

from gammamesh.model.errors import InputError
from gammamesh.spectra.files.record import RawSpectrum
from gammamesh.spectra.spectrum import Role


class _Calibration(msgspec.Struct):
    coefficients: tuple[float, ...] = ()


class _EnergySpectrum(msgspec.Struct, rename="camel"):
    spectrum: list[float]
    measurement_time: float | None = None
    energy_calibration: _Calibration = msgspec.field(default_factory=_Calibration)


class _Result(msgspec.Struct, rename="camel"):
    energy_spectrum: _EnergySpectrum | None = None
    background_energy_spectrum: _EnergySpectrum | None = None


class _Document(msgspec.Struct, rename="camel"):
    """Version 1 has one result, and version 2 a list of documents."""

    result_data: _Result = msgspec.field(default_factory=_Result)
    data: list["_Document"] = []


def parse_npes(path: Path, text: str) -> list[RawSpectrum]:
    try:
        document = msgspec.json.decode(text, type=_Document, strict=False)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InputError(f"{path}: not a spectrum in NPES JSON: {error}") from None
    if len(document.data) > 1:
        raise InputError(f"{path}: holds {len(document.data)} measurements; export one of them")
    result = (document.data or [document])[0].result_data
    parts: dict[Role, _EnergySpectrum | None] = {
        "foreground": result.energy_spectrum,
        "background": result.background_energy_spectrum,
    }
    return [
        RawSpectrum(
            part.spectrum,
            role,
            part.measurement_time or None,
            coefficients=part.energy_calibration.coefficients or None,
        )
        for role, part in parts.items()
        if part
    ]
