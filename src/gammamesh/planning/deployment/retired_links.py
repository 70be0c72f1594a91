"""The links between nodes and the earlier addresses of moved or resized detectors.

Nodes restart before detectors. Without these links, a region whose nodes link only to moved
detectors would get no reading in between. Each doubles a link to the same device, which uses one
address at a time, so none adds to a node's load.
"""

from typing import NamedTuple

from gammamesh.model.address import get_replica_address
from gammamesh.planning.topology.network import Network, RetiredLink, list_active_specs


class Revision(NamedTuple):
    """`detector_names` has the process of each detector index."""

    network: Network
    detector_names: dict[int, str]

    def list_node_links(self) -> dict[tuple[int, str], int]:
        """Return the detector's address by (node address, detector id)."""
        return {
            (get_replica_address(layout.region, ~peer), spec.id): spec.index
            for layout, topology in zip(self.network.layouts, self.network.topologies, strict=True)
            for spec, peers in zip(list_active_specs(layout), topology.parents, strict=True)
            for peer in peers
            if peer < 0
        }


def list_retired_links(
    old: Revision, new: Revision, replaced_names: set[str]
) -> dict[int, tuple[RetiredLink, ...]]:
    """Return the links by node address. Each ends once either device is replaced or unlinked."""
    old_addresses = old.list_node_links()
    links: dict[int, tuple[RetiredLink, ...]] = {}
    for (node, detector_id), address in new.list_node_links().items():
        old_address, name = old_addresses.get((node, detector_id)), new.detector_names[address]
        if (
            old_address is None
            or name in replaced_names
            or name != old.detector_names[old_address]
            or old.network.key_generations.get(node) != new.network.key_generations.get(node)
        ):
            continue
        earlier = old.network.retired_links.get(node, ())
        kept = [link for link in earlier if link.detector_id == detector_id]
        if old_address != address:
            kept = [
                RetiredLink(detector_id, old_address, old.network.derive_key(node, old_address))
            ]
        if kept:
            links[node] = (*links.get(node, ()), *kept)
    return links
