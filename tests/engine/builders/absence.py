"""Builders and checks that test_absence.py shares with other modules."""

import numpy as np

from tests.engine.synthetic import START_S, SyntheticSite

POINT, ONSET_S = (195.0, 195.0), START_S + 60
REMOVAL_S = ONSET_S + 300


def add_first_shower(site, first_s, responses):
    """Add 9 cps times `responses` in 200 s, which then decays."""
    ages_s = np.arange(site.end_s)[:, None] - first_s - site.points[:, 0] / 10
    rise = np.sin(np.pi / 2 * np.clip(ages_s / 200, 0, 1)) ** 2
    site.rates += 9 * responses * rise * np.exp(-np.maximum(ages_s - 200, 0) / 2800)


def build_site(seed, end_s, duration_s=2000):
    site = SyntheticSite(duration_s, seed)
    site.add_source(POINT, 3.2, ONSET_S, end_s)
    responses = site.generator.lognormal(0, 0.18, len(site.points))
    add_first_shower(site, REMOVAL_S - 120, responses)
    return site
