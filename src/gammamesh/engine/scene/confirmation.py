"""Decides whether a source of the scene is certain enough for a track of its own."""

import math

import numpy as np

from gammamesh.engine.arrays import NEVER_S, Floats, Indexes
from gammamesh.engine.background.changes import ChangeKind
from gammamesh.engine.detection.thresholds import Thresholds
from gammamesh.engine.detection.yards import Yards
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents.association import BORDER_REACH
from gammamesh.engine.incidents.identity import SAME_SOURCE_REACH
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene.components import Component
from gammamesh.engine.scene.estimates import estimate_source, measure_drift_lead, measure_presence
from gammamesh.engine.scene.fit import SceneFit
from gammamesh.engine.scene.priors import Kind
from gammamesh.engine.scene.proposals import NEIGHBOR_SPACINGS
from gammamesh.engine.scene.search import HYSTERESIS_NATS, MARGIN_LIMIT_NATS, MIN_AGE_S
from gammamesh.engine.scene.timing_priors import NEAR_S
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.track import TrackState
from gammamesh.engine.tracking.tracker import SETTLING_S, Tracker

AGE_MARGIN_NATS, AGE_MARGIN_S = 1.5, 60
"""[tuned] A source needs a further margin that grows to the first by the second age. Each review
tests it again, so the misfit of another source crosses 0 sooner or later. One that no
other overlaps needs it at once, because the classifier can see it too."""

SKEW_NATS_PER_SD = 25.0
"""[physics] The fit takes a source's scatter as normal, and it is lognormal. At the threshold, that
overstates a rise by this much more for each unit of scatter above the typical one."""

MIN_STRENGTH_SHARE = 0.5
"""[tuned] Of a target source. A weaker one may be the misfit of another, so it stays a suspect."""

RECENT_S = 60
"""[tuned] A source is present if the counts exclude that it left before the last this long."""

PASSAGE_SPACINGS = 4.0
"""[physics] A source this close to one that has just weakened or moved may be that one."""

OUTSIDE_SPACINGS = 0.5
"""[physics] Beyond the outermost detectors by this much, a source looks like a shower's side."""

MAX_RADIUS_SPACINGS = 1.5
"""[tuned] A source with a wider circle rests on one detector."""

MASKING_SHARE, PEAK_SLOT_COUNT = 0.1, 3
"""[tuned] Other sources that add this share of a source's highest excesses can hide it."""


class Confirmation:
    def __init__(
        self, geometry: Geometry, thresholds: Thresholds, state: EngineState, tracker: Tracker
    ) -> None:
        self._geometry, self._thresholds = geometry, thresholds
        self._state, self._tracker = state, tracker

    def is_confirmed(self, fit: SceneFit, source: Component) -> bool:
        """Return whether `source` has beaten its rivals, and stands still among the detectors.

        Its prior holds the alarm threshold. In rain it needs the classifier's further margin, and
        what is left of a weakened source needs HYSTERESIS_NATS. So does a margin whose revision is
        overdue, as it is while many sources share the budget of fits.
        """
        window, thresholds = fit.window, self._thresholds
        age_s, axis = window.axis.end_s - source.changed_s, window.axis
        is_wet = (
            np.abs(window.rise[axis.edges_s[1:] >= source.changed_s]).max() > PARAMETERS.dry_field
        )
        margin_nats = thresholds.get_alarm(age_s, is_wet=bool(is_wet)) - thresholds.alarm
        is_early = age_s < AGE_MARGIN_S and self.is_overlapped(fit, source)
        margin_nats += AGE_MARGIN_NATS * (age_s / AGE_MARGIN_S if is_early else 1)
        margin_nats += _compute_skew_nats(fit, source)
        margin_nats += HYSTERESIS_NATS * (len(source.changes) > 1)
        margin_nats += HYSTERESIS_NATS * (source.due_s <= axis.end_s)
        if source.due_s == 0 or source.margin_nats < margin_nats or age_s < MIN_AGE_S:
            return False
        if source.changed_s not in axis.edge_set_s:  # the counts that could date it have expired
            return False
        faint_cps = window.priors[Kind.SOURCE].levels[0][1]
        if math.exp(source.log_levels[-1]) < MIN_STRENGTH_SHARE * faint_cps:
            return False
        spacing_m = self._geometry.spacing_m
        if any(
            other.due_s == 0
            and math.dist(other.point, source.point) < NEIGHBOR_SPACINGS * spacing_m
            for other in fit.scene
        ):
            return False
        if any(self._may_be_misfit(source, other) for other in fit.scene):
            return False
        if not (self.is_located(fit, source) and self.is_present(fit, source)):
            return False
        return not (self.may_be_passing(fit, source) or self._may_be_drift(fit, source))

    def _may_be_drift(self, fit: SceneFit, source: Component) -> bool:
        """Return whether a new, stronger source moves, which `source` may be the misfit of.

        No component moves, and the tracker needs up to SETTLING_S to tell that a slow source does.
        Until then its drift fits better than one of the later components beside it.
        """
        reach_m = NEIGHBOR_SPACINGS * self._geometry.spacing_m
        return any(
            measure_drift_lead(fit, later, mover) > 0
            for mover in fit.scene
            if mover.key and mover.is_active_source and mover.log_levels[-1] > source.log_levels[-1]
            if fit.window.axis.end_s - SETTLING_S < mover.changed_s < source.changed_s
            if math.dist(mover.point, source.point) < reach_m
            for later in fit.scene
            if not later.key and later.changed_s > mover.changed_s
            if math.dist(mover.point, later.point) < reach_m
        )

    def _may_be_misfit(self, source: Component, other: Component) -> bool:
        """Return whether `source` may be the error of a beam's wedge, or of a removal's ramp."""
        if other.kind is Kind.BEAM and other.changes == source.changes:
            slots = self._geometry.compute_distances_m(source.point).argsort()[:PEAK_SLOT_COUNT]
            return not set(other.members).isdisjoint(slots.tolist())
        is_near = (
            math.dist(other.point, source.point) < SAME_SOURCE_REACH * self._geometry.spacing_m
        )
        return (other.kind is Kind.SOURCE and is_near and not other.has_arrived) and any(
            start_s < end_s and start_s - NEAR_S <= source.changed_s <= end_s + NEAR_S
            for start_s, end_s in other.changes
        )

    def is_located(self, fit: SceneFit, source: Component) -> bool:
        """Return whether `source` lies among the detectors, and more than one of them shows it."""
        radius_m = estimate_source(fit, source).estimate.radius_m
        is_sharp = radius_m < MAX_RADIUS_SPACINGS * self._geometry.spacing_m
        return is_sharp and self.is_among_detectors(fit, source)

    def is_among_detectors(self, fit: SceneFit, source: Component) -> bool:
        outside_m = fit.window.detectors.measure_outside_m(source.point)
        return outside_m < OUTSIDE_SPACINGS * self._geometry.spacing_m

    def is_present(self, fit: SceneFit, source: Component, ended_s: int = 0) -> bool:
        """Return whether the counts exclude that `source` has left.

        That needs more if a track at its position has ended, or is about to, at `ended_s`.
        """
        reach_m = SAME_SOURCE_REACH * self._geometry.spacing_m
        for change in self._state.changes.values():
            is_near = (
                change.kind is ChangeKind.SOURCE and math.dist(change.point, source.point) < reach_m
            )
            if is_near and change.end is not None and not source.key:
                ended_s = max(ended_s, change.end[1])
        nats = measure_presence(fit, source, max(fit.window.axis.end_s - RECENT_S, ended_s))
        return source.has_arrived and nats >= (
            PARAMETERS.change_nats if ended_s else PARAMETERS.exclusion_nats
        )

    def is_masked(self, fit: SceneFit, source: Component) -> bool:
        """Return whether other sources can hide `source` from the classifier.

        Otherwise the classifier decides, because it knows more shapes of rain and obstructions.
        """
        is_coincident = has_coincident_change(fit, source, NEAR_S)
        return is_coincident or len(source.changes) > 1 or self.is_overlapped(fit, source)

    def is_foreign(self, fit: SceneFit, source: Component) -> bool:
        """Return whether `source` is outside the region, and beside a neighbor's reported source.

        That neighbor reads all sides of both, so it is the one to tell them apart.
        """
        spacing_m = self._geometry.spacing_m
        return self._geometry.get_distance_outside_m(
            source.point
        ) > BORDER_REACH * spacing_m and any(
            other.anchor and math.dist(other.point, source.point) < NEIGHBOR_SPACINGS * spacing_m
            for other in fit.scene
        )

    def is_overlapped(self, fit: SceneFit, source: Component, last_s: int = NEVER_S) -> bool:
        """Return whether other sources add, or have added, MASKING_SHARE of its highest rates.

        Those that arrived after `last_s` do not count.
        """
        rates_cps, slots = _compute_peak(fit, source)
        others_cps = sum(
            math.exp(other.log_levels.max()) * posterior.linearization.rates_cps[slots].sum()
            for other, posterior in zip(fit.scene, fit.posteriors, strict=True)
            if other.kind is Kind.SOURCE and other is not source and other.changes[0][0] <= last_s
            if other.has_arrived or self._is_certain_removal(other, source, rates_cps)
        )
        return bool(others_cps > MASKING_SHARE * rates_cps[slots].sum())

    def _is_certain_removal(self, removal: Component, source: Component, rates_cps: Floats) -> bool:
        """Return whether `removal` is no stack's arrival, whose departure `source` could be.

        One whose first counts left that in doubt must lead a shadow by more.
        """
        is_doubtful = Yards(self._geometry, self._state).list_doubtful_removals(rates_cps)
        (start_s, end_s), *others = removal.changes
        is_recent = 0 <= source.changed_s - end_s < PARAMETERS.slow_deadline_s
        is_sudden = start_s == end_s and not others
        min_nats = MARGIN_LIMIT_NATS if is_doubtful else HYSTERESIS_NATS
        return is_sudden and is_recent and removal.margin_nats >= min_nats

    def may_be_passing(self, fit: SceneFit, source: Component) -> bool:
        """Return whether a source near `source` is moving, or may have begun to move."""
        first_s = self._state.time_s - SETTLING_S
        points = [
            track.course.point if track.course else track.estimate.point
            for track in self._state.tracks
            if track.state is TrackState.MOVING
            or self._tracker.is_fading(track)
            or (track.ended_s is not None and track.found_s > first_s)
        ]
        points += [
            other.point
            for other in fit.scene
            if other.kind is Kind.SOURCE
            and other is not source
            and other.changed_s > first_s
            and other.log_levels[-1] < other.log_levels[-2]
        ]
        reports = filter(None, (incident.report for incident in self._state.incidents))
        points += [(report.x_m, report.y_m) for report in reports if report.is_moving]
        reach_m = PASSAGE_SPACINGS * self._geometry.spacing_m
        return any(math.dist(point, source.point) < reach_m for point in points)


def has_coincident_change(fit: SceneFit, source: Component, max_offset_s: int) -> bool:
    """Return whether another source has changed within `max_offset_s` of `source`."""
    return any(
        abs(start_s - source.changed_s) <= max_offset_s
        for other in fit.scene
        if (other.key or other.is_active_source) and other is not source
        for start_s, _ in other.changes
    )


def _compute_skew_nats(fit: SceneFit, source: Component) -> float:
    """Return the further margin of `source` in the scatter of one with the same arrival."""
    (rates_cps, slots), nats = _compute_peak(fit, source), 0.0
    for other, posterior in zip(fit.scene, fit.posteriors, strict=True):
        if other.is_active_source and other is not source and other.changes == source.changes:
            other_cps = math.exp(other.log_levels[-1]) * posterior.linearization.rates_cps[slots]
            surplus_sd = other.scatter_sd - fit.window.priors[Kind.SOURCE].scatter_sd
            share = min(other_cps.sum() / rates_cps[slots].sum(), 1)
            nats = max(nats, SKEW_NATS_PER_SD * surplus_sd * share)
    return nats


def _compute_peak(fit: SceneFit, source: Component) -> tuple[Floats, Indexes]:
    """Return the newest rates [slots] of `source`, and the slots of the highest."""
    rates_cps = source.compute_signature(fit.window.detectors).rates_cps
    return math.exp(source.log_levels[-1]) * rates_cps, rates_cps.argsort()[-PEAK_SLOT_COUNT:]
