"""The [radio] table."""

from typing import Annotated

from msgspec import Meta

from gammamesh.model.config.section import Fraction, Section


class RadioConfig(Section, frozen=True):
    """A transmitter's rate, and the emulated channel. The fractions are per frame and hop.

    Only `simulator.channel` reads the keys after `bytes_per_s`.
    """

    bytes_per_s: Annotated[float, Meta(ge=1, le=1e12)] = 200.0
    loss_fraction: Fraction = 0.02
    mean_burst_s: Annotated[float, Meta(ge=0.01, le=3600)] = 1.0
    duplicate_fraction: Fraction = 0.0
    reorder_fraction: Fraction = 0.0
