"""Count the false alarms of `campaign false-alarm` in under half of its time, and the near misses.

OPENBLAS_NUM_THREADS=1 python benchmarks/false_alarms.py [--first-seed 905000] [--seeds 49]

49 seeds are one city-week. Each shower and each fault is scored in full. The dry time without a
fault only passes through the background model, so the alarms of counting noise are scaled up from
the dry time that was scored. An episode's margin is the most by which one of its candidates
exceeded both the alarm and the corroboration threshold.
"""

import argparse
import itertools
import math
from multiprocessing import Pool
from typing import NamedTuple
from unittest import mock

import numpy as np
from msgspec.structs import replace

from gammamesh.engine import PAGE_S
from gammamesh.engine.detection.alarm_test import AlarmTest
from gammamesh.engine.state.codec import encode_state
from gammamesh.evaluation.composed.campaigns import GROUND_TRUTHS, compose_scenario
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.replay.network import OfflineNetwork, calibrate_regions
from gammamesh.simulator.composed.counters import ReportedCounts
from gammamesh.simulator.composed.events import CALIBRATION_S, DRYING_S, CounterFault, Shower
from gammamesh.simulator.composed.sites import CITY_DETECTOR_COUNT, SiteLayout

CONFIG = DetectionConfig()
BIN_S = 16 * PAGE_S
LEAD_S, TAIL_S = 1200, 10_000
"""The engine runs in full from this long before a shower or a fault until this long after it."""

EPISODE_S, EPISODE_M = 3600, 120
FAULT_REACH_M = 100
MARGINS_NATS = (-8, -6, -4, -2, 0)
CAUSES = "fault", "rain", "noise"


class Sample(NamedTuple):
    margin_nats: float
    time_s: int
    point: tuple[float, float]


class SeedResult(NamedTuple):
    """`dry_weeks` of the seed's `weeks` were scored for noise. Each list entry has its cause."""

    seed: int
    weeks: float
    dry_weeks: float
    incidents: list[tuple[str, int, tuple[float, float]]]
    episodes: list[tuple[str, Sample]]


def draw_dry_totals(ground_truth, edges_s, generator):
    """Return the counts [bins, detectors] between `edges_s`, from each bin's central rate."""
    centers_s = (edges_s[:-1] + BIN_S // 2).tolist()
    if hasattr(ground_truth, "compute_rates"):
        rates_cps = [ground_truth.compute_rates(s, s + 1)[0] for s in centers_s]
    else:
        rates_cps = [ground_truth._world._interpolate_background(s, 1)[0] for s in centers_s]
    return generator.poisson(BIN_S * np.array(rates_cps))


def learn_dry_time(monitor, edges_s, totals):
    """Return the state of `monitor` after `totals` [bins, slots], which it learns untested."""
    history, state = monitor._review.history, monitor._state
    history.update_bins()
    for index, row in enumerate(totals):
        end = len(state.limits)
        sums = np.array([[row], [np.full_like(row, BIN_S)]], float)
        limits = np.zeros((1, state.limits.shape[1]), np.float32)
        history._replace_bins(end, end, edges_s[index : index + 2], sums, limits)
        fit = history.fit_bins()
        history.learn_variances(fit)
        history.commit_bins(fit, len(state.limits) - (index < len(totals) - 1))
    state.time_s, state.raw_first_s = int(edges_s[-1]) - 1, int(edges_s[-1])
    return encode_state(replace(state, pages={}, late_pages=[], open_cells=[]))


def list_scored_spans(scenario):
    """Return the disjoint spans that hold all events of `scenario`, in time order."""
    spans = []
    for event in sorted(scenario.events, key=lambda event: event.first_s):
        end_s = min(event.end_s + TAIL_S, scenario.end_s)
        if spans and event.first_s - LEAD_S <= spans[-1][1]:
            spans[-1][1] = max(spans[-1][1], end_s)
        else:
            spans.append([max(event.first_s - LEAD_S, CALIBRATION_S), end_s])
    return spans


def list_incidents(scenario, ground_truth, generator):
    """Return the first second and position of each incident."""
    time_s = start_s = CALIBRATION_S // PAGE_S * PAGE_S
    detectors = ReportedCounts(scenario, ground_truth)
    states = calibrate_regions(scenario.layouts, CONFIG, detectors.generate_counts(0, time_s))
    network, incidents = OfflineNetwork(scenario.layouts, CONFIG, states), {}
    for first_s, span_end_s in list_scored_spans(scenario):
        edges_s = np.arange(time_s, first_s, BIN_S)
        if len(edges_s) > 1:
            totals = draw_dry_totals(ground_truth, edges_s, generator)
            states = [
                learn_dry_time(monitor, edges_s, totals[:, network._columns[region]])
                for region, monitor in network.monitors.items()
            ]
            network = OfflineNetwork(scenario.layouts, CONFIG, states)
            time_s = start_s = int(edges_s[-1])
        while time_s < span_end_s:
            end_s = (time_s // BIN_S + 1) * BIN_S
            for item in network.process_counts(time_s, detectors.generate_counts(time_s, end_s)):
                for source in item.sources:
                    point = source.x_m, source.y_m
                    incidents.setdefault((start_s, source.incident), (item.time_s, point))
            time_s = end_s
    return list(incidents.values())


def find_cause(scenario, time_s, point):
    """Return the entry of CAUSES for an alarm at `point` in the second `time_s`."""
    distances_m = np.hypot(scenario.site.x_m - point[0], scenario.site.y_m - point[1])
    events = [e for e in scenario.events if e.first_s <= time_s < e.end_s + DRYING_S]
    if any(
        isinstance(e, CounterFault) and distances_m[list(e.columns)].min() < FAULT_REACH_M
        for e in events
    ):
        return "fault"
    return "rain" if any(isinstance(event, Shower) for event in events) else "noise"


def measure_scored_dry_share(scenario):
    """Return the share of the dry time of `scenario` that `list_scored_spans` holds."""
    is_dry, is_scored = np.ones(scenario.end_s, bool), np.zeros(scenario.end_s, bool)
    for shower in scenario.list_events(Shower):
        is_dry[shower.first_s : shower.end_s + DRYING_S] = False
    for first_s, end_s in list_scored_spans(scenario):
        is_scored[first_s:end_s] = True
    return float(is_scored[is_dry].mean())


def run_seed(seed):
    worlds = list(itertools.product(SiteLayout, GROUND_TRUTHS.values()))
    layout, build_ground_truth = worlds[seed % len(worlds)]
    scenario = compose_scenario("false-alarm", layout, seed)
    samples, measure_margins = [], AlarmTest.measure_alarm_margins

    def record_margins(alarm_test, candidate, fit):
        margins = measure_margins(alarm_test, candidate, fit)
        if min(margins) > MARGINS_NATS[0]:
            samples.append(Sample(min(margins), fit.end_s, candidate.point))
        return margins

    with mock.patch.object(AlarmTest, "measure_alarm_margins", record_margins):
        generator = np.random.default_rng(seed)
        incidents = list_incidents(scenario, build_ground_truth(scenario), generator)
    episodes = []
    for sample in sorted(samples, reverse=True):
        if not any(
            abs(sample.time_s - other.time_s) < EPISODE_S
            and math.dist(sample.point, other.point) < EPISODE_M
            for other in episodes
        ):
            episodes.append(sample)
    weeks = len(scenario.site.ids) / CITY_DETECTOR_COUNT
    return SeedResult(
        seed,
        weeks,
        weeks * measure_scored_dry_share(scenario),
        [(find_cause(scenario, *incident), *incident) for incident in incidents],
        [(find_cause(scenario, item.time_s, item.point), item) for item in episodes],
    )


def print_totals(results):
    for cause in CAUSES:
        weeks = sum(item.dry_weeks if cause == "noise" else item.weeks for item in results)
        count = sum(incident[0] == cause for item in results for incident in item.incidents)
        margins = [e.margin_nats for item in results for name, e in item.episodes if name == cause]
        episode_counts = [sum(margin > limit for margin in margins) for limit in MARGINS_NATS]
        print(
            f"{cause}: {count} incidents in {weeks:.2f} city-weeks; "
            f"episodes above {MARGINS_NATS} nats: {episode_counts}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--first-seed", type=int, default=905_000)
    parser.add_argument("--seeds", type=int, default=49)
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    seeds, results = range(arguments.first_seed, arguments.first_seed + arguments.seeds), []
    with Pool(arguments.workers) as pool:
        for result in pool.imap(run_seed, seeds):
            results.append(result)
            print(f"seed {result.seed}: incidents {result.incidents}")
            for cause, (margin, time_s, (x_m, y_m)) in result.episodes:
                print(f"  {cause}: {margin:+.1f} nats at {time_s} s, ({x_m:.0f}, {y_m:.0f})")
            print_totals(results)


if __name__ == "__main__":
    main()
