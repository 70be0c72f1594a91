"""The master plan: all that is needed to write any process's plan again, or to revise it."""

from pathlib import Path

from msgspec import Struct, structs

from gammamesh.importers.hosts_file import Host
from gammamesh.model.address import get_replica_address, is_desk, is_detector
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.detector_order import order_detector_restarts
from gammamesh.planning.deployment.exercise import has_simulated_detectors
from gammamesh.planning.deployment.placement import place_stations, replace_keys
from gammamesh.planning.deployment.plan_files import (
    MASTER_FILE_NAME,
    get_plan_path,
    list_changed_plans,
    read_record,
    write_plans,
    write_record,
)
from gammamesh.planning.deployment.processes import Deployment, Placement, build_deployment
from gammamesh.planning.deployment.restarts import Restarts, record_restarts
from gammamesh.planning.deployment.retired_links import Revision, list_retired_links
from gammamesh.planning.deployment.survey import write_survey
from gammamesh.planning.deployment.units import write_units
from gammamesh.planning.topology.network import Network


class MasterPlan(Struct, frozen=True):
    """It holds the secret of every key, so it stays on the planning machine."""

    network: Network
    placement: Placement
    hosts: list[Host]

    @property
    def is_exercise(self) -> bool:
        return self.network.config.desk.exercise or has_simulated_detectors(
            self.hosts, self.placement.detector_names
        )

    def build_deployment(self) -> Deployment:
        endpoints = {host.name: (host.host, host.udp_port) for host in self.hosts}
        return build_deployment(
            self.network,
            self.placement,
            lambda name, _: endpoints[name],
            is_exercise=self.is_exercise,
        )


def create_master(
    network: Network, hosts: list[Host], previous: MasterPlan | None, replaced_names: set[str]
) -> MasterPlan:
    """Place `network` on `hosts`. In a revision, replaced processes get new keys."""
    placement = place_stations(network, hosts, previous.placement if previous else None)
    if previous is not None:
        network = replace_keys(network, previous.placement, placement, replaced_names)
        old = Revision(previous.network, previous.placement.detector_names)
        links = list_retired_links(old, Revision(network, placement.detector_names), replaced_names)
        network = structs.replace(network, retired_links=links)
    return MasterPlan(network, placement, hosts)


def sort_restarts(previous: MasterPlan, master: MasterPlan, names: list[str]) -> list[str]:
    """Order `names` as desks, nodes, detectors, with the nodes that replace others first.

    A peer that restarts can then recover through the new node, without waiting for the witnesses.
    """
    old_generations = previous.network.key_generations
    priorities: dict[str, int] = {}
    for address, name in master.placement.list_process_names().items():
        is_successor = master.network.key_generations.get(address) != old_generations.get(address)
        priority = (
            0 if is_desk(address) else 3 if is_detector(address) else 1 if is_successor else 2
        )
        priorities[name] = min(priority, priorities.get(name, priority))
    indexes: dict[str, int] = {}
    if any(host.role == "detector" for host in master.hosts):
        relinked_names = order_detector_restarts(
            previous.build_deployment(), master.build_deployment()
        )
        indexes = {name: index for index, name in enumerate(relinked_names)}
    return sorted(names, key=lambda name: (priorities[name], indexes.get(name, -1)))


def list_relinked_regions(previous: MasterPlan, master: MasterPlan) -> list[int]:
    """Return the regions with a node that peers with the `previous` plan cannot reach."""

    def list_endpoints(plan: MasterPlan) -> list[list[tuple[str, int, int]]]:
        hosts = {host.name: (host.host, host.udp_port) for host in plan.hosts}
        generations = plan.network.key_generations
        return [
            [
                (*hosts[name], generations.get(get_replica_address(region, rank), 0))
                for rank, name in enumerate(names)
            ]
            for region, names in enumerate(plan.placement.node_names)
        ]

    endpoints = list_endpoints(master)
    return [
        region for region, old in enumerate(list_endpoints(previous)) if old != endpoints[region]
    ]


def read_master(directory: Path) -> MasterPlan:
    return read_record(directory / MASTER_FILE_NAME, MasterPlan)


def check_unplanned(directory: Path) -> None:
    """Raise InputError if a new plan in `directory` would overwrite keys."""
    if (directory / MASTER_FILE_NAME).exists() or any(directory.glob("*.plan")):
        raise InputError(
            f"{directory}: already holds a plan, whose keys would be lost; "
            "pass --revise to change it, or choose another directory"
        )


def write_plan_directory(
    directory: Path, master: MasterPlan, previous: MasterPlan | None
) -> Restarts:
    """Write `master` and all that derives from it. Return the restarts since `previous`.

    Those are stored first, until `clear_restarts`, and then the master, so that after an
    interruption a revision completes the other files and lists the same restarts.
    """
    hosts = {host.name: host for host in master.hosts}
    plans, restarts = list_changed_plans(directory, master.build_deployment()), Restarts()
    current_names = dict.fromkeys(master.placement.list_process_names().values())
    removed_names = sorted({path.stem for path in directory.glob("*.plan")} - current_names.keys())
    if previous is not None:
        added_names = current_names.keys() - previous.placement.list_process_names().values()
        restarts = record_restarts(
            directory,
            Restarts([plan.name for plan in plans], list(added_names), removed_names),
            sort_restarts(previous, master, list(current_names)),
        )
    write_record(directory / MASTER_FILE_NAME, master, durable=True)
    write_plans(directory, plans)
    try:
        for name in removed_names:
            get_plan_path(directory, name).unlink()
        write_survey(directory / "survey", master.network, master.placement, hosts)
        write_units(directory / "systemd", {hosts[name].role for name in current_names})
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}") from None
    return restarts
