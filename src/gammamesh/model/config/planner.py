"""The [planner] table."""

from typing import Annotated, Literal

from msgspec import Meta

from gammamesh.model.config.section import Section


class PlannerConfig(Section, frozen=True):
    """`node_link_count` is the number of heads of each fusion node, without their spares.

    A new region is divided if its routes would be longer than about `max_hop_count` hops.

    A region's halo holds the detectors within `halo_m` of its rectangle, nearest first, up to
    `max_halo_count` in total and `max_link_halo_count` from one neighbor.
    """

    detectors_per_region: Annotated[int, Meta(ge=1, le=200)] = 100
    replica_count: Literal[1, 3, 5, 7] = 3
    node_link_count: Annotated[int, Meta(ge=1, le=8)] = 8
    max_hop_count: Annotated[int, Meta(ge=2, le=1000)] = 8
    spread_nodes: bool = False
    """Spreads a new region's nodes over its area, each with its own heads, so that one local
    disaster cuts off fewer detectors. Off, because the nodes then have to forward every count, and
    a node's death needs new routes. Turn it on where a region's center is exposed. See
    journal/central-nodes.md."""
    halo_m: Annotated[float, Meta(ge=0, le=1e6)] = 70.0
    max_halo_count: Annotated[int, Meta(ge=0, le=500)] = 160
    max_link_halo_count: Annotated[int, Meta(ge=0, le=250)] = 64
    radio_range_m: Annotated[float, Meta(ge=1, le=1e12)] = 150.0
