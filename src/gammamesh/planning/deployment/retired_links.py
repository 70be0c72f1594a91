"""The links between nodes and the earlier addresses of moved, resized or transferred detectors.

Nodes restart before detectors. Without these links, a region whose nodes link only to moved
detectors would get no reading in between.
"""

from typing import NamedTuple

from gammamesh.model.address import get_replica_address
from gammamesh.planning.topology.network import Network, RetiredLink, list_active_specs


class Revision(NamedTuple):
    """`detector_names` has the process of each detector index."""

    network: Network
    detector_names: dict[int, str]

    def list_detectors(self) -> dict[str, tuple[int, str]]:
        """Return each detector's address and process, by id."""
        return {
            spec.id: (spec.index, self.detector_names[spec.index])
            for layout in self.network.layouts
            for spec in list_active_specs(layout)
        }


def list_retired_links(
    old: Revision, new: Revision, replaced_names: set[str]
) -> dict[int, tuple[RetiredLink, ...]]:
    """Return the links by node address. Each ends once either device is replaced or removed.

    A node keeps those of its latest revision that had any.
    """
    old_detectors, detectors = old.list_detectors(), new.list_detectors()
    successors = {
        detector_id: address
        for detector_id, (address, name) in detectors.items()
        if old_detectors.get(detector_id, (0, ""))[1] == name and name not in replaced_names
    }
    links = {}
    for layout, topology in zip(old.network.layouts, old.network.topologies, strict=True):
        specs = list_active_specs(layout)
        for rank in range(len(topology.node_positions)):
            node = get_replica_address(layout.region, rank)
            if old.network.key_generations.get(node) != new.network.key_generations.get(node):
                continue
            latest = [
                RetiredLink(spec.id, spec.index, old.network.derive_key(node, spec.index))
                for spec, parents in zip(specs, topology.parents, strict=True)
                if -1 - rank in parents and successors.get(spec.id, spec.index) != spec.index
            ]
            earlier = old.network.retired_links.get(node, ())
            if kept := latest or [link for link in earlier if link.detector_id in successors]:
                links[node] = tuple(kept)
    return links
