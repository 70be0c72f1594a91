"""A starting detector's stamps, with a wrong clock and delayed beacons."""

from hypothesis import example, given, settings
from hypothesis import strategies as st

from gammamesh.protocol.codec.mesh_control import SlotAck
from gammamesh.protocol.mesh.clock import MAX_CLOCK_ERROR_S, BeaconClock
from gammamesh.protocol.mesh.recorder import MAX_JITTER_S, Recorder

CLOCK_ERRORS_S = st.floats(-4, 4) | st.floats(-4000, 4000)
DELAYS_S = st.floats(0, 1.99)


def start_recorder(start_s, clock_error_s, beacon_delay_s):
    """Return a restarted recorder that has had beacons for long enough to confirm any clock."""
    recorder = Recorder(lambda now: now + clock_error_s, None, False, start_s)
    for elapsed_s in range(0, 30, 3):
        recorder.observe_beacon(-beacon_delay_s, start_s + elapsed_s)
        recorder.apply_ack(SlotAck(0, -1), start_s + elapsed_s)
    assert recorder.is_stamping
    return recorder


def test_a_quick_restart_with_a_changed_clock_and_delayed_beacons_stamps_no_second_twice():
    def stamp_counts(start_s, read_clock, beacon_delay_s):
        recorder = Recorder(read_clock, None, False, start_s)
        for _ in range(2):
            recorder.observe_beacon(-beacon_delay_s, start_s)
        recorder.apply_ack(SlotAck(0, start_s - 4), start_s)
        for now in range(start_s + 1, start_s + 11):
            recorder.record_count(30, now, now)
        return set(recorder.times_s)

    first_stamps = stamp_counts(100, lambda now: now + 1.9 * (now > 105), 0)
    assert not first_stamps & stamp_counts(110, lambda now: now - 1.9, 1.9)


@settings(derandomize=True, max_examples=500)
@given(CLOCK_ERRORS_S, CLOCK_ERRORS_S, DELAYS_S, st.floats(0, 1), st.floats(0, MAX_JITTER_S))
@example(1.99, -2.45, 1.99, 0.3, 0.73)
def test_a_restart_without_downtime_begins_after_the_last_stamp(
    old_error_s, new_error_s, beacon_delay_s, phase_s, jitter_s
):
    old, stop_s = start_recorder(100, old_error_s, 0), 200 + phase_s
    for ended_at in (stop_s - 1 + jitter_s, stop_s):
        old.record_count(30, ended_at, ended_at)
    assert start_recorder(stop_s, new_error_s, beacon_delay_s).get_floor() > old.last_s


def test_a_restart_with_a_right_clock_discards_four_counts():
    recorder = start_recorder(100, 0, 0)
    for count in range(1, 7):
        recorder.record_count(count, 100 + count, 130)
    assert (list(recorder.times_s), list(recorder.counts)) == ([104, 105], [5, 6])


def test_two_delayed_first_beacons_do_not_confirm_a_slow_clock():
    clock = BeaconClock(lambda now: now - 2.8)
    for now in (-3.0, 0.0):
        clock.observe_beacon(-1.9, now)
    assert clock.offset_s is None or abs(clock.read_time(0.0)) <= MAX_CLOCK_ERROR_S


@settings(derandomize=True, max_examples=500)
@given(CLOCK_ERRORS_S, DELAYS_S)
@example(-2.8, 1.9)
def test_a_first_stamp_is_within_2_s_of_the_true_second(clock_error_s, beacon_delay_s):
    recorder = start_recorder(100, clock_error_s, beacon_delay_s)
    recorder.record_count(30, 141, 141)
    assert abs(recorder.last_s - 140) <= MAX_CLOCK_ERROR_S


def list_corrections(errors_s):
    """Return (correction_s, is_bad) while a clock is slow by each of `errors_s` in turn."""
    clock = BeaconClock(lambda now: now - errors_s[now])
    clock.offset_s, corrections = 0.0, []
    for now in range(len(errors_s)):
        clock.read_time(now)
        corrections.append((clock.correction_s, clock.is_bad))
    return corrections


def test_a_clock_that_starts_slow_is_corrected_but_is_bad_only_beyond_2_s():
    expected = [(1, False), (2, False), (2, True), (2, True), (0, False)]
    assert list_corrections([0.6, 1.95, 2.2, 1.9, 0.0]) == expected


def test_a_clock_that_has_agreed_does_not_follow_beacons_that_gain_under_2_s():
    assert list_corrections([0.4, 1.9, 2.2]) == [(0, False), (0, False), (2, True)]
