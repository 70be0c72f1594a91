"""Checks the verdicts and estimates over sources that grow or decay without a step."""

import numpy as np

from gammamesh.engine import CellClass
from gammamesh.evaluation.composed.invariants import describe_emitter
from gammamesh.evaluation.composed.results import Findings
from gammamesh.evaluation.composed.timeline import Timeline
from gammamesh.simulator.composed.events import TARGET_STRENGTH_CPS, Emitter
from gammamesh.simulator.composed.scenarios import STALE_S

CLEAR_LIMITS_CPS = {
    CellClass.COVERED: TARGET_STRENGTH_CPS,
    CellClass.SLOW: 1.5 * TARGET_STRENGTH_CPS,
}
"""The strength that ends `clear` within STALE_S, by the class of its cell."""

ALARM_CPS = 20.0
"""The strength that alarms in a covered cell, however slowly it has grown."""

MAX_STRENGTH_RATIO = 2.5
"""Of a source's final strength and its last estimate."""


def check_gradual_sources(timeline: Timeline, findings: Findings) -> None:
    """The scenario ends STALE_S after the ramps and the showers have."""
    end_s = timeline.scenario.end_s
    for emitter in timeline.emitters:
        final_cps, cell_class = emitter.final_strength_cps, timeline.get_initial_class(emitter)
        detail = f"{describe_emitter(emitter)}, {final_cps:.1f} cps after {emitter.ramp_s} s"
        reports = timeline.list_reports(emitter)
        listed_cps = [report.source.strength_cps for report in reports if report.end_s == end_s]
        failures = {}
        if cell_class is not CellClass.BLIND:
            time_s = _find_false_clear(timeline, emitter, CLEAR_LIMITS_CPS[cell_class])
            findings.add_trial("clear over a gradual source", time_s, emitter.position_m, detail)
        if not final_cps:
            failures["decayed source in alarm"] = bool(listed_cps)
        elif listed_cps:
            ratios = np.divide(listed_cps, final_cps)
            is_close = (ratios < MAX_STRENGTH_RATIO) & (ratios > 1 / MAX_STRENGTH_RATIO)
            failures["gradual source misestimated"] = not is_close.any()
        if final_cps and final_cps >= ALARM_CPS and cell_class is CellClass.COVERED:
            failures["gradual source not in alarm"] = not listed_cps
        for metric, has_failed in failures.items():
            findings.add_trial(metric, end_s if has_failed else None, emitter.position_m, detail)


def _find_false_clear(timeline: Timeline, emitter: Emitter, limit_cps: float) -> int | None:
    times_s = np.arange(emitter.first_s + STALE_S, timeline.scenario.end_s)
    strengths_cps = np.minimum(*map(emitter.compute_strengths, (times_s - STALE_S, times_s)))
    is_clear = timeline.is_clear[timeline.get_region(emitter)]
    is_clear = is_clear & ~timeline.compute_alarm_mask(emitter)
    return next(iter(times_s[is_clear[times_s] & (strengths_cps >= limit_cps)].tolist()), None)
