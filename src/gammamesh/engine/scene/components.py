"""A component of a scene: a spatial signature times a time profile."""

import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gammamesh.engine.arrays import Floats, Point, Span
from gammamesh.engine.detection.hypotheses import IMPOSSIBLE
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene.detectors import Detectors
from gammamesh.engine.scene.kernels import score_timings, sum_scatter
from gammamesh.engine.scene.linearization import Linearization, build_linearization
from gammamesh.engine.scene.priors import ABSENT, Kind, evaluate_scale_prior
from gammamesh.engine.scene.signatures import (
    BEAM_ORDERS,
    DIPOLE_INDEXES,
    RADII_SPACINGS,
    SOURCE_TERM_COUNT,
    Signature,
    compute_patch_signature,
    compute_source_signature,
)
from gammamesh.engine.scene.time_axis import TimeAxis
from gammamesh.engine.scene.timing_priors import NEAR_S, get_timing_priors
from gammamesh.engine.scene.window import DRY_RISE, Window

BEAM_SD, BEAM_WEIGHT, MAX_BEAM_SD = 0.04, 3.0, 0.8
SCATTER_WEIGHT, MAX_SCATTER_SD = 7.0, 0.3
"""[tuned] The typical value, prior degrees of freedom and bound of each learned scale."""

UNEVEN_BEAM_SD, UNEVEN_SCATTER_SD = 0.1, 0.14
"""[tuned] A source with more of either may be several."""

POSITION_STEP_SHARE = 0.4
"""[tuned] Of a spacing, or of the distance to the detectors: the longest move in one step."""

PATCH_LIMITS = np.array(
    [[-math.inf, -math.inf, -0.8, -4.0, -4.0, -0.2], [math.inf, math.inf, 0.8, 4.0, 4.0, 3.0]]
)
MAX_DEPTH = 0.6
"""[physics] Bounds of a patch's shape and of a shadow's level, which a normal prior cannot hold."""

MASKED_STEP_SHARE, MASKED_FAULT_NATS = 0.1, 5.0
"""[tuned] A source that adds this share of a fault's step at its slot adds this to its cost."""

JUMP_SD = 0.25
"""[tuned] How much the newest level may differ, relative to its jump, at another time."""


class Anchor(NamedTuple):
    """A normal prior of a source's position and last log level, from other readings."""

    point: Point
    sd_m: float
    log_level: float
    log_sd: float


class Posterior(NamedTuple):
    """What a fit of `scene` says of one component.

    `step` is the Gauss-Newton step of its parameters, and `whitener.T @ whitener` their covariance,
    whose diagonal is `variances`.
    `scores` are those of further steps, after that step. Their information is `gram` [bins, bins]
    with the component's own signature, and `precisions` [slots] with its own profile.
    """

    window: Window
    scene: "Sequence[Component]"
    linearization: Linearization
    gram: Floats
    scores: Floats
    step: Floats
    whitener: Floats
    variances: Floats
    precisions: Floats


class Component(Struct, frozen=True, eq=False, kw_only=True, omit_defaults=True):
    """`log_levels[j]` holds before `changes[j]`, and the last one after all changes.

    `shape` is that of `signatures`. A fault or a group has only a position, and multiplies the
    backgrounds of its `members` by 1 + `sign` level. A beam has `members` too, and its position is
    followed by its source's. Each detector scatters about the signature by `scatter_sd`.
    A source that a neighbor reports has an `anchor`.
    `key` identifies a source that has a track, and is 0 otherwise. The search compares the
    component with its rivals again from `due_s` on. The last comparison found the best scene in
    which its presence differs to be `margin_nats` worse.
    """

    kind: Kind
    shape: Floats
    changes: tuple[Span, ...]
    log_levels: Floats
    scatter_sd: float
    beam_sd: float = BEAM_SD
    members: tuple[int, ...] = ()
    sign: float = 1.0
    anchor: Anchor | None = None
    key: int = 0
    due_s: int = 0
    margin_nats: float = 0.0

    @property
    def point(self) -> Point:
        return self.shape.item(0), self.shape.item(1)

    @property
    def changed_s(self) -> int:
        return self.changes[-1][0]

    @property
    def is_active_source(self) -> bool:
        return self.kind is Kind.SOURCE and self.log_levels.item(-1) > ABSENT

    @property
    def has_arrived(self) -> bool:
        """Whether it was absent at first. Otherwise the counts measure only its changes."""
        return self.log_levels.item(0) == ABSENT

    @property
    def has_risen(self) -> bool:
        """Whether its last change raised the rates."""
        is_positive = self.sign > 0 and self.kind is not Kind.SHADOW
        return (self.log_levels.item(-1) > self.log_levels.item(-2)) == is_positive

    @property
    def is_single_rise(self) -> bool:
        """Whether its only change is one that the arrival of sources could make too."""
        return self.has_risen and len(self.changes) == 1 and self.kind is not Kind.RAIN

    @property
    def is_uneven(self) -> bool:
        is_wide = self.beam_sd > UNEVEN_BEAM_SD or self.scatter_sd > UNEVEN_SCATTER_SD
        return self.kind is Kind.SOURCE and is_wide

    def compute_signature(self, detectors: Detectors) -> Signature:
        if self.kind is Kind.SOURCE:
            return compute_source_signature(detectors, self.shape, self.beam_sd)
        if self.kind in RADII_SPACINGS:
            return compute_patch_signature(detectors, self.kind, self.shape)
        rates_cps, members = np.zeros(len(detectors.levels_cps)), list(self.members)
        levels_cps = detectors.levels_cps
        if self.kind is Kind.BEAM:
            levels_cps = detectors.geometry.compute_responses(self.shape[None, 2:])[0]
        rates_cps[members] = self.sign * levels_cps[members]
        return Signature(rates_cps, np.empty((0, len(rates_cps))), np.empty(0))

    def clip_parameters(self) -> Self:
        """Return the component within its physical bounds."""
        if self.kind not in RADII_SPACINGS:
            return self
        start_s, end_s = self.changes[0]
        max_rise = DRY_RISE + PARAMETERS.max_rise_per_s * (end_s - start_s)
        lows, highs = PATCH_LIMITS[:, : len(self.shape)]
        max_level = MAX_DEPTH if self.kind is Kind.SHADOW else max_rise
        return replace(
            self,
            shape=np.minimum(np.maximum(self.shape, lows), highs),
            log_levels=np.minimum(self.log_levels, math.log(max_level)),
        )

    def predict_excess(self, detectors: Detectors, axis: TimeAxis) -> Floats:
        """Return the cps [bins, slots] that it adds, apart from any rain."""
        levels = np.exp(self.log_levels) * (self.kind is not Kind.RAIN)
        profile = (levels @ axis.get_profiles(self.changes)).cumsum()
        return np.outer(profile, self.compute_signature(detectors).rates_cps)

    def linearize(self, window: Window) -> Linearization:
        detectors, prior = window.detectors, window.priors[self.kind]
        # The position's prior is flat. This precision only bounds its Laplace integral.
        flat_precision = (2 * self._get_max_move_m(detectors)) ** -2
        part = Linearization(
            *build_linearization(
                *self.compute_signature(detectors),
                self.shape,
                np.exp(self.log_levels),
                window.axis.get_profiles(self.changes),
                prior.evaluate_levels(self.log_levels[self.log_levels > ABSENT]),
                flat_precision,
                self.scatter_sd,
            )
        )
        nats = part.nats + evaluate_scale_prior(self.beam_sd, BEAM_SD, BEAM_WEIGHT)
        nats += evaluate_scale_prior(self.scatter_sd, prior.scatter_sd, SCATTER_WEIGHT)
        if self.members:
            nats -= math.log(np.count_nonzero(detectors.is_used))
        else:
            is_source = self.kind is Kind.SOURCE
            nats += detectors.evaluate_position(self.point if is_source else detectors.bounds_m[0])
        if (anchor := self.anchor) and self.is_active_source:
            for index, error, sd in (
                (0, self.shape.item(0) - anchor.point[0], anchor.sd_m),
                (1, self.shape.item(1) - anchor.point[1], anchor.sd_m),
                (-1, self.log_levels.item(-1) - anchor.log_level, anchor.log_sd),
            ):
                part.precisions[index] += sd**-2
                part.gradient[index] -= error / sd**2
                nats -= (error / sd) ** 2 / 2
        return Linearization(nats, *part[1:])

    def _get_max_move_m(self, detectors: Detectors) -> float:
        """Far from the detectors, a signature is linear in the position over a longer distance."""
        outside_m = detectors.measure_outside_m(self.point)
        return POSITION_STEP_SHARE * max(detectors.spacing_m, outside_m)

    def retime(self, posterior: Posterior) -> tuple[float, Self, float]:
        """Return the marginalized log prior of the times, the likeliest times, and their gain.

        Those are `self` if they are the present ones. Only one change moves, which keeps them in
        order.
        """
        axis, rates_cps = posterior.window.axis, posterior.linearization.rates_cps
        spans_s, _, _, basis, pairs, scales = axis.timings
        gram = basis @ posterior.gram @ basis.T
        scores = basis @ (posterior.scores @ rates_cps)
        changes, nats, pending_nats = list(self.changes), 0.0, 0.0
        levels = [math.exp(log_level) for log_level in self.log_levels.tolist()]
        for index, (before, after) in enumerate(itertools.pairwise(levels)):
            present, jump = axis.find_timing(changes[index]), after - before
            is_free = index == len(changes) - 1 and (index == 0 or after > 0)
            priors = self.compute_timing_priors(posterior.window, index, posterior.scene)
            best, sum_nats, gain_nats = score_timings(
                gram, scores, pairs, scales, priors, present, jump, is_free * (JUMP_SD * jump) ** 2
            )
            if priors.item(present) <= IMPOSSIBLE or not math.isfinite(sum_nats):
                return ABSENT, self, 0.0
            nats += priors.item(present) + sum_nats
            # A time within a bin is from finer counts, and that bin has a variance to match.
            if changes[index][0] not in axis.edge_set_s:
                continue
            pending_nats += gain_nats
            if tuple(changes) == self.changes:
                changes[index] = spans_s.item(best, 0), spans_s.item(best, 1)
        is_same = tuple(changes) == self.changes
        return nats, self if is_same else replace(self, changes=tuple(changes)), pending_nats

    def compute_timing_priors(
        self, window: Window, index: int, scene: "Sequence[Component]"
    ) -> Floats:
        """Return the log prior of each of the window's timings for the change `index`.

        The changes of a source's anchors make its arrival likelier. Those are the stronger
        sources. Any other kind has all sources and the earlier rivals as anchors, or else a fault
        would gain by being classified as a source.
        """
        is_arrival = index == 0 and self.has_arrived
        others = [*window.frozen, *scene] if is_arrival else []
        anchors = [other for other in others if other.kind is Kind.SOURCE]
        if self.kind is Kind.SOURCE:
            own = max(self.log_levels.tolist())
            anchors = [c for c in anchors if max(c.log_levels.tolist()) > own]
        else:
            anchors += itertools.takewhile(lambda other: other is not self, others)
        anchors_s = tuple(sorted([start_s for other in anchors for start_s, _ in other.changes]))
        priors = get_timing_priors(
            window, self.kind, self.changes, index, anchors_s if is_arrival else None
        )
        if self.kind is Kind.FAULT and is_arrival and self.sign > 0:
            return priors - self._compute_fringe_costs(window, others)
        if self.kind is Kind.SHADOW and index == 0 and not is_arrival:
            return priors + window.detectors.get_yard_nats(self.point)
        return priors

    def _compute_fringe_costs(self, window: Window, scene: "Sequence[Component]") -> Floats:
        """Return the further cost of this fault at each timing, for the sources that mask it.

        A fault is favored so that a source needs its neighbors' corroboration. In another source's
        scatter they can give none, and a fault at that one's arrival is the rarer coincidence.
        """
        slots, starts_s = np.array(self.members[:1]), window.axis.timings.spans_s[:, 0]
        step_cps = math.exp(self.log_levels[1]) * window.detectors.levels_cps.item(slots.item())
        is_masked = np.zeros(len(starts_s), bool)
        for source in filter(lambda other: other.is_active_source, scene):
            response = window.detectors.geometry.compute_responses(source.shape[None, :2], slots)
            if math.exp(source.log_levels[-1]) * response.item() > MASKED_STEP_SHARE * step_cps:
                is_masked |= np.abs(starts_s - source.changed_s) <= 2 * NEAR_S
        return MASKED_FAULT_NATS * is_masked

    def apply_step(self, posterior: Posterior, damping: float) -> Self:
        """Return the component after `damping` times `posterior.step`, with new scales.

        Those follow MacKay (Bayesian interpolation, Neural Computation 4, 1992).
        """
        window, part = posterior.window, posterior.linearization
        count = 0 if self.members else len(self.shape)
        values, max_move_m = posterior.step.tolist(), self._get_max_move_m(window.detectors)
        move = math.hypot(*values[:2]) / max_move_m if count else 0.0
        scale = damping / max(1, move, *map(abs, values[min(count, 2) :]))
        shape = self.shape + scale * posterior.step[:count] if count else self.shape
        steps = iter(values[count:])
        log_levels = [
            x + scale * next(steps) if x > ABSENT else x for x in self.log_levels.tolist()
        ]

        observed, expected = sum_scatter(
            part.rates_cps, part.profiles[0], posterior.scores, posterior.precisions
        )
        squares = self.scatter_sd**4 * observed
        squares += SCATTER_WEIGHT * window.priors[self.kind].scatter_sd ** 2
        variance = squares / (max(self.scatter_sd**2 * expected, 0) + SCATTER_WEIGHT)
        beam_sd = self.beam_sd
        if self.kind is Kind.SOURCE:
            beams = slice(DIPOLE_INDEXES[0], count)
            terms = shape[beams] * BEAM_ORDERS
            shrinkage = float(posterior.variances[beams] @ part.precisions[beams])
            squares = float(terms @ terms) + BEAM_WEIGHT * BEAM_SD**2
            beam_sd = math.sqrt(squares / (max(len(terms) - shrinkage, 0) + BEAM_WEIGHT))
        return replace(
            self,
            shape=shape,
            log_levels=np.array(log_levels),
            beam_sd=min(beam_sd, MAX_BEAM_SD),
            scatter_sd=min(math.sqrt(variance), MAX_SCATTER_SD),
        ).clip_parameters()


def build_source(point: Point, strength_cps: float, onset_s: int, scatter_sd: float) -> Component:
    """Return an evenly shielded source that arrives at `onset_s`."""
    return Component(
        kind=Kind.SOURCE,
        shape=np.append(point, np.zeros(SOURCE_TERM_COUNT)),
        changes=((onset_s, onset_s),),
        log_levels=np.array([ABSENT, math.log(strength_cps)]),
        scatter_sd=scatter_sd,
    )
