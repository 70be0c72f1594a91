"""When each reading reaches each region."""

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.site import RegionLayout
from gammamesh.simulator.composed.events import Backlog, Congestion, Outage, Scenario

NEVER_S = np.iinfo(np.int32).max
HALO_RETENTION_S = 120
"""A neighbor forwards no reading that is older than this."""


def compute_arrival_times(scenario: Scenario, layout: RegionLayout) -> NDArray[np.int32]:
    """Return the second at which the region gets each reading [seconds, slots], or `NEVER_S`."""
    times_s = np.arange(scenario.end_s, dtype=np.int32)[:, None]
    columns = [spec.index for spec in layout.detectors]
    owners = np.array([spec.region for spec in layout.detectors])
    is_halo = owners != layout.region
    arrivals_s = np.repeat(times_s, len(scenario.site.ids), axis=1)
    for congestion in scenario.list_events(Congestion):
        rows = slice(congestion.first_s, congestion.end_s)
        arrivals_s[rows, congestion.columns] += np.array(congestion.delays_s, np.int32)
    for backlog in scenario.list_events(Backlog):
        rows = slice(backlog.first_s, backlog.end_s)
        progress = (times_s[rows] - backlog.first_s) / (backlog.end_s - backlog.first_s)
        drained_s = backlog.drain_s * (1 - progress if backlog.is_newest_first else progress)
        arrivals_s[rows, backlog.columns] = np.maximum(
            arrivals_s[rows, backlog.columns], backlog.end_s + drained_s.astype(np.int32)
        )
    arrivals_s = arrivals_s[:, columns]
    for outage in scenario.list_events(Outage):
        is_during = (arrivals_s >= outage.first_s) & (arrivals_s < outage.end_s)
        if outage.region == layout.region:
            arrivals_s[is_during & is_halo] = outage.end_s
            arrivals_s[is_during & ~is_halo] = outage.end_s + outage.backlog_delay_s
        else:
            arrivals_s[is_during & (owners == outage.region)] = NEVER_S
    arrivals_s[is_halo & (arrivals_s - times_s > HALO_RETENTION_S)] = NEVER_S
    return arrivals_s
