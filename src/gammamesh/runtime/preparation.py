"""Prepares a cluster's data directory: a new plan and calibration, or those of an earlier run."""

import hashlib
import math
import multiprocessing
import os
import signal
import socket
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from gammamesh.engine import (
    CalibrationPeak,
    Geometry,
    calibrate_region,
    find_calibration_peaks,
    find_sources,
    merge_calibrations,
    merge_peaks,
    read_levels,
    remove_explained_faults,
)
from gammamesh.importers.site_columns import parse_mast
from gammamesh.model.config import Config
from gammamesh.model.decision import Source
from gammamesh.model.errors import InputError
from gammamesh.model.plan import ProcessPlan
from gammamesh.model.site import RegionLayout, Site
from gammamesh.planning.deployment.plan_files import (
    get_plan_path,
    read_calibration,
    read_process_plan,
    read_record,
    write_calibration,
    write_deployment,
    write_plans,
    write_record,
)
from gammamesh.planning.deployment.planner import plan_deployment
from gammamesh.region.log.archive import read_last_time_s
from gammamesh.runtime import resources
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.kernels import load_kernels
from gammamesh.storage.database import FILE_NAME, NodeDatabase
from gammamesh.storage.errors import StorageError

MANIFEST_FILE_NAME = "launch.manifest"
RESUME_MARGIN_S = 5
"""A replica stores readings that are at most 3 s ahead of its clock."""
REGIONS_PER_WORKER = 8
MAX_PARALLEL_COUNT_TOTAL = 1 << 28
"""The seconds times slots that all workers calibrate at once, which take about 6 GB."""

CalibrationSource = Callable[[list[int]], NDArray[np.int32]]
"""Returns the source-free counts [seconds, detectors] of the given site rows."""


class Calibration(NamedTuple):
    """`states` are by region. `peaks` are the possible sources among the learned levels.

    `arrivals` are the sources that arrived during the counts.
    """

    states: dict[int, bytes]
    peaks: list[CalibrationPeak]
    arrivals: list[Source]


_worker_job: Callable[[int], Calibration]


@dataclass(frozen=True, kw_only=True)
class SiteInputs:
    """A site and its calibration counts, which cover [`first_s`, `start_s`)."""

    site: Site
    config: Config
    first_s: int
    start_s: int
    read_calibration_counts: CalibrationSource

    def compute_digest(self, encoded_config: msgspec.Raw) -> str:
        site = self.site
        identity = (site.ids, site.crs, encoded_config, self.first_s, self.start_s)
        digest = hashlib.sha256(msgspec.msgpack.encode(identity))
        digest.update(np.array([site.x_m, site.y_m, site.height_m]).tobytes())
        if site.efficiency is not None:
            digest.update(site.efficiency.tobytes())
        if site.masts or site.places:
            digest.update(msgspec.msgpack.encode((site.masts, site.places)))
        if site.yards and any(site.yards):
            digest.update(bytes(site.yards))
        return digest.hexdigest()


class Manifest(msgspec.Struct, frozen=True):
    """Written last, so it marks a complete plan. `end_s` bounds the site time of past runs."""

    digest: str
    process_names: list[str]
    end_s: int


class _EncodedPlan(msgspec.Struct):
    """A plan's configuration as it was written, so without the keys of later releases."""

    config: msgspec.Raw


def plan_cluster(
    directory: Path, inputs: SiteInputs, node_count: int | None, speed: float
) -> tuple[ProcessPlan, ...]:
    """Write the plan of a new cluster on loopback ports into `directory`."""
    planner, detector_count = inputs.config.planner, len(inputs.site.ids)
    region_count = math.ceil(detector_count / planner.detectors_per_region)
    if node_count is None:
        node_count = resources.choose_node_limit(region_count, planner.replica_count)
    ports = resources.PortAllocator()
    deployment = plan_deployment(
        inputs.site,
        inputs.config,
        node_count=node_count,
        detector_host_count=resources.choose_detector_host_count(detector_count, speed),
        assign_endpoint=lambda *_: (resources.LOOPBACK, ports.allocate_port(socket.SOCK_DGRAM)),
        nonce_source=os.urandom,
    )
    write_deployment(directory, deployment)
    return deployment.processes


def calibrate_cluster(
    directory: Path, inputs: SiteInputs, layouts: tuple[RegionLayout, ...]
) -> None:
    write_calibrations(directory, compute_calibration(directory, inputs, layouts))


def write_calibrations(directory: Path, calibration: Calibration) -> None:
    for region, state in calibration.states.items():
        write_calibration(directory, region, state)


def compute_calibration(
    directory: Path,
    inputs: SiteInputs,
    layouts: tuple[RegionLayout, ...],
    should_find_arrivals: bool = False,
) -> Calibration:
    """Calibrate each region, on all cores. Nothing is written.

    A detector without counts keeps its level in the calibration that `directory` has.
    `should_find_arrivals` also scores the counts, which takes several times as long.
    """

    def calibrate(index: int) -> Calibration:
        layout, config = layouts[index], inputs.config.detection
        counts = inputs.read_calibration_counts([spec.index for spec in layout.detectors])
        # A new district's counts must not replace the other regions' calibrations.
        if not (counts[:, layout.list_owned_slots(layout.region)] >= 0).any():
            return Calibration({}, [], [])
        state = calibrate_region(layout, config, counts, inputs.first_s)
        if (earlier := read_calibration(directory, layout.region)) is not None:
            state = merge_calibrations(layout, earlier, state)
        peaks = find_calibration_peaks(
            Geometry(layout, config), read_levels(state), config.target_strength_cps
        )
        arrivals = find_sources(layout, config, counts) if should_find_arrivals else []
        state = remove_explained_faults(layout, config, state, arrivals)
        return Calibration({layout.region: state}, peaks, arrivals)

    load_kernels()
    if inputs.start_s == inputs.first_s or not layouts:
        return Calibration({}, [], [])
    # The first region loads every kernel, which the forked workers then share.
    first = calibrate(0)
    worker_count = min(resources.count_cores(), math.ceil(len(layouts) / REGIONS_PER_WORKER))
    count_total = (inputs.start_s - inputs.first_s) * max(len(item.detectors) for item in layouts)
    worker_count = min(worker_count, max(MAX_PARALLEL_COUNT_TOTAL // count_total, 1))
    # A worker would lose a SIGTERM that came before it reset its handlers, and never be joined.
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT, signal.SIGTERM])
    try:
        pool = multiprocessing.get_context("fork").Pool(worker_count, _start_worker, [calibrate])
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
    with pool:
        results = [first, *pool.map(_run_worker_job, range(1, len(layouts)))]
    return Calibration(
        {region: state for item in results for region, state in item.states.items()},
        merge_peaks(peak for item in results for peak in item.peaks),
        [source for item in results for source in item.arrivals],
    )


def write_manifest(
    directory: Path, inputs: SiteInputs, plans: tuple[ProcessPlan, ...], end_s: int
) -> None:
    manifest = Manifest(
        _compute_digest(directory, inputs, plans), [plan.name for plan in plans], end_s
    )
    write_record(directory / MANIFEST_FILE_NAME, manifest)


def read_earlier_plans(
    directory: Path, inputs: SiteInputs, node_count: int | None
) -> tuple[tuple[ProcessPlan, ...], int] | None:
    """Return the plans in `directory` and their manifest's `end_s`, or None if there are none."""
    if not (directory / MANIFEST_FILE_NAME).exists():
        return None
    manifest = read_record(directory / MANIFEST_FILE_NAME, Manifest)
    plans = tuple(read_process_plan(directory, name) for name in manifest.process_names)
    # Earlier releases took a marker of a missing value for the name of a mast.
    as_stated = replace(inputs, site=replace(inputs.site, masts=inputs.site.stated_masts))
    variants = (inputs, as_stated) if inputs.site.stated_masts else (inputs,)
    digests = [_compute_digest(directory, variant, plans) for variant in variants]
    if manifest.digest not in digests or _find_desk(plans).config != inputs.config:
        raise InputError(
            f"{directory.parent}: holds a cluster with another site, --config or --calibration-s; "
            "pass the same ones to resume it, or choose a new --data directory"
        )
    planned_count = sum(plan.role == "node" for plan in plans)
    replica_total = sum(len(plan.replicas) for plan in plans)
    if node_count is not None and min(node_count, replica_total) != planned_count:
        raise InputError(f"{directory.parent}: holds a cluster with --nodes {planned_count}")
    for plan in plans:
        if not resources.is_port_free(plan.udp_port, socket.SOCK_DGRAM):
            raise InputError(
                f"{directory.parent}: UDP port {plan.udp_port} of {plan.name} is in use; "
                "is that process still running?"
            )
    return plans, manifest.end_s


def remove_missing_masts(
    directory: Path, plans: tuple[ProcessPlan, ...]
) -> tuple[ProcessPlan, ...]:
    """Rewrite the `plans` in which an earlier release made a mast of a marker such as NULL."""

    def correct_layout(layout: RegionLayout) -> RegionLayout:
        specs = (structs.replace(spec, mast=parse_mast(spec.mast)) for spec in layout.detectors)
        return structs.replace(layout, detectors=tuple(specs))

    def correct_plan(plan: ProcessPlan) -> ProcessPlan:
        desk = plan.desk
        if desk is not None:
            desk = structs.replace(desk, layouts=tuple(map(correct_layout, desk.layouts)))
        replicas = (
            structs.replace(replica, layout=correct_layout(replica.layout))
            for replica in plan.replicas
        )
        return structs.replace(plan, desk=desk, replicas=tuple(replicas))

    corrected = tuple(map(correct_plan, plans))
    write_plans(directory, [new for new, old in zip(corrected, plans, strict=True) if new != old])
    return corrected


def find_resume_time(data_directories: list[Path], clock: SiteClock) -> int:
    """Return a site time after every reading that the run under `clock` stored."""
    times_s = [clock.site_origin_s]
    for path in chain(*(directory.rglob(FILE_NAME) for directory in data_directories)):
        # Its node sets an unreadable database aside, and its peers hold the same log.
        with suppress(StorageError), closing(NodeDatabase.open_read_only(path.parent)) as database:
            stores = map(database.get_store, database.list_regions())
            times_s += [read_last_time_s(store) + 1 for store in stores]
    return math.ceil(max(times_s)) + RESUME_MARGIN_S


def _find_desk(plans: tuple[ProcessPlan, ...]) -> ProcessPlan:
    """Only a desk's plan holds the whole configuration."""
    return next(plan for plan in plans if plan.desk)


def _compute_digest(directory: Path, inputs: SiteInputs, plans: tuple[ProcessPlan, ...]) -> str:
    path = get_plan_path(directory, _find_desk(plans).name)
    return inputs.compute_digest(read_record(path, _EncodedPlan).config)


def _start_worker(job: Callable[[int], Calibration]) -> None:
    global _worker_job
    _worker_job = job
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])


def _run_worker_job(index: int) -> Calibration:
    return _worker_job(index)
