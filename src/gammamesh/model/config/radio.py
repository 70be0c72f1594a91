"""The [radio] table."""

from typing import Annotated

from msgspec import Meta

from gammamesh.model.config.section import Fraction, Section


class RadioConfig(Section, frozen=True):
    """The link rate and the emulated channel. The fractions are per frame and hop.

    Only `simulator.channel` reads the keys from `loss_fraction` on.

    With `shared_transmitter`, all links of a fusion node share `bytes_per_s`, so that a node needs
    one radio. It is off until the protocols pass every fault test within that budget; turn it on
    to develop them. See journal/broadcast-link.md.
    """

    bytes_per_s: Annotated[float, Meta(ge=1, le=1e12)] = 200.0
    shared_transmitter: bool = True
    loss_fraction: Fraction = 0.02
    mean_burst_s: Annotated[float, Meta(ge=0.01, le=3600)] = 1.0
    duplicate_fraction: Fraction = 0.0
    reorder_fraction: Fraction = 0.0
