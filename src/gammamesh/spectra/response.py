"""The response of a scintillator: from a photon's energy to the bin that counts it."""

from typing import NamedTuple

import numpy as np
from scipy.special import ndtr

from gammamesh.spectra import physics
from gammamesh.spectra.physics import CESIUM_IODIDE, ELECTRON_KEV, ENERGIES_KEV, SCATTERED_KEV
from gammamesh.spectra.spectrum import FloatArray

DENSITY_G_CM3 = 4.51
HOUSING_G_CM2 = 0.4
ESCAPE_PATH_RATIO = 0.5
"""The mean path from an interaction to the surface, over the crystal's side."""
X_RAY_KEV, X_RAY_ATTENUATION_CM2_G, X_RAY_YIELD = 30.0, 8.5, 0.7
TAIL_SHARE = 0.03
"""Of a peak: pulses that lose a random part of their light."""
ELECTRON_ESCAPE_CM_PER_KEV = 1.6e-4
"""An electron that starts within about its range of the surface can leave the crystal."""
SCATTERED_LOSSES_KEV = (195.0, 310.0, 440.0)
CESIUM_LINE_KEV = 662.0
RESOLUTION_EXPONENT = 0.6
WING_SHARE, WING_WIDTH = 0.06, 1.6
"""Uneven light collection gives a peak wider wings than a Gaussian's."""


class Deposits(NamedTuple):
    """Maps a photon's energy to the energy that it leaves: all of it, or a part."""

    peak: FloatArray
    continuum: FloatArray


def compute_deposits(side_cm: float) -> Deposits:
    """Return the deposits for each photon that meets a cube of CsI, which NaI resembles."""
    attenuation = CESIUM_IODIDE.compute_attenuation()
    housing = np.exp(-physics.CONCRETE.compute_absorption() * HOUSING_G_CM2)
    interaction = housing * -np.expm1(-attenuation * DENSITY_G_CM3 * side_cm)
    capture = -np.expm1(-attenuation * DENSITY_G_CM3 * side_cm * ESCAPE_PATH_RATIO)
    absorption = CESIUM_IODIDE.compute_absorption() / attenuation
    pair = CESIUM_IODIDE.compute_pair_production() / attenuation
    scattering = CESIUM_IODIDE.electrons_per_nucleon * physics.SCATTERING_BY_ANGLE
    scattering = scattering / attenuation[:, None]
    full = absorption
    for _ in range(6):  # One more scattering each time.
        absorbed = np.interp(SCATTERED_KEV, ENERGIES_KEV, capture * full)
        retained = np.interp(ELECTRON_KEV, ENERGIES_KEV, capture * full)
        full = absorption + (scattering * absorbed).sum(axis=1) + pair * retained**2
    captured = np.interp(SCATTERED_KEV, ENERGIES_KEV, capture)
    energies = ENERGIES_KEV[:, None]
    twice_scattered_kev = physics.compute_scattered_energy(SCATTERED_KEV, 0.0)
    continuum = physics.spread_on_grid(energies - SCATTERED_KEV, scattering * (1 - captured))
    continuum += physics.spread_on_grid(
        energies - twice_scattered_kev, scattering * (captured - absorbed)
    )
    # Each photon of an annihilation is absorbed, escapes, or escapes after one scattering.
    index = np.searchsorted(ENERGIES_KEV, ELECTRON_KEV)
    missed = 1 - capture[index]
    losses_kev = np.array([0, ELECTRON_KEV, *SCATTERED_LOSSES_KEV])
    shares = np.array([retained, missed, *[(1 - retained - missed) / 3] * 3])
    pair_shares = np.outer(shares, shares).ravel()[1:]
    pair_losses_kev = np.add.outer(losses_kev, losses_kev).ravel()[1:]
    continuum += physics.spread_on_grid(energies - pair_losses_kev, np.outer(pair, pair_shares))
    # A photon that is absorbed near the surface can lose the crystal's own X-ray.
    depth_ratio = X_RAY_ATTENUATION_CM2_G / attenuation
    escape = absorption * X_RAY_YIELD / 2 * (1 - depth_ratio * np.log1p(1 / depth_ratio))
    escape *= CESIUM_IODIDE.k_edge_kev < ENERGIES_KEV
    continuum += physics.spread_on_grid(energies - X_RAY_KEV, escape[:, None])
    tail = np.tril(ENERGIES_KEV * physics.LOG_STEP / energies, -1)
    loss = np.minimum(ELECTRON_ESCAPE_CM_PER_KEV * ENERGIES_KEV / side_cm, 0.5)
    continuum = continuum * (1 - loss) + (continuum * loss) @ tail
    continuum += ((TAIL_SHARE + loss) * full)[:, None] * tail
    peak = interaction * (full - escape) * (1 - loss)
    return Deposits(np.diag(peak), interaction[:, None] * continuum)


def compute_binning(
    edges_kev: FloatArray, resolution: float, gain: float = 1.0, offset_kev: float = 0.0
) -> FloatArray:
    """Map a deposit to the bins. `resolution` is the relative FWHM of the line of Cs-137."""
    scale = (ENERGIES_KEV / CESIUM_LINE_KEV) ** RESOLUTION_EXPONENT
    sigmas_kev = resolution / 2.355 * CESIUM_LINE_KEV * scale
    centers_kev = gain * ENERGIES_KEV + offset_kev
    distances = (edges_kev - centers_kev[:, None]) / sigmas_kev[:, None]
    shares: FloatArray = (1 - WING_SHARE) * ndtr(distances)
    shares += WING_SHARE * ndtr(distances / WING_WIDTH)
    return np.diff(shares, axis=1)
