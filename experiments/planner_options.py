"""Switch off each of the planner's refinements in turn, and measure what it gains.

python -m experiments.planner_options
"""

import math
from multiprocessing import Pool
from unittest.mock import patch

import numpy as np

from benchmarks.planner import measure_layout
from gammamesh.planning.topology import region_topology as topology
from gammamesh.planning.topology import regions, tiling


def estimate_undivided_perimeter(width_m: float, height_m: float, tile_count: int) -> float:
    """Ignore later cuts, which makes the tiling a k-d tree: always across the longer side."""
    return (width_m + height_m) * math.sqrt(tile_count)


OPTIONS = {
    "default": (tiling, {"STRANDING_WEIGHT": tiling.STRANDING_WEIGHT}),
    "k-d tree": (
        tiling,
        {"CANDIDATE_RADIUS": 0, "_estimate_perimeter": estimate_undivided_perimeter},
    ),
    "no stranding penalty": (tiling, {"STRANDING_WEIGHT": 0}),
    "no transfer of weak detectors": (regions, {"MIN_PEER_COUNT": 0}),
    "no long edge links": (topology, {"EDGE_NEIGHBOR_COUNT": 0}),
    "no backup links": (topology, {"MAX_LINK_COUNT": 0}),
}


def measure_option(layout_name: str, label: str) -> str:
    module, replacements = OPTIONS[label]
    with patch.multiple(module, **replacements):
        samples = measure_layout(layout_name, 20_000, range(9001, 9003))
    return (
        f"{layout_name:8}{label:31}aspect max {max(samples['aspect ratio']):.2f}"
        f"  halo {np.mean(samples['halo detectors']):.1f}  depth max {max(samples['depth'])}"
        f"  links {np.mean(samples['links']):.1f}"
        f"  fragile {sum(samples['single points of failure'])}"
        f"  trials with cut-offs {np.count_nonzero(samples['cut off, 30% scattered failed'])}"
        f" / {np.count_nonzero(samples['cut off, 30% adjacent failed'])}"
    )


if __name__ == "__main__":
    with Pool(4) as pool:
        jobs = [(layout_name, label) for layout_name in ("grid", "harbor") for label in OPTIONS]
        print("\n".join(pool.starmap(measure_option, jobs)))
