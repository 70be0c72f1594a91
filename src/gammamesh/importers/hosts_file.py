"""Hosts files: one process a row, with its address and failure domain."""

import ipaddress
import re
from pathlib import Path
from typing import Literal, get_args

from msgspec import Struct

from gammamesh.importers.formulas import unescape_formula
from gammamesh.importers.numbers import NumberParser
from gammamesh.importers.site_columns import MAX_DETECTOR_COUNT
from gammamesh.importers.table import MISSING_MARKERS, Header, Table, clean_id, open_table
from gammamesh.model.errors import InputError

MAX_SIZE_BYTES = 512 * MAX_DETECTOR_COUNT
"""The largest site has a row for each detector, with long names and ids."""
REQUIRED_COLUMNS = ("name", "role", "host", "udp_port")
OPTIONAL_COLUMNS = ("failure_domain", "region", "detector_id", "x_m", "y_m")
# Names become file names and systemd unit names.
NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")
HOST_NAME_PATTERN = re.compile(r"(?=.*[a-z])[a-z0-9]([a-z0-9.-]{0,251}[a-z0-9])?")

HostRole = Literal["node", "desk", "detector", "detectors"]
NodePositions = dict[str, tuple[float, float]]
"""(x_m, y_m) by process name."""


class Host(Struct, frozen=True):
    """One process. `location` is its file and line, for messages.

    A node with a `region` hosts only that region. A `detector` is the real device
    `detector_id`; a `detectors` process simulates those that have no row.
    """

    name: str
    role: HostRole
    host: str
    udp_port: int
    failure_domain: str = ""
    region: int | None = None
    detector_id: str = ""
    location: str = ""


def read_hosts(path: Path) -> tuple[list[Host], NodePositions]:
    """Return the rows, and the positions that the rows of nodes with a `region` state."""
    expected_header = ",".join((*REQUIRED_COLUMNS, "failure_domain"))
    with open_table(path, _is_hosts_header, expected_header, MAX_SIZE_BYTES) as table:
        columns = {name: table.find_column(name) for name in REQUIRED_COLUMNS + OPTIONAL_COLUMNS}
        hosts, positions_m, parser = [], {}, NumberParser(table)
        for line, row in table.read_rows():
            cells = {name: "" if index is None else row[index] for name, index in columns.items()}
            host = _parse_host(table, line, cells)
            hosts.append(host)
            axes = [axis for axis in ("x_m", "y_m") if cells[axis].lower() not in MISSING_MARKERS]
            if host.region is not None and len(axes) == 2:
                x_m, y_m = (parser.parse_number(line, axis, cells[axis]) for axis in axes)
                positions_m[host.name] = x_m, y_m
    for role in ("node", "desk"):
        if not any(host.role == role for host in hosts):
            raise InputError(f"{path}: no row has the role {role}")
    _check_conflicts(hosts)
    return hosts, positions_m


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _is_hosts_header(header: Header) -> bool:
    return all(map(header.has_column, REQUIRED_COLUMNS))


def _is_valid_host(host: str) -> bool:
    try:
        address = ipaddress.IPv4Address(host)
    except ValueError:
        return HOST_NAME_PATTERN.fullmatch(host) is not None
    return not (address.is_unspecified or address.is_multicast)


def _parse_host(table: Table, line: int, cells: dict[str, str]) -> Host:
    name, host, port, region = (
        cells["name"],
        cells["host"].lower(),
        cells["udp_port"].removesuffix(".0"),
        cells["region"].removesuffix(".0"),
    )
    roles: dict[str, HostRole] = {role: role for role in get_args(HostRole)}
    role = roles.get(cells["role"].lower())
    if not NAME_PATTERN.fullmatch(name):
        cause = f"name {name[:80]!r} must be 1 to 64 letters, digits, '_', '.' or '-'"
    elif role is None:
        cause = f"role {cells['role'][:80]!r} is not one of {', '.join(roles)}"
    elif not _is_valid_host(host):
        cause = f"host {host[:80]!r} is neither a unicast IPv4 address nor a host name"
    elif not (re.fullmatch("[0-9]{1,5}", port) and 0 < int(port) < 65536):
        cause = f"udp_port {port[:80]!r} is not an integer from 1 to 65535"
    elif role == "node" and not cells["failure_domain"]:
        cause = f"node {name} has no failure_domain"
    elif region and not (role == "node" and re.fullmatch("[0-9]{1,9}", region)):
        cause = f"region {region[:80]!r} must be a region number, on a node's row"
    else:
        return Host(
            name=name,
            role=role,
            host=host,
            udp_port=int(port),
            failure_domain=" ".join(unescape_formula(cells["failure_domain"]).casefold().split()),
            region=int(region) if region else None,
            detector_id=(clean_id(cells["detector_id"]) or name) if role == "detector" else "",
            location=f"{table.path}, line {line}",
        )
    raise table.build_error(line, cause)


def _check_conflicts(hosts: list[Host]) -> None:
    seen: dict[str, Host] = {}
    machines: dict[str, Host] = {}
    for host in hosts:
        values = [f"name {host.name.lower()}", f"address {host.host}:{host.udp_port}"]
        if host.detector_id:
            values.append(f"detector {host.detector_id!r}")
        for value in values:
            if (first := seen.setdefault(value, host)) is not host:
                raise InputError(f"{host.location}: duplicate {value}, first at {first.location}")
        if is_loopback(host.host) != is_loopback(hosts[0].host):
            raise InputError(
                f"{host.location}: {host.host} and {hosts[0].host} cannot reach each other; "
                "use loopback addresses for all processes or for none"
            )
        if host.role == "node" and not is_loopback(host.host):
            first = machines.setdefault(host.host, host)
            if first.failure_domain != host.failure_domain:
                raise InputError(
                    f"{host.location}: host {host.host} is in failure domain "
                    f"{host.failure_domain!r} here and in {first.failure_domain!r} at "
                    f"{first.location}; one machine is one failure domain"
                )
