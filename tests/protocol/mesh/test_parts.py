from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.model.errors import ProtocolError
from gammamesh.model.intervals import subtract_intervals
from gammamesh.model.reading import NO_READING
from gammamesh.protocol.codec import mesh_uplink as uplink
from gammamesh.protocol.codec.mesh_control import MAX_REQUEST_COUNT, Nack, SlotAck
from gammamesh.protocol.link.port import FrameBuilder
from gammamesh.protocol.mesh import backfill
from gammamesh.protocol.mesh.ack_schedule import AckSchedule
from gammamesh.protocol.mesh.child import MAX_NACK_ATTEMPTS, ChildLink
from gammamesh.protocol.mesh.clock import MAX_BEACON_DELAY_S, MAX_CLOCK_ERROR_S, BeaconClock
from gammamesh.protocol.mesh.queues import SendHistory, SentBatch
from gammamesh.protocol.mesh.recorder import Recorder
from gammamesh.protocol.mesh.tags import Tagger
from tests.protocol.mesh.region import (
    HARSH,
    LOSSLESS,
    SITE_ORIGIN_S,
    Region,
    plan_region,
)


def start_recorder(count_times, *, head_s=-1):
    """Return a recorder that has counted `index` at each of `count_times`. `now` is site time."""
    wall = [0.0]
    recorder = Recorder(lambda _: wall[0], None, True, 0.0)
    recorder.observe_beacon(0.0, 0.0)
    recorder.apply_ack(SlotAck(0, head_s), 0.0)
    for index, wall[0] in enumerate(count_times):
        recorder.record_count(index, wall[0], wall[0])
    return recorder


def test_jitter_neither_skips_nor_repeats_a_second():
    recorder = start_recorder([100.45, 101.7, 102.3, 103.55, 103.9])
    assert list(recorder.times_s) == [99, 100, 101, 102, 103]


def test_a_pause_leaves_a_gap_and_a_burst_is_discarded():
    recorder = start_recorder([101, 105, 105.01, 106])
    assert recorder.read_counts(100, 105) == [0, NO_READING, NO_READING, NO_READING, 1, 3]
    assert recorder.discarded_count == 1


def test_selective_ack_keeps_the_awaited_span():
    recorder = start_recorder(range(101, 111))
    recorder.apply_ack(SlotAck(0, 107, (102, 104)), 110)
    assert list(recorder.times_s) == [102, 103, 104, 108, 109]
    assert recorder.get_floor() == 102


def test_seconds_that_the_log_already_holds_are_not_stamped():
    recorder = start_recorder(range(101, 106), head_s=102)
    assert recorder.read_counts(102, 104) == [NO_READING, 3, 4]


@pytest.mark.parametrize("offsets_s", [(-1.8, 0.0), (0.0, -1.8)])
def test_delayed_beacon_that_matches_a_slow_clock_does_not_shorten_the_guard(offsets_s):
    recorder = Recorder(lambda _: 95.5, None, False, 90.0)
    for offset_s in offsets_s:
        assert not recorder.is_stamping
        recorder.observe_beacon(offset_s, 97.0)
        recorder.apply_ack(SlotAck(0, 85), 97.0)
    assert recorder.is_stamping
    assert recorder.get_floor() == 93


def test_a_clock_that_returns_to_within_2_s_is_used_without_a_correction():
    wall = [4000.0]
    clock = BeaconClock(lambda _: wall[0])
    clock.offset_s = 999.1
    assert clock.read_time(0.0) == 999.0
    wall[0] = 1000.0
    assert (clock.read_time(0.0), clock.correction_s) == (1000.0, 0)


def test_delayed_beacons_do_not_move_the_clock():
    clock = BeaconClock(lambda _: 1000.0)
    clock.observe_beacon(1000.0, 0.0)
    for age_s in (30, 27, 24, 21):
        clock.observe_beacon(1000.0 - age_s, 0.0)
    assert clock.read_time(0.0) == 1000.0


@given(st.lists(st.tuples(st.booleans(), st.booleans()), min_size=1, max_size=80))
def test_a_lost_batch_is_repeated_once_if_a_nack_for_it_arrives(losses):
    """Each second, a batch and then the parent's frame are lost or not. Bursts last under 8 s."""
    history, link, waiting, received = SendHistory(), ChildLink(0.0), [], []
    link.record_sequence(0, 0.1)
    for now, (is_lost, is_nack_lost) in enumerate([*losses, *[(False, False)] * 2], 1):
        sequence, repaired_mask, readings = (
            history.next_sequence,
            history.repaired_mask,
            [*waiting, now],
        )
        history.add_batch(SentBatch(now + 0.1, readings))
        if not is_lost or now % 8 == 0:
            link.record_sequence(sequence, now + 0.1, repaired_mask)
            received += readings
        waiting = []
        if link.missing_mask or link.is_overdue(now + 0.2):
            nack = link.take_nack(0, now + 0.2)
            if not is_nack_lost or now % MAX_NACK_ATTEMPTS == 0:
                waiting = [
                    item for lost in history.take_lost(nack, now + 0.2) for item in lost.readings
                ]
    assert sorted(received) == list(range(1, len(losses) + 3))


def test_an_overdue_nack_does_not_cover_a_batch_that_is_still_under_way():
    history = SendHistory()
    for now in (1, 2):
        history.add_batch(SentBatch(now + 0.1, [now]))
    assert history.take_lost(Nack(0, 0, 0, is_overdue=True), 2.05) == [SentBatch(1.1, [1])]


def test_a_status_without_a_nonce_does_not_cancel_the_answer_to_one():
    schedule = AckSchedule()
    assert schedule.take_slots({7}, 0, 1.0, 0.0) == {7: 0}
    schedule.record_idle(7, 0.5, 9)
    schedule.record_idle(7, 0.7)
    assert schedule.take_slots({7}, 0, 0.0, 1.0) == {7: 9}


@given(st.sets(st.integers(0, 300), min_size=1))
def test_requests_cover_the_oldest_missing_seconds_within_their_limits(seconds):
    present = [(time_s, time_s) for time_s in set(range(301)) - seconds]
    runs = backfill.select_runs(subtract_intervals([(0, 300)], present))
    requested = [time_s for first_s, last_s in runs for time_s in range(first_s, last_s + 1)]
    assert len(runs) <= MAX_REQUEST_COUNT
    assert len(set(requested)) == len(requested) <= backfill.MAX_RUN_S
    assert requested[0] == min(seconds)
    assert {time_s for time_s in seconds if time_s <= requested[-1]} <= set(requested)


@pytest.mark.parametrize("slot_count, max_pending_count", [(9, 400), (100, 1500)])
@pytest.mark.parametrize("excess_count", [0, 1])
def test_backfill_stops_while_the_replica_has_a_backlog(
    slot_count, max_pending_count, excess_count
):
    scheduler, requested_count = backfill.BackfillScheduler(0.0), 0
    for now in range(0, 300, 3):
        scheduler.add_credit(max_pending_count + excess_count, slot_count, True, now)
        requests = scheduler.plan_requests([{slot: [(0, 9000)] for slot in range(9)}], 9000, now)
        requested_count += sum(b + 1 - a for runs in requests.values() for a, b in runs)
    assert (requested_count == 0) == bool(excess_count)


def test_gateway_drops_future_seconds_and_foreign_slots():
    region = Region(plan_region(2, 2), LOSSLESS)
    gateway, time_s = region.replicas[0].gateway, SITE_ORIGIN_S
    peer = min(region.replica_plans[0].link_keys)
    tagger = Tagger(region.detector_plans[1].tag_key)
    count = uplink.join_tagged_count(7, tagger.compute_count_tag(time_s, 7))
    time_code = time_s & uplink.TIME_CODE_MASK
    batch = uplink.Batch(1, time_code, [(1, time_code, count), (500, time_code, 8)])
    message = uplink.encode_batch(batch)
    assert gateway.receive(peer, message, 0.0, time_s + 1.2)[:2] == ([(1, time_s, 7)], [])
    assert gateway.receive(peer, message, 0.0, time_s - 3)[:2] == ([], [])
    records = uplink.encode_run_records(uplink.Run(1, time_s, [5] * 9), tagger.compute_run_tag)
    status = uplink.Status(1, False, time_s + 9, tagger.compute_floor_tag(time_s + 9))
    records.append(uplink.encode_status_record(status))
    message = uplink.encode_batch(uplink.Batch(3, None, (), b"".join(records)))
    assert gateway.receive(peer, message, 0.0, time_s)[:2] == ([], [])


@pytest.mark.parametrize("spacing_m, is_spread", [(50.0, False), (60.0, True)])
def test_second_is_complete_once_every_live_link_has_reported(spacing_m, is_spread):
    region = Region(plan_region(6, 6, spacing_m, is_spread=is_spread), LOSSLESS)
    assert max(plan.depth for plan in region.detector_plans.values()) == 2
    region.run_for(20)
    gateway = region.replicas[0].gateway
    assert not gateway.is_second_complete(SITE_ORIGIN_S + 19)
    region.run_until(20.5)
    assert gateway.is_second_complete(SITE_ORIGIN_S + 19)


@pytest.mark.parametrize("seed", range(4))
def test_corrupt_messages_from_authentic_peers_never_crash_a_station(seed, monkeypatch):
    random, add = Random(seed), FrameBuilder.add

    def add_mutated(frame, peers, payload):
        data = bytearray(payload)
        if random.random() < 0.3:
            for _ in range(random.choice([1, 1, 4])):
                data[random.randrange(len(data))] ^= 1 << random.randrange(8)
            data = (data + random.randbytes(20))[: min(random.randrange(1, len(data) + 20), 200)]
        return add(frame, peers, bytes(data))

    monkeypatch.setattr(FrameBuilder, "add", add_mutated)
    region = Region(plan_region(5, 5, 100.0), HARSH, seed, is_checked=False)
    region.run_for(100)
    assert all(station.radio.rejected_frame_count for station in region.replicas.values())
    with pytest.raises(ProtocolError):
        region.detectors[0].receive(1, b"", region.now)


def test_a_delayed_first_beacon_does_not_confirm_a_slow_clock():
    clock = BeaconClock(lambda now: now - 2.8)
    clock.observe_beacon(-1.9, 0.0)
    assert clock.offset_s is None or abs(clock.read_time(0.0)) <= MAX_CLOCK_ERROR_S


def test_a_beacon_that_is_ahead_postpones_the_stamping_for_a_limited_time():
    recorder = Recorder(lambda now: now + 97.2, None, True, 0.0)
    recorder.observe_claimed_time(100.0, 0.0)
    recorder.observe_beacon(97.5, 1.0)
    recorder.record_count(30, 1.0, 1.0)
    recorder.apply_ack(SlotAck(0, -1), 1.0)
    assert not recorder.is_stamping
    recorder.apply_ack(SlotAck(0, -1), MAX_BEACON_DELAY_S)
    assert list(recorder.counts) == [30]


def test_delayed_first_beacons_do_not_overrule_a_right_clock():
    now = 0.0
    clock = BeaconClock(lambda _: 1000.0 + now)
    for now in (0.0, 3.0, 6.0):
        clock.observe_beacon(996.5, now)
    assert clock.offset_s is None
    clock.observe_beacon(999.8, now)
    assert clock.read_time(now) == 1000.0 + now
