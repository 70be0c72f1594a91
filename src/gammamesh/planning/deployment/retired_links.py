"""The links between nodes and the earlier addresses of moved, resized or split-off detectors.

Nodes restart before detectors. Without these links, a region whose nodes link only to such
detectors would get no reading in between. A device uses one address at a time, and used each of
these links before, so none adds to a node's load.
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

    def list_addresses(self) -> dict[str, int]:
        """Return the address by detector id."""
        return {
            spec.id: spec.index
            for layout in self.network.layouts
            for spec in list_active_specs(layout)
        }


def list_retired_links(
    old: Revision, new: Revision, replaced_names: set[str]
) -> dict[int, tuple[RetiredLink, ...]]:
    """Return the links by node address. Each ends once either device is replaced or retired."""
    old_addresses, addresses = old.list_addresses(), new.list_addresses()
    candidates = {
        (node, link.detector_id): link
        for node, retired_links in old.network.retired_links.items()
        for link in retired_links
    }
    for (node, detector_id), address in old.list_node_links().items():
        if addresses.get(detector_id) != address:
            key = old.network.derive_key(node, address)
            candidates[node, detector_id] = RetiredLink(detector_id, address, key)
    links: dict[int, tuple[RetiredLink, ...]] = {}
    for (node, detector_id), link in candidates.items():
        name = old.detector_names[old_addresses[detector_id]]
        if (
            detector_id in addresses
            and name not in replaced_names
            and name == new.detector_names[addresses[detector_id]]
            and old.network.key_generations.get(node) == new.network.key_generations.get(node)
        ):
            links[node] = (*links.get(node, ()), link)
    return links
