"""Scene windows over the counts of a `SyntheticSite`."""

import numpy as np

from gammamesh.engine import Geometry
from gammamesh.engine.detection.thresholds import compute_thresholds
from gammamesh.engine.scene.detectors import Background, Detectors
from gammamesh.engine.scene.priors import build_priors
from gammamesh.engine.scene.time_axis import TimeAxis
from gammamesh.engine.scene.window import Readings, Window
from tests.engine.synthetic import CONFIG, START_S


def build_window(site, scene=(), config=CONFIG, bin_s=10):
    """Return the window whose first bin is the calibration."""
    counts = site.draw_counts()
    edges_s = np.array([0, *range(START_S, site.end_s + 1, bin_s)])
    totals = np.add.reduceat(counts[: edges_s[-1]], edges_s[:-1]).astype(float)
    exposures_s = np.diff(edges_s)[:, None] + 0.0 * totals
    dry_cps = totals[0] / START_S
    background = Background(dry_cps, dry_cps, 0.28 * dry_cps, 1e-8)
    detectors, axis = Detectors(Geometry(site.layout, config), background), TimeAxis(edges_s)
    priors = build_priors(compute_thresholds(site.layout, config), config.target_strength_cps)
    excess_cps = sum((term.predict_excess(detectors, axis) for term in scene), 0 * totals)
    return Window(detectors, priors, axis, Readings(totals, exposures_s), excess_cps)
