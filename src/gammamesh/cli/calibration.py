"""The option `--energy-calibration`."""

import math
from typing import Annotated

import typer

from gammamesh.model.errors import InputError

CalibrationOption = Annotated[
    str | None,
    typer.Option(
        "--energy-calibration",
        metavar="C0,C1[,C2]",
        help="keV = C0 + C1 * channel + C2 * channel**2. Replaces the instrument's own.",
    ),
]


def parse_calibration(text: str | None) -> tuple[float, ...] | None:
    if text is None:
        return None
    try:
        coefficients = tuple(map(float, text.split(",")))
    except ValueError:
        coefficients = ()
    if not (
        2 <= len(coefficients) <= 3 and math.isfinite(sum(coefficients)) and coefficients[1] > 0
    ):
        raise InputError(
            f"--energy-calibration {text}: expected C0,C1 or C0,C1,C2 with decimal points and a "
            "positive C1, such as -6.4,2.37,0.00044"
        )
    return coefficients
