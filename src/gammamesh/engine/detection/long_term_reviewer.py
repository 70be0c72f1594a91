"""Acts on the long-term comparison: on sources that have grown or decayed without a step.

A source-shaped excess withholds `clear`. It alarms once no drift, fault or departure can explain
it. A standing source that the counts no longer fit is located again, or ended.
"""

import math
from collections.abc import Iterator

import numpy as np

from gammamesh.engine.arrays import NEVER_S, Floats, Point, Span
from gammamesh.engine.background.changes import ChangeKind, build_correction
from gammamesh.engine.background.history import Fit
from gammamesh.engine.background.long_term_baseline import (
    EXCESS_SCATTER_SD,
    OUTLIER_SIGMAS,
    RISING_FAULTS,
    LongTermBaseline,
    Residual,
    bound_variances,
)
from gammamesh.engine.background.source_prior import MAX_MISFIT_RATIO
from gammamesh.engine.detection.classifier import PATCH_SIZE
from gammamesh.engine.detection.contrast import Contrast, Marginal
from gammamesh.engine.detection.fit import Estimate, Measurement, predict_excess
from gammamesh.engine.detection.hypotheses import add_scatter, project_templates
from gammamesh.engine.detection.long_term_peaks import Peak, classify_peak
from gammamesh.engine.detection.pulses import SEARCHED_S, PulseReviewer
from gammamesh.engine.detection.yards import Yards
from gammamesh.engine.incidents.events import Incidents
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tables import Tables
from gammamesh.engine.tracking.source_changes import RIVAL_ODDS
from gammamesh.engine.tracking.source_meter import UNKNOWN_VARIANCE, SourceMeter
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.engine.tracking.tracker import Tracker
from gammamesh.engine.verdict.coverage import CONTAINED_SHARE
from gammamesh.engine.verdict.excesses import LOWER_NATS
from gammamesh.engine.verdict.unverified import ITEM_REACH

PERIOD_S = SEARCHED_S
MAX_PEAK_COUNT = 6

MIN_TARGET_SHARE = 0.7
"""[tuned] An excess withholds `clear` from here on: 2 standard errors below the target."""

MAX_LEAD_NATS = 2.5
"""[tuned] The most that another shape gains on a true source in 95% of the comparisons."""

MARGIN_NATS = PARAMETERS.exclusion_nats
"""[tuned] By which a source must lead every rival to alarm, and trail one to be refuted."""

WET_FACTOR = 2.0
"""[tuned] On each threshold in rain, whose errors have heavy tails."""

OFFSET_SIGMAS = 2.0
"""A smaller difference between the smoother's background and the baseline is drift."""

MIN_STRENGTH_RATIO = 1.4
"""[spec] A standing source's excess has changed once it differs by this factor."""


class LongTermReviewer:
    def __init__(
        self,
        tables: Tables,
        state: EngineState,
        baseline: LongTermBaseline,
        meter: SourceMeter,
        tracker: Tracker,
        incidents: Incidents,
        pulses: PulseReviewer,
    ) -> None:
        self._geometry, self._field, self._cells = tables.geometry, tables.field, tables.cells
        self._thresholds = tables.thresholds
        self._state, self._baseline, self._meter = state, baseline, meter
        self._tracker, self._incidents = tracker, incidents
        self._pulses = pulses

    def review(self, fit: Fit) -> bool:
        """Compare the counts of `fit`, if that is due. Return whether the model has changed."""
        if fit.end_s % PERIOD_S or (residual := self._baseline.update(fit)) is None:
            return False
        standing = [track for track in self._state.tracks if track.state is TrackState.STANDING]
        standing.sort(key=lambda track: -track.signal.max())
        is_corrected = False
        for track in standing:
            if (own := self._isolate_source(track, residual, fit)) is None:
                continue
            is_steady = not self._tracker.is_fading(track)
            if self._incidents.has_incident(track) and self._incidents.is_remote(track):
                is_corrected = is_corrected or (is_steady and self._correct_levels(track, own, fit))
            elif bare := self._retract_obstructions(track, own):
                if self._follow_source(track, bare, fit):
                    return True
            elif is_steady and (
                self._resolve_mixture(track, own, fit) or self._follow_source(track, own, fit)
            ):
                return True
        return self._review_peaks(standing, residual, fit) or is_corrected

    # New sources

    def _review_peaks(self, standing: list[Track], residual: Residual, fit: Fit) -> bool:
        """Begin and end the excesses away from `standing`. Return whether one became a source."""
        peaks = list(self._list_peaks(residual))
        known = [track.estimate.point for track in standing]
        refuted = [
            peak.point
            for peak in peaks
            if residual.is_dry and peak.shape_nats > peak.source_nats + MAX_LEAD_NATS + MARGIN_NATS
        ]
        self._end_excesses(residual, known, refuted)
        for peak in peaks:
            if not self._is_plausible(peak, residual):
                continue
            tracks = [item for item in standing if self._is_near(peak.point, item.estimate.point)]
            for track in tracks:  # a rise with a source's shape is no offset of the background
                if track.offsets_cps is not None:
                    track.offsets_cps = track.offsets_cps.clip(max=0)
            if len(tracks) == 1 and self._relocate_source(tracks[0], peak, residual, fit):
                return True
            if not tracks:
                if self._is_source(peak, residual) and self._add_source(peak, residual, fit):
                    return True
                self._baseline.add_excess(peak.point, peak.strength_cps, residual.first_s)
        self._review_acceptances(known, residual)
        self._pulses.review(residual, fit)
        return False

    def _review_acceptances(self, known: list[Point], residual: Residual) -> None:
        """Begin an excess where rain may hide that an accepted one has grown by the target.

        Its position is known, so it needs no margin for a search over the region.
        """
        target_cps = self._cells.target_cps
        for item in () if residual.is_dry else self._state.acceptances.values():
            point = item.x_m, item.y_m
            if item.is_revoked or any(self._is_near(point, other) for other in known):
                continue
            template = target_cps * self._geometry.compute_responses(np.array([point]))[0]
            score, information = _project_template(self._marginalize(residual, template), template)
            if residual.first_s > item.time_s and score - information / 2 >= RIVAL_ODDS:
                self._baseline.add_excess(point, target_cps, residual.first_s)

    def _list_peaks(self, residual: Residual) -> Iterator[Peak]:
        """Yield the highest peaks. A mast that stands out alone is left out of the later ones."""
        geometry, table = self._geometry, self._cells
        is_tested = table.is_land.copy()
        for _ in range(MAX_PEAK_COUNT):
            contrast = residual.build_contrast(self._field, residual.steps)
            marginal = contrast.marginalize_likeliest()
            nats = table.measure_excesses(marginal) * is_tested
            if nats[cell := int(nats.argmax())] < PARAMETERS.exclusion_nats:
                return
            slots = table.slots[cell]
            slot = int(slots[(table.responses[cell] * marginal.scores[slots]).argmax()])
            peak = self._classify_peak(residual, contrast, slot)
            rival_nats = peak.fault_nats + self._thresholds.corroboration
            if max(peak.source_nats, peak.shape_nats - MARGIN_NATS) < rival_nats:
                is_faulty = geometry.groups == geometry.groups[slot]
                variances = np.where(is_faulty, UNKNOWN_VARIANCE, residual.variances)
                residual = residual._replace(variances=variances)
            else:
                is_tested &= np.hypot(*(table.points - table.points[cell]).T) > self._get_reach_m()
                yield peak

    def _classify_peak(self, residual: Residual, contrast: Contrast, slot: int) -> Peak:
        min_cps = MIN_TARGET_SHARE * self._cells.target_cps
        peak = classify_peak(self._geometry, residual, contrast, slot, min_cps)
        if not self._state.doubtful_removals:
            return peak
        slots = self._geometry.nearest_slots[slot, :PATCH_SIZE]
        return_nats = peak.source_nats + Yards(self._geometry, self._state).compare_returns(
            contrast.marginalize_common().select(slots),
            slots,
            peak.template,
            residual.backgrounds_cps,
        )
        return peak._replace(shape_nats=max(peak.shape_nats, return_nats))

    def _find_peak(self, residual: Residual, point: Point) -> Peak | None:
        """Return the peak at the read detector nearest to `point`, if a source is plausible."""
        distances_m = self._geometry.compute_distances_m(point)
        slot = int(np.where(residual.reading_counts > 0, distances_m, np.inf).argmin())
        contrast = residual.build_contrast(self._field, residual.steps)
        peak = self._classify_peak(residual, contrast, slot)
        is_found = self._is_plausible(peak, residual) and self._is_near(peak.point, point)
        return peak if is_found else None

    def _is_plausible(self, peak: Peak, residual: Residual) -> bool:
        """Return whether a source of about the target explains `peak` as well as anything does."""
        is_strong = peak.strength_cps >= MIN_TARGET_SHARE * self._cells.target_cps
        return is_strong and peak.source_nats >= max(
            _get_factor(residual) * PARAMETERS.support_nats,
            peak.fault_nats + self._thresholds.corroboration,
            peak.shape_nats - MAX_LEAD_NATS,
        )

    def _is_source(self, peak: Peak, residual: Residual, lead_nats: float = MARGIN_NATS) -> bool:
        """Return whether `peak` alarms. It must lead the other shapes by `lead_nats`."""
        factor, thresholds = _get_factor(residual), self._thresholds
        return peak.source_nats >= max(
            factor * thresholds.alarm,
            peak.fault_nats + thresholds.corroboration + factor * MARGIN_NATS + thresholds.offset,
            peak.shape_nats + factor * lead_nats + thresholds.offset,
        )

    def _add_source(self, peak: Peak, residual: Residual, fit: Fit) -> bool:
        """Add a track for `peak`. Return whether its readings locate one."""
        if (located := self._locate_peak(peak, residual)) is None:
            return False
        track = self._add_track(peak, *located, (residual.first_s, fit.end_s))
        self._separate_source(track, track.signal, _fit_backgrounds(residual, peak), fit)
        return True

    def _locate_peak(self, peak: Peak, residual: Residual) -> tuple[Estimate, Measurement] | None:
        """Return the source of `peak` in `residual` less its mixture, and the window behind it."""
        residual = _fit_backgrounds(residual, peak).shift_backgrounds(peak.mixture.sources_cps)
        variances = residual.change_variances + (EXCESS_SCATTER_SD * peak.mixture.sources_cps) ** 2
        window = residual._replace(change_variances=variances).build_measurement()
        estimate = self._meter.locate_source(window, peak.point, self._geometry.attenuation_per_m)
        if estimate is None or not self._is_near(estimate.point, peak.point):
            return None
        return estimate, window

    def _add_track(self, peak: Peak, estimate: Estimate, window: Measurement, span: Span) -> Track:
        onset_s = int(self._baseline.find_rise_times(span[0])[peak.slot])
        track = self._tracker.add_grown_track(estimate, window, onset_s, span)
        track.offsets_cps, track.compared_s = peak.mixture.shadow_cps, span[0]
        return track

    def _end_excesses(self, residual: Residual, known: list[Point], refuted: list[Point]) -> None:
        """End the excesses that dry counts exclude, or at `known` sources or `refuted` peaks.

        An accepted one stays, so that a revocation lists it again at once.
        """
        for item in self._baseline.list_open_excesses():
            point = item.point
            template = item.strength_cps * self._geometry.compute_responses(np.array([point]))[0]
            score, information = _project_template(self._marginalize(residual, template), template)
            is_excluded = residual.is_dry and score - information / 2 < -LOWER_NATS
            is_excluded = is_excluded or any(self._is_near(point, other) for other in refuted)
            is_known = any(self._is_near(point, other) for other in known)
            if is_known or (is_excluded and not item.is_shaded):
                self._state.site_memory.long_term_excesses.remove(item)

    # Standing sources

    def _isolate_source(self, track: Track, residual: Residual, fit: Fit) -> Residual | None:
        """Return `residual` with the excess of `track` left in, unless that has just stepped."""
        change = self._state.changes[track.change_id]
        if track.offsets_cps is None:
            track.offsets_cps = self._measure_offsets(track, residual, fit)
        if change.start[1] > residual.first_s:
            return None
        return residual._replace(
            steps=residual.steps + change.excess,
            change_variances=np.maximum(residual.change_variances - change.variance, 0),
        ).shift_backgrounds(track.offsets_cps)

    def _correct_levels(self, track: Track, residual: Residual, fit: Fit) -> bool:
        """Take a neighbor's source out of the levels, if they have absorbed a change of it."""
        weighted = track.signal / residual.variances
        score = weighted @ _measure_absorbed(residual, fit)
        is_absorbed = bool(score**2 > 2 * PARAMETERS.change_nats * weighted @ track.signal)
        if is_absorbed := is_absorbed and residual.is_dry:
            self._separate_source(track, track.signal, residual, fit)
        return is_absorbed

    def _resolve_mixture(self, track: Track, residual: Residual, fit: Fit) -> bool:
        """Separate a source that has just grown from a second one, or from a shadow that hid it.

        Return whether its estimate has changed.
        """
        assert track.offsets_cps is not None
        if not (residual.is_dry and self._is_growing(track, fit)):
            return False
        residual, previous = residual.shift_backgrounds(-track.offsets_cps), track.estimate
        peak = self._find_peak(residual, previous.point)
        if peak is None or (located := self._locate_peak(peak, residual)) is None:
            return False
        span = residual.first_s, fit.end_s
        known = [t.estimate.point for t in self._state.tracks if t is not track and not t.ended_s]
        known.append(located[0].point)
        separation_m = PARAMETERS.separation_spacings * self._geometry.spacing_m
        added: list[Track] = []
        for point in peak.mixture.points:
            other = self._find_peak(residual, point)
            # A second source is likelier than another shape that has grown beside the first.
            if other is None or not self._is_source(other, residual, MAX_LEAD_NATS):
                continue
            second = self._locate_peak(other, residual)
            if second and all(math.dist(second[0].point, item) >= separation_m for item in known):
                added.append(self._add_track(other, *second, span))
                known.append(second[0].point)
        is_grown = located[0].strength_cps > MIN_STRENGTH_RATIO * previous.strength_cps
        if not (added or (is_grown and peak.mixture.shadow_cps.any())):
            return False
        self._refit_peak(track, peak, located, residual, fit, added)
        return True

    def _relocate_source(self, track: Track, peak: Peak, residual: Residual, fit: Fit) -> bool:
        """Give `track` the source of `peak`, if it explains little of that. Return whether so.

        A step test that has seen only one increment of a growth may locate it far from the source.
        """
        is_remote = self._incidents.has_incident(track) and self._incidents.is_remote(track)
        is_stronger = peak.strength_cps > MAX_MISFIT_RATIO * track.estimate.strength_cps
        if is_remote or not (is_stronger and self._is_source(peak, residual)):
            return False
        own = self._isolate_source(track, residual, fit)
        if own is None or track.offsets_cps is None or self._tracker.is_fading(track):
            return False
        own = own.shift_backgrounds(-track.offsets_cps)
        if (located := self._locate_peak(peak, own)) is None:
            return False
        self._refit_peak(track, peak, located, own, fit, [])
        return True

    def _refit_peak(
        self,
        track: Track,
        peak: Peak,
        located: tuple[Estimate, Measurement],
        residual: Residual,
        fit: Fit,
        added: list[Track],
    ) -> None:
        """Give `track` the estimate `located` of `peak`. Take it and `added` out of the levels."""
        excess_cps, span = track.signal, (residual.first_s, fit.end_s)
        is_grown = located[0].strength_cps > MIN_STRENGTH_RATIO * track.estimate.strength_cps
        self._tracker.refit(track, *located, span, is_grown=is_grown)
        track.offsets_cps, track.compared_s = peak.mixture.shadow_cps, span[0]
        excess_cps = np.maximum(excess_cps, sum(item.signal for item in (track, *added)))
        self._separate_source(track, excess_cps, _fit_backgrounds(residual, peak), fit)

    def _is_growing(self, track: Track, fit: Fit) -> bool:
        """Return whether `track` grew, or was found after a slow rise, within `history_s`."""
        rise_s = self._baseline.find_rise_times(track.found_s).item(track.signal.argmax())
        has_grown = track.changed_s > track.found_s or rise_s < track.found_s - 2 * PERIOD_S
        return has_grown and max(track.changed_s, track.found_s) > fit.end_s - PARAMETERS.history_s

    def _retract_obstructions(self, track: Track, residual: Residual) -> Residual | None:
        """Make disturbances of the obstructions over `track`, if the counts show neither any more.

        A decay can pass for an obstruction, whose variance would then hide the rest of that decay.
        Return `residual` without the variance of those, or None if there are none.
        """
        # A refit of a decaying source can date its track later than its change.
        first_s = min(track.first_s, self._state.changes[track.change_id].start[0])
        obstructions = [
            change
            for change in self._state.changes.values()
            if change.kind is ChangeKind.OBSTRUCTION
            and change.end is None
            and first_s < change.start[1] <= residual.first_s
            and self._is_near(change.point, track.estimate.point)
        ]
        if not (obstructions and residual.is_dry):
            return None
        variances = residual.change_variances - sum(map(bound_variances, obstructions))
        bare = residual._replace(change_variances=variances.clip(0))
        net_cps = track.signal + sum(change.excess for change in obstructions)
        score, information = _project_template(self._marginalize(bare, net_cps), net_cps)
        is_changed = bare.steps**2 > OUTLIER_SIGMAS**2 * (bare.variances + bare.change_variances)
        is_shaded = residual.change_variances > bare.change_variances + bare.variances
        if is_changed[is_shaded].any() or information / 2 - score < PARAMETERS.support_nats:
            return None
        for change in obstructions:
            change.kind = ChangeKind.DISTURBANCE
        return bare

    def _follow_source(self, track: Track, residual: Residual, fit: Fit) -> bool:
        """Locate a source whose excess has changed again, or end it. Return whether it has."""
        signal_cps, previous = track.signal, track.estimate
        marginal = self._marginalize(residual, signal_cps)
        score, information = _project_template(marginal, signal_cps)
        if score < information / MIN_STRENGTH_RATIO:
            # A high counter may show a growth, but never a fall, although it lifts the field.
            residual = self._omit_high_counters(residual, signal_cps)
            marginal = self._marginalize(residual, signal_cps)
            score, information = _project_template(marginal, signal_cps)
        ratio, change_nats = score / information, (score - information) ** 2 / information / 2
        is_grown = ratio > MIN_STRENGTH_RATIO and self._is_corroborated(marginal, signal_cps)
        is_weaker = ratio < 1 / MIN_STRENGTH_RATIO
        min_nats = _get_factor(residual) * PARAMETERS.support_nats
        if is_weaker and not residual.is_dry:
            min_nats = PARAMETERS.change_nats
        if not (is_grown or is_weaker) or change_nats < min_nats:
            return False
        # Only `ratio` allows for the pattern of the rain, which the locator takes for a remnant.
        is_absent = information / 2 - score >= min_nats
        is_gone = ratio * previous.strength_cps < CONTAINED_SHARE * self._cells.target_cps / 2
        # Sheltered detectors lack the rain, so it must add less than the source.
        rain_cps = fit.get_wetness() * residual.backgrounds_cps
        is_gone &= residual.is_dry or bool(signal_cps**2 @ (signal_cps - rain_cps) > 0)
        if is_weaker and not (residual.is_dry or (is_absent and is_gone)):
            return False
        residual = residual.recenter(max(ratio, 0) * signal_cps)
        window = residual.build_measurement()
        estimate = self._meter.locate_source(window, previous.point, previous.attenuation_per_m)
        if estimate is None or not self._is_present(estimate) or (is_gone and is_absent):
            if is_absent:
                self._separate_source(track, signal_cps, residual, fit)
                self._tracker.end_decayed(track, max(ratio, 0) * signal_cps, fit)
            return is_absent
        # An excess that the model has always misfitted gives the same estimate again.
        before, after = (predict_excess(self._geometry, item) for item in (previous, estimate))
        weighted = marginal.weights * np.sqrt(before * after)
        growth = math.log(weighted @ after / (weighted @ before))
        is_confirmed = growth * (1 if is_grown else -1) > math.log(MIN_STRENGTH_RATIO) / 2
        if is_confirmed := is_confirmed and self._is_near(estimate.point, previous.point):
            span = residual.first_s, fit.end_s
            self._tracker.refit(track, estimate, window, span, is_grown=is_grown)
            track.compared_s = span[0]
            self._separate_source(track, np.maximum(track.signal, signal_cps), residual, fit)
        return is_confirmed

    def _omit_high_counters(self, residual: Residual, signal_cps: Floats) -> Residual:
        """Return `residual` with no weight on the quarantined steps beyond `signal_cps`."""
        is_high = np.zeros(len(signal_cps), bool)
        for slot, item in self._state.quarantines.items():
            is_high[slot] = item.fault in RISING_FAULTS and item.end_s > residual.first_s
        noise_cps = OUTLIER_SIGMAS * np.sqrt(residual.variances)
        is_high &= residual.steps > MAX_MISFIT_RATIO * signal_cps + noise_cps
        return residual._replace(
            variances=residual.variances + is_high * (1e3 * residual.steps) ** 2,
            is_quiet=residual.is_quiet & ~is_high,
        )

    def _measure_offsets(self, track: Track, residual: Residual, fit: Fit) -> Floats:
        """Return how far the smoother's backgrounds were from the baseline as `track` arrived.

        A rise that is recent, or has a source's shape, is the same source's earlier growth.
        """
        offsets_cps, point = _measure_absorbed(residual, fit), track.estimate.point
        is_offset = offsets_cps**2 > OFFSET_SIGMAS**2 * residual.variances
        is_offset &= (track.signal**2 > residual.variances) & (track.first_s >= fit.edges_s[0])
        ages_s = track.first_s - self._baseline.find_rise_times(track.first_s)
        is_growth = any(
            self._is_near(point, item.point) for item in self._baseline.list_open_excesses()
        )
        is_offset &= (offsets_cps < 0) | (ages_s > PARAMETERS.history_s) & (not is_growth)
        return np.where(is_offset, offsets_cps, 0.0)

    def _marginalize(self, residual: Residual, template: Floats) -> Marginal:
        """Return the scores under the likeliest field, given the likeliest size of `template`."""
        contrast = residual.build_contrast(self._field, np.minimum(residual.steps, template))
        weighted = contrast.weights * template
        ratio = weighted @ contrast.steps / (weighted @ template + 1e-30)
        return min(contrast.marginalize_each(ratio * template), key=lambda item: item.log_weight)

    def _is_present(self, estimate: Estimate) -> bool:
        """Return whether `estimate` may hide a target, or is clear enough for its end to show."""
        is_strong = estimate.strength_cps >= CONTAINED_SHARE * self._cells.target_cps
        return is_strong or estimate.statistic >= 2 * PARAMETERS.change_nats

    def _is_corroborated(self, marginal: Marginal, signal_cps: Floats) -> bool:
        """Return whether `signal_cps` has also grown without the mast that shows that most."""
        slots, groups = np.arange(len(signal_cps)), self._geometry.groups
        scores, information = marginal.select(slots)
        scores = scores - information @ signal_cps
        is_top = groups == groups[(scores * signal_cps).argmax()]
        _, *rest = add_scatter(scores, information, is_top * (1e3 * signal_cps) ** 2)
        score, precision = project_templates(signal_cps[None], *rest)[:, 0]
        return bool(score > math.sqrt(2 * self._thresholds.corroboration * precision))

    def _separate_source(
        self, track: Track, excess_cps: Floats, residual: Residual, fit: Fit
    ) -> None:
        """Give `track` what the model has made of its slow change, of at most about `excess_cps`.

        That is a part of the levels, the disturbances around it, and the steps of the detectors
        that are quarantined as `high`.
        """
        state, first_s, point = self._state, residual.first_s, track.estimate.point
        is_read = residual.reading_counts > 0
        shares = is_read * excess_cps**2 / (excess_cps**2 + residual.variances)
        max_cps = MAX_MISFIT_RATIO * excess_cps
        is_released = np.zeros(len(shares), bool)
        for slot, item in state.quarantines.items():
            is_high = item.fault in RISING_FAULTS and item.end_s == NEVER_S
            if is_high and is_read[slot] and residual.steps[slot] < max_cps[slot]:
                item.end_s, item.step_cps, is_released[slot] = max(first_s, item.first_s), 0.0, True
        jumps_cps = residual.backgrounds_cps + residual.steps - fit.predict_rates(first_s)[0]
        jumps_cps *= is_released
        transfers_cps = shares * np.clip(_measure_absorbed(residual, fit), -max_cps, max_cps)
        rows = np.array([transfers_cps, shares * residual.variances, jumps_cps, jumps_cps**2])
        state.add_change(build_correction(point, rows, (first_s - 1, first_s)))
        for key, change in list(state.changes.items()):
            is_rise = change.kind is ChangeKind.DISTURBANCE and change.excess.sum() >= 0
            is_settled = change.end is None and change.start[1] <= state.edges_s[0]
            if is_rise and is_settled and self._is_near(change.point, point):
                del state.changes[key]

    def _get_reach_m(self) -> float:
        return ITEM_REACH * self._geometry.spacing_m

    def _is_near(self, point: Point, other: Point) -> bool:
        return math.dist(point, other) < self._get_reach_m()


def _get_factor(residual: Residual) -> float:
    return 1.0 if residual.is_dry else WET_FACTOR


def _fit_backgrounds(residual: Residual, peak: Peak) -> Residual:
    """Return `residual` less the shadow of `peak`, and the common change given its sources."""
    residual = residual.shift_backgrounds(peak.mixture.shadow_cps)
    return residual.recenter(peak.template + peak.mixture.sources_cps)


def _measure_absorbed(residual: Residual, fit: Fit) -> Floats:
    """Return how far the smoother's backgrounds [slots] are above the long-term ones."""
    return np.where(
        residual.reading_counts > 0,
        fit.predict_rates(residual.first_s)[2] - residual.backgrounds_cps,
        0.0,
    )


def _project_template(marginal: Marginal, template: Floats) -> tuple[float, float]:
    score, information = marginal.project_templates(template[None])[:, 0].tolist()
    return score, information
