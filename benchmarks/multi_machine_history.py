"""Records and checks a history on separate machines, whose faults something else injects.

Run `benchmarks.multi_machine prepare --record-history` first. On the recording machine, which no
fault may hit, pass it a desk's `--host`. On every other machine, and after its crash, call
`benchmarks.multi_machine run --secrets SECRETS`. With `python -m benchmarks.multi_machine_history`:

    record DIR --start-unix-s T --secrets SECRETS --desk-url URL --desk-url URL
    collect DIR --host NAME                             on every other machine, once it has stopped
    add-faults DIR FAULTS                               with all DIR/history merged into one
    gammamesh chaos DIR --check

SECRETS is a directory with the desks' `credentials.json`, `certificate.pem` and `key.pem`. FAULTS
is a JSON list of `MachineFault`.
"""

import os
from contextlib import closing
from itertools import permutations, repeat
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import typer

from benchmarks.multi_machine import read_json
from benchmarks.workload import Load
from gammamesh.desk.credentials import load_credentials
from gammamesh.evaluation.chaos.readers import Recording
from gammamesh.evaluation.chaos.run import DRAIN_S
from gammamesh.evaluation.history.collection import add_disturbances, build_manifest, collect_files
from gammamesh.evaluation.history.events import Fault, Manifest, Recovery
from gammamesh.evaluation.history.files import EventWriter, write_truth
from gammamesh.evaluation.workers import start_workers
from gammamesh.importers.site_file import read_site
from gammamesh.model.address import get_desk_address, get_replica_address
from gammamesh.planning.deployment.plan_files import read_process_plan
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.files import write_json
from gammamesh.runtime.resources import count_cores
from gammamesh.simulator.control import ControlDirectory, LinkCut
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World
from gammamesh.simulator.processes import ProcessRecord

CLOCK_ERROR_S = 0.2

StartOption = Annotated[float, typer.Option(help="When the site clock starts, everywhere.")]
SecretsOption = Annotated[Path, typer.Option()]

application = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


class MachineFault(msgspec.Struct, forbid_unknown_fields=True):
    """`unix_times_s` holds the times of a `Fault`. The lists hold host names."""

    name: str
    unix_times_s: tuple[float, float, float]
    stopped: list[str] = []
    sides: list[list[str]] = []
    affected: list[str] = []
    recoveries: list[Recovery] = []


@application.command("record")
def record_readers(
    directory: Path,
    start_unix_s: StartOption,
    secrets: SecretsOption,
    desk_url: Annotated[list[str], typer.Option()],
    drain_s: Annotated[
        float, typer.Option(help="How long to read after the last count.")
    ] = DRAIN_S,
) -> None:
    os.environ["SSL_CERT_FILE"] = str(secrets / "certificate.pem")
    load, history = read_json(directory / "load.json", Load), directory / "history"
    records = read_json(directory / "processes.json", list[ProcessRecord])
    plan = read_process_plan(directory / "plan", records[0].name)
    site = read_site(directory / "site.csv")
    world = World(site, load.scenario)
    target_cps = plan.config.detection.target_strength_cps
    manifest = build_manifest(plan.desk, load.scenario, world, target_cps)
    manifest.clock_error_s = CLOCK_ERROR_S
    add_disturbances(manifest, site, load.scenario, load.traffic)
    write_truth(history, manifest, [])  # `add-faults` joins the detector hosts' counts.
    clock = SiteClock(1.0, manifest.start_s, start_unix_s)
    ControlDirectory(history).write_clock(clock)
    clock.sleep_until(manifest.start_s)
    token = load_credentials(secrets).viewer_token
    with (
        closing(EventWriter(history, "readers")) as writer,
        Recording(manifest, desk_url, token, clock, writer),
    ):
        clock.sleep_until(manifest.end_s + drain_s)


def collect_process(directory: Path, record: ProcessRecord) -> None:
    plan, history = read_process_plan(directory / "plan", record.name), directory / "history"
    collect_files(plan, Path(record.data_directory), history)
    if rows := [detector.address for detector in plan.detectors]:
        truth = read_json(directory / "truth.json", Scenario)
        world = World(read_site(directory / "site.csv"), truth, rows)
        counts = world.draw_counts(truth.calibration_s, truth.duration_s - truth.calibration_s)
        np.savez_compressed(history / f"counts-{plan.name}.npz", rows=rows, counts=counts)


@application.command("collect")
def collect_machine(directory: Path, host: Annotated[str, typer.Option()]) -> None:
    addresses, history = [], directory / "history"
    history.mkdir(exist_ok=True)
    records = read_json(directory / "processes.json", list[ProcessRecord])
    with start_workers(count_cores()) as pool:
        list(pool.map(collect_process, repeat(directory), records))
    for record in records:
        plan = read_process_plan(directory / "plan", record.name)
        addresses += [detector.address for detector in plan.detectors]
        addresses += [get_replica_address(item.layout.region, item.rank) for item in plan.replicas]
        addresses += [get_desk_address(plan.desk.desk_index)] if plan.desk else []
    write_json(history / f"addresses-{host}.json", addresses)


@application.command("add-faults")
def add_faults(directory: Path, faults_path: Path) -> None:
    history = directory / "history"
    clock = ControlDirectory(history).read_clock()
    parts = [np.load(path) for path in history.glob("counts-*.npz")]
    order = np.concatenate([part["rows"] for part in parts]).argsort()
    counts = np.hstack([part["counts"] for part in parts])[:, order]
    write_truth(history, read_json(history / "manifest.json", Manifest), counts)

    def list_addresses(hosts: list[str]) -> list[int]:
        paths = (history / f"addresses-{host}.json" for host in hosts)
        return [address for path in paths for address in read_json(path, list[int])]

    with closing(EventWriter(history, "faults")) as writer:
        for fault in read_json(faults_path, list[MachineFault]):
            requested_s, start_s, end_s = map(clock.convert_unix_time, fault.unix_times_s)
            sides = [frozenset(list_addresses(hosts)) for hosts in fault.sides]
            event = Fault(
                name=fault.name,
                requested_s=requested_s,
                start_s=start_s,
                end_s=end_s,
                stopped=list_addresses(fault.stopped),
                cuts=[LinkCut(*pair) for pair in permutations(sides, 2)],
                affected=list_addresses(fault.affected),
                recoveries=fault.recoveries,
            )
            writer.write_event(event)


if __name__ == "__main__":
    application()
