"""The keys of one detector speak for no other detector, and not for the region."""

from itertools import count
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gammamesh.model.address import is_detector
from gammamesh.model.reading import LOG_START
from gammamesh.protocol.codec.mesh_control import NO_EPOCH, SlotAck, Solicit, encode_solicit
from gammamesh.protocol.codec.mesh_uplink import COUNT_TAG_MASK, join_tagged_count
from gammamesh.protocol.mesh.authenticator import FORGERY_TIMEOUT_S, RegionAuthenticator
from gammamesh.protocol.mesh.beacon_filter import BeaconFilter
from gammamesh.protocol.mesh.tags import derive_detector_key
from tests.protocol.mesh import forgers
from tests.protocol.mesh.region import LOSSLESS, SITE_ORIGIN_S, Region, both_placements, plan_region
from tests.protocol.mesh.test_parts import start_recorder


def count_forged_readings(region):
    return list(region.ledger.counts.values()).count(forgers.FORGED_COUNT)


def test_a_relay_that_alters_counts_is_named_at_once_and_costs_no_reading():
    region, relay, child = forgers.start_region(forgers.CountForgingRelay)
    region.detectors[relay].target_slot = child
    region.run_for(2)
    assert region.list_forging_slots() == [relay]
    region.run_for(60)
    region.detectors[relay].target_slot = None
    region.run_for(round(FORGERY_TIMEOUT_S) + 5)
    assert region.list_forging_slots() == []
    region.drain()
    assert region.list_lost_readings() == []


def test_counts_without_tags_read_as_a_silent_detector():
    region, relay, child = forgers.start_region(forgers.TagStrippingRelay)
    region.detectors[relay].target_slot = child
    region.run_for(20)
    assert region.ledger.get_head(child) < SITE_ORIGIN_S + 20
    assert region.list_forging_slots() == []


@both_placements
@pytest.mark.parametrize("tags", [(0,), (1,), range(1, 16)])
def test_injected_counts_displace_no_true_count(tags, is_spread):
    region, relay, child = forgers.start_region(forgers.CountInjector, is_spread=is_spread)
    region.detectors[child].target_slot, region.detectors[child].tags = relay, tags
    region.run_for(60)
    assert region.list_forging_slots() == ([relay] if any(tags) else [])
    assert count_forged_readings(region) == 0
    assert region.measure_delays(20, 65).max() < 10


def test_injected_statuses_stop_no_request():
    region, relay, child = forgers.start_region(forgers.StatusInjector)
    region.detectors[child].target_slot = relay
    region.run_for(40)
    assert region.measure_delays(20, 45).max() < 10


def test_a_guessed_tag_of_a_single_count_is_almost_never_right():
    """With 4-bit tags, about 200 of these 3,000 first guesses entered the log."""
    plans, random = plan_region(3, 3, 100.0), Random(0)
    plan = plans[0][0]
    peer, accepted_count = min(plan.link_keys), 0
    for time_s in range(SITE_ORIGIN_S, SITE_ORIGIN_S + 3000):
        authenticator = RegionAuthenticator(plan, SimpleNamespace(rejected_frame_count=0))
        forged = join_tagged_count(forgers.FORGED_COUNT, random.randint(1, COUNT_TAG_MASK))
        accepted = authenticator.select_readings(peer, [(1, time_s, forged)], 0.0)
        assert accepted or authenticator.is_forging(peer, 0.0)
        accepted_count += len(accepted)
    assert accepted_count <= 5


def start_replaced_detector(generation):
    """Return (region, first, others). The replicas expect generation 3 of the first detector."""
    replicas, (first, *others) = plan_region(3, 3, 100.0)
    replicas = [replace(plan, slot_generations={first.slot: 3}) for plan in replicas]
    key = b""
    if generation is not None:
        key = derive_detector_key(replicas[0].region_key, first.slot, generation)
    return Region((replicas, [replace(first, tag_key=key), *others]), LOSSLESS), first, others


@pytest.mark.parametrize("generation", [0, 1, 2])
def test_no_count_of_a_revoked_key_enters_the_log(generation):
    region, first, _ = start_replaced_detector(generation)
    expected = region.ledger.get_head(first.slot)
    region.run_for(120)
    assert region.ledger.get_head(first.slot) == expected


def test_a_replaced_detector_delivers_its_last_count_whatever_its_tag():
    region, _, _ = start_replaced_detector(3)
    for _ in range(30):
        region.run_for(3)
        region.drain()
        assert region.list_lost_readings() == []


@pytest.mark.parametrize("generation", [None, 0, 1, 2, 4])
def test_a_detector_with_another_revision_of_its_plan_is_no_forger(generation):
    region, _, others = start_replaced_detector(generation)
    region.run_for(20)
    assert all(region.ledger.get_head(plan.slot) > SITE_ORIGIN_S + 15 for plan in others)
    assert region.list_forging_slots() == []


@pytest.mark.parametrize(
    "relay_class",
    [forgers.AckForgingRelay, forgers.ProofStrippingRelay, forgers.LossForgingRelay],
)
def test_a_relay_cannot_make_its_child_lose_an_uncommitted_reading(relay_class):
    region, relay, child = forgers.start_region(relay_class)
    region.detectors[relay].target_slot = child
    region.run_for(30)
    assert region.detectors[child].unacknowledged_count >= 15
    region.detectors[relay].target_slot = None
    region.run_for(5)
    region.drain()
    assert region.list_lost_readings() == []
    assert sum(slot == child for slot, _ in region.stamped) == 55


def test_detectors_that_stop_counting_are_confirmed_without_waiting_for_their_turn():
    region = Region(plan_region(), LOSSLESS)
    region.stop_replica(2)
    region.run_for(60)
    region.drain(timeout_s=16)


def test_a_head_beyond_the_last_stamp_discards_no_awaited_reading():
    recorder = start_recorder(range(101, 111))
    recorder.apply_ack(SlotAck(0, 111, (102, 110)), 110)
    assert list(recorder.times_s) == list(range(102, 110))


@pytest.mark.parametrize("clock_error_s", [0, 600])
@pytest.mark.parametrize("shift_s", [-3600, -5, 4, 3600])
def test_a_relay_cannot_change_the_time_of_its_child(shift_s, clock_error_s):
    region, relay, child = forgers.start_region(forgers.TimeForgingRelay)
    region.clock_errors_s[child] = clock_error_s
    region.detectors[relay].target_slot, region.detectors[relay].shift_s = child, shift_s
    region.run_for(50)
    stamps = {time_s for slot, time_s in region.stamped if slot == child}
    assert stamps == set(range(SITE_ORIGIN_S, SITE_ORIGIN_S + 70))


@pytest.mark.parametrize("clock_error_s", [0, 240])
@pytest.mark.parametrize("drift", [0.003, -0.003])
def test_relayed_detectors_with_drifting_clocks_follow_the_regions_time(drift, clock_error_s):
    region = Region(plan_region(12, 1, 80.0), LOSSLESS)
    assert max(plan.depth for plan in region.detector_plans.values()) > 1
    region.clock_errors_s.update(dict.fromkeys(region.detectors, clock_error_s))
    region.get_log_time = lambda: SITE_ORIGIN_S + region.now * (1 - drift)
    region.run_for(30)
    for _ in range(180):
        region.run_for(10)
        for station in region.detectors.values():
            assert abs(station.recorder.clock.read_time(region.now) - region.get_log_time()) < 2.5


@pytest.mark.parametrize("issued_s", [1010.1, 1035.0])
def test_a_delayed_nonce_or_answer_does_not_move_a_verified_time(issued_s):
    """The region's time is `now` + 1000. The nonce leaves at 10, and its answer arrives at 35.1."""
    nonces = count(1)
    beacons = BeaconFilter(lambda size: next(nonces).to_bytes(size))
    assert beacons.select_beacons(999.2, 1000.0, 0.0)
    for false_offset_s in (980.0, 1020.0):
        assert not beacons.select_beacons(false_offset_s, 1000.0, 10.0)
        beacons.take_nonce(10.0)
        beacons.receive_answer(1, issued_s, false_offset_s, 1000.0, 35.1)
        assert not beacons.select_beacons(false_offset_s, 1000.0, 35.1)


@pytest.mark.parametrize("is_relay", [False, True])
def test_a_false_commit_reaches_no_replica_and_stops_only_the_forgers_subtree(is_relay):
    region, relay, child = forgers.start_region(forgers.CommitForger)
    forger = relay if is_relay else child
    region.detectors[forger].target_slot = child
    region.run_for(40)
    assert all(item.gateway.witness <= region.ledger.position for item in region.replicas.values())
    others = {slot for slot, item in region.detectors.items() if item.router.parent != forger}
    assert all((slot, SITE_ORIGIN_S + 30) in region.acknowledged for slot in others - {forger})
    region.stop_detector(forger)
    region.drain()


def test_one_linked_detector_cannot_advance_the_time_of_restarted_replicas():
    region = Region(plan_region(), LOSSLESS)
    gateway = region.replicas[0].gateway
    forger, first, second, *_ = filter(is_detector, region.replica_plans[0].link_keys)

    def report_time(peer, *time_s):
        gateway.receive(
            peer, encode_solicit(Solicit(0, 0, NO_EPOCH, LOG_START, *time_s)), 0.0, None
        )
        return gateway.get_mesh_time(0.0)

    assert report_time(forger, 9000, 0) is None
    assert report_time(first, 100, 0) == pytest.approx((100, 0), abs=0.1)
    report_time(second, 104, 0)
    assert report_time(forger, 102.4, 90) == pytest.approx((102.4, 0), abs=0.1)


def test_a_region_whose_stored_plans_have_no_keys_keeps_reporting():
    replicas, detectors = plan_region(8, 8, 100.0)
    replicas = [replace(plan, region_key=b"") for plan in replicas]
    detectors = [replace(plan, tag_key=b"") for plan in detectors]
    region = Region((replicas, detectors))
    region.run_for(30)
    region.drain()
    assert len(region.acknowledged) == 30 * len(detectors)
