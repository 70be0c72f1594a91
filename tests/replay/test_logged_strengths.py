"""`replay` of loggers' rows states the strength that a source has had."""

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.model.decision import Source, Verdict
from gammamesh.replay.summary import ReplaySummary
from tests.engine.synthetic import build_layout
from tests.importers.test_import_commands import run_gammamesh
from tests.storage.history import create_decision

EPOCH_S = 1_780_000_200


def create_site(generator):
    """Return (positions_m, levels_cps) of 100 detectors."""
    grid_m = 39.0 * np.indices((10, 10)).reshape(2, -1).T
    return grid_m + generator.uniform(-8, 8, grid_m.shape), 30 * generator.lognormal(0, 0.1, 100)


def compute_responses(offsets_m):
    distances_m = np.sqrt((offsets_m**2).sum(axis=1) + 16)
    return (25 / distances_m) ** 2 * np.exp((25 - distances_m) / 200)


def parse_strength_cps(line):
    return float(line.split(" cps")[0].split()[-1])


def replay_counts(directory, positions_m, counts, interval_s):
    """Return the summary's lines for `counts` [seconds, detectors] in rows of `interval_s`."""
    rows = [f"d{index},{x:.2f},{y:.2f}" for index, (x, y) in enumerate(positions_m)]
    (directory / "site.csv").write_text("\n".join(["id,x_m,y_m", *rows]))
    sums = counts.reshape(-1, interval_s, len(rows)).sum(axis=1)
    table = np.column_stack([EPOCH_S + interval_s * np.arange(len(sums)), sums])
    header = ",".join(["timestamp", *(f"d{index}" for index in range(len(rows)))])
    np.savetxt(directory / "counts.csv", table, "%d", ",", header=header, comments="")
    options = ["--workers", 1, "--calibration-s", 1800]
    result = run_gammamesh(directory, "replay", "site.csv", "counts.csv", *options)
    return result.stderr.splitlines()


@pytest.mark.parametrize("interval_s", [1, 60])
def test_each_listed_strength_is_within_a_factor_of_2(tmp_path, interval_s):
    source_count, period_s, strength_cps = 8, 1500, 15
    generator = np.random.default_rng(0)
    positions_m, levels_cps = create_site(generator)
    rates_cps = np.tile(levels_cps, (2400 + source_count * period_s, 1))
    onsets_s = 2400 + period_s * np.arange(source_count) + generator.integers(0, 60, source_count)
    for onset_s in onsets_s:
        responses = compute_responses(positions_m - generator.uniform(40, 310, 2))
        rates_cps[onset_s : onset_s + 600] += strength_cps * responses
    lines = replay_counts(tmp_path, positions_m, generator.poisson(rates_cps), interval_s)
    incident_lines = [line for line in lines if line.startswith("Incident")]
    if len(incident_lines) != source_count:
        pytest.fail(f"expected {source_count} incidents: {incident_lines}")
    strengths_cps = [parse_strength_cps(line) for line in incident_lines]
    assert [item for item in strengths_cps if not 0.5 < item / strength_cps < 2] == []


@pytest.mark.parametrize("later_s", [0, 1200])
def test_a_brief_rise_outranks_hours_of_a_weaker_source(tmp_path, later_s):
    generator = np.random.default_rng(1)
    positions_m, levels_cps = create_site(generator)
    rates_cps = np.tile(levels_cps, (13_500 + later_s, 1))
    responses = compute_responses(positions_m - (170, 180))
    rates_cps[2400:] += 10 * responses
    rates_cps[13_200:13_500] += 50 * responses
    lines = replay_counts(tmp_path, positions_m, generator.poisson(rates_cps), 1)
    (line,) = (line for line in lines if line.startswith("Incident"))
    assert parse_strength_cps(line) == pytest.approx(60, rel=0.25)


@pytest.mark.parametrize("seed", range(2))
def test_each_of_two_sources_has_its_own_strength(tmp_path, seed):
    strength_cps = 2000
    generator = np.random.default_rng(seed)
    positions_m, levels_cps = create_site(generator)
    rates_cps = np.tile(levels_cps, (3300, 1))
    rates_cps[2400:] += strength_cps * compute_responses(positions_m - (125, 180))
    rates_cps[2400:] += strength_cps * compute_responses(positions_m - (225, 180))
    lines = replay_counts(tmp_path, positions_m, generator.poisson(rates_cps), 1)
    incident_lines = [line.replace(",", "") for line in lines if line.startswith("Incident")]
    strengths_cps = [parse_strength_cps(line) for line in incident_lines]
    assert strengths_cps == pytest.approx([strength_cps] * 2, rel=0.5)


@pytest.mark.parametrize("distant_cps", [0, 3.5])
def test_a_distant_source_does_not_discard_the_peak_strength(tmp_path, distant_cps):
    generator = np.random.default_rng(0)
    positions_m, levels_cps = create_site(generator)
    rates_cps = np.tile(levels_cps, (2700, 1))
    responses = compute_responses(positions_m - (60, 60))
    rates_cps[2400:2420] += 200 * responses
    rates_cps[2420:] += 15 * responses
    rates_cps[2400:] += distant_cps * compute_responses(positions_m - (293, 293))
    lines = replay_counts(tmp_path, positions_m, generator.poisson(rates_cps), 1)
    line = next(line for line in lines if line.startswith("Incident"))
    assert parse_strength_cps(line) == pytest.approx(200, rel=0.25)


def test_a_similar_source_that_comes_after_the_peak_does_not_discard_it():
    summary = ReplaySummary([build_layout()], 0, 100, None)

    def create_source(incident, x_m, strength_cps, first_s, last_s):
        fields = {"x_m": x_m, "y_m": 60, "radius_m": 5, "first_s": first_s, "last_s": last_s}
        fields |= {"strength_low_cps": 0.8 * strength_cps, "strength_high_cps": 1.2 * strength_cps}
        return Source(incident=incident, strength_cps=strength_cps, statistic=100, **fields)

    weakened = create_source("0-1", 60, 15, 30, 33)
    for sequence, sources in enumerate(
        [
            (create_source("0-1", 60, 200, 10, 28),),
            (weakened,),
            (weakened, create_source("0-3", 350, 200, 35, 36)),
        ],
        1,
    ):
        decision = create_decision(sequence, Verdict.ALARM, 0)
        summary.add_decision(replace(decision, time_s=sources[-1].last_s, sources=sources))
    assert summary.incidents["0-1"].best.strength_cps == 200
