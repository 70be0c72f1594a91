"""What a region tells its neighbors besides its own incidents."""

from msgspec import Struct

from gammamesh.model.decision import Acceptance, Source


class NeighborContext(Struct, frozen=True):
    """The sources that lift a neighbor's detectors, but that this region's decisions do not list.

    `acceptances` are those that cover its sources. `relayed` has each adjacent region's strong or
    nearby sources, for the regions two borders away from it, and the strongest of farther regions.
    `ended` has the last records of recent incidents, for a neighbor that was down while they were
    listed and finds their sources in its late readings.
    """

    acceptances: tuple[Acceptance, ...] = ()
    relayed: tuple[tuple[int, tuple[Source, ...]], ...] = ()
    ended: tuple[Source, ...] = ()
