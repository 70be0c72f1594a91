"""A plain Poisson site for engine tests. It shares no code with the engine or the ground truth."""

import numpy as np

from gammamesh.engine import RegionMonitor, calibrate_region
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.site import DetectorSpec, RegionLayout

CONFIG = DetectionConfig()
START_S = 900


def build_layout(side_count=10, spacing_m=39.0, seed=0):
    """Return a jittered grid with a city region's share of the false-alarm budget."""
    centers = (np.indices((side_count, side_count)).reshape(2, -1).T + 0.5) * spacing_m
    points = centers + np.random.default_rng(seed).uniform(-0.25, 0.25, centers.shape) * spacing_m
    specs = tuple(
        DetectorSpec(i, f"d{i}", x, y, 4.0, 0) for i, (x, y) in enumerate(points.tolist())
    )
    size_m = side_count * spacing_m
    return RegionLayout(0, (0.0, 0.0, size_m, size_m), specs, (), spacing_m, 0.005)


class SyntheticSite:
    """`rates` [seconds, slots] starts as background. The first START_S seconds calibrate."""

    def __init__(self, duration_s, seed=0, layout=None, background_cps=30.0):
        self.layout = layout or build_layout(seed=seed)
        self.generator = np.random.default_rng(seed)
        self.points = np.array([(spec.x_m, spec.y_m) for spec in self.layout.detectors])
        self.background_cps = background_cps * self.generator.lognormal(0, 0.1, len(self.points))
        self.end_s = START_S + duration_s
        self.rates = np.tile(self.background_cps, (self.end_s, 1))

    def add_source(self, point, strength_cps, first_s, end_s=None):
        squares_m2 = ((self.points - point) ** 2).sum(axis=1) + 16
        self.rates[first_s:end_s] += strength_cps * 625 / squares_m2

    def add_shower(self, first_s, peak_fraction=0.3, edge_m=300.0):
        """Add a front at 8 m/s that rises in 180 s, with a side edge through the region."""
        x_m, y_m = self.points.T
        elapsed_s = np.arange(self.end_s)[:, None] - first_s - x_m / 8
        rise = np.clip(elapsed_s / 180, 0, 1) * np.exp(-np.maximum(elapsed_s - 400, 0) / 2400)
        exposure = np.clip((y_m - y_m.mean()) / edge_m + 0.7, 0, 1)
        responses = self.generator.normal(1, 0.15, len(x_m))
        self.rates += self.background_cps * peak_fraction * rise * exposure * responses

    def draw_counts(self):
        return self.generator.poisson(self.rates).astype(np.int32)

    def create_monitor(self, counts, config=CONFIG):
        state = calibrate_region(self.layout, config, counts[:START_S])
        return RegionMonitor(self.layout, config, state)

    def replay(self, counts=None, config=CONFIG):
        """Return the monitor and its decisions after all seconds."""
        counts = self.draw_counts() if counts is None else counts
        monitor = self.create_monitor(counts, config)
        monitor.add_counts(START_S, counts[START_S:])
        return monitor, monitor.advance(self.end_s - 1)


def list_incidents(decisions):
    return sorted({source.incident for decision in decisions for source in decision.sources})


def find_first_alarm(decisions):
    return next(decision for decision in decisions if decision.sources)


def get_standing_decision(decisions, time_s):
    return [decision for decision in decisions if decision.time_s <= time_s][-1]


def restart_monitor(site, counts, restart_s, old_config=CONFIG, new_config=CONFIG):
    """Return the monitor rebuilt from the calibration and the log to `restart_s`, and that log."""
    monitor = site.create_monitor(counts, old_config)
    restarted = RegionMonitor(site.layout, new_config, monitor.export_state())
    for instance in (monitor, restarted):
        instance.add_counts(START_S, counts[START_S:restart_s])
    decisions = monitor.advance(restart_s - 1)
    for decision in decisions:
        restarted.advance_as_follower(decision.time_s)
        restarted.apply_decision(decision)
    restarted.advance_as_follower(restart_s - 1)
    return restarted, decisions
