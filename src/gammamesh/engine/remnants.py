"""Tests whether a source that has ended beside another one still stands, but weaker.

The background model keeps only the sum of all standing excesses, and splits it by their priors.
So it books what an ended source has left to the others. The rates from before that source's
arrival measure the others without it.
"""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine import smoother
from gammamesh.engine.arrays import Point, Span
from gammamesh.engine.changes import Change, ChangeKind
from gammamesh.engine.classifier import PATCH_SIZE
from gammamesh.engine.coverage import NO_LIMIT_CPS
from gammamesh.engine.fit import Estimate, Measurement, predict_excess
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import Fit
from gammamesh.engine.hypotheses import integrate_strength, project_templates, sum_logs
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.readings import PAGE_S
from gammamesh.engine.source_meter import SourceMeter, compute_absence_nats
from gammamesh.engine.source_sums import CERTAIN_NATS, CORROBORATION_NATS
from gammamesh.engine.state import EngineState, OpenCell
from gammamesh.engine.track import Track, TrackState
from gammamesh.engine.uncovering import Levels, Uncovering
from gammamesh.engine.unverified import NO_CHANGE
from gammamesh.engine.yards import MARGIN_NATS, Yards
from gammamesh.model.decision import Cause

SCREEN_SIGMAS = 3.0
"""[tuned] The z of the ended source's pattern from which a remnant is fitted."""
MIN_MASKING_SHARE = 0.1
"""[tuned] Of a remnant's highest excess. Where the others add less, the classifier finds it."""
FAULTY_SLOT_COUNT = 2
"""[tuned] A remnant must show without the masts of this many detectors, which may be faulty."""
SHADOW_SDS = 2.0
"""[tuned] Of a drop before the arrival. The rates may hold only a part of that shadow."""
RETEST_NATS = 3.0
"""[tuned] The further margin after a failed test, since each page repeats it with new noise."""
POSITION_STEP = 0.05
"""In spacings: of the grid of positions over which a remnant's Bayes factor is summed."""
_OFFSETS = POSITION_STEP * (np.indices((21, 21)).reshape(2, -1).T - 10)
_CELL_OFFSETS = np.array([(0, 0), (-1, 0), (1, 0), (0, -1), (0, 1)]) / 2
"""In spacings: the open cells of an uncertain remnant, which span the error of its position."""


class Remnant(NamedTuple):
    """A source that has stood since `start`. `window` is its excess from `first_s` on.

    Unless it `is_certain`, it may be the departure of an obstruction.
    """

    estimate: Estimate
    start: Span
    window: Measurement
    first_s: int
    is_certain: bool


def find_remnant(
    geometry: Geometry,
    state: EngineState,
    meter: SourceMeter,
    track: Track,
    fit: Fit,
    first_s: int,
) -> Remnant | None:
    """Return what stands at the position of the ended `track`, in the counts since `first_s`."""
    previous, arrival_s = track.estimate, track.get_possible_stay(state.changes)[0]
    stay = _get_last_stay(state, track)
    if stay is None or stay.end is None or arrival_s < fit.edges_s[0] or stay.end[1] >= fit.end_s:
        return None
    others = [other for other in state.tracks if other.state is not TrackState.ENDED]
    reach_m = PARAMETERS.separation_spacings * geometry.spacing_m
    if not others or any(math.dist(t.estimate.point, previous.point) < reach_m for t in others):
        return None
    first_s = max(first_s, stay.end[1])
    window = _measure_remnant(state, meter, track, fit, first_s, arrival_s)
    weights = (window.reading_count > 0) * track.signal / window.variance
    if weights @ window.excess <= SCREEN_SIGMAS * math.sqrt(weights @ track.signal):
        return None
    estimate = meter.locate_source(window, previous.point, previous.attenuation_per_m, CERTAIN_NATS)
    if estimate is None or math.dist(estimate.point, previous.point) > geometry.spacing_m / 2:
        return None
    excess = predict_excess(geometry, estimate)
    peaks = np.argsort(-excess * (window.reading_count > 0))[:FAULTY_SLOT_COUNT]
    if sum(other.signal[peaks[0]] for other in others) < MIN_MASKING_SHARE * excess[peaks[0]]:
        return None
    rest = window.restrict(np.flatnonzero(~np.isin(geometry.groups, geometry.groups[peaks])))
    if compute_absence_nats(rest, excess) > -CORROBORATION_NATS:
        return None
    margin = _compare_departures(geometry, state, fit, window, estimate, fit.find_bin(arrival_s))
    margin -= RETEST_NATS * _is_unverified(geometry, state, estimate.point, stay.end[0])
    # A later track there has ended too, so a further one would be a second incident.
    is_repeated = any(
        other.found_s > track.found_s and math.dist(other.estimate.point, previous.point) < reach_m
        for other in state.tracks
    )
    return Remnant(estimate, stay.end, window, first_s, margin >= 0 and not is_repeated)


def record_unverified(geometry: Geometry, state: EngineState, remnant: Remnant) -> None:
    """Add open cells at and around `remnant`, unless those of its onset are still open."""
    point, onset_s = remnant.estimate.point, remnant.start[0]
    if not _is_unverified(geometry, state, point, onset_s):
        state.open_cells += [
            OpenCell(x_m, y_m, onset_s, NO_LIMIT_CPS, Cause.POSSIBLE_SOURCE, NO_CHANGE)
            for x_m, y_m in (point + geometry.spacing_m * _CELL_OFFSETS).tolist()
        ]


def _is_unverified(geometry: Geometry, state: EngineState, point: Point, onset_s: int) -> bool:
    return any(
        (cell.onset_s, cell.cause) == (onset_s, Cause.POSSIBLE_SOURCE)
        and math.dist((cell.x_m, cell.y_m), point) < geometry.spacing_m
        for cell in state.open_cells
    )


def _compare_departures(
    geometry: Geometry,
    state: EngineState,
    fit: Fit,
    window: Measurement,
    estimate: Estimate,
    index: int,
) -> float:
    """Return the nats by which `estimate` exceeds its margins over departures since bin `index`.

    A load has just been moved there, so a stack has the margin of a yard on any ground.
    """
    excess, yards = predict_excess(geometry, estimate), Yards(geometry, state)
    slot = int((excess / geometry.efficiency).argmax())
    slots = geometry.nearest_slots[slot, :PATCH_SIZE]
    weights = ((window.reading_count > 0) / window.variance)[slots]
    marginal = weights * window.excess[slots], np.diag(weights)
    before, dry_field = fit.states[index], fit.weathers[index, smoother.DRY_FIELD]
    levels = Levels(
        before[smoother.LEVEL] + dry_field * before[smoother.RESPONSE],
        (before[smoother.FIELD] - dry_field) * before[smoother.RESPONSE],
        fit.find_open_levels(state.changes, index),
    )
    margin, uncovering = yards.get_margin(excess), Uncovering(geometry)
    seen = [c.excess[slots] for c in state.changes.values() if c.kind is ChangeKind.OBSTRUCTION]
    shadows = uncovering.build_shadows(slot, slots)
    remembered, stack, wide = uncovering.integrate_departures(
        marginal, excess[slots], levels, shadows, slot, slots, seen, is_yard=margin > 0
    )
    points = estimate.point + geometry.spacing_m * _OFFSETS
    projections = project_templates(geometry.compute_responses(points, slots), *marginal)
    source_nats = sum_logs(integrate_strength(projections, estimate.strength_cps))
    source_nats += math.log((POSITION_STEP * geometry.spacing_m) ** 2 / geometry.area_m2)
    if yards.list_doubtful_removals(excess):
        return_nats = yards.compare_returns(marginal, slots, excess, *levels[:2])
        remembered = max(remembered, source_nats + return_nats)
    limits = remembered + PARAMETERS.exclusion_nats, stack + MARGIN_NATS, wide + max(margin, 0.0)
    return source_nats - sum_logs(np.array(limits))


def _measure_remnant(
    state: EngineState, meter: SourceMeter, track: Track, fit: Fit, first_s: int, arrival_s: int
) -> Measurement:
    """Return the excess since `first_s` over the rates before `arrival_s`.

    Those may hold the shadow of a vehicle that has left with the source. One that has not been
    classified yet shows as a drop from the rates of the preceding minutes.
    """
    earlier = [change for change in state.changes.values() if change.start[0] < arrival_s]
    settled_s = [c.start[1] + PAGE_S for c in earlier if c.kind is ChangeKind.SOURCE]
    lead_s = min(max([arrival_s - PARAMETERS.covered_deadline_s, *settled_s]), arrival_s)
    window, reference = (
        meter.measure_mean(track, fit, first_s, fit.end_s, known_s)
        for known_s in (arrival_s, lead_s)
    )
    drops_cps = window.excess - reference.excess
    squares = (drops_cps > np.sqrt(reference.variance)) * drops_cps**2
    squares += sum(c.excess**2 for c in earlier if c.kind is ChangeKind.OBSTRUCTION)
    return window._replace(variance=window.variance + SHADOW_SDS**2 * squares)


def _get_last_stay(state: EngineState, track: Track) -> Change | None:
    """Return the last change of `track`, unless it has expired or is a passage."""
    change = state.changes.get(track.earlier_change_ids[-1]) if track.earlier_change_ids else None
    return change if change and change.end != change.start else None
