"""The drivers, against scripted counters."""

import itertools
import os
import threading
from datetime import timedelta
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gammamesh.model.reading import MAX_COUNT, NO_READING
from gammamesh.protocol.mesh.recorder import Recorder
from gammamesh.runtime import real_detector
from gammamesh.runtime.instrument import drivers
from gammamesh.runtime.instrument.port import open_serial_port
from gammamesh.runtime.instrument.timing import BurstAssembler
from gammamesh.spectra.messages import SpectrumQuery, decode_answer, encode_query
from gammamesh.spectra.spectrum import BIN_EDGES_KEV

CESIUM_BIN = np.searchsorted(BIN_EDGES_KEV, 662) - 1


@pytest.fixture
def clock(monkeypatch):
    def sleep(duration_s):
        clock.now += duration_s

    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now, sleep=sleep)
    monkeypatch.setattr(drivers, "time", clock)
    return clock


def take_counts(batches, count):
    return list(itertools.islice(itertools.chain.from_iterable(batches), count))


def test_rad_pro_total_gives_counts_across_a_wrap_and_none_across_a_fault(clock):
    script = [
        (b"OK 4294967290\r\n", 0.01, NO_READING),
        (b"OK 4294967293\r\n", 0.01, 3),
        (b"OK 4\r\n", 0.01, 7),
        (b"ERROR\r\n", 0.01, NO_READING),
        (b"OK 20\r\n", 0.01, NO_READING),
        (b"OK 25\r\n", 0.01, 5),
        (b"OK 2", 0.01, NO_READING),
        (b"OK 31\r\n", 0.01, NO_READING),
        (b"OK 40\r\n", 2.5, NO_READING),
        (b"OK 50\r\n", 0.01, NO_READING),
        (b"OK 1\r\n", 0.01, NO_READING),
        (b"OK 1\r\n", 0.01, 0),
    ]
    replies = iter(script)

    def read_until(size):
        reply, delay_s, _ = next(replies)
        clock.sleep(delay_s)
        return reply

    port = mock.Mock(read_until=read_until, in_waiting=0)
    assert take_counts(drivers.read_rad_pro(port), 12) == [row[2] for row in script]
    port.write.assert_called_with(b"GET tubePulseCount\r\n")
    assert clock.now == pytest.approx(13.01)


class DelayedRadPro:
    """Counts 30 a second. Reply n takes `delays_s[n]`, and none overtakes an earlier one."""

    def __init__(self, clock, delays_s):
        self._clock, self._delays_s, self._replies = clock, iter(delays_s), []

    @property
    def in_waiting(self):
        return sum(due_at <= self._clock.now for due_at, _ in self._replies)

    def reset_input_buffer(self):
        del self._replies[: self.in_waiting]

    def write(self, request):
        earliest_at = self._replies[-1][0] + 0.02 if self._replies else 0
        due_at = max(self._clock.now + next(self._delays_s, 0.01), earliest_at)
        self._replies.append((due_at, b"OK %d\r\n" % round(30 * self._clock.now)))

    def read_until(self, size):
        delay_s = self._replies[0][0] - self._clock.now
        self._clock.sleep(min(delay_s, self.timeout))
        return self._replies.pop(0)[1] if delay_s <= self.timeout else b""


@pytest.mark.parametrize("delays_s", [[1.2], [10.1], [1.2, 1.05], [1.1, 1.1, 1.1], [2.3, 0, 1.2]])
def test_a_late_rad_pro_reply_is_not_taken_for_a_later_polls(clock, delays_s):
    counts = take_counts(drivers.read_rad_pro(DelayedRadPro(clock, [0.01] * 3 + delays_s)), 20)
    assert set(counts) == {NO_READING, 30}
    assert counts[-1] == 30


@pytest.mark.parametrize(
    ("model", "records", "expected"),
    [
        (b"GMC-320Re 4.26", [b"\x80\x1c", b"\x00", b"\x01\x00\x00\x03"], [28, -1, 256, 3]),
        (b"GMC-600+Re 1.14", [b"\0\x1c"], [28]),
        (b"GMC-500+Re 1.17", [b"\0\x1c"], [28]),
        (b"GMC-500+Re 1.18", [b"\0\0\0\x1c"], [28]),
        (b"GMC-500+Re 2.42", [b"\0\0\0\x1c", b"\0\0", b"\0\1\0\0"], [28, -1, 65536]),
    ],
)
def test_gq_gmc_heartbeat_is_framed_by_its_model(model, records, expected):
    def answer_commands():
        received = b""
        for command, reply in (b"<GETVER>>", model), (b"<HEARTBEAT1>>", records[0]):
            while command not in received:
                received += os.read(controller, 64)
            os.write(controller, reply)

    controller, device = os.openpty()
    with open_serial_port(os.ttyname(device), 115200) as port:
        threading.Thread(target=answer_commands, daemon=True).start()
        batches = drivers.read_gq_gmc(port)
        counts = next(batches)
        for record in records[1:]:
            os.write(controller, record)
            counts += next(batches)
    os.close(controller)
    os.close(device)
    assert counts == expected


def test_open_gamma_events_give_counts_and_bins():
    chunks = [b"\0", b"89;874;\r\n[#] Set serial output mode.\r\n66", b"2;662;0;4095;\r\n"]
    chunks += [b"662;6x2;\r\n", b"5000;\r\n", b"662;" * 3000 + b"\r\n"]
    counts = take_counts(drivers.parse_open_gamma(chunks, (0, 1)), 9)
    assert counts == [NO_READING, 4, NO_READING, NO_READING, 3000]
    assert (counts[1].bins[CESIUM_BIN], counts[1].bins.sum()) == (2, 2)
    (count,) = next(drivers.parse_open_gamma([b"662;662;\n"], None))
    assert (count, type(count)) == (2, int)


def test_an_open_gammas_random_numbers_are_no_counts():
    chunks = [b"662;" * 30 + b"\r\n", b"123;\r\n"] * 10
    assert set(take_counts(drivers.parse_open_gamma(chunks, None), 20)) <= {30, NO_READING}


def test_open_gamma_histograms_are_subtracted():
    lines = [b"0;" * 662 + b"%d;" % total + b"0;" * 3433 + b"\r\n" for total in (50, 57, 2, 5)]
    counts = take_counts(drivers.parse_open_gamma(lines, (0, 1)), 9)
    assert counts == [NO_READING, 7, NO_READING, 3]
    assert counts[1].bins[CESIUM_BIN] == 7


@settings(derandomize=True, max_examples=100)
@given(st.lists(st.text("0149;\r\n\0x-").map(str.encode)))
def test_arbitrary_open_gamma_lines_give_only_valid_counts(chunks):
    counts = take_counts(drivers.parse_open_gamma(chunks, (0, 1)), 1000)
    assert all(NO_READING <= count <= MAX_COUNT for count in counts)


def test_radiacode_spectra_are_subtracted_across_a_reset_and_a_lost_connection(
    clock, capsys, monkeypatch
):
    monkeypatch.setattr(drivers, "wait_for_poll_phase", lambda read_spectrum: None)

    def build_spectrum(duration_s, total):
        counts = [0] * 276 + [total] + [0] * 746 + [duration_s]
        return SimpleNamespace(
            duration=timedelta(0, duration_s), a0=-1, a1=2.4, a2=0, counts=counts
        )

    spectra = [build_spectrum(*item) for item in ((70, 100), (71, 105), (0, 0), (1, 2))]
    first, second = mock.Mock(), mock.Mock()
    first.spectrum.side_effect = [*spectra, Exception("USB read failed")]
    second.spectrum.side_effect = [build_spectrum(9, 40), build_spectrum(10, 43)]
    connect = mock.Mock(side_effect=[first, LookupError(), LookupError(), second])
    counts = take_counts(drivers.read_radiacode(connect, None), 6)
    assert counts == [NO_READING, 6, NO_READING, 3, NO_READING, 4]
    assert (counts[1].bins[CESIUM_BIN], counts[1].bins.sum()) == (5, 5)
    first.close.assert_called_once()
    assert capsys.readouterr().err.count("counter_unavailable") == 2


def test_bins_stay_with_their_count_when_it_is_dated():
    assembler, dated = BurstAssembler(0), []
    counts = [drivers.BinnedCount(index, np.full(32, index)) for index in range(5)]
    for now, batch in (1, counts[:1]), (2, counts[1:2]), (5, counts[2:]):
        dated += assembler.add_counts(batch, now)
    dated += assembler.release_counts()
    assert [(count.bins[0], ended_at) for count, ended_at in dated] == [
        (i, i + 1) for i in range(5)
    ]


def test_detector_answers_with_the_bins_of_the_seconds_that_it_stamped(monkeypatch):
    station_type = mock.Mock()
    monkeypatch.setattr(real_detector, "DetectorStation", station_type)
    recorder = station_type.return_value.recorder = Recorder(lambda now: 5000 + now, None, True, 0)
    station_type.return_value.record_count = lambda count, now, age_s: recorder.record_count(
        count, now - age_s, now
    )
    recorder.observe_beacon(5000, 0)
    recorder.is_stamping, recorder.clock.time_correction_s = True, 1000
    runner = mock.Mock()
    runner.clock.get_now.side_effect = lambda: now
    now = 0.0
    detector = real_detector.RealDetector(mock.Mock(detectors=[mock.Mock()]), runner, False, True)
    # The third count ends in a second that is taken, so it is discarded.
    for now, count in (10.0, 1), (11.0, 10), (11.1, 100), (12.0, 1000):
        detector._record_counts([(drivers.BinnedCount(count, np.full(32, count)), now)])
    answer_query = station_type.call_args.kwargs["answer_query"]
    answer = decode_answer(answer_query(encode_query(SpectrumQuery(4010, 5, False))))
    assert (answer.live_time_s, answer.counts[0]) == (2, 1010)


@pytest.mark.parametrize(("phase_s", "drift"), [(0, 0), (0.5, 0), (0.25, 1e-4), (0.25, -1e-4)])
def test_a_radiacode_gives_whole_seconds_at_any_phase_of_its_updates(clock, phase_s, drift):
    """The device counts 30 cps, and updates its spectrum every 0.5 s. Polls vary by 4 ms."""
    generator = np.random.default_rng(0)

    def read_spectrum():
        time_s = 100 + phase_s + (1 + drift) * clock.now + generator.uniform(-0.004, 0.004)
        update_count = int(2 * time_s)
        duration, counts = timedelta(seconds=update_count // 2), [15 * update_count, *[0] * 1023]
        return SimpleNamespace(duration=duration, a0=0, a1=2.4, a2=0, counts=counts)

    device = mock.Mock(spectrum=read_spectrum)
    counts = take_counts(drivers.read_radiacode(lambda: device, None), 3000)
    assert set(counts) == {30, NO_READING} and counts.count(30) >= 0.995 * clock.now
