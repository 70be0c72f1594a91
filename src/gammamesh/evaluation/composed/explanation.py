"""One seed's regions, events and decisions as text."""

import re
from itertools import groupby

from gammamesh.evaluation.composed.campaigns import compose_scenario, run_seed
from gammamesh.evaluation.composed.results import Job, SeedResult
from gammamesh.model.decision import Decision
from gammamesh.simulator.composed.sites import SiteLayout


def explain_job(job: Job) -> tuple[SeedResult, str]:
    """Run `job`, and return its result and its description."""
    layout = SiteLayout(job.layout)
    scenario = compose_scenario(job.kind, layout, job.seed)
    sizes = "one size" if scenario.site.efficiency is None else "mixed sizes"
    lines = [f"seed {job.seed}: {len(scenario.site.ids)} detectors of {sizes}, {scenario.end_s} s"]
    lines += [f"region {r.region}: {tuple(map(round, r.bounds_m))}" for r in scenario.layouts]
    for event in scenario.events:
        text = re.sub(r"(\.\d\d)\d+", r"\1", repr(event))
        lines.append(
            re.sub(r"\((\d+, ){8,}\d+\)", lambda m: f"<{m[0].count(',') + 1} values>", text)
        )
    result, traces = run_seed(job.kind, job.ground_truth, layout, job.seed)
    for title, trace in zip(("decisions:", "decisions without failovers:"), traces, strict=False):
        lines += [title, *map(format_decision, trace.decisions)]
        for emitter, samples in trace.cell_classes.items():
            changes = [next(run) for _, run in groupby(samples, lambda sample: sample[1])]
            classes = ", ".join(f"{value.name.lower()} at {time_s} s" for time_s, value in changes)
            lines.append(f"cell of {tuple(map(round, emitter.position_m))}: {classes}")
    return result, "\n".join(lines)


def format_decision(decision: Decision) -> str:
    parts = [
        f"{decision.time_s:7} s region {decision.region} #{decision.sequence} {decision.verdict} "
        f"{decision.reason} covered {decision.covered_fraction:.2f} "
        f"blind {decision.blind_fraction:.2f} {decision.cause or ''}".rstrip()
    ]
    parts += [
        f"{source.incident} ({source.x_m:.0f}, {source.y_m:.0f}) +-{source.radius_m:.0f} m "
        f"{source.strength_cps:.1f} cps"
        + (f" into {source.merged_into}" if source.merged_into else "")
        for source in decision.sources
    ]
    parts += [f"unverified ({u.x_m:.0f}, {u.y_m:.0f}) {u.cause}" for u in decision.unverified]
    return " | ".join(parts)
