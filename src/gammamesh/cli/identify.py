"""`gammamesh identify`."""

from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import typer

from gammamesh.cli.calibration import CalibrationOption, parse_calibration
from gammamesh.model.errors import InputError
from gammamesh.spectra.classifier import identify_spectrum
from gammamesh.spectra.dose import compute_dose_rate
from gammamesh.spectra.files import read_spectrum_file


def run_command(
    spectrum_path: Annotated[
        Path,
        typer.Argument(metavar="SPECTRUM", help="An N42, SPE, CSV or instrument's own file."),
    ],
    background_path: Annotated[
        Path | None,
        typer.Option(
            "--background", help="The same instrument's background, unless SPECTRUM holds one."
        ),
    ] = None,
    calibration: CalibrationOption = None,
    cps_per_usv_h: Annotated[
        float | None,
        typer.Option(min=0.01, max=1e6, help="The sensitivity to Cs-137. Adds the dose rate."),
    ] = None,
    is_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
) -> None:
    """Tell a source's class from a spectrum file: medical, norm, industrial, special or unknown.

    The class is advice. Without a background it is never medical or norm.
    """
    coefficients = parse_calibration(calibration)
    spectrum, *backgrounds = read_spectrum_file(spectrum_path, coefficients)
    if background_path is not None:
        measured, *stored = read_spectrum_file(background_path, coefficients)
        if not (stored and background_path.samefile(spectrum_path)):
            backgrounds = [measured]
            if stored:
                note = "holds two spectra. Its measurement is used, and not its stored background."
                typer.echo(f"Note: {background_path} {note}", err=True)
    try:
        result = identify_spectrum(spectrum, backgrounds[0] if backgrounds else None)
    except InputError as error:
        raise InputError(f"{spectrum_path}: {error}") from None
    dose_rate = None
    if cps_per_usv_h is not None:
        if spectrum.live_time_s is None:
            raise InputError(f"{spectrum_path}: states no live time, which a dose rate needs")
        rates_cps = np.subtract(result.counts, result.background_counts) / spectrum.live_time_s
        dose_rate = compute_dose_rate(rates_cps, np.array(result.edges_kev), cps_per_usv_h)
    if is_json:
        fields = {**msgspec.to_builtins(result), "live_time_s": spectrum.live_time_s}
        typer.echo(msgspec.json.encode({**fields, "dose_rate_usv_h": dose_rate}))
        return
    typer.echo(f"Class: {result.source_class}. {result.message}")
    for nuclide in result.nuclides:
        typer.echo(f"  {nuclide.name} ({nuclide.source_class}): {nuclide.probability:.0%}")
    if dose_rate is not None:
        relation = "above" if backgrounds else "including"
        typer.echo(f"Dose rate {relation} the background: {dose_rate:.2g} µSv/h")
