"""Late readings of a second source, 140 m from one that has alarmed and left."""

import numpy as np
import pytest

from gammamesh.engine import RegionMonitor, calibrate_region
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, build_layout


@pytest.mark.parametrize("is_cut_off", [False, True])
@pytest.mark.parametrize("seed", [0, 5])
def test_a_backfill_does_not_list_a_departed_source_again(seed, is_cut_off):
    layout = build_layout()
    site = SyntheticSite(260, seed, layout)
    site.add_source((205, 205), 7.0, START_S + 50, START_S + 110)
    site.add_source((345, 205), 10.0, START_S + 45, START_S + 120)
    counts, is_east = site.draw_counts(), site.points[:, 0] > 273
    arrivals_s = np.indices(counts.shape)[0]
    if is_cut_off:
        delays_s = site.generator.permutation(is_east.sum()) // 2
        delays_s = delays_s + (np.arange(110)[:, None] - 15) % 110 // 40 * 15
        arrivals_s[START_S + 35 : START_S + 145, is_east] = START_S + 152 + delays_s
    monitor = RegionMonitor(layout, CONFIG, calibrate_region(layout, CONFIG, counts[:START_S]))
    listed = []
    for time_s in range(START_S, START_S + 215):
        times_s, slots = np.nonzero(arrivals_s == time_s)
        monitor.add_readings(slots, times_s, counts[times_s, slots].astype(np.int64))
        listed += [(time_s, item.x_m) for d in monitor.advance(time_s) for item in d.sources]
    assert any(x_m > 300 for _, x_m in listed)
    assert max(time_s for time_s, x_m in listed if x_m < 260) < START_S + 140
