"""One seed's run: a small cluster, random overlapping faults, then a liveness phase."""

import itertools
import traceback
from collections.abc import Callable
from functools import partial
from random import Random
from typing import NamedTuple

from gammamesh.consensus.limits import DEFAULT_SIZE_LIMITS, SizeLimits
from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.faults import (
    Fault,
    FaultInjector,
    delay_frames,
    slow_down_nodes,
)
from gammamesh.evaluation.simulation.liveness import MAX_STAMP_ERROR_S, wait_for_recovery
from gammamesh.evaluation.simulation.measurements import plant_source
from gammamesh.evaluation.simulation.records import InvariantError
from gammamesh.evaluation.simulation.site import START_S, SiteSpec
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.decision import Verdict
from gammamesh.region.log.store import SEGMENT_ENTRY_COUNT
from gammamesh.simulator.ground_truth.scenario import SourceTruth

# Few detector links per node make even these small meshes relay.
SITE_WEIGHTS = {
    SiteSpec(9, 9, 3, node_link_count=1): 5,
    SiteSpec(12, 12, 3, node_link_count=2, seed=1): 2,
    SiteSpec(9, 9, 5, node_link_count=1, seed=2): 1.5,
    SiteSpec(16, 8, 3, node_link_count=1, seed=3): 1.2,
    SiteSpec(9, 9, 1, node_link_count=3, seed=4): 0.3,
}
SMALL_SIZE_LIMITS = SizeLimits(message_bytes=120, log_catch_up_bytes=100, tail_bytes=0)
"""Limits at which the short logs of these runs need batches and snapshots."""

FAULT_PHASE_S = 80
CHECKPOINT_RUN_FRACTION = 0.15
DELAY_RUN_FRACTION = 0.25
MISSING_RUN_FRACTION = 0.25
MISSING_FRACTIONS = (0.05, 0.1, 0.35)
REPLACEMENT_RUN_FRACTION = 0.15
MAX_DELAY_DURATION_S = 60
CORE_SHARES = (1.0, 0.125, 0.08)
OVERLOAD_RUN_FRACTION = 0.4
SOURCE_STRENGTH_CPS = 30.0
ALARM_DEADLINE_S = 90


class SeedResult(NamedTuple):
    """`digest` is a checksum of every frame sent. `events` lists the faults with their times."""

    seed: int
    failure: str | None
    digest: int
    simulated_s: float
    recovery_s: float | None
    discarded_entry_count: int
    events: tuple[str, ...]


def draw_radio_config(random: Random) -> RadioConfig:
    disorder_fraction = random.choice([0, 0.05])
    return RadioConfig(
        loss_fraction=random.choice([0, 0.02, 0.1]),
        duplicate_fraction=disorder_fraction,
        reorder_fraction=disorder_fraction,
    )


class SeededRun:
    """Each run enables a random subset of the fault kinds, so that rare pairs coincide.

    The delay of frames and the replacement of a node have their own random streams, so `can_delay`
    and `can_replace` change no draw of the faults before them. Nor does `can_omit`, with which
    some runs have seconds without a count, or `can_charge`, without which scoring takes no time,
    no node keeps its disk mark, and none reloads its keys. `has_central_nodes` changes only the
    site's plan.
    """

    def __init__(
        self,
        seed: int,
        can_delay: bool = True,
        can_replace: bool = True,
        can_omit: bool = True,
        can_charge: bool = True,
        has_central_nodes: bool = False,
    ) -> None:
        self._replacement_random = Random(f"replacement {seed}")
        self._has_replacement = (
            can_replace and self._replacement_random.random() < REPLACEMENT_RUN_FRACTION
        )
        self._delay_random = Random(f"delay {seed}")
        self._has_delay = can_delay and self._delay_random.random() < DELAY_RUN_FRACTION
        self._bad_clock_addresses: set[int] = set()
        self._random = random = Random(f"faults {seed}")
        spec = random.choices(list(SITE_WEIGHTS), list(SITE_WEIGHTS.values()))[0]
        if has_central_nodes:  # Nodes share their heads only if they have several.
            spec = spec._replace(node_link_count=max(spec.node_link_count, 2))
        else:
            spec = spec._replace(spread_nodes=True)
        size_limits = random.choice([DEFAULT_SIZE_LIMITS, SMALL_SIZE_LIMITS])
        self.cluster = Cluster(spec, seed, draw_radio_config(random), size_limits)
        self.events = [f"{spec}, {self.cluster.environment.config.radio}, {size_limits}"]
        missing_random = Random(f"missing {seed}")
        if can_omit and missing_random.random() < MISSING_RUN_FRACTION:
            self.cluster.missing_fraction = missing_random.choice(MISSING_FRACTIONS)
            self.events.append(f"{self.cluster.missing_fraction:.0%} of the counts are missing")
        self._cpu_random = Random(f"cpu {seed}")
        self._has_overload = can_charge and self._cpu_random.random() < OVERLOAD_RUN_FRACTION
        if can_charge:
            share = self._cpu_random.choice(CORE_SHARES)
            for node in itertools.chain(*self.cluster.nodes):
                node.scheduler.set_core_share(share)
            self.events.append(f"each node has {share:.1%} of a core")
        process_random = Random(f"processes {seed}")
        self._can_reload = can_charge and process_random.random() < 0.5
        if can_charge and process_random.random() < 0.5:
            for node in itertools.chain(*self.cluster.nodes):
                node.keeps_disk_mark = True
            self.events.append("each node keeps its disk mark through a kill")
        self._injector = FaultInjector(self.cluster, random)
        self._active_faults: list[Fault] = []
        self._source: SourceTruth | None = None
        self._source_region = 0

    def run(self) -> float:
        """Return the seconds that the recovery took. Raise `InvariantError` on a violation."""
        cluster, random = self.cluster, self._random
        start_s = 0
        if random.random() < CHECKPOINT_RUN_FRACTION:
            start_s = SEGMENT_ENTRY_COUNT - FAULT_PHASE_S // 3
        injectors = random.sample(self._injector.injectors, random.randint(2, 8))
        for _ in range(random.randint(3, 14)):
            time_s = start_s + random.uniform(0, FAULT_PHASE_S)
            cluster.schedule(time_s, lambda: self._start_fault(random.choice(injectors)))
        for _ in range(6):
            cluster.schedule(
                random.uniform(0, start_s + FAULT_PHASE_S), self._injector.back_up_disk
            )
        if random.random() < 0.6:
            cluster.schedule(start_s + random.uniform(0, FAULT_PHASE_S), self._plant_source)
        if self._has_delay:
            time_s = start_s + self._delay_random.uniform(0, FAULT_PHASE_S)
            cluster.schedule(time_s, self._start_delay)
        if self._has_replacement:
            time_s = start_s + self._replacement_random.uniform(0, FAULT_PHASE_S)
            replace_node = partial(
                self._injector.replace_node, self._replacement_random, self._can_reload
            )
            cluster.schedule(time_s, lambda: self._start_fault(replace_node))
        if self._has_overload:
            time_s = start_s + self._cpu_random.uniform(0, FAULT_PHASE_S)
            cluster.schedule(time_s, self._start_overload)
        cluster.schedule(0.5, self._read_desks)
        cluster.schedule(0.5, self._check_stamps)
        cluster.run_for(start_s + FAULT_PHASE_S + 1)
        cluster.run_for(max((fault.min_duration_s for fault in self._active_faults), default=0))
        for fault in list(self._active_faults):
            self._end_fault(fault)
        recovery_s = wait_for_recovery(cluster, self._source is not None)
        for desk in cluster.desks:
            desk.check_decisions()
        return recovery_s

    def _log_event(self, text: str) -> None:
        self.events.append(f"{self.cluster.time_s:8.2f} s  {text}")

    def _start_fault(self, inject: Callable[[], Fault | None]) -> None:
        if (fault := inject()) is not None:
            self._log_event(fault.description)
            self._active_faults.append(fault)
            duration_s = self._random.uniform(0, self._random.choice([1, 10, 60]))
            self.cluster.schedule(fault.min_duration_s + duration_s, lambda: self._end_fault(fault))

    def _start_delay(self) -> None:
        self._keep_fault(delay_frames(self.cluster, self._delay_random), self._delay_random)

    def _start_overload(self) -> None:
        self._keep_fault(slow_down_nodes(self.cluster, self._cpu_random), self._cpu_random)

    def _keep_fault(self, fault: Fault, random: Random) -> None:
        self._log_event(fault.description)
        self._active_faults.append(fault)
        duration_s = random.uniform(0, MAX_DELAY_DURATION_S)
        self.cluster.schedule(duration_s, lambda: self._end_fault(fault))

    def _check_stamps(self) -> None:
        """A detector stamps true seconds while its clock and its region's have never been wrong."""
        cluster = self.cluster
        cluster.schedule(1, self._check_stamps)
        errors_s = cluster.environment.clock_errors_s
        self._bad_clock_addresses.update(key for key, error_s in errors_s.items() if error_s)
        for address, record in cluster.detectors.records.items():
            region = cluster.checker.regions[cluster.detectors.plans[address].region]
            is_excused = region.may_have_wrong_time or address in self._bad_clock_addresses
            if abs(record.stamp_error_s) > MAX_STAMP_ERROR_S and not is_excused:
                raise InvariantError(
                    f"P1: detector {address} has a right clock, "
                    f"and stamps readings {record.stamp_error_s} s off"
                )

    def _end_fault(self, fault: Fault) -> None:
        if fault in self._active_faults:
            self._active_faults.remove(fault)
            self._log_event(f"end: {fault.description}")
            fault.end()

    def _plant_source(self) -> None:
        region = self._source_region = self._random.randrange(len(self.cluster.layouts))
        self._source = plant_source(self.cluster, self._random, region, SOURCE_STRENGTH_CPS)
        self._log_event(f"plant a source in region {region}")

    def _read_desks(self) -> None:
        """Act as a reader, and compare the verdicts with the ground truth."""
        cluster, random, source = self.cluster, self._random, self._source
        cluster.schedule(random.uniform(0.1, 4), self._read_desks)
        desk, record = random.choice(cluster.desks), random.choice(cluster.checker.regions)
        if source is None and any(item.verdict is Verdict.ALARM for item in record.decisions):
            raise InvariantError(f"P5: region {record.region} raised an alarm without a source")
        if not desk.is_running:
            return
        desk.request_confirmation(record.region)
        is_overdue = source is not None and cluster.time_s > source.start_s + ALARM_DEADLINE_S
        if is_overdue and desk.read_status(self._source_region).verdict is Verdict.CLEAR:
            raise InvariantError(f"P4: {desk.name} shows clear {ALARM_DEADLINE_S} s into a source")


def run_seed(
    seed: int,
    can_delay: bool = True,
    can_replace: bool = True,
    can_omit: bool = True,
    can_charge: bool = True,
    has_central_nodes: bool = False,
) -> SeedResult:
    """Run `seed`. A violated invariant or a crash of the production code is its `failure`."""
    run = SeededRun(seed, can_delay, can_replace, can_omit, can_charge, has_central_nodes)
    failure = recovery_s = None
    try:
        recovery_s = run.run()
    except InvariantError as error:
        failure = str(error)
    except Exception as error:
        failure = f"crash: {error!r}\n{traceback.format_exc(limit=-6)}"
    cluster = run.cluster
    return SeedResult(
        seed,
        failure,
        cluster.digest,
        cluster.time_s - START_S,
        recovery_s,
        cluster.checker.discarded_entry_count,
        tuple(run.events),
    )


def run_placements(seed: int, **options: bool) -> list[SeedResult]:
    """Run `seed` with spread nodes and, if it is even, again with central nodes."""
    placements = (False,) if seed % 2 else (False, True)
    return [run_seed(seed, **options, has_central_nodes=value) for value in placements]
