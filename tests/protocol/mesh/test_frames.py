"""What follows from short frames, shared heads and queries."""

from functools import partial

import pytest

from gammamesh.model.address import get_replica_address
from gammamesh.protocol.codec.mesh_control import (
    MAX_QUERY_BYTES,
    TICKS_PER_S,
    Ack,
    Query,
    SlotAck,
    encode_ack,
    encode_query,
)
from gammamesh.protocol.codec.mesh_uplink import SHORT_TIME_CODE_MASK
from gammamesh.protocol.mesh.detector import DetectorStation
from tests.protocol.mesh.region import LOSSLESS, Region, plan_region
from tests.protocol.mesh.test_faults import SMALL, start_region


def list_head_parents(region):
    stations = region.detectors.values()
    return {station.router.parent for station in stations if station.router.hop_count == 1}


def test_a_time_step_of_a_whole_short_code_names_no_honest_link():
    """`Region.run_for` asserts that no link is reported as forging."""
    region = start_region(SMALL, LOSSLESS)
    region.site_origin_s += SHORT_TIME_CODE_MASK + 1
    region.run_for(60)
    region.drain()
    assert not region.list_lost_readings()


@pytest.mark.parametrize("phase_s", range(3))
def test_the_children_of_a_restarted_relay_report_again(phase_s):
    region = start_region(SMALL, LOSSLESS)
    region.run_for(phase_s)
    for address in region.list_relays():
        region.start_detector(address)
    region.run_for(40)
    assert region.measure_delays(55, 65).max() < 2


def test_heads_leave_the_leader_and_return_once_it_follows():
    region = start_region(SMALL, LOSSLESS)
    region.replicas[2].is_leader = True
    region.run_for(30)
    assert list_head_parents(region) <= {get_replica_address(0, rank) for rank in (0, 1)}
    region.replicas[2].is_leader = False
    region.run_for(30)
    assert list_head_parents(region) == {get_replica_address(0, 2)}


def test_a_restarted_replica_that_is_no_parent_learns_the_commit_and_the_time():
    region = start_region(SMALL, LOSSLESS)
    expected = region.ledger.position._replace(log_index=region.ledger.position.log_index - 5)
    region.start_replica(0)
    region.run_for(10)
    gateway = region.replicas[0].gateway
    assert gateway.witness >= expected
    assert region.now + gateway.get_mesh_time(region.now).offset_s == pytest.approx(
        region.get_log_time(), abs=0.5
    )


def test_an_untagged_entry_on_a_replicas_link_releases_no_reading():
    """All heads have the key of their replica's broadcasts."""
    region = start_region(SMALL, LOSSLESS)
    slot, head = next(item for item in region.detectors.items() if item[1].router.hop_count == 1)
    expected_count, ticks = head.unacknowledged_count, round(region.get_log_time() * TICKS_PER_S)
    entry = SlotAck(slot, head.recorder.last_s)
    ack = Ack(ticks, ticks, 0, True, False, region.ledger.position, [entry])
    head.receive(head.router.parent, encode_ack(ack), region.now)
    assert head.unacknowledged_count == expected_count > 0


class AnsweringRegion(Region):
    detector_class = partial(DetectorStation, answer_query=lambda data: bytes(data[0]))


@pytest.mark.parametrize("depth", [1, 2, 3])
@pytest.mark.parametrize("size, max_delay_s", [(60, 0.05), (MAX_QUERY_BYTES, 0.3)])
def test_a_query_is_answered_in_the_gaps_between_rounds(depth, size, max_delay_s):
    region = AnsweringRegion(plan_region(), LOSSLESS)
    region.run_for(45)
    slot = next(key for key, plan in region.detector_plans.items() if plan.depth == depth)
    assert region.replicas[0].gateway.send_query(slot, bytes([size]), region.now)
    region.run_for(8)
    assert region.replicas[0].answers == [(slot, bytes(size))]
    delays_s = region.measure_delays(40, 51).reshape(100, -1)
    assert (delays_s[:, 5:].max(axis=1) < delays_s[:, :5].max(axis=1) + max_delay_s).all()


def test_a_relay_cannot_forge_an_answer():
    region = AnsweringRegion(plan_region(*SMALL), LOSSLESS)
    region.run_for(20)
    slot = next(key for key, plan in region.detector_plans.items() if plan.depth == 2)
    head = region.detectors[slot].router.parent
    region.has_forger, station = True, region.detectors[head]
    answer = Query(slot, b"false", True, station._tagger.compute_answer_tag(b"false"))
    station.receive(slot, encode_query(answer), region.now)
    region.run_for(3)
    assert region.replicas[0].answers == []
    assert region.list_forging_slots() == [head]
