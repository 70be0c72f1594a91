"""Keeps simulated and recorded counts out of deployments whose desks send `Actual` messages."""

from collections.abc import Iterable
from pathlib import Path

from msgspec import Raw, Struct

from gammamesh.model.errors import InputError
from gammamesh.model.plan import ProcessPlan
from gammamesh.planning.deployment.plan_files import MASTER_FILE_NAME, read_record
from gammamesh.planning.files.hosts_file import Host


class _MasterRoles(Struct):
    """The fields of a `MasterPlan` that decode without importing the planner."""

    placement: tuple[Raw, dict[int, str], Raw]
    hosts: list[Host]


def has_simulated_detectors(hosts: Iterable[Host], detector_names: dict[int, str]) -> bool:
    """`detector_names` maps each detector's index to the name of its process."""
    simulator_names = {host.name for host in hosts if host.role == "detectors"}
    return not simulator_names.isdisjoint(detector_names.values())


def is_exercise_process(
    plan_directory: Path, plan: ProcessPlan, control_directory: Path | None
) -> bool:
    """Plan files from before `is_exercise` take it from a master file in `plan_directory`."""
    if plan.is_exercise or control_directory is not None:
        return True
    if not (path := plan_directory / MASTER_FILE_NAME).exists():
        return False
    master = read_record(path, _MasterRoles)
    _, detector_names, _ = master.placement
    return has_simulated_detectors(master.hosts, detector_names)


def require_exercise(
    plan_directory: Path, plan: ProcessPlan, control_directory: Path | None
) -> None:
    """Call this before a process sends counts that no counter has just measured."""
    if not is_exercise_process(plan_directory, plan, control_directory):
        raise InputError(
            f"--name {plan.name}: its plan is not an exercise, so the desks would report simulated "
            "or recorded counts with the CAP status Actual. Set [desk] exercise = true or keep a "
            "hosts row with the role detectors, run `plan --revise`, and copy the changed plans"
        )
