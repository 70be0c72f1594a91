"""Builders and checks that test_gradual_sources.py shares with other modules."""

import math

import numpy as np

from gammamesh.model.decision import Acceptance
from tests.engine.synthetic import START_S, SyntheticSite, build_layout

HOUR_S = 3600
POINT, ONSET_S = (156.0, 156.0), START_S + 600
"""The point lies between four detectors."""


def build_site(hour_count, seed=0):
    return SyntheticSite(600 + round(hour_count * HOUR_S), seed, build_layout(8, seed=seed))


def add_course(site, hours, strengths_cps, point=POINT):
    """Add a source whose strength is linear between `hours` after ONSET_S, and 0 before them."""
    times_h = (np.arange(site.end_s) - ONSET_S) / HOUR_S
    squares_m2 = ((site.points - point) ** 2).sum(axis=1) + 16
    site.rates += np.outer(np.interp(times_h, hours, strengths_cps, left=0), 625 / squares_m2)


def run_until(monitor, counts, end_s):
    monitor.add_counts(monitor.time_s + 1, counts[monitor.time_s + 1 : end_s])
    return monitor.advance(end_s - 1)


def assert_estimate(decision, strength_cps):
    (source,) = decision.sources
    assert math.dist((source.x_m, source.y_m), POINT) < 25
    assert strength_cps / 1.6 < source.strength_cps < 1.6 * strength_cps


def replay_acceptance_in_rain(final_cps):
    """Return the decisions after the acceptance of 3.5 cps, which then grow to `final_cps`."""
    site = build_site(32)
    add_course(site, (0, 18, 20, 26), (0, 3.5, 3.5, final_cps))
    for start_s in range(19 * HOUR_S, 26 * HOUR_S, 1800):
        site.add_shower(ONSET_S + start_s, peak_fraction=0.15, edge_m=1e9)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    (item,) = run_until(monitor, counts, ONSET_S + 19 * HOUR_S)[-1].unverified
    run_until(monitor, counts, ONSET_S + 19 * HOUR_S + 600)
    acceptance = Acceptance(
        key=1,
        x_m=item.x_m,
        y_m=item.y_m,
        radius_m=item.radius_m,
        time_s=monitor.time_s,
        max_strength_cps=0,
    )
    return [monitor.accept_background(acceptance), *run_until(monitor, counts, site.end_s)]
