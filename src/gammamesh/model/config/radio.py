"""The [radio] table."""

from gammamesh.model.config.section import Fraction, Positive, Section


class RadioConfig(Section, frozen=True):
    bytes_per_s: Positive = 200.0
    loss_fraction: Fraction = 0.02
