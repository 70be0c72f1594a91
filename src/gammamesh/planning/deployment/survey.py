"""Tables for installers: the hosts template, and where each region and fusion node is."""

import csv
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TextIO

from gammamesh.planning.deployment.processes import Placement
from gammamesh.planning.files.hosts_file import Host
from gammamesh.planning.files.table import escape_formula
from gammamesh.planning.topology.network import Network, list_active_specs

DEFAULT_UDP_PORT = 8610


def write_hosts_template(file: TextIO, network: Network) -> None:
    """Write a hosts file with a row for every device, lacking only hosts and failure domains."""
    rows: list[Sequence[object]] = [
        (f"desk-{index}", "desk", "", DEFAULT_UDP_PORT, "", "", "", "", "") for index in range(2)
    ]
    for region, topology in enumerate(network.topologies):
        for rank, position_m in enumerate(topology.node_positions):
            name = f"node-{region * len(topology.node_positions) + rank}"
            rows.append((name, "node", "", DEFAULT_UDP_PORT, "", region, "", *position_m))
    for spec in (spec for layout in network.layouts for spec in list_active_specs(layout)):
        name = f"detector-{spec.index}"
        rows.append((name, "detector", "", DEFAULT_UDP_PORT, "", "", spec.id, spec.x_m, spec.y_m))
    _write_table(file, "name,role,host,udp_port,failure_domain,region,detector_id,x_m,y_m", rows)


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
            escape_formula(spec.mast),
            escape_formula(spec.place),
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
        "detectors.csv": ("id,x_m,y_m,height_m,region,name,efficiency,mast,place", detectors),
    }
    directory.mkdir(exist_ok=True)
    for file_name, (header, rows) in tables.items():
        with (directory / file_name).open("w", encoding="utf-8", newline="") as file:
            _write_table(file, header, rows)


def _write_table(file: TextIO, header: str, rows: Iterable[Sequence[object]]) -> None:
    writer = csv.writer(file, lineterminator="\n")
    writer.writerow(header.split(","))
    writer.writerows(
        [round(cell, 2) if isinstance(cell, float) else cell for cell in row] for row in rows
    )
