"""Builders and checks that test_changed_sources.py shares with other modules."""

import numpy as np
from msgspec.structs import replace

from gammamesh.engine import RegionMonitor, calibrate_region
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.site import DetectorSpec, RegionLayout

START_S = 1800


class AttenuatedSite:
    def __init__(self, seed, end_s):
        self.generator = np.random.default_rng(seed)
        centers = (np.indices((10, 10)).reshape(2, -1).T + 0.5) * 39
        self.points = np.round(centers + self.generator.uniform(-6, 6, (100, 2)), 1)
        self.rates = np.tile(30 * np.exp(self.generator.normal(0, 0.08, 100)), (end_s, 1))

    def add_source(self, point, strength_cps, first_s, end_s=None):
        distances_m = np.hypot(*(self.points - point).T)
        responses = 641 / (distances_m**2 + 16) * np.exp((25 - distances_m) / 200)
        self.rates[first_s:end_s] += strength_cps * responses

    def score_counts(self, *, is_yard=False):
        counts = self.generator.poisson(self.rates).astype(np.int32)
        points, config = self.points.tolist(), DetectionConfig()
        specs = tuple(DetectorSpec(i, f"d{i}", x, y, 4.0, 0) for i, (x, y) in enumerate(points))
        specs = tuple(replace(spec, is_yard=is_yard) for spec in specs)
        layout = RegionLayout(0, (0.0, 0.0, 390.0, 390.0), specs, (), 39.0, 1.0)
        monitor = RegionMonitor(layout, config, calibrate_region(layout, config, counts[:START_S]))
        monitor.add_counts(START_S, counts[START_S:])
        return monitor.advance(len(counts) - 1)


def list_sources_beside_strong_one(seed, remnant_cps, *, has_fault=False, strong_first_s=1850):
    """Return the ids and the last sources, after 200 cps beside 1,000 cps fall to `remnant_cps`."""
    site, point = AttenuatedSite(seed, 2600), (230, 200)
    site.add_source((130, 180), 1000, strong_first_s)
    site.add_source(point, 200 - remnant_cps, 2100, 2300)
    site.add_source(point, remnant_cps, 2100)
    site.rates[2200:, np.hypot(*(site.points - point).T).argmin()] += 12 * has_fault
    decisions = site.score_counts()
    return {s.incident for item in decisions for s in item.sources}, decisions[-1].sources
