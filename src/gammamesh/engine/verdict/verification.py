"""The chain of evidence behind `clear`: an onset stays open until each cell excludes it."""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Flags, Floats, Indexes, Point, Singles, Span
from gammamesh.engine.background import baselines, smoother
from gammamesh.engine.background.calibration_peaks import find_calibration_peaks
from gammamesh.engine.background.changes import ChangeKind, find_bins
from gammamesh.engine.background.field import FieldModel
from gammamesh.engine.background.history import FINE_PAGE_COUNT, Fit, History
from gammamesh.engine.background.long_term_baseline import LongTermBaseline
from gammamesh.engine.background.readings import PAGE_S, find_gaps
from gammamesh.engine.detection.contrast import Contrast
from gammamesh.engine.detection.yards import Yards
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents.lifecycle import State
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState, OpenCell
from gammamesh.engine.verdict.baseline_tests import BaselineTests
from gammamesh.engine.verdict.cell_classes import CellClasses
from gammamesh.engine.verdict.coverage import CONTAINED_SHARE, NO_LIMIT_CPS, CellClass, CellTable
from gammamesh.engine.verdict.excesses import ExcessTest
from gammamesh.engine.verdict.high_detectors import list_high_items
from gammamesh.engine.verdict.open_cells import OpenCellTest
from gammamesh.engine.verdict.unverified import (
    HIDING_VARIANCE_RATIO,
    ITEM_REACH,
    MAX_ITEM_COUNT,
    NO_CHANGE,
    build_item,
    compute_shares,
    describe_cells,
    find_accepted,
    find_item,
    get_onset_span,
    group_cells,
    list_high_slots,
    name_change,
)
from gammamesh.model.decision import Cause, UnverifiedItem

NEAR_LIMIT_RATIO, SETTLED_S = 1.3, 3600
"""[tuned] A limit that is still this close to the target after SETTLED_S is unlikely to fall."""

FULL_LEAKAGE_RISE = 0.1
"""[tuned] The rise of the field after an onset from which `rain_leakage` applies in full."""

RETEST_AGE_S, MAX_RETEST_PAGE_COUNT = 450, 16
"""An open onset waits one page more between tests for each RETEST_AGE_S of its age."""

UNDUE_PAGE_COUNT = 4
"""Between the tests of an onset that only cells before their deadline have open."""

_PASSING_CAUSES = Cause.RAIN, Cause.OUTAGE
"""These usually end by themselves, so their cells go to the operator only after `max_open_s`."""


class Assessment(NamedTuple):
    """`limit_cps` is the weakest strength excluded for all onsets that are due, if there is one.

    `suspect_point` is an excess that none of `items` holds, such as one in rain.
    """

    covered_fraction: float = 0.0
    slow_fraction: float = 0.0
    blind_fraction: float = 1.0
    is_excluded: bool = False
    is_coverage_lost: bool = False
    is_half_silent: bool = False
    limit_cps: float | None = None
    cause: Cause = Cause.STARTUP
    items: tuple[UnverifiedItem, ...] = ()
    suspect_point: Point | None = None


class Verifier:
    def __init__(
        self,
        geometry: Geometry,
        field: FieldModel,
        cells: CellTable,
        state: EngineState,
        history: History,
        long_term: LongTermBaseline,
    ) -> None:
        self._geometry = geometry
        self._field = field
        self._cells = cells
        self._state = state
        self._history = history
        self._baseline_tests = BaselineTests(geometry, field, cells, state, history)
        self._excesses = ExcessTest(geometry, field, cells, state, long_term)
        self._open_cells = OpenCellTest(cells, state, self._excesses)
        self._is_learned = state.prior[smoother.REFERENCE] > 0
        self._yards = Yards(geometry, state)
        self.classes = CellClasses(geometry, cells, state, history)
        if state.limits.shape[1] != len(cells.points) or state.bounds_m != geometry.bounds_m:
            is_split, state.untested_cells = bool(state.bounds_m), None
            worst = state.limits.max(axis=1, initial=0, keepdims=True)
            state.limits, state.bounds_m = (
                worst.repeat(len(cells.points), axis=1),
                geometry.bounds_m,
            )
            state.site_memory.calibration_peaks = [
                item
                for item in state.site_memory.calibration_peaks
                if geometry.get_distance_outside_m((item.x_m, item.y_m)) < item.radius_m
                or not is_split
            ]
            state.site_memory.long_term_excesses = [
                item
                for item in state.site_memory.long_term_excesses
                if geometry.get_distance_outside_m(item.point) < geometry.spacing_m
            ]
            state.open_cells = [
                cell
                for cell in state.open_cells
                if geometry.get_distance_outside_m((cell.x_m, cell.y_m)) <= 0
            ]
        if state.target_cps > cells.target_cps:  # a limit up to the old target is stored as 0
            state.limits, state.has_verified = state.limits.clip(state.target_cps), False
        state.target_cps = cells.target_cps

    def skip_blind_cells(self) -> None:
        """Start the chain of the blind cells now, because new detectors have just calibrated."""
        self._state.limits[:, self.classes.predicted == CellClass.BLIND] = 0

    def _has_overdue_onsets(self) -> bool:
        """Return whether an unaccepted onset is due, or a hiding change began in this page."""
        state = self._state
        ages_s, spans = state.time_s - state.edges_s[:-1], self._list_hiding_changes()
        for span in spans:  # urgent, as in `assess`
            bins = find_bins(state.edges_s, span)
            ages_s[bins] = ages_s[bins].clip(PARAMETERS.covered_deadline_s + 1)
        is_due = self.classes.is_required & (self.classes.deadlines_s < ages_s[:, None])
        is_due &= ~self._find_accepted(self._cells.points, state.edges_s[:-1, None])
        is_new = any(span[1] > state.edges_s[-1] for span in spans)
        return is_new or bool((is_due & (state.limits > self._cells.target_cps)).any())

    def revise_assessment(self, assessment: Assessment, fit: Fit) -> Assessment:
        """Return `assessment` within a page, in which an exclusion can only be lost.

        Detectors may have timed out, and a change or quarantine may have reopened an onset.
        """
        last_s = fit.end_s - 1
        if assessment.is_excluded and self.classes.find_timeout_s(last_s, fit.end_s) == last_s:
            self.classes.revise(fit)
            revised = self.summarize_classes()._replace(items=assessment.items)
            if revised.is_coverage_lost or revised.is_half_silent:
                return revised._replace(cause=self.classes.get_timeout_cause())
            assessment = revised._replace(
                is_excluded=True, limit_cps=assessment.limit_cps, cause=assessment.cause
            )
        if not (assessment.is_excluded and self._has_overdue_onsets()):
            return assessment
        cause = Cause.POSSIBLE_SOURCE
        if changes := self._state.changes:
            cause = name_change(
                self._state,
                changes[max(changes)],
                self._cells.target_cps,
                is_wet=fit.get_wetness() > PARAMETERS.dry_field,
            )
        return assessment._replace(is_excluded=False, limit_cps=None, cause=cause)

    def is_excluded(self, fit: Fit, point: Point, span: Span) -> bool:
        """Return whether `fit` excludes a target source near `point` for every onset in `span`.

        The test is new, so an exclusion from before the evidence at `point` does not count. It
        covers the cell of `point`, and those within a spacing that are not blind. An acceptance
        waives the onsets before it. `span` is only an estimate, so the cell of `point` must have
        no earlier open onset. The counts since `span` must also exclude a source against the rates
        before it, which is the only test left for onsets before the verified time.
        """
        table = self._cells
        is_near = np.hypot(*(table.points - point).T) <= self._geometry.spacing_m
        is_near &= self.classes.predicted != CellClass.BLIND
        cell = self._cells.find_cells(np.array([point]))[0]
        is_near[cell] = True
        earlier_limits = self._state.limits[: find_bins(self._state.edges_s, span).start, cell]
        is_accepted = self._find_accepted(table.points[[cell]], span[0])[0]
        if not is_accepted and earlier_limits.max(initial=0) > table.target_cps:
            return False
        bins = find_bins(fit.edges_s, (span[0], max(span[1], span[0] + 1)))
        for index in reversed(range(bins.start, bins.stop)):
            is_open = is_near & ~self._find_accepted(table.points, int(fit.edges_s[index]))
            limits = np.where(is_open, np.inf, 0).astype(np.float32)
            self._lower_limits(fit, index, limits, cell)
            if limits.max() > table.target_cps:
                return False
        return self._excesses.excludes_source(fit, point, span)

    def assess(self, fit: Fit) -> Assessment:
        """Test the open onsets of `fit`, which ends with a page, and return what is still due."""
        state, classes, target_cps = self._state, self.classes, self._cells.target_cps
        self._test_new_levels()
        self._yards.update()
        classes.update(fit)
        self._release_untested_cells()
        ages_s = fit.end_s + PAGE_S - state.edges_s[:-1]  # the verdict stands for one more page
        is_urgent = self._find_urgent_bins(fit)
        np.maximum(ages_s, PARAMETERS.covered_deadline_s + 1, out=ages_s, where=is_urgent)
        if fit.end_s % baselines.PERIOD_S == 0:
            self._yards.record_deficits(fit)
            self._baseline_tests.lower_limits(fit, classes.predicted > 0)
        indexes = self._test_onsets(fit, ages_s)
        standing, is_due, limits = self._demote_cells(indexes, ages_s)
        limit_cps = max(
            [target_cps, float(limits.max(initial=0)), *(item.limit_cps for item in standing)]
        )
        cause = standing[0].cause if standing else Cause.STARTUP
        if classes.is_half_silent:
            cause = Cause.OUTAGE
        elif classes.is_lost:
            cause = self._find_cause(fit, len(fit.outputs) - 1, classes.lost_cell)
        elif len(indexes) and is_due.any() and (state.has_verified or state.changes):
            row, cell = divmod(int(limits.argmax()), limits.shape[1])
            cause = self._find_cause(fit, int(indexes[row]), cell)
        if cause is Cause.STRONG_NEIGHBOR and self._has_own_source():
            cause = Cause.POSSIBLE_SOURCE  # it shows only once that source's alarm has ended
        is_limited = not (classes.is_lost or classes.is_half_silent) and limit_cps < NO_LIMIT_CPS
        is_excluded = is_limited and limit_cps <= target_cps
        if is_excluded and self._has_unverified_end():
            is_excluded, is_limited, cause = False, False, Cause.POSSIBLE_SOURCE
        self._excesses.update(fit, classes, is_excluded=is_excluded)
        self._open_cells.update(fit, classes, is_excluded=is_excluded)
        sources = self._list_unaccepted(state.site_memory.calibration_peaks)
        sources += self._list_unaccepted(self._list_long_term_items())
        sources += list_high_items(self._geometry, state)
        excesses = self._list_unaccepted(state.site_memory.excess_items)
        first = fit.find_bin(fit.end_s - PARAMETERS.slow_deadline_s)
        is_dry = fit.get_peak_wetness(first) <= PARAMETERS.dry_field
        if is_dry:
            sources += excesses
        elif is_excluded and (excesses or self._excesses.has_open_excess):
            # Most excesses in rain end with it, so none is an item yet.
            is_excluded, is_limited, cause = False, False, Cause.RAIN
        if is_excluded and self._open_cells.is_withholding:
            is_excluded = is_limited = False
            cause = Cause.POSSIBLE_SOURCE if is_dry else Cause.RAIN
        if sources:
            is_excluded = is_limited = False
        state.has_verified |= is_excluded
        items = sources + self._list_items(fit, standing, indexes, is_due)
        if (
            items
            and items[0].cause is Cause.POSSIBLE_SOURCE
            and not (classes.is_half_silent or classes.is_lost)
        ):
            cause = Cause.POSSIBLE_SOURCE
        listed, points = tuple(items[:MAX_ITEM_COUNT]), [(i.x_m, i.y_m) for i in excesses]
        return self.summarize_classes()._replace(
            is_excluded=is_excluded,
            limit_cps=limit_cps if is_limited else None,
            cause=cause,
            items=listed,
            suspect_point=next((point for point in points if not find_item(listed, point)), None),
        )

    def _release_untested_cells(self) -> None:
        """Release the once-blind cells in which the long-term rates refute a source."""
        state = self._state
        if (is_untested := state.untested_cells) is None:
            return
        if self.classes.predicted[is_untested].any():
            is_untested = is_untested & ~self._excesses.find_refuted_cells(state.edges_s.item(0))
        state.untested_cells = is_untested if is_untested.any() else None

    def _has_unverified_end(self) -> bool:
        """Return whether a required cell within a spacing of an ended source has that bin open."""
        state, table = self._state, self._cells
        for change in state.changes.values():
            end = change.end
            if change.kind is ChangeKind.SOURCE and end is not None and end != change.start:
                is_near = np.hypot(*(table.points - change.point).T) <= self._geometry.spacing_m
                is_near &= self.classes.is_required & ~self._find_accepted(table.points, end[0])
                if (state.limits[find_bins(state.edges_s, end), is_near] > table.target_cps).any():
                    return True
        return False

    def _demote_cells(
        self, indexes: Indexes, ages_s: Indexes
    ) -> tuple[list[OpenCell], Flags, Singles]:
        """Demote the marginal cells that are due and open, and return the others that are.

        Those are the standing ones, and flags and limits [indexes, cells] for the bins `indexes`.
        """
        state, classes, target_cps = self._state, self.classes, self._cells.target_cps
        standing, cells = self._list_standing_cells()
        limits = state.limits[indexes]
        if not (standing or len(indexes)):
            classes.demote_none()
            return [], limits > target_cps, limits
        is_due = (limits > target_cps) & (classes.deadlines_s < ages_s[indexes, None])
        is_due &= ~self._find_accepted(self._cells.points, state.edges_s[indexes, None])
        limits = np.where(is_due, limits, 0)
        recent = limits[ages_s[indexes] < SETTLED_S].max(axis=0, initial=0)
        worst = limits.max(axis=0, initial=0)
        np.maximum.at(worst, cells, [item.limit_cps for item in standing])
        classes.demote(worst > 0, (recent == 0) & (worst < NEAR_LIMIT_RATIO * target_cps))
        is_due &= classes.is_required
        standing = [
            item for item, cell in zip(standing, cells, strict=True) if classes.is_required[cell]
        ]
        return standing, is_due, np.where(is_due, limits, 0)

    def summarize_classes(self) -> Assessment:
        """Return an assessment that has the current coverage and excludes nothing."""
        blind, slow, covered = self.classes.get_fractions()
        return Assessment(
            covered, slow, blind, False, self.classes.is_lost, self.classes.is_half_silent
        )

    def _test_new_levels(self) -> None:
        """Look for sources in the learned levels, whenever further detectors have learned one."""
        state, memory = self._state, self._state.site_memory
        levels_cps = state.prior[smoother.REFERENCE]
        if (learned_count := int(np.count_nonzero(levels_cps))) > memory.learned_count:
            for peak in find_calibration_peaks(self._geometry, levels_cps, self._cells.target_cps):
                if all(
                    math.dist(peak.point, (item.x_m, item.y_m)) > peak.radius_m + item.radius_m
                    for item in memory.calibration_peaks
                ):
                    since_s, cause = int(state.edges_s[0]), Cause.POSSIBLE_SOURCE
                    item = build_item(peak.point, peak.radius_m, since_s, cause)
                    memory.calibration_peaks.append(item)
            if memory.observed_since_s is not None:
                self._yards.record_new_slots((levels_cps > 0) & ~self._is_learned)
        memory.learned_count, self._is_learned = learned_count, levels_cps > 0

    def _list_long_term_items(self) -> list[UnverifiedItem]:
        radius_m = ITEM_REACH * self._geometry.spacing_m
        return [
            build_item(item.point, radius_m, item.since_s, item.cause)
            for item in (*self._state.site_memory.long_term_excesses, *self._state.scene.items)
        ]

    def _list_unaccepted(self, items: list[UnverifiedItem]) -> list[UnverifiedItem]:
        return [
            item
            for item in items
            if not self._find_accepted(np.array([(item.x_m, item.y_m)]), item.since_s)[0]
        ]

    def _test_onsets(self, fit: Fit, ages_s: Indexes) -> Indexes:
        """Lower the limits of the bins that are due or nearly so. Return those due and open."""
        limits, classes, page = self._state.limits, self.classes, fit.end_s // PAGE_S
        lead_s = PAGE_S * (fit.get_wetness() > PARAMETERS.dry_field / 2)
        deadlines_s, untested_deadlines_s = classes.find_open_deadlines(limits).tolist()
        for index, age_s in enumerate(ages_s[:-1].tolist()):
            if deadlines_s[index] == math.inf or age_s <= PARAMETERS.covered_deadline_s - lead_s:
                continue
            period = min(1 + age_s // RETEST_AGE_S, MAX_RETEST_PAGE_COUNT)
            if deadlines_s[index] >= age_s + lead_s:
                period = max(period, UNDUE_PAGE_COUNT)
            if page % period == 0 or untested_deadlines_s[index] < math.inf:
                self._lower_limits(fit, index, limits[index])
        return np.nonzero(classes.find_open_deadlines(limits)[0] < ages_s)[0]

    def _lower_limits(
        self, fit: Fit, index: int, limits: Singles, suspect: int | None = None
    ) -> None:
        """Lower `limits` [cells] to the strengths excluded for an onset in bin `index` of `fit`.

        The cell `suspect` may hold a container, if a detector reads high since that onset.
        """
        rise = fit.get_peak_wetness(index) - fit.weathers.item(index, smoother.PEAK)
        rise = min(rise / FULL_LEAKAGE_RISE, 1)
        high_slots = list_high_slots(self._state, get_onset_span(fit, index))
        shares = compute_shares(self._geometry, self._cells, high_slots)
        if high_slots and suspect is not None:
            shares[suspect] = CONTAINED_SHARE
        shares *= 1 - PARAMETERS.rain_leakage * rise
        contrast = Contrast(self._field, fit, index, is_inside=True)
        self._cells.lower_limits(contrast.marginalize_roughest(), limits, shares)

    def _list_items(
        self, fit: Fit, standing: list[OpenCell], indexes: Indexes, is_due: Flags
    ) -> list[UnverifiedItem]:
        """Return what needs an operator: `standing`, and cells that a lasting cause keeps open.

        An accepted source lasts, so the onsets that its arrival hides are listed once they are due.
        """
        state, cells = self._state, list(standing)
        hidden_until_s = {
            track.change_id: track.first_s + PARAMETERS.covered_deadline_s
            for item in state.incidents
            if item.state is State.ACCEPTED and (track := item.live_track)
        }
        if len(indexes) and (state.changes or state.quarantines):
            is_old = state.edges_s[indexes + 1] < fit.end_s - PARAMETERS.slow_deadline_s
            is_first = is_due & (is_due.cumsum(axis=0) == 1)
            for row in np.flatnonzero(is_first.any(axis=1) & (is_old | bool(hidden_until_s))):
                described = self._describe_cells(fit, indexes[row], np.flatnonzero(is_first[row]))
                cells += [
                    cell
                    for cell in described
                    if cell.cause not in _PASSING_CAUSES
                    and (is_old[row] or cell.onset_s < hidden_until_s.get(cell.change_id, 0))
                ]
        if state.has_incident():  # the incident is the operator's item
            cells = [cell for cell in cells if cell.cause is not Cause.STRONG_NEIGHBOR]
        return group_cells(self._geometry, cells) if cells else []

    def _find_cause(self, fit: Fit, index: int, cell: int) -> Cause:
        return self._describe_cells(fit, index, np.array([cell]))[0].cause

    def advance_verified_time(
        self, fit: Fit, min_age_s: int = PARAMETERS.history_s, forced_end_s: int = -1
    ) -> None:
        """Commit the oldest bins that are verified, or never will be, or end by `forced_end_s`."""
        state, count = self._state, 0
        while count < len(state.limits) - (FINE_PAGE_COUNT if min_age_s else 1):
            end_s = state.edges_s.item(count + 1)
            if end_s > fit.end_s - min_age_s:
                break
            is_gap = find_gaps(state.edges_s, state.sums[1], self._geometry.own)[count]
            if is_gap and fit.end_s - end_s < PARAMETERS.backfill_s:
                break
            is_open = (state.limits[count] > self._cells.target_cps) & (self.classes.predicted > 0)
            cells = is_open.nonzero()[0]
            if len(cells) or self.classes.is_lost:
                if end_s > forced_end_s and self._is_verifiable(fit, count, cells):
                    break
                known = {(cell.x_m, cell.y_m, cell.change_id): cell for cell in state.open_cells}
                for cell in self._describe_cells(fit, count, cells):
                    # The oldest onset selects the cell's baseline, and the newest its acceptance.
                    oldest = known.setdefault((cell.x_m, cell.y_m, cell.change_id), cell)
                    oldest.limit_cps = max(oldest.limit_cps, cell.limit_cps)
                    oldest.last_onset_s = cell.onset_s
                state.open_cells = list(known.values())
            is_untested = (state.limits[count] > self._cells.target_cps) & ~is_open
            if is_untested.any():
                earlier = state.untested_cells
                state.untested_cells = is_untested if earlier is None else is_untested | earlier
            count += 1
        if count:
            self._baseline_tests.keep_baselines(fit, count)
            self._history.commit_bins(fit, count)

    def _is_verifiable(self, fit: Fit, index: int, cells: Indexes) -> bool:
        """Return whether bin `index` stays in the history for its open `cells`."""
        state, own = self._state, self._geometry.own
        if state.sums[1, index + 1 :, own].mean(axis=0).sum() >= PARAMETERS.max_open_s:
            return False
        if self.classes.is_lost or self.classes.is_required[cells].any():
            return True
        return baselines.count_dry_seconds(fit, state.edges_s.item(index + 1), own) < SETTLED_S

    def _find_urgent_bins(self, fit: Fit) -> Flags:
        """Return the bins that covered cells must exclude at once, because something happened."""
        state = self._state
        is_urgent = find_gaps(state.edges_s, state.sums[1], self._geometry.own)
        is_urgent[:1] |= not state.has_verified
        if fit.get_wetness() > PARAMETERS.dry_field:
            is_urgent |= self._find_hiding_rain(fit)
        for span in self._list_hiding_changes():
            is_urgent[find_bins(state.edges_s, span)] = True
        for change in state.changes.values():
            if change.end is not None and change.kind is ChangeKind.SOURCE:
                is_urgent[find_bins(state.edges_s, change.end)] |= (
                    self._geometry.get_distance_outside_m(change.point) < 0
                )
        return is_urgent

    def _find_hiding_rain(self, fit: Fit) -> Flags:
        """Return the bins since which rain has risen so far that a source passes for a response."""
        before, own = fit.states[: len(self._state.limits)], self._geometry.own
        rises = np.maximum(fit.states[-1, smoother.FIELD] - before[:, smoother.FIELD], 0)
        variances = before[:, smoother.P_RR] + (fit.repeat_sd * before[:, smoother.REFERENCE]) ** 2
        min_variance = HIDING_VARIANCE_RATIO * self._cells.target_cps**2
        is_hiding: Flags = (rises**2 * variances)[:, own].max(axis=1, initial=0) > min_variance
        return is_hiding

    def _has_own_source(self) -> bool:
        return any(
            change.kind is ChangeKind.SOURCE
            and change.end is None
            and self._geometry.get_distance_outside_m(change.point) < 0
            and not self._find_accepted(np.array([change.point]), change.start[0])[0]
            for change in self._state.changes.values()
        )

    def _list_hiding_changes(self) -> list[Span]:
        """Return the starts of the standing changes that can hide a target source's arrival."""
        own, min_variance = self._geometry.own, HIDING_VARIANCE_RATIO * self._cells.target_cps**2
        return [
            change.start
            for change in self._state.changes.values()
            if change.end is None and change.variance[own].max(initial=0) > min_variance
        ]

    def _find_accepted(self, points: Floats, onsets_s: int | Indexes) -> Flags:
        return find_accepted(self._geometry, self._state.acceptances.values(), points, onsets_s)

    def _list_standing_cells(self) -> tuple[list[OpenCell], Indexes]:
        """Return the cells behind the verified time that are still open, and their indexes."""
        state = self._state
        if not state.open_cells:
            return [], np.zeros(0, np.int64)
        standing = {NO_CHANGE} | {
            key for key, change in state.changes.items() if change.end is None
        }
        cells = state.open_cells = [cell for cell in state.open_cells if cell.change_id in standing]
        points = np.array([(cell.x_m, cell.y_m) for cell in cells]).reshape(-1, 2)
        onsets_s = np.array([max(cell.onset_s, cell.last_onset_s) for cell in cells])
        kept = np.flatnonzero(~self._find_accepted(points, onsets_s))
        return [cells[index] for index in kept.tolist()], self._cells.find_cells(points[kept])

    def _describe_cells(self, fit: Fit, index: int, cells: Indexes) -> list[OpenCell]:
        return describe_cells(
            self._geometry, self._cells, self._state, fit, self.classes.silent, index, cells
        )
