"""The evidence for hypotheses of one or two sources, given counts and a background.

    mean = sum of scale * (background, pile-up, strays) + distortion * sum of weight * component

The distortion is a smooth error of efficiency and a small error of calibration. All parameters
have Gaussian priors, and Laplace's approximation integrates them out. Counts are negative
binomial: Poisson, with the variance of the background's own counts and of the model's error added.
That error keeps a long measurement from trusting a template's details.
"""

from typing import NamedTuple

import numpy as np
from scipy.special import gammaln, xlogy

from gammamesh.spectra.spectrum import FloatArray
from gammamesh.spectra.templates import COMPONENT_COUNT

COMPONENT_SIGMAS = (0.1, 0.25, 0.45, 0.9, 1.1)
"""Of the logarithm of each component's weight."""
AMPLITUDE_SIGMA = 2.0
LOG_RATIO_MEAN, LOG_RATIO_SIGMA = -0.5, 0.45
"""Of a second source's counts over the first's: its share is 20% to 59% in 95 of 100 mixtures."""
TILT_SIGMA, HOUSING_SIGMA = 0.12, 0.6
BUMP_SIGMA, BUMP_WIDTH = 0.12, 0.36
"""The error of a continuum's shape, and its correlation length in the logarithm of energy."""
BIN_ERROR, THRESHOLD_ERROR, NEIGHBOR_ERROR = 0.04, 0.5, 0.03
"""The model's error: relative to a bin, more so at 40 keV, and relative to its neighbors."""
BACKGROUND_ERROR, ARTIFACT_ERROR = 0.3, 0.6
"""Of a bin: relative to the error of the background's level, and to the artifacts."""
ARTIFACT_SIGMAS = (1.0, 1.5)
ITERATION_COUNT = 6
MAX_STEP = 1.5


class Observation(NamedTuple):
    """`background` is scaled to the time of `counts`, within the relative `scale_sigma`.

    `artifacts` has a row for pile-up, and one for weak lines that the library leaves out.
    `error_scale` multiplies the model's errors.
    """

    counts: FloatArray
    background: FloatArray
    background_variance: FloatArray
    scale_sigma: float
    artifacts: FloatArray
    centers_kev: FloatArray
    error_scale: float = 1.0

    def estimate_excess(self) -> float:
        excess = self.counts.sum() - self.background.sum()
        return float(max(excess, np.sqrt(self.counts.sum() + 1)))

    def compute_distortions(self) -> FloatArray:
        """Return the smooth errors of efficiency, each as large as its standard deviation."""
        log_energies = np.log(self.centers_kev / 300)
        centers = np.arange(log_energies[0], log_energies[-1] + BUMP_WIDTH / 2, BUMP_WIDTH)
        bumps = np.exp(-(((log_energies - centers[:, None]) / BUMP_WIDTH) ** 2))
        return np.vstack(
            [
                TILT_SIGMA * log_energies,
                self.error_scale * BUMP_SIGMA * bumps,
                HOUSING_SIGMA * (self.centers_kev / 40) ** -2.7,
            ]
        )

    def compute_extra_variance(self, signal: FloatArray, artifacts: FloatArray) -> FloatArray:
        neighbors = np.zeros_like(signal)
        neighbors[..., 1:] = signal[..., :-1]
        neighbors[..., :-1] += signal[..., 1:]
        errors = BIN_ERROR + THRESHOLD_ERROR * (self.centers_kev / 40) ** -3
        variance: FloatArray = (errors * signal) ** 2 + (NEIGHBOR_ERROR * neighbors) ** 2
        variance *= self.error_scale**2
        variance += (ARTIFACT_ERROR * artifacts) ** 2
        variance += (BACKGROUND_ERROR * self.scale_sigma * self.background) ** 2
        return variance + self.background_variance


class Fits(NamedTuple):
    """One row for each hypothesis. `misfit` is the deviance plus the priors' penalty."""

    log_evidence: FloatArray
    misfit: FloatArray
    signal: FloatArray
    source_counts: FloatArray


def fit_hypotheses(
    observation: Observation,
    components: FloatArray,
    slopes: FloatArray,
    initial_counts: FloatArray,
) -> Fits:
    """The arguments' axes are (hypothesis, source, component or derivative, bin).

    With no source, the result is the evidence for the background alone.
    """
    counts, background = observation.counts, observation.background
    hypothesis_count, source_count, _, bin_count = components.shape
    excess = observation.estimate_excess()
    initial = initial_counts[:, :, None, None]
    nominal = (initial * components).sum(axis=(1, 2))[:, None]
    log_slopes = (initial * slopes).sum(axis=1) / (nominal + 1e-3 * excess / bin_count)
    smooth = np.tile(observation.compute_distortions(), (hypothesis_count, 1, 1))
    distortions = np.concatenate([smooth, np.clip(log_slopes, -0.6, 0.6)], axis=1)
    components = excess * components.reshape(hypothesis_count, -1, bin_count)
    mixing, offsets = _build_weight_prior(source_count)
    sigmas = np.array([observation.scale_sigma, *ARTIFACT_SIGMAS])
    start, split = len(sigmas), len(sigmas) + len(mixing)
    # Each parameter is in units of its prior's standard deviation.
    parameters = np.zeros((hypothesis_count, split + distortions.shape[1]))
    if source_count:
        log_counts = np.log(initial_counts / excess) - offsets[::COMPONENT_COUNT]
        amplitudes = mixing[:source_count, ::COMPONENT_COUNT]
        parameters[:, start : start + source_count] = log_counts @ np.linalg.inv(amplitudes)
    backgrounds = np.vstack([background, observation.artifacts])
    scales = np.concatenate([sigmas, np.abs(mixing).max(axis=1, initial=0)])
    jacobian = np.empty((*parameters.shape, bin_count))
    for iteration in range(ITERATION_COUNT + 1):
        distortion = np.exp(parameters[:, None, split:] @ distortions)
        weights = np.exp(parameters[:, start:split] @ mixing + offsets)
        parts = weights[:, :, None] * components * distortion
        signal = parts.sum(axis=1)
        scaled = np.exp(sigmas * parameters[:, :start])[:, :, None] * backgrounds
        mean = scaled.sum(axis=1) + signal
        extra = observation.compute_extra_variance(signal, scaled[:, 1:].sum(axis=1))
        jacobian[:, :start] = sigmas[:, None] * scaled
        jacobian[:, start:split] = mixing @ parts
        jacobian[:, split:] = distortions * signal[:, None]
        weighted = jacobian / (mean + extra)[:, None]
        hessian = weighted @ jacobian.swapaxes(1, 2) + np.eye(parameters.shape[1])
        if iteration == ITERATION_COUNT:
            break
        gradient = weighted @ (counts - mean)[:, :, None] - parameters[:, :, None]
        step = np.linalg.solve(hessian, gradient)[:, :, 0]
        size = np.maximum(
            np.abs(step[:, :split] * scales).max(1), np.abs(step[:, split:]).max(1) / 2
        )
        damping = 1.0 if iteration < ITERATION_COUNT // 2 else 0.6
        parameters += step * (damping / np.maximum(size / MAX_STEP, 1))[:, None]
    shape = mean**2 / extra
    log_likelihood = gammaln(counts + shape) - gammaln(shape) - gammaln(counts + 1)
    log_likelihood += xlogy(counts, mean / (mean + shape)) - shape * np.log1p(mean / shape)
    deviance = xlogy(counts, counts / mean)
    deviance -= (counts + shape) * np.log1p((counts - mean) / (mean + shape))
    penalty = (parameters**2).sum(axis=1)
    return Fits(
        log_likelihood.sum(axis=1) - penalty / 2 - np.linalg.slogdet(hessian)[1] / 2,
        2 * deviance.sum(axis=1) + penalty,
        signal,
        parts.reshape(hypothesis_count, source_count, COMPONENT_COUNT * bin_count).sum(axis=2),
    )


def _build_weight_prior(source_count: int) -> tuple[FloatArray, FloatArray]:
    """Return (mixing, offsets): log weights are standard normal parameters @ mixing + offsets.

    The parameters are the amplitude, a second source's ratio, and each component's deviation.
    Two sources share those deviations, since they share the instrument and the surroundings.
    """
    if not source_count:
        return np.zeros((0, 0)), np.zeros(0)
    is_second = np.repeat(np.arange(source_count), COMPONENT_COUNT)
    amplitudes = [AMPLITUDE_SIGMA * np.ones(len(is_second)), LOG_RATIO_SIGMA * is_second]
    deviations = np.tile(np.diag(COMPONENT_SIGMAS), source_count)
    offsets = LOG_RATIO_MEAN * is_second.astype(np.float64)
    return np.vstack([*amplitudes[:source_count], deviations]), offsets
