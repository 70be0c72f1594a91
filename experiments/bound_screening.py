"""Compare coarse-to-fine screening of the scan with bound-based screening, against the dense scan.

The bound groups cells by their nearest detector. By the Cauchy-Schwarz inequality no cell's z value
exceeds the root of the sum of its detectors' positive squared z values, so a group whose bound is
below the trigger is skipped without any loss. journal/scan-screening.md has the results.

    python experiments/bound_screening.py [SEED]
"""

import sys
import time
from typing import NamedTuple

import numba
import numpy as np

from gammamesh.engine import screen
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.thresholds import compute_thresholds
from gammamesh.model.config import Config
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World

WINDOW_COUNT = 6000
DECISIVE_SIGMAS = (5.5, 7.0)
"""Dense z values from about a suspicion to about an alarm. A screen must not miss these."""


class Groups(NamedTuple):
    """`members[starts[slot] : starts[slot + 1]]` are all detectors that the group's cells use."""

    starts: np.ndarray
    members: np.ndarray


def group_cells(table, tap_count):
    """Return `table` with `tap_count` taps and each cell under its nearest slot, and the groups."""
    slots = np.ascontiguousarray(table.slots[:, :tap_count])
    slot_count = len(table.starts) - 1
    cells = np.argsort(slots[:, 0], kind="stable").astype(np.uint32)
    starts = np.searchsorted(slots[cells, 0], np.arange(slot_count + 1))
    members = [np.unique(slots[slots[:, 0] == slot]) for slot in range(slot_count)]
    responses = np.ascontiguousarray(table.responses[:, :tap_count])
    return (
        table._replace(slots=slots, responses=responses, starts=starts, cells=cells),
        Groups(np.cumsum([0, *map(len, members)]), np.concatenate(members)),
    )


@numba.njit(fastmath=True, error_model="numpy")
def find_bounded_peak(table, groups, trigger, measurement, terms):
    """Return the highest z value above `trigger`, or 0."""
    scores, weights, squares = terms[0], terms[1], terms[2]
    for slot in range(len(scores)):
        weights[slot] = np.float32(1) / measurement[1, slot]
        scores[slot] = measurement[0, slot] * weights[slot]
        squares[slot] = scores[slot] * max(measurement[0, slot], np.float32(0))
    best_square = floor_square = trigger * trigger
    for slot in range(len(scores)):
        bound = np.float32(0)
        for member in range(groups.starts[slot], groups.starts[slot + 1]):
            bound += squares[groups.members[member]]
        if bound <= best_square:
            continue
        for cell in table.cells[table.starts[slot] : table.starts[slot + 1]]:
            score, information = np.float32(0), np.float32(1e-20)
            for tap in range(table.slots.shape[1]):
                other, response = table.slots[cell, tap], table.responses[cell, tap]
                score += response * scores[other]
                information += response * response * weights[other]
            best_square = max(best_square, score * abs(score) / information)
    return np.sqrt(best_square) if best_square > floor_square else 0.0


@numba.njit
def scan_bounded(table, groups, trigger, windows):
    terms = np.empty((3, windows.shape[2]), np.float32)
    return np.array([find_bounded_peak(table, groups, trigger, item, terms) for item in windows])


@numba.njit
def scan_seeded(table, trigger, windows):
    terms = np.empty((2, windows.shape[2]), np.float32)
    triggers = np.full(len(table.points) + 1, trigger, np.float32)
    return np.array([screen.find_peak(table, triggers, item, terms)[1] for item in windows])


def draw_windows(site, layout, generator, has_source):
    """Return [windows, (excess, variance), slots] of Poisson counts on known backgrounds."""
    indexes = [spec.index for spec in layout.detectors]
    background = World(site, Scenario(), indexes).detectors.baseline_cps
    config = Config().detection
    geometry = Geometry(layout, config)
    points = generator.uniform(layout.bounds_m[:2], layout.bounds_m[2:], (WINDOW_COUNT, 2))
    excess = has_source * config.target_strength_cps * geometry.compute_responses(points)
    lengths_s = generator.choice(screen.WINDOW_LENGTHS_S[:9], (WINDOW_COUNT, 1))
    means = generator.poisson((background + excess) * lengths_s) / lengths_s
    variances = (background + np.maximum(means - background, 0) / 3) / lengths_s
    return np.stack([means - background, variances], axis=1).astype(np.float32)


def build_methods(geometry, trigger):
    dense, coarse = (screen.build_screen_table(geometry, is_dense) for is_dense in (True, False))
    methods = {
        "dense": lambda windows: scan_seeded(dense, trigger, windows),
        "coarse, seeded (default)": lambda windows: scan_seeded(coarse, trigger, windows),
    }
    for name, table, tap_count in [
        ("fine, all taps, bound", dense, geometry.slot_count),
        ("fine, 12 taps, bound", dense, 12),
        ("coarse, 12 taps, bound", coarse, 12),
        ("coarse, 6 taps, bound", coarse, 6),
    ]:
        grouped = group_cells(table, tap_count)
        methods[name] = lambda windows, grouped=grouped: scan_bounded(*grouped, trigger, windows)
    return methods


def measure_time_us(scan, windows):
    start_s = time.process_time()
    scan(windows)
    return (time.process_time() - start_s) / len(windows) * 1e6


def compare_methods(layout_name, seed):
    site, config = generate_site(layout_name, 20_000, seed), Config()
    layout = max(plan_regions(site, config.planner), key=lambda item: len(item.detectors))
    trigger = np.float32(compute_thresholds(layout, config.detection).trigger_sigmas)
    methods = build_methods(Geometry(layout, config.detection), trigger)
    generator = np.random.default_rng(seed)
    quiet, active = (draw_windows(site, layout, generator, flag) for flag in (False, True))
    dense_z = methods["dense"](active)
    is_decisive = (dense_z >= DECISIVE_SIGMAS[0]) & (dense_z <= DECISIVE_SIGMAS[1])
    print(f"{layout_name}: {len(layout.detectors)} slots, trigger {trigger:.1f} sigma")
    print(f"us per window: quiet (3 runs), all 1 sigma high; missed of {is_decisive.sum()}; z lost")
    raised = quiet.copy()
    raised[:, 0] += np.sqrt(raised[:, 1])
    z_values = {name: scan(active[is_decisive]) for name, scan in methods.items()}
    runs = [
        {name: measure_time_us(scan, quiet) for name, scan in methods.items()} for _ in range(3)
    ]
    for name, z_value in z_values.items():
        times = " ".join(f"{run[name]:7.1f}" for run in runs)
        times += f" {measure_time_us(methods[name], raised):7.1f}"
        loss = (dense_z[is_decisive] - z_value)[z_value > 0].mean()
        print(f"{name:26} {times} {np.count_nonzero(z_value == 0):6} {loss:6.2f}")


if __name__ == "__main__":
    for name in ("grid", "harbor"):
        compare_methods(name, int(sys.argv[1]) if sys.argv[1:] else 1)
