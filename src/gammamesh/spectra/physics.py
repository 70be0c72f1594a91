"""Photon interactions on a fine energy grid: attenuation, Compton scattering and shields.

A flux is a row vector over `ENERGIES_KEV`. A matrix maps the energy of its row to that of its
column. Photoelectric and pair coefficients are rounded from the NIST XCOM tables.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
from scipy.linalg import expm

from gammamesh.spectra.spectrum import FloatArray

GRID_SIZE = 256
ENERGIES_KEV = np.geomspace(26.0, 3300.0, GRID_SIZE)
LOG_STEP = float(np.log(ENERGIES_KEV[1] / ENERGIES_KEV[0]))
ELECTRON_KEV = 511.0
ELECTRON_AREA_CM2_PER_MOL = 0.15024
"""Avogadro's number times pi times the classical electron radius squared."""
COSINES = np.linspace(-1, 1, 601)[:-1] + 1 / 600
FORWARD_COSINE = 0.75
DIFFUSE_PATH_RATIO = 2.0
"""The path of a photon that has scattered by a large angle, for each unit of depth."""
OUTWARD_FLUORESCENCE_YIELD = 0.5


class Material(NamedTuple):
    """Coefficients are in cm²/g. `fluorescence` maps the energy of a K X-ray to its share."""

    electrons_per_nucleon: float
    photoelectric: dict[float, float]
    pair_at_3_mev: float
    k_edge_kev: float = 0.0
    fluorescence: tuple[tuple[float, float], ...] = ()

    def compute_absorption(self) -> FloatArray:
        energies, values = np.log(list(self.photoelectric.items())).T
        return np.exp(np.asarray(np.interp(np.log(ENERGIES_KEV), energies, values), np.float64))

    def compute_pair_production(self) -> FloatArray:
        excess = np.maximum(ENERGIES_KEV - 2 * ELECTRON_KEV, 0) / (3000 - 2 * ELECTRON_KEV)
        return self.pair_at_3_mev * excess**1.4

    def compute_scattering(self) -> FloatArray:
        return np.asarray(self.electrons_per_nucleon * SCATTERING_BY_ANGLE.sum(axis=1), np.float64)

    def compute_attenuation(self) -> FloatArray:
        """Leave out coherent scattering, which changes neither energy nor, by much, direction."""
        return (
            self.compute_absorption() + self.compute_pair_production() + self.compute_scattering()
        )


# fmt: off
WATER = Material(0.555, {20: 0.544, 50: 0.0273, 200: 2.9e-4, 800: 5.9e-6, 3000: 6e-7}, 0.0011)
CONCRETE = Material(0.5, {20: 2.6, 50: 0.15, 200: 1.8e-3, 800: 3.8e-5, 3000: 3.8e-6}, 0.0017)
IRON = Material(
    0.466, {20: 25, 50: 1.7, 200: 0.0243, 400: 3.2e-3, 800: 5.7e-4, 3000: 5.5e-5}, 0.0038)
CESIUM_IODIDE = Material(
    0.416, {20: 26, 33: 6.4, 36: 29, 100: 1.77, 200: 0.243, 400: 0.0355, 800: 6.4e-3, 3000: 5.8e-4},
    0.0078, 35.0)
LEAD = Material(
    0.396,
    {20: 84, 50: 7.3, 87.9: 1.55, 88: 7.3, 200: 0.85, 500: 0.083, 1000: 0.018, 3000: 2.6e-3},
    0.0117, 88.0, ((72.8, 0.29), (75.0, 0.49), (85.3, 0.22)))
TUNGSTEN = Material(
    0.403,
    {20: 63, 50: 5.3, 69.4: 2.15, 69.5: 10.8, 200: 0.61, 500: 0.057, 1000: 0.0126, 3000: 1.9e-3},
    0.0108, 69.5, ((58.0, 0.29), (59.3, 0.5), (67.6, 0.21)))
URANIUM = Material(
    0.387,
    {20: 110, 50: 10.3, 115.5: 1.12, 115.6: 4.65, 200: 1.12, 400: 0.19, 800: 0.039, 3000: 3.7e-3},
    0.0128, 115.6, ((94.7, 0.29), (98.4, 0.47), (111.7, 0.24)))
# fmt: on


def compute_scattered_energy(energies_kev: FloatArray, cosines: FloatArray | float) -> FloatArray:
    return energies_kev / (1 + energies_kev / ELECTRON_KEV * (1 - cosines))


SCATTERED_KEV = compute_scattered_energy(ENERGIES_KEV[:, None], COSINES)
_RATIOS = SCATTERED_KEV / ENERGIES_KEV[:, None]
SCATTERING_BY_ANGLE = (
    ELECTRON_AREA_CM2_PER_MOL
    * _RATIOS**2
    * (_RATIOS + 1 / _RATIOS - 1 + COSINES**2)
    * (COSINES[1] - COSINES[0])
)
"""The Klein-Nishina cross section of a mole of electrons, by energy and by each of `COSINES`."""


def spread_on_grid(energies_kev: FloatArray, weights: FloatArray) -> FloatArray:
    """Return a flux for each row of the arguments. Energies off the grid are dropped."""
    energies_kev, weights = np.broadcast_arrays(energies_kev, weights)
    positions = np.log(np.maximum(energies_kev, 1) / ENERGIES_KEV[0]) / LOG_STEP
    weights = np.where((positions >= 0) & (positions <= GRID_SIZE - 1 + 1e-9), weights, 0)
    indexes = np.clip(positions.astype(np.int64), 0, GRID_SIZE - 2)
    shares = np.clip(positions - indexes, 0, 1)
    indexes += GRID_SIZE * np.arange(len(weights))[:, None]
    size = GRID_SIZE * len(weights)
    fluxes = np.bincount(indexes.ravel(), (weights * (1 - shares)).ravel(), size)
    fluxes = fluxes + np.bincount(indexes.ravel() + 1, (weights * shares).ravel(), size)
    return fluxes.reshape(-1, GRID_SIZE).astype(np.float64)


def compute_line_flux(lines: list[tuple[float, float]]) -> FloatArray:
    """`lines` are (energy in keV, intensity)."""
    energies_kev, intensities = np.array(lines, np.float64).reshape(-1, 2).T
    return spread_on_grid(energies_kev[None], intensities[None]).ravel()


def compute_scatter_matrix(
    material: Material, select_angles: Callable[[FloatArray], np.typing.ArrayLike]
) -> FloatArray:
    weights = material.electrons_per_nucleon * SCATTERING_BY_ANGLE * select_angles(COSINES)
    return spread_on_grid(SCATTERED_KEV, weights)


class Layer(NamedTuple):
    """What leaves a shell around a source, and what leaves a body that is the source.

    `direct` is the share that has not interacted. `scattered` maps a flux to all the rest.
    """

    direct: FloatArray
    scattered: FloatArray
    bulk_direct: FloatArray
    bulk_scattered: FloatArray


def compute_layers(material: Material, first_g_cm2: float, count: int) -> Iterator[Layer]:
    """Yield `count` layers, each twice as thick as the last.

    Photons are in one of two streams, forward or diffuse, and d(flux)/d(depth) = flux @ rates.
    """
    attenuation = material.compute_attenuation()
    forward = compute_scatter_matrix(material, lambda cosines: cosines >= FORWARD_COSINE)
    wide = compute_scatter_matrix(material, lambda cosines: cosines < FORWARD_COSINE)
    excitation = material.compute_absorption() * (material.k_edge_kev <= ENERGIES_KEV)
    x_rays = OUTWARD_FLUORESCENCE_YIELD * compute_line_flux(list(material.fluorescence))
    wide += np.outer(excitation, x_rays)
    wide += np.outer(material.compute_pair_production(), compute_line_flux([(ELECTRON_KEV, 2)]))
    forward -= np.diag(attenuation)
    rates = np.block([[forward, wide], [0 * wide, DIFFUSE_PATH_RATIO * (forward + wide)]])
    transfer, depth = expm(rates * first_g_cm2), first_g_cm2
    inverse = np.linalg.inv(rates)
    for _ in range(count):
        direct = np.exp(-attenuation * depth)
        bulk_direct = (1 - direct) / (attenuation * depth)
        mean = (transfer[:GRID_SIZE] @ inverse - inverse[:GRID_SIZE]) / depth
        yield Layer(
            direct,
            _merge_streams(transfer[:GRID_SIZE], direct),
            bulk_direct,
            _merge_streams(mean, bulk_direct),
        )
        transfer[transfer < 1e-100] = 0  # Subnormal numbers would slow the product.
        transfer, depth = transfer @ transfer, 2 * depth


def _merge_streams(transfer: FloatArray, direct: FloatArray) -> FloatArray:
    return np.maximum(transfer[:, :GRID_SIZE] + transfer[:, GRID_SIZE:] - np.diag(direct), 0)
