"""Finds the detectors that are much smaller than the site file declares."""

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import Floats
from gammamesh.engine.background.hot_spots import compute_log_ratios
from gammamesh.engine.geometry import Geometry
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.site import RegionLayout

MAX_SMALL_RATIO = 0.5
"""[physics] Neither water nor an obstruction takes more than half of a detector's background."""

LOG_STEP = 0.1
"""Sizes are rounded, so that replicas whose levels differ slightly get the same layout."""


def infer_sizes(layout: RegionLayout, config: DetectionConfig, levels_cps: Floats) -> RegionLayout:
    """Return `layout` with each small detector's efficiency scaled by its background ratio.

    The ratio is to its neighbors or to the region, whichever is higher. A high level is never
    taken for a large detector, because a source during the calibration gives one too.
    """
    nominal_cps = levels_cps / [spec.efficiency for spec in layout.detectors]
    if not nominal_cps.any():
        return layout
    ratios = nominal_cps / np.median(nominal_cps[nominal_cps > 0])
    if not ((ratios > 0) & (ratios < MAX_SMALL_RATIO)).any():
        return layout
    log_ratios, _ = compute_log_ratios(Geometry(layout, config), nominal_cps)
    ratios = np.maximum(ratios, np.exp(log_ratios))
    factors = np.exp(np.round(np.log(ratios) / LOG_STEP) * LOG_STEP).tolist()
    specs = (
        replace(spec, efficiency=spec.efficiency * factor) if ratio < MAX_SMALL_RATIO else spec
        for spec, ratio, factor in zip(layout.detectors, ratios, factors, strict=True)
    )
    return replace(layout, detectors=tuple(specs))
