"""Faults that several detectors share, as rivals of a source.

Detectors on one power feed, cable or gateway can step together. The others do not rise at all,
whereas a source lifts its surroundings. Such a group is either a compact set of detectors that
rise by about the same fraction, or the detectors that have just shared an outage, each of which
may restart with an excess of its own (journal/counter-groups.md).
"""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Flags, Floats, Indexes, Span, compile_kernel
from gammamesh.engine.background.changes import find_bins
from gammamesh.engine.background.history import Fit
from gammamesh.engine.background.readings import PAGE_S
from gammamesh.engine.counters.rises import MANY_COUNT
from gammamesh.engine.detection.contrast import Contrast
from gammamesh.engine.detection.hypotheses import (
    FAULT_LOG_DENSITY,
    IMPOSSIBLE,
    LOG_ROOT_TWO_PI,
    add_scatter,
    sum_logs,
)
from gammamesh.engine.detection.time_courses import measure_fall
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS

GROUP_NATS = 4.5
"""[tuned] Odds against any one compact group's step, relative to one detector's.

Still lower odds delay the sources that lie between three detectors (journal/counter-groups.md).
"""
RESTART_NATS, MAX_SETTLING_NATS = -1.5, 4.0
"""[tuned] Odds of high counts after a shared outage, relative to one detector's step in it, and the
most that their fall adds. A source may leave too, and higher odds lose those that do."""
UNCERTAIN_NATS = PARAMETERS.exclusion_nats / 2
"""[tuned] The most that an uncertain group leads a source by: enough to delay, not to refute."""
MIN_GROUP_SIZE, MAX_GROUP_SIZE = 3, 40
"""[physics] Two detectors are independent faults. More than a gateway serves are weather."""
DOUBLED_SHARE = 0.75
"""[spec] No fault doubles MANY_COUNT detectors. This is that rise, less its early noise."""
GAP_NATS = 1.5
"""[tuned] Odds against each healthy detector inside a group.

A line of detectors thus has long odds: in a logger's row, a passing source lifts one too.
"""
REACH_SPACINGS = 8.0
"""[physics] The widest group."""
SCATTER_SDS, RESTART_SCATTER_SDS = (0.05, 0.15), (0.25, 0.6, 1.5)
"""[tuned] Spreads of the members' steps. Each is equally likely."""
MIN_MEMBER_SHARE = 0.4
"""[tuned] Of a group's rise. A lower member only pads out a source's two nearest detectors."""
COMMON_ERROR = 0.05
"""[physics] Of the median relative rise in a few seconds, with a group among the detectors."""
MAX_RING_SHARE, RING_COUNT = 0.4, 8
"""[physics] Of a group's rise. If the detectors around it rise more, a distant source lifts all."""


@compile_kernel
def _measure_squares(positions: Floats, point: Floats) -> Floats:
    squares_m2: Floats = (positions[:, 0] - point[0]) ** 2 + (positions[:, 1] - point[1]) ** 2
    return squares_m2


@compile_kernel
def weigh_shape(positions: Floats, members: Indexes) -> float:
    """Return the odds in nats against the group `members` of the detectors at `positions`."""
    squares_m2 = _measure_squares(positions, positions[members].sum(axis=0) / len(members))
    return float(GAP_NATS * ((squares_m2 <= squares_m2[members].max()).sum() - len(members)))


@compile_kernel
def _order_connected(sigmas: Floats, positions: Floats, first: int, count: int) -> Indexes:
    """Return `count` detectors from `first` on, each the highest one beside the earlier ones."""
    order, priorities = np.empty(count, np.int64), np.full(len(sigmas), IMPOSSIBLE)
    is_free, member = np.ones(len(sigmas), np.bool_), first
    for index in range(count):
        order[index], is_free[member], priorities[member] = member, False, IMPOSSIBLE
        for other in np.argsort(_measure_squares(positions, positions[member]))[: RING_COUNT + 1]:
            if is_free[other]:
                priorities[other] = sigmas[other]
        member = int(priorities.argmax())
        if priorities[member] == IMPOSSIBLE:
            return order[: index + 1]
    return order


@compile_kernel
def select_group(
    rises: Floats, weights: Floats, positions: Floats, first: int
) -> tuple[Indexes, float]:
    """Return the likeliest connected group that contains `first`, and `weigh_shape` of it.

    `weights` are the inverse variances of the relative `rises`. Equal rises have the log likelihood
    ratio (sum of w r)^2 / (2 sum of w).
    """
    max_count = min(MAX_GROUP_SIZE, len(rises) // 2)
    order = _order_connected(rises * np.sqrt(weights), positions, first, max_count)
    best_count, best_nats, best_cost = 0, IMPOSSIBLE, 0.0
    score = information = 0.0
    for count in range(1, len(order) + 1):
        score += weights[order[count - 1]] * rises[order[count - 1]]
        information += weights[order[count - 1]]
        is_alike = rises[order[:count]].min() > MIN_MEMBER_SHARE * score / information > 0
        if count >= MIN_GROUP_SIZE and is_alike:
            cost = weigh_shape(positions, order[:count])
            nats = score * score / (2 * information) - cost
            if nats > best_nats:
                best_count, best_nats, best_cost = count, nats, cost
    return order[:best_count], best_cost


@compile_kernel
def _measure_ring(rises: Floats, positions: Floats, members: Indexes) -> float:
    """Return the mean rise of the detectors nearest to `members`, above the farthest ones'."""
    squares_m2 = _measure_squares(positions, positions[members[0]])
    for member in members:
        squares_m2 = np.minimum(squares_m2, _measure_squares(positions, positions[member]))
    squares_m2[members] = -1
    others = np.argsort(squares_m2)[len(members) :]
    count = min(max(len(members), RING_COUNT), len(others) // 2)
    return float(rises[others[:count]].mean() - rises[others[-count:]].mean()) if count else 0.0


class Group(NamedTuple):
    """The Bayes factor of a shared step, per detector, and its slots from the highest z on."""

    nats: float = IMPOSSIBLE
    slots: tuple[int, ...] = ()


class Restart(NamedTuple):
    """The slots that have shared an outage, and the odds that they returned with high counts."""

    is_member: Flags
    nats: float


def find_restart(fit: Fit, onset: Span, index: int, excess: Floats) -> Restart | None:
    """Return the outage around the `onset` of `excess` [slots] at bin `index`, if it has one.

    Its slots lack more readings than a vehicle's shadow removes.
    """
    bins = find_bins(fit.edges_s, (onset[0] - PAGE_S, onset[1] + PAGE_S))
    missing_s = np.diff(fit.edges_s)[bins].sum() - fit.sums[1, bins].sum(axis=0)
    is_member = missing_s > PARAMETERS.shadow_s
    if not is_member[excess.argmax()]:
        return None
    settling_nats = min(max(measure_fall(fit, excess, index), 0), MAX_SETTLING_NATS)
    return Restart(is_member, RESTART_NATS + settling_nats)


def integrate_group(
    geometry: Geometry,
    contrast: Contrast,
    levels_cps: Floats,
    slot: int,
    excess: Floats,
    restart: Restart | None = None,
) -> Group:
    """Return the likelier of a compact group's step in `contrast`, and that of a `restart`.

    The group is near the peak's `slot`, and contains the detector that gives most evidence of the
    source's `excess` [slots].
    """
    distances = geometry.compute_distances_m(geometry.get_point(slot)) / geometry.spacing_m
    slots = np.flatnonzero((contrast.weights > 0) & (levels_cps > 0) & (distances < REACH_SPACINGS))
    if len(slots) < MIN_GROUP_SIZE + RING_COUNT:
        return Group()
    rises, positions = contrast.steps[slots] / levels_cps[slots], geometry.positions[slots]
    common_rise = np.median(rises)
    if common_rise > contrast.field_limit + COMMON_ERROR:  # no rain lifts the others so fast
        return Group()
    rises -= common_rise
    weights = contrast.weights[slots] * levels_cps[slots] ** 2
    first = int((weights * rises * excess[slots] / levels_cps[slots]).argmax())
    members, shape_nats = select_group(rises, weights, positions, first)
    options: list[tuple[Indexes, tuple[float, ...], float]] = []
    options.append((members, SCATTER_SDS, -GROUP_NATS - shape_nats))
    if restart is not None and restart.is_member[slots[first]]:
        members = np.flatnonzero(restart.is_member[slots])
        if 1 < len(members) <= min(MAX_GROUP_SIZE, len(slots) // 2):
            options.append((members, RESTART_SCATTER_SDS, restart.nats))
    best = Group()
    for members, scatter_sds, prior_nats in options:
        rise = float(weights[members] @ rises[members] / (weights[members].sum() + 1e-30))
        if rise <= 0 or (len(members) >= MANY_COUNT and rise > DOUBLED_SHARE):
            continue
        if _measure_ring(rises, positions, members) <= MAX_RING_SHARE * rise:
            own = slots[members[np.argsort(-(rises * np.sqrt(weights))[members])]]
            nats = _integrate_steps(contrast, own, rise * levels_cps[own], scatter_sds)
            best = max(best, Group(nats + prior_nats, tuple(own.tolist())))
    return best


def _integrate_steps(
    contrast: Contrast, slots: Indexes, steps: Floats, scatter_sds: tuple[float, ...]
) -> float:
    """Return the Bayes factor of a multiple of about `steps` at `slots`.

    Its logarithm is uniform, as one faulty detector's is. The rain field is integrated out for this
    pattern, because the rough field that a source needs to fit a group would hide the quiet ring.
    """
    template, terms = np.zeros(len(contrast.steps)), []
    template[slots] = steps
    for marginal in contrast.marginalize_each(template):
        selected = marginal.select(slots)
        for sd in scatter_sds:
            ratio, scores, information = add_scatter(*selected, (sd * steps) ** 2)
            sigmas = float(steps @ scores) / math.sqrt(steps @ information @ steps + 1e-30)
            sigmas = max(sigmas, 1.0)
            ratio += sigmas**2 / 2 - math.log(sigmas)
            terms.append(marginal.log_weight + ratio - math.log(len(scatter_sds)))
    return sum_logs(np.array(terms)) + LOG_ROOT_TWO_PI + FAULT_LOG_DENSITY
