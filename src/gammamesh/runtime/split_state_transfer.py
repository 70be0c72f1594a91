"""Gives each region that a split creates the engine state of its parent, from a node's disk.

A region that learned its backgrounds anew would take any source that is present for background.
"""

from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

from msgspec import structs

from gammamesh.engine import transfer_state
from gammamesh.model.decision import Decision
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.master import MasterPlan
from gammamesh.planning.deployment.plan_files import read_calibration
from gammamesh.planning.topology.network import Network
from gammamesh.protocol.codec.decision_codec import decode_decision
from gammamesh.protocol.codec.decision_differences import decode_successor
from gammamesh.region.log.entries import is_decision_entry
from gammamesh.region.log.store import Checkpoint, RegionStore
from gammamesh.region.scoring.engine_checkpoint import decode_engine_checkpoint
from gammamesh.storage.node_directories import NodeDirectories


def inherit_states(
    previous: MasterPlan,
    network: Network,
    parent_regions: dict[int, int],
    plan_directory: Path,
    node_directories: Sequence[Path],
) -> Network:
    """Return `network` with a state for each key of `parent_regions`.

    Raise InputError if a parent's disk is missing, or has no state that follows its last incident.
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
    """Return what `select_state` does for the newest checkpoint in `stores`."""
    decisions: list[Decision] = []
    checkpoints = []
    for store in stores:
        log, checkpoint = store.load()
        last = None
        if checkpoint is not None:
            checkpoints.append(checkpoint)
            if checkpoint.decision is not None:
                decisions.append(last := decode_decision(checkpoint.decision, region))
        for data in filter(is_decision_entry, (entry.data for entry in log.entries)):
            decisions.append(last := decode_successor(data, region, last))
    checkpoint = max(checkpoints, key=lambda item: item.position, default=None)
    return select_state(checkpoint, decisions, region)


def select_state(
    checkpoint: Checkpoint | None, decisions: Sequence[Decision], region: int
) -> bytes | None:
    """Return the state in `checkpoint`, unless it lacks an incident's end or an acceptance.

    `decisions` are the log's, from the checkpoint's own on. The state is the compact one: an alarm
    must not cite raw counts that only the parent's archive holds.
    """
    newest = max(decisions, key=lambda decision: decision.sequence, default=None)
    if newest is not None and newest.sources:
        raise InputError(
            f"region {region} has the open incident {newest.sources[0].incident}; split it once "
            "that has ended, or has been accepted as background"
        )
    state, sequence = None, 0
    if checkpoint is not None:
        last = checkpoint.decision and decode_decision(checkpoint.decision, region)
        engine = decode_engine_checkpoint(checkpoint, 0, last.sequence if last else 0)
        state, sequence = engine.compact_state or engine.state, engine.sequence
        decisions = [*decisions, *(decode_decision(data, region) for data in engine.decisions)]
    if any(
        (item.sources and item.sequence >= sequence)
        or (item.acceptance and item.sequence > sequence)
        for item in decisions
    ):
        raise InputError(
            f"region {region} has not saved its learned backgrounds since its last incident or "
            "acceptance, so it cannot be split; it does so every 5 minutes, and a backup in "
            "--nodes must be newer than that"
        )
    return state
