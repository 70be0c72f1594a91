"""The planned radio network, independent of the processes that run it."""

from hashlib import blake2b

from msgspec import Struct

from gammamesh.model.config import Config
from gammamesh.model.site import DetectorSpec, RegionLayout
from gammamesh.planning.topology.region_topology import Topology

SECRET_BYTES = 32
KEY_BYTES = 16


class Network(Struct, frozen=True, kw_only=True):
    """Every link key derives from `secret`, which no process receives.

    `topologies[region]` numbers the detectors as `list_active_specs(layouts[region])` does.
    `index_count` is the next unused detector index. `region_revisions[region]` is the revision
    that last changed that region's layout. `key_generations` counts how often the station at an
    address was replaced.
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

    def derive_deployment_id(self) -> str:
        return blake2b(self.secret + b"deployment", digest_size=8).hexdigest()

    def derive_key(self, address: int, peer: int) -> bytes:
        """Return the key of a link. It changes only when either end is replaced."""
        if address > peer:
            address, peer = peer, address
        generations = self.key_generations
        link = b"%d %d %d" % (address, peer, generations.get(address, 0) + generations.get(peer, 0))
        # BLAKE2 has no length extension, so a secret prefix is a sound PRF.
        return blake2b(self.secret + link, digest_size=KEY_BYTES).digest()


def list_active_specs(layout: RegionLayout) -> list[DetectorSpec]:
    """Return the region's own detectors that are not retired, in slot order."""
    return [spec for spec in layout.detectors if spec.region == layout.region and not spec.retired]
