"""What the desks show while a detector forges counts, in a whole simulated cluster."""

from random import Random

from gammamesh.evaluation.simulation.measurements import plant_source, start_cluster
from gammamesh.model.address import is_detector
from gammamesh.model.decision import Reason, Verdict
from gammamesh.protocol.codec.mesh_uplink import (
    COUNT_TAG_MASK,
    join_tagged_count,
    split_tagged_count,
)
from gammamesh.protocol.mesh.authenticator import FORGERY_TIMEOUT_S
from tests.protocol.mesh.forgers import FORGED_COUNT, CountForgingRelay


def start_forgery(cluster):
    """Make a relay on a follower's link alter its child's counts, and return that relay."""
    stations, leader = cluster.detectors.stations, cluster.find_leader(0)
    child, relay = next(
        (address, relay)
        for address, station in stations.items()
        if (relay := stations.get(station.router.parent))
        and not is_detector(relay.router.parent)
        and relay.router.parent != leader.address
    )
    cluster.checker.has_forger = True
    relay.__class__, relay.target_slot = CountForgingRelay, cluster.detectors.plans[child].slot
    tag_count = stations[child]._tag_count

    def forge_count(_):
        """A right first guess would enter the log, which the cluster's checker does not allow."""
        _, tag = split_tagged_count(tag_count(stations[child].recorder.last_s, FORGED_COUNT))
        return join_tagged_count(FORGED_COUNT, tag % COUNT_TAG_MASK + 1)

    relay.forge_count = forge_count
    return relay


def has_verdict(cluster, verdict):
    return all(desk.read_status(0).verdict is verdict for desk in cluster.desks)


def test_a_forgery_withholds_clear_and_names_its_link_until_it_has_ended():
    cluster = start_cluster(0, detector_count=64)
    assert cluster.run_until(lambda: has_verdict(cluster, Verdict.CLEAR), 400)
    relay = start_forgery(cluster)
    cluster.run_for(15)
    for desk in cluster.desks:
        status = desk.read_status(0)
        assert (status.verdict, status.reason) == (Verdict.UNDECIDED, Reason.FORGED_READINGS)
        assert (status.forging_slots, status.excluded_strength_cps) == ((relay._slot,), None)
    cluster.find_leader(0).kill()
    assert not cluster.run_until(lambda: has_verdict(cluster, Verdict.CLEAR), 60)
    relay.target_slot = None
    assert cluster.run_until(lambda: has_verdict(cluster, Verdict.CLEAR), FORGERY_TIMEOUT_S + 120)


def test_a_source_alarms_during_a_forgery():
    cluster = start_cluster(0, detector_count=64)
    start_forgery(cluster)
    cluster.run_for(15)
    plant_source(cluster, Random(0), strength_cps=20)
    assert cluster.run_until(lambda: has_verdict(cluster, Verdict.ALARM), 90)
    assert cluster.desks[0].read_status(0).forging_slots
