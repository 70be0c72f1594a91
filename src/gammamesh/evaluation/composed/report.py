"""Tables of the engine's results, beside those of a reference engine if there are any."""

import math
import re
import statistics
from collections import Counter
from collections.abc import Sequence
from itertools import groupby

from gammamesh.evaluation.composed.gates import (
    GATES,
    INVARIANTS,
    ORACLE_GATES,
    PAIRED_GATES,
    TARGET_LAYOUT,
    TARGETS,
    Status,
)
from gammamesh.evaluation.composed.results import Observer, SeedResult, Violation
from gammamesh.evaluation.composed.scorecard import STRATA
from gammamesh.evaluation.composed.summary import (
    Estimate,
    estimate_differences,
    estimate_metrics,
    estimate_ratio,
)
from gammamesh.evaluation.composed.threats import LISTED_ERROR_M, MISSED, TIMELY
from gammamesh.model.errors import InputError

Row = list[str]

CASE_PATTERN = re.compile(r": [^,]+, (?!p\d+$)")
"""Matches a metric of one case of a group, such as "missed: port, near rain"."""


class Comparison:
    """Estimates for the candidate, the reference and the oracle, paired on their shared seeds."""

    def __init__(self, results: Sequence[SeedResult]) -> None:
        self._results = [r for r in results if r.job.observer is Observer.CANDIDATE]
        pairs = pair_results(results, Observer.REFERENCE)
        self._oracle_pairs = pair_results(results, Observer.ORACLE)
        self.estimates = estimate_metrics(self._results)
        self._references = estimate_metrics([reference for _, reference in pairs])
        self._oracles = estimate_metrics([oracle for _, oracle in self._oracle_pairs])
        self._differences = estimate_differences(pairs)

    def judge_gates(self) -> dict[str, tuple[str, Status]]:
        """Return the (limit, status) of each gate and invariant that the results measure."""
        outcomes = {}
        for metric, gate in (GATES | INVARIANTS).items():
            if estimate := self.estimates.get(metric):
                outcomes[metric] = f"{gate.limit:{estimate.style}}", gate.judge_rate(estimate)
        for metric, gate in PAIRED_GATES.items():
            if estimate := self._differences.get(metric):
                outcomes[metric] = f"{gate.limit:{estimate.style}}", gate.judge_difference(estimate)
        for metric, gate in ORACLE_GATES.items():
            if ratio := estimate_ratio(self._oracle_pairs, metric):
                limit = f"{gate.limit:.0%} of the oracle, is {ratio.format_value()}"
                outcomes[metric] = limit, gate.judge_ratio(ratio)
        for _, group in groupby(self._results, lambda result: result.kind):
            results = list(group)
            if not is_complete(results):
                for metric in {metric for r in results for metric in r.findings.tallies}:
                    if metric in outcomes and outcomes[metric][1] is Status.PASS:
                        outcomes[metric] = outcomes[metric][0], Status.TOO_FEW
        return outcomes

    def build_header(self, title: str) -> Row:
        row = [title, "trials", "value (95% bounds)"]
        row += ["trials", "reference", "paired difference"] * bool(self._references)
        return row + ["oracle"] * bool(self._oracles)

    def build_row(self, metric: str) -> Row:
        row = [metric, *_format_estimate(self.estimates, metric)]
        if self._references:
            row += _format_estimate(self._references, metric)
            row += _format_estimate(self._differences, metric)[1:]
            if (
                difference := self._differences.get(metric)
            ) and difference.low * difference.high > 0:
                row[-1] += " *"
        return row + _format_estimate(self._oracles, metric)[1:] * bool(self._oracles)


def pair_results(
    results: Sequence[SeedResult], observer: Observer
) -> list[tuple[SeedResult, SeedResult]]:
    """Return the (candidate's, `observer`'s) result of each seed that has both."""
    by_job = {result.job: result for result in results}
    pairs = [
        (result, by_job[other_job])
        for job, result in by_job.items()
        if job.observer is Observer.CANDIDATE
        and (other_job := job.select_observer(observer)) in by_job
    ]
    for result, other in pairs:
        if result.scenario_checksum != other.scenario_checksum:
            raise InputError(
                f"{result.kind} seed {result.seed}: the {observer} ran another scenario"
            )
    return pairs


def is_complete(results: Sequence[SeedResult]) -> bool:
    """Return False if a scorecard's `results` of one kind skip a seed or favor a stratum."""
    seeds = [result.seed for result in results]
    counts = Counter((result.ground_truth, result.layout) for result in results)
    return not results[0].revision or (
        max(seeds) - min(seeds) < len(seeds) and len({counts[key] for key in STRATA}) == 1
    )


def format_report(results: Sequence[SeedResult]) -> tuple[str, bool]:
    """Return the tables for `results`, sorted by job, and whether a gate or invariant fails."""
    pooled = Comparison(results)
    outcomes = pooled.judge_gates()
    tables = [_build_cost_table(results)]
    for title, is_case in (("measurement by case", True), ("measurement", False)):
        metrics = [m for m in pooled.estimates if bool(CASE_PATTERN.search(m)) == is_case]
        rows = [pooled.build_row(metric) for metric in metrics if metric not in outcomes]
        tables.append([pooled.build_header(title), *rows])
    grid = Comparison([result for result in results if result.layout == TARGET_LAYOUT])
    tables.append(
        [[*grid.build_header(f"target on {TARGET_LAYOUT}"), "aim"]]
        + [[*grid.build_row(name), aim] for name, aim in TARGETS.items() if name in grid.estimates]
    )
    for title, gates in (("invariant", INVARIANTS), ("gate", GATES | PAIRED_GATES | ORACLE_GATES)):
        tables.append(
            [[*pooled.build_header(title), "limit", "status"]]
            + [[*pooled.build_row(name), *outcomes[name]] for name in gates if name in outcomes]
        )
    text = "\n\n".join(_format_table(table) for table in tables if len(table) > 1)
    return text, any(status is Status.FAIL for _, status in outcomes.values())


def format_violations(result: SeedResult) -> list[str]:
    """Return a line for each violation, which ends with the command that replays it."""
    command = (
        f"gammamesh campaign {result.kind} --seeds {result.seed} --layout {result.layout} "
        f"--ground-truth {result.ground_truth} --verbose"
    )
    return [
        f"{violation.metric} at {violation.time_s} s, ({violation.position_m[0]:.0f}, "
        f"{violation.position_m[1]:.0f}): {violation.detail}: {command}"
        for violation in result.findings.violations
    ]


def format_regressions(results: Sequence[SeedResult]) -> list[str]:
    """Return the candidate's violations that the reference does not have at that position."""
    return sorted(
        text
        for result, reference in pair_results(results, Observer.REFERENCE)
        for violation, text in zip(
            result.findings.violations, format_violations(result), strict=True
        )
        if not any(_is_implied(violation, other) for other in reference.findings.violations)
    )


def _is_implied(violation: Violation, other: Violation) -> bool:
    """A late alarm is no worse than a miss."""
    metrics = violation.metric, violation.metric.replace(f"no {TIMELY}", MISSED)
    distance_m = math.dist(violation.position_m, other.position_m)
    return other.metric in metrics and distance_m <= LISTED_ERROR_M


def _build_cost_table(results: Sequence[SeedResult]) -> list[Row]:
    """The engine's CPU time is a median over seeds, as a worker's first seed loads the kernels."""
    table = [["part", "engine", "seeds", "range", "CPU s a seed", "engine CPU ns a reading"]]
    ordered = sorted(results, key=lambda result: (result.kind, result.job.observer))
    for (kind, observer), group in groupby(ordered, lambda r: (r.kind, r.job.observer)):
        part = list(group)
        costs_ns = [1e9 * r.engine_cpu_s / r.reading_count for r in part if r.reading_count]
        table.append(
            [
                kind,
                f"{observer} {part[0].revision}".rstrip(),
                f"{len(part)} seeds" + ("" if is_complete(part) else ", incomplete"),
                f"{part[0].seed}:{part[-1].seed + 1}",
                f"{statistics.mean(result.cpu_s for result in part):.1f}",
                f"{statistics.median(costs_ns):.0f}" if costs_ns else "",
            ]
        )
    return table


def _format_estimate(estimates: dict[str, Estimate], metric: str) -> Row:
    estimate = estimates.get(metric)
    return [estimate.format_trials(), estimate.format_value()] if estimate else ["", ""]


def _format_table(table: list[Row]) -> str:
    widths = [max(map(len, column)) for column in zip(*table, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in table)
