"""The choice of the engine state from which a split's new region starts."""

from contextlib import closing

import pytest

from gammamesh.engine import RegionMonitor, transfer_state
from gammamesh.model.config import Config
from gammamesh.model.decision import Acceptance, Verdict
from gammamesh.model.errors import InputError
from gammamesh.model.reading import LOG_START
from gammamesh.planning.deployment.master import create_master
from gammamesh.planning.deployment.placement import list_local_hosts
from gammamesh.planning.deployment.plan_files import write_calibration
from gammamesh.planning.deployment.planner import plan_network
from gammamesh.planning.topology.revision import revise_network
from gammamesh.protocol.codec.decision_codec import encode_decision
from gammamesh.region.log.store import Checkpoint
from gammamesh.region.scoring.engine_checkpoint import EngineCheckpoint, encode_engine_checkpoint
from gammamesh.runtime.split_state_transfer import inherit_states, select_state
from gammamesh.storage.database import NodeDatabase
from tests.desk.scripted_desk import build_source
from tests.engine.synthetic import CONFIG, SyntheticSite
from tests.planning.invariants import list_processes
from tests.planning.sites import build_lattice, build_site
from tests.storage.history import History, create_decision

SITE = build_site(build_lattice(8, 4))
NETWORK = plan_network(SITE, Config(), b"secret")


def list_inherited_states(directory):
    previous = create_master(NETWORK, list_local_hosts(NETWORK, lambda: 0), None, set())
    network, changes = revise_network(NETWORK, SITE, [0])
    network = inherit_states(previous, network, changes.parent_regions, directory, [directory])
    return [replica.inherited_state for replica in list_processes(network)[0].replicas]


def test_checkpoint_is_preferred_to_the_calibration_and_one_is_required(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "gammamesh.runtime.split_state_transfer.transfer_state",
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


def build_checkpoint(state, compact_state, *decisions):
    """Return a checkpoint whose engine has adopted only the first of `decisions`."""
    engine = EngineCheckpoint(
        state=state,
        compact_state=compact_state,
        log_index=0,
        time_s=0,
        sequence=decisions[0].sequence,
        decisions=tuple(map(encode_decision, decisions)),
    )
    return Checkpoint(LOG_START, b"", encode_engine_checkpoint(engine), engine.decisions[-1])


@pytest.mark.parametrize("event", ["alarm", "acceptance"])
def test_a_state_that_precedes_the_last_incident_or_acceptance_is_refused(event):
    acceptance = Acceptance(key=7, x_m=40, y_m=40, radius_m=20, time_s=1)
    fields = {"sources": (build_source(),)} if event == "alarm" else {"acceptance": acceptance}
    log = [create_decision(1), create_decision(2, **fields), create_decision(3)]
    for count in (1, 2, 3):
        with pytest.raises(InputError, match="since its last incident or acceptance"):
            select_state(build_checkpoint(b"full", b"compact", *log[:count]), log[count - 1 :], 0)
    assert select_state(build_checkpoint(b"full", b"compact", log[2]), log[2:], 0) == b"compact"


def test_a_new_region_is_not_clear_before_its_first_reading():
    site = SyntheticSite(410)
    parent, decisions = site.replay()
    assert decisions[-1].verdict is Verdict.CLEAR
    states = parent.export_state(), parent.export_compact_state()
    state = select_state(build_checkpoint(*states, decisions[-1]), [], 0)
    child = RegionMonitor(site.layout, CONFIG, transfer_state(state, site.layout, site.layout))
    assert {decision.verdict for decision in child.advance(site.end_s + 200)} == {Verdict.UNDECIDED}
