"""Relays that carry a third of a region, as after the death of a fence's end replica."""

import numpy as np
import pytest

from gammamesh.engine import SILENCE_S
from gammamesh.model.address import is_detector
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.reading import LOG_START, MAX_COUNT
from gammamesh.protocol.codec.mesh_control import Ack
from gammamesh.protocol.codec.mesh_uplink import decode_records
from gammamesh.protocol.mesh.queues import LateReadings
from gammamesh.protocol.mesh.router import Router
from tests.protocol.mesh.region import HARSH, plan_region
from tests.protocol.mesh.test_faults import FENCE, start_region

DOUBLE_FENCE = (50, 2, 39.0)


def stop_end_replica(region):
    addresses = [min(filter(is_detector, plan.link_keys)) for plan in region.replica_plans]
    region.stop_replica(int(np.argmin(addresses)))


def assert_fence_keeps_reporting(shape, config):
    region = start_region(shape, config)
    stop_end_replica(region)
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
    assert_fence_keeps_reporting(DOUBLE_FENCE, config)


def test_late_readings_of_the_largest_counts_block_no_relay():
    region = start_region(FENCE, HARSH)
    region.rates_cps.update({key: 0.9 * MAX_COUNT for key in region.detectors if key % 3 == 0})
    stop_end_replica(region)
    region.run_for(30)
    region.drain(300)
    assert not region.list_lost_readings()


def test_an_overloaded_queue_sends_the_newest_reading_of_every_slot_and_keeps_the_rest():
    queue = LateReadings()
    expected = [(slot, time_code, 30) for slot in range(12) for time_code in range(20)]
    queue.readings.extend(expected)
    batches = []
    while body := queue.take_records(40):
        assert len(body) <= 40
        batches.append([item for record, _ in decode_records(body) for item in record.readings])
    assert {(slot, 19, 30) for slot in range(12)} <= set(batches[0])
    assert sorted(item for batch in batches for item in batch) == expected


@pytest.mark.parametrize("is_busy", [False, True])
def test_only_a_busy_route_is_left_for_a_shorter_busy_route(is_busy):
    plan = next(plan for plan in plan_region(*DOUBLE_FENCE)[1] if plan.depth == 2)
    router = Router(plan, 0.0)
    router.handle_ack(plan.parents[1], Ack(16, 16, 8, True, is_busy, LOG_START, []), 1.0)
    router.handle_ack(plan.parents[2], Ack(32, 32, 5, True, True, LOG_START, []), 2.0)
    assert router.parent == plan.parents[2 if is_busy else 1]
