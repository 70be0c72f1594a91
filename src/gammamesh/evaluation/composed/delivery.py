"""When each reading reaches each region."""

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.site import RegionLayout
from gammamesh.protocol.codec.packed import TIME_BITS, PackedReadings, sort_readings
from gammamesh.simulator.composed.counters import NO_READING
from gammamesh.simulator.composed.events import Backlog, Congestion, Counts, Outage, Scenario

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


class Delivery:
    """Holds one region's readings, and hands each over in the block in which it arrives."""

    def __init__(self, scenario: Scenario, layout: RegionLayout) -> None:
        self._columns = [spec.index for spec in layout.detectors]
        self._is_halo = np.array([spec.region != layout.region for spec in layout.detectors])
        self._arrivals_s = compute_arrival_times(scenario, layout)
        self._counts = np.full(self._arrivals_s.shape, NO_READING, np.int32)
        self._times_s = np.arange(scenario.end_s)[:, None]
        late = np.argwhere((self._arrivals_s > self._times_s) & (self._arrivals_s != NEVER_S))
        late_arrivals_s = self._arrivals_s[late[:, 0], late[:, 1]].astype(np.int64)
        order = late_arrivals_s.argsort(kind="stable")
        self._late_cells, self._late_arrivals_s = late[order], late_arrivals_s[order]

    def deliver_counts(
        self, first_s: int, site_counts: Counts
    ) -> tuple[PackedReadings, PackedReadings]:
        """Return the region's own readings and the halo's that arrive during `site_counts`."""
        end_s = first_s + len(site_counts)
        self._counts[first_s:end_s] = site_counts[:, self._columns]
        prompt = np.argwhere(self._arrivals_s[first_s:end_s] == self._times_s[first_s:end_s])
        start, stop = self._late_arrivals_s.searchsorted([first_s, end_s])
        cells = np.concatenate([self._late_cells[start:stop], np.add(prompt, (first_s, 0))])
        is_halo = self._is_halo[cells[:, 1]]
        return self._read_cells(cells[~is_halo]), self._read_cells(cells[is_halo])

    def list_halo_readings(self, first_s: int, end_s: int) -> PackedReadings:
        """Return the halo's readings from `first_s` on that have arrived before `end_s`."""
        cells = np.argwhere(self._is_halo & (self._arrivals_s[first_s:end_s] < end_s))
        return self._read_cells(np.add(cells, (first_s, 0)))

    def _read_cells(self, cells: NDArray[np.int64]) -> PackedReadings:
        """Return the readings that exist at `cells` [readings, (second, slot)]."""
        times_s, slots = cells.T
        readings = np.stack([slots << TIME_BITS | times_s, self._counts[times_s, slots]])
        return sort_readings(readings[:, readings[1] != NO_READING])
