"""Tells a source's class from a spectrum and a background. If in doubt, the class is unknown.

The posterior covers the background alone, each source of the library, a line of any unlisted
nuclide, and pairs of these. Medical and NORM need more evidence than the other classes, because a
wrong "harmless" is the one dangerous answer. journal/isotope-class.md has the reasons.
"""

from collections import defaultdict
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from scipy.special import bdtrc, chdtrc, softmax

from gammamesh.model.errors import InputError
from gammamesh.spectra.fitting import Fits, Observation, fit_hypotheses
from gammamesh.spectra.nuclides import Source
from gammamesh.spectra.residuals import MAX_EXCESS_SIGMAS, compute_excess_sigmas, has_excess_outside
from gammamesh.spectra.result import CONCERN_RANKS, Candidate, Identification, SourceClass
from gammamesh.spectra.screening import Hypotheses, Screening
from gammamesh.spectra.spectrum import BIN_COUNT, FloatArray, Spectrum, compute_bin_edges
from gammamesh.spectra.templates import COMPONENT_COUNT, Templates, build_templates

FINE_BIN_COUNT, MIN_FINE_CHANNEL_COUNT = 2 * BIN_COUNT, 250
MIN_BIN_SHARE = 0.3
"""Of the bins from 40 to 3,000 keV, which the channels must cover."""
MIN_TRIMMED_COUNT, MAX_CEILING_KEV = 2000, 1800.0
SCALE_SIGMA, UNKNOWN_SCALE_SIGMA = 0.04, 1.0
"""How well the background's level is known: with both live times, and without."""
NEGLIGIBLE_SHARE, STRAY_SHARE = 0.01, 0.0003
"""Of all counts: a change of the background's level, and lines that the library leaves out."""
PILE_UP_TIME_S, MAX_PILE_UP_SHARE, ASSUMED_LIVE_TIME_S = 4e-6, 0.05, 600.0
NO_SOURCE_PRIOR, PAIR_PRIOR, HARMLESS_PAIR_PRIOR = 0.3, 0.15, 0.05
WIDE_ERROR_SCALE = 2.5
MIN_SIDE_PROBABILITY, MIN_CLASS_PROBABILITY = 0.9, 0.5
"""An answer needs the first for being harmless or not, and the second for its class."""
MASKING_WEIGHT, EARLY_MASKING_WEIGHT, EARLY_SIGMAS = 5.0, 25.0, 30.0
"""A harmless answer must also hold if masked threats are this many times as common as assumed.

The second term is for an excess of EARLY_SIGMAS standard deviations. It falls with time, like the
boundary of a group sequential test, so that early looks spend little of the error rate.
"""
RADON_MASKING_RATIO = 2.0
"""Rain brings radon's progeny unasked, and in any amount."""
MIN_RAIN_SHARE, MAX_RAIN_RATIO = 0.4, 1.5
"""Of the excess, and over the background. No shower adds more."""
MIN_HARMLESS_FIT, MIN_FIT = 1e-3, 1e-12
"""P-values of the fit test."""
MIN_HARMLESS_ENERGY_KEV, MIN_HIGH_ENERGY_SHARE = 100.0, 0.1
MIN_HARMLESS_RANGE_KEV = 1300.0
NEUTRON_P_VALUE = 1e-3
MIN_HARMLESS_SHARE = 0.05
"""A harmless source with less of the excess is not listed: it is a change of the background."""
MAX_NUCLIDE_COUNT, MIN_NUCLIDE_PROBABILITY = 3, 0.05

REASONS = {
    "identified": "The spectrum fits this class, and no other.",
    "no_excess": "The spectrum does not differ from the background by enough.",
    "ambiguous": "More than one class fits. A longer or closer measurement may decide.",
    "masking": "It looks harmless, but too few counts exclude a weaker threat beside it.",
    "rain": "It looks like radium, but so does rain, which can hide a far weaker threat.",
    "poor_fit": "No source of the library fits, nor any two. Check the energy calibration.",
    "low_energy": "The excess lies under 100 keV, where shields make nuclides look alike.",
    "no_background": "It looks harmless, but a background is needed to exclude a weaker threat.",
    "short_range": "It looks harmless, but the spectrum ends below 1,300 keV.",
    "neutrons": "The gamma rays look harmless, but the neutron count is raised.",
}


class Posterior(NamedTuple):
    """One element for each hypothesis. That of the background alone has no source."""

    sources: list[list[Source]]
    probabilities: FloatArray
    misfits: FloatArray
    signals: FloatArray
    source_counts: list[list[float]]


def identify_spectrum(
    spectrum: Spectrum,
    background: Spectrum | None,
    templates: Templates | None = None,
    may_be_rain: bool = True,
) -> Identification:
    """Takes two seconds for the first spectrum with given bins, and then about 0.15 s, or
    0.5 s for a harmless one, which stands only if it also holds with every source fitted.

    Without `may_be_rain`, the caller checks that most of the excess is from a point source.
    """
    templates = templates or _get_templates(tuple(_select_edges(spectrum, background)))
    observation = build_observation(spectrum, background, templates.edges_kev)
    for is_exhaustive in False, True:
        posterior = _compute_robust_posterior(observation, templates, is_exhaustive)
        result = _judge_posterior(
            posterior, observation, templates.edges_kev, spectrum, background, may_be_rain
        )
        if not result.source_class.is_harmless:
            break
    return result


def _judge_posterior(
    posterior: Posterior,
    observation: Observation,
    edges_kev: FloatArray,
    spectrum: Spectrum,
    background: Spectrum | None,
    may_be_rain: bool,
) -> Identification:
    classes = np.array([_classify_mixture(sources) for sources in posterior.sources])
    shares = {item: float(posterior.probabilities[classes == item].sum()) for item in SourceClass}
    source_class = max(shares, key=shares.__getitem__)
    best = int(np.argmax(posterior.probabilities * (classes == source_class)))
    signal = posterior.signals[best]
    fit_p_value = float(chdtrc(len(signal) - 1, posterior.misfits[best]))
    harmless_share = sum(share for item, share in shares.items() if item.is_harmless)
    threat_share = 1 - harmless_share - posterior.probabilities[0]
    significance = observation.estimate_excess() / np.sqrt(observation.counts.sum() + 1)
    weight = MASKING_WEIGHT + EARLY_MASKING_WEIGHT * (EARLY_SIGMAS / significance) ** 2
    weights = [_get_masking_weight(sources, weight) for sources in posterior.sources]
    suspicious_total = posterior.probabilities @ weights
    is_harmless = source_class.is_harmless
    is_high = observation.centers_kev > MIN_HARMLESS_ENERGY_KEV
    has_source = bool(posterior.sources[best])
    is_poor_fit = fit_p_value < MIN_FIT
    if is_harmless or not has_source:  # Both answers reassure, so they must explain all counts.
        is_timed = spectrum.live_time_s and background and background.live_time_s
        max_level = 1.0 if is_timed and not has_source else np.inf
        is_poor_fit = fit_p_value < MIN_HARMLESS_FIT or (
            background is not None
            and compute_excess_sigmas(observation, signal, max_level) > MAX_EXCESS_SIGMAS
        )
    if not has_source and background is not None:
        is_poor_fit |= has_excess_outside(spectrum, background, edges_kev)
    excess_count = signal.sum()
    if is_poor_fit:
        excess_count = max(observation.counts.sum() - observation.background.sum(), 0)
    doubts = {
        "poor_fit": is_poor_fit,
        "no_excess": not has_source,
        "ambiguous": source_class is SourceClass.UNKNOWN
        or shares[source_class] < MIN_CLASS_PROBABILITY
        or (harmless_share if is_harmless else threat_share) < MIN_SIDE_PROBABILITY,
        "low_energy": is_harmless and signal @ is_high < MIN_HIGH_ENERGY_SHARE * signal.sum(),
        "no_background": is_harmless and background is None,
        "short_range": is_harmless and edges_kev[-1] < MIN_HARMLESS_RANGE_KEV,
        "neutrons": is_harmless and _has_neutron_excess(spectrum, background),
        "rain": is_harmless and may_be_rain and _is_mostly_rain(posterior, observation),
        "masking": is_harmless and harmless_share < MIN_SIDE_PROBABILITY * suspicious_total,
    }
    reason = next((reason for reason, applies in doubts.items() if applies), "identified")
    return Identification(
        source_class if reason == "identified" else SourceClass.UNKNOWN,
        reason,
        REASONS[reason],
        [] if reason in ("no_excess", "poor_fit") else _list_candidates(posterior),
        {item: round(share, 4) for item, share in shares.items()},
        float(f"{fit_p_value:.2g}"),
        round(float(excess_count), 1),
        *(
            np.round(values, 2).tolist()
            for values in (
                edges_kev,
                observation.counts,
                observation.background,
                observation.background + signal,
            )
        ),
    )


def _compute_robust_posterior(
    observation: Observation, templates: Templates, is_exhaustive: bool
) -> Posterior:
    """A second source may only be absorbing the first one's model error, given enough counts.

    A real one has lines of its own, which remain if the model is trusted less. So average the
    posterior with that for wider errors: if the two differ, no class is certain.
    """
    posterior = compute_posterior(observation, templates, is_exhaustive)
    if len(posterior.sources[int(np.argmax(posterior.probabilities))]) < 2:
        return posterior
    wide = compute_posterior(
        observation._replace(error_scale=WIDE_ERROR_SCALE), templates, is_exhaustive
    )
    return Posterior(
        posterior.sources + wide.sources,
        np.concatenate([posterior.probabilities, wide.probabilities]) / 2,
        np.concatenate([posterior.misfits, wide.misfits]),
        np.concatenate([posterior.signals, wide.signals]),
        posterior.source_counts + wide.source_counts,
    )


def compute_posterior(
    observation: Observation, templates: Templates, is_exhaustive: bool
) -> Posterior:
    screening, bin_count = Screening(templates, observation, is_exhaustive), len(observation.counts)
    no_components = np.zeros((1, 0, COMPONENT_COUNT, bin_count))
    fits = [fit_hypotheses(observation, no_components, no_components[:, :, :0], np.zeros((1, 0)))]
    groups = [screening.select_singles(), screening.select_pairs()]
    fits += (_fit_group(observation, templates, group) for group in groups)
    if is_exhaustive:
        log_posteriors = fits[1].log_evidence + groups[0].log_priors
        groups[0], refined = screening.refine_singles(groups[0], log_posteriors)
        groups.append(refined)
        fits.append(_fit_group(observation, templates, refined))
    log_priors = [np.zeros(1), *(group.log_priors for group in groups)]
    sources: list[list[Source]] = [[]]
    for group in groups:
        indexes = templates.source_indexes[group.variants]
        sources += [[templates.sources[index] for index in row] for row in indexes]
    log_evidence = np.concatenate([fit.log_evidence for fit in fits])
    return Posterior(
        sources,
        softmax(log_evidence + np.concatenate(log_priors) + np.log([*map(_get_prior, sources)])),
        np.concatenate([fit.misfit for fit in fits]),
        np.concatenate([fit.signal for fit in fits]),
        [row for fit in fits for row in fit.source_counts.tolist()],
    )


def _fit_group(observation: Observation, templates: Templates, group: Hypotheses) -> Fits:
    parts = [templates.compute_components(group.instruments, item) for item in group.variants.T]
    components, slopes = (np.stack(part, axis=1) for part in zip(*parts, strict=True))
    return fit_hypotheses(observation, components, slopes, group.counts)


def build_observation(
    spectrum: Spectrum, background: Spectrum | None, edges_kev: FloatArray
) -> Observation:
    counts = spectrum.rebin_counts(edges_kev)
    pile_up = _estimate_pile_up(counts, edges_kev, spectrum.live_time_s)
    artifacts = np.stack([pile_up, np.full_like(counts, STRAY_SHARE * counts.mean())])
    centers_kev = np.sqrt(edges_kev[1:] * edges_kev[:-1])
    if background is None:
        flat = np.full_like(counts, 0.05 + 1e-4 * counts.mean())
        return Observation(counts, flat, flat**2, UNKNOWN_SCALE_SIGMA, artifacts, centers_kev)
    # Half a count is Jeffreys' prior for a bin's rate.
    reference = background.rebin_counts(edges_kev) + 0.5
    if spectrum.live_time_s and background.live_time_s:
        scale = spectrum.live_time_s / background.live_time_s
        negligible = NEGLIGIBLE_SHARE * counts.sum() / (scale * reference.sum())
        sigma = float(np.clip(negligible, SCALE_SIGMA, UNKNOWN_SCALE_SIGMA))
    else:
        sums = [np.add.reduceat(item, range(0, len(item), 4)) for item in (counts, reference)]
        scale = float(np.min((sums[0] + np.sqrt(sums[0]) + 1) / sums[1]))
        sigma = UNKNOWN_SCALE_SIGMA
    return Observation(
        counts, scale * reference, scale**2 * reference, sigma, artifacts, centers_kev
    )


def _estimate_pile_up(
    counts: FloatArray, edges_kev: FloatArray, live_time_s: float | None
) -> FloatArray:
    """Return the counts of two pulses that come too close together, and so are summed."""
    total = counts.sum() + 1
    share = min(PILE_UP_TIME_S * total / (live_time_s or ASSUMED_LIVE_TIME_S), MAX_PILE_UP_SHARE)
    sums_kev = edges_kev[:-1, None] + edges_kev[1:]
    summed, _ = np.histogram(sums_kev, edges_kev, weights=np.outer(counts, counts))
    return np.asarray(share / total * summed, np.float64)


def _select_edges(spectrum: Spectrum, background: Spectrum | None) -> FloatArray:
    """Return the bins that both spectra cover, and that are no finer than their channels.

    Of many channels, the last may be an overflow.
    """
    spectra = [spectrum, background] if background else [spectrum]
    is_fine = min(len(item.counts) for item in spectra) >= MIN_FINE_CHANNEL_COUNT
    edges_kev = all_edges_kev = compute_bin_edges(FINE_BIN_COUNT if is_fine else BIN_COUNT)
    for item in spectra:
        top_kev = item.edges_kev[-1 if len(item.counts) <= FINE_BIN_COUNT else -2]
        edges_kev = edges_kev[
            (edges_kev > 0.99 * item.edges_kev[0]) & (edges_kev < 1.001 * top_kev)
        ]
    edges_kev = _trim_dead_bins(edges_kev, spectrum, background)
    if len(edges_kev) < MIN_BIN_SHARE * len(all_edges_kev):
        raise InputError("the spectrum and its background share too little of 40 to 3,000 keV")
    return edges_kev


def _trim_dead_bins(
    edges_kev: FloatArray, spectrum: Spectrum, background: Spectrum | None
) -> FloatArray:
    """Drop the bins beyond the instrument's threshold or ceiling, and the bin that each cuts.

    Nature leaves no such bins empty in a background of enough counts.
    """
    if background is None or background.counts.sum() < MIN_TRIMMED_COUNT:
        return edges_kev
    filled = np.flatnonzero(spectrum.rebin_counts(edges_kev) + background.rebin_counts(edges_kev))
    if not len(filled):
        return edges_kev
    first = filled[0] + 1 if filled[0] else 0
    has_ceiling = edges_kev[filled[-1] + 1] < min(MAX_CEILING_KEV, edges_kev[-1])
    return edges_kev[first : filled[-1] + 1 if has_ceiling else None]


@lru_cache(maxsize=3)
def _get_templates(edges_kev: tuple[float, ...]) -> Templates:
    return build_templates(np.array(edges_kev))


def _classify_mixture(sources: list[Source]) -> SourceClass:
    classes = [source.source_class for source in sources]
    return max(classes, key=CONCERN_RANKS.__getitem__, default=SourceClass.UNKNOWN)


def _get_prior(sources: list[Source]) -> float:
    """Return the prior of having this many sources."""
    if len(sources) < 2:
        return 1 - PAIR_PRIOR if sources else NO_SOURCE_PRIOR
    return HARMLESS_PAIR_PRIOR if _classify_mixture(sources).is_harmless else PAIR_PRIOR


def _get_masking_weight(sources: list[Source], weight: float) -> float:
    if len(sources) < 2 or _classify_mixture(sources).is_harmless:
        return 1.0
    has_radon = any(source.has_radon for source in sources)
    return RADON_MASKING_RATIO * weight if has_radon else weight


def _is_mostly_rain(posterior: Posterior, observation: Observation) -> bool:
    radon_counts = [
        sum(count for source, count in zip(sources, counts, strict=True) if source.has_radon)
        for sources, counts in zip(posterior.sources, posterior.source_counts, strict=True)
    ]
    count = posterior.probabilities @ radon_counts
    excess = posterior.probabilities @ posterior.signals.sum(axis=1)
    return bool(MIN_RAIN_SHARE * excess < count < MAX_RAIN_RATIO * observation.background.sum())


def _list_candidates(posterior: Posterior) -> list[Candidate]:
    shares: dict[tuple[str, SourceClass], float] = defaultdict(float)
    for index, sources in enumerate(posterior.sources):
        counts = posterior.source_counts[index]
        for key in {
            (source.name, source.source_class)
            for source, count in zip(sources, counts, strict=True)
            if count >= MIN_HARMLESS_SHARE * sum(counts) or not source.source_class.is_harmless
        }:
            shares[key] += float(posterior.probabilities[index])
    ranking = sorted(shares.items(), key=lambda item: (-item[1], item[0]))[:MAX_NUCLIDE_COUNT]
    return [
        Candidate(*key, round(share, 3))
        for key, share in ranking
        if share >= MIN_NUCLIDE_PROBABILITY
    ]


def _has_neutron_excess(spectrum: Spectrum, background: Spectrum | None) -> bool:
    """Given their sum, the two counts are binomial in the ratio of their times."""
    if not (count := round(spectrum.neutron_count or 0)):
        return False
    if background is None or background.neutron_count is None:
        return True
    time_s, background_time_s = spectrum.live_time_s or 1, background.live_time_s or 1
    total = count + round(background.neutron_count)
    return bool(bdtrc(count - 1, total, time_s / (time_s + background_time_s)) < NEUTRON_P_VALUE)
