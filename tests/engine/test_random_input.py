"""No counts and no order of calls make a monitor fail, or publish an invalid decision."""

import numpy as np
import pytest

from gammamesh.engine import RegionMonitor, calibrate_region
from gammamesh.model.config import Config
from gammamesh.model.decision import Verdict
from gammamesh.model.reading import MAX_COUNT, NO_READING
from gammamesh.model.site import Site
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.protocol.codec.decision_codec import encode_decision

CONFIG = Config()
END_S = 900


def draw_site(generator):
    count = int(generator.choice([1, 2, 3, 8, 30, 90]))
    spacing_m = generator.choice([1.0, 10.0, 40.0])
    x_m, y_m = generator.uniform(0, spacing_m * count**0.5, (2, count))
    if generator.random() < 0.2:
        y_m[:] = 0
    heights_m = np.full(count, generator.choice([0.0, 4.0, 20.0]))
    return Site(tuple(map(str, range(count))), x_m, y_m, heights_m)


def draw_counts(generator, site):
    """Return background with steps, sources, outages and constant counts of any size."""
    count = len(site.ids)
    rates = np.full((END_S, count), generator.choice([0.05, 3, 30, 3000]))
    overrides = []
    for _ in range(generator.integers(1, 7)):
        rows = slice(*sorted(generator.integers(0, END_S + 300, 2)))
        columns = generator.random(count) < generator.choice([0.05, 0.4, 1])
        kind = generator.integers(3)
        if kind == 0:
            rates[rows, columns] *= 10 ** generator.uniform(-2, 3)
        elif kind == 1:
            x_m, y_m = generator.uniform(-0.3, 1.3, 2) * site.x_m.max()
            track_m = x_m + generator.choice([0, 0, 5]) * np.arange(END_S)[: len(rates[rows]), None]
            squares_m2 = (site.x_m - track_m) ** 2 + (site.y_m - y_m) ** 2 + 1
            rates[rows] += 10 ** generator.uniform(2, 9) / squares_m2
        else:
            overrides.append((rows, columns, generator.choice([NO_READING, 0, 9, MAX_COUNT])))
    counts = generator.poisson(np.minimum(rates, 1e9)).astype(np.int32)
    for rows, columns, value in overrides:
        counts[rows, columns] = value
    return counts


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("seed", range(25))
def test_every_decision_is_valid(seed):
    generator = np.random.default_rng(seed)
    site = draw_site(generator)
    layout = plan_regions(site, CONFIG.planner)[0]
    counts = draw_counts(generator, site)[:, [spec.index for spec in layout.detectors]]
    time_s = int(generator.choice([0, 1, 20, 200]))
    state = calibrate_region(layout, CONFIG.detection, counts[:time_s]) if time_s else None
    monitor, decisions = RegionMonitor(layout, CONFIG.detection, state), []
    while time_s < END_S:
        end_s = min(time_s + int(generator.choice([1, 7, 60])), END_S)
        first_s = max(time_s - int(generator.choice([0, 200])), 0)
        if generator.random() < 0.85:
            rows, slots = np.indices(counts[first_s:end_s].shape).reshape(2, -1)
            monitor.add_readings(slots, rows + first_s, counts[first_s:end_s].ravel())
        if generator.random() < 0.2:
            monitor.advance_as_follower(end_s - 1)
        else:
            decisions += monitor.advance(end_s - 1)
        health = monitor.get_health()
        assert np.isfinite([health.rain_fraction, health.background_cps]).all()
        if generator.random() < 0.05 and decisions:
            monitor = RegionMonitor(layout, CONFIG.detection, monitor.export_state())
            monitor.apply_decision(decisions[-1])
        time_s = end_s
    for sequence, decision in enumerate(decisions, 1):
        assert decision.sequence == sequence
        assert (
            bool(decision.sources) == bool(decision.batches) == (decision.verdict is Verdict.ALARM)
        )
        assert encode_decision(decision)
