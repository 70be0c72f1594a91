"""A spectrum as a parser has found it, before its values are checked."""

import msgspec

from gammamesh.spectra.spectrum import Role


class RawSpectrum(msgspec.Struct):
    """A file gives its calibration as `edges_kev`, as `coefficients`, or not at all.

    With both, `edges_kev` holds only if `first_channel`, the number of the first count, is 0.
    That is None in a table without channel numbers.
    """

    counts: list[float]
    role: Role = "foreground"
    live_time_s: float | None = None
    edges_kev: list[float] | None = None
    coefficients: tuple[float, ...] | None = None
    neutron_count: float | None = None
    first_channel: int | None = 0
