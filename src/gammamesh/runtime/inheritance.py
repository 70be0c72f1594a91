"""Gives each region that a split creates the engine state of its parent, from a node's disk.

A region that learned its backgrounds anew would take any source that is present for background.
"""

from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

from msgspec import structs

from gammamesh.engine.monitor import transfer_state
from gammamesh.model.decision import Decision
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.master import MasterPlan
from gammamesh.planning.deployment.plan_files import read_calibration
from gammamesh.planning.topology.network import Network
from gammamesh.protocol.codec.decision_codec import decode_decision
from gammamesh.region.engine_checkpoint import get_engine_state
from gammamesh.region.entries import decode_decision_entry, is_decision_entry
from gammamesh.region.store import RegionStore
from gammamesh.storage.node_directories import NodeDirectories


def inherit_states(
    previous: MasterPlan,
    network: Network,
    parent_regions: dict[int, int],
    plan_directory: Path,
    node_directories: Sequence[Path],
) -> Network:
    """Return `network` with a state for each key of `parent_regions`.

    Raise InputError if a parent's disk is missing, has no state yet or shows an open incident.
    """
    deployment_id, node_names = network.derive_deployment_id(), previous.placement.node_names
    states = dict(network.inherited_states)
    with closing(NodeDirectories(deployment_id, node_names, node_directories)) as nodes:
        for region, parent in parent_regions.items():
            stores = nodes.open_stores(parent)
            if not stores:
                raise InputError(
                    f"splitting region {parent} needs its learned backgrounds: pass --nodes with "
                    f"the data directory of {' or '.join(node_names[parent])}, or a recent copy"
                    + "".join(f"; {error}" for error in nodes.list_errors())
                )
            state = (
                _read_state(stores, parent)
                or states.get(parent)
                or read_calibration(plan_directory, parent)
            )
            if state is None:
                raise InputError(
                    f"region {parent} has not saved its learned backgrounds yet, so it cannot be "
                    "split; it does so every 5 minutes"
                )
            old_layout = previous.network.layouts[parent]
            states[region] = transfer_state(state, old_layout, network.layouts[region])
    return structs.replace(network, inherited_states=states)


def _read_state(stores: Sequence[RegionStore], region: int) -> bytes | None:
    """Return the engine state of the newest checkpoint, if the newest decision is no alarm."""
    decisions: list[Decision] = []
    checkpoints = []
    for store in stores:
        log, checkpoint = store.load()
        entries = (entry.data for entry in log.entries if is_decision_entry(entry.data))
        decisions += [decode_decision_entry(data, region) for data in entries]
        if checkpoint is not None:
            checkpoints.append(checkpoint)
            if checkpoint.decision is not None:
                decisions.append(decode_decision(checkpoint.decision, region))
    newest = max(decisions, key=lambda decision: decision.sequence, default=None)
    if newest is not None and newest.sources:
        raise InputError(
            f"region {region} has the open incident {newest.sources[0].incident}; split it once "
            "that has ended, or has been accepted as background"
        )
    if not checkpoints:
        return None
    return get_engine_state(max(checkpoints, key=lambda checkpoint: checkpoint.position))
