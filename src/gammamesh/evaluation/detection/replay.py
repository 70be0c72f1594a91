"""Runs the production engine on a scenario."""

from gammamesh.engine import RegionMonitor
from gammamesh.evaluation.detection.city import City
from gammamesh.evaluation.detection.history import History
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.site import RegionLayout
from gammamesh.replay.network import OfflineNetwork, calibrate_regions
from gammamesh.simulator.ground_truth.scenario import Scenario

_BLOCK_S = 3600


class Calibration:
    """The engine's states after the source-free seconds [0, end_s), computed on first use."""

    def __init__(self, city: City, config: DetectionConfig, scenario: Scenario, end_s: int) -> None:
        self.city = city
        self.config = config
        self.scenario = scenario
        self.end_s = end_s
        self._states: dict[int, bytes] = {}

    def get_state(self, region: RegionLayout) -> bytes | None:
        if self.end_s == 0:
            return None
        if region.region not in self._states:
            world, layouts = self.city.create_world([region], self.scenario)
            counts = world.draw_counts(0, self.end_s)
            (self._states[region.region],) = calibrate_regions(layouts, self.config, counts)
        return self._states[region.region]


class Replay:
    """`regions` from the end of `calibration` onwards. `end_s` is the first unscored second."""

    def __init__(
        self,
        calibration: Calibration,
        regions: list[RegionLayout],
        scenario: Scenario,
        config: DetectionConfig | None = None,
    ) -> None:
        self.world, self.layouts = calibration.city.create_world(regions, scenario)
        self.config = config or calibration.config
        states = [calibration.get_state(region) for region in regions]
        self.network = OfflineNetwork(self.layouts, self.config, states)
        self.history = History()
        self.end_s = calibration.end_s

    def advance(self, end_s: int) -> None:
        for first_s in range(self.end_s, end_s, _BLOCK_S):
            counts = self.world.draw_counts(first_s, min(_BLOCK_S, end_s - first_s))
            self.history.extend(self.network.process_counts(first_s, counts))
        self.end_s = max(self.end_s, end_s)

    def restart(self) -> None:
        """Rebuild every monitor as a replica does: from its state and last decision."""
        standing = self.history.get_standing(self.end_s)
        for layout in self.layouts:
            state = self.network.monitors[layout.region].export_state()
            monitor = RegionMonitor(layout, self.config, state)
            monitor.apply_decision(standing[layout.region])
            for neighbor in standing.keys() & layout.neighbors:
                monitor.observe_neighbor(neighbor, standing[neighbor].sources)
            self.network.monitors[layout.region] = monitor
