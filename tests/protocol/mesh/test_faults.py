"""The mesh under faults. `Region` checks every acknowledgement and every route as it runs."""

from itertools import pairwise, product

import numpy as np
import pytest

from gammamesh.model.address import get_replica_address, is_detector
from gammamesh.model.reading import LOG_START
from gammamesh.protocol.mesh import recorder
from gammamesh.protocol.mesh.ack_queue import AckQueue
from tests.protocol.mesh.region import (
    DEFAULT,
    HARSH,
    LOSSLESS,
    SITE_ORIGIN_S,
    Region,
    both_placements,
    plan_region,
)

GRID = (10, 10, 39.0)
SMALL = (6, 6, 60.0)
SPARSE = (8, 8, 100.0)
FENCE = (60, 1, 39.0)
SHORT_FENCE = (44, 1, 39.0)
"""The longest that the planner leaves in one region."""
LONG_ROUTES = pytest.mark.xfail(
    raises=AssertionError, reason="with central nodes, the 90th percentile of the delay is 13 s"
)


def start_region(shape, config=DEFAULT, seed=0, *, is_spread=False):
    region = Region(plan_region(*shape, is_spread=is_spread), config, seed)
    region.run_for(30)
    return region


def get_quantile(delays_s, fraction):
    return np.quantile(delays_s, fraction, method="higher")


def list_lost_by_survivors(region):
    return [key for key in region.list_lost_readings() if key[0] in region.detectors]


def test_a_lossless_region_takes_under_29_bytes_a_reading():
    region = start_region(GRID, LOSSLESS)
    region.run_for(15)
    sent_bytes = region.sent_bytes.copy()
    region.run_for(30)
    sent_bytes = region.sent_bytes - sent_bytes
    assert sent_bytes.total() < 29 * 3000
    assert max(sent_bytes.values()) < 100 * 30
    assert get_quantile(region.measure_delays(45, 73), 0.9) < 0.55


def test_lossless_grid_sends_each_reading_once_in_two_hop_times():
    region = start_region(GRID, LOSSLESS, is_spread=True)
    frame_count, received_count = region.frame_count, region.received_count
    region.run_for(30)
    assert region.received_count - received_count == 3000
    assert region.frame_count - frame_count < 1.4 * 3000
    assert region.measure_delays(30, 58).max() < 0.5
    region.drain()
    assert len(region.acknowledged) == len(region.stamped) == 100 * 60


@pytest.mark.parametrize(
    "shape, is_spread",
    [
        *product([GRID, SPARSE], [False, True]),
        (SHORT_FENCE, False),
        (FENCE, True),
        pytest.param(FENCE, False, marks=LONG_ROUTES),
        ((1, 1, 39.0), False),
    ],
)
def test_burst_loss_duplicates_and_reordering_lose_nothing(shape, is_spread):
    region = start_region(shape, HARSH, is_spread=is_spread)
    region.run_for(60)
    region.drain()
    assert len(region.acknowledged) == 90 * len(region.detectors)
    assert get_quantile(region.measure_delays(30, 90), 0.9) < 6


@both_placements
@pytest.mark.parametrize("fault", ["replica", "detectors", "relays"])
def test_survivors_reroute_within_15_s_and_return_later(fault, is_spread):
    region = start_region(GRID, is_spread=is_spread)
    rank = 0 if is_spread else 2
    stopped = {
        "replica": [],
        "relays": region.random.sample(region.list_relays(), 12),
        "detectors": region.random.sample(sorted(region.detectors), 30),
    }[fault]
    for address in stopped:
        region.stop_detector(address)
    if fault == "replica":
        region.stop_replica(rank)
    assert region.list_unrouted()
    region.run_for(15)
    assert not region.list_unrouted()
    region.run_for(15)
    assert get_quantile(region.measure_delays(30, 45), 0.99) < 15
    region.drain()
    assert not list_lost_by_survivors(region)
    for address in stopped:
        region.start_detector(address)
    region.start_replica(rank)
    region.run_for(60)
    assert len(region.list_rerouted()) <= 2


@pytest.mark.parametrize("dead_count", [5, 8])
def test_spare_heads_take_over_from_dead_ones(dead_count):
    region = start_region(GRID)
    heads = [key for key, plan in region.detector_plans.items() if plan.depth == 1]
    for address in region.random.sample(heads, dead_count):
        region.stop_detector(address)
    region.run_for(15)
    assert not region.list_unrouted()
    region.run_for(15)
    assert get_quantile(region.measure_delays(30, 45), 0.99) < 15
    region.run_for(60)
    assert get_quantile(region.measure_delays(90, 110), 0.95) < 4
    region.drain()
    assert not list_lost_by_survivors(region)


@pytest.mark.parametrize("rank", range(3))
def test_a_central_replicas_death_delays_no_reading_and_moves_no_child(rank):
    region = start_region(GRID, LOSSLESS)
    region.run_for(15)
    expected = np.median(region.measure_delays(35, 43).reshape(100, -1), axis=1)
    region.stop_replica(rank)
    for _ in range(20):
        region.run_for(1)
        assert all(region.detector_plans[key].depth == 1 for key in region.list_rerouted())
    assert (region.measure_delays(45, 63).reshape(100, -1).max(axis=1) < expected + 0.5).all()
    assert not region.list_unrouted()


def test_deep_tree_reverses_when_its_replica_dies():
    region = start_region(FENCE, is_spread=True)
    region.stop_replica(0)
    region.run_for(15)
    assert not region.list_unrouted()
    region.run_for(45)
    region.drain()
    assert not region.list_lost_readings()


def test_one_way_cut_toward_the_parent_is_routed_around():
    region = start_region(SMALL, LOSSLESS)
    address = next(key for key, plan in region.detector_plans.items() if plan.depth == 2)
    parent = region.detector_plans[address].parents[0]
    region.host.is_link_cut = lambda *link: link == (address, parent)
    region.run_for(15)
    assert region.list_rerouted() == [address]
    region.drain()
    assert not region.list_lost_readings()


@both_placements
def test_detectors_leave_a_replica_that_is_not_serving(is_spread):
    region, rank = start_region(SMALL, is_spread=is_spread), 1 if is_spread else 2
    region.replicas[rank].is_serving = False
    region.run_for(30)
    assert get_replica_address(0, rank) not in region.list_route_ends().values()
    region.drain()
    assert not region.list_lost_readings()


@both_placements
def test_ten_minute_outage_is_backfilled_without_delaying_fresh_counts(is_spread):
    region = start_region(SMALL, LOSSLESS, is_spread=is_spread)
    region.isolate(region.detectors)
    region.run_for(600)
    region.isolate([])
    received_count = region.received_count
    region.run_for(260)
    assert region.measure_delays(700, 880).max() < 0.7
    assert region.max_pending_count < 1000
    arrival_times = [
        region.measure_delays(time_s, time_s + 1) + time_s for time_s in (600, 200, 450)
    ]
    assert all(earlier.max() < later.min() for earlier, later in pairwise(arrival_times))
    assert np.isfinite(region.measure_delays(0, 885)).all()
    assert region.received_count - received_count < 1.03 * 36 * 860


def test_buffer_holds_an_hour():
    region = start_region((2, 1, 39.0), LOSSLESS)
    region.isolate(region.detectors)
    region.run_for(3600)
    region.isolate([])
    region.drain(timeout_s=400)
    assert len(region.acknowledged) == 2 * 3630


def test_a_buffer_is_delivered_long_after_its_counter_has_stopped():
    region = start_region((3, 1, 100.0), LOSSLESS)
    region.isolate(region.detectors)
    region.run_for(60)
    region.is_counting = False
    region.run_for(700)
    region.isolate([])
    region.drain()
    assert not region.list_lost_readings()


def test_buffer_overflow_declares_a_floor(monkeypatch):
    monkeypatch.setattr(recorder, "BUFFER_CAPACITY", 40)
    region = start_region((3, 3, 100.0), LOSSLESS)
    region.isolate([4])
    region.run_for(100)
    region.isolate([])
    region.run_for(30)
    lost = region.list_lost_readings()
    assert {slot for slot, time_s in lost if time_s < SITE_ORIGIN_S + 155} == {4}
    assert not region.ledger.get_holes(4)
    assert np.isfinite(region.measure_delays(110, 155)).all()


@pytest.mark.parametrize("error_before_s, error_after_s", [(0, 0), (1.9, -1.9), (300, -0.9)])
def test_quick_restart_never_reuses_a_second(error_before_s, error_after_s):
    region = Region(plan_region(*SMALL), DEFAULT)
    region.clock_errors_s.update(dict.fromkeys(region.detectors, error_before_s))
    region.run_for(30)
    region.clock_errors_s.update(dict.fromkeys(region.detectors, error_after_s))
    for address in region.detector_plans:
        region.start_detector(address)
    region.run_for(30)
    region.drain()
    assert not any(region.ledger.get_holes(slot) for slot in region.detectors)
    assert np.isfinite(region.measure_delays(36, 55)).all()


def test_wrong_and_stepping_clocks_are_corrected_and_reported():
    region = Region(plan_region(*SMALL), DEFAULT)
    region.clock_errors_s.update({3: 600.2, 10: -180.3, 11: 0.4})
    region.run_for(30)
    region.clock_errors_s.update({3: 0.0, 20: 3600.0, 21: -45.0})
    region.run_for(30)
    reported = [
        slot
        for replica in region.replicas.values()
        for slot in replica.gateway.list_bad_clock_slots(region.now)
    ]
    assert set(reported) == {10, 20, 21}
    region.drain()
    seconds = range(SITE_ORIGIN_S, SITE_ORIGIN_S + 60)
    assert region.acknowledged == {(slot, time_s) for slot in range(36) for time_s in seconds}


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("only_heads", [False, True])
@pytest.mark.parametrize("delay_s", [2.5, 4, 8, 20])
def test_delayed_beacons_move_no_reading_to_another_second(delay_s, only_heads, is_restarted):
    region = start_region(SPARSE, LOSSLESS)
    slow = [
        address
        for address, plan in region.detector_plans.items()
        if not (only_heads and is_detector(plan.parents[0]))
    ]
    if is_restarted:
        for address in region.detector_plans:
            region.start_detector(address)
        region.run_for(1)
    region.delays_s.update(dict.fromkeys(slow, delay_s))
    for _ in range(90):
        region.run_for(1)
        assert not any(item.recorder.clock.correction_s for item in region.detectors.values())
    region.delays_s.clear()
    region.run_for(30)
    region.drain(300)
    assert np.isfinite(region.measure_delays(36, 150)).all()


@pytest.mark.parametrize("step_s", [7200, -40])
def test_detectors_follow_a_step_of_the_regions_time(step_s):
    region = start_region(SMALL)
    region.site_origin_s += step_s
    region.run_for(120)
    assert not region.list_unrouted()
    assert get_quantile(region.measure_delays(130 + step_s, 140 + step_s), 0.9) < 2
    region.drain()
    assert not region.list_lost_readings()


@both_placements
def test_hotspot_with_burst_loss_and_a_dead_replica(is_spread):
    region = start_region(GRID, HARSH, is_spread=is_spread)
    region.rates_cps.update(dict.fromkeys(region.detectors, 100_000.0))
    region.stop_replica(2)
    region.run_for(60)
    region.drain()
    assert not region.list_lost_readings()
    assert get_quantile(region.measure_delays(30, 90), 0.95) < 15
    assert (
        max(size for key, size in region.sent_bytes.items() if is_detector(key)) < 200 * region.now
    )


@both_placements
def test_restarted_replica_learns_the_highest_commit_that_any_detector_saw(is_spread):
    region = start_region(SMALL, is_spread=is_spread)
    for rank in range(3):
        region.stop_replica(rank)
    region.run_for(5)
    highest = max(station._downlink.witness for station in region.detectors.values())
    region.ledger.position = LOG_START
    region.get_log_time = lambda: None
    region.start_replica(1)
    replica = region.replicas[1]
    replica.is_serving = False
    while not replica.gateway.has_polled_witnesses(region.now):
        region.run_for(1)
    assert replica.gateway.witness == highest > LOG_START


def inject_random_fault(region):
    random = region.random
    address, rank = random.choice(sorted(region.detector_plans)), random.randrange(3)
    match random.randrange(7):
        case 0 | 1:
            region.clock_errors_s[address] = random.choice([0, 1, 2, 100]) * random.uniform(-1, 1)
            region.start_detector(address)
        case 2 if address in region.detectors:
            region.stop_detector(address)
        case 3:
            region.clock_errors_s[address] = random.choice([0, 2, 4, 900]) * random.uniform(-1, 1)
        case 4:
            region.stop_replica(rank) if rank in region.replicas else region.start_replica(rank)
        case 5:
            region.start_replica(rank)
            region.replicas[rank].is_serving = random.random() < 0.7
        case _:
            region.isolate(random.sample(sorted(region.detector_plans), random.choice([0, 3, 12])))


@both_placements
@pytest.mark.parametrize("seed", [*range(6), 1157])
def test_random_faults_end_with_every_buffer_acknowledged(seed, is_spread):
    region = Region(
        plan_region(5, 5, 100.0, is_spread=is_spread), HARSH if seed % 2 else DEFAULT, seed
    )
    for _ in range(60):
        region.run_for(region.random.choice([0, 1, 1, 2, 6]))
        inject_random_fault(region)
    region.isolate([])
    for rank in range(3):
        region.start_replica(rank)
    for address in region.detector_plans.keys() - region.detectors.keys():
        region.start_detector(address)
    region.run_for(40)
    region.drain()
    region.run_for(20)
    region.drain()
    assert not any(region.ledger.get_holes(slot) for slot in region.detectors)


def test_an_outage_of_all_replicas_leaves_most_routes_in_place():
    """Children that took the first offer put over half of a region off its planned routes."""
    region = start_region(GRID, LOSSLESS)
    for rank in range(3):
        region.stop_replica(rank)
    region.run_for(35)
    for rank in range(3):
        region.start_replica(rank)
    for _ in range(20):
        region.run_for(1)
        assert len(region.list_rerouted()) < 25
    assert not region.list_unrouted()


def test_a_detector_whose_entry_is_lost_unnoticed_asks_for_it():
    """A relay that drops an entry leaves no trace, and the slot's next turn is 15 s later."""
    region = start_region(GRID, LOSSLESS)
    slot = next(key for key, plan in region.detector_plans.items() if plan.depth == 2)
    downlink, dropped = region.detectors[region.detector_plans[slot].parents[0]]._downlink, []

    class LossyQueue(AckQueue):
        def add_entry(self, slot_ack, now):
            if slot_ack.slot == slot and not dropped:
                dropped.append(now)
            else:
                super().add_entry(slot_ack, now)

    region.run_for(20)
    downlink._queue, unacknowledged_counts = LossyQueue(), []
    for _ in range(45):
        region.run_for(1)
        unacknowledged_counts.append(region.detectors[slot].unacknowledged_count)
    assert dropped
    assert max(unacknowledged_counts) < 25
