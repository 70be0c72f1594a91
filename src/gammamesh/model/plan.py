"""What each process of a deployment knows. A plan holds only its own stations' keys."""

from typing import Literal

from msgspec import Struct

from gammamesh.model.config import Config
from gammamesh.model.site import RegionLayout

Role = Literal["node", "detectors", "desk"]

LinkKeys = dict[int, bytes]
"""Peer address to the 16-byte key of that link."""


class DetectorPlan(Struct, frozen=True, kw_only=True):
    """`parents` ranks the links as uplinks. The first is the edge of the planned tree.

    `depth` is the planned hop count to a replica, and `height` that of the deepest descendant
    to this detector. A detector of a later revision can link through `join_key`,
    unless it is in `revoked_addresses`. It shares `tag_key` with its region's replicas only. A plan
    that was stored without end-to-end keys has none, and the detector then trusts its relays.
    """

    address: int
    id: str
    region: int
    slot: int
    link_keys: LinkKeys
    parents: tuple[int, ...]
    depth: int
    height: int
    join_key: bytes = b""
    revoked_addresses: tuple[int, ...] = ()
    tag_key: bytes = b""


class ReplicaPlan(Struct, frozen=True, kw_only=True):
    """Links go to at most 16 detectors, the other replicas, neighbors' replicas and all desks.

    `halo_exports[neighbor]` lists the own slots in that neighbor's halo, in the order of the
    neighbor's `layout.list_owned_slots(this region)`. `inherited_state` is the engine state
    from which a region that a split created starts, in place of a calibration. `generations`
    counts the replacements of each rank's node, and is empty if there has been none.
    """

    layout: RegionLayout
    rank: int
    replica_count: int
    revision: int
    position_m: tuple[float, float]
    link_keys: LinkKeys
    halo_exports: dict[int, tuple[int, ...]]
    inherited_state: bytes | None = None
    generations: tuple[int, ...] = ()
    retired_addresses: tuple[int, ...] = ()
    """Those of `link_keys` that a linked detector has until it restarts with its new plan."""
    region_key: bytes = b""
    """With `slot_generations`, which omits zeros, it yields each own detector's `tag_key`."""
    slot_generations: dict[int, int] = {}
    earlier_region_keys: tuple[bytes, ...] = ()
    """Those that detectors and peers may have until a key rotation is complete, oldest first."""


class DeskPlan(Struct, frozen=True, kw_only=True):
    """`layouts` and `node_names` are indexed by region; each name tuple is indexed by rank.

    All desks share `signing_key`, which no client has. Plans up to release 0.5.0 lack it.
    """

    desk_index: int
    layouts: tuple[RegionLayout, ...]
    node_names: tuple[tuple[str, ...], ...]
    link_keys: LinkKeys
    crs: str | None = None
    unreachable_ids: tuple[str, ...] = ()
    signing_key: bytes = b""


class ProcessPlan(Struct, frozen=True, kw_only=True):
    """One OS process. `routes` maps each linked address to its process's (host, UDP port).

    `deployment_id` is the same in all processes and revisions of one deployment.
    `is_exercise` permits simulated or recorded counts, and makes desks mark all output.
    """

    name: str
    role: Role
    host: str
    udp_port: int
    config: Config
    routes: dict[int, tuple[str, int]]
    deployment_id: str = ""
    replicas: tuple[ReplicaPlan, ...] = ()
    detectors: tuple[DetectorPlan, ...] = ()
    desk: DeskPlan | None = None
    is_exercise: bool = False
