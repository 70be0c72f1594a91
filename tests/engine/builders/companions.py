"""Builders and checks that test_companions.py shares with other modules."""

import numpy as np

from tests.engine.synthetic import START_S, SyntheticSite, build_layout

ONSET_S = START_S + 303
INSIDE, DISTANT = (30.0, 30.0), (-260.0, 200.0)


def compute_excess(site, point, strength_cps, scatter_sd=0.2, path_m=200):
    distances_m = np.sqrt(((site.points - point) ** 2).sum(axis=1) + 9)
    excess = strength_cps * (25 / distances_m) ** 2 * np.exp((25 - distances_m) / path_m)
    return excess * site.generator.lognormal(0, scatter_sd, len(excess))


def create_site(seed, duration_s=500):
    return SyntheticSite(duration_s, seed, build_layout(12, seed=seed))


def add_target(site, near, first_s, offset_m=8):
    point = site.points[np.hypot(*(site.points - near).T).argmin()] + offset_m
    site.rates[first_s:] += compute_excess(site, point, 3.5, scatter_sd=0)
    return point
