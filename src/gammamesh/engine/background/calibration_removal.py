"""Takes a source out of the backgrounds that were learned with it, once it has left or decayed.

Its removal first passes for an obstruction, or for `low` detectors, and any later source there
would pass for the end of those. Two things identify it in the long-term comparison: the drop has a
source's shape, and the levels fit their neighbors' better after it than before it.

A stack on brighter ground has both too. So unless the shape alone excludes a stack, `Yards` keeps
the earlier rates, and a rise up to them raises no alarm.

The counts show only the net drop, so they never exclude that a weaker source has replaced it.
The position is therefore an unverified item, like a peak in the calibration.
"""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Point, Span
from gammamesh.engine.background import smoother
from gammamesh.engine.background.baselines import MAX_WETNESS
from gammamesh.engine.background.calibration_peaks import compare_siting, find_calibration_peaks
from gammamesh.engine.background.changes import Change, ChangeKind
from gammamesh.engine.background.history import Fit, History
from gammamesh.engine.background.hot_spots import MIN_LEARNED_COUNT, NEIGHBOR_COUNT
from gammamesh.engine.background.long_term_baseline import (
    FRINGE_REACH,
    LOW_FAULTS,
    MIN_READING_COUNT,
    OUTLIER_SIGMAS,
    WINDOW_S,
    LongTermBaseline,
    Residual,
)
from gammamesh.engine.background.readings import PAGE_S, sum_rows
from gammamesh.engine.background.responses import replace_responses
from gammamesh.engine.detection.classifier import measure_excesses
from gammamesh.engine.detection.falls import find_fall
from gammamesh.engine.detection.long_term_peaks import classify_peak, list_peak_points
from gammamesh.engine.detection.long_term_reviewer import (
    MARGIN_NATS,
    MAX_LEAD_NATS,
    MIN_TARGET_SHARE,
    PERIOD_S,
)
from gammamesh.engine.detection.obstruction_removal import MIN_DEFICIT_SD_COUNT
from gammamesh.engine.detection.quarantine import Quarantines
from gammamesh.engine.detection.yards import Yards
from gammamesh.engine.incidents.association import BORDER_REACH
from gammamesh.engine.incidents.events import Incidents
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.tables import Tables
from gammamesh.engine.tracking.track import TrackState
from gammamesh.engine.tracking.tracker import Tracker
from gammamesh.engine.verdict.unverified import NO_CHANGE, build_item
from gammamesh.model.decision import Cause
from gammamesh.model.status import DetectorFault

MAX_TEST_COUNT = 2
"""[spec] Bounds the time that one comparison spends on drops."""

ATTENUATION_COUNT = 7
"""[physics] Multiples of half the configured attenuation, from 0. It depends on the isotope."""

EXPLAINED_SHARE = 0.5
"""A removal replaces an obstruction or a `low` fault if it explains this share of that drop."""

CONFIRMATION_NATS = MARGIN_NATS + MAX_LEAD_NATS
"""The odds of a removal that ends a listed peak."""

TARGET_MARGIN_NATS = 3.0
"""[tuned] The odds of a removal of about the target or more. If it stayed an obstruction, a target
source would pass for its end, and be `clear` (journal/bug-removed-calibration-source.md)."""

SETTLING_RATIO = 2
"""[tuned] The counts must be steady for this multiple of the time that their fall has taken."""

MAX_ONSET_ERROR_S = 2 * PAGE_S
"""[tuned] The error in the start of a change that was fitted to a removal."""


class Removal(NamedTuple):
    """A source at `point` added `excess_cps` [slots] to the long-term rates, and has left.

    If it `is_doubtful`, its shape does not exclude a stack's arrival. The levels of the neighbors
    cannot, because they also favor the removal where a stack covers brighter ground.
    """

    point: Point
    excess_cps: Floats
    is_doubtful: bool


class RemovalReviewer:
    def __init__(
        self,
        tables: Tables,
        history: History,
        baseline: LongTermBaseline,
        quarantines: Quarantines,
        tracker: Tracker,
        incidents: Incidents,
    ) -> None:
        self._tables, self._geometry = tables, tables.geometry
        self._state, self._history = history.state, history
        self._baseline, self._quarantines = baseline, quarantines
        self._tracker, self._incidents = tracker, incidents

    def review_drops(self, fit: Fit) -> bool:
        """Compare the counts of `fit`, if that is due. Return whether the model has changed."""
        if fit.end_s % PAGE_S:
            return False
        return any(self._review_window(fit, first_s) for first_s in self._list_windows(fit))

    def _list_windows(self, fit: Fit) -> list[int]:
        """Return the first second of each window of `fit` that is due, the longest first.

        The next source can arrive at any time, so a young drop is tested in every page.
        One below a provisional level is not, because that level may itself be the error.
        """
        end_s, full_s = fit.end_s, fit.end_s - WINDOW_S
        firsts_s = {full_s} if end_s % PERIOD_S == 0 else set()
        drops = [
            (int(change.excess.argmin()), change.start)
            for change in self._state.changes.values()
            if _is_drop(change) and change.end is None
        ]
        drops += [(slot, self._get_low_span(slot)) for slot in self._list_low_slots()]
        spans = [span for slot, span in drops if not fit.is_provisional[slot]]
        if spans and (newest_s := max(span[1] for span in spans)) > full_s - PAGE_S:
            firsts_s.add(min(max(newest_s, full_s), end_s - MIN_READING_COUNT))
        return sorted(firsts_s)

    def _review_window(self, fit: Fit, first_s: int) -> bool:
        """Apply the removal that the counts since `first_s` show. Return whether there is one."""
        drops = self._baseline.measure_drops(fit, first_s)
        if drops is None or (removal := self._find_removal(drops)) is None:
            return False
        step = self._date_step(removal, drops, fit)
        span = step or self._find_span(removal, drops)
        # A slow fall must be over, and its end is as uncertain as it is long.
        settling_s = SETTLING_RATIO * (step[1] - step[0]) if step else 0
        if fit.end_s - span[1] < min(max(settling_s, MIN_READING_COUNT), WINDOW_S):
            return False
        if span[1] > first_s:  # a part of the window holds the source
            return self._review_window(fit, span[1])
        # A source that has left without a step may have decayed, in several accepted drops.
        changes = {
            key: change
            for key, change in self._list_drop_changes(removal).items()
            if _is_simultaneous(change.start, span)
            or (step is None and self._is_near_any(change.point, [removal.point]))
        }
        if shadows := self._measure_other_shadows(changes, span, fit):
            drops = drops._replace(steps=drops.steps + sum(shadows) * (drops.reading_counts > 0))
            if (removal := self._find_removal(drops)) is None:
                return False
        if self._discard_tracks(removal, span):
            self._review_window(fit, first_s)
            return True
        self._lower_backgrounds(removal, drops, changes, span, fit.end_s)
        self._withdraw_rivals(removal, drops, changes, span)
        self._add_item(removal.point, span[0])
        self._history.update_bins()
        return True

    # The test

    def _find_removal(self, drops: Residual) -> Removal | None:
        geometry, is_read = self._geometry, drops.reading_counts > 0
        rates_cps = drops.backgrounds_cps * is_read
        sigmas = drops.steps / np.sqrt(drops.variances + drops.change_variances)
        if sigmas.max() < OUTLIER_SIGMAS or is_read.sum() < MIN_LEARNED_COUNT:
            return None
        later_cps = np.maximum(rates_cps - drops.steps, smoother.MIN_RATE_CPS) * is_read
        patches = geometry.nearest_slots[:, :NEIGHBOR_COUNT]
        odds = (compare_siting(geometry, rates_cps, later_cps) * drops.is_quiet)[patches].sum(1)
        is_untested = (sigmas >= OUTLIER_SIGMAS) & (odds > 0)
        for _ in range(MAX_TEST_COUNT):
            if not is_untested.any():
                break
            slot = int((drops.steps / geometry.efficiency * is_untested).argmax())
            if removal := self._test_drop(drops, slot, odds.item(slot)):
                return removal
            is_untested[patches[slot]] = False
        return None

    def _test_drop(self, drops: Residual, slot: int, level_nats: float) -> Removal | None:
        """Return the removal around `slot`, if its shape and `level_nats` exclude all rivals."""
        geometry = self._geometry
        common, template = self._fit_source(drops, slot)
        # The field takes a strong source's removal for the side of a shower.
        if not drops.is_dry and common > MAX_WETNESS:
            return None
        drops = drops._replace(steps=drops.steps + common * drops.backgrounds_cps)
        # Backward in time, a removal is a source's arrival on the present rates.
        later_cps = (1 + common) * drops.backgrounds_cps - drops.steps
        rises = drops._replace(backgrounds_cps=later_cps.clip(smoother.MIN_RATE_CPS))
        contrast = rises.build_contrast(self._tables.field, rises.steps)
        peak = classify_peak(geometry, rises, contrast, slot, 0.0)
        rival_nats = max(peak.shape_nats, peak.fault_nats)
        if self._is_listed(peak.point):
            # The first levels have shown a source here, so siting explains them only if it is gone.
            levels_cps = rises.backgrounds_cps * (drops.reading_counts > 0)
            standing = find_calibration_peaks(geometry, levels_cps, self._tables.cells.target_cps)
            is_standing = self._is_near_any(peak.point, [item.point for item in standing])
            level_nats = 0.0 if is_standing else max(level_nats, CONFIRMATION_NATS)
        is_target = peak.strength_cps >= MIN_TARGET_SHARE * self._tables.cells.target_cps
        if peak.source_nats < max(
            PARAMETERS.change_nats,
            peak.fault_nats,
            rival_nats - MAX_LEAD_NATS - MARGIN_NATS,
            rival_nats + (TARGET_MARGIN_NATS if is_target else MARGIN_NATS) - level_nats,
        ):
            return None
        squares = (PARAMETERS.source_scatter_sd * template) ** 2
        shares = squares / (squares + drops.variances + drops.change_variances)
        excess_cps = (template + shares * (drops.steps - template)) / (1 + common)
        max_cps = drops.backgrounds_cps - smoother.MIN_RATE_CPS
        is_doubtful = peak.source_nats < rival_nats + PARAMETERS.change_nats
        excess_cps = np.minimum(excess_cps, max_cps).clip(0)
        return Removal(peak.point, excess_cps, is_doubtful)

    def _is_listed(self, point: Point) -> bool:
        items = self._state.site_memory.calibration_peaks
        return self._is_near_any(point, [(item.x_m, item.y_m) for item in items])

    def _is_near_any(self, point: Point, others: list[Point]) -> bool:
        return any(math.dist(point, other) < self._geometry.spacing_m for other in others)

    def _fit_source(self, drops: Residual, slot: int) -> tuple[float, Floats]:
        """Return the relative rise of all rates, and the drop [slots] of a source near `slot`.

        They are fitted jointly, because a strong source leaves no detector unchanged.
        """
        geometry, points = self._geometry, list_peak_points(self._geometry, slot)
        rates_cps, steps = drops.backgrounds_cps, drops.steps
        weights = drops.build_contrast(self._tables.field, steps).weights
        shares = weights * rates_cps / (weights @ rates_cps**2)
        vectors = np.column_stack([weights * (steps - rates_cps * (shares @ steps)), shares])
        responses, template, best_sigmas = (
            geometry.compute_responses(points, None, 0.0),
            0 * steps,
            0,
        )
        decays = (
            geometry.compute_responses(points, None, geometry.attenuation_per_m / 2) / responses
        )
        for _ in range(ATTENUATION_COUNT):
            scores, commons = (responses @ vectors).T
            informations = responses**2 @ weights - commons**2 * (weights @ rates_cps**2)
            best = int((sigmas := scores / np.sqrt(informations.clip(1e-30))).argmax())
            if sigmas[best] > best_sigmas:
                template = responses[best] * (scores[best] / informations[best])
                best_sigmas = sigmas[best]
            responses *= decays
        return float(shares @ (template - steps)), template

    # The state

    def _add_item(self, point: Point, since_s: int) -> None:
        """List a removal at `point` as unverified, unless it is listed or a neighbor's."""
        spacing_m = self._geometry.spacing_m
        is_own = self._geometry.get_distance_outside_m(point) < BORDER_REACH * spacing_m
        if is_own and not self._is_listed(point):
            item = build_item(point, spacing_m, since_s, Cause.POSSIBLE_SOURCE)
            self._state.site_memory.calibration_peaks.append(item)

    def _list_low_slots(self) -> list[int]:
        return [
            slot
            for slot, item in self._state.quarantines.items()
            if item.fault is DetectorFault.LOW and self._quarantines.is_quarantined(slot)
        ]

    def _get_low_span(self, slot: int) -> Span:
        first_s = self._state.quarantines[slot].first_s
        return first_s, first_s + 2 * PAGE_S

    def _list_explained_slots(self, removal: Removal, drops: Residual) -> list[int]:
        """Return the `low` slots whose drop `removal` explains."""
        return [
            slot
            for slot in self._list_low_slots()
            if removal.excess_cps[slot] > EXPLAINED_SHARE * drops.steps[slot] > 0
        ]

    def _list_drop_changes(self, removal: Removal) -> dict[int, Change]:
        """Return the obstructions and disturbances whose deepest drop `removal` explains."""
        return {
            key: change
            for key, change in self._state.changes.items()
            if change.kind is not ChangeKind.SOURCE
            and removal.excess_cps[change.excess.argmin()]
            > -EXPLAINED_SHARE * change.excess.min()
            > 0
        }

    def _date_step(self, removal: Removal, drops: Residual, fit: Fit) -> Span | None:
        """Return when the counts fell by `removal`, if the history shows that.

        The start of an accepted drop can be a minute off, because its shape is another one.
        """
        first_s = max(fit.end_s - PERIOD_S, self._state.edges_s.item(0))
        counts = self._baseline.read_counts(fit.end_s, fit.end_s - first_s, LOW_FAULTS)
        later_cps = np.maximum(drops.backgrounds_cps - removal.excess_cps, smoother.MIN_RATE_CPS)
        model = later_cps, removal.excess_cps, fit.dispersion
        edges_s = np.arange(first_s, fit.end_s + 1)
        sums = sum_rows(counts, edges_s - first_s)
        span = find_fall(edges_s, sums, *model)
        if span is None or span[0] < first_s + PAGE_S:  # it may have begun before those seconds
            count = int(fit.edges_s.searchsorted(first_s))
            edges_s = np.append(fit.edges_s[:count], edges_s)
            span = find_fall(edges_s, np.hstack([fit.sums[:, :count], sums]), *model) or span
        return span

    def _measure_other_shadows(self, own: dict[int, Change], span: Span, fit: Fit) -> list[Floats]:
        """Return the excess [slots] of each standing obstruction that is not of a removal.

        That removal was within `span`, and has caused the changes `own`.
        """
        changes = self._state.changes
        measured = measure_excesses(changes, fit, fit.find_bin(span[0] - MAX_ONSET_ERROR_S))
        return [
            measured.get(key, change.excess)
            for key, change in changes.items()
            if change.kind is ChangeKind.OBSTRUCTION
            and change.end is None
            and not (key in own or _is_simultaneous(change.start, span))
        ]

    def _find_span(self, removal: Removal, drops: Residual) -> Span:
        """Return the start of the deepest accepted drop, or else the verified time."""
        first_s = self._state.edges_s.item(0)
        spans = [(-c.excess.min(), c.start) for c in self._list_drop_changes(removal).values()]
        if slots := self._list_explained_slots(removal, drops):
            spans.append((drops.steps[slots].max(), min(map(self._get_low_span, slots))))
        span = max(spans, default=(0, (first_s, first_s)))[1]
        return max(span[0], first_s), max(span[1], first_s + 1)

    def _discard_tracks(self, removal: Removal, span: Span) -> bool:
        """Discard the tracks without an incident that began with `removal`. Return whether any did.

        The field fits a strong removal in part, and what is left passes for a source.
        """
        changes, reach_m = self._state.changes, FRINGE_REACH * self._geometry.spacing_m
        tracks = [
            track
            for track in self._state.tracks
            if track.state is TrackState.STANDING
            and not self._incidents.has_incident(track)
            and _is_simultaneous(changes[track.change_id].start, span)
            and math.dist(track.estimate.point, removal.point) < reach_m
        ]
        for track in tracks:
            self._tracker.discard(track)
        return bool(tracks)

    def _withdraw_rivals(
        self, removal: Removal, drops: Residual, changes: dict[int, Change], span: Span
    ) -> None:
        """Undo `changes`, and whatever else `removal` has caused from `span` on."""
        state, first_s = self._state, self._state.edges_s.item(0)
        for slot in self._list_explained_slots(removal, drops):
            self._quarantines.withdraw(slot)
        min_cps = MIN_DEFICIT_SD_COUNT * PARAMETERS.open_level_sd * drops.backgrounds_cps
        has_deficit = removal.excess_cps > min_cps
        for key, change in list(state.changes.items()):
            is_near = change.kind is not ChangeKind.SOURCE and has_deficit[change.variance.argmax()]
            is_near &= _is_simultaneous(change.start, span) or (
                change.kind is ChangeKind.DISTURBANCE and change.start[0] > span[0]
            )
            if change.start[0] >= first_s and (is_near or key in changes):
                del state.changes[key]  # what is left of its step is classified again
            elif key in changes:  # the prior holds its excess
                change.end = first_s, first_s + 1
        for cell in state.open_cells:
            if cell.change_id in changes:
                cell.change_id = NO_CHANGE
        yards = Yards(self._geometry, state)
        yards.reset_sites(has_deficit)
        if removal.is_doubtful:
            yards.record_doubtful_removal(drops.backgrounds_cps, removal.excess_cps)

    def _lower_backgrounds(
        self, removal: Removal, drops: Residual, changes: dict[int, Change], span: Span, end_s: int
    ) -> None:
        """Make `removal` a source that stood before the verified time, and ended within `span`."""
        state, excess_cps = self._state, removal.excess_cps
        prior, rates, first_s = state.prior, state.long_term_rates, state.edges_s.item(0)
        assert rates is not None
        rates_cps = drops.backgrounds_cps - excess_cps
        variances = (PARAMETERS.source_scatter_sd * excess_cps) ** 2
        for key, accepted_cps in rates.accepted_cps.items():
            rates.accepted_cps[key] = accepted_cps + np.clip(-accepted_cps, 0, excess_cps)
        for track in state.tracks:
            if track.offsets_cps is not None:
                track.offsets_cps = track.offsets_cps + np.clip(-track.offsets_cps, 0, excess_cps)

        def measure_surplus(levels_cps: Floats) -> Floats:
            """Return the part of `excess_cps` that `levels_cps` still hold."""
            surplus_cps: Floats = np.clip(levels_cps - rates_cps, 0, excess_cps)
            return surplus_cps

        rates.rates_cps -= measure_surplus(rates.rates_cps)
        for baseline in state.baselines:
            baseline.rows[0:3:2] -= measure_surplus(baseline.rows[2])
            baseline.rows[1:4:2] += variances
        dry_field = state.weather[smoother.DRY_FIELD]
        held_cps = measure_surplus(prior[smoother.LEVEL] + dry_field * prior[smoother.RESPONSE])
        for change in changes.values():
            is_separate = change.end is None and not _is_simultaneous(change.start, span)
            if change.start[0] >= first_s and (is_separate or change.start == span):
                self._add_ended_source(removal.point, -change.excess, change.variance, change.start)
                held_cps = np.maximum(held_cps + change.excess, 0)
        self._add_ended_source(removal.point, held_cps, variances, span)
        prior[smoother.REFERENCE] -= measure_surplus(prior[smoother.REFERENCE])
        is_lowered = excess_cps > PARAMETERS.open_level_sd * drops.backgrounds_cps
        # Until rain has measured a response, it is the level that the slot first learned.
        new_variances = (PARAMETERS.response_sd * prior[smoother.REFERENCE]) ** 2
        is_unmeasured = is_lowered & (prior[smoother.P_RR] > new_variances)
        replace_responses(prior, prior[smoother.REFERENCE], new_variances, is_unmeasured)
        state.mark_provisional_slots(np.flatnonzero(is_lowered), span[1] - first_s)
        # The model alone leaves too large an error, so those rates and levels are learned again.
        is_uncertain = (
            variances > (MIN_DEFICIT_SD_COUNT * PARAMETERS.open_level_sd * rates_cps) ** 2
        )
        rates.rates_cps[is_uncertain & ~drops.is_quiet] = 0
        if end_s - drops.first_s < WINDOW_S:  # its noise exceeds the drift that the rates allow
            rates.rates_cps[variances > (PARAMETERS.open_level_sd * rates_cps) ** 2] = 0
        for slot in np.flatnonzero(is_uncertain & (drops.reading_counts == 0)).tolist():
            prior[: smoother.P_EE + 1, slot] = prior[smoother.REFERENCE, slot] = 0
            self._history.discard_readings(slot, first_s)

    def _add_ended_source(self, point: Point, excess: Floats, variance: Floats, end: Span) -> None:
        """Move `excess` from the levels at the verified time to a source that stood until `end`."""
        prior, first_s = self._state.prior, self._state.edges_s.item(0)
        prior[[smoother.LEVEL, smoother.EXCESS]] += -excess, excess
        prior[[smoother.P_LL, smoother.P_LE, smoother.P_EE]] += variance, -variance, variance
        kind, start = ChangeKind.SOURCE, (first_s - 1, first_s)
        self._state.add_change(
            Change(kind=kind, point=point, excess=excess, variance=variance, start=start, end=end)
        )


def _is_drop(change: Change) -> bool:
    return change.kind is not ChangeKind.SOURCE and change.excess.sum() < 0


def _is_simultaneous(start: Span, removal_span: Span) -> bool:
    return removal_span[0] - MAX_ONSET_ERROR_S <= start[1] <= removal_span[1] + MAX_ONSET_ERROR_S
