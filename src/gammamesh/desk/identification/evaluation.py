"""Classifies the sum of several detectors' spectra."""

from collections.abc import Sequence

import numpy as np
from msgspec import structs

from gammamesh.desk.identification.measurement import Sample
from gammamesh.desk.types.identification import DetectorSpectrum, DoseRate
from gammamesh.spectra.classifier import identify_spectrum
from gammamesh.spectra.dose import compute_dose_rate
from gammamesh.spectra.result import Identification, SourceClass
from gammamesh.spectra.spectrum import BIN_EDGES_KEV, Spectrum, combine_backgrounds

MAX_EXCESS_RATIO = 1.6
"""Over what the incident's strength explains. The rest is rain or another source."""
MESSAGES = {
    "other_excess": "It looks harmless, but rain or another source gives much of the excess.",
    "no_spectra": "No spectrometer nearby has answered with a spectrum and a background.",
    "measuring": "The source has changed, and is being measured again.",
}


def build_unknown(reason: str) -> Identification:
    return Identification(
        SourceClass.UNKNOWN, reason, MESSAGES[reason], [], {}, 1, 0, [], [], [], []
    )


def classify_samples(samples: Sequence[Sample], strength_high_cps: float) -> Identification:
    """This blocks for about 0.1 s, and for 2 s the first time."""
    counts = np.array([item.foreground.counts for item in samples], np.float64).sum(axis=0)
    scales = np.array(
        [item.foreground.live_time_s / item.background.live_time_s for item in samples]
    )
    backgrounds = np.array([item.background.counts for item in samples])
    background_counts, scale = combine_backgrounds(backgrounds, scales)
    time_s = sum(item.foreground.live_time_s for item in samples)
    result = identify_spectrum(
        Spectrum(counts, BIN_EDGES_KEV, time_s),
        Spectrum(background_counts, BIN_EDGES_KEV, time_s / scale),
        may_be_rain=False,
    )
    exposure = sum(
        item.window.max_exposure * item.foreground.live_time_s / item.window.duration_s
        for item in samples
    )
    if (
        result.source_class.is_harmless
        and result.excess_count > MAX_EXCESS_RATIO * strength_high_cps * exposure
    ):
        reason = "other_excess"
        return structs.replace(
            result, source_class=SourceClass.UNKNOWN, reason=reason, message=MESSAGES[reason]
        )
    return result


def estimate_dose_rate(samples: Sequence[Sample]) -> DoseRate | None:
    if not (rated := [item for item in samples if item.window.spectrometer.spec.cps_per_usv_h]):
        return None
    window, foreground, background = max(
        rated, key=lambda item: item.window.exposure / item.window.duration_s
    )
    rates_cps = np.divide(foreground.counts, foreground.live_time_s)
    rates_cps -= np.divide(background.counts, background.live_time_s)
    spec = window.spectrometer.spec
    usv_h = compute_dose_rate(rates_cps, BIN_EDGES_KEV, spec.cps_per_usv_h)
    return DoseRate(float(f"{usv_h:.2g}"), spec.id)


def describe_sample(sample: Sample) -> DetectorSpectrum:
    window, foreground, background = sample
    return DetectorSpectrum(
        detector=window.spectrometer.spec.id,
        first_s=window.first_s,
        last_s=window.first_s + window.duration_s - 1,
        live_time_s=foreground.live_time_s,
        counts=foreground.counts,
        background_first_s=background.query.first_s,
        background_live_time_s=background.live_time_s,
        background_counts=background.counts,
    )
