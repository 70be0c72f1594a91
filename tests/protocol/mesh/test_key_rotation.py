"""A region changes its key in three restarts: nodes, detectors, and nodes again."""

import pytest
from msgspec.structs import replace

from gammamesh.protocol.codec.mesh_uplink import Witness
from gammamesh.protocol.mesh.tags import derive_detector_key
from tests.protocol.mesh.region import LOSSLESS, SITE_ORIGIN_S, Region, plan_region

NEW_KEY = bytes(range(16))


def start_region():
    replicas, detectors = plan_region(12, 1, 80.0)
    assert max(plan.depth for plan in detectors) > 1
    region = Region((list(replicas), detectors), LOSSLESS)
    region.run_for(10)
    return region


def restart_replicas(region, earlier_keys):
    """Restart each with `NEW_KEY`, and assert that all verify each other's witnesses meanwhile."""
    for rank, plan in enumerate(region.replica_plans):
        region.stop_replica(rank)
        region.replica_plans[rank] = replace(
            plan, region_key=NEW_KEY, earlier_region_keys=earlier_keys
        )
        region.start_replica(rank)
        region.run_for(30)
        position = region.ledger.position
        authenticators = [replica.gateway.authenticator for replica in region.replicas.values()]
        for issuer in authenticators:
            witness = Witness(position, issuer.compute_witness_tag(position))
            assert all(verifier.verify_witness(witness) for verifier in authenticators)


@pytest.mark.parametrize("skipped_keys", [(), (bytes(16),)])
def test_a_key_rotation_loses_no_reading_and_no_witness(skipped_keys):
    region = start_region()
    restart_replicas(region, (region.replica_plans[0].region_key, *skipped_keys))
    region.drain(timeout_s=16)
    for address, plan in region.detector_plans.items():
        tag_key = derive_detector_key(NEW_KEY, plan.slot, 0)
        region.stop_detector(address)
        region.detector_plans[address] = replace(plan, tag_key=tag_key)
        region.start_detector(address)
    expected_s = SITE_ORIGIN_S + round(region.now) + 4
    region.run_for(30)
    assert all((slot, expected_s) in region.acknowledged for slot in region.detectors)
    restart_replicas(region, ())
    region.drain(timeout_s=16)
    assert region.list_lost_readings() == []


def test_no_count_of_a_revoked_region_key_enters_the_log():
    region = start_region()
    restart_replicas(region, (region.replica_plans[0].region_key,))
    region.drain()
    expected_count, region.has_forger = len(region.ledger.counts), True
    for rank, plan in enumerate(region.replica_plans):
        region.stop_replica(rank)
        region.replica_plans[rank] = replace(plan, earlier_region_keys=())
        region.start_replica(rank)
    region.run_for(60)
    assert len(region.ledger.counts) == expected_count
    assert region.list_forging_slots()
