"""Random sources, showers and faults, from the distributions that the evaluation states."""

import math
from typing import get_args

import numpy as np

from gammamesh.model.site import Bounds, Site
from gammamesh.simulator.ground_truth.detectors import DAY_S
from gammamesh.simulator.ground_truth.layouts import Layout
from gammamesh.simulator.ground_truth.scenario import Fault, FaultKind, Shower, SourceTruth

FAULTS_PER_DETECTOR_YEAR = 0.01
"""The default rate of each of the five kinds."""


def get_site_bounds(site: Site) -> Bounds:
    return (
        site.x_m.min().item(),
        site.y_m.min().item(),
        site.x_m.max().item(),
        site.y_m.max().item(),
    )


def _draw_log_uniform(generator: np.random.Generator, low: float, high: float) -> float:
    return math.exp(generator.uniform(math.log(low), math.log(high)))


def draw_position(
    generator: np.random.Generator, layout: Layout, bounds_m: Bounds
) -> tuple[float, float]:
    """Return a uniformly distributed position on the land inside `bounds_m`."""
    points = generator.uniform(bounds_m[:2], bounds_m[2:], (256, 2))
    x_m, y_m = points[np.argmax(layout.is_on_land(points[:, 0], points[:, 1]))].tolist()
    return x_m, y_m


def draw_source(
    generator: np.random.Generator,
    position_m: tuple[float, float],
    strength_cps: float,
    start_s: int,
) -> SourceTruth:
    """Return a source up to 2 m above the ground, with up to +-30% of anisotropy."""
    return SourceTruth(
        x_m=position_m[0],
        y_m=position_m[1],
        strength_cps=strength_cps,
        start_s=start_s,
        height_m=generator.uniform(0, 2),
        anisotropy=generator.uniform(0, 0.3),
        bearing_rad=generator.uniform(0, 2 * math.pi),
    )


def draw_shower(
    generator: np.random.Generator,
    position_m: tuple[float, float],
    arrival_s: float,
    across: float | None = None,
) -> Shower:
    """Return a shower that reaches `position_m` at `arrival_s`.

    `across` is that position's offset from the track's axis, from -1 to 1. Default: uniform.
    """
    heading_rad = generator.uniform(0, 2 * math.pi)
    width_m = _draw_log_uniform(generator, 1500, 10_000)
    speed_m_s = generator.uniform(5, 20)
    is_cell = generator.random() < 0.5
    across = generator.uniform(-1, 1) if across is None else across
    return Shower(
        x_m=position_m[0] + across * width_m / 2 * math.sin(heading_rad),
        y_m=position_m[1] - across * width_m / 2 * math.cos(heading_rad),
        start_s=arrival_s - is_cell * across**2 * width_m / 4 / speed_m_s,
        kind="cell" if is_cell else "front",
        heading_rad=heading_rad,
        speed_m_s=speed_m_s,
        width_m=width_m,
        edge_m=_draw_log_uniform(generator, 150, 1000),
        peak_fraction=(peak_fraction := generator.triangular(0.1, 0.3, 0.6)),
        # At most +30% in 3 minutes on average over the rise.
        rise_s=max(peak_fraction / 0.3, 1) * 180 * _draw_log_uniform(generator, 1, 2),
        duration_s=_draw_log_uniform(generator, 120, 3600),
        patchiness=generator.uniform(0, 0.25),
    )


def draw_daily_showers(
    generator: np.random.Generator, bounds_m: Bounds, first_s: int, end_s: int
) -> tuple[Shower, ...]:
    """Return two showers a day at random times. In a city, each position gets about one."""
    showers = []
    for start_s in range(first_s, end_s, DAY_S // 2):
        x_m, y_m = generator.uniform(bounds_m[:2], bounds_m[2:]).tolist()
        arrival_s = start_s + generator.uniform(1800, DAY_S // 2)
        showers.append(draw_shower(generator, (x_m, y_m), arrival_s))
    return tuple(showers)


def draw_fault(
    generator: np.random.Generator, detector: int, kind: FaultKind, start_s: int
) -> Fault:
    """Return a permanent fault: a step or drift of 2 to 100 cps, or bursts of 20 to 2,000."""
    excess_range_cps = (20, 2000) if kind == "bursting" else (2, 100)
    period_range_s = (600, DAY_S) if kind == "drifting" else (10, 600)
    return Fault(
        detector=detector,
        kind=kind,
        start_s=start_s,
        excess_cps=_draw_log_uniform(generator, *excess_range_cps),
        period_s=_draw_log_uniform(generator, *period_range_s),
    )


def draw_faults(
    generator: np.random.Generator,
    detector_count: int,
    first_s: int,
    end_s: int,
    per_detector_year: float = FAULTS_PER_DETECTOR_YEAR,
) -> tuple[Fault, ...]:
    """Return a Poisson process of each kind of fault."""
    mean_count = per_detector_year * detector_count * (end_s - first_s) / (365 * DAY_S)
    return tuple(
        draw_fault(
            generator,
            int(generator.integers(detector_count)),
            kind,
            int(generator.integers(first_s, end_s)),
        )
        for kind in get_args(FaultKind)
        for _ in range(generator.poisson(mean_count))
    )
