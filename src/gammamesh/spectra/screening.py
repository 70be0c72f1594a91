"""Picks the few hundred hypotheses that are worth a fit, out of millions.

Each template gets a Gaussian likelihood with one free amplitude. One covariance serves them all,
so the work is a few matrix products.
"""

from typing import NamedTuple

import numpy as np

from gammamesh.spectra.fitting import LOG_RATIO_MEAN, LOG_RATIO_SIGMA, Observation
from gammamesh.spectra.spectrum import FloatArray
from gammamesh.spectra.templates import IndexArray, Templates

SCATTER_SCALES = (0.3, 1.0, 2.8)
LOG_RATIOS = LOG_RATIO_MEAN + LOG_RATIO_SIGMA * np.array([-4.5, -2.0, 0.0, 1.6])
COVARIANCE_SCALE = 1.5
"""Widens the model's errors, since the screening fits no component's weight."""
TOTAL_ERROR = 0.03
SINGLE_SOURCE_COUNT, VARIANT_COUNT, MAIN_SINGLE_COUNT = 16, 2, 12
REFINED_SOURCE_COUNT = 6
HARMLESS_MAIN_COUNT, OTHER_MAIN_COUNT, MAIN_VARIANT_COUNT = 3, 2, 6
HARMLESS_PAIR_COUNT, OTHER_PAIR_COUNT = 12, 60


class Hypotheses(NamedTuple):
    """`variants` and `counts` have a column for each source.

    Each stands for its similar variants too, so `log_priors` includes their share.
    """

    instruments: IndexArray
    variants: IndexArray
    counts: FloatArray
    log_priors: FloatArray


class Screening:
    """With `is_exhaustive`, every source is selected: alone, and beside the best harmless one.

    The ranking is only approximate. It can put the true source 34th, behind a harmless neighbor.
    """

    def __init__(self, templates: Templates, observation: Observation, is_exhaustive: bool) -> None:
        self._templates = templates
        self._is_exhaustive = is_exhaustive
        self._min_counts = 0.05 * observation.estimate_excess()
        self._is_harmless = np.array([item.source_class.is_harmless for item in templates.sources])
        self._starts = np.searchsorted(templates.source_indexes, range(len(templates.sources) + 1))
        # Single precision holds the products only in units of the excess.
        self._unit = observation.estimate_excess()
        whitening = _compute_whitening(observation)
        self._data = ((observation.counts - observation.background) @ whitening).astype(np.float32)
        shape = templates.nominal.shape
        flat = templates.nominal.reshape(-1, shape[-1])
        self._whitened = (flat @ (self._unit * whitening).astype(np.float32)).reshape(
            *shape[:-1], -1
        )
        own, scatter = self._whitened[:, :, 0], self._whitened[:, :, 1]
        products = self._whitened @ self._data
        own_norms, scatter_norms = np.vecdot(own, own), np.vecdot(scatter, scatter)
        cross = np.vecdot(own, scatter)
        scales = np.array(SCATTER_SCALES, np.float32)[:, None, None]
        scaled_products = products[..., 0] + scales * products[..., 1]
        norms = own_norms + scales * (2 * cross + scales * scatter_norms) + 1e-20
        scores = np.maximum(scaled_products, 0) ** 2 / norms / 2 - np.log(scales) ** 2
        self._scale_indexes = scores.argmax(axis=0)
        self._log_priors = templates.instrument_log_priors[:, None] + templates.variant_log_priors
        self._scores = scores.max(axis=0) + self._log_priors
        self._amplitudes = scaled_products[1] / norms[1]
        by_variant = self._scores.max(axis=0)
        by_variant += np.log(np.exp(self._scores - by_variant).sum(axis=0))
        self._source_scores = np.logaddexp.reduceat(by_variant, self._starts[:-1])

    def select_singles(self) -> Hypotheses:
        ranking = np.argsort(-self._source_scores)
        ranking = ranking if self._is_exhaustive else ranking[:SINGLE_SOURCE_COUNT]
        variant_counts = dict.fromkeys(ranking.tolist(), VARIANT_COUNT)
        return self._select_sources(
            variant_counts | dict.fromkeys(self._select_mains(), MAIN_SINGLE_COUNT)
        )

    def refine_singles(
        self, singles: Hypotheses, log_posteriors: FloatArray
    ) -> tuple[Hypotheses, Hypotheses]:
        """Return `singles` without a prior for its best-fitted threats, and more variants of those.

        The ranking of one source's variants is as approximate as that of the sources.
        """
        sources = self._templates.source_indexes[singles.variants[:, 0]]
        ranking = sources[np.argsort(-log_posteriors)]
        threats = list(dict.fromkeys(ranking[~self._is_harmless[ranking]].tolist()))
        threats = threats[:REFINED_SOURCE_COUNT]
        log_priors = np.where(np.isin(sources, threats), -np.inf, singles.log_priors)
        refined = self._select_sources(dict.fromkeys(threats, MAIN_SINGLE_COUNT))
        return singles._replace(log_priors=log_priors), refined

    def _select_sources(self, variant_counts: dict[int, int]) -> Hypotheses:
        parts = [self._select_variants(*item) for item in variant_counts.items()]
        instruments, variants, log_priors = map(np.concatenate, zip(*parts, strict=True))
        counts = np.maximum(self._unit * self._amplitudes[instruments, variants], self._min_counts)
        return Hypotheses(instruments, variants[:, None], counts[:, None], log_priors)

    def select_pairs(self) -> Hypotheses:
        """Add each source to each of the best, and keep the best variants of the best pairs."""
        mains = self._select_mains()
        parts = [self._screen_seconds(main) for main in mains]
        scores, *fields = map(np.concatenate, zip(*parts, strict=True))
        is_harmless = np.concatenate(
            [self._is_harmless[main] & self._is_harmless for main in mains]
        )
        ranking = np.argsort(-scores)
        rows = np.concatenate(
            [
                ranking[is_harmless[ranking]][:HARMLESS_PAIR_COUNT],
                ranking[~is_harmless[ranking]][:OTHER_PAIR_COUNT],
            ]
        )
        if self._is_exhaustive:  # The first main is the best harmless source.
            rows = np.union1d(rows, np.flatnonzero(~self._is_harmless))
        return Hypotheses(*(field[rows[np.isfinite(scores[rows])]] for field in fields))

    def _get_variants(self, source: int) -> slice:
        return slice(self._starts[source], self._starts[source + 1])

    def _select_mains(self) -> list[int]:
        ranking = np.argsort(-self._source_scores)
        is_harmless = self._is_harmless[ranking]
        harmless, others = ranking[is_harmless], ranking[~is_harmless]
        return [*harmless[:HARMLESS_MAIN_COUNT], *others[:OTHER_MAIN_COUNT]]

    def _select_variants(
        self, source: int, count: int
    ) -> tuple[IndexArray, IndexArray, FloatArray]:
        scores = self._scores[:, self._get_variants(source)]
        best = np.argsort(-scores, axis=None)[:count]
        instruments, offsets = np.unravel_index(best, scores.shape)
        variants = self._starts[source] + offsets
        log_multiplicity = self._source_scores[source] - np.logaddexp.reduce(scores.flat[best])
        return instruments, variants, self._log_priors[instruments, variants] + log_multiplicity

    def _screen_seconds(
        self, main: int
    ) -> tuple[FloatArray, IndexArray, IndexArray, FloatArray, FloatArray]:
        """Return, for each source beside `main`, the score and the fields of its best pair."""
        instruments, variants, main_log_priors = self._select_variants(main, MAIN_VARIANT_COUNT)
        ratios = np.exp(LOG_RATIOS)[:, None, None]
        products, norms = [], []
        for instrument, variant in zip(instruments, variants, strict=True):
            scale = SCATTER_SCALES[self._scale_indexes[instrument, variant]]
            seconds = self._whitened[instrument, :, 0] + scale * self._whitened[instrument, :, 1]
            first, second_products = seconds[variant], seconds @ self._data
            products.append(second_products[variant] + ratios * second_products)
            crossed = 2 * (seconds @ first) + ratios * np.vecdot(seconds, seconds)
            norms.append(first @ first + ratios * crossed + 1e-20)
        product, norm = np.hstack(products), np.hstack(norms)
        log_priors = main_log_priors[:, None] + self._templates.variant_log_priors
        penalties = ((LOG_RATIOS - LOG_RATIO_MEAN) / LOG_RATIO_SIGMA)[:, None, None] ** 2 / 2
        by_ratio = np.maximum(product, 0) ** 2 / norm / 2 - penalties
        scores = by_ratio.max(axis=0) + log_priors
        # A ranking by source and score puts each source's best second variant at its start.
        seconds = np.lexsort((-scores.max(axis=0), self._templates.source_indexes))
        seconds = seconds[self._starts[:-1]]
        rows = scores[:, seconds].argmax(axis=0)
        best = scores[rows, seconds]
        shares = np.exp(scores - best[self._templates.source_indexes]).sum(axis=0)
        log_multiplicities = np.log(np.add.reduceat(shares, self._starts[:-1]))
        indexes = by_ratio[:, rows, seconds].argmax(axis=0), rows, seconds
        counts = np.maximum(self._unit * product[indexes] / norm[indexes], self._min_counts)
        return (
            np.where(np.arange(len(best)) == main, -np.inf, best + log_multiplicities),
            instruments[rows],
            np.column_stack([variants[rows], seconds]),
            np.column_stack([counts, counts * ratios.ravel()[indexes[0]]]),
            log_priors[rows, seconds] + log_multiplicities,
        )


def _compute_whitening(observation: Observation) -> FloatArray:
    counts, background = observation.counts, observation.background
    excess = np.maximum(counts - background, 0)
    variance = np.maximum(counts, background) + 1
    variance += observation.compute_extra_variance(
        COVARIANCE_SCALE * excess, 3 * observation.artifacts.sum(axis=0)
    )
    modes = np.vstack(
        [
            observation.scale_sigma * background,
            COVARIANCE_SCALE * observation.compute_distortions() * excess,
        ]
    )
    sigmas = np.sqrt(variance)
    modes /= sigmas
    factor = np.linalg.cholesky(np.eye(len(counts)) + modes.T @ modes)
    # Errors in proportion to the data favor amplitudes that are too low. The total corrects that.
    total_variance = counts.sum() + (observation.scale_sigma * background.sum()) ** 2
    total_sigma = np.sqrt(total_variance + (TOTAL_ERROR * excess.sum()) ** 2)
    total = np.full(len(counts), 1 / total_sigma)
    return np.column_stack([np.linalg.inv(factor).T / sigmas[:, None], total])
