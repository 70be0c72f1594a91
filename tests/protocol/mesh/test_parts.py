from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.model.errors import ProtocolError
from gammamesh.model.intervals import subtract_intervals
from gammamesh.model.reading import NO_READING
from gammamesh.protocol.codec import mesh_uplink as uplink
from gammamesh.protocol.codec.mesh_control import MAX_REQUEST_COUNT, SlotAck, decode_nack
from gammamesh.protocol.link.port import Radio
from gammamesh.protocol.mesh import backfill
from gammamesh.protocol.mesh.child import ChildLink
from gammamesh.protocol.mesh.clock import MAX_BEACON_DELAY_S, MAX_CLOCK_ERROR_S, BeaconClock
from gammamesh.protocol.mesh.queues import SendHistory
from gammamesh.protocol.mesh.recorder import Recorder
from gammamesh.protocol.mesh.tags import Tagger
from tests.protocol.mesh.region import HARSH, LOSSLESS, SITE_ORIGIN_S, Region, plan_region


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


@given(st.lists(st.booleans(), min_size=1, max_size=60))
def test_nacks_name_exactly_the_lost_messages(is_lost_flags):
    link, lost, named = ChildLink(0.0), set(), set()
    link.record_sequence(0, 0.0)
    newest = 0
    for number, is_lost in enumerate([*is_lost_flags, False], 1):
        if is_lost and number - newest < 10:
            lost.add(number)
            continue
        newest = number
        assert link.record_sequence(number % 32, number)
        for sequence in decode_nack(link.take_nack(number)):
            named.add(number - (number - sequence) % 32)
            assert not link.record_sequence(sequence, number)
    assert named == lost


@pytest.mark.parametrize("lost_count", range(1, 32))
def test_resends_never_pass_for_new_messages_and_cause_further_nacks(lost_count):
    history, link, resends, resend_count = SendHistory(), ChildLink(0.0), [], 0
    for number in range(120):
        now = number / 4
        message = history.add_message(uplink.ROUND, b"")
        if not 0 < number <= lost_count:
            for received in [message, *resends]:
                link.record_sequence(received[0], now)
            resends = history.list_messages(decode_nack(link.take_nack(now)))
            resend_count += len(resends)
    assert resend_count <= lost_count


@given(st.sets(st.integers(0, 300), min_size=1))
def test_requests_cover_the_oldest_missing_seconds_within_their_limits(seconds):
    present = [(time_s, time_s) for time_s in set(range(301)) - seconds]
    runs = backfill.select_runs(subtract_intervals([(0, 300)], present))
    requested = [time_s for first_s, last_s in runs for time_s in range(first_s, last_s + 1)]
    assert len(runs) <= MAX_REQUEST_COUNT
    assert len(set(requested)) == len(requested) <= backfill.MAX_RUN_S
    assert requested[0] == min(seconds)
    assert {time_s for time_s in seconds if time_s <= requested[-1]} <= set(requested)


def test_backfill_stops_while_the_replica_has_a_backlog():
    scheduler, requested_count = backfill.BackfillScheduler(0.0), 0
    for now in range(0, 300, 3):
        scheduler.add_credit(backfill.MAX_PENDING_COUNT + 1, True, now)
        requests = scheduler.plan_requests({slot: [(0, 9000)] for slot in range(9)}, 9000, now)
        requested_count += sum(b + 1 - a for runs in requests.values() for a, b in runs)
    assert 0 < requested_count <= backfill.MAX_CREDIT + backfill.MAX_RUN_S


def test_gateway_drops_future_seconds_and_foreign_slots():
    region = Region(plan_region(2, 2), LOSSLESS)
    gateway, time_s = region.replicas[0].gateway, SITE_ORIGIN_S
    peer = min(region.replica_plans[0].link_keys)
    tagger = Tagger(region.detector_plans[1].tag_key)
    count = uplink.join_tagged_count(7, tagger.compute_count_tag(time_s, 7))
    block = uplink.encode_block(time_s & uplink.TIME_CODE_MASK, {1: count, 500: 8})
    assert gateway.receive(peer, b"\x01" + block, 0.0, time_s + 1.2) == ([(1, time_s, 7)], [])
    assert gateway.receive(peer, b"\x02" + block, 0.0, time_s - 3) == ([], [])
    records = uplink.encode_run_records(uplink.Run(1, time_s, [5] * 9), tagger.compute_run_tag)
    status = uplink.Status(1, False, time_s + 9, tagger.compute_floor_tag(time_s + 9))
    records.append(uplink.encode_status_record(status))
    assert gateway.receive(peer, b"\x23" + b"".join(records), 0.0, time_s) == ([], [])


def test_second_is_complete_once_every_live_link_has_reported():
    region = Region(plan_region(6, 6, 60.0), LOSSLESS)
    region.run_for(20)
    gateway = region.replicas[0].gateway
    assert not gateway.is_second_complete(SITE_ORIGIN_S + 19)
    region.run_until(20.5)
    assert gateway.is_second_complete(SITE_ORIGIN_S + 19)


@pytest.mark.parametrize("seed", range(4))
def test_corrupt_messages_from_authentic_peers_never_crash_a_station(seed, monkeypatch):
    random, send = Random(seed), Radio.send

    def send_mutated(radio, peer, payload, *arguments):
        data = bytearray(payload)
        if random.random() < 0.3:
            for _ in range(random.choice([1, 1, 4])):
                data[random.randrange(len(data))] ^= 1 << random.randrange(8)
            data = (data + random.randbytes(20))[: min(random.randrange(1, len(data) + 20), 233)]
        return send(radio, peer, bytes(data), *arguments)

    monkeypatch.setattr(Radio, "send", send_mutated)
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
