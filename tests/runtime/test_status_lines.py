"""Status lines between the counts of a serial counter."""

import numpy as np
import pytest

from gammamesh.model.reading import NO_READING
from gammamesh.runtime.instrument.lines import parse_counts
from gammamesh.runtime.instrument.timing import BurstAssembler
from tests.runtime.test_stream_conversion import convert, draw_counts


@pytest.mark.parametrize("lead_s", [0.01, 0.4])
def test_status_line_before_a_count_takes_no_second(lead_s):
    assembler, lines = BurstAssembler(0.0), []
    for count, now in [(31, 1), (32, 2), (NO_READING, 3 - lead_s), (33, 3), (34, 4)]:
        if assembler.deadline <= now:
            lines += assembler.release_counts()
        lines += assembler.add_counts([count], now)
    assert lines == [(31, 1), (32, 2), (33, 3), (34, 4)]


def test_continuous_invalid_lines_are_released():
    assembler = BurstAssembler(0.0)
    assembler.add_counts([31], 1.0)
    assembler.release_counts()
    released = [assembler.add_counts([NO_READING], 2 + index / 4) for index in range(40)]
    assert sum(map(len, released)) >= 9


@pytest.mark.parametrize("status_lines", [[], [NO_READING], [NO_READING] * 5])
def test_status_lines_in_a_burst_do_not_shift_counts(status_lines):
    assembler = BurstAssembler(0.0)
    assembler.add_counts([31], 1.0)
    assembler.release_counts()
    burst = [value for count in (32, 33, 34, 35) for value in (*status_lines, count)]
    lines = [line for value in burst for line in assembler.add_counts([value], 5.0)]
    lines += assembler.release_counts()
    assert lines == [(32, 2), (33, 3), (34, 4), (35, 5)]


@pytest.mark.parametrize("has_status_lines", [False, True])
def test_timely_counts_after_a_silence_keep_their_seconds(has_status_lines):
    events = [(1.0, 1), *((float(second), second) for second in range(21, 60))]
    events += [(second + 0.5, NO_READING) for second in range(21, 60)] * has_status_lines
    assembler, lines = BurstAssembler(0.0), []
    for now, count in sorted(events):
        if assembler.deadline <= now:
            lines += assembler.release_counts()
        lines += assembler.add_counts([count], now)
    assert max(abs(count - time_s) for count, time_s in lines if count != NO_READING) < 1


def date_events(events):
    """Return the time of each count in `events`, which are (arrival time, count)."""
    assembler, lines = BurstAssembler(0.0), []
    for now, count in events:
        if assembler.deadline <= now:
            lines += assembler.release_counts()
        lines += assembler.add_counts([count], now)
    return {count: time_s for count, time_s in lines + assembler.release_counts() if count >= 0}


@pytest.mark.parametrize("offsets_s", [[-0.01], [0.01], [0.2], [0.55], [0.3, 0.7]])
@pytest.mark.parametrize("lost_seconds", [(), (10,), (10, 11, 12)])
@pytest.mark.parametrize("stall_end_s", [10, 20.1])
def test_status_lines_misdate_no_count_after_a_loss_or_stall(offsets_s, lost_seconds, stall_end_s):
    seconds = [second for second in range(1, 30) if second not in lost_seconds]
    events = [(second, second) for second in seconds]
    events += [(second + offset_s, NO_READING) for second in seconds for offset_s in offsets_s]
    times_s = date_events(
        (stall_end_s if 10 <= now < stall_end_s else now, count) for now, count in sorted(events)
    )
    assert list(times_s.values()) == pytest.approx(list(times_s), abs=0.2)
    if stall_end_s == 10 or not lost_seconds:
        assert len(times_s) >= len(seconds) - 2


def test_a_corrupt_line_in_a_complete_burst_keeps_its_second():
    events = [(1, 1), (2, 2), (6, 3), (6, NO_READING), (6, 5), (6, 6), (7, 7)]
    assert date_events(events) == {count: count for count in (1, 2, 3, 5, 6, 7)}


@pytest.mark.parametrize("step_s", [0.01, 0.2, 0.5, 0.58])
def test_fast_lines_after_a_start_or_silence_are_no_backlog(step_s):
    arrivals_s = step_s * np.arange(800) + 40 * (np.arange(800) >= 400)
    times_s = date_events(zip(arrivals_s.tolist(), range(800), strict=True))
    assert convert(draw_counts(0, 15, len(times_s)), np.array(list(times_s.values()))) == {}


def date_lines(events):
    """Return (count, second) of each reading from `events`, which are (arrival time, line)."""
    assembler, lines = BurstAssembler(0.0), []
    events = sorted(events)
    batches = parse_counts(f"{line}\n".encode() for _, line in events)
    for (now, _), counts in zip(events, batches, strict=True):
        if assembler.deadline <= now:
            lines += assembler.release_counts()
        lines += assembler.add_counts(counts, now)
    return [(count, round(time_s)) for count, time_s in lines + assembler.release_counts()]


@pytest.mark.parametrize("offset_s", [-0.45, -0.2, -0.02, 0.02, 0.4])
@pytest.mark.parametrize(
    ("line", "status"),
    [("CPS: {}", "ALARM THRESHOLD CPS: 500"), ("CPS: {}", "Max. CPS: {}"), ("{}", "Max {} CPS")],
)
def test_a_labelled_number_beside_a_count_takes_no_second(offset_s, line, status):
    events = [(second, line.format(second)) for second in range(1, 40)]
    events += [(second + offset_s, status.format(70 + second)) for second in range(9, 39, 5)]
    assert date_lines(events) == [(second, second) for second in range(1, 40)]


@pytest.mark.parametrize("seconds", [(9, 14, 19), range(9, 30), range(9, 30, 2)])
def test_a_labelled_count_in_place_of_a_usual_one_keeps_its_second(seconds):
    events = [(second, f"{'ALARM ' * (second in seconds)}CPS: {second}") for second in range(1, 40)]
    assert date_lines(events) == [(second, second) for second in range(1, 40)]


@pytest.mark.parametrize("label", ["Max.", "PK"])
@pytest.mark.parametrize("period_s", [5, 1])
def test_a_labelled_number_between_two_jittered_counts_takes_no_second(label, period_s):
    generator, status_cps = np.random.default_rng(0), 5000
    events = [(second + generator.uniform(-0.2, 0.2), "CPS: 30") for second in range(1, 3000)]
    events += [
        (second + generator.uniform(), f"{label} CPS: {status_cps}")
        for second in range(9, 2999, period_s)
    ]
    counts = [count for count, _ in date_lines(events)]
    assert status_cps not in counts
    assert counts.count(30) >= 2990


@pytest.mark.parametrize("label", ["Max", "PK"])
@pytest.mark.parametrize("lost_seconds", [(20,), (20, 21, 22)])
def test_a_known_status_line_does_not_stand_in_for_lost_counts(label, lost_seconds):
    seconds = [second for second in range(1, 40) if second not in lost_seconds]
    events = [(second, f"CPS: {second}") for second in seconds]
    events += [(second + 0.1, f"{label} CPS: 5000") for second in range(5, 39)]
    assert [item for item in date_lines(events) if item[0] >= 0] == [(s, s) for s in seconds]


def test_a_known_status_line_does_not_displace_a_count_with_a_new_label():
    events = [(second, f"{'ALARM ' * (second == 20)}CPS: {second}") for second in range(1, 30)]
    events += [(second - 0.1, "PK CPS: 5000") for second in (10, 20)]
    assert date_lines(events) == [(second, second) for second in range(1, 30)]


def test_two_new_labels_in_one_second_give_no_reading():
    events = [(second, f"{'ALARM ' * (second == 20)}CPS: {second}") for second in range(1, 30)]
    events.append((19.9, "PK CPS: 5000"))
    expected = [(NO_READING if second == 20 else second, second) for second in range(1, 30)]
    assert date_lines(events) == expected


def test_a_label_that_was_taken_for_a_status_line_can_become_that_of_counts():
    events = [(second, f"{'ALARM ' * (second >= 20)}CPS: {second}") for second in range(1, 40)]
    events.append((10.2, "ALARM CPS: 5000"))
    expected = [(second, second) for second in range(24, 40)]
    assert date_lines(events)[-16:] == expected


def test_a_counter_whose_only_label_has_a_status_word_is_read():
    events = [(second, f"Mean CPS: {second}") for second in range(1, 20)]
    assert date_lines(events)[-15:] == [(second, second) for second in range(5, 20)]


@pytest.mark.parametrize("offset_s", [-0.3, 0.01, 0.3, 0.55])
@pytest.mark.parametrize("seconds", [(9, 14, 19), range(9, 30), range(9, 30, 2)])
def test_text_beside_a_labelled_count_does_not_displace_it(seconds, offset_s):
    events = [(second, f"{'ALARM ' * (second in seconds)}CPS: {second}") for second in range(1, 40)]
    events += [(second + offset_s, "Battery 3.9 V") for second in range(5, 38)]
    assert date_lines(events) == [(second, second) for second in range(1, 40)]


def test_a_status_number_in_a_burst_does_not_displace_a_labelled_count():
    events = [(second, f"CPS: {second}") for second in (*range(1, 9), *range(10, 20))]
    events += [(9.997, "Max CPS: 79"), (9.998, "ALARM CPS: 9")]
    assert date_lines(events) == [(second, second) for second in range(1, 20)]
