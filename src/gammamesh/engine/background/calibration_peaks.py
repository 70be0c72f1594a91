"""Finds sources that already stood while the background was learned.

No earlier counts exist, so the evidence is the shape of the learned levels. The log level of a
nominal detector is

    y = log(B + S) + e,

with the local background B, a source's excess S and the siting error e. Most errors are normal.
A fraction of them is wide: detectors of an undeclared size, or on a quay. Both parameters are
fitted to the region. A source competes with S = 0, and with a plateau of any height, which is how
a district, a pier or a batch of larger detectors reads. The Bayes factor is that of one source
anywhere in the region, so siting alone reaches h nats with a probability of at most e^-h.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, Point, compute_medians
from gammamesh.engine.background.hot_spots import compute_log_ratios
from gammamesh.engine.detection.hypotheses import sum_logs
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.pacing import offer_pause
from gammamesh.engine.parameters import PARAMETERS

THRESHOLD_NATS, MIXED_THRESHOLD_NATS = 2.0, 5.0
"""[tuned] Under 0.3% of source-free regions reach these, without and with undeclared sizes
(journal/calibration-peaks.md)."""

PATCH_COUNT = 28
"""The detectors, within 3 spacings on a grid, that one peak is fitted to."""

MIN_DETECTOR_COUNT = 4
"""A source has three parameters and the background one."""

MAX_TEST_COUNT = 8
MIN_PEAK_RATIO = 1.4
"""[tuned] The highest detector of a peak exceeds its neighbors' median by this factor."""

SHOULDER_COUNT = 5
"""Peaks are tested in the order of the mean log ratio of this many detectors."""

SITING_SDS = np.geomspace(0.08, 0.6, 10)
WIDE_FRACTIONS = np.array([0.01, 0.04, 0.12, 0.3, 0.6])
TYPICAL_SITING_SD, SITING_LOG_SD = 0.14, 0.5
WIDE_PROBABILITIES = np.array([0.7, 0.12, 0.08, 0.06, 0.04])
"""[physics] The priors of both, which decide on a site too small to measure them."""

WIDE_ERRORS = ((0.85, 0.7), (0.15, 2.5))
"""[physics] Probability and deviation: sizes differ by factors of 2 to 4, and types by 100."""

PLATEAUS_PER_REGION = 0.2
PLATEAU_LOG_HEIGHT = 0.4
"""[physics] The number of disks and of strips, and their mean log height (exponential)."""

MIN_GAIN_NATS = 12.0
"""In a full region, a position and a strength cost more, so a lower peak is not tested."""

RAISED_RATIO, LOW_QUANTILE = 2.0, 0.1
"""A patch also holds as many detectors again as have neighbors this far above the lowest ones."""

STRENGTH_LOG_RANGE = math.log(1000)
"""[spec] The strength is log-uniform from the target to this much above it."""

EXPLAINED_RATIO = 0.5
"""A detector to which a found source adds this fraction of the background is not tested again."""

MIN_RADIUS_SPACINGS = 0.65
"""The 25 m within which a source is located, at the design spacing of 39 m."""

RADIUS_SIGMAS = 2.0
ITERATION_COUNT = 2

_BEARINGS = np.exp(2j * np.pi * np.arange(18) / 18)
_RADII = np.concatenate([np.geomspace(0.04, 0.5, 8), np.arange(0.62, 1.3, 0.13), [1.6, 2, 2.6]])
_OFFSETS = np.outer(_RADII, _BEARINGS).reshape(-1, 1).view(float)
_AREAS = (2 * np.pi * _RADII * np.gradient(_RADII) / len(_BEARINGS)).repeat(len(_BEARINGS))
"""In spacings: a source's positions around the highest detector, and the area of each."""

_EXCESS_RATIOS = np.geomspace(0.3, 3, 7)
"""A source's excess at the highest detector, over the measured one."""

_DISK_RADII = np.array([1.8, 2.7, 4.0, 8.0])
_DISK_DEPTHS = np.array([0.15, 0.5, 0.85, 1.2])
"""In spacings: a plateau may be a disk, whose border is this far beyond the highest detector."""

_STRIP_OFFSETS, _STRIP_HALF_WIDTH = np.array([-0.25, 0, 0.25]), 0.5
"""In spacings: a plateau may also be one row of detectors, along a road or a fence."""

_LOG_HEIGHTS = np.array([0.2, 0.4, 0.65, 0.95, 1.35, 2.0])


class CalibrationPeak(NamedTuple):
    """`nats` is the Bayes factor of a source of `strength_cps` within `radius_m` of `point`."""

    point: Point
    radius_m: float
    strength_cps: float
    background_cps: float
    nats: float


class _Siting(NamedTuple):
    """The distributions of e, as arrays of one shape, and the log probability of each."""

    sds: Floats
    wide_fractions: Floats
    log_weights: Floats


def find_calibration_peaks(
    geometry: Geometry, levels_cps: Floats, target_cps: float
) -> list[CalibrationPeak]:
    """Return the peaks of `levels_cps` [slots] that the region must list. Unlearned levels are 0.

    A peak at a border belongs to each region that its circle reaches, and one beyond the site to
    the region of the nearest detector.
    """
    nominal_cps = levels_cps * geometry.active / geometry.efficiency
    is_untested, peaks = nominal_cps > 0, []
    for _ in range(MAX_TEST_COUNT):
        if np.count_nonzero(nominal_cps) < MIN_DETECTOR_COUNT:
            break
        log_ratios = compute_log_ratios(geometry, nominal_cps)[0]
        is_untested &= nominal_cps > 0
        shoulders = log_ratios[geometry.nearest_slots[:, :SHOULDER_COUNT]].mean(axis=1)
        is_candidate = is_untested & (log_ratios > math.log(MIN_PEAK_RATIO))
        if not is_candidate.any():
            break
        slot = int(
            np.where(is_candidate, shoulders + log_ratios / SHOULDER_COUNT, -np.inf).argmax()
        )
        is_untested[geometry.groups == geometry.groups[slot]] = False
        peak = _test_peak(geometry, nominal_cps, log_ratios, slot, target_cps)
        if peak is None:
            continue
        background_cps = peak.background_cps
        responses = geometry.compute_responses(np.array([peak.point]))[0] / geometry.efficiency
        excess_cps = peak.strength_cps * responses
        is_untested &= excess_cps < EXPLAINED_RATIO * background_cps
        nominal_cps *= background_cps / (background_cps + excess_cps)
        is_nearest = geometry.own[geometry.compute_distances_m(peak.point).argmin()]
        if is_nearest or geometry.get_distance_outside_m(peak.point) < peak.radius_m:
            peaks.append(peak)
    return peaks


def merge_peaks(peaks: Iterable[CalibrationPeak]) -> list[CalibrationPeak]:
    """Return `peaks` of several regions, strongest first, with each one at a border only once."""
    merged: list[CalibrationPeak] = []
    for peak in sorted(peaks, key=lambda peak: -peak.strength_cps):
        if all(math.dist(peak.point, other.point) > other.radius_m for other in merged):
            merged.append(peak)
    return merged


def compare_siting(geometry: Geometry, earlier_cps: Floats, later_cps: Floats) -> Floats:
    """Return the nats [slots] by which siting explains `later_cps` better than `earlier_cps`."""
    log_ratios = np.array(
        [
            compute_log_ratios(geometry, cps / geometry.efficiency)[0]
            for cps in (earlier_cps, later_cps)
        ]
    )
    siting = _fit_siting(log_ratios[:, earlier_cps > 0].ravel())
    best = siting.log_weights.argmax()
    parts = _compute_densities(log_ratios, siting.sds[best] ** 2, siting.wide_fractions[best])
    nats: Floats = np.diff(np.log(sum(parts)), axis=0)[0]
    return nats


def _test_peak(
    geometry: Geometry, nominal_cps: Floats, log_ratios: Floats, slot: int, target_cps: float
) -> CalibrationPeak | None:
    """Return the source around `slot`, if its Bayes factor reaches the threshold."""
    offer_pause()
    order = geometry.nearest_slots[slot]
    order = order[nominal_cps[order] > 0]
    medians_cps = nominal_cps[order] / np.exp(log_ratios[order])
    raised_count = np.count_nonzero(
        medians_cps > RAISED_RATIO * np.quantile(medians_cps, LOW_QUANTILE)
    )
    slots = order[: max(PATCH_COUNT, 2 * raised_count)]
    siting = _fit_siting(log_ratios[order[PATCH_COUNT:]])
    logs = np.log(nominal_cps[slots])
    # Detectors on one mast share their siting, so together they count as one.
    weights = 1 / np.bincount(geometry.groups[slots])[geometry.groups[slots]]
    bounds = np.outer((0, 1), np.maximum(logs - np.median(logs), 0))
    flat_nats, best_nats = _integrate_shapes(logs, weights, bounds, 0 * bounds, siting)[0]
    if len(order) > PATCH_COUNT and best_nats - flat_nats < MIN_GAIN_NATS:
        return None

    points = geometry.positions[slot, :2] + geometry.spacing_m * _OFFSETS
    responses = geometry.compute_responses(points) / geometry.efficiency
    measured = nominal_cps[slot] / nominal_cps[slots].min() - 1
    measured = math.sqrt(measured * math.expm1(log_ratios[slot]))
    amplitudes = (measured * _EXCESS_RATIOS / responses[:, slot, None]).ravel()
    ratios = amplitudes[:, None] * responses[:, slots].repeat(len(_EXCESS_RATIOS), axis=0)
    sources, log_backgrounds = _integrate_shapes(
        logs, weights, np.log1p(ratios), ratios / (1 + ratios), siting
    )
    strengths_cps = amplitudes * np.exp(log_backgrounds)
    log_step = math.log(_EXCESS_RATIOS[1] / _EXCESS_RATIOS[0])
    areas = (_AREAS * geometry.spacing_m**2 / geometry.area_m2).repeat(len(_EXCESS_RATIOS))
    sources += np.log(areas * log_step / STRENGTH_LOG_RANGE)
    sources[strengths_cps < target_cps] = -np.inf

    shapes, log_priors = _build_plateaus(geometry, slot, slots)
    plateaus = _integrate_shapes(logs, weights, shapes, 0 * shapes, siting)[0] + log_priors

    best, total = int(sources.argmax()), sum_logs(sources)
    posterior = np.exp(sources - total).reshape(len(points), -1).sum(axis=1)
    x_m, y_m = mean = posterior @ points
    spread_m = math.sqrt(posterior @ ((points - mean) ** 2).sum(axis=1))
    peak = CalibrationPeak(
        (float(x_m), float(y_m)),
        max(RADIUS_SIGMAS * spread_m, MIN_RADIUS_SPACINGS * geometry.spacing_m),
        float(strengths_cps[best]),
        math.exp(log_backgrounds[best]),
        total - sum_logs(plateaus),
    )
    mixed_share = np.exp(siting.log_weights) @ (siting.wide_fractions > WIDE_FRACTIONS[0])
    threshold = THRESHOLD_NATS + mixed_share * (MIXED_THRESHOLD_NATS - THRESHOLD_NATS)
    return peak if peak.nats >= threshold else None


def _build_plateaus(geometry: Geometry, slot: int, slots: Indexes) -> tuple[Floats, Floats]:
    """Return the log levels [shapes, slots] of flat ground and each plateau, and their log odds."""
    offsets = (geometry.positions[slots, :2] - geometry.positions[slot, :2]) @ (1, 1j)
    offsets /= geometry.spacing_m
    radii, depths = build_grid(_DISK_RADII, _DISK_DEPTHS).T
    centers = np.outer(radii - depths, _BEARINGS)
    disks = np.abs(offsets - centers[..., None]) < radii[:, None, None]
    across = np.outer(np.sqrt(_BEARINGS), offsets).imag
    strips = np.abs(across - _STRIP_OFFSETS[:, None, None]) < _STRIP_HALF_WIDTH
    # The area, in squared spacings, in which a plateau's center gives each shape.
    unit_count = geometry.area_m2 / geometry.spacing_m**2
    areas = np.append(
        2 * np.pi * (radii - depths) * np.ptp(_DISK_DEPTHS[:2]) / len(_DISK_RADII),
        np.gradient(_STRIP_OFFSETS) * math.sqrt(unit_count),
    )
    odds = PLATEAUS_PER_REGION * areas.repeat(len(_BEARINGS)) / len(_BEARINGS) / unit_count
    heights = np.exp(-_LOG_HEIGHTS / PLATEAU_LOG_HEIGHT) * np.gradient(_LOG_HEIGHTS)
    shapes = _LOG_HEIGHTS[:, None, None] * np.vstack([*disks, *strips])
    odds = np.append(1, np.outer(heights / heights.sum(), odds))
    return np.vstack([np.zeros(len(slots)), *shapes]), np.log(odds)


def _fit_siting(log_ratios: Floats) -> _Siting:
    """Return the distributions that `log_ratios`, of the detectors outside a patch, allow."""
    sds, fractions = build_grid(SITING_SDS, WIDE_FRACTIONS).T
    densities = sum(_compute_densities(log_ratios, sds[:, None] ** 2, fractions[:, None]))
    nats = np.log(densities).sum(axis=1) + np.log(WIDE_PROBABILITIES).repeat(len(SITING_SDS))
    nats -= 0.5 * (np.log(sds / TYPICAL_SITING_SD) / SITING_LOG_SD) ** 2
    return _Siting(sds, fractions, nats - sum_logs(nats))


def _compute_densities(
    errors: Floats, variances: Floats, wide_fractions: Floats
) -> tuple[Floats, Floats]:
    """Return the normal and the wide part of the density of `errors`, up to a common factor."""
    squares = errors**2
    normal = np.exp(squares / (-2 * variances)) * ((1 - wide_fractions) / np.sqrt(variances))
    wide = sum(share / sd * np.exp(squares * (-0.5 / sd**2)) for share, sd in WIDE_ERRORS)
    return normal, wide_fractions * wide


def _integrate_shapes(
    logs: Floats, weights: Floats, shapes: Floats, source_fractions: Floats, siting: _Siting
) -> tuple[Floats, Floats]:
    """Return the log likelihood of `logs` [slots] under each of `shapes`, and its fitted log B.

    `source_fractions` [shapes, slots] is S / (B + S), which scatters as a source does. The shapes
    are compared under the likeliest siting, and the best of them is averaged over all.
    """

    def compute_parts(errors: Floats, fractions: Floats, rows: Indexes) -> tuple[Floats, Floats]:
        variances = siting.sds[rows, None] ** 2 + (PARAMETERS.source_scatter_sd * fractions) ** 2
        return _compute_densities(errors, variances, siting.wide_fractions[rows, None])

    likeliest = np.argsort(-siting.log_weights, kind="stable")[:1]
    errors = logs - shapes
    log_backgrounds = compute_medians(errors)[:, None]
    for _ in range(ITERATION_COUNT):
        normal, wide = compute_parts(errors - log_backgrounds, source_fractions, likeliest)
        shares = weights * normal / (normal + wide) + 1e-12
        log_backgrounds = (np.vecdot(errors, shares) / shares.sum(axis=1))[:, None]
    errors -= log_backgrounds
    nats = np.log(sum(compute_parts(errors, source_fractions, likeliest))) @ weights
    best, rows = nats.argmax(), np.arange(len(siting.sds))
    averaged = np.log(sum(compute_parts(errors[best], source_fractions[best], rows))) @ weights
    return nats - nats[best] + sum_logs(averaged + siting.log_weights), log_backgrounds[:, 0]
