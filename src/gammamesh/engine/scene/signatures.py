"""The rate that each kind of component adds at each detector, and its derivatives."""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, compile_kernel
from gammamesh.engine.scene.detectors import Detectors
from gammamesh.engine.scene.priors import Kind

HARMONICS = np.arange(1, 7)
"""[tuned] Of the bearing, in the log of a source's flux. They describe uneven shielding."""

BEAM_ORDERS = np.tile(HARMONICS, 2).astype(float)
"""The harmonic of each cosine and sine term."""

RADIAL_SDS = 0.4, 0.15
"""[physics] Of the linear and quadratic terms of the range, for attenuation and build-up."""

PIVOT_SPACINGS, RADIAL_SPACINGS = 0.64, 5.1
"""[physics] The range at which those terms vanish, and their unit: 25 m and 200 m by design."""

CORE_SPACINGS = 0.05
"""[physics] Within this distance of a detector, a source has no bearing."""

SOURCE_TERM_COUNT = len(RADIAL_SDS) + 2 * len(HARMONICS)
DIPOLE_INDEXES = 2 + len(RADIAL_SDS), 2 + len(RADIAL_SDS) + len(HARMONICS)
"""Of the first harmonic's cosine and sine, in a source's shape."""

RADII_SPACINGS = {Kind.SHADOW: 0.46, Kind.RAIN: 4.4}
"""[physics] The median distance at which a shadow, or a shower, has half of its level."""

PATCH_SDS = {Kind.SHADOW: np.array([0.45, 0.5, 0.5, 1.2]), Kind.RAIN: np.array([0.4, 0.8, 0.8])}
"""[tuned] Of the log radius, the ellipticity's two components, and a shadow's log sharpness."""


class Signature(NamedTuple):
    """`rates_cps` [slots] at a level of 1, and `slopes` [len(shape), slots] of its logarithm.

    `sds` are the prior standard deviations of the shape's terms after the position.
    """

    rates_cps: Floats
    slopes: Floats
    sds: Floats


def compute_source_signature(detectors: Detectors, shape: Floats, beam_sd: float) -> Signature:
    """Return flux(range) exp(a1 r + a2 r^2 + sum(c_k cos(k bearing) + s_k sin(k bearing))).

    `shape` is x_m, y_m, a1, a2, the c_k and the s_k. r is the range in RADIAL_SPACINGS from
    PIVOT_SPACINGS. The harmonic k has a prior standard deviation of `beam_sd` / k.
    """
    geometry = detectors.geometry
    constants = geometry.spacing_m, geometry.reference_m, geometry.attenuation_per_m
    return Signature(*_evaluate_source(geometry.positions, *constants, shape, beam_sd))


@compile_kernel
def _evaluate_source(
    positions: Floats,
    spacing_m: float,
    reference_m: float,
    attenuation_per_m: float,
    shape: Floats,
    beam_sd: float,
) -> tuple[Floats, Floats, Floats]:
    """Each harmonic is the one before it, rotated by the bearing."""
    slot_count, unit_m = len(positions), RADIAL_SPACINGS * spacing_m
    rates_cps, slopes = np.empty(slot_count), np.empty((len(shape), slot_count))
    for slot in range(slot_count):
        x, y = positions[slot, 0] - shape[0], positions[slot, 1] - shape[1]
        square_m2 = x * x + y * y
        range_m = math.sqrt(square_m2 + positions[slot, 2] ** 2)
        radial = (range_m - PIVOT_SPACINGS * spacing_m) / unit_m
        slopes[2, slot], slopes[3, slot] = radial, radial**2
        exponent, turn = shape[2] * radial + shape[3] * radial**2, 0.0
        bearing = complex(x, y) * (1 / math.sqrt(square_m2)) if square_m2 > 0 else 1 + 0j
        harmonic = 1 + 0j
        for index in range(len(HARMONICS)):
            harmonic *= bearing
            cosine, sine = DIPOLE_INDEXES[0] + index, DIPOLE_INDEXES[1] + index
            slopes[cosine, slot], slopes[sine, slot] = harmonic.real, harmonic.imag
            exponent += shape[cosine] * harmonic.real + shape[sine] * harmonic.imag
            turn += (index + 1) * (shape[sine] * harmonic.real - shape[cosine] * harmonic.imag)
        turn /= square_m2 + (CORE_SPACINGS * spacing_m) ** 2
        decay_per_m = attenuation_per_m - (shape[2] + 2 * shape[3] * radial) / unit_m
        slope = (2 / range_m + decay_per_m) / range_m
        slopes[0, slot], slopes[1, slot] = slope * x + turn * y, slope * y - turn * x
        exponent = min(max(exponent, -20.0), 20.0) + (reference_m - range_m) * attenuation_per_m
        rates_cps[slot] = positions[slot, 3] * (reference_m / range_m) ** 2 * math.exp(exponent)
    sds = np.empty(SOURCE_TERM_COUNT)
    sds[0], sds[1] = RADIAL_SDS
    for index in range(len(BEAM_ORDERS)):
        sds[2 + index] = beam_sd / BEAM_ORDERS[index]
    return rates_cps, slopes, sds


def compute_patch_signature(detectors: Detectors, kind: Kind, shape: Floats) -> Signature:
    """Return -level (1 + f / v)^-v for a shadow, and response / (1 + f^2) for a shower.

    f is the squared distance in radii, on an ellipse. `shape` is x_m, y_m, the log of the radius
    over RADII_SPACINGS, and the ellipticity along the axes and along the diagonals. A shadow also
    has log(v), its sharpness: a tall stack has a tail, as v = 1 gives, and a low one has none.
    """
    radius_m = RADII_SPACINGS[kind] * detectors.spacing_m
    peaks_cps = detectors.responses_cps if kind is Kind.RAIN else -detectors.levels_cps
    rates_cps, slopes = _evaluate_patch(detectors.coordinates, peaks_cps, radius_m, shape)
    return Signature(rates_cps, slopes, PATCH_SDS[kind])


@compile_kernel
def _evaluate_patch(
    coordinates: Floats, peaks_cps: Floats, radius_m: float, shape: Floats
) -> tuple[Floats, Floats]:
    """A `shape` without a sharpness is a shower's."""
    rates_cps, slopes = np.empty(len(peaks_cps)), np.empty((len(shape), len(peaks_cps)))
    plus, cross, is_shadow = shape[3], shape[4], len(shape) > 5
    scale, trace = math.exp(-2 * shape[2]) / radius_m**2, math.sqrt(1 + plus**2 + cross**2)
    sharpness = math.exp(shape[5]) if is_shadow else 1.0
    for slot in range(len(peaks_cps)):
        x, y = coordinates[0, slot] - shape[0], coordinates[1, slot] - shape[1]
        square_m2 = x * x + y * y
        form_m2 = trace * square_m2 + plus * (x * x - y * y) + 2 * cross * x * y
        form = scale * form_m2
        if is_shadow:
            exponent, decline = sharpness * math.log1p(form / sharpness), 1 / (1 + form / sharpness)
            share, slopes[5, slot] = math.exp(-exponent), form * decline - exponent
        else:
            share = 1 / (1 + form**2)
            decline = 2 * form * share
        rates_cps[slot], factor = peaks_cps[slot] * share, 2 * scale * decline
        slopes[0, slot] = factor * ((trace + plus) * x + cross * y)
        slopes[1, slot] = factor * ((trace - plus) * y + cross * x)
        slopes[2, slot] = factor * form_m2
        slopes[3, slot] = factor * (y * y - x * x - plus / trace * square_m2) / 2
        slopes[4, slot] = factor * (-x * y - cross / trace * square_m2 / 2)
    return rates_cps, slopes
