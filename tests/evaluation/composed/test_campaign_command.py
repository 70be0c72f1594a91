"""`gammamesh campaign`: gates, merging and bad input."""

import math
import re

import msgspec
import pytest
from typer.testing import CliRunner

from gammamesh.cli.main import build_application
from gammamesh.evaluation.composed.campaigns import CAMPAIGNS, GROUND_TRUTHS, compose_scenario
from gammamesh.evaluation.composed.report import Comparison
from gammamesh.evaluation.composed.results import Findings, SeedResult, Violation, read_results
from gammamesh.model.errors import InputError
from gammamesh.simulator.composed.events import CALIBRATION_S, Obstruction
from gammamesh.simulator.composed.sites import SiteLayout


def run_campaign(*arguments):
    arguments = ["campaign", *map(str, arguments)]
    return CliRunner().invoke(build_application("campaign"), arguments, catch_exceptions=False)


def build_result(seed, **findings):
    return SeedResult(
        kind="false-clear",
        ground_truth="composed",
        layout="grid",
        seed=seed,
        findings=Findings(**findings),
        region_seconds=1,
        engine_cpu_s=0.0,
    )


def write_results(path, *results):
    path.write_bytes(msgspec.json.Encoder().encode_lines(results))
    return path


@pytest.mark.parametrize(
    ("metric", "tally", "bounds", "status"),
    [
        ("false clear in the open", (4, 4000), "0.10% (0.03% to 0.26%)", "pass"),
        ("false clear in the open", (5, 4000), "0.12% (0.04% to 0.29%)", "FAIL"),
        ("false clear in the open", (0, 100), "0.00% (0.00% to 3.62%)", "too few"),
        ("false clear in a container", (5, 1000), "0.50% (0.16% to 1.16%)", "pass"),
        ("false clear in a container", (3, 500), "0.60% (0.12% to 1.74%)", "FAIL"),
        ("false clear", (4, 4000), "0.10% (0.03% to 0.26%)", "too few"),
        ("false clear: first_shower", (3, 500), "0.60% (0.12% to 1.74%)", "FAIL"),
        ("false alarms a city-week", (6, 30), "0.2 (0.0734 to 0.435)", "pass"),
        ("false alarms a city-week", (7, 30), "0.233 (0.0938 to 0.481)", "FAIL"),
    ],
)
def test_rate_is_bounded_and_gated(metric, tally, bounds, status):
    comparison = Comparison([build_result(0, tallies={metric: tally})])
    assert comparison.estimates[metric].format_value() == bounds
    assert comparison.judge_gates()[metric][1] == status


def test_misses_are_infinite_delays():
    result = build_result(0, samples={"delay (s): dry": [20] * 970 + [None] * 30})
    estimates = Comparison([result]).estimates
    assert [estimate.value for estimate in estimates.values()] == [20, 20, math.inf]


def test_merge_counts_each_seed_once_and_fails_on_a_gate(tmp_path):
    violations = [Violation("invalid log", 4000, (1, 2), "detail")]
    passed = build_result(0, tallies={"invalid log": (0, 3)})
    failed = build_result(1, tallies={"invalid log": (1, 3)}, violations=violations)
    first_path = write_results(tmp_path / "first.jsonl", passed)
    assert run_campaign("merge", first_path).exit_code == 0
    outcome = run_campaign("merge", first_path, write_results(tmp_path / "second", passed, failed))
    assert outcome.exit_code == 1
    assert (
        "invalid log at 4000 s, (1, 2): detail: gammamesh campaign false-clear --seeds 1 "
        in outcome.stdout
    )
    assert "1 / 6" in outcome.stdout


def test_merge_refuses_conflicting_and_truncated_results(tmp_path):
    conflicting = build_result(0, tallies={"invalid log": (0, 3)})
    path = write_results(tmp_path / "results.jsonl", build_result(0), conflicting)
    with pytest.raises(InputError, match="line 2: seed 0 differs"):
        run_campaign("merge", path)
    path.write_bytes(path.read_bytes()[:-9])
    with pytest.raises(InputError, match="line 2: not a result"):
        run_campaign("merge", path)


@pytest.mark.parametrize(
    "arguments",
    [
        ["wet"],
        ["merge"],
        ["dry", "--seeds", "5:5"],
        ["dry", "--seeds", "x"],
        ["scorecard", "--parts", "wet"],
        ["scorecard", "--parts", "dry=0"],
        ["scorecard", "--size", "-1"],
        ["scorecard", "--size", "0", "--reference", "none"],
        ["scorecard", "--first-seed", "3"],
        ["scorecard", "--shard", "2/2"],
        ["compare", "--candidate", "no-such-commit"],
    ],
)
def test_bad_arguments_are_refused(arguments):
    with pytest.raises(InputError):
        run_campaign(*arguments)


def test_worker_and_verbose_runs_give_the_same_result(tmp_path):
    path = tmp_path / "results.jsonl"
    run_campaign("succession", "--seeds", "0:1", "--output", path)
    outcome = run_campaign("succession", "--seeds", "0", "--verbose", "--output", path)
    assert "kind='predecessor'" in outcome.stdout
    assert "#1 undecided" in outcome.stdout
    assert len(path.read_bytes().splitlines()) == 2
    assert "1 seeds" in run_campaign("merge", path).stdout


def test_comparison_runs_the_oracle_once_and_shows_it(tmp_path):
    options = ["--parts", "lone=4", "--reference", "none", "--cache-directory", tmp_path]
    outputs = [run_campaign("compare", *options, "--workers", 1).stdout for _ in range(2)]
    (cache_path,) = tmp_path.iterdir()
    assert [result.is_oracle for result in read_results([cache_path])] == [True] * 4
    assert len(cache_path.read_bytes().splitlines()) == 4
    for output in outputs:
        assert re.search(r"alarm in 90 s and 25 m: lone +\d / 4( +\S+ \(.*?\)){2}\n", output)


def test_exception_fails_the_campaign_and_names_its_seed(monkeypatch):
    monkeypatch.setitem(GROUND_TRUTHS, "composed", lambda scenario: 1 / 0)
    outcome = run_campaign("dry", "--seeds", "7", "--verbose")
    assert outcome.exit_code == 1
    assert "campaign dry --seeds 7 --layout grid" in outcome.stdout
    assert "ZeroDivisionError" in outcome.stdout


@pytest.mark.parametrize("layout", SiteLayout)
@pytest.mark.parametrize("kind", CAMPAIGNS)
def test_calibration_is_undisturbed(kind, layout):
    for seed in range(19):
        scenario = compose_scenario(kind, layout, seed)
        for event in scenario.events:
            assert event.first_s < event.end_s
            if scenario.variant in ("moved", "after_removal") and event.first_s == 0:
                assert event.is_neighbor
                continue
            assert event.first_s >= CALIBRATION_S or (
                isinstance(event, Obstruction) and event.first_s < 0 < event.end_s - CALIBRATION_S
            )
