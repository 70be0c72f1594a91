"""The scorecard plans equal strata, runs another checkout's engine, and gates on paired trials."""

import math
import shutil
from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from gammamesh.cli.campaign import RELEASE_COMMIT
from gammamesh.evaluation.composed.campaigns import CAMPAIGNS, compose_scenario
from gammamesh.evaluation.composed.engines import (
    PACKAGE_DIRECTORY,
    locate_engine,
    start_engine_workers,
)
from gammamesh.evaluation.composed.report import Comparison, format_regressions, format_report
from gammamesh.evaluation.composed.results import Findings, SeedResult, Violation, read_results
from gammamesh.evaluation.composed.scorecard import (
    STRATA,
    allocate_seeds,
    plan_jobs,
    run_scorecard,
    select_shard,
)
from gammamesh.model.errors import InputError
from gammamesh.simulator.composed.events import DRYING_S, Emitter, Shower
from gammamesh.simulator.composed.sites import SiteLayout

TIMELY = "alarm within 90 s: dry"


def build_results(metric, tallies, is_reference=False):
    return [
        SeedResult(
            **msgspec.structs.asdict(replace(job, is_reference=is_reference)),
            findings=Findings(tallies={metric: tally}),
            region_seconds=1,
            engine_cpu_s=0.0,
            revision="revision",
        )
        for job, tally in zip(plan_jobs({"dry": len(tallies)}, 0), tallies, strict=True)
    ]


def test_size_is_shared_among_the_parts_that_it_can_pay_for():
    seed_counts = allocate_seeds({}, 1200)
    assert 1000 < sum(CAMPAIGNS[kind].cpu_s * count for kind, count in seed_counts.items()) <= 1200
    assert "false-alarm" not in seed_counts
    assert allocate_seeds({}, math.inf) == {kind: c.seed_count for kind, c in CAMPAIGNS.items()}
    assert allocate_seeds({"false-alarm": None, "dry": 9}, 60) == {"false-alarm": 4, "dry": 12}


@pytest.mark.parametrize("cycle_length", [1, 2, 3, 4, 5, 19])
def test_each_condition_meets_each_stratum_equally(cycle_length):
    jobs = plan_jobs({"dry": 16 * cycle_length}, 900_000)
    counts = Counter((job.seed % cycle_length, job.ground_truth, job.layout) for job in jobs)
    assert list(counts.values()) == [4] * len(STRATA) * cycle_length


def test_shards_are_balanced_and_hold_each_job_once():
    jobs = plan_jobs(allocate_seeds({}, 200_000), 0)
    shards = [select_shard(jobs, index, 7) for index in range(7)]
    assert sorted(job for shard in shards for job in shard) == sorted(jobs)
    costs_s = [[CAMPAIGNS[job.kind].cpu_s for job in shard] for shard in shards]
    assert max(map(sum, costs_s)) < 1.001 * min(map(sum, costs_s))
    assert all(costs == sorted(costs, reverse=True) for costs in costs_s)


@pytest.mark.parametrize(
    ("seed_count", "lost_count", "gained_count", "status"),
    [
        (500, 230, 200, "pass"),
        (500, 231, 200, "FAIL"),
        (500, 30, 0, "FAIL"),
        (40, 3, 0, "too few"),
        (40, 20, 0, "FAIL"),
    ],
)
def test_share_is_gated_against_the_reference(seed_count, lost_count, gained_count, status):
    results = build_results(TIMELY, [(3, 4)] * lost_count + [(4, 4)] * (seed_count - lost_count))
    tallies = [(4, 4)] * (seed_count - gained_count) + [(3, 4)] * gained_count
    results += build_results(TIMELY, tallies, is_reference=True)
    assert Comparison(results).judge_gates()[TIMELY] == ("-1.50%", status)
    assert format_report(results)[1] == (status == "FAIL")


@pytest.mark.parametrize(
    ("kept", "status"),
    [(range(12), "pass"), (range(11), "too few"), ([0, 1, 2, 3, 8, 9, 10, 11], "too few")],
)
def test_results_with_missing_seeds_pass_no_gate(kept, status):
    results = build_results("standing source lost", [(0, 100)] * 12)
    outcomes = Comparison([results[index] for index in kept]).judge_gates()
    assert outcomes["standing source lost"][1] == status


@pytest.mark.parametrize(("timely_count", "status"), [(93, "pass"), (92, "FAIL")])
def test_share_is_gated_against_the_oracle(timely_count, status):
    metric = "alarm in 90 s and 25 m: port"
    results = build_results(metric, [(timely_count, 125)] * 8)
    results += [replace(r, is_oracle=True) for r in build_results(metric, [(100, 125)] * 8)]
    assert Comparison(results).judge_gates()[metric][1] == status


def test_only_violations_that_the_reference_lacks_are_regressions():
    def add_violations(result, *items):
        violations = [Violation(metric, 0, (x_m, 0), "") for metric, x_m in items]
        return replace(result, findings=Findings(violations=violations))

    (result,) = build_results(TIMELY, [(4, 4)])
    late, missed = "no alarm in 90 s and 25 m: port", "missed: port"
    candidate = add_violations(result, ("ghost", 10), (late, 200), (missed, 400), (missed, 600))
    reference = add_violations(result, ("ghost", 0), (missed, 200), (late, 400))
    lines = format_regressions([candidate, replace(reference, is_reference=True)])
    assert [line.partition(")")[0] for line in lines] == [
        f"{missed} at 0 s, ({x_m}, 0" for x_m in (400, 600)
    ]


def test_reference_must_have_run_the_same_scenario():
    (result,) = build_results(TIMELY, [(4, 4)])
    with pytest.raises(InputError, match="another scenario"):
        Comparison([result, replace(result, is_reference=True, scenario_checksum=1)])


def test_unknown_reference_is_refused(tmp_path):
    with pytest.raises(InputError, match="--reference"):
        locate_engine(str(tmp_path), tmp_path)


def test_harness_imports_on_the_default_reference(tmp_path):
    try:
        package_directory = locate_engine(RELEASE_COMMIT, tmp_path)
    except InputError:
        pytest.skip(f"this checkout's history does not hold {RELEASE_COMMIT}")
    arguments = "strong", SiteLayout.GRID, 0
    with start_engine_workers(package_directory, 1) as workers:
        scenario = workers.submit(compose_scenario, *arguments).result()
    assert scenario.events == compose_scenario(*arguments).events


def test_reference_runs_its_own_engine_once_and_a_run_resumes(tmp_path):
    checkout, output, cache = (tmp_path / name for name in ("checkout", "results", "cache"))
    package = checkout / "src/gammamesh"
    ignore = shutil.ignore_patterns("evaluation", "simulator", "desk")
    shutil.copytree(PACKAGE_DIRECTORY, package, ignore=ignore)
    with (package / "replay/network.py").open("a") as file:
        file.write("\ncalibrate_regions = None\n")
    jobs = plan_jobs({"strong": 4}, 0)[:1]

    def run_jobs(path):
        return sorted(run_scorecard(jobs, str(checkout), 1, path, cache), key=lambda r: r.job)

    results = run_jobs(output)
    assert [result.findings.tallies["exception"] for result in results] == [(0, 1), (1, 1)]
    with output.open("ab") as file:
        file.write(msgspec.json.encode(results[0])[:40])
    # Equal results have equal CPU times, so they were not computed again.
    assert run_jobs(output) == results == read_results([output])
    output.write_bytes(msgspec.json.encode(results[0]) + b"\n")
    assert run_jobs(output) == results == read_results([output])
    (package / "engine/added.py").write_text("VALUE = 1\n")
    with pytest.raises(InputError, match="another revision"):
        run_jobs(output)


@pytest.mark.parametrize("kind", ["false-clear", "container"])
def test_sources_are_watched_for_two_hours_after_the_rain_has_decayed(kind):
    scenarios = [compose_scenario(kind, SiteLayout.GRID, seed) for seed in range(19)]
    margins_s = [s.end_s - e.end_s for s in scenarios for e in s.list_events(Shower)]
    assert min(margins_s) == DRYING_S + 7200


def test_moving_sources_span_their_speeds():
    emitters = [
        emitter
        for seed in range(60)
        for emitter in compose_scenario("moving", SiteLayout.HARBOR, seed).list_events(Emitter)
    ]
    speeds_m_s = [math.dist(e.origin_m, e.position_m) / e.travel_s for e in emitters]
    assert 0.49 < min(speeds_m_s) < 0.7
    assert 10 < max(speeds_m_s) < 12.2


def test_reference_without_the_engine_interface_gets_its_import_paths(tmp_path):
    modules = {
        "engine/__init__": "",
        "engine/coverage": "CellClass = 1",
        "engine/monitor": "RegionMonitor = 2",
        "engine/offline": "OfflineNetwork = 3",
        "region/engine_checkpoint": "EngineCheckpoint = 4",
        "region/scoring": "Scorer = 5",
    }
    for name, source in modules.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / f"{name}.py").write_text(source)
    program = (
        "from gammamesh.engine import CellClass, RegionMonitor\n"
        "from gammamesh.replay.network import OfflineNetwork\n"
        "from gammamesh.region.scoring.engine_checkpoint import EngineCheckpoint\n"
        "from gammamesh.region.scoring.scorer import Scorer\n"
        "names = CellClass, RegionMonitor, OfflineNetwork, EngineCheckpoint, Scorer\n"
        "assert names == (1, 2, 3, 4, 5)"
    )
    with start_engine_workers(tmp_path, 1) as workers:
        workers.submit(exec, program, {}).result()
