"""Templates: each source of the library, behind each shield, as each instrument would see it.

They are computed from line energies and cross sections. No measured spectrum enters them.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.spectra import physics
from gammamesh.spectra.nuclides import CLASS_PRIORS, SOURCES, Source
from gammamesh.spectra.physics import ENERGIES_KEV, GRID_SIZE, compute_layers
from gammamesh.spectra.response import compute_binning, compute_deposits
from gammamesh.spectra.result import SourceClass
from gammamesh.spectra.spectrum import MIN_ENERGY_KEV, FloatArray

IndexArray = NDArray[np.intp]

CRYSTALS = ((1.0, 0.09, 0.35), (2.2, 0.075, 0.25), (6.0, 0.075, 0.25), (2.0, 0.025, 0.15))
"""(side in cm, resolution, prior). The last stands for LaBr3, CZT and germanium."""
CALIBRATIONS = (
    (0.96, 0, 0.05),
    (0.98, 0, 0.19),
    (1.0, 0, 0.32),
    (1.02, 0, 0.19),
    (1.04, 0, 0.05),
    (0.995, 6, 0.12),
    (1.005, -5, 0.08),
)
"""(gain, offset in keV, prior)."""
RESIDUAL_ERRORS = np.diag([0.15, 0.008, 2.5])
"""The standard deviations that remain for the fit: of the relative resolution, gain and offset."""
BACKSCATTER_RATIO, MULTIPLE_SCATTER_RATIO = 0.15, 0.2
"""Typical scatter from the ground, the air and the mounting, for each arriving photon."""
MIN_TRANSMISSION = {True: 1e-3, False: 1e-8}
"""By `is_harmless`. Nobody hides a harmless source behind a shield that stops nearly all of it."""
PEAK, CONTINUUM, SHIELD_SCATTER, BACKSCATTER, MULTIPLE_SCATTER = range(5)
COMPONENT_COUNT = 5


class Shield(NamedTuple):
    """`material` is none, water, iron, lead, or bulk for a source that fills a light cargo."""

    material: str
    g_cm2: float
    direct: FloatArray
    scattered: FloatArray


@cache
def list_shields() -> list[Shield]:
    shields = [Shield("none", 0, np.ones(GRID_SIZE), np.zeros((GRID_SIZE, GRID_SIZE)))]
    for name, material, first_g_cm2, count in (
        ("water", physics.WATER, 3, 5),
        ("iron", physics.IRON, 4, 6),
        ("lead", physics.LEAD, 2, 7),
    ):
        for index, layer in enumerate(compute_layers(material, first_g_cm2, count)):
            shields.append(Shield(name, first_g_cm2 << index, layer.direct, layer.scattered))
    for index, layer in enumerate(compute_layers(physics.CONCRETE, 8, 5)):
        if index % 2 == 0:
            shields.append(Shield("bulk", 8 << index, layer.bulk_direct, layer.bulk_scattered))
    return shields


@cache
def compute_surroundings() -> tuple[FloatArray, FloatArray]:
    """Return the maps from a flux to its backscatter, and to its multiple scatter."""
    concrete = physics.CONCRETE
    single = physics.compute_scatter_matrix(
        concrete, lambda cosines: np.minimum(1.2 - cosines, 1.2)
    )
    attenuation = concrete.compute_attenuation()
    single /= attenuation[:, None] + attenuation
    (layer,) = compute_layers(concrete, 30, 1)
    reference = np.searchsorted(ENERGIES_KEV, 662)
    return (
        BACKSCATTER_RATIO * single / single[reference].sum(),
        MULTIPLE_SCATTER_RATIO * layer.bulk_scattered / layer.bulk_scattered[reference].sum(),
    )


@cache
def _list_metal_layers(metal: str) -> list[physics.Layer]:
    return list(compute_layers(physics.TUNGSTEN if metal == "tungsten" else physics.URANIUM, 1, 6))


def compute_escaping_flux(source: Source) -> FloatArray:
    flux = source.compute_emission()
    if not source.metal_g_cm2:
        return flux
    layer = _list_metal_layers(source.metal)[source.metal_g_cm2.bit_length() - 1]
    return flux * layer.bulk_direct + flux @ layer.bulk_scattered


def _compute_shield_prior(source_class: SourceClass, shield: Shield) -> float:
    is_patient = source_class is SourceClass.MEDICAL and shield.material == "water"
    is_cargo = source_class is SourceClass.NORM and shield.material == "bulk"
    if is_patient or is_cargo or shield.material == "none":
        return 4.0
    return 0.4 if shield.material in ("water", "bulk") else 1.0


@dataclass(frozen=True, eq=False)
class Templates:
    """A variant is a source behind a shield, and an instrument is a crystal with a gain.

    Variants of one source are adjacent. `fluxes[variant]` holds its direct and scattered flux.
    `responses[instrument]` maps the direct flux to each component; `slopes[instrument]` maps the
    whole flux to the change of its bins with each of `RESIDUAL_ERRORS`.
    `nominal[instrument, variant]` has the bins without and with only the surroundings' scatter,
    and sums to 1.
    """

    edges_kev: FloatArray
    sources: Sequence[Source]
    source_indexes: IndexArray
    shields: list[Shield]
    variant_log_priors: FloatArray
    instrument_log_priors: FloatArray
    fluxes: FloatArray
    responses: FloatArray
    slopes: FloatArray
    nominal: NDArray[np.float32]

    def compute_components(
        self, instruments: IndexArray, variants: IndexArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return each pair's components, which sum to 1, and their sum's change with each error."""
        bin_count = len(self.edges_kev) - 1
        components = np.empty((len(variants), COMPONENT_COUNT, bin_count))
        slopes = np.empty((len(variants), len(RESIDUAL_ERRORS), bin_count))
        for instrument in np.unique(instruments):
            rows = np.flatnonzero(instruments == instrument)
            direct, scattered = self.fluxes[variants[rows]].swapaxes(0, 1)
            inputs = direct, direct, scattered, direct + scattered, direct + scattered
            for index, flux in enumerate(inputs):
                components[rows, index] = flux @ self.responses[instrument, index]
            slopes[rows] = ((direct + scattered) @ self.slopes[instrument]).swapaxes(0, 1)
        totals = components.sum(axis=(1, 2), keepdims=True) + 1e-30
        return components / totals, slopes / totals


def build_templates(edges_kev: FloatArray, sources: Sequence[Source] = SOURCES) -> Templates:
    """Takes about a second."""
    source_indexes, shields, log_priors, fluxes = _build_variants(sources)
    backscatter, multiple_scatter = compute_surroundings()
    responses, slopes, instrument_priors = [], [], []
    for side_cm, resolution, prior in CRYSTALS:
        peak, continuum = compute_deposits(side_cm)
        whole = peak + continuum
        deposits = np.stack([peak, continuum, whole, backscatter @ whole, multiple_scatter @ whole])
        for gain, offset_kev, calibration_prior in CALIBRATIONS:
            settings = np.array([resolution, gain, offset_kev])
            responses.append(deposits @ compute_binning(edges_kev, *settings))
            differences = [
                compute_binning(edges_kev, *(settings + step))
                - compute_binning(edges_kev, *(settings - step))
                for step in RESIDUAL_ERRORS * [resolution, 1, 1]
            ]
            slopes.append(whole @ np.stack(differences) / 2)
            instrument_priors.append(prior * calibration_prior)
    response, flux = np.array(responses, np.float32), fluxes.sum(axis=1).astype(np.float32)
    surroundings = response[:, BACKSCATTER] + response[:, MULTIPLE_SCATTER]
    nominal = np.stack([flux @ response[:, SHIELD_SCATTER], flux @ surroundings], axis=2)
    nominal /= nominal.sum(axis=(2, 3), keepdims=True) + 1e-30
    nominal[nominal < 1e-12] = 0
    return Templates(
        edges_kev,
        sources,
        source_indexes,
        shields,
        log_priors,
        np.log(instrument_priors),
        fluxes,
        np.array(responses),
        np.array(slopes),
        nominal,
    )


def _build_variants(
    sources: Sequence[Source],
) -> tuple[IndexArray, list[Shield], FloatArray, FloatArray]:
    shields = list_shields()
    emissions = np.array([compute_escaping_flux(source) for source in sources])
    fluxes = np.array([(emissions * item.direct, emissions @ item.scattered) for item in shields])
    fluxes = fluxes.transpose(2, 0, 1, 3)
    is_counted = ENERGIES_KEV > MIN_ENERGY_KEV
    transmissions = (fluxes.sum(axis=2) @ is_counted) / (emissions @ is_counted)[:, None]
    priors = np.zeros_like(transmissions)
    for row, source in zip(priors, sources, strict=True):
        row[:] = [_compute_shield_prior(source.source_class, shield) for shield in shields]
    minimums = [[MIN_TRANSMISSION[source.source_class.is_harmless]] for source in sources]
    priors *= transmissions > minimums
    for row, source in zip(priors, sources, strict=True):
        total = sum(item.weight for item in sources if item.source_class is source.source_class)
        row *= CLASS_PRIORS[source.source_class] * source.weight / total / row.sum()
    source_indexes, shield_indexes = np.nonzero(priors)
    fluxes = fluxes[source_indexes, shield_indexes]
    fluxes /= fluxes.sum(axis=(1, 2), keepdims=True)
    fluxes[fluxes < 1e-12] = 0
    variant_shields = [shields[index] for index in shield_indexes]
    return source_indexes, variant_shields, np.log(priors[priors > 0]), fluxes
