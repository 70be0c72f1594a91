"""One chaos run: generate a site, start `up`, inject the scheduled faults and record a history."""

import os
import re
import threading
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing
from dataclasses import dataclass
from itertools import repeat
from pathlib import Path
from random import Random

import numpy as np

from gammamesh.evaluation.chaos.episodes import EPISODES, Target
from gammamesh.evaluation.chaos.injector import Injector
from gammamesh.evaluation.chaos.readers import Recording
from gammamesh.evaluation.chaos.schedule import CALIBRATION_S, Episode, Schedule, draw_schedule
from gammamesh.evaluation.history.collection import add_disturbances, build_manifest, collect_files
from gammamesh.evaluation.history.files import EventWriter, write_truth
from gammamesh.evaluation.traffic import Traffic, draw_traffic
from gammamesh.evaluation.workers import start_workers
from gammamesh.importers.config_file import read_config
from gammamesh.importers.site_file import write_site
from gammamesh.model.errors import InputError
from gammamesh.model.plan import ProcessPlan
from gammamesh.model.reading import NO_READING
from gammamesh.planning.deployment.plan_files import read_process_plan
from gammamesh.planning.deployment.planner import pack_replicas
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.runtime.resources import choose_node_limit, count_cores
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World
from gammamesh.simulator.launched import LaunchedCluster

DRAIN_S = 45
"""The run ends after this long without an acknowledged count, once no archive is under repair."""
COUNT_ACKNOWLEDGEMENT = re.compile(rb"ack,\d+,\d+,\d")
SHUTDOWN_S = 30
"""Wall seconds for which the count file outlasts the run, so that `up` does not end first."""
DESK_FAULT_S = 15.0
MAX_COLLECTOR_COUNT = 8


@dataclass(frozen=True, kw_only=True)
class ChaosOptions:
    seed: int
    fault_names: Sequence[str]
    detector_count: int
    round_count: int
    fault_s: int
    drain_timeout_s: int
    missing_fraction: float = 0.0
    standing_source_count: int = 0
    has_traffic: bool = False
    node_count: int | None = None
    speed: float = 1.0
    config_path: Path | None = None


def run_chaos(directory: Path, options: ChaosOptions, report: Callable[[str], None]) -> Path:
    """Run in the new or empty `directory`, and return the directory of the history."""
    config, history_directory = read_config(options.config_path), directory / "history"
    site = generate_site("grid", options.detector_count, options.seed)
    layouts, replica_count = plan_regions(site, config.planner), config.planner.replica_count
    limit = choose_node_limit(len(layouts), replica_count)
    node_count = options.node_count or limit - limit % replica_count
    if replica_count < 3 or node_count % replica_count:
        raise InputError(f"--nodes {node_count} must be a multiple of a replica_count of 3 or more")
    schedule = draw_schedule(
        options.seed,
        options.fault_names,
        options.round_count,
        options.fault_s,
        [layout.bounds_m for layout in layouts],
        pack_replicas(len(layouts), replica_count, node_count),
        config.detection.target_strength_cps,
        options.standing_source_count,
    )
    report(
        f"{len(schedule.episodes)} faults, {len(schedule.sources)} sources, to {schedule.end_s} s"
    )
    scenario = Scenario(
        seed=options.seed,
        sources=tuple(schedule.sources),
        detector_count=options.detector_count,
        calibration_s=CALIBRATION_S,
        duration_s=schedule.end_s,
    )
    write_site(directory / "site.csv", site)
    traffic = Traffic()
    if options.has_traffic:
        traffic, _ = draw_traffic(site, options.seed, CALIBRATION_S, schedule.end_s)
    world = World(site, traffic.extend_scenario(scenario))
    counts = world.draw_counts(0, schedule.end_s)
    played = counts[CALIBRATION_S:]
    is_missing = np.random.default_rng(options.seed).random(played.shape) < options.missing_fraction
    played[is_missing] = NO_READING
    silence = ((0, options.drain_timeout_s + round(SHUTDOWN_S * options.speed)), (0, 0))
    np.save(directory / "counts.npy", np.pad(counts, silence, constant_values=NO_READING))
    arguments = ["--site", directory / "site.csv", "--counts", directory / "counts.npy"]
    arguments += ["--calibration-s", CALIBRATION_S, "--nodes", node_count, "--speed", options.speed]
    arguments += ["--config", options.config_path] if options.config_path else []
    with LaunchedCluster(directory / "cluster", [*arguments, "--record-history"]) as cluster:
        plans = [read_process_plan(cluster.directory / "plan", name) for name in cluster.processes]
        desk_plan = next(plan.desk for plan in plans if plan.desk)
        manifest = build_manifest(desk_plan, scenario, world, config.detection.target_strength_cps)
        add_disturbances(manifest, site, scenario, traffic)
        urls = [record.url for record in cluster.processes.values() if record.url]
        token = cluster.description.viewer_token
        with (
            closing(EventWriter(history_directory, "chaos")) as writer,
            Recording(manifest, urls, token, cluster.clock, writer) as recording,
            closing(Injector(cluster, recording)) as injector,
        ):
            write_truth(history_directory, manifest, counts[CALIBRATION_S:])
            FaultScheduler(injector, plans, options, report).run_schedule(schedule)
    report("Reading the disks")
    data_directories = [cluster.directory / plan.name for plan in plans]
    with start_workers(min(count_cores(), MAX_COLLECTOR_COUNT, 1 + len(layouts) // 10)) as pool:
        list(pool.map(collect_files, plans, data_directories, repeat(history_directory)))
    return history_directory


class FaultScheduler:
    """Runs each episode in a thread of its own."""

    def __init__(
        self,
        injector: Injector,
        plans: Sequence[ProcessPlan],
        options: ChaosOptions,
        report: Callable[[str], None],
    ) -> None:
        self._injector = injector
        self._recording = injector.recording
        self._plans = plans
        self._options = options
        self._report = report
        self._disk_nodes: dict[frozenset[str], str] = {}

    def run_schedule(self, schedule: Schedule) -> None:
        clock, threads = self._injector.clock, []
        for episode in schedule.episodes:
            clock.sleep_until(episode.start_s)
            threads.append(threading.Thread(target=self._run_episode, args=[episode], daemon=True))
            threads[-1].start()
        for thread in threads:
            thread.join()
        clock.sleep_until(schedule.end_s)
        self._report("Waiting for backfill and archive repair")
        self._wait_until_drained(schedule.end_s + self._options.drain_timeout_s)
        self._report(f"Waited {clock.read_site_time() - schedule.end_s:.0f} s, without new counts")
        self._injector.check_processes([plan.name for plan in self._plans])

    def _wait_until_drained(self, deadline_s: float) -> None:
        """Detectors now report no readings, so any acknowledged count is backfill."""
        clock, hosts = self._injector.clock, [plan.name for plan in self._plans if plan.detectors]
        with ExitStack() as stack:
            paths = (self._injector.get_data_directory(name) / "history.csv" for name in hosts)
            files = [stack.enter_context(path.open("rb")) for path in paths]
            for file in files:
                file.seek(0, os.SEEK_END)
            active_s = clock.read_site_time()
            while (now_s := clock.read_site_time()) < deadline_s:
                if sum(bool(COUNT_ACKNOWLEDGEMENT.search(file.read())) for file in files):
                    active_s = now_s
                if now_s > active_s + DRAIN_S and not self._recording.has_archive_gaps:
                    return
                self._injector.sleep(1.0)

    def _run_episode(self, episode: Episode) -> None:
        location = "" if episode.region is None else f" in region {episode.region}"
        self._report(f"{episode.start_s:.1f} s: {episode.name}{location}")
        random = Random(f"{self._options.seed} {episode}")
        try:
            if episode.region is None:
                self._run_site_fault(episode.name, random)
                return
            self._recording.focus_regions.append(episode.region)
            EPISODES[episode.name](self._build_target(episode.name, episode.region, random))
            self._recording.focus_regions.remove(episode.region)
        except Exception as error:
            self._recording.record_failure(f"{episode} could not be injected: {error!r}")

    def _run_site_fault(self, name: str, random: Random) -> None:
        injector = self._injector
        if name == "site-kill":
            nodes = [plan.name for plan in self._plans if plan.role == "node"]
            with injector.kill_processes(name, nodes, "quorum"):
                injector.sleep(self._options.fault_s)
            return
        desk = random.choice([plan.name for plan in self._plans if plan.role == "desk"])
        inject = injector.kill_processes if name == "desk-kill" else injector.pause_processes
        with inject(name, [desk]):
            injector.sleep(DESK_FAULT_S)

    def _build_target(self, name: str, region: int, random: Random) -> Target:
        status = self._recording.statuses.get(region)
        nodes = sorted(
            self._recording.manifest.node_names[region],
            key=lambda node: status is None or node != status.leader,
        )
        # Archive repair can outlast a round, and the last complete archive must not be lost.
        disk_node = self._disk_nodes.setdefault(frozenset(nodes), random.choice(nodes))
        detectors = [
            item for plan in self._plans for item in plan.detectors if item.region == region
        ]
        return Target(
            name, self._injector, nodes, disk_node, detectors, self._options.fault_s, random
        )
