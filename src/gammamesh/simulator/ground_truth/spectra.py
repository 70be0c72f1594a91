"""True spectra, by Monte Carlo transport of photons through a shield, the ground and a crystal.

This shares no code or table with the classifier's templates, and so can test them.
"""

from collections.abc import Mapping
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]

PHOTON_COUNT = 120_000
GROUND_SHARE = 0.8
"""Photons that strike the ground near a detector, for each that flies straight to it."""
CRYSTAL_RADIUS_G_CM2, GROUND_RADIUS_G_CM2 = 6.0, 1e4
RESOLUTION = 0.08
MIN_ENERGY_KEV = 20.0


class Medium(NamedTuple):
    """Photoelectric absorption is a power of the energy, through its cm²/g at 100 keV."""

    electrons_per_nucleon: float
    absorption: float
    exponent: float


TISSUE, SOIL = Medium(0.55, 0.0028, 3.2), Medium(0.5, 0.017, 3.2)
STEEL, SODIUM_IODIDE = Medium(0.47, 0.2, 3.0), Medium(0.43, 1.5, 2.75)

RADON = {77: 19, 242: 7, 295: 18, 352: 36, 609: 45, 768: 5, 934: 3, 1120: 15, 1238: 6, 1378: 8}
RADON |= {1764: 18, 2204: 5}
THORIUM = {77: 30, 239: 47, 338: 11, 511: 8, 583: 31, 727: 7, 911: 26, 968: 21, 1588: 4, 2615: 36}
LINES: dict[str, Mapping[int, float]] = {
    "Tc-99m": {141: 1},
    "F-18": {511: 1},
    "I-131": {80: 2.6, 284: 6, 364: 82, 637: 7, 723: 2},
    "K-40": {1461: 1},
    "Ra-226": {186: 3.6, **RADON},
    "Th-232": THORIUM,
    "Cs-137": {662: 1},
    "Co-60": {1173: 1, 1332: 1},
    "Ir-192": {65: 10, 296: 29, 308: 30, 317: 83, 468: 48, 589: 4, 604: 8, 612: 5},
    "Am-241": {60: 1},
    "U-235": {98: 22, 111: 7, 144: 7, 163: 4, 186: 57, 205: 6},
    "Pu-239": {60: 60, 100: 50, 129: 25, 208: 25, 333: 12, 345: 10, 378: 42, 414: 35, 451: 5},
    "rain": RADON,
    "soil": {**RADON, **{energy + 1: share for energy, share in THORIUM.items()}, 1461: 130},
}
"""Energy in keV to relative intensity. Uranium and plutonium are as they leave the metal."""
SHIELDS = {
    "none": (TISSUE, 0.0, False),
    "patient": (TISSUE, 14.0, True),
    "cargo": (SOIL, 60.0, True),
    "steel": (STEEL, 24.0, False),
}
"""(medium, radius in g/cm², whether the source fills it)."""


@cache
def simulate_deposits(nuclide: str, shield: str) -> Array:
    """Return the sorted energies, in keV, of a sample of pulses from `nuclide` in `shield`."""
    generator = np.random.default_rng([*f"{nuclide} {shield}".encode()])
    lines, intensities = np.array(list(LINES[nuclide].items()), np.float64).T
    energies = generator.choice(lines, PHOTON_COUNT, p=intensities / intensities.sum())
    medium, radius, is_filled = SHIELDS[shield]
    depths = radius * is_filled * generator.random(PHOTON_COUNT) ** (1 / 3)
    energies = _transport(generator, energies, medium, radius, depths, is_entering=False)
    energies = energies[energies > 0]
    striking = energies[generator.random(len(energies)) < GROUND_SHARE]
    reflected = _transport(generator, striking, SOIL, GROUND_RADIUS_G_CM2)
    energies = np.concatenate([energies, reflected[reflected > 0]])
    deposits = energies - _transport(generator, energies, SODIUM_IODIDE, CRYSTAL_RADIUS_G_CM2)
    deposits = deposits[deposits > MIN_ENERGY_KEV]
    return np.sort(generator.normal(deposits, RESOLUTION / 2.355 * np.sqrt(662 * deposits)))


def compute_shares(nuclide: str, shield: str, edges_kev: Array, gain: float = 1.0) -> Array:
    """Return each bin's share of the pulses between `edges_kev`."""
    counts = np.diff(np.searchsorted(simulate_deposits(nuclide, shield), edges_kev / gain))
    return np.asarray(counts / counts.sum(), np.float64)


def _transport(
    generator: np.random.Generator,
    energies: Array,
    medium: Medium,
    radius: float,
    distances: Array | None = None,
    is_entering: bool = True,
) -> Array:
    """Return the energy with which each photon leaves a sphere, or 0.

    By symmetry, a photon's state is its distance from the centre and its radial cosine.
    """
    results, indexes = np.zeros(len(energies)), np.arange(len(energies))
    uniform = generator.random(len(energies))
    cosines = -np.sqrt(uniform) if is_entering else 2 * uniform - 1
    distances = np.full(len(energies), radius) if distances is None else distances
    while len(indexes):
        # Thomson's cross section bounds Klein and Nishina's. A rejected event changes nothing.
        absorption = medium.absorption * (100 / energies) ** medium.exponent
        bound = 0.6010 * medium.electrons_per_nucleon
        paths = generator.exponential(1 / (absorption + bound))
        along = distances * cosines + paths
        distances = np.sqrt(distances**2 * (1 - cosines**2) + along**2)
        cosines = np.clip(along / distances, -1, 1)
        has_left = distances > radius
        results[indexes[has_left]] = energies[has_left]
        turns = generator.uniform(-1, 1, len(indexes))
        ratios = 1 / (1 + energies / 511 * (1 - turns))
        scattering = bound * ratios**2 * (ratios + 1 / ratios - 1 + turns**2) / 2
        draws = generator.random(len(indexes)) * (absorption + bound) - absorption
        azimuths = np.cos(np.pi * generator.random(len(indexes)))
        turned = cosines * turns + np.sqrt((1 - cosines**2) * (1 - turns**2)) * azimuths
        cosines = np.where(draws < scattering, np.clip(turned, -1, 1), cosines)
        energies = np.where(draws < scattering, energies * ratios, energies)
        is_alive = ~has_left & (draws >= 0) & (energies > MIN_ENERGY_KEV)
        indexes, energies = indexes[is_alive], energies[is_alive]
        distances, cosines = distances[is_alive], cosines[is_alive]
    return results
