"""Assigns incidents to emitters one to one, so that one incident never counts for two sources."""

from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from scipy.optimize import linear_sum_assignment

from gammamesh.evaluation.composed.threats import LINGER_S, LISTED_ERROR_M
from gammamesh.evaluation.composed.timeline import MAX_MATCH_DISTANCE_M, Timeline
from gammamesh.evaluation.matching import compute_match_distance
from gammamesh.model.decision import Source
from gammamesh.simulator.composed.events import Emitter, Floats

MAX_LAG_S = 60
"""An estimate can describe where a moving source was up to this long before."""
LAG_COST_M_S = 0.3
STRENGTH_COST_M = 10.0
"""The cost of a strength that is wrong by a factor of e, as a distance."""
DEPARTED_COST_M = 20.0


class Listing(NamedTuple):
    """An incident's estimate from `first_s` until `end_s`.

    `emitter` is the one assigned to it. If there is none, `rival` is the nearest one in reach,
    which another incident has. `error_m` is the distance to `emitter`, or to its recent path.
    """

    first_s: int
    end_s: int
    source: Source
    emitter: Emitter | None
    rival: Emitter | None
    error_m: float


class Estimate(NamedTuple):
    """`distances_m` and `costs_m` have an element for each emitter."""

    source: Source
    distances_m: Floats
    costs_m: Floats


def assign_incidents(timeline: Timeline) -> list[Listing]:
    """Return the listings of all incidents in time order."""
    emitters = timeline.emitters
    last_times_s = np.array([_get_last_time(emitter, emitters) for emitter in emitters])
    first_times_s = np.array([emitter.first_s for emitter in emitters])
    reports = [report for incident in timeline.incidents.values() for report in incident.reports]
    reports.sort(key=lambda report: report.first_s)
    edges_s = {time_s for report in reports for time_s in (report.first_s, report.end_s)}
    edges_s.update(np.minimum([*first_times_s, *last_times_s], timeline.scenario.end_s).tolist())
    estimates: dict[tuple[str, float, float, float], Estimate] = {}
    listings: list[Listing] = []
    for first_s, end_s in pairwise(sorted(edges_s)):
        listed = {}
        for source in (r.source for r in reports if r.first_s <= first_s < r.end_s):
            key = source.incident, source.x_m, source.y_m, source.strength_cps
            if key not in estimates:
                estimates[key] = _compare_estimate(source, first_s, emitters)
            listed[source.incident] = estimates[key]._replace(source=source)
        is_eligible = (first_times_s <= first_s) & (first_s < last_times_s)
        listings += [
            Listing(first_s, end_s, *match)
            for match in _match_estimates(list(listed.values()), emitters, is_eligible)
        ]
    return listings


def find_predecessor(emitter: Emitter, emitters: list[Emitter]) -> Emitter | None:
    """Return the emitter that `emitter` continues with another strength."""
    key = emitter.position_m, emitter.first_s
    return next((other for other in emitters if (other.position_m, other.end_s) == key), None)


def _get_last_time(emitter: Emitter, emitters: list[Emitter]) -> int:
    is_continued = any(find_predecessor(other, [emitter]) for other in emitters)
    return emitter.end_s + LINGER_S * (not is_continued)


def _compare_estimate(source: Source, time_s: int, emitters: list[Emitter]) -> Estimate:
    """An estimate that was published at `time_s` describes no emitter that arrived later."""
    distances_m, costs_m = np.full((2, len(emitters)), np.inf)
    for index, emitter in enumerate(emitters):
        if (find_predecessor(emitter, emitters) or emitter).first_s > time_s:
            continue
        last_s = min(time_s, emitter.end_s - 1)
        lags_s = np.arange(min(MAX_LAG_S, max(last_s - emitter.first_s, 0)) + 1)
        offsets_m = emitter.compute_positions(last_s - lags_s) - (source.x_m, source.y_m)
        errors_m = np.linalg.norm(offsets_m, axis=1)
        distances_m[index] = errors_m.min()
        costs_m[index] = (
            (errors_m + LAG_COST_M_S * lags_s).min()
            + STRENGTH_COST_M * abs(np.log(max(source.strength_cps, 0.1) / emitter.strength_cps))
            + DEPARTED_COST_M * (time_s > last_s)
        )
    return Estimate(source, distances_m, costs_m)


def _match_estimates(
    estimates: list[Estimate], emitters: list[Emitter], is_eligible: np.ndarray
) -> Iterator[tuple[Source, Emitter | None, Emitter | None, float]]:
    """Beyond `LISTED_ERROR_M`, an estimate can have only its nearest emitter."""
    gains = np.zeros((len(estimates), len(emitters)))
    for row, (source, distances_m, costs_m) in enumerate(estimates):
        limit_m = compute_match_distance(source.radius_m, MAX_MATCH_DISTANCE_M)
        is_in_reach = is_eligible & (distances_m <= limit_m)
        if is_in_reach.any():
            is_in_reach &= distances_m <= max(LISTED_ERROR_M, distances_m[is_in_reach].min())
            gains[row, is_in_reach] = np.exp(-costs_m[is_in_reach] / LISTED_ERROR_M)
    columns = dict(zip(*linear_sum_assignment(gains, maximize=True), strict=True))
    for row, (source, distances_m, _) in enumerate(estimates):
        if row in columns and gains[row, columns[row]]:
            yield source, emitters[columns[row]], None, float(distances_m[columns[row]])
        else:
            yield source, None, emitters[gains[row].argmax()] if gains[row].any() else None, np.inf
