"""Keeps simulated and recorded counts out of deployments whose desks send `Actual` messages."""

from collections.abc import Iterable
from pathlib import Path

from msgspec import Raw, Struct

from gammamesh.importers.hosts_file import Host, is_loopback
from gammamesh.model.errors import InputError
from gammamesh.model.plan import ProcessPlan
from gammamesh.planning.deployment.plan_files import MASTER_FILE_NAME, get_plan_path, read_record


class _MasterRoles(Struct):
    """The fields of a `MasterPlan` that decode without importing the planner."""

    placement: tuple[Raw, dict[int, str], Raw]
    hosts: list[Host]


class _PlanMark(Struct):
    """`ProcessPlan.is_exercise`, which is None in a file from before that field."""

    is_exercise: bool | None = None


def has_simulated_detectors(hosts: Iterable[Host], detector_names: dict[int, str]) -> bool:
    """`detector_names` maps each detector's index to the name of its process."""
    simulator_names = {host.name for host in hosts if host.role == "detectors"}
    return not simulator_names.isdisjoint(detector_names.values())


def is_exercise_plan(plan_directory: Path, plan: ProcessPlan) -> bool:
    """A plan file from before `is_exercise` takes it from a master file in `plan_directory`.

    Without one, such a plan is an exercise if it is on loopback, as `plan --local` makes it.
    """
    if plan.is_exercise:
        return True
    if (path := plan_directory / MASTER_FILE_NAME).exists():
        master = read_record(path, _MasterRoles)
        _, detector_names, _ = master.placement
        return has_simulated_detectors(master.hosts, detector_names)
    plan_path = get_plan_path(plan_directory, plan.name)
    return is_loopback(plan.host) and read_record(plan_path, _PlanMark).is_exercise is None


def require_exercise(plan_directory: Path, plan: ProcessPlan) -> None:
    """Call this before a process sends counts that no counter has just measured.

    A desk on another machine may lack the master file, so only `plan.is_exercise` counts there.
    """
    if not (
        plan.is_exercise or (is_loopback(plan.host) and is_exercise_plan(plan_directory, plan))
    ):
        raise InputError(
            f"--name {plan.name}: its plan is not an exercise, so the desks would report simulated "
            "or recorded counts with the CAP status Actual. Set [desk] exercise = true or keep a "
            "hosts row with the role detectors, run `plan --revise`, and copy the changed plans"
        )
