"""A whole cluster on a virtual clock. A seed determines every event of a run."""

import itertools
import zlib
from collections import Counter, deque
from collections.abc import Callable, Iterable
from heapq import heappop, heappush

import msgspec
import numpy as np

from gammamesh.consensus.limits import DEFAULT_SIZE_LIMITS, SizeLimits
from gammamesh.engine import RegionMonitor
from gammamesh.evaluation.simulation.desk_process import DeskProcess
from gammamesh.evaluation.simulation.detector_process import DetectorProcess
from gammamesh.evaluation.simulation.invariants import InvariantChecker
from gammamesh.evaluation.simulation.node_process import NodeProcess
from gammamesh.evaluation.simulation.process import Environment, Process
from gammamesh.evaluation.simulation.site import SiteSpec, prepare_site
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.plan import ReplicaPlan
from gammamesh.model.reading import NO_READING
from gammamesh.protocol.codec.frame import ADDRESSES, is_broadcast
from gammamesh.protocol.link.host import TICKS_PER_S
from gammamesh.protocol.link.port import find_transmitter
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World

CAPTURED_FRAME_COUNT = 2000


class Cluster:
    """Starts every process at once. `nodes` is indexed by region and rank.

    `sent_bytes` counts what each station transmits, and `link_bytes` the frames that address each
    (source, destination), so there a broadcast counts several times. `recent_frames` holds the last
    (destination, frame) pairs, and `digest` is a checksum of all frames so far. A frame to an
    address in `delays_s` arrives that much later. `missing_fraction` of the counts are missing.
    """

    def __init__(
        self,
        spec: SiteSpec,
        seed: int,
        radio: RadioConfig | None = None,
        size_limits: SizeLimits = DEFAULT_SIZE_LIMITS,
    ) -> None:
        site, config, deployment, calibrations = prepare_site(spec)
        if radio is not None:
            config = msgspec.structs.replace(config, radio=radio)
        self.layouts = deployment.layouts
        # A region's monitors share tables while any of them is alive. Without these, the garbage
        # collector would decide whether a restarted node spends CPU time to build them again.
        self._table_owners = [
            RegionMonitor(layout, config.detection, calibration)
            for layout, calibration in zip(self.layouts, calibrations, strict=True)
        ]
        self.world = World(site, Scenario(seed=spec.seed, noise_seed=seed + 1))
        self.environment = environment = Environment(config, seed)
        self.checker = checker = InvariantChecker(self.layouts, environment)
        self.link_bytes: Counter[tuple[int, int]] = Counter()
        self.sent_bytes: Counter[int] = Counter()
        self.recent_frames: deque[tuple[int, bytes]] = deque(maxlen=CAPTURED_FRAME_COUNT)
        self.digest = 0
        self.missing_fraction = 0.0
        self._missing_generator = np.random.default_rng(seed)
        self.delays_s: dict[int, float] = {}
        self.nodes: list[list[NodeProcess]] = [[] for _ in self.layouts]
        self.desks: list[DeskProcess] = []
        for plan in deployment.processes:
            if plan.desk is not None:
                self.desks.append(DeskProcess(plan.name, environment, plan.desk, checker))
            elif plan.detectors:
                self.detectors = DetectorProcess(plan.name, environment, plan.detectors, checker)
            for replica in plan.replicas:
                calibration = calibrations[replica.layout.region]
                node = NodeProcess(plan.name, environment, replica, calibration, checker)
                node.size_limits = size_limits
                self.nodes[node.region].append(node)
        for nodes in self.nodes:
            nodes.sort(key=lambda node: node.plan.rank)
        machines: list[NodeProcess | DeskProcess] = [*itertools.chain(*self.nodes), *self.desks]
        self.processes: list[Process] = [self.detectors, *machines]
        self._routes: dict[int, Process] = dict.fromkeys(self.detectors.plans, self.detectors)
        self._routes |= {machine.address: machine for machine in machines}
        self._replaced_nodes: list[NodeProcess] = []
        self._actions: list[tuple[int, int, Callable[[], object]]] = []
        self._action_numbers = itertools.count()
        for process in self.processes:
            process.start()
        self.schedule(1, self._finish_second)

    @property
    def time_s(self) -> float:
        return self.environment.time_s

    def schedule(self, delay_s: float, action: Callable[[], object]) -> None:
        tick = self.environment.tick + round(delay_s * TICKS_PER_S)
        heappush(self._actions, (tick, next(self._action_numbers), action))

    def run_for(self, duration_s: float) -> None:
        environment, actions, processes = self.environment, self._actions, self.processes
        end_tick = environment.tick + round(duration_s * TICKS_PER_S)
        while True:
            tick = min(actions[0][0], *[process.due_tick for process in processes])
            if tick > end_tick:
                environment.tick = end_tick
                return
            environment.tick = max(environment.tick, int(tick))
            while actions[0][0] <= tick:
                heappop(actions)[2]()
            for process in processes:
                if process.due_tick <= tick:
                    for destination, frame in process.run():
                        self._transmit(process, destination, frame)

    def run_until(
        self, condition: Callable[[], object], timeout_s: float, interval_s: float = 0.1
    ) -> bool:
        """Return whether `condition`, tested every `interval_s`, held within `timeout_s`."""
        deadline_s = self.time_s + timeout_s
        while not condition():
            if self.time_s >= deadline_s:
                return False
            self.run_for(interval_s)
        return True

    def find_leader(self, region: int) -> NodeProcess | None:
        """Return the running node that leads the highest term, if any."""
        terms = {
            node: node.replica.raft.term
            for node in self.nodes[region]
            if node.is_running and node.replica is not None and node.replica.raft.is_leader
        }
        return max(terms, key=terms.__getitem__, default=None)

    def list_detector_addresses(self, region: int) -> list[int]:
        return [address for address, plan in self.detectors.plans.items() if plan.region == region]

    def list_addresses(self) -> list[int]:
        return list(self._routes)

    def cut_links(
        self, sources: Iterable[int], destinations: Iterable[int], *, is_one_way: bool = False
    ) -> set[tuple[int, int]]:
        """Cut every link between the two sets of addresses, and return those links."""
        links = set(itertools.product(sources, destinations))
        if not is_one_way:
            links |= {(destination, source) for source, destination in links}
        self.environment.cut_links |= links
        return links

    def inject_frame(self, destination: int, frame: bytes) -> None:
        """Deliver `frame` now, whether or not a station transmitted it."""
        self._routes[destination].deliver_frame(frame)
        for node in self._replaced_nodes:
            if node.address == destination:
                node.deliver_frame(frame)

    def add_successor(self, replaced: NodeProcess, plan: ReplicaPlan) -> NodeProcess:
        """Give the rank of `replaced` to a new node. Both receive the frames to its address."""
        name = f"{replaced.name}-new"
        node = NodeProcess(name, self.environment, plan, replaced.calibration, self.checker)
        node.size_limits = replaced.size_limits
        self.nodes[node.region][plan.rank] = self._routes[node.address] = node
        self.processes.append(node)
        self._replaced_nodes.append(replaced)
        return node

    def _transmit(self, process: Process, destination: int, frame: bytes) -> None:
        source = ADDRESSES.unpack_from(frame)[1]
        # The copies of a broadcast frame follow each other, and differ only in their destination.
        if not (is_broadcast(frame) and frame[4:] == self.recent_frames[-1][1][4:]):
            transmitter = find_transmitter(source, destination)
            self.checker.check_frame((process.name, source, transmitter), len(frame))
            self.sent_bytes[source] += len(frame)
        self.link_bytes[source, destination] += len(frame)
        self.recent_frames.append((destination, frame))
        self.digest = zlib.crc32(frame, self.digest)
        if destination in self.delays_s:
            self._delay_frame(destination, frame)
        else:
            self.inject_frame(destination, frame)

    def _delay_frame(self, destination: int, frame: bytes) -> None:
        def deliver_frame() -> None:
            self.environment.delayed_frame_count -= 1
            self.inject_frame(destination, frame)

        self.environment.delayed_frame_count += 1
        self.schedule(self.delays_s[destination], deliver_frame)

    def _finish_second(self) -> None:
        self.schedule(1, self._finish_second)
        counts = self.world.draw_counts(int(self.time_s) - 1, 1)[0]
        is_missing = self._missing_generator.random(len(counts)) < self.missing_fraction
        self.detectors.record_counts(np.where(is_missing, NO_READING, counts).tolist())
        for desk in self.desks:
            if desk.is_running:
                for region in range(len(self.layouts)):
                    desk.read_status(region)
