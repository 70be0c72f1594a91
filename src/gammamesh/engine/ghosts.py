"""Recognizes tracks that are only the edge of a stronger source, or of a shower.

The first arise while the readings around that source are late, which overload makes likely. The
second arise where a shower grazes a corner of a region's detectors.
"""

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, Point
from gammamesh.engine.fit import SourceFit, predict_excess
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.present_test import NEIGHBOR_COUNT
from gammamesh.engine.scanner import Measurement
from gammamesh.engine.track import Track
from gammamesh.model.config.detection import DetectionConfig

DOUBT_S = 20
"""A doubtful source waits this long for the readings or the report that would explain it."""

GHOST_RATIO, DISTANT_GHOST_RATIO = 1.5, 0.25
"""A track is a ghost if another adds this many times its excess at its highest detector. The
second applies if it has faded, or if that detector is too distant to show a peak."""

MIN_ORIGIN_CPS = 5.0
MAX_ONSET_LEAD_S = 120
LIFTED_SIGMAS = 2.5

MAX_RAIN_RISE = 1.0
"""The highest rise of a shower, as a fraction of the background."""

ONSET_WINDOW_S, ABRUPT_SIGMAS = 30, 3.0
RESPONSE_SPREAD = 0.2
EDGE_MARGIN_NATS, EDGE_MARGIN_FRACTION = 5.0, 0.25
_EDGE_NORMALS = np.exp(2j * np.pi * np.arange(36) / 36)
_EDGE_STARTS_M = np.arange(-200.0, 0.0, 10.0)
_EDGE_WIDTH_M = 130.0


def is_like_rain_edge(geometry: Geometry, track: Track, window: Measurement) -> bool:
    """Return whether a ramp beyond a straight line fits `window` nearly as well as `track`."""
    slots = np.argsort(geometry.compute_distances_m(track.estimate.point))[:NEIGHBOR_COUNT]
    highest = slots[track.excess_cps[slots].argmax()]
    offsets_m = geometry.positions[slots, :2] - geometry.positions[highest, :2]
    depths_m = np.outer(_EDGE_NORMALS.conj(), offsets_m @ [1, 1j]).real
    ramps = np.clip((depths_m - _EDGE_STARTS_M[:, None, None]) / _EDGE_WIDTH_M, 0, 1)
    edges = (ramps**2 * (3 - 2 * ramps)).reshape(-1, len(slots)) * window.background[slots]
    templates = np.vstack([track.excess_cps[slots], edges])
    excess = window.excess[slots]
    weights = 1 / (window.variance[slots] + (RESPONSE_SPREAD * np.maximum(excess, 0)) ** 2)
    scores = np.maximum(templates @ (weights * excess), 0)
    informations = templates**2 @ weights + 1e-30
    amplitudes = scores / informations
    amplitudes[1:] = np.minimum(amplitudes[1:], MAX_RAIN_RISE)
    ratios = amplitudes * (scores - 0.5 * amplitudes * informations)
    edge_ratio = ratios[1:].max()
    return bool(ratios[0] < edge_ratio + max(EDGE_MARGIN_NATS, EDGE_MARGIN_FRACTION * edge_ratio))


def is_abrupt(track: Track, before: Measurement, after: Measurement, whole: Measurement) -> bool:
    """Return whether the step at the onset is too large a part of `whole` to be a shower's."""
    template = (track.excess_cps + 1e-9) / (track.excess_cps.max() + 1e-9)
    weights = template / (before.variance + after.variance)
    information = weights @ template
    step_cps, whole_cps = (
        weights @ excess / information for excess in (after.excess - before.excess, whole.excess)
    )
    return bool((step_cps - 0.45 * whole_cps) * np.sqrt(information) > ABRUPT_SIGMAS)


def is_lifted(window: Measurement, model_cps: Floats, slots: Indexes) -> bool:
    """Return whether a quarter of the measured `slots` are far above the model."""
    slots = slots[window.reading_count[slots] > 0]
    sigmas = (window.excess - 1.5 * model_cps)[slots] / np.sqrt(window.variance[slots])
    return bool(np.count_nonzero(sigmas > LIFTED_SIGMAS) > max(len(slots) / 4, 2))


def is_in_silent_halo(geometry: Geometry, point: Point, window: Measurement) -> bool:
    is_near = geometry.compute_distances_m(point) < 2 * geometry.spacing_m
    reading_counts = window.reading_count[is_near & geometry.active & ~geometry.own]
    is_silent = len(reading_counts) > 0 and not reading_counts.any()
    return is_silent and geometry.get_distance_outside_m(point) > 0


def locate_dominant_source(
    geometry: Geometry, config: DetectionConfig, window: Measurement
) -> Point | None:
    """Return the position of one source that explains the highest detectors, if there is one.

    The search starts at the highest detector, and in the middle of the highest ones, which
    surround the source if those nearest to it have not reported.
    """
    measured = np.flatnonzero(window.reading_count > 0)
    highest = measured[np.argsort(-window.excess[measured])[:NEIGHBOR_COUNT]]
    for count in (1, 12) if len(highest) else ():
        x_m, y_m = geometry.positions[highest[:count], :2].mean(axis=0).tolist()
        slots = highest[np.argsort(geometry.compute_distances_m((x_m, y_m))[highest])]
        attenuation_per_m = geometry.attenuation_per_m
        fit = SourceFit(
            geometry, config, slots, window.select(slots), (x_m, y_m), attenuation_per_m
        )
        estimate = fit.locate()
        is_located = estimate.radius_m < 2 * geometry.spacing_m
        if is_located and not is_lifted(window, predict_excess(geometry, estimate), highest):
            return estimate.point
    return None


def find_origin(geometry: Geometry, track: Track, tracks: list[Track]) -> Track | None:
    """Return one of `tracks`, no newer than `track`, whose excess `track` is only a part of."""
    slots = np.flatnonzero(geometry.active) if track.citation is None else track.citation.slots
    slot = slots[track.excess_cps[slots].argmax()]
    distance_m = geometry.compute_distances_m(track.estimate.point)[slot]
    is_distant = distance_m > geometry.spacing_m and track.published is not None
    ratio = DISTANT_GHOST_RATIO if is_distant or track.fading_s is not None else GHOST_RATIO
    latest_s = min(track.opened_s, track.first_s + MAX_ONSET_LEAD_S) + DOUBT_S
    for other in tracks:
        is_better = other.estimate.strength_cps > track.estimate.strength_cps or (
            other.estimate.radius_m < 0.5 * track.estimate.radius_m
        )
        if (
            is_better
            and other.merged_into is None
            and other.fading_s is None
            and (other.first_s <= latest_s or track.is_doubtful)
            and other.excess_cps[slot] > max(ratio * track.excess_cps[slot], MIN_ORIGIN_CPS)
            and (track.reported is None or track.citation is not None or other.published)
        ):
            return other
    return None
