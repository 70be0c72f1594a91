"""Loggers' rows are cleaned before they are split, and keep their stated measuring times."""

import zlib

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest

from gammamesh.importers.count_file import open_counts
from gammamesh.model.decision import Verdict
from gammamesh.model.errors import InputError
from gammamesh.model.site import Site
from gammamesh.model.status import DetectorFault
from tests.engine.misreporting import MISREPORTS, copy_rows, find_nearest, stall_once
from tests.engine.synthetic import START_S, SyntheticSite, build_layout, list_incidents

CENTER = (180, 200)


@pytest.fixture
def path(tmp_path):
    return tmp_path / "counts.parquet"


def import_rows(path, site, values, times_s, name="count", **columns):
    """Return the log of `values` [rows, detectors]. `times_s` and `columns` are per row."""
    ids = np.array([spec.id for spec in site.layout.detectors])
    rows, slots = np.nonzero(values >= 0)
    table = {"time_s": times_s[rows], "detector_id": ids[slots], name: values[rows, slots]}
    table |= {key: np.broadcast_to(cells, times_s.shape)[rows] for key, cells in columns.items()}
    pyarrow.parquet.write_table(pa.table(table), path)
    return open_counts([path], Site(tuple(ids.tolist()), *site.points.T, np.full(len(ids), 4.0)))


def draw_sums(site, interval_s):
    return site.draw_counts().reshape(-1, interval_s, len(site.points)).sum(axis=1)


def replay_sums(path, site, sums, interval_s):
    log = import_rows(path, site, sums, interval_s * np.arange(len(sums)))
    return log, site.replay(log.read_seconds(0, site.end_s))[1]


def measure_rates(log):
    """Return each detector's mean rate and number of seconds."""
    counts = log.read_seconds(log.first_s, log.end_s)
    exposures_s = (counts >= 0).sum(axis=0)
    return counts.clip(0).sum(axis=0) / exposures_s, exposures_s


@pytest.mark.parametrize("first_s", [300, 1200], ids=["calibration", "after"])
@pytest.mark.parametrize(
    ("name", "interval_s"),
    [
        (name, interval_s)
        for name in MISREPORTS
        for interval_s in (10, 60)
        if interval_s < 60 or name not in ("scaled_to_minute", "last_minute")
    ],
)
def test_a_gateway_that_misreports_is_named_and_raises_no_alarm(path, name, interval_s, first_s):
    site = SyntheticSite(3000 if interval_s == 60 else 1200, seed=zlib.crc32(name.encode()))
    (fault, distort), sums = MISREPORTS[name], draw_sums(site, interval_s)
    # Only its dispersion shows these faults, and that takes some 30 rows to measure.
    row_count = 40 if name in ("noisy", "moving_average") else 480 // interval_s
    rows = slice(first_s // interval_s, first_s // interval_s + row_count)
    slots = find_nearest(site, CENTER, 5)
    sums[rows, slots] = distort(sums[rows, slots], interval_s, site.generator)
    log, decisions = replay_sums(path, site, sums, interval_s)
    assert list_incidents(decisions) == []
    assert {item.detector for item in log.faults if item.fault is fault} == set(slots)
    assert {item.detector for item in log.faults} == set(slots)


@pytest.mark.parametrize("seed", [3430007, 3430080, 3430017])
def test_adjacent_loggers_that_are_noisy_for_eight_rows_raise_no_alarm(path, seed):
    site = SyntheticSite(1500, seed)
    sums = draw_sums(site, 60)
    slots = find_nearest(site, site.generator.uniform(70, 320, 2), 5)
    sums[20:28, slots] = MISREPORTS["noisy"][1](sums[20:28, slots], 60, site.generator)
    assert list_incidents(replay_sums(path, site, sums, 60)[1]) == []


@pytest.mark.parametrize("interval_s", [10, 30, 60])
@pytest.mark.parametrize("name", ["frozen", "zeros"])
def test_a_source_among_dead_loggers_is_not_cleared(path, name, interval_s):
    site = SyntheticSite(1200)
    site.add_source(CENTER, 4, 1500)
    sums, slots = draw_sums(site, interval_s), find_nearest(site, CENTER, 20)
    sums[1200 // interval_s :, slots] = MISREPORTS[name][1](sums[1200 // interval_s :, slots])
    log, decisions = replay_sums(path, site, sums, interval_s)
    assert [d for d in decisions if d.time_s < 1500][-1].verdict is Verdict.UNDECIDED
    assert all(d.verdict is not Verdict.CLEAR for d in decisions if d.time_s >= 1500)
    assert [(item.first_s, item.last_s) for item in log.faults] == [(1200, site.end_s - 1)] * 20


@pytest.mark.parametrize("is_sum_first", [False, True])
@pytest.mark.parametrize("filler", [-1, 0])
def test_a_catch_up_sum_is_spread_over_its_stall(path, filler, is_sum_first):
    site = SyntheticSite(300)
    sums = draw_sums(site, 15)
    reported = stall_once(sums[40:43, :5], filler)
    sums[40:43, :5] = reported[::-1] if is_sum_first else reported
    counts = replay_sums(path, site, sums, 15)[0].read_seconds(600, 645)[:, :5]
    assert np.array_equal(counts.sum(axis=0), reported[-1])
    assert 0 < counts.min() <= counts.max() < 60


@pytest.mark.parametrize("interval_s", [10, 60])
def test_a_source_that_stayed_during_a_stall_alarms(path, interval_s):
    site = SyntheticSite(900)
    site.add_source(CENTER, 20, 1200, 1260)
    sums, rows = draw_sums(site, interval_s), slice(1140 // interval_s, 1320 // interval_s)
    slots = find_nearest(site, CENTER, 30)
    sums[rows, slots] = stall_once(sums[rows, slots], -1)
    assert len(list_incidents(replay_sums(path, site, sums, interval_s)[1])) == 1


@pytest.mark.parametrize("stay_s", [40, 600])
def test_a_source_that_arrives_as_a_gap_ends_is_no_catch_up_sum(path, stay_s):
    site = SyntheticSite(900)
    site.add_source(CENTER, 35, 1200, 1200 + stay_s)
    sums = draw_sums(site, 60)
    sums[18:20] = -1
    assert len(list_incidents(replay_sums(path, site, sums, 60)[1])) == 1


def test_zeros_at_the_center_of_a_bright_patch_are_overloaded_loggers(path):
    site = SyntheticSite(600)
    site.add_source(CENTER, 30_000, START_S + 300)
    sums = draw_sums(site, 10)
    log, decisions = replay_sums(path, site, np.where(sums > 80_000, 0, sums), 10)
    assert len(list_incidents(decisions)) == 1
    (source,) = decisions[-1].sources
    assert np.hypot(source.x_m - CENTER[0], source.y_m - CENTER[1]) < 25
    assert {item.fault for item in log.faults} == {DetectorFault.OVERLOADED}


@pytest.fixture
def small_site():
    return SyntheticSite(5100, layout=build_layout(3))


@pytest.mark.parametrize(
    ("name", "convert"),
    [
        ("count", lambda sums, _: sums),
        ("cps", lambda sums, durations_s: sums / durations_s),
        ("cpm", lambda sums, durations_s: 60 * sums / durations_s),
    ],
)
@pytest.mark.parametrize(
    ("interval_s", "column", "draw_durations"),
    [
        (60, "duration", lambda generator, size: np.full(size, 10.0)),
        (60, "live_time", lambda generator, size: generator.uniform(30, 60, size)),
        (10, "live_time", lambda generator, size: np.full(size, 9.4)),
        (1, "live_time", lambda generator, size: np.full(size, 0.8)),
    ],
)
def test_a_stated_measuring_time_is_the_exposure(
    path, small_site, interval_s, column, draw_durations, name, convert
):
    generator, times_s = small_site.generator, np.arange(0, 12_000, interval_s)
    durations_s = draw_durations(generator, len(times_s))
    sums = generator.poisson(small_site.background_cps * durations_s[:, None])
    values = convert(sums, durations_s[:, None])
    log = import_rows(path, small_site, values, times_s, name, **{column: durations_s})
    rates_cps, exposures_s = measure_rates(log)
    assert rates_cps == pytest.approx(small_site.background_cps, rel=0.015)
    assert exposures_s.mean() == pytest.approx(np.rint(durations_s).sum(), rel=0.01)
    assert log.faults == []


def test_rows_of_irregular_stated_durations_are_read(path, small_site):
    durations_s = small_site.generator.integers(5, 40, 300)
    sums = small_site.generator.poisson(small_site.background_cps * durations_s[:, None])
    times_s = durations_s.cumsum() - durations_s
    log = import_rows(path, small_site, sums, times_s, duration=durations_s)
    counts = log.read_seconds(log.first_s, log.end_s)
    assert (np.add.reduceat(counts, times_s) == sums).mean() > 0.99
    assert log.faults == []


@pytest.mark.parametrize("row", [40, 42], ids=["dated_at_its_start", "dated_as_the_last_row"])
def test_a_longer_stated_duration_fills_the_missing_rows(path, small_site, row):
    sums, durations_s = draw_sums(small_site, 15), np.full(400, 15)
    totals = sums[40:43].sum(axis=0)
    sums[40:43] = -1
    sums[row], durations_s[row] = totals, 45
    log = import_rows(path, small_site, sums, 15 * np.arange(400), duration=durations_s)
    assert np.array_equal(log.read_seconds(600, 645).sum(axis=0), totals)
    assert log.faults == []


def test_sums_of_the_last_minute_need_their_duration(path, small_site):
    sums = draw_sums(small_site, 10)
    values, times_s = MISREPORTS["last_minute"][1](sums, 10, None)[6:], 10 * np.arange(594)
    with pytest.raises(InputError, match="values that overlap"):
        import_rows(path, small_site, values, times_s)
    log = import_rows(path, small_site, values, times_s, duration=60)
    counts = log.read_seconds(0, log.end_s)
    assert np.array_equal(counts.reshape(-1, 60, 9).sum(axis=1), values[::6])


def test_rates_in_a_column_of_stated_sums_are_refused(path, small_site):
    rates = np.rint(draw_sums(small_site, 10) / 10)
    with pytest.raises(InputError, match="vary too little for sum over 10 s"):
        import_rows(path, small_site, rates, 10 * np.arange(600), unit="counts")


@pytest.mark.parametrize("factor", [6, 0.1])
def test_one_detector_may_log_another_unit(path, small_site, factor):
    values = draw_sums(small_site, 10)
    values[:, 4] = np.rint(factor * values[:, 4])
    log = import_rows(path, small_site, values, 10 * np.arange(600))
    assert measure_rates(log)[0] == pytest.approx(small_site.background_cps, rel=0.015)
    assert f"Logged as {'cpm' if factor > 1 else 'cps'} every 10 s by 1 detectors" in log.notes


def test_whole_rates_that_repeat_by_rounding_are_not_frozen(path, small_site):
    rates = np.rint(draw_sums(small_site, 60) / 60)
    log = import_rows(path, small_site, rates, 60 * np.arange(100), "cps")
    assert log.faults == []
    assert measure_rates(log)[1].mean() > 0.98 * 6000


def test_zeros_of_the_whole_site_do_not_hide_the_detector_that_died(path):
    site = SyntheticSite(900, layout=build_layout(5))
    sums = draw_sums(site, 10)
    sums[60:80], sums[120:, 7] = 0, 0
    assert import_rows(path, site, sums, 10 * np.arange(180)).notes[1:3] == [
        "In the logged rows, the whole site reports 0 instead of no reading at one time",
        "In its logged rows, a detector reports 0 instead of no reading (1): 'd7'",
    ]


@pytest.mark.parametrize("cycle_count", [2, 7])
def test_a_replayed_buffer_is_named_and_its_rows_are_counted(path, small_site, cycle_count):
    sums = draw_sums(small_site, 60)
    sums[60:, 4] = np.resize(sums[60 - cycle_count : 60, 4], 40)
    log = import_rows(path, small_site, sums, 60 * np.arange(100))
    assert log.faults == [(4, DetectorFault.COPIED_READINGS, 3600, 5999)]
    assert (log.read_seconds(3600, 6000)[:, 4] == -1).all()
    assert (
        log.notes[-1]
        == "Readings left out as misreported or implausible (40): 'd4' 40 from 3,600 s"
    )


@pytest.mark.parametrize(
    ("interval_s", "sums"),
    [
        (60, [2598, 2697, 2535, 2578, 2624, 2640, 2652, 2672, 2741, 2800, 2861]),
        (15, [450, 431, 466, 440, 459, 447, 7505, 7616, 7514, 417]),
        (600, [25176, 25106, 25016, 27410, 27359, 26627, 26624, 33696, 33759, 33381, 33159]),
    ],
    ids=["rising_rain", "source_leaves_before_the_last_row", "weather_in_long_rows"],
)
def test_a_short_clean_log_keeps_all_its_rows(path, interval_s, sums):
    site, values = SyntheticSite(0, layout=build_layout(2)), np.tile(sums, (4, 1)).T + np.arange(4)
    log = import_rows(path, site, values, interval_s * np.arange(len(sums)))
    assert np.array_equal(log.read_seconds(0, log.end_s).sum(axis=0), values.sum(axis=0))
    assert log.faults == []


@pytest.mark.parametrize("interval_s", [10, 60])
@pytest.mark.parametrize("lag", [0, 2])
def test_loggers_that_start_to_copy_another_are_named_and_raise_no_alarm(path, interval_s, lag):
    site = SyntheticSite(1500, seed=1)
    *slots, original = find_nearest(site, CENTER, 5)
    site.rates[:, original] = 45
    sums = copy_rows(draw_sums(site, interval_s), 1200 // interval_s, slots, [original], lag)
    log, decisions = replay_sums(path, site, sums, interval_s)
    assert list_incidents(decisions) == []
    fault = DetectorFault.COPIED_READINGS
    assert set(log.faults) == {(slot, fault, 1200, site.end_s - 1) for slot in slots}


def test_a_cycle_that_is_longer_than_a_block_is_left_out(path):
    site = SyntheticSite(14_100, layout=build_layout(2))
    sums = copy_rows(draw_sums(site, 10), 800, [1], [1], 600)
    log = import_rows(path, site, sums, 10 * np.arange(len(sums)))
    assert log.faults == [(1, DetectorFault.COPIED_READINGS, 8000, 14_999)]
    assert (log.read_seconds(7000, 15_000)[:, 1] >= 0).tolist() == [True] * 1000 + [False] * 7000


def test_a_source_of_one_short_row_after_a_gap_is_no_catch_up_sum(path):
    site = SyntheticSite(0, layout=build_layout(5), background_cps=1.0)
    site.add_source(site.points[12] + 8, 20, 400, 402)
    sums = draw_sums(site, 2)
    sums[199] = -1
    log = import_rows(path, site, sums, 2 * np.arange(len(sums)))
    assert log.read_seconds(400, 402)[:, 12].sum() == sums[200, 12] > 100


def draw_disturbed_sums(interval_s, row_count, first_row):
    """Return a site and its sums, with a shower that rises from `first_row` and then decays."""
    site = SyntheticSite(0, layout=build_layout(3), background_cps=2000.0)
    ages_s = (np.arange(row_count)[:, None] - first_row).clip(0) * interval_s
    rises = 0.6 * np.minimum(ages_s / 300, 1) * np.exp(-ages_s / 2800)
    return site, site.generator.poisson(interval_s * site.background_cps * (1 + rises))


@pytest.mark.parametrize(
    ("name", "interval_s", "unit_s"),
    [("cps", 120, 1), ("cps", 600, 1), ("cpm", 15, 60), ("value", 15, 60)],
)
def test_a_shower_in_a_short_log_of_rates_does_not_change_their_exposure(
    path, name, interval_s, unit_s
):
    site, sums = draw_disturbed_sums(interval_s, 25, 14)
    values = np.round(sums * unit_s / interval_s, 3)
    log = import_rows(path, site, values, interval_s * np.arange(25), name)
    assert measure_rates(log)[1].tolist() == [25 * interval_s] * 9


def test_rates_without_a_steady_row_are_refused_with_that_cause(path):
    site, sums = draw_disturbed_sums(120, 8, 0)
    with pytest.raises(InputError, match="too few rows at a steady rate"):
        import_rows(path, site, np.round(sums / 120, 1), 120 * np.arange(8), "cps")


@pytest.mark.parametrize("name", ["cpm", "value"])
def test_counts_per_minute_that_are_halves_are_means_over_two_minutes(path, name):
    site = SyntheticSite(11_100, layout=build_layout(2), background_cps=3.0)
    sums = draw_sums(site, 120)
    log = import_rows(path, site, sums / 2, 120 * np.arange(100), name)
    assert np.array_equal(log.read_seconds(0, log.end_s).sum(axis=0), sums.sum(axis=0))


def test_corrupt_rows_of_a_gateway_do_not_confirm_each_other(path):
    site = SyntheticSite(2700, seed=2)
    sums, slots = draw_sums(site, 60), find_nearest(site, CENTER, 20)
    flips = (site.generator.random((25, 20)) < 0.15) << site.generator.integers(8, 24, (25, 20))
    sums[25:50, slots] += flips
    log, decisions = replay_sums(path, site, sums, 60)
    assert list_incidents(decisions) == []
    is_used = log.read_seconds(1500, 3000)[::60, slots] >= 0
    assert is_used[flips > 0].mean() < 0.25 < 0.9 < is_used[flips == 0].mean()


def test_every_logger_that_alternates_between_two_rows_is_named(path):
    site = SyntheticSite(6300)
    sums, slots = draw_sums(site, 60), np.arange(0, 100, 3)
    sums[69, slots] = sums[68, slots] + 50
    log = import_rows(path, site, copy_rows(sums, 70, slots, slots, 2), 60 * np.arange(120))
    fault = DetectorFault.COPIED_READINGS
    assert {item.detector for item in log.faults if item.fault is fault} == set(slots)


def test_healthy_rows_are_not_left_out_for_chance_noise(path):
    site = SyntheticSite(0)
    sums = np.random.default_rng(0).poisson(300, (4320, len(site.points)))
    log = import_rows(path, site, sums, 10 * np.arange(len(sums)))
    assert np.count_nonzero(measure_rates(log)[1] < 43_200 - 60) == 0


def test_rows_are_not_left_out_for_the_chance_noise_of_two_loggers(path):
    site, generator = SyntheticSite(0), np.random.default_rng(0)
    site.points = 39.0 * np.indices((10, 10)).reshape(2, -1).T + generator.uniform(-8, 8, (100, 2))
    sums = generator.poisson(30 * generator.lognormal(0, 0.1, 100), (2160, 10, 100)).sum(axis=1)
    log = import_rows(path, site, sums, 10 * np.arange(len(sums)))
    assert np.count_nonzero(measure_rates(log)[1] < 21_600 - 60) == 0
