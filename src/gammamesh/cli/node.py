"""`gammamesh node`, and the options that all single-process commands share."""

import functools
from pathlib import Path
from typing import Annotated

import typer

from gammamesh.model.errors import InputError
from gammamesh.model.plan import ProcessPlan, Role
from gammamesh.planning.deployment.plan_files import read_process_plan
from gammamesh.runtime.udp import RunnerFactory, UdpRunner

PlanOption = Annotated[Path, typer.Option("--plan", help="The directory that `plan` wrote.")]
NameOption = Annotated[str, typer.Option(help="This process's name in the plan.")]
DataOption = Annotated[Path, typer.Option("--data", help="This process's data directory.")]
ControlOption = Annotated[
    Path | None,
    typer.Option(
        "--control",
        help="Simulated sites only: the directory with the site clock and injected faults. "
        "It also turns on emulated frame loss.",
    ),
]


def read_role_plan(plan_directory: Path, name: str, role: Role) -> ProcessPlan:
    plan = read_process_plan(plan_directory, name)
    if plan.role != role:
        raise InputError(f"--name {name}: its role is {plan.role}; run `gammamesh {plan.role}`")
    return plan


def select_runner(control_directory: Path | None) -> RunnerFactory:
    """Only --control loads the simulator, so a deployment cannot emulate loss or faults."""
    if control_directory is None:
        return UdpRunner
    from gammamesh.simulator.runner import join_cluster

    return functools.partial(join_cluster, control_directory)


def run_command(
    plan_directory: PlanOption,
    name: NameOption,
    data_directory: DataOption,
    control_directory: ControlOption = None,
    is_traced: Annotated[
        bool, typer.Option("--trace", help="Log every 5 s where the node's time goes.")
    ] = False,
) -> None:
    """Run one fusion node of a deployment."""
    # The other process commands import this module, and need no detection engine.
    from gammamesh.runtime.node import run_node

    plan = read_role_plan(plan_directory, name, "node")
    create_runner = select_runner(control_directory)
    run_node(plan, plan_directory, data_directory, create_runner, is_traced=is_traced)
