"""Compares the newest counts with the rates at an earlier dry time.

The smoother's step at an onset in rain keeps the errors of that rain's field, and loses a part of
a source to it. A source that still stands also shows in the difference between the two times, which
only drift and the present rain blur. So everything between them is treated as a gap.
"""

from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Flags, Floats
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import Change, ChangeKind
from gammamesh.engine.background.field import COMMON_VARIANCE_PER_S, FieldModel
from gammamesh.engine.background.history import Fit
from gammamesh.engine.detection.contrast import Contrast, Marginal
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import Baseline, EngineState

MAX_WETNESS = 2 * PARAMETERS.dry_field
MIN_WINDOW_S, MAX_WINDOW_S = 600, 2400
PERIOD_S = 256
MAX_BASELINE_COUNT = 4
MEDIAN_SQUARED_NORMAL = 0.455
COMMON_DRIFT_SIGMAS = 2.5
"""[physics] A daily cycle of 3% departs from a random walk by up to this many deviations."""
UNCERTAIN_CHANGE_SDS = 2.0
"""In units of its excess: the error from a change that starts or ends within the window."""

OBSTRUCTED_SIGMAS, OBSTRUCTED_VARIANCE_RATIO = 3.0, 100.0
"""A detector this far below its baseline gets this many times its squared drop as a variance."""


class Comparison(NamedTuple):
    """Per slot: the rise since a baseline that no change explains, in cps, less the common rise.

    `variances` are those of counts and drift, and `change_variances` those of the changes.
    It applies to the onsets from the baseline up to `first_s`.
    """

    steps: Floats
    variances: Floats
    change_variances: Floats
    responses: Floats
    first_s: int

    def find_obstructed(self) -> Flags:
        return self.steps < -OBSTRUCTED_SIGMAS * np.sqrt(self.variances + self.change_variances)

    def marginalize(self, field: FieldModel) -> Marginal:
        """An obstructed detector excludes nothing, even if no change has been accepted for it."""
        variances = self.variances + self.change_variances
        variances += self.find_obstructed() * OBSTRUCTED_VARIANCE_RATIO * self.steps**2
        contrast = Contrast.from_steps(field, self.steps, 1 / variances, self.responses)
        return contrast.marginalize_roughest()


def build_baseline(state: EngineState, fit: Fit, index: int) -> Baseline:
    """Return the filter's rates at edge `index` of `fit`, which no later count has influenced."""
    before, time_s = fit.states[index], int(fit.edges_s[index])
    references_cps, weather = before[smoother.REFERENCE], fit.weathers[index]
    rates = smoother.predict_rates(before, weather, before[smoother.FIELD], fit.repeat_sd)
    rates[1::2] += 1e30 * (references_cps == 0)
    response_variances = before[smoother.P_RR] + (fit.repeat_sd * references_cps) ** 2
    return Baseline(
        time_s=time_s,
        rows=np.vstack([rates, before[smoother.RESPONSE], response_variances]),
        change_ids=[key for key, change in state.changes.items() if change.is_standing(time_s)],
    )


def find_baseline(
    state: EngineState, fit: Fit, time_s: int, max_wetness: float = PARAMETERS.dry_field
) -> Baseline | None:
    """Return the newest dry baseline at or before `time_s`, if one is known."""
    is_dry = (fit.weathers[:, smoother.PEAK] < max_wetness) & (fit.edges_s <= time_s)
    if is_dry.any():
        return build_baseline(state, fit, int(np.flatnonzero(is_dry)[-1]))
    return next((item for item in reversed(state.baselines) if item.time_s <= time_s), None)


def keep_baselines(state: EngineState, fit: Fit, count: int) -> None:
    """Store the baselines of the open cells and of edge `count`, the next verified time."""
    onsets_s = {cell.onset_s for cell in state.open_cells} | {int(fit.edges_s[count])}
    found = filter(None, (find_baseline(state, fit, onset_s) for onset_s in onsets_s))
    by_time = {item.time_s: item for item in found}
    times_s = sorted(by_time)
    del times_s[MAX_BASELINE_COUNT - 1 : -1]  # an older baseline applies to their cells too
    # A baseline at the verified time is rebuilt from the prior.
    state.baselines = [by_time[time_s] for time_s in times_s if time_s < fit.edges_s[count]]


def find_window(fit: Fit) -> int | None:
    """Return the first bin of the newest dry counts, or None if they span under MIN_WINDOW_S."""
    is_excluded = fit.weathers[:, smoother.PEAK] > MAX_WETNESS
    is_excluded |= fit.edges_s < fit.end_s - MAX_WINDOW_S
    first = int(np.flatnonzero(is_excluded).max(initial=-1)) + 1
    is_long = first < len(fit.edges_s) and fit.edges_s[first] <= fit.end_s - MIN_WINDOW_S
    return first if is_long else None


def find_best_window(fit: Fit) -> int:
    """Return the first bin of the newest dry counts, or in rain of the newest MIN_WINDOW_S."""
    first = find_window(fit)
    return fit.find_bin(fit.end_s - MIN_WINDOW_S) if first is None else first


def count_dry_seconds(fit: Fit, time_s: int, own: Flags) -> float:
    """Return the mean readings of the slots `own` since both `time_s` and the last rain."""
    is_earlier = fit.weathers[1:, smoother.PEAK] > PARAMETERS.dry_field
    is_earlier |= fit.edges_s[:-1] < time_s
    first = int(np.flatnonzero(is_earlier).max(initial=-1)) + 1
    return float(fit.sums[1, first:][:, own].sum() / max(own.sum(), 1))


def omit_unexplained_rises(changes: dict[int, Change]) -> dict[int, Change]:
    """Return `changes` without the disturbances of mean 0: each is a rise that may be a source."""
    return {
        key: change
        for key, change in changes.items()
        if change.kind is not ChangeKind.DISTURBANCE or change.excess.any()
    }


def compare_baseline(
    changes: dict[int, Change], fit: Fit, baseline: Baseline, first: int
) -> Comparison:
    """Compare the bins of `fit` from `first` on with `baseline`."""
    first_s, levels_cps = int(fit.edges_s[first]), fit.states[-1, smoother.REFERENCE]
    # The total rate is the better known, but only the background outlasts the end of a change.
    is_intact = all(key in changes and changes[key].end is None for key in baseline.change_ids)
    expected_cps, variances = baseline.rows[:2] if is_intact else baseline.rows[2:4]
    responses, response_variances = baseline.rows[4:]
    elapsed_s = min((first_s + fit.end_s) / 2 - baseline.time_s, smoother.MAX_DRIFT_S)
    change_variances = np.zeros(len(levels_cps))
    for key, change in changes.items():
        if is_intact and key in baseline.change_ids:
            change_variances += smoother.EXCESS_VARIANCE_PER_S * elapsed_s * change.excess**2
        elif change.end is None and change.start[1] <= first_s:
            expected_cps = expected_cps + change.excess
            change_variances += change.variance
        elif change.end is None or change.end[1] > first_s:
            change_variances += UNCERTAIN_CHANGE_SDS**2 * (change.excess**2 + change.variance)
    totals, exposures = fit.sums[:, first:].sum(axis=1)
    is_read = (exposures > 0) & (variances < 1e29)
    steps = (totals / np.maximum(exposures, 1) - expected_cps) * is_read
    variances = variances + fit.dispersion * expected_cps.clip(1) / np.maximum(exposures, 1)
    responses = np.maximum(responses, smoother.RESPONSE_FLOOR * levels_cps + 1e-9)
    is_quiet = is_read & (change_variances < variances)
    if not is_quiet.any():
        return Comparison(steps, variances + 1e30, change_variances, responses, first_s)
    rise = float(np.median((steps / responses)[is_quiet]))
    steps -= rise * responses
    variances += fit.variances[0] * elapsed_s * levels_cps**2
    # A part of the common rise may be drift, which follows the levels and not the responses.
    drift_square = min(rise**2, COMMON_DRIFT_SIGMAS**2 * COMMON_VARIANCE_PER_S * elapsed_s)
    variances += drift_square * (levels_cps - responses) ** 2
    # In rain, each response errs in proportion to the local rise, and the field to its spread.
    fields = fit.outputs[first, smoother.MEAN_FIELD]
    rises = np.maximum(rise + fields - np.median(fields[is_quiet]), abs(rise))
    field_error = PARAMETERS.field_error_sd * fit.weathers[first:, smoother.SPREAD].mean()
    variances += rises**2 * response_variances + (field_error * responses) ** 2
    # Where the random walk understates the drift, the scatter of all detectors shows it.
    misfit = float(np.median((steps**2 / variances)[is_quiet])) / MEDIAN_SQUARED_NORMAL
    variances = np.where(is_read, variances * max(misfit, 1.0), 1e30)
    return Comparison(steps, variances, change_variances, responses, first_s)
