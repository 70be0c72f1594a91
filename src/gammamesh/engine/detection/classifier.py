"""Which change, if any, explains a peak of the screen?

Each hypothesis gets a Shiryaev-Roberts statistic: its Bayes factor, summed over onsets with one
unit of weight per second (Pollak, Annals of Statistics 13, 1985). A source is averaged over the
region's area and a fault over its detectors, so their difference compares one of each.
"""

import math
from collections import defaultdict
from enum import StrEnum
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import NEVER_S, Flags, Floats, Indexes, Point, Span
from gammamesh.engine.background import smoother
from gammamesh.engine.background.baselines import Comparison
from gammamesh.engine.background.changes import Change, ChangeKind, split_excess
from gammamesh.engine.background.field import FieldModel
from gammamesh.engine.background.history import Fit
from gammamesh.engine.detection import hypotheses
from gammamesh.engine.detection.contrast import Contrast, Marginal
from gammamesh.engine.detection.groups import UNCERTAIN_NATS, find_restart, integrate_group
from gammamesh.engine.detection.hypotheses import (
    IMPOSSIBLE,
    integrate_normal,
    project_templates,
    sum_logs,
)
from gammamesh.engine.detection.obstruction_removal import Levels, ObstructionRemovalTest
from gammamesh.engine.detection.simultaneous import (
    FittedSource,
    SimultaneousSources,
    compute_source_odds,
    subtract_sources,
)
from gammamesh.engine.detection.time_courses import CourseOdds, compare_time_courses
from gammamesh.engine.detection.vehicles import (
    SHADOW_SIGMAS,
    compute_shadow_sd,
    compute_traffic_dispersion,
)
from gammamesh.engine.detection.yards import Yards
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.pacing import offer_pause
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState

PEAK_REACH = 2.0
"""In spacings: the detectors that belong to one peak."""

PATCH_SIZE = 32
MAX_ONSET_COUNT = 7
MAX_EDGE_COUNT = 24
SHARP_SQUARES = 300.0
RING_STEP, RING_POINT_COUNTS = 0.14, (4, 18)
RADII = np.concatenate(
    [np.geomspace(0.025, 0.5, 17), np.arange(0.6, 1.5, RING_STEP), [2, 3, 5, 8, 13]]
)
"""Candidate positions lie on these rings, in detector spacings, around the peak's detector."""

DIFFERENCE_FINENESS = 3
"""[tuned] Against rain of any amount, a source's only evidence is how closely it fits."""

SHIELDING_PRIOR = [(0.0, -0.3), (PARAMETERS.source_scatter_sd, -1.5), (1.0, -5.0)]
"""The scatter about the inverse-square law, and its log probability. The last is a beam."""

SCATTER_SDS = np.array([0.015, 0.03, 0.06, 0.12])

FAR_RADIUS, FAR_AREA, MAX_AREA = 2.5, 1e-3, 0.1
"""[tuned] In spacings: a position beyond the radius is outside the site, and has little weight."""

NEAR_REACH, MAST_RADIUS = 1.5, 0.1
"""In spacings: a source's nearest detectors, and those that share a position."""

SIGNIFICANT_SQUARES, OUTLIER_SQUARES = 9.0, 16.0
ONSET_SHARE, ONSET_SPAN_NATS = 0.75, 4.0
"""An onset is tested from this share of the highest squared z, and likely within these nats."""

MAX_TERM_COUNT, TERM_NATS = 4, 5.0
"""Rivals are tested in this many terms at most, within these nats of the source's best."""

SCREEN_EXCESS_NATS = 8.0
"""[tuned] No rival's statistic comes closer than this to the screen's z^2 / 2."""

TIE_WEIGHT = 1e-3
SHIELDING_SQUARES = np.array([SIGNIFICANT_SQUARES, 25.0])
"""[tuned] Shielding shows once the third or the second highest squared z exceeds its value."""

MIN_MISFIT_COUNT = 9
"""Live detectors that can show a misfit."""

MAX_STEP_RATIO = 3.0
"""[tuned] The most that shielding raises a detector above the inverse-square law."""

DROP_DEPTH = 0.15, 0.15
"""[physics] The fraction that an arriving obstruction hides: mean and deviation."""

SHADOW_SPREAD = 1 / 3
"""The deviation of a vehicle's shadow, relative to the deepest."""

ENDING_SHARES, ENDING_SDS, ENDING_PRIOR = np.array([[1, 0.5], [0.15, 0.2], [0.8, 0.2]])
"""[tuned] An ending takes all or half of an excess: mean, deviation and probability of each."""


class Hypothesis(StrEnum):
    SOURCE = "source"
    FAULT = "fault"
    RAIN_EDGE = "rain_edge"
    SCATTER = "scatter"
    UNCOVERING = "uncovering"
    UNKNOWN_OBSTRUCTION = "unknown_obstruction"
    """The departure of one whose arrival was not seen, so that no level is remembered."""
    WIDE_OBSTRUCTION = "wide_obstruction"
    """The same for a ship or a wide object."""
    OBSTRUCTION = "obstruction"


class Candidate(NamedTuple):
    """The statistics `nats` of a peak. `point` is the likeliest source or obstruction.

    `bin_index` is its onset's bin, `onset` the span in which it began, and `contrast` its steps.
    `endings` has the statistic of each standing change's end. `fault_slots` stand out most.
    `misfit` is the mean squared z that the source leaves in the detectors around it.
    `courses` are already part of the rivals' `nats`. `cable_nats` is the statistic of similar steps
    of any subset of those detectors, and `group_nats` that of a compact group, before any cap.
    `group_gain_nats` is what that group has added to the faults' statistic.
    If it `has_others`, the other sources with this onset have been subtracted from `contrast`.
    """

    slot: int
    nats: dict[Hypothesis, float]
    endings: dict[int, float]
    point: Point
    strength_cps: float
    bin_index: int
    onset: Span
    contrast: Contrast
    template: Floats
    fault_slots: tuple[int, ...] = ()
    misfit: float = 1.0
    courses: CourseOdds = CourseOdds()
    cable_nats: float = IMPOSSIBLE
    group_nats: float = IMPOSSIBLE
    group_gain_nats: float = 0.0
    has_others: bool = False

    def get_highest(self) -> float:
        return max(self.nats.values())

    def get_margin(self, hypothesis: Hypothesis) -> float:
        """Return by how much `hypothesis` beats all the others together."""
        others = [nats for other, nats in self.nats.items() if other is not hypothesis]
        return self.nats[hypothesis] - sum_logs(np.array([IMPOSSIBLE, *others]))

    def find_rival(self) -> Hypothesis:
        """Return the likeliest hypothesis other than a source."""
        rivals = [hypothesis for hypothesis in self.nats if hypothesis is not Hypothesis.SOURCE]
        return max(rivals, key=self.nats.__getitem__, default=Hypothesis.FAULT)

    def get_burst_pattern_nats(self) -> float:
        """Return the statistic of faulty detectors or a cable, for a step at this onset."""
        return float(np.logaddexp(self.nats[Hypothesis.FAULT], self.cable_nats))

    def get_stepped_fault_nats(self) -> float:
        """Return the statistic of independent faulty detectors, without drifts and groups."""
        drift_nats = float(np.logaddexp(0, self.courses.drift_nats))
        return self.nats[Hypothesis.FAULT] - drift_nats - self.group_gain_nats

    def measure_steps(self, fit: Fit) -> Floats:
        """Return the steps [slots] at the onset, less the field and the other sources."""
        scores, informations = fit.outputs[self.bin_index, : smoother.INFORMATION + 1]
        steps = scores / (informations + 1e-30)
        if self.has_others:  # the field of `fit` holds a part of them
            residual = self.contrast.add_steps(-self.template).marginalize_likeliest()
            steps = self.template + residual.scores / (residual.weights + 1e-30)
        return np.where(self.contrast.weights > 0, steps, 0.0)

    def count_seconds(self, fit: Fit) -> int:
        """Return for how long the peak's detector has counted since the onset."""
        return int(fit.sums[1, self.bin_index :, self.slot].sum())


class Ending(NamedTuple):
    """The statistics of a change's end in `span`, and of a passing vehicle in its place."""

    nats: float
    vehicle_nats: float
    span: Span

    def get_odds(self) -> float:
        """Return the statistic against both no change and a vehicle."""
        return self.nats - float(np.logaddexp(0, self.vehicle_nats))


class _Term(NamedTuple):
    """One onset under one component of the field.

    If `is_restored`, it holds other sources' steps too, and `log_weight` the odds against them.
    """

    bin_index: int
    contrast: Contrast
    marginal: Marginal
    log_weight: float
    scores: Floats
    information: Floats
    is_restored: bool = False


class _Patch(NamedTuple):
    """The `slots` around `slot`, and a unit source's `templates` [points, slots] at `points`.

    `log_shares` [points] is the log of the share of the region's area that each point stands for.
    """

    slot: int
    slots: Indexes
    points: Floats
    templates: Floats
    log_shares: Floats


class _Rings(NamedTuple):
    """Candidate offsets and the log of the area of each, in detector spacings."""

    offsets: Floats
    log_areas: Floats
    far_indexes: Indexes


def _build_rings(fineness: int) -> _Rings:
    """Return rings whose points are `fineness` times as dense as RADII's in each direction."""
    positions = np.arange(0, len(RADII) - 1 + 0.5 / fineness, 1 / fineness)
    radii = np.interp(positions, np.arange(len(RADII)), RADII)
    counts = np.clip(np.round(2 * np.pi * radii / RING_STEP), *RING_POINT_COUNTS).astype(int)
    counts *= fineness
    turns = np.concatenate(
        [(np.arange(count) + ring / 2) / count for ring, count in enumerate(counts)]
    )
    offsets = (radii.repeat(counts) * np.exp(2j * np.pi * turns)).reshape(-1, 1).view(np.float64)
    areas = np.pi * np.diff(np.r_[0, radii[1:] * radii[:-1], radii[-1] ** 2]) / counts
    is_far = radii > FAR_RADIUS
    areas = np.minimum(areas, np.where(is_far, FAR_AREA, MAX_AREA) / fineness**2)
    return _Rings(offsets, np.log(areas).repeat(counts), np.flatnonzero(is_far.repeat(counts)))


_RINGS, _FINE_RINGS = _build_rings(1), _build_rings(DIFFERENCE_FINENESS)
_SHADOW_OFFSETS = _RINGS.offsets[np.abs(np.hypot(*_RINGS.offsets.T) - 0.7) < 0.45][::3]


def select_onsets(squares: Floats) -> Indexes:
    """Return the onsets whose screened `squares` come close to the highest."""
    order = np.argsort(-squares)[:MAX_ONSET_COUNT]
    peak = squares[order[0]]
    # A contrast bounds the influence of a doubled detector, so it favors an onset that dilutes it.
    max_loss = max((1 - ONSET_SHARE) * min(peak, SHARP_SQUARES), SIGNIFICANT_SQUARES)
    onsets: Indexes = order[squares[order] >= peak - max_loss]
    return onsets


def find_onset_span(edges_s: Indexes, indexes: list[int], nats: Floats) -> Span:
    """Return the bins on both sides of the onsets `indexes` whose `nats` are near the highest."""
    likely = np.array(indexes)[nats >= nats.max() - ONSET_SPAN_NATS]
    return int(edges_s[max(likely.min() - 1, 0)]), int(edges_s[likely.max() + 1])


def measure_excesses(changes: dict[int, Change], fit: Fit, index: int) -> dict[int, Floats]:
    """Return the measured excess of each change that stood before bin `index` of `fit`."""
    standing = {key: c for key, c in changes.items() if c.is_standing(int(fit.edges_s[index]))}
    total, others = fit.states[index, smoother.EXCESS], list(standing.values())
    return {key: split_excess(change, others, total)[1] for key, change in standing.items()}


class Classifier:
    def __init__(
        self, geometry: Geometry, field: FieldModel, state: EngineState, typical_cps: float
    ) -> None:
        self._geometry = geometry
        self.field = field
        self._changes = state.changes
        self._yards = Yards(geometry, state)
        self.typical_cps = typical_cps
        self._removal_test = ObstructionRemovalTest(geometry)
        self._simultaneous = SimultaneousSources(geometry, typical_cps)
        self._log_cell_share = math.log(geometry.spacing_m**2 / geometry.area_m2)
        self._log_unit = -math.log(max(int(geometry.own.sum()), 1))

    def classify_rise(self, fit: Fit, slot: int, squares: Floats, min_nats: float) -> Candidate:
        """Test a source near `slot`, and its competitors if any may reach `min_nats`.

        Other sources with the same onset are subtracted under every hypothesis.
        """
        patch = self._build_patch(fit, slot, int(squares.argmax()), _RINGS)
        whole = self._classify_patch(fit, patch, squares, min_nats, [])
        if Hypothesis.FAULT not in whole.nats:
            return whole
        others = self._simultaneous.find_others(whole.contrast, whole.slot)
        if not others:
            return whole
        candidate = self._classify_patch(fit, patch, squares, -math.inf, others)
        # The side of a shower may be all of them, also beyond the patch.
        edge_nats = whole.nats[Hypothesis.RAIN_EDGE] - compute_source_odds(whole.contrast, others)
        candidate.nats[Hypothesis.RAIN_EDGE] = max(candidate.nats[Hypothesis.RAIN_EDGE], edge_nats)
        return candidate._replace(has_others=True)

    def _classify_patch(
        self, fit: Fit, patch: _Patch, squares: Floats, min_nats: float, others: list[FittedSource]
    ) -> Candidate:
        """Test the steps less `others`. A rival may instead explain those in `patch` as well."""
        offer_pause()
        terms = self._build_terms(
            fit, select_onsets(squares), patch.slots, patch.templates, others, is_rise=True
        )
        candidate, nats, best = self._locate_source(fit, patch, terms, squares)
        if (
            max(candidate.nats[Hypothesis.SOURCE], squares.max() / 2 - SCREEN_EXCESS_NATS)
            < min_nats
        ):
            return candidate
        first_dip_s = self._find_first_dip_s(fit, candidate)
        courses = compare_time_courses(fit, candidate.template, candidate.bin_index, first_dip_s)
        candidate = candidate._replace(
            courses=courses, misfit=self._measure_misfit(best, patch.slots, candidate)
        )
        likely = [
            index
            for index in np.argsort(-nats)[:MAX_TERM_COUNT]
            if nats[index] > nats.max() - TERM_NATS
        ]
        # Competitors are summed over the likeliest terms only, and scaled as the source is.
        rest_nats = candidate.nats[Hypothesis.SOURCE] - sum_logs(nats[likely])
        scale_nats = candidate.nats[Hypothesis.SOURCE] - nats.max()
        near = [source for source in others if source.slot in patch.slots]
        rivals = [terms[i] for i in likely]
        rivals += [_restore_sources(term, patch.slots, near) for term in rivals if near]
        candidate, source_nats = self._test_rivals(fit, patch, rivals, rest_nats, candidate)
        # A source fits a group badly, so its likeliest onset need not be the group's. Each onset
        # has its own field under no change, so the group also needs that of the shielded source.
        indexes = {likely[0], likely[int(np.argmax(source_nats[: len(likely)]))]}
        indexes.add(int(squares[[term.bin_index for term in terms]].argmax()))
        rivals = [terms[i] for i in indexes]
        for term in rivals[: len(rivals) * bool(near)]:  # a group may be all of them
            contrast = self._build_rise_contrast(fit, term.bin_index)
            log_weight = term.log_weight - compute_source_odds(contrast, others)
            rivals.append(term._replace(contrast=contrast, log_weight=log_weight, is_restored=True))
        group = max(self._integrate_group(fit, term, patch.slots, candidate) for term in rivals)
        is_dry = fit.get_peak_wetness(candidate.bin_index) < PARAMETERS.dry_field
        return _add_group(candidate, group[0] + scale_nats, group[1], is_dry)

    def _find_first_dip_s(self, fit: Fit, candidate: Candidate) -> int:
        """Return the first second at which a drop can have begun that `candidate` ends.

        The level under a source that is older than `fit` may be unknown. Any drop then fits the
        end of that source, until the readings after it have measured the level.
        """
        slot = candidate.slot
        min_variance = (PARAMETERS.source_scatter_sd * candidate.template[slot]) ** 2
        ends_s = [
            change.end[1]
            for change in self._changes.values()
            if change.kind is ChangeKind.SOURCE
            and change.end is not None
            and change.start[1] <= fit.edges_s[0]
            and change.variance[slot] > min_variance
        ]
        if not ends_s:
            return -NEVER_S
        exposures_s = (fit.sums[1, :, slot] * (fit.edges_s[:-1] >= max(ends_s))).cumsum()
        return int(
            fit.edges_s[1:][exposures_s >= PARAMETERS.covered_deadline_s].min(initial=NEVER_S)
        )

    def classify_difference(
        self, fit: Fit, slot: int, index: int, mixture: list[tuple[Contrast, Marginal]]
    ) -> Candidate:
        """Test a rise near `slot` since edge `index`, whose time course was not observed.

        `mixture` has ascending amounts of rain, each weighted as a term of the statistic.
        """
        patch = self._build_patch(fit, slot, index, _FINE_RINGS)
        terms = [
            _Term(index, contrast, marginal, marginal.log_weight, *marginal.select(patch.slots))
            for contrast, marginal in mixture
        ]
        candidate, nats, best = self._locate_source(fit, patch, terms, np.zeros(index + 1))
        candidate = candidate._replace(misfit=self._measure_misfit(best, patch.slots, candidate))
        # A rival needs no more rain than no change does, and no less than a source.
        ends = int(nats.argmax()), int(np.argmax([term.log_weight for term in terms]))
        likely = terms[max(min(ends) - 1, 0) : max(ends) + 2]
        return self._test_rivals(fit, patch, likely, 0.0, candidate)[0]

    def _build_patch(self, fit: Fit, slot: int, index: int, rings: _Rings) -> _Patch:
        """Center a patch on the detector near `slot` with the highest z at onset `index`."""
        geometry = self._geometry
        scores, informations = fit.outputs[index, : smoother.INFORMATION + 1]
        is_near = (
            geometry.compute_distances_m(geometry.get_point(slot)) < NEAR_REACH * geometry.spacing_m
        )
        slot = int(
            np.where(is_near, scores / np.sqrt(np.abs(informations) + 1e-12), -np.inf).argmax()
        )
        slots = self._select_patch(fit, geometry.get_point(slot))
        points = geometry.positions[slot, :2] + geometry.spacing_m * rings.offsets
        # A position that is nearer to detectors outside the patch is for another peak to test.
        is_outside = (fit.sums[1, index:].sum(axis=0) > 0) & geometry.active
        is_outside[slots] = False
        is_tested = np.ones(len(points), bool)
        is_tested[rings.far_indexes] = ~is_outside[
            geometry.compute_squared_distances_m2(points[rings.far_indexes]).argmin(axis=1)
        ]
        templates = geometry.compute_responses(points, slots) * is_tested[:, None]
        return _Patch(slot, slots, points, templates, rings.log_areas + self._log_cell_share)

    def _locate_source(
        self, fit: Fit, patch: _Patch, terms: list[_Term], squares: Floats
    ) -> tuple[Candidate, Floats, _Term]:
        """Return the likeliest source, its statistic in each of `terms`, and its own term."""
        projections = [project_templates(patch.templates, t.scores, t.information) for t in terms]
        ratios = np.array([hypotheses.integrate_strength(p, self.typical_cps) for p in projections])
        ratios += patch.log_shares
        nats = np.array(
            [term.log_weight + sum_logs(row) for term, row in zip(terms, ratios, strict=True)]
        )
        indexes = [term.bin_index for term in terms]
        # The bound on one detector's influence would blur the onset of a strong source.
        onset_nats = (
            squares[indexes] / 2 + TIE_WEIGHT * nats if squares.max() > SHARP_SQUARES else nats
        )
        best = int(onset_nats.argmax())
        cell = int(ratios[best].argmax())
        strength_cps = max(projections[best][0, cell] / projections[best][1, cell], 1e-9)
        candidate = Candidate(
            patch.slot,
            {Hypothesis.SOURCE: sum_logs(nats)},
            {},
            (float(patch.points[cell, 0]), float(patch.points[cell, 1])),
            strength_cps,
            terms[best].bin_index,
            find_onset_span(fit.edges_s, indexes, onset_nats),
            terms[best].contrast,
            strength_cps * self._geometry.compute_responses(patch.points[cell, None])[0],
        )
        return candidate, nats, terms[best]

    def _test_rivals(
        self, fit: Fit, patch: _Patch, terms: list[_Term], rest_nats: float, candidate: Candidate
    ) -> tuple[Candidate, list[float]]:
        """Return `candidate` with every hypothesis, summed over `terms`, plus `rest_nats`.

        Also return the source's statistic in each of `terms`.
        """
        offer_pause()
        slot, slots = patch.slot, patch.slots
        sums: dict[Hypothesis | int, list[float]] = defaultdict(list)
        fault_slots: tuple[int, ...] = ()
        cables = []
        shadows = self._removal_test.build_shadows(slot, slots)
        for whole in terms:
            term, outlier_nats = self._discount_outliers(whole, slots, candidate)
            weight = term.log_weight + rest_nats
            source = self._integrate_shielded_sources(term, patch, candidate)
            faults, standing_out = self._integrate_faults(term, slots)
            fault_slots = fault_slots or standing_out
            cables.append(weight + self._integrate_cables(fit, term, slots))
            if term is not whole:  # a cable explains those outliers too
                cables.append(weight + self._integrate_cables(fit, whole, slots) - outlier_nats)
            rivals = self._integrate_departures(fit, term, slots, shadows, candidate, source)
            rivals[Hypothesis.SCATTER] = self._integrate_scatter(fit, term, slots)
            rivals[Hypothesis.RAIN_EDGE] = self._integrate_edges(fit, term, slot)
            for key, value in (
                {Hypothesis.SOURCE: source, Hypothesis.FAULT: faults} | rivals
            ).items():
                sums[key].append(weight + value)
        totals = {key: sum_logs(np.array(values)) for key, values in sums.items()}
        statistics = {key: value for key, value in totals.items() if isinstance(key, Hypothesis)}
        courses = candidate.courses
        statistics[Hypothesis.FAULT] += float(np.logaddexp(0, courses.drift_nats))
        # What the fitted field leaves of a side may grow as slowly as a drift, while rain decays.
        statistics[Hypothesis.RAIN_EDGE] += max(courses.rain_nats, courses.drift_nats)
        if Hypothesis.UNCOVERING in statistics:
            # In rising rain, an arrival is fitted as a low response and leaves the level as it was.
            dip_nats = statistics[Hypothesis.UNKNOWN_OBSTRUCTION] + courses.dip_nats
            statistics[Hypothesis.UNCOVERING] = max(statistics[Hypothesis.UNCOVERING], dip_nats)
        candidate = candidate._replace(
            nats=statistics,
            cable_nats=sum_logs(np.array(cables)),
            endings={key: value for key, value in totals.items() if isinstance(key, int)},
            fault_slots=fault_slots,
        )
        return candidate, sums[Hypothesis.SOURCE]

    def classify_drop(self, fit: Fit, slot: int, squares: Floats) -> Candidate:
        """Test an obstruction near `slot`. FAULT is a vehicle that passed one detector."""
        slots = self._select_patch(fit, self._geometry.get_point(slot))
        points, shadows = self._build_shadows(fit, slot)
        templates = -shadows[:, slots]
        terms = self._build_terms(fit, select_onsets(squares), slots, templates)
        projections = [project_templates(templates, t.scores, t.information) for t in terms]
        ratios = np.array([integrate_normal(p[0], p[1], *DROP_DEPTH) for p in projections])
        ratios += self._log_unit - math.log(len(points)) + np.array([[t.log_weight] for t in terms])
        ratios[np.array(projections)[:, 0] <= 0] = IMPOSSIBLE
        best, cell = np.unravel_index(ratios.argmax(), ratios.shape)
        term, (score, information) = terms[best], projections[best][:, cell]
        nats = {
            Hypothesis.OBSTRUCTION: sum_logs(ratios.ravel()),
            Hypothesis.FAULT: self._integrate_vehicles(fit, term, slots) + term.log_weight,
        }
        return Candidate(
            slot,
            nats,
            {},
            (float(points[cell, 0]), float(points[cell, 1])),
            0.0,
            term.bin_index,
            find_onset_span(fit.edges_s, [term.bin_index for term in terms], ratios.max(axis=1)),
            term.contrast,
            -shadows[cell] * max(score / information, 0.0),
        )

    def test_ending(self, fit: Fit, point: Point, excess: Floats, first_s: int) -> Ending:
        """Return the statistic of the end, or the halving, of `excess` after `first_s`."""
        scores = -fit.outputs[:, smoother.SCORE] @ excess
        informations = fit.outputs[:, smoother.INFORMATION] @ excess**2 + 1e-12
        squares = scores * np.abs(scores) / informations * (fit.edges_s[:-1] >= first_s)
        if squares.max() < SIGNIFICANT_SQUARES:
            return Ending(0.0, 0.0, (first_s, fit.end_s))
        slots = self._select_patch(fit, point)
        template = -excess[slots][None]
        terms = self._build_terms(fit, select_onsets(squares), slots, template)
        nats, vehicles = np.empty((2, len(terms)))
        for index, term in enumerate(terms):
            variances = (PARAMETERS.source_scatter_sd * template[0]) ** 2
            ratio, *marginal = hypotheses.add_scatter(term.scores, term.information, variances)
            nats[index] = (
                term.log_weight + ratio + _integrate_ending(project_templates(template, *marginal))
            )
            vehicles[index] = term.log_weight + self._integrate_vehicles(fit, term, slots)
        span = find_onset_span(fit.edges_s, [term.bin_index for term in terms], nats)
        return Ending(sum_logs(nats), sum_logs(vehicles), span)

    def test_absence(self, comparison: Comparison, point: Point, excess: Floats) -> float:
        """Return the Bayes factor of the end of all of `excess` in `comparison`."""
        weights = 1 / (comparison.variances + comparison.change_variances)
        contrast = Contrast.from_steps(self.field, comparison.steps, weights, comparison.responses)
        slots = np.argsort(self._geometry.compute_distances_m(point))[:PATCH_SIZE]
        variances = (PARAMETERS.source_scatter_sd * excess[slots]) ** 2
        scores, information = contrast.marginalize_roughest().select(slots)
        ratio, *marginal = hypotheses.add_scatter(scores, information, variances)
        projection = project_templates(-excess[slots][None], *marginal)
        nats = float(integrate_normal(projection[0], projection[1], 1.0, ENDING_SDS[0])[0])
        # The scatter alone explains any large misfit, so the ending must also beat the scatter.
        return ratio + nats if nats > 0 else 0.0

    @staticmethod
    def _integrate_vehicles(fit: Fit, term: _Term, slots: Indexes) -> float:
        """Sum over the detectors that a vehicle may have passed, at the rate of such passes."""
        before = fit.states[term.bin_index]
        rates_cps = before[smoother.REFERENCE, slots] + np.maximum(
            before[smoother.EXCESS, slots], 0
        )
        drops = compute_shadow_sd(rates_cps, fit.end_s - int(fit.edges_s[term.bin_index]))
        ratios = integrate_normal(
            term.scores, term.information.diagonal(), -drops / 2, drops * SHADOW_SPREAD
        )
        return sum_logs(ratios) + math.log(PARAMETERS.shadows_per_s)

    def _select_patch(self, fit: Fit, point: Point) -> Indexes:
        is_unused = fit.sums[1].sum(axis=0) == 0
        return np.argsort(self._geometry.compute_distances_m(point) + 1e9 * is_unused)[:PATCH_SIZE]

    def _build_terms(
        self,
        fit: Fit,
        onsets: Indexes,
        slots: Indexes,
        templates: Floats,
        others: list[FittedSource] | None = None,
        *,
        is_rise: bool = False,
    ) -> list[_Term]:
        terms, widths_s, squares = [], np.diff(fit.edges_s), templates**2
        for index in onsets.tolist():
            contrast = (
                self._build_rise_contrast(fit, index)
                if is_rise
                else Contrast(self.field, fit, index)
            )
            if others:
                contrast = subtract_sources(contrast, others)
            weights = contrast.weights[slots]
            steps = contrast.steps[slots]
            steps -= np.sort(steps)[len(steps) // 2]
            scores, informations = templates @ (weights * steps), squares @ weights + 1e-30
            best = int((scores / np.sqrt(informations)).argmax())
            template = np.zeros(self._geometry.slot_count)
            template[slots] = templates[best] * max(scores[best] / informations[best], 0.0)
            log_width = math.log((widths_s[max(index - 1, 0)] + widths_s[index]) / 2)
            terms += [
                _Term(
                    index,
                    contrast,
                    marginal,
                    log_width + marginal.log_weight,
                    *marginal.select(slots),
                )
                for marginal in contrast.marginalize_each(template)
            ]
        return terms

    def _build_rise_contrast(self, fit: Fit, index: int) -> Contrast:
        """Return the steps at edge `index`, with the variance that traffic adds."""
        contrast = Contrast(self.field, fit, index)
        contrast.weights /= compute_traffic_dispersion(fit.states[0, smoother.REFERENCE])
        contrast.weights /= 1 + contrast.weights * _compute_shadow_variances(fit, index)
        return contrast

    def _measure_misfit(self, term: _Term, slots: Indexes, candidate: Candidate) -> float:
        template, informations = candidate.template[slots], term.information.diagonal() + 1e-30
        residuals = term.scores - term.information @ template
        variances = informations + (PARAMETERS.source_scatter_sd * template * informations) ** 2
        squares = np.sort((residuals**2 / variances)[informations > 1e-9])
        return float(squares[:-1].mean()) if len(squares) >= MIN_MISFIT_COUNT else 1.0

    def _discount_outliers(
        self, term: _Term, slots: Indexes, candidate: Candidate, is_eligible: Flags | bool = True
    ) -> tuple[_Term, float]:
        """Free the distant detectors that another change has stepped, under every hypothesis.

        Also return the Bayes factor of that change, as further faults at the same moment.
        """
        if term.is_restored:
            return term, 0.0
        informations = term.information.diagonal() + 1e-30
        residuals = (term.scores - term.information @ candidate.template[slots]) / informations
        is_distant = (
            self._geometry.compute_distances_m(candidate.point)[slots]
            > NEAR_REACH * self._geometry.spacing_m
        )
        is_outlier = (
            is_distant
            & (residuals**2 * informations > OUTLIER_SQUARES)
            & (np.abs(residuals) > 2 * candidate.template[slots])
        )
        is_outlier &= is_eligible & (slots != candidate.slot)
        if not is_outlier.any():
            return term, 0.0
        ratio, scores, information = hypotheses.add_scatter(
            term.scores, term.information, (2 * residuals) ** 2 * is_outlier
        )
        nats = ratio - PARAMETERS.further_fault_nats * int(is_outlier.sum())
        return term._replace(scores=scores, information=information), nats

    def _integrate_shielded_sources(
        self, term: _Term, patch: _Patch, candidate: Candidate
    ) -> float:
        """Average over sources that follow the inverse-square law, and that scatter about it."""
        model, spread = (
            candidate.template[patch.slots],
            _estimate_steps(term, patch.slots, candidate),
        )
        squares = np.sort(np.append([0, 0], model**2 * term.information.diagonal()))
        is_sharp = (squares[-3:-1] > SHIELDING_SQUARES).any()
        mixture = []
        for sd, log_prior in SHIELDING_PRIOR if is_sharp else [(0.0, 0.0)]:
            ratio, scores, information = 0.0, term.scores, term.information
            if sd:
                ratio, scores, information = hypotheses.add_scatter(
                    scores, information, (sd * spread) ** 2
                )
            ratios = hypotheses.integrate_strength(
                project_templates(patch.templates, scores, information), self.typical_cps
            )
            mixture.append(log_prior + ratio + sum_logs(ratios + patch.log_shares))
        return sum_logs(np.array(mixture))

    def _integrate_faults(self, term: _Term, slots: Indexes) -> tuple[float, tuple[int, ...]]:
        groups = self._geometry.groups[slots]
        masts = np.flatnonzero(np.bincount(groups) > 1)
        units = np.vstack(
            [np.eye(len(slots)), (groups == masts[:, None]) * self._geometry.efficiency[slots]]
        )
        scores, information = units @ term.scores, units @ term.information @ units.T
        ratios = hypotheses.integrate_faults(scores, information, np.concatenate([groups, masts]))
        return sum_logs(ratios) + self._log_unit, tuple(slots[units[ratios.argmax()] > 0].tolist())

    def _integrate_cables(self, fit: Fit, term: _Term, slots: Indexes) -> float:
        """Average over bursts that add the same counts to each detector, or the same fraction."""
        levels_cps = fit.states[term.bin_index, smoother.REFERENCE, slots]
        shapes = [np.ones(len(slots)), (levels_cps + 1e-9) / (levels_cps.mean() + 1e-9)]
        nats = [hypotheses.integrate_cable(term.scores, term.information, s) for s in shapes]
        return sum_logs(np.array(nats)) - math.log(len(shapes)) + self._log_unit

    def _integrate_group(
        self, fit: Fit, term: _Term, slots: Indexes, candidate: Candidate
    ) -> tuple[float, tuple[int, ...]]:
        """Test a step that detectors share at the onset of `term`, outliers included."""
        nats, members = integrate_group(
            self._geometry,
            term.contrast,
            fit.states[term.bin_index, smoother.REFERENCE],
            candidate.slot,
            candidate.template,
            find_restart(fit, candidate.onset, term.bin_index, candidate.template),
        )
        if members:
            nats += term.log_weight - term.marginal.log_weight + self._log_unit
            nats -= self._discount_outliers(term, slots, candidate, np.isin(slots, members))[1]
        return nats, members

    def _integrate_scatter(self, fit: Fit, term: _Term, slots: Indexes) -> float:
        sds = SCATTER_SDS * np.median(fit.states[term.bin_index, smoother.REFERENCE, slots])
        return hypotheses.integrate_scatter(term.scores, term.information, sds) + self._log_unit

    def _integrate_edges(self, fit: Fit, term: _Term, slot: int) -> float:
        """Average over the sides of showers that reach `slot`, with all detectors that they reach.

        Within a patch, a straight side can look like a distant source. Its length tells them apart.
        """
        edges = self.field.edges[self.field.edges[:, slot] > 0]
        if not len(edges):
            return IMPOSSIBLE
        edges = edges * fit.states[term.bin_index, smoother.REFERENCE]
        rise = min(term.contrast.field_limit / 2, PARAMETERS.typical_rise)
        scores, informations = term.marginal.project_templates(edges)
        order = np.argsort(-integrate_normal(scores, informations, rise, rise / 2))
        best, edges = order[0], edges[order[:MAX_EDGE_COUNT]]
        slots = np.flatnonzero(edges.any(axis=0))
        steps = edges[0, slots] * np.clip(scores[best] / informations[best], 0, 2 * rise)
        ratio, *scattered = hypotheses.add_scatter(
            *term.marginal.select(slots), (PARAMETERS.response_sd * steps) ** 2
        )
        scores, informations = project_templates(edges[:, slots], *scattered)
        ratios = ratio + integrate_normal(scores, informations, rise, rise / 2)
        return sum_logs(ratios) - math.log(len(self.field.edges)) + PARAMETERS.rain_edge_nats

    def _integrate_departures(
        self,
        fit: Fit,
        term: _Term,
        slots: Indexes,
        shadows: Floats,
        candidate: Candidate,
        source_nats: float,
    ) -> dict[Hypothesis | int, float]:
        """Test the departure of a remembered and of an unknown obstruction, and each ending."""
        index, slot, marginal = term.bin_index, candidate.slot, (term.scores, term.information)
        before, dry_field = fit.states[index], fit.weathers[index, smoother.DRY_FIELD]
        levels_cps = before[smoother.LEVEL] + dry_field * before[smoother.RESPONSE]
        nats: dict[Hypothesis | int, float] = {}
        for key, excess in measure_excesses(self._changes, fit, index).items():
            change = self._changes[key]
            if change.kind is ChangeKind.SOURCE:
                continue
            levels_cps += excess
            # A change without a negative mean must not end here: its successor would, for ever.
            if change.end is None and max(excess[slot], change.excess[slot]) < 0:
                nats[key] = _integrate_ending(project_templates(-excess[slots][None], *marginal))
        open_cps = fit.find_open_levels(self._changes, index)
        if not open_cps.any():
            return nats
        rain_cps = (before[smoother.FIELD] - dry_field) * before[smoother.RESPONSE]
        levels = Levels(levels_cps, rain_cps, open_cps)
        steps = _estimate_steps(term, slots, candidate)
        # Where another has left since, the levels no longer show an obstruction's own shadow.
        seen = [
            change.excess[slots]
            for change in self._changes.values()
            if change.kind is ChangeKind.OBSTRUCTION and change.end is None
        ]
        margin = self._yards.get_margin(candidate.template)
        (
            nats[Hypothesis.UNCOVERING],
            nats[Hypothesis.UNKNOWN_OBSTRUCTION],
            nats[Hypothesis.WIDE_OBSTRUCTION],
        ) = self._removal_test.integrate_departures(
            marginal, steps, levels, shadows, slot, slots, seen, is_yard=margin > 0
        )
        source_nats += self._yards.compare_returns(marginal, slots, candidate.template, *levels[:2])
        nats[Hypothesis.UNCOVERING] = max(nats[Hypothesis.UNCOVERING], source_nats)
        if term.is_restored:  # separate peaks are no distant source's fringe, but only a ship
            nats[Hypothesis.WIDE_OBSTRUCTION] += min(margin, 0.0)
        return nats

    def _build_shadows(self, fit: Fit, slot: int) -> tuple[Floats, Floats]:
        """Return the centers of obstructions near `slot`, and their full-depth shadows in cps."""
        geometry, spacing_m = self._geometry, self._geometry.spacing_m
        points = geometry.positions[slot, :2] + spacing_m * np.vstack([[0, 0], _SHADOW_OFFSETS])
        squares = geometry.compute_squared_distances_m2(points) / spacing_m**2
        radii = np.array(PARAMETERS.obstruction_radii_spacings)[:, None, None]
        shapes = np.vstack(
            [
                squares[:1].repeat(len(points), 0) < MAST_RADIUS**2,
                *np.exp(-0.5 * squares / radii**2),
            ]
        )
        centers = np.vstack([points[:1].repeat(len(points), 0), *[points] * len(radii)])
        return centers, shapes * fit.states[0, smoother.REFERENCE]


def _restore_sources(term: _Term, slots: Indexes, sources: list[FittedSource]) -> _Term:
    """Return `term` on `slots`, for a rival that explains the subtracted `sources` as well."""
    excess = np.sum([source.excess for source in sources], axis=0)
    added = term.information @ excess[slots]
    nats = excess[slots] @ (term.scores + added / 2) - sum(source.prior_nats for source in sources)
    return term._replace(
        contrast=term.contrast.add_steps(excess),
        log_weight=term.log_weight - nats,
        scores=term.scores + added,
        is_restored=True,
    )


def _add_group(
    candidate: Candidate, nats: float, slots: tuple[int, ...], is_dry: bool
) -> Candidate:
    """Add the statistic `nats` of a step of the group `slots` to the faults of `candidate`.

    A source may be at another peak of the group, or need another component of the field, so only
    a wide lead at the group's own peak can refute it. A shower's corner lifts a group alike too,
    and must not get it quarantined, so that also needs dry weather since the onset.
    """
    candidate = candidate._replace(group_nats=nats)
    is_leading = nats > candidate.get_highest() + PARAMETERS.change_nats
    if is_dry and is_leading and slots[0] == candidate.slot:
        candidate = candidate._replace(fault_slots=slots)
    else:
        nats = min(nats, candidate.nats[Hypothesis.SOURCE] + UNCERTAIN_NATS)
    fault_nats = float(np.logaddexp(candidate.nats[Hypothesis.FAULT], nats))
    return candidate._replace(
        nats=candidate.nats | {Hypothesis.FAULT: fault_nats},
        group_gain_nats=fault_nats - candidate.nats[Hypothesis.FAULT],
    )


def _estimate_steps(term: _Term, slots: Indexes, candidate: Candidate) -> Floats:
    """Return the candidate's template, moved toward the measured steps where they are higher."""
    model = candidate.template[slots]
    steps: Floats = np.maximum(model, (model + term.contrast.steps[slots]) / 2)
    return np.minimum(steps, MAX_STEP_RATIO * model, out=steps)


def _compute_shadow_variances(fit: Fit, index: int) -> Floats:
    """Return the variance [slots] that vehicles add to the outlying drops since bin `index`.

    Without it a rough field fits such a drop, and leaves its neighbors a source's residuals.
    """
    scores, informations = fit.outputs[index, : smoother.INFORMATION + 1]
    is_drop = (scores < 0) & (scores**2 > SHADOW_SIGMAS**2 * informations)
    rates_cps = 2 * fit.states[index, smoother.REFERENCE]  # rain may double a rate
    limits_cps = compute_shadow_sd(rates_cps, fit.end_s - int(fit.edges_s[index]))
    variances: Floats = is_drop * np.minimum((scores / (informations + 1e-30)) ** 2, limits_cps**2)
    return variances


def _integrate_ending(projection: Floats) -> float:
    ratios = integrate_normal(projection[0], projection[1], ENDING_SHARES, ENDING_SDS)
    return sum_logs(ratios + np.log(ENDING_PRIOR))
