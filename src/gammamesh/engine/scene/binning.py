"""Builds the scene's window from the history's bins and the newest raw counts."""

import bisect
from collections.abc import Sequence

import numpy as np

from gammamesh.engine.arrays import Counts, Floats, Indexes
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import build_inputs
from gammamesh.engine.background.history import FINE_PAGE_COUNT, Fit, History
from gammamesh.engine.background.readings import PAGE_S, sum_rows
from gammamesh.engine.detection.vehicles import drop_shadows
from gammamesh.engine.detection.yards import MARGIN_NATS, OPEN_GROUND_NATS, Yards
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene.components import Component
from gammamesh.engine.scene.detectors import Background, Detectors
from gammamesh.engine.scene.priors import Priors
from gammamesh.engine.scene.time_axis import TimeAxis
from gammamesh.engine.scene.window import Readings, Window
from gammamesh.model.status import DetectorFault

PRIOR_BIN_S, PRIOR_EXPOSURE_S = 64, 1e5
"""The first bin stands for the rates at the verified time, with their variance and no other."""

BINS_PER_AGE, AGE_RATIO = 5, 1.3
"""[tuned] A bin of raw counts is about this fraction of its age, and a stored one ends this many
times older than it begins."""

GAP_SHARE = 0.1
"""[tuned] Stored bins whose shares of readings differ by this much are not joined."""

SHADED_SHARE, SHADED_NATS = 0.05, 2 * MARGIN_NATS
"""[tuned] A level this far below its open-ground one shows a stack, and gives this margin."""

TIMING_ERROR_SD = 1.5
"""[tuned] Of a jump: the error of the mean of a bin within which that jump lies. About 0.25 is
shared by some 36 slots, whose errors the window takes as independent."""


def build_detectors(geometry: Geometry, history: History, fit: Fit) -> tuple[Detectors, Floats]:
    """Return the detectors as of the verified time, and their rates [mean and variance, slots].

    Whatever stood then, an older source too, is a part of the background.
    """
    state = history.state
    prior, weather = state.prior, state.weather
    rates = smoother.predict_rates(prior, weather, prior[smoother.FIELD], fit.repeat_sd)[:2]
    references_cps = prior[smoother.REFERENCE]
    is_used = (references_cps > 0) & geometry.active
    responses_cps = np.maximum(prior[smoother.RESPONSE], smoother.RESPONSE_FLOOR * references_cps)
    wetness = prior[smoother.FIELD, is_used].mean() - weather[smoother.DRY_FIELD]
    rain_cps = wetness * responses_cps * (wetness > PARAMETERS.dry_field)
    dry_cps = np.maximum(rates[0] - rain_cps, smoother.MIN_RATE_RATIO * references_cps)
    is_shaded = dry_cps < (1 - SHADED_SHARE) * fit.find_open_levels(state.changes, 0)
    margins = np.where(is_shaded, SHADED_NATS, Yards(geometry, state).compute_margins())
    background = Background(
        dry_cps * is_used,
        responses_cps,
        np.sqrt(prior[smoother.P_RR].clip(0) + (fit.repeat_sd * responses_cps) ** 2),
        fit.variances.item(0),
        state.dispersion,
        margins - OPEN_GROUND_NATS,
    )
    return Detectors(geometry, background), rates


def build_window(
    geometry: Geometry,
    priors: Priors,
    history: History,
    fit: Fit,
    scene: Sequence[Component],
    *,
    has_core: bool,
) -> Window:
    """Return the counts from the verified time up to `fit.end_s`, with edges at `scene`'s changes.

    Moving sources are subtracted. Their errors, and changes within a bin, add to the variances.
    With `has_core`, the raw counts include the slots that are quarantined as `overloaded`.
    """
    detectors, prior_rates = build_detectors(geometry, history, fit)
    known_s = {time_s for component in scene for span in component.changes for time_s in span}
    pinned_s = known_s.union(*(_find_sharpest_steps(detectors, history, c) for c in scene))
    edges_s, sums = _sum_bins(history, fit.end_s, pinned_s, (DetectorFault.OVERLOADED,) * has_core)
    edges_s = np.append(edges_s[0] - PRIOR_BIN_S, edges_s)
    prior_sums = PRIOR_EXPOSURE_S * np.array([prior_rates[0], np.ones(geometry.slot_count)])
    totals, exposures_s = np.concatenate([prior_sums[:, None], sums], axis=1)
    is_linear = totals < geometry.saturation_cps * exposures_s
    passing_cps, variances = history.passages.predict(edges_s, exposures_s)
    totals[1:] -= (passing_cps * exposures_s)[1:]
    masks = [
        change
        for change in history.state.changes.values()
        if change.end == change.start and change.correction is None and change.passage is None
    ]
    variances += build_inputs(masks, edges_s, geometry.slot_count)[:, smoother.TRANSIENT_VARIANCE]
    variances[0] = prior_rates[1]
    axis, excess_cps = TimeAxis(edges_s, known_s), np.zeros(totals.shape)
    for component in scene:
        excess_cps += (own_cps := component.predict_excess(detectors, axis))
        for start_s, end_s in component.changes:
            index = bisect.bisect_right(edges_s.data, start_s) - 1
            if start_s == end_s and edges_s[index] < start_s < edges_s[-1]:
                span_cps = np.ptp(own_cps[index - 1 : index + 2], axis=0)
                variances[index] += (TIMING_ERROR_SD * span_cps) ** 2
    readings = Readings(totals * is_linear, exposures_s * is_linear, variances)
    return Window(detectors, priors, axis, readings, excess_cps)


def _sum_bins(
    history: History, end_s: int, pinned_s: set[int], used_faults: tuple[DetectorFault, ...]
) -> tuple[Indexes, Floats]:
    """Return the edges, and the sums [totals and exposures, bins, slots] between them.

    A stored bin is split at `pinned_s` while its raw counts are kept.
    """
    state = history.state
    stored_s: list[int] = state.edges_s.tolist()
    raw_first_s = max((end_s // PAGE_S - FINE_PAGE_COUNT) * PAGE_S, state.raw_first_s)
    head = min(bisect.bisect_left(stored_s, raw_first_s), len(stored_s) - 1)
    shares = state.sums[1].mean(axis=1) / np.diff(state.edges_s)
    edges_s, parts, was_pinned = [stored_s[0]], [np.zeros((2, 0, state.sums.shape[2]))], True
    for index in range(head):
        first_s, last_s = stored_s[index : index + 2]
        sums, inner_s = (
            state.sums[:, index : index + 1],
            [s for s in pinned_s if first_s < s < last_s],
        )
        own_s = [last_s]
        if inner_s and first_s // PAGE_S in history.store.pages:
            split_s = np.array([first_s, *sorted(inner_s), last_s])
            counts = history.read_counts(first_s, last_s)
            if (lacking_s := (counts >= 0).sum(axis=0) - sums[1, 0]).sum() >= 0:
                if lacking_s.any():  # the history has dropped vehicles' shadows at those slots
                    flanked = history.read_counts(first_s - PAGE_S, min(last_s + PAGE_S, end_s))
                    kept = drop_shadows(flanked, state.dispersion)[PAGE_S:][: len(counts)]
                    counts = np.where(lacking_s > 0, kept, counts)
                sums, own_s = sum_rows(counts, split_s - first_s), split_s[1:].tolist()
        is_joined = not (was_pinned or inner_s or first_s in pinned_s)
        is_joined = is_joined and abs(shares[index] - shares[index - 1]) < GAP_SHARE
        if is_joined and end_s - edges_s[-2] < AGE_RATIO * (end_s - last_s):
            parts[-1], edges_s[-1] = parts[-1] + sums, last_s
        else:
            parts.append(sums)
            edges_s += own_s
        was_pinned = bool(inner_s)
    if (first_s := stored_s[head]) < end_s:
        own_s = [
            s
            for s in range(first_s + 1, end_s + 1)
            if s in pinned_s or end_s - s <= BINS_PER_AGE * (s & -s)
        ]
        counts = history.cleaner.read_counts(first_s, end_s, state.time_s + 1, used_faults)
        counts = drop_shadows(counts, state.dispersion)
        parts.append(sum_rows(counts, np.array([first_s, *own_s]) - first_s))
        edges_s += own_s
    return np.array(edges_s), np.concatenate(parts, axis=1)


def _find_sharpest_steps(detectors: Detectors, history: History, component: Component) -> list[int]:
    """Return the second near each step of a due `component` that its raw counts prefer.

    A strong source that is found late must be dated more exactly than a bin allows.
    """
    state, times_s = history.state, []
    if component.due_s > state.time_s + 1:
        return []
    rates_cps = component.compute_signature(detectors).rates_cps
    jumps = np.diff(np.exp(component.log_levels)).tolist()
    for (start_s, end_s), jump in zip(component.changes, jumps, strict=True):
        first_s = max(start_s - PAGE_S, int(state.edges_s[0]))
        if end_s - start_s <= 2 * PAGE_S and start_s // PAGE_S in history.store.pages:
            counts = history.read_net_counts(first_s, min(end_s + PAGE_S, state.time_s + 1))
            times_s.append(first_s + _find_step_row(counts, jump * rates_cps))
    return times_s


def _find_step_row(counts: Counts, step_cps: Floats) -> int:
    """Return the row from which `counts` [seconds, slots] most likely differ by `step_cps`.

    Each slot's mean is unknown, so a step after n of its N readings has the weight n (N - n) / N.
    """
    is_read = counts >= 0
    read_counts = is_read.cumsum(axis=0)
    means_cps = counts.clip(0).sum(axis=0) / read_counts[-1].clip(1)
    weights = step_cps / (means_cps + 1)
    scores = -((counts - means_cps) * is_read).cumsum(axis=0) @ weights
    informations = read_counts * (1 - read_counts / read_counts[-1].clip(1)) @ (weights * step_cps)
    return (
        int((scores.clip(0) ** 2 / (informations + 1e-9))[:-1].argmax()) + 1
        if len(counts) > 1
        else 0
    )
