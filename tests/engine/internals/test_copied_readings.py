"""Readings that repeat another detector's, or old seconds, are named and masked."""

import numpy as np

from tests.engine.internals.cleaning_stage_builders import mask_counts
from tests.engine.misreporting import copy_rows
from tests.engine.synthetic import SyntheticSite


def test_both_detectors_are_masked_if_either_may_be_the_original():
    site = SyntheticSite(0, seed=2)
    site.rates[:, 7] = site.background_cps[7] = site.background_cps[8]
    counts = copy_rows(site.draw_counts()[:200], 100, [7], [8], 0)
    kept = mask_counts(site, counts)
    assert (kept[100:, [7, 8]] == -1).all()
    assert np.array_equal(kept[:98], counts[:98])
