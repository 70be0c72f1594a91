"""Count the false alarms of `campaign false-alarm`'s showers, and the episodes that came close.

python benchmarks/false_alarms.py [--first-seed 905000] [--seeds 49] [--workers 4]

49 seeds are one city-week of showers, in a quarter of the campaign's time: each shower is scored in
full, and the dry time between two only passes through the background model. An episode's margin is
the most by which one of its candidates exceeded both the alarm and the corroboration threshold.
"""

import argparse
import dataclasses
import itertools
import math
from multiprocessing import Pool
from typing import NamedTuple
from unittest import mock

import numpy as np
from msgspec.structs import replace

from gammamesh.engine import PAGE_S
from gammamesh.engine.alarm_test import AlarmTest
from gammamesh.engine.state_codec import encode_state
from gammamesh.evaluation.composed.campaigns import GROUND_TRUTHS, compose_scenario
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.replay.network import OfflineNetwork, calibrate_regions
from gammamesh.simulator.composed.events import CALIBRATION_S, Shower
from gammamesh.simulator.composed.sites import CITY_DETECTOR_COUNT, SiteLayout

CONFIG = DetectionConfig()
BIN_S = 16 * PAGE_S
LEAD_S, TAIL_S = 1200, 10_000
"""The engine runs in full from this long before a shower until this long after it."""

EPISODE_S, EPISODE_M = 3600, 120
MARGINS_NATS = (-8, -6, -4, -2, 0)


class Sample(NamedTuple):
    margin_nats: float
    time_s: int
    point: tuple[float, float]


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


def list_incidents(scenario, ground_truth, generator):
    """Return the id of each incident, with the start of the network that raised it."""
    time_s = start_s = CALIBRATION_S // PAGE_S * PAGE_S
    counts = ground_truth.generate_counts(0, time_s)
    states = calibrate_regions(scenario.layouts, CONFIG, counts)
    network, incidents = OfflineNetwork(scenario.layouts, CONFIG, states), set()
    for shower in scenario.events:
        edges_s = np.arange(time_s, shower.first_s - LEAD_S, BIN_S)
        if len(edges_s) > 1:
            totals = draw_dry_totals(ground_truth, edges_s, generator)
            states = [
                learn_dry_time(monitor, edges_s, totals[:, network._columns[region]])
                for region, monitor in network.monitors.items()
            ]
            network = OfflineNetwork(scenario.layouts, CONFIG, states)
            time_s = start_s = int(edges_s[-1])
        while time_s < shower.end_s + TAIL_S:
            end_s = (time_s // BIN_S + 1) * BIN_S
            decisions = network.process_counts(time_s, ground_truth.generate_counts(time_s, end_s))
            incidents |= {(start_s, s.incident) for d in decisions for s in d.sources}
            time_s = end_s
    return incidents


def run_seed(seed):
    """Return the seed's share of a city-week, its number of incidents, and its episodes."""
    worlds = list(itertools.product(SiteLayout, GROUND_TRUTHS.values()))
    layout, build_ground_truth = worlds[seed % len(worlds)]
    scenario = compose_scenario("false-alarm", layout, seed)
    scenario = dataclasses.replace(scenario, events=tuple(scenario.list_events(Shower)))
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
    return len(scenario.site.ids) / CITY_DETECTOR_COUNT, len(incidents), episodes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--first-seed", type=int, default=905_000)
    parser.add_argument("--seeds", type=int, default=49)
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    with Pool(arguments.workers) as pool:
        weeks, incident_counts, episodes = zip(*pool.map(run_seed, seeds, 1), strict=True)
    for seed, seed_episodes in zip(seeds, episodes, strict=True):
        for margin, time_s, (x_m, y_m) in seed_episodes:
            print(f"seed {seed}: {margin:+.1f} nats at {time_s} s, ({x_m:.0f}, {y_m:.0f})")
    print(f"{sum(incident_counts)} incidents in {sum(weeks):.2f} city-weeks")
    margins = np.array([episode.margin_nats for episode in itertools.chain(*episodes)])
    for margin in MARGINS_NATS:
        print(f"episodes above {margin:+d} nats: {(margins > margin).sum()}")


if __name__ == "__main__":
    main()
