"""The simulated host of all detectors. Each can die and restart by itself."""

from collections.abc import Callable, Sequence

from gammamesh.evaluation.simulation.invariants import InvariantChecker
from gammamesh.evaluation.simulation.process import Environment, Process
from gammamesh.evaluation.simulation.records import DetectorRecord
from gammamesh.model.plan import DetectorPlan
from gammamesh.protocol.link.host import StationHost
from gammamesh.protocol.mesh.detector import DetectorStation


class DetectorProcess(Process):
    """`plans`, `stations` and `records` are keyed by address; the last two hold live detectors."""

    def __init__(
        self,
        name: str,
        environment: Environment,
        plans: Sequence[DetectorPlan],
        checker: InvariantChecker,
    ) -> None:
        super().__init__(name, environment)
        self.plans = {plan.address: plan for plan in plans}
        self.stations: dict[int, DetectorStation] = {}
        self.records: dict[int, DetectorRecord] = {}
        self.answer_query: Callable[[bytes], bytes | None] = lambda _: None
        self._checker = checker

    def start_detector(self, address: int) -> None:
        """Start a new incarnation, which has lost the buffer of the previous one."""
        assert self.host is not None
        environment, plan = self._environment, self.plans[address]
        self.records[address] = self._checker.create_detector_record(plan)
        self.stations[address] = DetectorStation(
            plan,
            environment.create_radio(address, plan.link_keys),
            environment.create_clock_reader(address),
            self.now,
            observer=self.records[address],
            is_first_start=environment.tick == 0,
            answer_query=lambda data: self.answer_query(data),
        )
        self.host.add_station(self.stations[address], self.now)
        self.wake()

    def kill_detector(self, address: int) -> None:
        assert self.host is not None
        self.host.remove_station(address)
        self.stations.pop(address, None)
        self.records.pop(address, None)

    def record_counts(self, counts: list[int]) -> None:
        """Give each live detector its count, `counts[address]`, of the second that just ended."""
        assert self.host is not None
        now = self.now
        for address, station in self.stations.items():
            station.record_count(counts[address], now)
            self.host.wake(station, now)
        self.wake()

    def _add_stations(self, host: StationHost) -> None:
        for address in self.plans:
            self.start_detector(address)
