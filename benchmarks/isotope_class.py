"""Measures the isotope class on other people's spectra, which never entered the templates.

    python benchmarks/isotope_class.py DIRECTORY --part held-out --trials 40 --seed 4840000

DIRECTORY has `measured/` with `bg.xml`, and `simulated/` with `background.txt`. A file's name
starts with its nuclide. A hash of the name assigns it to the development or the held-out part.
Each trial draws Poisson counts over 30 cps of background, with a gain error, and is classified at
every look. It is right if the last look has the true class, and dangerous if any look calls an
industrial or special source harmless.
"""

import argparse
import hashlib
import os
import re
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from pathlib import Path
from typing import NamedTuple

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np
from scipy.stats import beta

from gammamesh.spectra.classifier import identify_spectrum
from gammamesh.spectra.files import read_spectrum_file
from gammamesh.spectra.nuclides import SOURCES
from gammamesh.spectra.spectrum import Spectrum, compute_bin_edges
from gammamesh.spectra.templates import build_templates

CLASSES = {
    **dict.fromkeys(("F-18", "I-131", "Tc-99m"), "medical"),
    **dict.fromkeys(("K-40", "Ra-226", "Th-232"), "norm"),
    **dict.fromkeys(("Am-241", "Ba-133", "Co-60", "Cs-137", "Ir-192"), "industrial"),
    **dict.fromkeys(("Pu-239", "U-235"), "special"),
}
HARMLESS = "medical", "norm"
BACKGROUND_CPS, BACKGROUND_TIME_S, GAIN_SIGMA, RAIN_CPS = 30.0, 3600, 0.02, 9.0
LOOKS_S = {20.0: (10, 20, 30), 3.5: (60, 180, 360, 600)}
SCENARIOS = "alone", "rain", "masked-50", "masked-30", "masked-15", "unlisted"


class Sample(NamedTuple):
    name: str
    nuclide: str
    source: Spectrum
    background: Spectrum


def read_samples(directory: Path) -> list[Sample]:
    samples = []
    for path in [*sorted(directory.glob("measured/*.xml")), *sorted(directory.glob("simulated/*"))]:
        if not (match := re.match(r"(?:data_)?([a-z]+)(\d+m?)_?", path.name, re.IGNORECASE)):
            continue
        name = "bg.xml" if path.suffix == ".xml" else "background.txt"
        gross, background, *_ = *read_spectrum_file(path), *read_spectrum_file(path.parent / name)
        scale = gross.live_time_s / background.live_time_s
        # Smoothing keeps the background's own noise out of the source's shape.
        edges_kev = compute_bin_edges(256)
        net = gross.rebin_counts(edges_kev) - scale * background.rebin_counts(edges_kev)
        sums = np.maximum.accumulate(np.cumsum(net[::-1]).clip(0))
        source = Spectrum(np.diff(sums, prepend=0)[::-1], edges_kev, None)
        samples.append(Sample(path.name, f"{match[1].title()}-{match[2]}", source, background))
    return samples


@cache
def get_templates(bin_count: int, omitted_nuclide: str | None):
    sources = [source for source in SOURCES if source.name != omitted_nuclide]
    return build_templates(compute_bin_edges(bin_count)[:bin_count], sources)


def run_trials(sample, others, rain, scenario, rate_cps, options, seed):
    """Return the class at each look of each trial."""
    generator = np.random.default_rng(seed)
    templates = get_templates(options.bins, sample.nuclide if scenario == "unlisted" else None)
    edges_kev, results = templates.edges_kev, []
    for _ in range(options.trials):
        true_edges_kev = edges_kev / generator.normal(1, GAIN_SIGMA)

        def compute_shape(spectrum, edges_kev=true_edges_kev):
            counts = spectrum.rebin_counts(edges_kev)
            return counts / counts.sum()

        background_cps = BACKGROUND_CPS * compute_shape(sample.background)
        rates = background_cps + rate_cps * compute_shape(sample.source)
        if scenario == "rain":
            rates += generator.uniform(0, 2 * RAIN_CPS) * compute_shape(rain.source)
        elif scenario.startswith("masked"):
            share = int(scenario.split("-")[1]) / 100
            mask = others[generator.integers(len(others))]
            rates += (
                rate_cps * (1 - share) * (compute_shape(mask.source) - compute_shape(sample.source))
            )
        rates, background_cps = options.detectors * rates, options.detectors * background_cps
        reference = generator.poisson(BACKGROUND_TIME_S * background_cps).astype(float)
        background = Spectrum(reference, edges_kev, BACKGROUND_TIME_S)
        counts, elapsed_s, classes = np.zeros(len(rates)), 0, []
        for look_s in options.time_scale * np.array(LOOKS_S[rate_cps]):
            counts, elapsed_s = counts + generator.poisson(rates * (look_s - elapsed_s)), look_s
            result = identify_spectrum(Spectrum(counts, edges_kev, look_s), background, templates)
            classes.append(str(result.source_class))
        results.append(classes)
    return results


def format_rate(count: int, total: int) -> str:
    low = beta.ppf(0.025, count, total - count + 1) if count else 0
    high = beta.ppf(0.975, count + 1, total - count) if count < total else 1
    return f"{count}/{total} = {count / total:.1%} ({low:.1%} to {high:.1%})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--part", choices=("development", "held-out"), default="development")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--detectors", type=int, default=4, help="whose counts are summed")
    parser.add_argument("--time-scale", type=float, default=1, help="multiplies the looks' times")
    parser.add_argument("--bins", type=int, default=32)
    parser.add_argument("--trials", type=int, default=10, help="for each spectrum and rate")
    parser.add_argument("--seed", type=int, default=4810000)
    parser.add_argument("--workers", type=int, default=1)
    options = parser.parse_args()
    parity = int(options.part == "held-out")
    samples = [
        sample
        for sample in read_samples(options.directory)
        if hashlib.sha256(sample.name.encode()).digest()[0] % 2 == parity
    ]
    masks = [sample for sample in samples if CLASSES[sample.nuclide] in HARMLESS]
    threats = [sample for sample in samples if CLASSES[sample.nuclide] not in HARMLESS]
    rain = next(sample for sample in samples if sample.nuclide == "Ra-226")
    with ProcessPoolExecutor(options.workers) as pool:
        for scenario in options.scenarios:
            for rate_cps in LOOKS_S:
                selected = samples if scenario in ("alone", "rain") else threats
                arguments = masks, rain, scenario, rate_cps, options
                futures = [
                    pool.submit(run_trials, sample, *arguments, options.seed + index)
                    for index, sample in enumerate(selected)
                ]
                print_results(f"{scenario}, {rate_cps:g} cps", selected, futures)
                options.seed += len(selected)


def print_results(title, samples, futures) -> None:
    totals, lines = Counter(), []
    for sample, future in zip(samples, futures, strict=True):
        expected, results = CLASSES[sample.nuclide], future.result()
        last = Counter(classes[-1] for classes in results)
        totals.update(trials=len(results), right=last[expected], unknown=last["unknown"])
        dangerous_count = 0
        if expected not in HARMLESS:
            dangerous_count = sum(not set(classes).isdisjoint(HARMLESS) for classes in results)
            totals.update(threats=len(results), dangerous=dangerous_count)
        if dangerous_count or (
            title.startswith(("alone", "rain")) and last[expected] < 0.9 * len(results)
        ):
            lines.append(f"    {sample.name}: {dict(last)}, dangerous {dangerous_count}")
    print(
        f"{title}: right {format_rate(totals['right'], totals['trials'])}, "
        f"unknown {totals['unknown']}, "
        f"dangerous {format_rate(totals['dangerous'], totals['threats'])}",
        *lines,
        sep="\n",
        flush=True,
    )


if __name__ == "__main__":
    main()
