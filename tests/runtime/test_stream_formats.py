"""A serial counter's value is sent exactly when it is the count of one second."""

import numpy as np
import pytest

from gammamesh.model.reading import NO_READING
from gammamesh.runtime.instrument.lines import LineParser
from gammamesh.runtime.instrument.timing import BurstAssembler
from tests.runtime.test_stream_conversion import SEEDS, convert, draw_counts, sum_window

DEAD_TIME_S = 190e-6


def draw_saturated_counts(seed, true_cps, size):
    mean = true_cps / (1 + true_cps * DEAD_TIME_S)
    deviation = np.sqrt(mean) * (1 - mean * DEAD_TIME_S)
    return np.rint(np.random.default_rng(seed).normal(mean, deviation, size)).astype(int)


@pytest.mark.parametrize("true_cps", [10_000, 20_000, 200_000])
@pytest.mark.parametrize("background_count", [0, 50])
def test_a_saturating_counter_is_sent(true_cps, background_count):
    for seed in SEEDS:
        saturated = draw_saturated_counts(seed, true_cps, 200)
        counts = np.concatenate([draw_counts(seed, size=background_count), saturated])
        assert convert(counts) == dict(enumerate(counts.tolist())), seed


@pytest.mark.parametrize("rate_cps", [10, 30, 300])
def test_counts_of_the_last_minute_are_not_taken_for_saturation(rate_cps):
    for seed in SEEDS:
        assert convert(sum_window(draw_counts(seed, rate_cps, 2000), 60)) == {}, seed


@pytest.mark.parametrize(
    ("size", "rate_cps"), [(256, 18), (256, 30), (256, 100), (256, 200), (100, 30), (4096, 900)]
)
def test_a_total_that_wraps_often_gives_no_wrong_count(size, rate_cps):
    for seed in SEEDS:
        counts = draw_counts(seed, rate_cps)
        sent = convert((100_000 + counts.cumsum()) % size)
        assert all(count == counts[index] for index, count in sent.items()), seed


@pytest.mark.parametrize("period_s", [0.8, 1.2, 1.3, 1.45, 1.7])
def test_lines_of_another_period_are_not_sent(period_s, capsys):
    for seed in SEEDS:
        assert convert(draw_counts(seed, 30 * period_s), period_s * np.arange(400)) == {}, seed
    assert "values_are_not_counts_per_second" in capsys.readouterr().err


def test_lines_that_a_gateway_polls_are_all_sent():
    for seed in SEEDS:
        times_s = 0.7 * np.ceil((np.arange(400) + seed / 20) / 0.7)
        assert len(convert(draw_counts(seed), times_s)) == 400, seed


@pytest.mark.parametrize(
    "line",
    [
        b"Neutron CPS: 1, Gamma CPS: 31",
        b"AVG CPS=29 CPS=31",
        b"Neutron CPS: 1, Gamma 31 cps",
        b"1 cps, 31 cps",
    ],
)
def test_a_line_with_two_counts_is_no_reading(line):
    with pytest.raises(ValueError, match="labelled CPS"):
        LineParser().parse_line(line)


@pytest.mark.parametrize(
    "line", [b"CPS: 31 cps", b'{"cps": 31, "unit": "cps"}', b'{"avg_cps": 29, "cps": 31}']
)
def test_other_mentions_of_cps_leave_the_count_readable(line):
    assert LineParser().parse_line(line) == 31


def test_a_status_line_does_not_displace_a_count():
    assembler = BurstAssembler(0.0)
    assembler.add_counts([30], 1.0)
    assembler.release_counts()
    assert assembler.add_counts([31, NO_READING], 2.0) == [(31, 2.0)]
    assert assembler.add_counts([NO_READING], 2.1) == []
    assert assembler.add_counts([NO_READING], 3.0) == []
    assert assembler.deadline == 3.6
    assert assembler.release_counts() == [(NO_READING, 3.0)]


@pytest.mark.parametrize("strength_cps", [30, 300, 3000, 30_000])
@pytest.mark.parametrize(("speed_m_s", "distance_m"), [(1, 10), (2, 5), (5, 10), (10, 5)])
def test_a_passing_source_is_no_wrapping_total(strength_cps, speed_m_s, distance_m):
    offsets_m = speed_m_s * (np.arange(300) - 100)
    for seed in SEEDS:
        rates_cps = 30 + strength_cps * 625 / (distance_m**2 + (offsets_m + seed / 7) ** 2)
        counts = np.random.default_rng(seed).poisson(rates_cps)
        assert convert(counts) == dict(enumerate(counts.tolist())), seed


@pytest.mark.parametrize("line", [b"CPS: 1 523", b"cps=12 000, OK", b"CPS: 1 523 CPM: 91 380"])
def test_a_count_with_a_space_between_its_groups_is_not_read_as_its_thousands(line):
    with pytest.raises(ValueError, match="thousands"):
        LineParser().parse_line(line)


@pytest.mark.parametrize(
    "suffix", [b"300 CPM", b"300cpm", b"400 V", b"1800", b"120.5", b"CPM: 300"]
)
def test_a_further_field_is_no_group_of_the_count(suffix):
    assert LineParser().parse_line(b"CPS: 5 " + suffix) == 5
