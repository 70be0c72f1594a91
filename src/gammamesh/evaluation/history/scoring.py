"""P1 by effect: acknowledged readings are scored, so a source that they show gets an incident.

Also what a verdict must say about its evidence: a cause, or the strength that it excludes.
"""

import math

import numpy as np

from gammamesh.evaluation.history.events import DISTURBANCE_INTERVAL_S, Decision, Manifest, Status
from gammamesh.evaluation.history.ordering import STATUS_LIFETIME_S
from gammamesh.evaluation.history.report import Report
from gammamesh.evaluation.history.tables import Stamps, unpack_keys
from gammamesh.evaluation.history.views import RegionView
from gammamesh.simulator.ground_truth.scenario import SourceTruth

DETECTABLE_SIGMAS = 10.0
"""About 50 nats, over twice the alarm threshold of a city."""
BACKGROUND_ERROR_FRACTION = 0.02
INTERFERENCE_ERROR_FRACTION = 0.25
"""The error with which an engine is assumed to know the excess of other sources and rain."""
SCORING_ALLOWANCE_S = 5.0
"""From an acknowledgement until a majority confirms a verdict that accounts for the reading."""


def find_detectable_time(manifest: Manifest, stamps: Stamps, source_index: int) -> float:
    """Return when the acknowledged `stamps` first showed the source plainly, or infinity.

    Over the acknowledged readings of the source's seconds, detector i has the observed excess e_i,
    the source's expected excess s_i, the background b_i and the excess o_i of other sources, rain
    and traffic, all in counts. The significance is that of the matched filter,

        z = sum(s_i e_i / v_i) / sqrt(sum(s_i^2 / v_i)),
        v_i = b_i + o_i + (BACKGROUND_ERROR_FRACTION b_i)^2 + (INTERFERENCE_ERROR_FRACTION o_i)^2.

    The detector with the largest s_i^2 / v_i is left out, because one alone raises no alarm.
    """
    source, ack_times_s = manifest.sources[source_index], stamps.compute_ack_times()
    detectors, times_s = unpack_keys(stamps.keys)
    rates_cps = np.zeros((len(manifest.sources), len(manifest.detector_ids)))
    for index, excess_cps in enumerate(manifest.excess_cps):
        rates_cps[index, list(excess_cps)] = list(excess_cps.values())
    is_used = (times_s >= source.start_s) & (times_s < _get_end(source)) & (stamps.counts >= 0)
    is_used &= np.isfinite(ack_times_s) & (rates_cps[source_index, detectors] > 0)
    if not is_used.any():
        return math.inf
    detectors, times_s, counts = detectors[is_used], times_s[is_used], stamps.counts[is_used]
    interference = np.zeros(len(counts))
    intervals = (times_s - manifest.start_s) // DISTURBANCE_INTERVAL_S
    for detector in manifest.disturbance_cps.keys() & set(detectors.tolist()):
        is_own, disturbance_cps = detectors == detector, manifest.disturbance_cps[detector]
        interference[is_own] = np.take(disturbance_cps, intervals[is_own], mode="clip")
    for index, other in enumerate(manifest.sources):
        is_present = (times_s >= other.start_s) & (times_s < _get_end(other))
        interference += (index != source_index) * is_present * rates_cps[index, detectors]
    ack_seconds, rows = np.unique(np.ceil(ack_times_s[is_used]), return_inverse=True)
    columns = np.unique(detectors, return_inverse=True)[1]
    terms = [
        counts,
        rates_cps[source_index, detectors],
        np.take(manifest.background_cps, detectors),
    ]
    totals = np.zeros((len(ack_seconds), columns.max() + 1, 4))
    np.add.at(totals, (rows, columns), np.column_stack([*terms, interference]))
    observed, signal, background, others = np.moveaxis(totals.cumsum(axis=0), 2, 0)
    variance = background + others + (BACKGROUND_ERROR_FRACTION * background) ** 2
    variance += (INTERFERENCE_ERROR_FRACTION * others) ** 2
    weights = np.divide(signal, variance, out=np.zeros_like(signal), where=variance > 0)
    weights[np.arange(len(weights)), (weights * signal).argmax(axis=1)] = 0
    scores = (weights * (observed - background - others)).sum(axis=1)
    is_detectable = scores > DETECTABLE_SIGMAS * np.sqrt((weights * signal).sum(axis=1))
    return float(ack_seconds[is_detectable].min(initial=math.inf))


def check_scored(
    manifest: Manifest, view: RegionView, source_index: int, alarm_s: float, report: Report
) -> None:
    """`view` is the source's region. Its first incident reached a desk at `alarm_s`, or never."""
    source, name = manifest.sources[source_index], manifest.describe_source(source_index)
    detectable_s = find_detectable_time(manifest, view.stamps, source_index)
    if detectable_s == math.inf:
        return
    name += f", detectable in the readings acknowledged by {detectable_s:.0f} s"
    report.counts["sources detectable in acknowledged readings"] += 1
    report.counts["sources detectable only after they had left"] += detectable_s > _get_end(source)
    if alarm_s == math.inf:
        report.add_violation("P1 detectable source has no incident", name)
    else:
        report.add_sample("P1 alarm after a source is detectable (s)", alarm_s - detectable_s, name)
    due_s = detectable_s + SCORING_ALLOWANCE_S + manifest.clock_error_s
    for seen in view.statuses:
        read, status = seen
        confirmed_after_s = read.start_s - (0 if read.is_confirmed else STATUS_LIFETIME_S)
        if status.verdict == "clear" and due_s < confirmed_after_s and read.end_s < alarm_s:
            report.add_violation(
                "P1 clear before a detectable source's incident", f"{name}; {seen}"
            )
            return


def check_explanations(manifest: Manifest, view: RegionView, report: Report) -> None:
    """`undecided` names its cause, and `clear` excludes the target strength or less."""
    answers: list[tuple[Decision | Status, object]] = [
        (decision, f"decision {view.region}/{sequence} ({decision.reason}) at {decision.time_s} s")
        for sequence, decision in view.decisions.items()
    ]
    answers += [(seen.status, seen) for seen in view.statuses]
    for answer, subject in answers:
        limit_cps = answer.excluded_strength_cps
        if answer.verdict == "undecided" and not answer.cause:
            report.add_violation("P4 undecided without a cause", str(subject))
        if answer.verdict == "clear" and (
            limit_cps is None or not 0 < limit_cps <= manifest.target_strength_cps
        ):
            evidence = f"{subject}; excluded_strength_cps is {limit_cps}"
            report.add_violation("P4 clear does not exclude the target strength", evidence)
        report.counts[f"{answer.verdict} decisions and statuses"] += 1


def _get_end(source: SourceTruth) -> float:
    return math.inf if source.end_s is None else source.end_s
