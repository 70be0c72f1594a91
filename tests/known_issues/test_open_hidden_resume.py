"""A resume whose only reachable record is erased by a rollback that no node can detect."""

import pytest

from gammamesh.consensus.limits import LOG_GAP_TERM_JUMP
from gammamesh.evaluation.simulation.campaign import run_seed
from gammamesh.evaluation.simulation.records import InvariantError
from tests.region.test_log_gap import lose_copies, start_cluster

REASON = "journal/bug-rollback-hides-resume.md"


@pytest.mark.parametrize(
    "has_central_nodes",
    [pytest.param(False, marks=pytest.mark.xfail(raises=AssertionError, reason=REASON)), True],
)
def test_seed_6378_keeps_the_promises(has_central_nodes):
    flags = dict.fromkeys(["can_delay", "can_replace", "can_omit", "can_charge"], False)
    assert run_seed(6378, **flags, has_central_nodes=has_central_nodes).failure is None


@pytest.mark.xfail(raises=InvariantError, reason=REASON)
def test_the_return_of_a_resumed_log_that_nobody_saw_loses_no_acknowledged_reading():
    cluster = start_cluster()
    unaware, rolled_back, resumed = cluster.nodes[0]
    record, image = cluster.checker.regions[0], rolled_back.database.export_image()
    lose_copies(cluster, unaware, rolled_back)
    cluster.run_for(45)
    assert cluster.desks[0].resume_region(0)
    assert cluster.run_until(lambda: record.highest_term > LOG_GAP_TERM_JUMP, 30, interval_s=0.02)
    witnesses = [*(desk.address for desk in cluster.desks), *cluster.detectors.plans]
    cluster.cut_links(witnesses, [rolled_back.address, resumed.address])
    assert cluster.run_until(lambda: record.entries[-1].term > LOG_GAP_TERM_JUMP, 60)
    lose_copies(cluster, resumed, rolled_back, image)
    unaware.start()
    cluster.run_for(120)
    resumed.start()
    cluster.run_for(90)
