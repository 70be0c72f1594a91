"""The planned radio network, independent of the processes that run it."""

from hashlib import blake2b

from msgspec import Struct, structs

from gammamesh.model.address import get_replica_address
from gammamesh.model.config import Config
from gammamesh.model.site import DetectorSpec, RegionLayout
from gammamesh.planning.topology.region_topology import Topology
from gammamesh.protocol.link.joining import KEY_BYTES, derive_joined_key

SECRET_BYTES = 32


class RetiredLink(Struct, frozen=True, array_like=True):
    """A node's link to the `address` that a detector has until it restarts with its new plan."""

    detector_id: str
    address: int
    key: bytes


class Network(Struct, frozen=True, kw_only=True):
    """Every link key derives from `secret`, which no process receives.

    `topologies[region]` numbers the detectors as `list_active_specs(layouts[region])` does.
    `index_count` is the next unused detector index. `region_revisions[region]` is the revision
    that last changed that region's layout or the [detection] table. `key_generations` counts how
    often the station at an address was replaced. `joined_addresses[relay]` lists every detector
    that has had a link through that relay's join key. `inherited_states` holds the first engine
    state of each region that a split created.
    """

    config: Config
    secret: bytes
    crs: str | None
    layouts: tuple[RegionLayout, ...]
    topologies: tuple[Topology, ...]
    unreachable_ids: tuple[str, ...]
    index_count: int
    region_revisions: tuple[int, ...]
    revision: int = 0
    key_generations: dict[int, int] = {}
    joined_addresses: dict[int, tuple[int, ...]] = {}
    inherited_states: dict[int, bytes] = {}
    retired_links: dict[int, tuple[RetiredLink, ...]] = {}
    """By the node's address."""
    fenced_generations: dict[int, int] = {}
    """As `key_generations`, without replacements before 0.4.0, which no node's disk records."""
    revoked_region_key_counts: dict[int, int] = {}

    def derive_deployment_id(self) -> str:
        return blake2b(self.secret + b"deployment", digest_size=8).hexdigest()

    def derive_signing_key(self) -> bytes:
        return self._derive_secret(b"desk signing")

    def derive_join_key(self, address: int) -> bytes:
        return self._derive_secret(b"join %d %d" % (address, self.key_generations.get(address, 0)))

    def list_region_key_generations(self, region: int) -> range:
        """Return those that are not revoked. Each replacement of a node starts a new one."""
        ranks = range(self.config.planner.replica_count)
        addresses = [get_replica_address(region, rank) for rank in ranks]
        newest = sum(self.fenced_generations.get(address, 0) for address in addresses)
        return range(self.revoked_region_key_counts.get(region, 0), newest + 1)

    def revoke_earlier_region_keys(self) -> "Network":
        regions = range(len(self.layouts))
        counts = {region: self.list_region_key_generations(region)[-1] for region in regions}
        return structs.replace(self, revoked_region_key_counts=counts)

    def derive_region_keys(self, region: int) -> list[bytes]:
        """Return the keys that are not revoked, oldest first."""
        return [
            self._derive_secret(b"region %d" % region + (b" %d" % number if number else b""))
            for number in self.list_region_key_generations(region)
        ]

    def get_tag_generation(self, spec: DetectorSpec) -> int:
        """Retirement keeps the key: a moved detector uses its old slot until it restarts."""
        return max(self.key_generations.get(spec.index, 0) - spec.retired, 0)

    def has_joined_key(self, relay: int, address: int) -> bool:
        """Return whether the key of that link derives from the join key of `relay`."""
        is_replaced = address in self.key_generations
        return address in self.joined_addresses.get(relay, ()) and not is_replaced

    def derive_key(self, address: int, peer: int) -> bytes:
        """Return the key of a link. It changes only when either end is replaced."""
        if address > peer:
            address, peer = peer, address
        if self.has_joined_key(address, peer):
            return derive_joined_key(self.derive_join_key(address), peer)
        generations = self.key_generations
        generation = generations.get(address, 0) + generations.get(peer, 0)
        return self._derive_secret(b"%d %d %d" % (address, peer, generation))

    def _derive_secret(self, label: bytes) -> bytes:
        # BLAKE2 has no length extension, so a secret prefix is a sound PRF.
        return blake2b(self.secret + label, digest_size=KEY_BYTES).digest()


def list_active_specs(layout: RegionLayout) -> list[DetectorSpec]:
    """Return the region's own detectors that are not retired, in slot order."""
    return [spec for spec in layout.detectors if spec.region == layout.region and not spec.retired]
