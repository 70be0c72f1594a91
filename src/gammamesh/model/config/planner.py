"""The [planner] table."""

from typing import Annotated, Literal

from msgspec import Meta

from gammamesh.model.config.section import Section


class PlannerConfig(Section, frozen=True):
    """`node_link_count` is the number of detector links of each fusion node.

    A region's halo holds the detectors within `halo_m` of its rectangle, nearest first, up to
    `max_halo_count` in total and `max_link_halo_count` from one neighbor.
    """

    detectors_per_region: Annotated[int, Meta(ge=1, le=200)] = 100
    replica_count: Literal[1, 3, 5, 7] = 3
    node_link_count: Annotated[int, Meta(ge=1, le=8)] = 8
    halo_m: Annotated[float, Meta(ge=0, le=1e6)] = 70.0
    max_halo_count: Annotated[int, Meta(ge=0, le=500)] = 160
    max_link_halo_count: Annotated[int, Meta(ge=0, le=250)] = 64
    radio_range_m: Annotated[float, Meta(ge=1, le=1e12)] = 150.0
