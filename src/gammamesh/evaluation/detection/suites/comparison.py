"""The engine against the practical methods, each tuned to the same false-alarm rate.

A trial is either a source or a source-free episode. An episode's weight is the number of such
episodes in a city's week, so the weighted count of peaks above a threshold is its weekly rate.
"""

import math
import zlib

import numpy as np
from msgspec import Struct

from gammamesh.evaluation.detection.city import WEEK_S, get_center, get_city, surround_position
from gammamesh.evaluation.detection.methods.backgrounds import WARM_UP_S
from gammamesh.evaluation.detection.methods.kernels import CORROBORATION_LEVELS, MIN_SCORE
from gammamesh.evaluation.detection.methods.practical import METHOD_NAMES
from gammamesh.evaluation.detection.methods.variants import (
    ENGINE_BACKGROUND,
    VARIANTS,
    compute_variant_traces,
)
from gammamesh.evaluation.detection.placement import Conditions, draw_calibration, draw_trials
from gammamesh.evaluation.detection.report import Check, Report, Table, build_delay_plot
from gammamesh.evaluation.detection.statistics import (
    compute_quantile,
    format_quantiles,
    measure_share_within,
)
from gammamesh.evaluation.detection.suite import Options, Suite, Task
from gammamesh.evaluation.detection.suites.false_alarms import Episode, draw_episode
from gammamesh.evaluation.detection.trial import DEADLINE_S, score_trial
from gammamesh.model.errors import InputError
from gammamesh.simulator.ground_truth.detectors import DAY_S, Floats
from gammamesh.simulator.ground_truth.events import FAULTS_PER_DETECTOR_YEAR

_CONDITIONS = Conditions(weather="week", is_learned=True, lead_s=WARM_UP_S)
_EPISODE_S = 1200
_SHOWERS_PER_WEEK = 7
_SOURCE_REACH_M = 50.0
_DELAYS_S = np.unique(np.r_[np.arange(2, 40, 2), np.arange(40, 121, 5), 140:301:20, 400, 600])
_SCORE_STEPS_PER_OCTAVE = 24
_TAIL_PEAK_COUNT = 15


class Observation(Struct, kw_only=True):
    """`scores` holds one byte (see `_encode_scores`) for each variant, level and time.

    An episode has one time, its peak. A source has the running peak at each of `_DELAYS_S`.
    """

    scores: bytes
    per_week: float = 0.0
    delay_s: int | None = None
    oracle_delay_s: int | None = None
    corroborated_delay_s: int | None = None


def _encode_scores(scores: Floats) -> bytes:
    """Quantize in steps of 3%, from MIN_SCORE to 9,000, and compress."""
    steps = _SCORE_STEPS_PER_OCTAVE * np.log2(np.maximum(scores / MIN_SCORE, 1))
    return zlib.compress(np.minimum(np.round(steps), 255).astype(np.uint8).tobytes())


def _decode_scores(observations: list[Observation]) -> Floats:
    """Return [observations, variants, levels, times]."""
    data = b"".join(zlib.decompress(observation.scores) for observation in observations)
    steps = np.frombuffer(data, np.uint8).reshape(
        len(observations), len(VARIANTS), len(CORROBORATION_LEVELS), -1
    )
    return np.asarray(MIN_SCORE * 2 ** (np.arange(256) / _SCORE_STEPS_PER_OCTAVE))[steps]


def _observe_sources(task: Task) -> list[Observation]:
    observations = []
    for calibration, scenario in draw_trials(task, _CONDITIONS):
        truth = scenario.sources[0]
        position_m = (truth.x_m, truth.y_m)
        traces = compute_variant_traces(
            calibration,
            calibration.city.find_region(position_m),
            scenario,
            surround_position(position_m, _SOURCE_REACH_M),
            (truth.start_s, truth.start_s + int(_DELAYS_S[-1])),
        )
        peaks = np.maximum.accumulate(traces, axis=1)[:, _DELAYS_S - 1]
        trial = score_trial(calibration, scenario)
        observations.append(
            Observation(
                scores=_encode_scores(peaks.transpose(0, 2, 1)),
                delay_s=trial.delay_s,
                oracle_delay_s=trial.oracle_delay_s,
                corroborated_delay_s=trial.corroborated_delay_s,
            )
        )
    return observations


def _observe(task: Task, episode: Episode | None) -> list[Observation]:
    if episode is None:
        return _observe_sources(task)
    generator = task.create_generator()
    city = get_city(task.options)
    region = city.regions[generator.integers(len(city.regions))]
    calibration = draw_calibration(task, generator, get_center(region.bounds_m), _CONDITIONS)
    per_week = WEEK_S / _EPISODE_S / region.budget_share
    if episode.shower_count:
        per_week = _SHOWERS_PER_WEEK / region.budget_share
    elif episode.fault_kind:
        per_week = FAULTS_PER_DETECTOR_YEAR * len(city.site.ids) * WEEK_S / (365 * DAY_S)
    first_s = calibration.end_s + WARM_UP_S
    observations = []
    for _ in range(task.trial_count):
        scenario = draw_episode(generator, city, region, calibration.scenario, episode, first_s)
        span_s = (first_s, first_s + _EPISODE_S)
        traces = compute_variant_traces(calibration, region, scenario, region.bounds_m, span_s)
        observations.append(
            Observation(scores=_encode_scores(traces.max(axis=1)), per_week=per_week)
        )
    return observations


def estimate_exceedance(peaks: Floats, thresholds: Floats, is_extrapolated: bool) -> Floats:
    """Return P(peak >= threshold). An exponential tail continues the highest peaks, if asked."""
    ordered = np.sort(peaks)
    probabilities = 1 - np.searchsorted(ordered, thresholds) / len(ordered)
    tail = ordered[-min(_TAIL_PEAK_COUNT, len(ordered) // 2) - 1 :]
    if not is_extrapolated or len(tail) < 2:
        return probabilities
    scale = max((tail[1:] - tail[0]).mean(), 1e-9)
    fitted = (len(tail) - 1) / len(ordered) * np.exp(-np.maximum(thresholds - tail[0], 0) / scale)
    return np.where(thresholds > tail[0], fitted, probabilities)


def tune_thresholds(episodes: dict[str, list[Observation]], budget: float) -> Floats:
    """Return the lowest thresholds [variants, levels] within `budget` false alarms a week."""
    candidates = MIN_SCORE * 2 ** (np.arange(1, 255) / _SCORE_STEPS_PER_OCTAVE)
    rates = np.zeros((len(VARIANTS), len(CORROBORATION_LEVELS), len(candidates)))
    for observations in episodes.values():
        peaks, per_week = _decode_scores(observations)[..., 0], observations[0].per_week
        # Faults are rare enough for the budget's quantile to be observed directly.
        is_extrapolated = per_week > 10
        for variant, level in np.ndindex(rates.shape[:2]):
            shares = estimate_exceedance(peaks[:, variant, level], candidates, is_extrapolated)
            rates[variant, level] += per_week * shares
    return np.asarray(np.where(rates <= budget, candidates, math.inf).min(axis=2))


def _select_best(delays_s: Floats, variants: list[int]) -> tuple[int, int]:
    """Return the (variant, level) that misses least at 90 s, judged on the trials themselves."""
    return min(
        ((variant, level) for variant in variants for level in range(len(CORROBORATION_LEVELS))),
        key=lambda pair: ((delays_s[:, *pair] > DEADLINE_S).sum(), np.median(delays_s[:, *pair])),
    )


def _summarize(cases: dict[str, list[Observation]], options: Options) -> Report:
    sources = cases.pop("sources", [])
    if not sources or len(cases) < len(COMPARISON.cases) - 1:
        raise InputError("suite comparison needs all of its cases")
    thresholds = tune_thresholds(cases, options.config.detection.false_alarms_per_week)
    is_alarm = _decode_scores(sources) >= thresholds[..., None]
    delays_s = np.where(is_alarm.any(axis=3), _DELAYS_S[is_alarm.argmax(axis=3)], math.inf)
    choices = {
        name: [i for i, v in enumerate(VARIANTS) if v[1] == name and v[0] != ENGINE_BACKGROUND]
        for name in METHOD_NAMES
    }
    choices["Best on our background"] = [
        i for i, v in enumerate(VARIANTS) if v[0] == ENGINE_BACKGROUND
    ]
    delays: dict[str, list[int | None]] = {
        "Oracle": [source.oracle_delay_s for source in sources],
        "Corroborated oracle": [source.corroborated_delay_s for source in sources],
        "Engine": [source.delay_s for source in sources],
    }
    settings = {}
    for name, variants in choices.items():
        variant, level = _select_best(delays_s, variants)
        delays[name] = [int(d) if d < math.inf else None for d in delays_s[:, variant, level]]
        background, method = VARIANTS[variant]
        settings[name] = (
            f"{method if background == ENGINE_BACKGROUND else background}; "
            f"threshold {thresholds[variant, level]:.0f}, "
            f"corroboration {CORROBORATION_LEVELS[level]:g}"
        )
    rows = [
        {
            "Method": name,
            "Delay p50 / p95 (s)": format_quantiles(values, 0.5, 0.95),
            "Within 90 s": str(measure_share_within(values, DEADLINE_S)),
            "Best tuned setting": settings.get(name, ""),
        }
        for name, values in delays.items()
    ]
    table = Table(f"{len(sources)} sources at uniform times of a week", rows)
    return Report([table], _check_margins(delays), build_delay_plot(delays))


def _check_margins(delays: dict[str, list[int | None]]) -> list[Check]:
    slowest_s = {name: compute_quantile(values, 0.95) for name, values in delays.items()}
    missed = {name: 1 - measure_share_within(v, DEADLINE_S).value for name, v in delays.items()}
    best_s, best_missed = (min(v[name] for name in METHOD_NAMES) for v in (slowest_s, missed))
    return [
        Check(
            "At most half the best practical p95 delay",
            f"{slowest_s['Engine']} s against {best_s} s",
            slowest_s["Engine"] <= min(best_s, _DELAYS_S[-1]) / 2,
        ),
        Check(
            "At most half its share missed at 90 s",
            f"{missed['Engine']:.1%} against {best_missed:.1%}",
            missed["Engine"] <= best_missed / 2,
        ),
    ]


COMPARISON: Suite[Episode | None, Observation] = Suite(
    description="The engine against four practical methods, tuned on weather and faults.",
    cases={
        "sources": None,
        "quiet": Episode(),
        "showers": Episode(shower_count=1),
        "hot": Episode(fault_kind="hot"),
        "bursting": Episode(fault_kind="bursting"),
    },
    row_type=Observation,
    run_task=_observe,
    summarize=_summarize,
    default_trial_count=2000,
    trials_per_task=20,
)
