"""`gammamesh console`."""

import time
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from msgspec import structs

from gammamesh.audit.files import NodeFiles
from gammamesh.desk.credentials import load_credentials, read_json
from gammamesh.desk.geography import Geography
from gammamesh.desk.http.server import open_listener
from gammamesh.desk.link.stored import StoredLink
from gammamesh.desk.process import run_desk
from gammamesh.desk.service import DeskOptions
from gammamesh.desk.site_map import read_outlines
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.plan_files import read_desk_plan
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.files import write_json
from gammamesh.runtime.preparation import find_resume_time
from gammamesh.runtime.udp import UdpRunner
from gammamesh.simulator.cluster import DEFAULT_PORT, lock_directory
from gammamesh.simulator.processes import ClusterFile
from gammamesh.storage.errors import StorageError


def run_command(
    directory: Annotated[
        Path, typer.Argument(metavar="DIR", help="The data directory of `up` or `demo`.")
    ],
    port: Annotated[int, typer.Option(min=0, max=65535, help="0 picks a free one.")] = DEFAULT_PORT,
) -> None:
    """Open a finished run in the console. No node starts, and nothing is announced."""
    if not (directory / "cluster.json").exists():
        raise InputError(f"{directory}: has no cluster.json; expected the --data of `up` or `demo`")
    with lock_directory(directory):
        cluster = read_json(directory / "cluster.json", ClusterFile)
        plan, desk_plan = read_desk_plan(directory / "plan")
        desk_config = structs.replace(plan.config.desk, webhook_url=None, tak_url=None)
        config = structs.replace(plan.config, desk=desk_config)
        plan = structs.replace(plan, udp_port=0, routes={}, config=config)
        geography = Geography(desk_plan.layouts, desk_plan.crs)
        command = next(record.command for record in cluster.processes if record.name == plan.name)
        outline_path = _find_outlines(command, directory)
        options = DeskOptions(
            deployment_id=plan.deployment_id,
            credentials=load_credentials(directory),
            has_simulated_detectors=True,
            outlines=read_outlines(outline_path, geography) if outline_path else [],
        )
        listener = open_listener("127.0.0.1", port)
        with suppress(OSError):  # Other commands find the console through this file.
            write_json(directory / "cluster.json", structs.replace(cluster, desk_url=listener.url))
        end_s = find_resume_time(
            [directory / name for name in desk_plan.node_names[0]], cluster.clock
        )
        clock = SiteClock(1.0, end_s, time.time(), cluster.clock)
        typer.echo(f"Console: {listener.url}/#token={options.credentials.operator_token}")
        with closing(NodeFiles(plan, [directory])) as files:
            try:
                run_desk(
                    plan,
                    geography,
                    options,
                    listener,
                    directory / plan.name,
                    lambda plan: UdpRunner(plan, clock),
                    partial(StoredLink, files),
                )
            except* StorageError as errors:
                raise SystemExit(f"gammamesh: {errors.exceptions[0]}") from None


def _find_outlines(command: list[str], directory: Path) -> Path | None:
    """Return the file that `demo` wrote, also if its directory has moved since."""
    if "--outlines" not in command:
        return None
    return directory / Path(command[command.index("--outlines") + 1]).name
