"""Converts a cluster's plan, responses and disks into history records.

This is the only module of the package that uses the cluster's code, to decode its stored logs.
"""

import hashlib
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from gammamesh.evaluation.history.events import (
    DISTURBANCE_INTERVAL_S,
    Batch,
    Decision,
    Manifest,
    Receipt,
    Source,
    Status,
)
from gammamesh.evaluation.history.files import write_log, write_stamps
from gammamesh.evaluation.history.tables import ReplicaLog, Stamps, pack_keys
from gammamesh.evaluation.traffic import Traffic
from gammamesh.model.plan import DeskPlan, ProcessPlan
from gammamesh.model.site import RegionLayout, Site
from gammamesh.region.log.received_ranges import ReceivedRangeIndex
from gammamesh.region.log.store import RegionStore, decode_segment
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.sources import compute_excess
from gammamesh.simulator.ground_truth.world import World
from gammamesh.storage.database import NodeDatabase
from gammamesh.storage.errors import StorageError

ARRIVAL_FIELDS = ("received_s", "received_at")
BACKGROUND_SAMPLE_S = 120
"""The median over this duration excludes the shadows of passing vehicles."""
MIN_EXCESS_CPS = 0.1
HISTORY_COLUMNS = np.dtype([("event", "S5"), ("values", np.float64, 4)])


def build_manifest(
    desk: DeskPlan, scenario: Scenario, world: World, target_strength_cps: float
) -> Manifest:
    """`world` holds all detectors of `scenario`."""
    scored = (spec for layout in desk.layouts for spec in layout.detectors)
    specs = sorted(set(scored), key=lambda spec: spec.index)
    if len(specs) != scenario.detector_count:
        raise ValueError(f"{len(specs)} of {scenario.detector_count} detectors are planned")
    background_cps = world.compute_background(scenario.calibration_s, BACKGROUND_SAMPLE_S)
    excesses_cps = (
        compute_excess(source, world.detectors, np.zeros(1))[0].tolist()
        for source in scenario.sources
    )
    return Manifest(
        detector_ids=[spec.id for spec in specs],
        detector_regions=[spec.region for spec in specs],
        region_bounds_m=[layout.bounds_m for layout in desk.layouts],
        node_names=[list(names) for names in desk.node_names],
        desk_count=2,
        sources=list(scenario.sources),
        background_cps=np.median(background_cps, axis=0).tolist(),
        excess_cps=[
            {detector: rate for detector, rate in enumerate(rates) if rate >= MIN_EXCESS_CPS}
            for rates in excesses_cps
        ],
        target_strength_cps=target_strength_cps,
        start_s=scenario.calibration_s,
        end_s=scenario.duration_s,
    )


def add_disturbances(manifest: Manifest, site: Site, scenario: Scenario, traffic: Traffic) -> None:
    """Record `traffic` in `manifest`, with the rates that it and the rain of `scenario` add."""
    manifest.traffic = traffic
    if not (traffic.legs or traffic.stacks or scenario.showers or scenario.rain_series):
        return
    world = World(site, traffic.extend_scenario(msgspec.structs.replace(scenario, sources=())))
    detectors = sorted(set().union(*manifest.excess_cps))
    rates_cps = [
        world.compute_rates(first_s, DISTURBANCE_INTERVAL_S)[:, detectors].mean(axis=0)
        for first_s in range(manifest.start_s, manifest.end_s, DISTURBANCE_INTERVAL_S)
    ]
    excess_cps = np.array(rates_cps) - np.take(manifest.background_cps, detectors)
    manifest.disturbance_cps = dict(zip(detectors, excess_cps.T.round(2).tolist(), strict=True))


def convert_status(record: Mapping[str, Any]) -> Status:
    return Status(*(record[name] for name in Status.__struct_fields__))


def convert_decision(record: Mapping[str, Any]) -> tuple[Receipt, Decision]:
    """Split a decision in the public JSON form into its arrival and its content."""
    content = {name: value for name, value in record.items() if name not in ARRIVAL_FIELDS}
    digest = hashlib.blake2s(msgspec.json.encode(content, order="sorted"), digest_size=8)
    content["digest"] = digest.hexdigest()
    content["sources"] = msgspec.convert(record["sources"], list[Source])
    content["batches"] = [Batch(**batch) for batch in record["batches"]]
    decision = Decision(**{name: content[name] for name in Decision.__struct_fields__})
    receipt = Receipt(decision.region, decision.sequence, decision.digest, record["received_s"])
    return receipt, decision


def read_replica_log(store: RegionStore, layout: RegionLayout) -> ReplicaLog:
    """Decode the archive and the log behind it. Segments may overlap, so entries count once."""
    entries: dict[int, np.ndarray] = {}
    for first_index, ledger_state, run in _list_entry_runs(store):
        ledger = ReceivedRangeIndex.from_state(ledger_state)
        for log_index, data in enumerate(run, first_index):
            readings = np.array(ledger.apply(data), np.int64).reshape(-1, 3)
            entries[log_index] = np.column_stack([readings, np.full(len(readings), log_index)])
    slots, times_s, counts, log_indexes = np.vstack([np.empty((0, 4), int), *entries.values()]).T
    first_times_s, corrections_s, _ = np.array(ledger.timeline.corrections).T
    times_s = times_s - corrections_s[np.searchsorted(first_times_s, times_s, "right") - 1]
    keys = pack_keys(np.array([spec.index for spec in layout.detectors])[slots], times_s)
    order = np.argsort(keys, kind="stable")
    stored = store.load()[0]
    commit_index = max(stored.commit_index, stored.snapshot_position.log_index)
    entry_indexes = np.array(sorted(index for index in entries if index <= commit_index), np.int64)
    return ReplicaLog(keys[order], counts[order], log_indexes[order], entry_indexes)


def collect_files(plan: ProcessPlan, data_directory: Path, history_directory: Path) -> None:
    """Add what the stopped process `plan` left on its disk. An unreadable disk adds nothing."""
    if plan.role == "detectors":
        table = np.loadtxt(data_directory / "history.csv", HISTORY_COLUMNS, delimiter=",", ndmin=1)
        rows = np.column_stack([table["event"] == b"ack", table["values"]])
        write_stamps(history_directory, plan.name, Stamps.from_events(rows))
    elif plan.role == "node":
        try:
            database = NodeDatabase.open_read_only(data_directory)
        except StorageError:
            return
        for replica in plan.replicas:
            log = read_replica_log(database.get_store(replica.layout.region), replica.layout)
            write_log(history_directory, replica.layout.region, replica.rank, log)
        database.close()


def _list_entry_runs(store: RegionStore) -> Iterator[tuple[int, bytes | None, list[bytes]]]:
    """Yield (first log index, ledger state before it, consecutive entries)."""
    stored, checkpoint = store.load()
    last_index = stored.snapshot_position.log_index
    while last_index > 0 and (segment := store.find_segment((1, last_index))) is not None:
        if segment.data:
            yield segment.first_index, *decode_segment(segment.data)
        last_index = segment.first_index - 1
    yield (
        stored.snapshot_position.log_index + 1,
        checkpoint.ledger_state if checkpoint else None,
        [entry.data for entry in stored.entries],
    )
