"""Builders and checks that test_cleaning_stage.py shares with other modules."""

import numpy as np

from gammamesh.engine import Geometry
from gammamesh.engine.counters.codes import mask_faults
from gammamesh.engine.counters.stage import find_faults
from tests.engine.synthetic import CONFIG


def mask_counts(site, counts, interval_s=1):
    positions = Geometry(site.layout, CONFIG).positions
    levels, known_codes = interval_s * site.background_cps, np.zeros(len(positions), np.uint8)
    return mask_faults(
        counts, find_faults(counts, levels, known_codes, positions, interval_s, 1, False)
    )
