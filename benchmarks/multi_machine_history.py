"""Records and checks a history on separate machines, whose faults something else injects.

Run `benchmarks.multi_machine prepare --record-history` first. On the recording machine, which no
fault may hit, pass it a desk's `--host`. Then, with `python -m benchmarks.multi_machine_history`:

    start DIR --start-unix-s T --secrets SECRETS        on every other machine, and after its crash
    record DIR --start-unix-s T --secrets SECRETS --desk-url URL --desk-url URL
    collect DIR --host NAME                             on every other machine, once it has stopped
    add-faults DIR FAULTS                               with all DIR/history merged into one
    gammamesh chaos DIR --check

SECRETS is a directory with the desks' `credentials.json`, `certificate.pem` and `key.pem`. FAULTS
is a JSON list of `MachineFault`.
"""

import os
import shutil
from contextlib import closing
from itertools import permutations
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from gammamesh.desk.credentials import CREDENTIALS_FILE_NAME, load_credentials
from gammamesh.evaluation.chaos.readers import Recording
from gammamesh.evaluation.chaos.run import DRAIN_S
from gammamesh.evaluation.history.collection import build_manifest, collect_files
from gammamesh.evaluation.history.events import Fault, Recovery
from gammamesh.evaluation.history.files import EventWriter, write_truth
from gammamesh.importers.site_file import read_site
from gammamesh.model.address import get_desk_address, get_replica_address
from gammamesh.planning.deployment.plan_files import read_process_plan
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.files import write_json
from gammamesh.simulator.control import ControlDirectory, LinkCut
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World
from gammamesh.simulator.processes import ProcessGroup, ProcessRecord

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


def read_json(path: Path, document_type: type):
    return msgspec.json.decode(path.read_bytes(), type=document_type)


@application.command("start")
def start_machine(
    directory: Path,
    start_unix_s: StartOption,
    secrets: SecretsOption,
    listen_host: Annotated[str, typer.Option(help="For a desk's HTTPS.")] = "127.0.0.1",
) -> None:
    records = read_json(directory / "processes.json", list[ProcessRecord])
    for record in records:
        if record.role == "desk":
            Path(record.data_directory).mkdir(exist_ok=True)
            shutil.copy(secrets / CREDENTIALS_FILE_NAME, record.data_directory)
            record.command += ["--host", listen_host, "--tls-key", str(secrets / "key.pem")]
            record.command += ["--tls-certificate", str(secrets / "certificate.pem")]
    control = ControlDirectory(directory / "control")
    control.path.mkdir(exist_ok=True)
    ProcessGroup(directory / "logs").start_processes(records)
    if control.read_clock() is None:
        start_s = read_json(directory / "truth.json", Scenario).calibration_s
        clock = SiteClock(1.0, start_s, start_unix_s)
        clock.sleep_until(start_s)
        control.write_clock(clock)
        os.sync()


@application.command("record")
def record_readers(
    directory: Path,
    start_unix_s: StartOption,
    secrets: SecretsOption,
    desk_url: Annotated[list[str], typer.Option()],
) -> None:
    os.environ["SSL_CERT_FILE"] = str(secrets / "certificate.pem")
    scenario, history = read_json(directory / "truth.json", Scenario), directory / "history"
    records = read_json(directory / "processes.json", list[ProcessRecord])
    plan = read_process_plan(directory / "plan", records[0].name)
    world = World(read_site(directory / "site.csv"), scenario)
    manifest = build_manifest(plan.desk, scenario, world, plan.config.detection.target_strength_cps)
    manifest.clock_error_s = CLOCK_ERROR_S
    counts = world.draw_counts(manifest.start_s, manifest.end_s - manifest.start_s)
    write_truth(history, manifest, counts)
    clock = SiteClock(1.0, manifest.start_s, start_unix_s)
    ControlDirectory(history).write_clock(clock)
    clock.sleep_until(manifest.start_s)
    token = load_credentials(secrets).viewer_token
    with (
        closing(EventWriter(history, "readers")) as writer,
        Recording(manifest, desk_url, token, clock, writer),
    ):
        clock.sleep_until(manifest.end_s + DRAIN_S)


@application.command("collect")
def collect_machine(directory: Path, host: Annotated[str, typer.Option()]) -> None:
    addresses, history = [], directory / "history"
    history.mkdir(exist_ok=True)
    for record in read_json(directory / "processes.json", list[ProcessRecord]):
        plan = read_process_plan(directory / "plan", record.name)
        collect_files(plan, Path(record.data_directory), history)
        addresses += [detector.address for detector in plan.detectors]
        addresses += [get_replica_address(item.layout.region, item.rank) for item in plan.replicas]
        addresses += [get_desk_address(plan.desk.desk_index)] if plan.desk else []
    write_json(history / f"addresses-{host}.json", addresses)


@application.command("add-faults")
def add_faults(directory: Path, faults_path: Path) -> None:
    history = directory / "history"
    clock = ControlDirectory(history).read_clock()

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
