"""Relays that carry a third of a region, as after the death of a fence's end replica."""

import numpy as np
import pytest

from gammamesh.engine import SILENCE_S
from gammamesh.model.address import is_detector
from gammamesh.model.config.planner import PlannerConfig
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.reading import LOG_START, MAX_COUNT
from gammamesh.planning.topology.geometry import get_points
from gammamesh.planning.topology.network import list_active_specs
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.protocol.codec.mesh_control import Ack
from gammamesh.protocol.codec.mesh_uplink import QUERY, Batch, decode_batch, encode_batch
from gammamesh.protocol.link.port import Priority, Radio
from gammamesh.protocol.mesh.queues import ReadingQueue
from gammamesh.protocol.mesh.router import Router
from tests.planning.sites import build_lattice, build_site
from tests.protocol.mesh.region import (
    HARSH,
    LOSSLESS,
    Region,
    both_placements,
    plan_points,
    plan_region,
)
from tests.protocol.mesh.test_faults import FENCE, GRID, SMALL, start_region

DOUBLE_FENCE = (50, 2, 39.0)


def stop_end_replica(region):
    addresses = [min(filter(is_detector, plan.link_keys)) for plan in region.replica_plans]
    region.stop_replica(int(np.argmin(addresses)))


def assert_region_keeps_reporting(region):
    region.run_for(60)
    ages_s = []
    for _ in range(12):
        region.run_for(10)
        ages_s += [region.get_log_time() - region.ledger.get_head(key) for key in region.detectors]
    assert np.mean(np.array(ages_s) > SILENCE_S) < 0.02
    region.drain(300)
    assert not region.list_lost_readings()


@pytest.mark.parametrize("config", [RadioConfig(loss_fraction=0.05), HARSH])
def test_a_lossy_fence_keeps_reporting_after_its_end_replica_dies(config):
    region = start_region(DOUBLE_FENCE, config, is_spread=True)
    stop_end_replica(region)
    assert_region_keeps_reporting(region)


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-loaded-relay-silences-fence.md")
def test_a_lossy_4_km_fence_in_one_region_keeps_reporting_after_its_end_replica_dies():
    region = start_region((100, 1, 39.0), HARSH, is_spread=True)
    stop_end_replica(region)
    assert_region_keeps_reporting(region)


@pytest.mark.parametrize("rank", range(3))
def test_a_lossy_4_km_fence_keeps_reporting_after_a_replica_dies(rank):
    points = build_lattice(100, 1, 39.0) + np.random.default_rng(0).uniform(-10, 10, (100, 2))
    layouts = plan_regions(build_site(points), PlannerConfig())
    specs = max(map(list_active_specs, layouts), key=len)
    region = Region(plan_points(get_points(specs), 0), HARSH)
    region.run_for(30)
    region.stop_replica(rank)
    assert_region_keeps_reporting(region)


@both_placements
def test_late_readings_of_the_largest_counts_block_no_relay(is_spread):
    region = start_region(FENCE, HARSH, is_spread=is_spread)
    region.rates_cps.update({key: 0.9 * MAX_COUNT for key in region.detectors if key % 3 == 0})
    stop_end_replica(region)
    region.run_for(30)
    region.drain(300)
    assert not region.list_lost_readings()


def test_an_overloaded_queue_sends_the_newest_reading_of_every_slot_and_keeps_the_rest():
    queue = ReadingQueue()
    expected = [(slot, time_code, 30) for slot in range(12) for time_code in range(20)]
    queue.add_readings(expected)
    batches = []
    while queue.readings:
        _, message = queue.take_readings(lambda part: encode_batch(Batch(0, None, part)), 60)
        assert len(message) <= 60
        batches.append(decode_batch(message).readings)
    assert {(slot, 19, 30) for slot in range(12)} <= set(batches[0])
    assert sorted(item for batch in batches for item in batch) == expected


@pytest.mark.parametrize(
    "is_own_busy, is_offer_busy, offered_hop_count, is_taken",
    [
        (False, True, 5, False),
        (True, True, 5, True),
        (True, False, 9, True),
        (True, True, 9, False),
    ],
)
def test_a_busy_route_is_left_for_an_idle_or_shorter_one_and_never_the_reverse(
    is_own_busy, is_offer_busy, offered_hop_count, is_taken
):
    plan = next(plan for plan in plan_region(*DOUBLE_FENCE)[1] if plan.depth == 3)
    router = Router(plan, 0.0)
    router.handle_ack(plan.parents[1], Ack(16, 16, 8, True, is_own_busy, LOG_START, []), 1.0)
    offer = Ack(32, 32, offered_hop_count, True, is_offer_busy, LOG_START, [])
    router.handle_ack(plan.parents[2], offer, 2.0)
    assert router.parent == plan.parents[2 if is_taken else 1]


def test_heads_stay_with_a_replica_whose_other_traffic_fills_its_transmitter():
    region = start_region(SMALL, LOSSLESS, is_spread=True)
    radio = region.replicas[0].radio
    peer = min(radio.link_keys)
    for _ in range(30):
        radio.send(peer, bytes([QUERY]) * 200, Priority.FRESH, region.now)
        region.host.wake(region.replicas[0], region.now)
        region.run_for(1)
        assert not region.list_rerouted()


def test_a_saturated_replica_sends_only_its_periodic_ack(monkeypatch):
    region = start_region(GRID, LOSSLESS)
    region.isolate(region.detectors)
    region.run_for(60)
    region.isolate([])
    region.run_for(15)
    monkeypatch.setattr(Radio, "get_sent_bytes", lambda *_: int(200 * region.now))
    address = region.replicas[2].radio.address
    earlier_bytes = region.sent_bytes[address]
    region.run_for(30)
    assert region.sent_bytes[address] - earlier_bytes < 50 * 30
    region.run_for(200)
    assert np.isfinite(region.measure_delays(30, 90)).all()
