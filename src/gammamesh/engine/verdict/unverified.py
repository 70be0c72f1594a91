"""Names the cause of each open cell, and groups such cells into an operator's items."""

import math
from collections.abc import Iterable

import numpy as np

from gammamesh.engine.arrays import Flags, Floats, Indexes, Point, Span
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import Change, ChangeKind
from gammamesh.engine.background.history import Fit
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState, OpenCell
from gammamesh.engine.tracking.track import TrackState
from gammamesh.engine.verdict.coverage import CONTAINED_SHARE, NO_LIMIT_CPS, CellTable
from gammamesh.model.decision import Acceptance, Cause, UnverifiedItem
from gammamesh.model.status import DetectorFault

MAX_ITEM_COUNT = 4
ITEM_REACH = 1.5
"""In spacings: the least radius of an acceptance, and half of the largest of an item."""

HIGH_REACH = 0.7
"""In spacings: a source that raises one detector far more than the others is this close to it."""

ONSET_BIN_COUNT = 2
NO_CHANGE = -1
HIDING_VARIANCE_RATIO = 0.1
"""A variance of this times the squared target strength takes half of a detector's information."""

RAIN_LOSS, CHANCE_LOSS, WET_OUTAGE_LOSS = 0.3, 0.03, 0.25
"""[tuned] The shares of the information that a cause must take to be named: in rain, in dry
weather, and the weight of missing readings in rain once all detectors are back."""

STRONG_RATIO = 5.0
"""[spec] A source of this many times the target strength is a strong one to an operator."""

STANDING_VARIANCE_RATIO = 1e-3
"""[tuned] Of a change's prior variance: what it still adds long after its start."""


def find_accepted(
    geometry: Geometry, acceptances: Iterable[Acceptance], points: Floats, onsets_s: int | Indexes
) -> Flags:
    """Return which onsets at `points` an acceptance waives. `onsets_s` broadcasts with them."""
    is_accepted = np.zeros(np.broadcast_shapes(len(points), np.shape(onsets_s)), bool)
    for item in acceptances:
        radius_m = max(item.radius_m, ITEM_REACH * geometry.spacing_m)
        is_inside = np.hypot(*(points - (item.x_m, item.y_m)).T) <= radius_m
        is_accepted |= is_inside & (onsets_s <= item.time_s) & (not item.is_revoked)
    return is_accepted


def build_item(point: Point, radius_m: float, since_s: int, cause: Cause) -> UnverifiedItem:
    x_m, y_m, radius_m = (round(float(value), 1) for value in (*point, radius_m))
    return UnverifiedItem(x_m=x_m, y_m=y_m, radius_m=radius_m, since_s=since_s, cause=cause)


def find_item(items: Iterable[UnverifiedItem], point: Point) -> UnverifiedItem | None:
    """Return the first of `items` whose circle holds `point`."""
    return next((i for i in items if math.dist((i.x_m, i.y_m), point) <= i.radius_m), None)


def group_cells(geometry: Geometry, cells: list[OpenCell]) -> list[UnverifiedItem]:
    """Cover `cells` with circles: possible sources, then the oldest. More follow later."""
    cells = sorted(
        cells, key=lambda c: (c.cause is not Cause.POSSIBLE_SOURCE, c.onset_s, -c.limit_cps)
    )
    is_source = np.array([cell.cause is Cause.POSSIBLE_SOURCE for cell in cells])
    points = np.array([(cell.x_m, cell.y_m) for cell in cells]).reshape(-1, 2)
    is_left, items = np.ones(len(cells), bool), list[UnverifiedItem]()
    while is_left.any() and len(items) < MAX_ITEM_COUNT:
        first = int(is_left.argmax())
        reach_m = 2 * ITEM_REACH * geometry.spacing_m
        is_member = is_left & (np.hypot(*(points - points[first]).T) <= reach_m)
        is_member &= is_source == is_source[first]
        x_m, y_m = center = points[is_member].mean(axis=0)
        radius_m = np.hypot(*(points[is_member] - center).T).max() + geometry.cell_m
        items.append(build_item((x_m, y_m), radius_m, cells[first].onset_s, cells[first].cause))
        is_left &= ~is_member
    return items


def describe_cells(
    geometry: Geometry,
    table: CellTable,
    state: EngineState,
    fit: Fit,
    silent: Flags,
    index: int,
    cells: Indexes,
) -> list[OpenCell]:
    """Name what takes most of the information of each of `cells` about an onset in bin `index`.

    Each cause has a loss [slots], the share of a detector's information that it removes. If none
    removes much, the counts themselves are too high, which is a possible source.
    """
    first_s, end_s = fit.edges_s[index : index + 2].tolist()
    is_wet = bool(fit.weathers[index:, smoother.PEAK].max() > PARAMETERS.dry_field)
    is_masked = np.zeros(len(silent), bool)
    is_masked[[slot for slot, q in state.quarantines.items() if q.end_s > first_s]] = True
    missing = np.maximum(_measure_missing(fit, index), silent) * ~is_masked
    causes = [
        (
            _name_wetness(state, fit, table.target_cps) if is_wet else Cause.POSSIBLE_SOURCE,
            NO_CHANGE,
        ),
        (Cause.DETECTOR, NO_CHANGE),
        (Cause.OUTAGE, NO_CHANGE),
    ]
    losses = [
        np.full(len(silent), RAIN_LOSS if is_wet else CHANCE_LOSS),
        is_masked,
        missing * (WET_OUTAGE_LOSS if is_wet and not silent.any() else 1),
    ]
    for key, change in state.changes.items():
        is_near = any(
            span
            and span[0] <= end_s + PARAMETERS.slow_deadline_s
            and first_s - PARAMETERS.covered_deadline_s <= span[1]
            for span in (change.start, change.end)
        )
        if is_near or change.end is None:
            variances = change.variance + (change.kind is ChangeKind.SOURCE) * change.excess**2
            variances = variances * (1 if is_near else STANDING_VARIANCE_RATIO)
            cause = name_change(state, change, table.target_cps, is_wet=is_wet)
            causes.append((cause, key if change.end is None else NO_CHANGE))
            losses.append(variances / (variances + HIDING_VARIANCE_RATIO * table.target_cps**2))
    shares = table.responses[cells] ** 2
    choices = (np.array(losses)[:, table.slots[cells]] * shares).sum(axis=2).argmax(axis=0)
    # Until its neighbors exclude a source for the onset of its step, a high detector may see one.
    high_slots = list_high_slots(state, get_onset_span(fit, index))
    choices[compute_shares(geometry, table, high_slots)[cells] < 1] = len(causes)
    causes.append((Cause.POSSIBLE_SOURCE, NO_CHANGE))
    limits = state.limits[index, cells] if index < len(state.limits) else [math.inf] * len(cells)
    return [
        OpenCell(x_m, y_m, first_s, min(float(limit), NO_LIMIT_CPS), *causes[choice])
        for (x_m, y_m), limit, choice in zip(
            table.points[cells].tolist(), limits, choices.tolist(), strict=True
        )
    ]


def get_onset_span(fit: Fit, index: int) -> Span:
    """Return when the quarantine of a step in bin `index` starts: up to ONSET_BIN_COUNT earlier."""
    first = index - ONSET_BIN_COUNT
    first_s = fit.edges_s[first] if first >= 0 else fit.edges_s[0] - PARAMETERS.history_s
    return int(first_s), int(fit.edges_s[index + 1])


def list_high_slots(state: EngineState, span: Span) -> list[int]:
    """Return the slots that still read high, and whose quarantine starts in `span`."""
    return [
        slot
        for slot, quarantine in state.quarantines.items()
        if quarantine.fault is DetectorFault.HIGH
        and quarantine.end_s > state.time_s
        and span[0] <= quarantine.first_s < span[1]
    ]


def compute_shares(geometry: Geometry, table: CellTable, high_slots: list[int]) -> Floats:
    """Return the part of a source's excess that each cell must exclude.

    Each of `high_slots` may be beside a container, which hides a part of the source's fringe.
    """
    shares = np.ones(len(table.points))
    for slot in high_slots:
        distances_m = np.hypot(*(table.points - geometry.get_point(slot)).T)
        shares[distances_m < HIGH_REACH * geometry.spacing_m] = CONTAINED_SHARE
    return shares


def _measure_missing(fit: Fit, index: int) -> Floats:
    """Return the share [slots] of the readings that is missing before or after bin `index`."""
    first_s, end_s = fit.edges_s[index : index + 2].tolist()
    first = fit.find_bin(first_s - PARAMETERS.covered_deadline_s)
    ends = fit.find_bin(end_s + PARAMETERS.covered_deadline_s), len(fit.edges_s) - 1
    delivery: Floats = np.min(
        [
            fit.sums[1, low:high].sum(axis=0) / (fit.edges_s[high] - fit.edges_s[low])
            for low, high in ((first, index + 1), (index, ends[0]), (index, ends[1]))
            if low < high
        ],
        axis=0,
    )
    return 1 - delivery


def list_strong_starts(state: EngineState, target_cps: float) -> list[Span]:
    """Return when each standing or moving source of STRONG_RATIO times `target_cps` arrived."""
    return [
        (track.first_s, track.found_s)
        for track in state.tracks
        if track.state is not TrackState.ENDED
        and track.estimate.strength_cps >= STRONG_RATIO * target_cps
    ]


def _follows_strong_source(state: EngineState, target_cps: float, span: Span) -> bool:
    """Return whether `span` is within the covered deadline of a strong source's arrival."""
    reach_s = PARAMETERS.covered_deadline_s
    return any(
        first_s - reach_s <= span[1] and span[0] <= found_s + reach_s
        for first_s, found_s in list_strong_starts(state, target_cps)
    )


def _name_wetness(state: EngineState, fit: Fit, target_cps: float) -> Cause:
    """A field that rose as a strong source arrived is that source's scatter."""
    dry = np.flatnonzero(fit.weathers[:-1, smoother.PEAK] <= PARAMETERS.dry_field)
    if len(dry) and _follows_strong_source(state, target_cps, tuple(fit.edges_s[dry[-1] :][:2])):
        return Cause.STRONG_NEIGHBOR
    return Cause.RAIN


def name_change(state: EngineState, change: Change, target_cps: float, *, is_wet: bool) -> Cause:
    """While a known source stands, an excess that fits nothing may be its scatter.

    So may a drop that comes with a strong one, where the fit overstates that source's fringe.
    """
    if _follows_strong_source(state, target_cps, change.start):
        return Cause.STRONG_NEIGHBOR
    kinds = {other.kind for other in state.changes.values()}
    if change.kind is ChangeKind.DISTURBANCE and not change.excess.any():
        # It passed for a departure, which is a likely cause only among other obstructions.
        is_yard = ChangeKind.OBSTRUCTION in kinds or len(state.site_memory.obstruction_sites) > 1
        return Cause.OBSTRUCTION if is_yard else Cause.POSSIBLE_SOURCE
    if change.kind is ChangeKind.OBSTRUCTION or change.excess.sum() < 0:
        return Cause.OBSTRUCTION
    if any(
        other.kind is ChangeKind.SOURCE and other.end is None for other in state.changes.values()
    ):
        return Cause.STRONG_NEIGHBOR
    return Cause.RAIN if is_wet and change.kind is not ChangeKind.SOURCE else Cause.POSSIBLE_SOURCE
