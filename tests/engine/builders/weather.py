"""Builders and checks that test_weather.py shares with other modules."""

import numpy as np

POINT = (190.0, 200.0)


def add_uniform_shower(site, first_s, responses, peak_fraction=0.35):
    ages_s = np.arange(site.end_s)[:, None] - first_s
    rise = np.clip(ages_s / 240, 0, 1) * np.exp(-np.maximum(ages_s - 240, 0) / 2800)
    site.rates += site.background_cps * peak_fraction * rise * responses
