"""Measures what spectra cost a simulated region of 100 detectors: alarm delay and radio load.

    python benchmarks/spectrum_transport.py --pairs 20 --seed 4845000

Each seed runs without and with a desk that asks one detector at its full allowance, through the
same relays, while a source appears. Each answer has 65 bytes.
"""

import argparse
from random import Random

import numpy as np

from gammamesh.desk.identification.identifier import QUERY_INTERVAL_S
from gammamesh.evaluation.simulation.measurements import (
    measure_alarm_delays_s,
    plant_source,
    start_cluster,
)

ANSWER_BYTES, LOAD_S = 65, 60


def run_trial(seed: int, loss_fraction: float, is_asking: bool) -> tuple[float, dict, int, int]:
    """Return the alarm's delay, each link's B/s before it, and the query and answer counts."""
    cluster, random = start_cluster(seed, loss_fraction=loss_fraction), Random(seed)
    desk, slot, queries, answers = cluster.desks[0], random.randrange(100), [], []
    cluster.detectors.answer_query = lambda _: bytes(ANSWER_BYTES)
    desk.link.handle_detector_answer = lambda *answer: answers.append(answer)

    def send_query() -> None:
        desk.link.query_detector(0, slot, bytes(6), desk.now)
        desk.host.wake(desk.link, desk.now)
        desk.wake()
        queries.append(slot)
        cluster.schedule(QUERY_INTERVAL_S, send_query)

    if is_asking:
        send_query()
    before = cluster.link_bytes.copy()
    cluster.run_for(LOAD_S - 1)
    rates = {link: size / (LOAD_S - 1) for link, size in (cluster.link_bytes - before).items()}
    counts = len(queries), len(answers)
    (delay_s,) = measure_alarm_delays_s(cluster, [plant_source(cluster, random, strength_cps=20)])
    return delay_s, rates, *counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pairs", type=int, default=20)
    parser.add_argument("--seed", type=int, default=4845000)
    parser.add_argument("--loss", type=float, default=0.02)
    options = parser.parse_args()
    delays_s, added_rates, query_count, answer_count = [], [], 0, 0
    for seed in range(options.seed, options.seed + options.pairs):
        plain, asking = (run_trial(seed, options.loss, is_asking) for is_asking in (False, True))
        delays_s.append(asking[0] - plain[0])
        added_rates.append(max(rate - plain[1].get(link, 0) for link, rate in asking[1].items()))
        query_count, answer_count = query_count + asking[2], answer_count + asking[3]
    for name, values in (
        ("Added alarm delay, s", delays_s),
        ("Most added to a link, B/s", added_rates),
    ):
        print(f"{name}: min, median, max = {np.round(np.percentile(values, [0, 50, 100]), 2)}")
    print(f"{answer_count} answers, duplicates included, came for {query_count} queries")


if __name__ == "__main__":
    main()
