"""The terms of a scene that stand still: a spatial signature times a time profile."""

import itertools
import math
from collections.abc import Sequence
from typing import Self

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gammamesh.engine.arrays import Floats, Point, Span
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene.detectors import Detectors
from gammamesh.engine.scene.priors import ABSENT, Kind, evaluate_scale_prior
from gammamesh.engine.scene.signatures import (
    HARMONICS,
    RADII_SPACINGS,
    SOURCE_TERM_COUNT,
    Signature,
    compute_patch_signature,
    compute_source_signature,
)
from gammamesh.engine.scene.terms import Linearization, Posterior, SlotTerm, Term
from gammamesh.engine.scene.time_axis import TimeAxis
from gammamesh.engine.scene.timing_priors import compute_timing_priors
from gammamesh.engine.scene.window import DRY_RISE, Window

BEAM_SD, BEAM_WEIGHT, MAX_BEAM_SD = 0.04, 3.0, 0.8
SCATTER_WEIGHT, MAX_SCATTER_SD = 7.0, 0.3
"""[tuned] The typical value, prior degrees of freedom and bound of each learned scale."""

UNEVEN_BEAM_SD, UNEVEN_SCATTER_SD = 0.1, 0.14
"""[tuned] A source with more of either may be several."""

DEAD_TIME_S, MAX_DEAD_SHARE = 1.5e-5, 0.5
"""[physics] The uncertainty of a counter's dead time, and the most of a rate that it is worth."""

POSITION_STEP_SPACINGS = 0.4
"""[tuned] The longest move of a position in one Gauss-Newton step."""

PATCH_LIMITS = np.array([math.inf, math.inf, 0.8, 4.0, 4.0])
MAX_DEPTH = 0.6
"""[physics] Bounds of a patch's shape and of a shadow's level, which a normal prior cannot hold."""

JUMP_SD = 0.25
"""[tuned] How much the newest level may differ, relative to its jump, at another time."""


class Component(Struct, frozen=True, eq=False, kw_only=True, omit_defaults=True):
    """`log_levels[j]` holds before `changes[j]`, and the last one after all changes.

    `shape` is that of `signatures`. A fault or a group has only a position, and multiplies the
    backgrounds of its `members` by 1 + `sign` level. Each detector scatters about the signature by
    `scatter_sd`. `key` identifies a source that has a track, and is 0 otherwise. The search
    compares the component with its rivals again from `due_s` on.
    """

    kind: Kind
    shape: Floats
    changes: tuple[Span, ...]
    log_levels: Floats
    scatter_sd: float
    beam_sd: float = BEAM_SD
    members: tuple[int, ...] = ()
    sign: float = 1.0
    key: int = 0
    due_s: int = 0

    @property
    def point(self) -> Point:
        return self.shape.item(0), self.shape.item(1)

    @property
    def is_active_source(self) -> bool:
        return self.kind is Kind.SOURCE and self.log_levels.item(-1) > ABSENT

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
        rates_cps[members] = self.sign * detectors.levels_cps[members]
        return Signature(rates_cps, np.empty((0, len(rates_cps))), np.empty(0))

    def clip_parameters(self) -> Self:
        """Return the component within its physical bounds."""
        if self.kind not in RADII_SPACINGS:
            return self
        start_s, end_s = self.changes[0]
        max_rise = DRY_RISE + PARAMETERS.max_rise_per_s * (end_s - start_s)
        max_level = MAX_DEPTH if self.kind is Kind.SHADOW else max_rise
        return replace(
            self,
            shape=self.shape.clip(-PATCH_LIMITS, PATCH_LIMITS),
            log_levels=self.log_levels.clip(None, math.log(max_level)),
        )

    def predict_excess(self, detectors: Detectors, axis: TimeAxis) -> Floats:
        levels = np.exp(self.log_levels) * (self.kind is not Kind.RAIN)
        profile = (levels @ axis.get_profiles(self.changes)).cumsum()
        return np.outer(profile, self.compute_signature(detectors).rates_cps)

    def linearize(self, window: Window) -> Linearization:
        """The parameters are the shape, unless it has `members`, and then the finite log levels.

        `columns[-1]` is therefore the signature.
        """
        detectors, prior = window.detectors, window.priors[self.kind]
        rates_cps, slopes, sds = self.compute_signature(detectors)
        levels, indicators = np.exp(self.log_levels), window.axis.get_profiles(self.changes)
        present, profile = np.flatnonzero(levels), levels @ indicators
        dead_shares = np.minimum(DEAD_TIME_S * levels.max() * rates_cps, MAX_DEAD_SHARE)
        densities, gradients, precisions = np.transpose(
            [prior.evaluate_level(log_level) for log_level in self.log_levels[present].tolist()]
        )
        nats = densities.sum() + evaluate_scale_prior(self.beam_sd, BEAM_SD, BEAM_WEIGHT)
        nats += evaluate_scale_prior(self.scatter_sd, prior.scatter_sd, SCATTER_WEIGHT)
        if self.members:
            nats -= math.log(np.count_nonzero(detectors.is_used))
        else:
            # The position's prior is flat. This precision only bounds its Laplace integral.
            flat = (2 * POSITION_STEP_SPACINGS * detectors.spacing_m) ** -2
            precisions = np.concatenate([[flat, flat], sds**-2, precisions])
            gradients = np.concatenate([[0, 0], -self.shape[2:] / sds**2, gradients])
            nats -= np.sum(np.log(sds) + 0.5 * (self.shape[2:] / sds) ** 2)
            is_source = self.kind is Kind.SOURCE
            nats += detectors.evaluate_position(
                self.shape[:2] if is_source else detectors.bounds_m[0]
            )
        return Linearization(
            float(nats),
            [SlotTerm(np.outer(profile, rates_cps), 1.0, self.scatter_sd**2 + dead_shares**2)],
            np.vstack([profile, levels[present, None] * indicators[present]]),
            np.append(np.zeros(len(slopes), np.int64), np.arange(1, len(present) + 1)),
            np.vstack([slopes * rates_cps, *[rates_cps] * len(present)]),
            np.diag(precisions),
            gradients,
        )

    def retime(self, posterior: Posterior) -> tuple[float, Self]:
        """One change moves in each fit, which keeps the changes in order."""
        spans_s, ramps, _, _ = posterior.window.axis.timings
        rates_cps = posterior.linearization.columns[-1]
        information = posterior.information @ rates_cps**2
        scores = ramps @ (posterior.scores @ rates_cps)
        precisions = (ramps @ information * ramps).sum(axis=1)
        changes, nats = list(self.changes), 0.0
        for index, jump in enumerate(np.diff(np.exp(self.log_levels)).tolist()):
            present = int(np.abs(spans_s - changes[index]).sum(axis=1).argmin())
            totals = scores + jump * (ramps @ (information @ ramps[present]))
            gains = jump * totals - jump**2 * precisions / 2
            if index == len(changes) - 1 and (index == 0 or self.log_levels[-1] > ABSENT):
                jump_precision = 1 / ((JUMP_SD * jump) ** 2 + 1e-12)
                gains += (totals - jump * precisions) ** 2 / (precisions + jump_precision) / 2
            priors = self.compute_timing_priors(posterior.window, index, posterior.scene)
            best = int((gains := gains + priors).argmax())
            if priors[present] == ABSENT or not math.isfinite(gains[best]):
                return ABSENT, self
            nats += priors[present] + math.log(np.exp(gains - gains[best]).sum())
            if tuple(changes) == self.changes:
                changes[index] = spans_s.item(best, 0), spans_s.item(best, 1)
        is_same = tuple(changes) == self.changes
        return nats, self if is_same else replace(self, changes=tuple(changes))

    def compute_timing_priors(self, window: Window, index: int, scene: Sequence[Term]) -> Floats:
        """Return the log prior of each of the window's timings for the change `index`.

        The changes of a source's anchors make its arrival likelier. Those are the stronger
        sources. Any other kind has all sources and the earlier rivals as anchors, or else a fault
        would gain by being classified as a source.
        """
        is_arrival = index == 0 and self.log_levels[0] == ABSENT
        others = [term for term in scene if isinstance(term, Component)] if is_arrival else []
        anchors = [other for other in others if other.kind is Kind.SOURCE]
        if self.kind is Kind.SOURCE:
            anchors = [c for c in anchors if c.log_levels.max() > self.log_levels.max()]
        else:
            anchors += itertools.takewhile(lambda other: other is not self, others)
        anchors_s = [start_s for other in anchors for start_s, _ in other.changes]
        return compute_timing_priors(
            window, self.kind, self.changes, index, anchors_s if is_arrival else None
        )

    def apply_step(self, posterior: Posterior, damping: float) -> Self:
        """The scales follow MacKay (Bayesian interpolation, Neural Computation 4, 1992)."""
        window, linearization, step = posterior.window, posterior.linearization, posterior.step
        count = 0 if self.members else len(self.shape)
        max_move_m = POSITION_STEP_SPACINGS * window.detectors.spacing_m
        move = math.hypot(*step[:2]) / max_move_m if count else 0.0
        step = step * damping / max(1, np.abs(step[min(count, 2) :]).max(), move)
        shape, log_levels = self.shape.copy(), self.log_levels.copy()
        shape[:count] += step[:count]
        log_levels[np.isfinite(log_levels)] += step[count:]

        profile = linearization.profiles[0]
        squares = (self.scatter_sd * linearization.columns[-1]) ** 2
        observed = squares @ (profile @ posterior.scores) ** 2
        bins = np.flatnonzero(profile)
        information = posterior.information[bins[:, None], bins] @ squares
        expected = max(profile[bins] @ information @ profile[bins], 0)
        prior_squares = SCATTER_WEIGHT * window.priors[self.kind].scatter_sd ** 2
        variance = (self.scatter_sd**2 * observed + prior_squares) / (expected + SCATTER_WEIGHT)
        beam_sd = self.beam_sd
        if self.kind is Kind.SOURCE:
            beams = slice(count - 2 * len(HARMONICS), count)
            energy = np.sum((shape[beams].reshape(2, -1) * HARMONICS) ** 2)
            variances = (posterior.whitener[:, beams] ** 2).sum(axis=0)
            dimension = max((1 - linearization.precision.diagonal()[beams] * variances).sum(), 0)
            beam_sd = math.sqrt((energy + BEAM_WEIGHT * BEAM_SD**2) / (dimension + BEAM_WEIGHT))
        return replace(
            self,
            shape=shape,
            log_levels=log_levels,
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
