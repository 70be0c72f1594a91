"""The choice of the engine state from which a split's new region starts."""

from contextlib import closing

import pytest

from gammamesh.model.config import Config
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.master import create_master
from gammamesh.planning.deployment.placement import list_local_hosts
from gammamesh.planning.deployment.plan_files import write_calibration
from gammamesh.planning.deployment.planner import plan_network
from gammamesh.planning.topology.revision import revise_network
from gammamesh.runtime.inheritance import inherit_states
from gammamesh.storage.database import NodeDatabase
from tests.planning.invariants import list_processes
from tests.planning.sites import build_lattice, build_site
from tests.storage.history import History

SITE = build_site(build_lattice(8, 4))
NETWORK = plan_network(SITE, Config(), b"secret")


def list_inherited_states(directory):
    previous = create_master(NETWORK, list_local_hosts(NETWORK, lambda: 0), None, set())
    network, changes = revise_network(NETWORK, SITE, [0])
    network = inherit_states(previous, network, changes.parent_regions, directory, [directory])
    return [replica.inherited_state for replica in list_processes(network)[0].replicas]


def test_checkpoint_is_preferred_to_the_calibration_and_one_is_required(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "gammamesh.runtime.inheritance.transfer_state",
        lambda state, old, new: b"%s %d>%d" % (state, old.region, new.region),
    )
    identity = f"{NETWORK.derive_deployment_id()}/node-1"
    with closing(NodeDatabase.open(tmp_path / "node-1", identity, Config().storage)) as database:
        history = History(database)
        history.append_seconds(5)
        with pytest.raises(InputError, match="has not saved its learned backgrounds"):
            list_inherited_states(tmp_path)
        write_calibration(tmp_path, 0, b"calibration")
        assert list_inherited_states(tmp_path) == [None, b"calibration 0>1"]
        history.append_seconds(history.segment_entry_count)
        assert list_inherited_states(tmp_path) == [None, b"engine 0>1"]
