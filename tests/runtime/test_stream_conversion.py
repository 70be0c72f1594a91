"""Only counts per second are sent: other streams are converted exactly, or give no reading."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.model.reading import MAX_COUNT, NO_READING
from gammamesh.runtime.instrument.conversion import StreamConverter

SEEDS = range(20)


def draw_counts(seed, rate_cps=30, size=400):
    return np.random.default_rng(seed).poisson(rate_cps, size)


def sum_window(counts, length):
    return np.convolve(counts, np.ones(length, int), "valid")


def convert(values, times=None):
    """Return the readings that are sent, by the time of their line."""
    converter, counts = StreamConverter(), []
    times = range(len(values)) if times is None else times.tolist()
    for value, ended_at in zip(np.asarray(values).tolist(), times, strict=True):
        counts += converter.convert_line(value, ended_at)
    counts += converter.release_remaining()
    assert len({ended_at for _, ended_at in counts}) == len(counts)
    return {ended_at: count for count, ended_at in counts if count != NO_READING}


@pytest.mark.parametrize("rate_cps", [0.3, 3, 30, 20_000])
def test_poisson_counts_with_outages_are_all_sent_unchanged(rate_cps, capsys):
    counts = draw_counts(2, rate_cps, 86_400)
    times = np.cumsum(np.where(np.random.default_rng(3).random(len(counts)) < 0.002, 100, 1))
    assert convert(counts, times) == dict(zip(times.tolist(), counts.tolist(), strict=True))
    assert capsys.readouterr().err == ""


def test_counts_are_not_delayed_after_the_first_20_lines():
    for seed in SEEDS:
        converter = StreamConverter()
        counts = draw_counts(seed, size=60).tolist()
        released = [converter.convert_line(count, index) for index, count in enumerate(counts)]
        assert released[20:] == [[(count, index)] for index, count in enumerate(counts)][20:]


@pytest.mark.parametrize(
    "distort",
    [
        lambda rates, generator: generator.poisson(rates),
        lambda rates, generator: np.minimum(generator.poisson(rates), 4095),
        lambda rates, generator: generator.binomial(10_000, rates / (rates + 10_000)),
    ],
)
def test_an_approaching_source_is_sent_even_if_it_saturates_the_counter(distort):
    distances_m = np.clip(600 - 2 * np.arange(700), 5, None)
    counts = distort(30 + 1e7 / distances_m**2, np.random.default_rng(0))
    assert convert(counts) == dict(enumerate(counts.tolist()))


def test_a_strong_source_that_approaches_slowly_is_not_taken_for_a_total():
    generator = np.random.default_rng(4)
    for _ in range(200):
        distances_m = np.hypot(generator.uniform(0.7, 2.5) * np.arange(-100, 0), 10)
        counts = generator.poisson(30 + generator.uniform(4e6, 2e7) / distances_m**2)
        assert convert(counts) == dict(enumerate(counts.tolist()))


@pytest.mark.parametrize(
    ("encode", "max_lost_count"),
    [
        (lambda counts: 60 * counts, 0),
        (np.cumsum, 1),
        (lambda counts: 5_000_000 + counts.cumsum(), 1),
        (lambda counts: (60_000 + counts.cumsum()) % 2**16, 2),
    ],
)
@pytest.mark.parametrize("rate_cps", [2, 30])
def test_exact_formats_are_converted(encode, max_lost_count, rate_cps, capsys):
    for seed in SEEDS:
        counts = draw_counts(seed, rate_cps)
        sent = convert(encode(counts))
        assert all(count == counts[index] for index, count in sent.items())
        assert len(sent) >= len(counts) - max_lost_count
        assert capsys.readouterr().err.count("values_are_converted") == 1


@pytest.mark.parametrize(
    ("encode", "step_s", "cause"),
    [
        (lambda counts: sum_window(counts, 60), 1, "counts per minute"),
        (lambda counts: sum_window(counts // 45, 60), 1, "counts per minute"),
        (lambda counts: (sum_window(counts, 10) + 5) // 10, 1, "moving average"),
        (lambda counts: 12 * sum_window(counts, 5), 1, "multiples of one number"),
        (lambda counts: sum_window(counts, 5)[::5], 5, "less often"),
        (lambda counts: sum_window(counts, 60)[::60], 60, "less often"),
        (lambda counts: counts // 10, 0.1, "more than one line"),
    ],
)
def test_other_formats_give_no_reading_and_one_message(encode, step_s, cause, capsys):
    for seed in SEEDS:
        values = encode(draw_counts(seed, 40, 1000))
        assert convert(values, step_s * np.arange(len(values))) == {}
        (line,) = capsys.readouterr().err.splitlines()
        assert "values_are_not_counts_per_second" in line
        assert cause in line


def test_a_minute_that_fills_after_power_up_gives_its_exact_counts_and_then_none():
    for seed in SEEDS:
        counts = draw_counts(seed)
        sent = convert(np.convolve(counts, np.ones(60, int))[: len(counts)])
        assert sent == {index: counts[index] for index in range(1, len(sent) + 1)}
        assert 30 < len(sent) < 60


def test_a_counter_that_is_switched_to_cpm_stops_and_resumes_when_it_is_switched_back():
    for seed in SEEDS:
        counts = draw_counts(seed, size=900)
        values = counts.copy()
        values[300:600] = sum_window(counts, 60)[241:541]
        sent = convert(values)
        assert not sent.keys() & range(300, 600)
        assert all(sent[index] == counts[index] for index in [*range(300), *range(690, 900)])


@pytest.mark.parametrize("encode", [lambda counts: 60 * counts, lambda counts: counts.cumsum()])
@pytest.mark.parametrize("rate_cps", [3, 30, 300])
def test_no_line_is_sent_as_it_stands_after_a_switch_to_an_exact_format(encode, rate_cps):
    for seed in SEEDS:
        counts = draw_counts(seed, rate_cps, 600)
        sent = convert([*counts[:300], *encode(counts)[300:]])
        assert all(count == counts[index] for index, count in sent.items())
        assert len(sent) >= len(counts) - 2


@pytest.mark.parametrize("window_s", [5, 60, 1000])
def test_a_counter_that_restarts_in_another_format_sends_no_wrong_count(window_s):
    """A window that is filling gives exact counts, as does the total, whose window never fills."""
    for seed in SEEDS:
        counts = draw_counts(seed, size=600)
        sums = np.convolve(counts[300:], np.ones(window_s, int))[:300]
        values = sums if window_s >= 60 else sum_window(counts, window_s)[-300:] // window_s
        sent = convert([*counts[:300], *values], np.r_[0:300, 310:610])
        assert all(count == counts[time - 10 * (time > 300)] for time, count in sent.items())


@pytest.mark.parametrize("rate_cps", [1000, 1800, 100_000])
def test_a_sudden_strong_source_is_sent_whole(rate_cps):
    for seed in SEEDS:
        counts = [*draw_counts(seed, size=100), *draw_counts(seed, rate_cps, 100)]
        assert convert(counts) == dict(enumerate(counts))


def count_exact_readings(sent, counts):
    assert {index: count for index, count in sent.items() if count != counts[index]} == {}
    return len(sent)


@pytest.mark.parametrize(("peak_cps", "min_count"), [(3000, 880), (20_000, 860), (50_000, 600)])
def test_a_source_that_passes_a_16_bit_total_gives_exact_counts(peak_cps, min_count):
    for seed in SEEDS:
        counts = draw_counts(seed, 30 + peak_cps / (1 + ((np.arange(900) - 350) / 25) ** 2), 900)
        sent = convert((20_000 + counts.cumsum()) % 2**16)
        assert count_exact_readings(sent, counts) >= min_count
        assert 899 in sent or 898 in sent


@pytest.mark.parametrize("factors", [[0.1], [10], [0.1, 1, 0.1], [-1, 1, 10]])
def test_a_corrupt_line_of_a_total_gives_no_wrong_count(factors):
    for seed in SEEDS:
        counts = draw_counts(seed)
        totals = 5_000_000 + counts.cumsum()
        lines = slice(100, 100 + len(factors))
        totals[lines] = np.maximum(totals[lines] * factors, NO_READING)
        assert count_exact_readings(convert(totals), counts) >= len(counts) - 2 - len(factors)


@pytest.mark.parametrize("value", [NO_READING, 5_003_500])
def test_a_total_that_pauses_after_a_silence_is_not_sent_as_counts(value):
    counts = draw_counts(0, size=600)
    counts[100:250] = 0
    totals = 5_000_000 + counts.cumsum()
    totals[100:] += 5_003_500 - totals[100]
    totals[100:250] = value
    times = np.r_[0:100, 108:600]
    assert count_exact_readings(convert(totals[times], times), counts) >= 440


@given(st.lists(st.integers(NO_READING, 3) | st.integers(0, MAX_COUNT), max_size=150))
def test_arbitrary_values_give_valid_counts(values):
    assert all(0 <= count <= MAX_COUNT for count in convert(values).values())


@pytest.mark.parametrize("first_value", [NO_READING, 0, 40, 5_000_000])
@pytest.mark.parametrize("rest_s", [25, 140])
def test_a_total_that_rests_at_the_start_is_converted_once_it_rises(first_value, rest_s):
    for seed in range(5):
        counts = draw_counts(seed, size=200)
        sent = convert([first_value] * rest_s + (max(first_value, 0) + counts.cumsum()).tolist())
        later = {index - rest_s: count for index, count in sent.items() if index >= rest_s}
        assert later == {index: counts[index] for index in range(1, len(counts))}


@pytest.mark.parametrize("factor", [1, 60])
def test_counts_after_a_saturated_start_are_exact(factor):
    counts = draw_counts(0, size=60)
    sent = convert(factor * np.append([4095] * 30, counts))
    assert [sent[30 + index] for index in range(60)] == counts.tolist()
