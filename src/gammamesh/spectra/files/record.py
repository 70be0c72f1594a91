"""A spectrum as a parser has found it, before its values are checked."""

import msgspec

from gammamesh.spectra.spectrum import Role


class RawSpectrum(msgspec.Struct):
    """A file gives its calibration as `edges_kev`, as `coefficients`, or not at all."""

    counts: list[float]
    role: Role = "foreground"
    live_time_s: float | None = None
    edges_kev: list[float] | None = None
    coefficients: tuple[float, ...] | None = None
    neutron_count: float | None = None
