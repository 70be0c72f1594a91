"""Measure the planner's time, region shapes, mesh depth and fault tolerance.

python benchmarks/planner.py [--detectors 20000] [--seeds 3] [--first-seed 9001]
"""

import argparse
import time
from collections import Counter, defaultdict

import numpy as np
from scipy.spatial.distance import cdist

from gammamesh.model.config import Config
from gammamesh.planning.deployment.planner import plan_network
from gammamesh.planning.topology.geometry import get_points
from gammamesh.planning.topology.network import list_active_specs
from gammamesh.planning.topology.routes import list_fragile_detectors, measure_depths, measure_tree
from gammamesh.simulator.ground_truth.layouts import generate_site

FAILED_SHARE = 0.3
FAILURE_TRIAL_COUNT = 5


def measure_region(layout, parents, generator, samples) -> None:
    """Append one region's figures to `samples`."""
    points = get_points(list_active_specs(layout))
    count = len(points)
    extents_m = np.subtract(layout.bounds_m[2:], layout.bounds_m[:2])
    samples["aspect ratio"].append(extents_m.max() / extents_m.min())
    samples["own detectors"].append(count)
    samples["halo detectors"].append(len(layout.detectors) - count)
    samples["neighbors"].append(len(layout.neighbors))
    samples["links"] += map(len, parents)
    samples["depth"] += measure_tree(parents)[0]
    samples["children of a relay"] += Counter(p[0] for p in parents if p[0] >= 0).values()
    samples["single points of failure"].append(len(list_fragile_detectors(parents)))
    for rank in range(3):
        samples["depth, one node failed"] += measure_depths(parents, {~rank}).values()
    # The bound: the same node links, and a link between every two detectors in range.
    all_links = [
        np.flatnonzero(row).tolist() + [peer for peer in peers if peer < 0]
        for row, peers in zip(cdist(points, points) <= 150, parents, strict=True)
    ]
    failed_count = int(FAILED_SHARE * count)
    for _ in range(FAILURE_TRIAL_COUNT):
        scattered = generator.permutation(count)
        adjacent = np.argsort(np.hypot(*(points - points[scattered[0]]).T))
        for label, order in (("scattered", scattered), ("adjacent", adjacent)):
            failed = set(order[:failed_count].tolist())
            for suffix, links in (("", parents), (", bound", all_links)):
                cut_off_count = count - failed_count - len(measure_depths(links, failed))
                samples[f"cut off, 30% {label} failed{suffix}"].append(cut_off_count)


def measure_layout(layout_name: str, detector_count: int, seeds: range) -> dict[str, list]:
    samples = defaultdict(list)
    for seed in seeds:
        site = generate_site(layout_name, detector_count, seed)
        start_s = time.process_time()
        network = plan_network(site, Config(), b"")
        samples["planning CPU seconds"].append(time.process_time() - start_s)
        samples["regions"].append(len(network.layouts))
        generator = np.random.default_rng(seed)
        for layout, topology in zip(network.layouts, network.topologies, strict=True):
            measure_region(layout, topology.parents, generator, samples)
    return samples


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--detectors", type=int, default=20_000)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=9001)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    for layout_name in ("grid", "harbor"):
        print(f"{layout_name:40}{'samples':>9}{'nonzero':>9}{'mean':>9}{'min':>9}{'max':>9}")
        for label, values in measure_layout(layout_name, arguments.detectors, seeds).items():
            print(
                f"  {label:38}{len(values):9}{np.count_nonzero(values):9}"
                f"{np.mean(values):9.3f}{min(values):9.3g}{max(values):9.3g}"
            )


if __name__ == "__main__":
    main()
