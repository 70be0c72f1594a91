"""The counts since the verified time, in bins that widen with age, and the model's fit to them."""

import bisect
import itertools
import math
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from msgspec.structs import astuple

from gammamesh.engine.arrays import (
    Counts,
    Flags,
    Floats,
    Indexes,
    Point,
    Singles,
    Span,
    compile_kernel,
)
from gammamesh.engine.background import smoother
from gammamesh.engine.background.bin_merging import merge_bins
from gammamesh.engine.background.changes import Change, ChangeKind, build_inputs, find_bins
from gammamesh.engine.background.field import COMMON_VARIANCE_PER_S, FieldModel
from gammamesh.engine.background.new_slots import (
    NewSlots,
    discount_transients,
    find_passages,
    measure_open_ratios,
)
from gammamesh.engine.background.readings import (
    PAGE_S,
    ReadingStore,
    append_sums,
    measure_read_shares,
    sum_rows,
)
from gammamesh.engine.background.responses import build_source_masks, hold_responses
from gammamesh.engine.background.smoother import (
    FIELD,
    LEVEL,
    P_LL,
    P_LR,
    P_RR,
    REFERENCE,
    RESPONSE,
)
from gammamesh.engine.counters.cleaner import Cleaner
from gammamesh.engine.counters.diagnosis import find_low_slots
from gammamesh.engine.detection.obstruction_removal import find_open_levels
from gammamesh.engine.detection.vehicles import SHADOW_SIGMAS, drop_shadows
from gammamesh.engine.pacing import offer_pause
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene.priors import Kind
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.passages import Passages
from gammamesh.engine.tracking.track import Track
from gammamesh.model.reading import NO_READING

COARSE_AGES_S = 18, 8, 0
FINE_AGES_S = 112, 96, 82, 70, 59, 50, 42, 35, 29, 24, 20, 16, 13, 10, 8, 6, 4, 3, 2, 1, 0
FINE_PAGE_COUNT = 4
FLANKED_PAGE_COUNT = 3
"""The newest pages whose usable counts are kept: one, and its flank on each side."""

MAX_BIN_COUNT = 28
RECENT_FIT_COUNT = 2
"""[spec] A page's review fits its coarse bins, its fine ones, and then the coarse ones again."""

SUSPECT_TIMEOUT_S = 300
"""[tuned] An undecided source stays out of the field for this long after its last test."""

MIN_LEVEL_CPS = 0.02
PRIOR_MOMENT = np.array([20.0, 15.0])
"""The weight, in measured degrees of freedom, of the initial drift and repeat variances."""

MAX_MOMENT = np.array([2000.0, 500.0])
INDEPENDENT_SHARE = 0.3
"""The Fisher information about a variance, as a share of its expected squared scores."""

MAX_DRIFT_RATIO = 10.0
"""[physics] The most that a site's drift exceeds `drift_sd_per_root_hour` by."""

INITIAL_VARIANCES = COMMON_VARIANCE_PER_S, PARAMETERS.repeat_sd**2
MIN_VARIANCES = COMMON_VARIANCE_PER_S / 2, PARAMETERS.min_repeat_sd**2
MAX_VARIANCES = MAX_DRIFT_RATIO**2 * COMMON_VARIANCE_PER_S, PARAMETERS.response_sd**2


class Fit(NamedTuple):
    """The smoother's result. `states` and `weathers` are at `edges_s`; the rest is per bin.

    `is_provisional` [slots] is the state's `find_provisional_slots`. `sums` are the `raw_sums` less
    the moving sources, whose errors are in `inputs`.
    """

    edges_s: Indexes
    sums: Floats
    inputs: Floats
    states: Floats
    weathers: Floats
    outputs: Floats
    moments: Floats
    variances: Floats
    dispersion: float
    remaining: Floats
    scratches: Floats
    is_provisional: Flags
    raw_sums: Floats

    @property
    def repeat_sd(self) -> float:
        return math.sqrt(self.variances.item(1))

    @property
    def end_s(self) -> int:
        return self.edges_s.item(-1)

    def predict_rates(self, first_s: int | None = None, known_s: int | None = None) -> Floats:
        """Return `smoother.predict_rates` for the mean field since `first_s` (default: now).

        With `known_s`, the detectors' states are those that earlier counts gave, with the drift
        and the new showers since then. Both variances include that of the field.
        """
        state = self.states[-1]
        if known_s is not None:
            index = self.find_bin(known_s)
            state = self.states[index].copy()
            elapsed_s = min(self.end_s - self.edges_s[index], smoother.MAX_DRIFT_S)
            state[P_LL] += self.variances[0] * elapsed_s * state[REFERENCE] ** 2
            smoother.renew_departures(state, self.remaining[index:].prod())
        field = self.states[-1, FIELD]
        if first_s is not None:
            field = self.outputs[
                min(self.find_bin(first_s), len(self.outputs) - 1), smoother.MEAN_FIELD
            ]
        weather = self.weathers[-1]
        rates = smoother.predict_rates(state, weather, field, self.repeat_sd)
        smoother.add_field_variance(rates, state, weather)
        return rates

    def find_bin(self, time_s: int) -> int:
        return max(bisect.bisect_right(self.edges_s.data, time_s) - 1, 0)

    def find_open_levels(self, changes: dict[int, Change], index: int) -> Floats:
        """Return each slot's open-ground level, as known at edge `index`."""
        rows = slice(index + 1)
        return find_open_levels(
            list(changes.values()),
            self.edges_s[rows],
            self.states[rows],
            self.weathers[rows],
            self.is_provisional,
        )

    def replace_steps(self, index: int, steps: Floats, weights: Floats) -> "Fit":
        """Return a copy that has `steps` [slots], with the precisions `weights`, at bin `index`."""
        outputs = self.outputs.copy()
        outputs[index, : smoother.INFORMATION + 1] = steps * weights, weights
        return self._replace(outputs=outputs)

    def get_wetness(self) -> float:
        return self.weathers.item(-1, smoother.PEAK)

    def get_peak_wetness(self, first: int) -> float:
        """Return the highest wetness from edge `first` on."""
        wetness: float = max(self.weathers[first:, smoother.PEAK].tolist())
        return wetness

    def measure_read_shares(self, window_s: int) -> Floats:
        """Return each slot's share of seconds with a reading, in the last `window_s` of bins."""
        return measure_read_shares(self.edges_s, self.sums[1], self.find_bin(self.end_s - window_s))


@compile_kernel
def _learn_variances(committed_moments: Floats, open_moments: Floats) -> Floats:
    variances = np.empty(len(INITIAL_VARIANCES))
    for row in range(len(variances)):
        observed = committed_moments[row, 0] + open_moments[row, 0]
        expected = committed_moments[row, 1] + open_moments[row, 1]
        observed += PRIOR_MOMENT[row] * INITIAL_VARIANCES[row]
        learned = observed / (expected + PRIOR_MOMENT[row])
        variances[row] = min(max(learned, MIN_VARIANCES[row]), MAX_VARIANCES[row])
    return variances


def _freeze_change(change: Change) -> list[object]:
    """Return the fields of `change` in a form that compares by value."""
    return [v.tobytes() if isinstance(v, np.ndarray) else v for v in astuple(change)]


class History:
    """Keeps `state`'s bins in step with `store`. The newest FINE_PAGE_COUNT bins are pages.

    `late_exposures` collects the seconds [slots] that each bin gained after it was first summed.
    Its consumer clears it.
    """

    def __init__(self, state: EngineState, field: FieldModel, active: Flags) -> None:
        self._state = self.state = state
        # Earlier releases stored fewer rows of the weather. The others start at 0.
        state.weather = np.pad(state.weather, (0, smoother.WEATHER_COUNT - len(state.weather)))
        self._field = field
        self._active = active
        self._slot_count = len(active)
        self.store = ReadingStore(field.geometry.nearest_slots)
        self.store.pages = state.pages
        self.store.mark_late_pages(state.late_pages)
        self.cleaner = Cleaner(field.geometry, state, self.store)
        self.passages = Passages(state)
        self.fit_count = 0
        self._open_moments = np.zeros((2, 2))
        self.late_exposures: list[tuple[Span, Floats]] = []
        self._newest_counts: dict[Span, Counts] = {}
        self._suspects: dict[Change, int] = {}
        self._recent_fits = deque[tuple[object, Fit]](maxlen=RECENT_FIT_COUNT)

    def get_variances(self) -> Floats:
        """Return the learned drift variance per second, and the squared `repeat_sd`."""
        return _learn_variances(self._state.moments, self._open_moments)

    def read_counts(self, first_s: int, end_s: int, known_end_s: int | None = None) -> Counts:
        """Return the usable counts [seconds, slots], as known before `known_end_s` or now."""
        known_end_s = self._state.time_s + 1 if known_end_s is None else known_end_s
        return self.cleaner.read_counts(first_s, end_s, known_end_s)

    def read_net_counts(self, first_s: int, end_s: int, known_end_s: int | None = None) -> Counts:
        """Return `read_counts` less the moving sources, for tests without their errors."""
        return self.passages.subtract(first_s, self.read_counts(first_s, end_s, known_end_s))

    def discard_readings(self, slot: int, first_s: int) -> None:
        state = self._state
        self._newest_counts.clear()
        state.sums[:, find_bins(state.edges_s, (first_s, state.time_s + 1)), slot] = 0

    def discard_passages(self) -> None:
        """Empty the bins in which a source passed, while no slot has a level to detect it by."""
        is_passage = find_passages(self._field.geometry, self._state)
        # The newest bin alone is no level: it may hold a vehicle's shadow or another source.
        if is_passage.any() and not is_passage[-2:].any():
            self._state.sums[:, is_passage] = 0
            # The passage's distant fringe would pass for an obstruction's arrival.
            self.initialize_slots(1, can_be_obstructed=False)

    def reopen(self, span: Span) -> None:
        """Have the onsets in and beside `span` verified again."""
        state = self._state
        state.limits[find_bins(state.edges_s, (span[0] - 1, span[1] + 1))] = np.inf

    def update_bins(self) -> None:
        """Append the pages that are complete, and sum again those that have new readings."""
        state, changed = self._state, self.store.changed_pages
        self._recent_fits.clear()
        stored_s, end_s = int(state.edges_s[-1]), (state.time_s + 1) // PAGE_S * PAGE_S
        numbers = {number for number in changed if number * PAGE_S < end_s}
        changed -= numbers
        indexes = {
            bisect.bisect_left(state.edges_s.data, (number + 1) * PAGE_S) - 1
            for number in numbers
            if number * PAGE_S < stored_s
        }
        for index in sorted(indexes, reverse=True):
            if 0 <= index < len(state.limits):
                self._rebuild_bin(index)
        if end_s > stored_s:
            edges_s, sums = self._sum_pages(stored_s, end_s)
            limits = np.full((len(edges_s) - 1, state.limits.shape[1]), np.inf, np.float32)
            self._replace_bins(len(state.limits), len(state.limits), edges_s, sums, limits)

    def fit(self, end_s: int, *, is_fine: bool, omits_untested: bool = False) -> Fit:
        """Fit the counts before `end_s`. The newest are binned anew, by their age.

        If it `omits_untested`, those bins lack the late readings that no rerun has been given.
        """
        offer_pause()
        state, prior = self._state, self._state.prior
        self.fit_count += 1
        is_past = end_s <= state.time_s
        head_s = (end_s // PAGE_S - (FINE_PAGE_COUNT if is_fine else 1)) * PAGE_S
        stored_edges_s = state.edges_s.tolist()
        if not is_past:
            head_s = min(max(head_s, state.raw_first_s, stored_edges_s[0]), end_s - 1)
        count = bisect.bisect_right(stored_edges_s, head_s) - 1
        old_edges_s = stored_edges_s[: count + 1]
        if count < 0:  # before the verified time: drift is the same in both directions
            count, old_edges_s = 0, [2 * head_s - stored_edges_s[0]]
            prior = prior.copy()
            prior[smoother.P_EE] += (2 * prior[smoother.EXCESS]) ** 2
        ages_s = FINE_AGES_S if is_fine else COARSE_AGES_S
        head_edges_s = [head_s] * (old_edges_s[-1] < head_s)
        head_edges_s += [end_s - age_s for age_s in ages_s if end_s - age_s > head_s]
        edges_s = np.array(old_edges_s + head_edges_s)
        if is_fine:  # the wider bins dilute a vehicle's shadow
            counts = drop_shadows(self.read_counts(head_s, end_s), state.dispersion)
            self._mask_low_slots(counts[-PAGE_S:])
        elif (head_s, end_s) in self._newest_counts and not is_past:
            counts = self._newest_counts[head_s, end_s]
        else:
            counts = self.read_counts(head_s, end_s)
        if omits_untested:
            counts = np.where(self.store.find_untested(head_s, end_s), NO_READING, counts)
        sums = append_sums(
            np.ascontiguousarray(state.sums), count, counts, edges_s[count:] - head_s
        )
        return self._run_smoother(prior, edges_s, sums)

    def _mask_low_slots(self, counts: Counts) -> None:
        """Remove the slots from `counts` that read `low`, but await the page's end for quarantine.

        After a gap the field may have any shape. It would fit them, and leave a rise in between.
        """
        sums = sum_rows(counts, np.array([0, len(counts)]))[:, 0]
        levels_cps, efficiencies = self._state.prior[REFERENCE], self._field.geometry.efficiency
        counts[:, find_low_slots(sums, levels_cps, efficiencies, SHADOW_SIGMAS)] = NO_READING

    def fit_bins(self) -> Fit:
        return self._run_smoother(self._state.prior, self._state.edges_s, self._state.sums.copy())

    def mask_suspect(self, point: Point, excess: Floats, onset: Span) -> None:
        """Keep an undecided source out of the field for SUSPECT_TIMEOUT_S."""
        change = Change(
            kind=ChangeKind.SOURCE, point=point, excess=excess, variance=0 * excess, start=onset
        )
        self._suspects[change] = self._state.time_s + SUSPECT_TIMEOUT_S

    def unmask_suspect(self, point: Point) -> bool:
        """Fit the field to the detectors around `point` again. Return whether it was masked."""
        reach_m = PARAMETERS.separation_spacings * self._field.geometry.spacing_m
        near = [change for change in self._suspects if math.dist(change.point, point) < reach_m]
        for change in near:
            del self._suspects[change]
        return bool(near)

    def repeat_fit(self, fit: Fit) -> Fit:
        """Fit the bins of `fit` again, with the present masks."""
        return self._run_smoother(fit.states[0], fit.edges_s, fit.raw_sums)

    def learn_variances(self, fit: Fit) -> None:
        self._open_moments = fit.moments.sum(axis=0)

    def initialize_slots(
        self,
        min_exposure_s: float,
        end_track: Callable[[Track, Span, Fit], None] | None = None,
        *,
        can_be_obstructed: bool = True,
    ) -> bool:
        """Give unlearned slots with enough readings a wide prior. Return whether any got one.

        `end_track` is called for each standing source that their readings show to have left.
        """
        prior = self._state.prior
        slots = ((prior[REFERENCE] == 0) & self._active).nonzero()[0]
        if len(slots) == 0:
            return False
        totals, exposures = discount_transients(self._state, slots).sum(axis=1)
        is_ready = (exposures >= min_exposure_s) & (totals > MIN_LEVEL_CPS * exposures)
        slots, rates_cps = slots[is_ready], totals[is_ready] / exposures[is_ready]
        prior[: smoother.P_EE + 1, slots] = 0
        if len(slots) and (new := NewSlots(self._field.geometry, self._state, slots)).is_affected:
            new.extend_changes()
            if end_track is not None:
                fit = self.fit_bins()
                for track, span in new.record_departures(fit.states[1:], fit.outputs, rates_cps):
                    end_track(track, span, fit)
                    track.earlier_change_ids = []  # the new levels cannot refute this end
                    track.last_s = max(track.last_s, span[0])
            rates_cps = new.estimate_backgrounds(self.fit_bins().states[1:], rates_cps)
        field = prior[FIELD, slots]
        levels_cps = rates_cps / (
            1 + np.maximum(field - self._state.weather[smoother.DRY_FIELD], 0)
        )
        prior[REFERENCE, slots] = prior[RESPONSE, slots] = levels_cps
        prior[LEVEL, slots] = rates_cps - field * levels_cps
        prior[P_LL, slots] = levels_cps**2
        prior[P_RR, slots] = (PARAMETERS.response_sd * levels_cps) ** 2
        prior[P_LR, slots], prior[smoother.P_DD, slots] = 0, 1
        open_ratios = np.ones(len(slots))
        if can_be_obstructed and len(slots):
            open_ratios = measure_open_ratios(self._field.geometry, self._state, slots)
        prior[REFERENCE, slots] *= open_ratios
        self._state.mark_provisional_slots(slots[open_ratios == 1])
        return len(slots) > 0

    def commit_bins(self, fit: Fit, count: int) -> None:
        """Move the verified time past the oldest `count` bins, which `fit` starts with."""
        state = self._state
        state.prior = hold_responses(
            fit.states[: count + 1],
            fit.weathers[: count + 1],
            float(fit.edges_s[count] - fit.edges_s[0]),
            self._field.neighborhoods,
            fit.inputs[:count, smoother.MASKED].max(axis=0, initial=0),
        )
        state.weather = fit.weathers[count].copy()
        is_dry = fit.weathers[1 : count + 1, smoother.PEAK] <= PARAMETERS.dry_field
        # Rain that fell before the first counts shows only as a later fall of the dry field.
        dry_fields = fit.weathers[1:, smoother.DRY_FIELD]
        is_dry &= dry_fields[:count] - dry_fields[-1:] <= PARAMETERS.dry_field
        exposures_s = is_dry @ fit.sums[1, :count]
        state.pending_exposures_s = {
            slot: pending_s - int(exposures_s[slot])
            for slot, pending_s in state.pending_exposures_s.items()
            if pending_s > exposures_s[slot]
        }
        is_final = ~state.find_provisional_slots()
        state.prior[REFERENCE, is_final] = fit.find_open_levels(state.changes, count)[is_final]
        moments = fit.moments[:count].sum(axis=0)
        self._open_moments = np.maximum(self._open_moments - moments, 0)
        # Summed as they are, the moments would hold each variance near its earlier estimates.
        moments[:, 0] -= (1 - INDEPENDENT_SHARE) * moments[:, 1] * fit.variances
        moments[:, 1] *= INDEPENDENT_SHARE
        # Later moments scale with the variance, so a negative sum would hold it at its floor.
        state.moments = np.maximum(state.moments + moments, 0)
        state.moments *= np.minimum(MAX_MOMENT / (state.moments[:, 1] + 1e-9), 1)[:, None]
        state.edges_s, state.sums = state.edges_s[count:], state.sums[:, count:]
        state.limits = state.limits[count:]
        for change_id, change in list(state.changes.items()):
            if change.end is not None and max(change.end[1], change.start[1]) <= state.edges_s[0]:
                del state.changes[change_id]

    def merge_bins(self, fit: Fit, target_cps: float, max_count: int = MAX_BIN_COUNT) -> None:
        """Merge bins where that loses little, and then the cheapest until `max_count` are left."""
        state = self._state
        self._recent_fits.clear()
        has_source = any(
            change.kind is ChangeKind.SOURCE and change.end is None
            for change in state.changes.values()
        )
        if has_source or fit.get_wetness() > smoother.FIELD_NOISE:
            self._drop_stored_shadows()
        reserved = FINE_PAGE_COUNT if max_count == MAX_BIN_COUNT else 0
        first = fit.find_bin(state.edges_s[0])
        has_step = np.zeros(len(state.limits), bool)
        for component in state.scene.components:
            for start_s, _ in component.changes if component.kind is Kind.SOURCE else ():
                has_step |= (state.edges_s[:-1] <= start_s) & (start_s < state.edges_s[1:])
        state.edges_s, state.sums, state.limits = merge_bins(
            state.edges_s,
            np.ascontiguousarray(state.sums),
            state.limits,
            fit.states[first + 1 :],
            fit.inputs[first:],
            has_step,
            fit.end_s,
            target_cps,
            reserved,
            max_count,
        )

    def _drop_stored_shadows(self) -> None:
        """Take vehicles' shadows out of the newest bin that has a flank on both sides.

        In rain they would pass for low responses, which are less certain than the levels. In a
        source's excess, the end of one would pass for the arrival of another source.
        """
        state, edges_s = self._state, self._state.edges_s[-FLANKED_PAGE_COUNT - 1 :].tolist()
        spans = list(itertools.pairwise(edges_s))
        if len(spans) == FLANKED_PAGE_COUNT and spans == list(self._newest_counts):
            counts = np.vstack(list(self._newest_counts.values()))
            rows = state.edges_s[-3:-1] - edges_s[0]
            is_stored = sum_rows(counts, rows)[1, 0] == state.sums[1, -2]
            sums = sum_rows(drop_shadows(counts, state.dispersion), rows)[:, 0]
            state.sums[:, -2, is_stored] = sums[:, is_stored]

    def _run_smoother(self, prior: Floats, edges_s: Indexes, sums: Floats) -> Fit:
        """Return the fit. A review often asks for the same one again, so the newest are kept."""
        state = self._state
        self._suspects = {key: s for key, s in self._suspects.items() if s > state.time_s}
        changes = [
            list(map(_freeze_change, items)) for items in (state.changes.values(), self._suspects)
        ]
        variances = self.get_variances()
        key = changes, state.dispersion, [a.tobytes() for a in (edges_s, state.weather, variances)]
        for known_key, fit in self._recent_fits:
            if known_key == key and (fit.states[0] == prior).all() and (fit.raw_sums == sums).all():
                return fit
        self._recent_fits.append((key, fit := self._compute_fit(prior, edges_s, sums, variances)))
        return fit

    def _compute_fit(self, prior: Floats, edges_s: Indexes, sums: Floats, variances: Floats) -> Fit:
        state, field = self._state, self._field
        changes = list(state.changes.values())
        standing, raw_sums = [change for change in changes if change.passage is None], sums
        inputs = build_inputs(standing, edges_s, self._slot_count)
        if len(standing) < len(changes):
            means_cps, errors = self.passages.predict(edges_s, sums[1])
            inputs[:, smoother.TRANSIENT_VARIANCE] += errors
            sums = np.array([(sums[0] - means_cps * sums[1]).clip(0), sums[1]])
        if masked := [*changes, *self._suspects]:
            inputs[:, smoother.MASKED] = build_source_masks(masked, edges_s, prior)
        drift_variance, repeat_sd = variances.item(0), math.sqrt(variances.item(1))
        states, weathers, scratches, remaining = smoother.run_filter(
            prior,
            state.weather,
            edges_s,
            np.ascontiguousarray(sums),
            inputs,
            field.modes,
            field.bands,
            field.band_scales,
            drift_variance,
            repeat_sd,
            state.dispersion,
        )
        outputs, moments = smoother.run_smoother(
            states, scratches, remaining, edges_s, inputs, variances
        )
        return Fit(
            edges_s,
            sums,
            inputs,
            states,
            weathers,
            outputs,
            moments,
            variances,
            state.dispersion,
            remaining,
            scratches,
            state.find_provisional_slots(),
            raw_sums,
        )

    def _sum_pages(self, first_s: int, end_s: int) -> tuple[Indexes, Floats]:
        """Return a bin for each page in memory and for the newest pages, and one for each gap."""
        last = (end_s - 1) // PAGE_S
        numbers = (
            {last} if last == first_s // PAGE_S else {n for n in self.store.pages if n <= last}
        )
        numbers |= set(range(self._state.time_s // PAGE_S - FINE_PAGE_COUNT, last + 1))
        numbers = {number for number in numbers if number >= first_s // PAGE_S}
        inner_s = {(number + side) * PAGE_S for number in numbers for side in (0, 1)}
        edges_s = [first_s, *sorted(s for s in inner_s if first_s < s < end_s), end_s]
        sums = np.zeros((2, len(edges_s) - 1, self._slot_count))
        for index, low_s in enumerate(edges_s[:-1]):
            if low_s // PAGE_S in self.store.pages:
                counts = self.read_counts(low_s, edges_s[index + 1])
                self._newest_counts[low_s, edges_s[index + 1]] = counts
                sums[:, index] = sum_rows(counts, np.array([0, len(counts)]))[:, 0]
        self._newest_counts = dict(sorted(self._newest_counts.items())[-FLANKED_PAGE_COUNT:])
        return np.array(edges_s), sums

    def _rebuild_bin(self, index: int) -> None:
        """Split a bin into its pages, unless that would lose readings that only its sums hold.

        Then each slot takes the stored readings only if they are more than its sum holds.
        """
        state = self._state
        first_s, end_s = state.edges_s[index : index + 2].tolist()
        edges_s, sums = self._sum_pages(first_s, end_s)
        gains_s = sums[1].sum(axis=0) - state.sums[1, index]
        if gains_s.max() > 0:
            self.late_exposures.append(((first_s, end_s), np.maximum(gains_s, 0)))
        if gains_s.sum() >= 0:
            limits = state.limits[[index] * (len(edges_s) - 1)]
            self._replace_bins(index, index + 1, edges_s, sums, limits)
        else:
            state.sums[:, index, gains_s > 0] = sums.sum(axis=1)[:, gains_s > 0]

    def _replace_bins(
        self, first: int, end: int, edges_s: Indexes, sums: Floats, limits: Singles
    ) -> None:
        state = self._state
        state.edges_s = np.concatenate([state.edges_s[:first], edges_s, state.edges_s[end + 1 :]])
        state.sums = np.concatenate([state.sums[:, :first], sums, state.sums[:, end:]], axis=1)
        state.limits = np.concatenate([state.limits[:first], limits, state.limits[end:]])
