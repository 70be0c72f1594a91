"""A real counter's port, line formats, timing and units."""

import itertools
import os
import termios
from unittest import mock

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.model.reading import MAX_COUNT, NO_READING
from gammamesh.runtime.instrument import port as port_module
from gammamesh.runtime.instrument.lines import parse_counts
from gammamesh.runtime.instrument.port import open_serial_port, read_chunks, read_serial_port
from gammamesh.runtime.instrument.timing import BurstAssembler


def parse_all(chunks):
    return list(itertools.chain.from_iterable(parse_counts(chunks)))


def test_lines_may_end_in_any_way_and_span_chunks():
    assert parse_all([b"31\r\n2", b"9\r", b"\n\n 0 \n-1\r7"]) == [31, 29, 0, NO_READING]


def test_invalid_lines_are_reported_as_no_reading(capsys):
    chunks = [b"rate 30\n3.5\n-2\n9999999999\n", b"0" * 5000, b"1\n8\n"]
    assert parse_all(chunks) == [NO_READING] * 5 + [8]
    assert "rate 30" in capsys.readouterr().err


@given(st.lists(st.binary(max_size=20)))
def test_arbitrary_bytes_give_only_valid_counts(chunks):
    assert all(NO_READING <= count <= MAX_COUNT for count in parse_all(chunks))


@pytest.mark.parametrize("error", [termios.error(5, "I/O error"), ValueError("baud"), OSError()])
def test_serial_port_is_reopened_and_partial_lines_are_dropped(tmp_path, monkeypatch, error):
    path = tmp_path / "port"

    def plug_in():
        controller, device = os.openpty()
        path.unlink(missing_ok=True)
        path.symlink_to(os.ttyname(device))
        os.close(device)
        return controller

    controller = plug_in()
    port = open_serial_port(str(path), 9600)
    batches = parse_counts(read_serial_port(port, read_chunks))
    os.write(controller, b"1\r\n32\r\n3")
    assert next(batches) == [NO_READING, 32]
    os.close(controller)
    controller = plug_in()
    flush = mock.Mock(side_effect=[error, error, None])
    monkeypatch.setattr(termios, "tcflush", flush)
    monkeypatch.setattr(port_module, "REOPEN_INTERVAL_S", 0)
    monkeypatch.setattr(
        port_module,
        "log_event",
        lambda event, **_: event == "serial_port_reopened" and os.write(controller, b"5\n28\n"),
    )
    assert next(batches) == [NO_READING, 28]
    assert flush.call_count == 3
    port.close()
    os.close(controller)


@pytest.mark.parametrize(
    "line",
    [
        "19.0",
        "+019.00",
        "1.9E+01",
        "CPS, 19, CPM, 1140, uSv/hr, 6.49, SLOW",
        "CPM,1140,CPS,19",
        "2027-01-08 12:00:01, CPS, 19, CPM, 1140",
        "CPS: 19",
        "t=812 cpm=1140 cps=19",
        "19 cps",
        "19CPS",
        "19 CPS, 1140 CPM, 6.49 µSv/h",
        '{"cpm":1140,"cps":19,"usv":6.49}',
        "CPM: 1140\r\nCPS: 19\r\nuSv/h: 6.49",
    ],
)
def test_formats_of_common_counters_give_the_count(line):
    assert parse_all([line.encode() + b"\r\n"]) == [19]


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("CPM, 1140\n", "in cpm, not counts per second"),
        ("0.12 uSv/h\n", "in usv/h, not counts per second"),
        ("19.4\n", "fractional, so not counts per second"),
        ("CPS, 19.4, CPM, 1164\n", "fractional"),
        ("1,140 cps\n", "ambiguous"),
        ("812 CPS 19\n", "ambiguous"),
        ("CPS: 1,140\n", "expected a count"),
        ("1e999\n", "expected a count"),
        ("\0" * 300, "check --baud"),
    ],
)
def test_other_values_give_no_count_and_name_the_cause(line, cause, capsys):
    assert set(parse_all([line.encode()])) <= {NO_READING}
    assert cause in capsys.readouterr().err


@given(
    st.binary(max_size=600) | st.from_regex(rb"\A([0-9 ]{0,300}\r?\n){3}\Z"), st.integers(1, 400)
)
def test_counts_do_not_depend_on_chunk_boundaries(data, size):
    chunks = [data[start : start + size] for start in range(0, len(data), size)]
    assert parse_all([*chunks, b"\n"]) == parse_all([data + b"\n"])


def date_lines(arrival_times):
    """Return the end time of each line's second, and the time at which it was released."""
    assembler, results = BurstAssembler(0.0), []
    for index, now in enumerate([*arrival_times, 1e9]):
        if (deadline := assembler.deadline) <= now:
            results += [(ended_at, deadline) for _, ended_at in assembler.release_counts()]
        results += [(ended_at, now) for _, ended_at in assembler.add_counts([index], now)]
    return np.array(results).T


@given(st.lists(st.integers(1, 20), min_size=1, max_size=8), st.sampled_from([0, 0.004, 0.02]))
def test_bursts_are_dated_to_consecutive_seconds(burst_sizes, line_s):
    ends = itertools.accumulate(burst_sizes)
    arrivals = [
        end + index * line_s
        for end, size in zip(ends, burst_sizes, strict=True)
        for index in range(size)
    ]
    ended_at, _ = date_lines(arrivals)
    assert ended_at == pytest.approx(np.arange(1, len(arrivals) + 1), abs=0.4)


@pytest.mark.parametrize("released_at", np.arange(5.05, 6, 0.1))
def test_lines_after_a_stall_keep_their_phase(released_at):
    arrivals = [1, 2, released_at, released_at + 0.004, released_at + 0.008, 6, 7]
    assert date_lines(arrivals)[0] == pytest.approx(range(1, 8))


def test_regular_lines_are_not_delayed_and_lost_ones_leave_a_gap():
    ended_at, released_at = date_lines([1, 2, 3, 7, 8, 9])
    assert ended_at.tolist() == [1, 2, 3, 7, 8, 9]
    assert released_at.tolist() == [1.6, 2, 3, 7.6, 8, 9]


@pytest.mark.parametrize("line", [b"ALARM THRESHOLD 500 CPS\n", b"CPS: 2.000\n"])
def test_a_line_unlike_the_others_gives_no_count(line):
    assert parse_all([b"CPS: 998\n" * 10, line])[-1] == NO_READING


@pytest.mark.parametrize(
    ("lines", "expected"),
    [
        ("LOW LIMIT 5 CPS|HIGH LIMIT 500 CPS|CPS: 33|HIGH LIMIT 500 CPS", [-1, -1, 33, -1]),
        ("HIGH 900 CPS|CPS: 33|HIGH 950 CPS|CPS: 33|HIGH 900 CPS", [-1, 33, 950, 33, 900]),
        ("OVER 9999 CPS|OVER 9999 CPS|CPS: 33|OVER 9999 CPS", [-1, 9999, 33, 9999]),
        ('ALARM CPS: 90|{"led": true, "cps": 31}|id=xq cps=32|CPS: 33', [90, 31, 32, 33]),
        ("CPS: 900 HIGH|ab CPS: 33|1f CPS: 34", [900, 33, 34]),
        ("|".join(f"{word} 9 CPS" for word in "uvwxyz"), [-1, -1, -1, -1, 9, 9]),
        ("CPS: 2.000|CPS: 1.523|CPS: 3.000|CPS: 3.000|CPS: 998", [-1, -1, -1, -1, 998]),
        ("CPS: 31.000|CPS: 29.000|CPS: 29.000|CPS: -1|CPS: 2.000", [-1, 29, 29, -1, 2]),
    ],
    ids=[
        "messages",
        "new label",
        "saturated",
        "assignments",
        "other fields",
        "no fixed label",
        "thousands",
        "decimals",
    ],
)
def test_a_counter_that_changes_its_lines_loses_only_the_first(lines, expected):
    chunks = [b"CPS: 30\n" * 2, lines.replace("|", "\n").encode(), b"\n"]
    assert parse_all(chunks)[2:] == expected
