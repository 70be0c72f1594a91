"""Tables for installers: the hosts template, and where each region and fusion node is."""

import csv
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TextIO

from msgspec import structs

from gammamesh.importers.formulas import escape_cell
from gammamesh.importers.hosts_file import Host
from gammamesh.importers.site_columns import SURVEY_HEADER
from gammamesh.planning.deployment.processes import Placement
from gammamesh.planning.topology.network import Network, list_active_specs

DEFAULT_UDP_PORT = 8610


def write_hosts_template(
    file: TextIO,
    network: Network,
    hosts: Sequence[Host] = (),
    node_names: Sequence[Sequence[str]] = (),
) -> None:
    """Write `hosts`, and a row that lacks its host and failure domain for each further device.

    `node_names` are the planned nodes, by region and rank. Retired detectors' rows are omitted.
    """
    specs = {spec.id: spec for layout in network.layouts for spec in list_active_specs(layout)}
    known_ids = {"", *specs, *network.unreachable_ids}
    rows = [host for host in hosts if host.detector_id in known_ids]
    if not hosts:
        rows += [Host(f"desk-{index}", "desk", "", DEFAULT_UDP_PORT) for index in range(2)]
    replica_count = network.config.planner.replica_count
    if not any(host.role == "node" and host.region is None for host in hosts):
        pinned_regions = {host.region for host in hosts}
        rows += [
            Host(f"node-{region * replica_count + rank}", "node", "", DEFAULT_UDP_PORT, "", region)
            for region in range(len(node_names), len(network.layouts))
            if region not in pinned_regions
            for rank in range(replica_count)
        ]
    if not any(host.role == "detectors" for host in hosts):
        listed_ids = {host.detector_id for host in hosts}
        rows += [
            Host(f"detector-{spec.index}", "detector", "", DEFAULT_UDP_PORT, detector_id=spec.id)
            for spec in specs.values()
            if spec.id not in listed_ids
        ]
    positions_m = _assign_node_positions(network, rows, node_names)

    def build_row(host: Host) -> Sequence[object]:
        position_m: Sequence[object] = positions_m.get(host, ("", ""))
        if spec := specs.get(host.detector_id):
            position_m = spec.x_m, spec.y_m
        return (*structs.astuple(host)[:-1], *position_m)

    header = "name,role,host,udp_port,failure_domain,region,detector_id,x_m,y_m"
    _write_table(file, header, map(build_row, rows))


def _assign_node_positions(
    network: Network, hosts: Sequence[Host], node_names: Sequence[Sequence[str]]
) -> dict[Host, tuple[float, float]]:
    """A node with a `region` keeps its rank in `node_names`, or else takes the first free one."""
    free = {
        region: dict(enumerate(topology.node_positions))
        for region, topology in enumerate(network.topologies)
    }
    nodes = {(host.name, host.region): host for host in hosts if host.role == "node"}
    positions_m = {}
    for region, names in enumerate(node_names):
        for rank, name in enumerate(names):
            if node := nodes.get((name, region)):
                positions_m[node] = free[region].pop(rank)
            elif (name, None) in nodes:
                del free[region][rank]
    for node in nodes.values():
        if node not in positions_m and node.region in free and (ranks := free[node.region]):
            positions_m[node] = ranks.pop(min(ranks))
    return positions_m


def write_survey(
    directory: Path, network: Network, placement: Placement, hosts: dict[str, Host]
) -> None:
    """Write regions.csv, nodes.csv and detectors.csv, a site file. They hold no secrets."""
    detectors = [
        (
            spec.id,
            spec.x_m,
            spec.y_m,
            spec.height_m,
            spec.region,
            placement.detector_names[spec.index],
            str(spec.efficiency),
            spec.mast,
            spec.place,
            "yes" if spec.is_yard else "no",
        )
        for layout in network.layouts
        for spec in list_active_specs(layout)
    ]
    regions = [
        (layout.region, *layout.bounds_m, len(list_active_specs(layout)))
        for layout in network.layouts
    ]
    nodes = [
        (name, hosts[name].host, hosts[name].failure_domain, region, rank, *position_m)
        for region, names in enumerate(placement.node_names)
        for rank, (name, position_m) in enumerate(
            zip(names, network.topologies[region].node_positions, strict=True)
        )
    ]
    tables: dict[str, tuple[str, Sequence[Sequence[object]]]] = {
        "regions.csv": ("region,min_x_m,min_y_m,max_x_m,max_y_m,detector_count", regions),
        "nodes.csv": ("name,host,failure_domain,region,rank,x_m,y_m", nodes),
        "detectors.csv": (SURVEY_HEADER, detectors),
    }
    directory.mkdir(exist_ok=True)
    for file_name, (header, rows) in tables.items():
        with (directory / file_name).open("w", encoding="utf-8", newline="") as file:
            _write_table(file, header, rows)


def _write_table(file: TextIO, header: str, rows: Iterable[Sequence[object]]) -> None:
    writer = csv.writer(file, lineterminator="\n")
    writer.writerow(header.split(","))
    writer.writerows(
        [round(cell, 2) if isinstance(cell, float) else escape_cell(cell) for cell in row]
        for row in rows
    )
