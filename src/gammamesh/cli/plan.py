"""`gammamesh plan`."""

import secrets
import sys
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from msgspec import structs

from gammamesh.model.errors import InputError
from gammamesh.model.reading import NO_READING
from gammamesh.model.site import Site
from gammamesh.planning.deployment.master import (
    MasterPlan,
    check_unplanned,
    read_master,
    write_plan_directory,
)
from gammamesh.planning.deployment.placement import list_local_hosts, place_stations, replace_keys
from gammamesh.planning.deployment.planner import pause_garbage_collection, plan_network
from gammamesh.planning.deployment.survey import write_hosts_template
from gammamesh.planning.files.config_file import read_config
from gammamesh.planning.files.count_file import read_counts
from gammamesh.planning.files.hosts_file import read_hosts
from gammamesh.planning.files.site_file import read_site
from gammamesh.planning.topology.network import SECRET_BYTES, Network, list_active_specs
from gammamesh.planning.topology.revision import Changes, revise_network
from gammamesh.planning.topology.routes import list_fragile_detectors, measure_tree
from gammamesh.runtime.preparation import SiteInputs, calibrate_cluster
from gammamesh.runtime.resources import count_cores

MAX_UNFORCED_SHARE = 0.1
"""Retiring or moving more of the detectors suggests the wrong site file."""
MAX_UNFORCED_COUNT = 5
MIN_UNIX_TIME_S = 1_000_000_000


@pause_garbage_collection()
def run_command(
    site_path: Annotated[Path, typer.Argument(metavar="SITE")],
    directory: Annotated[Path | None, typer.Argument(metavar="DIR")] = None,
    hosts_path: Annotated[
        Path | None, typer.Option("--hosts", help="CSV of processes and failure domains.")
    ] = None,
    template: Annotated[
        bool, typer.Option("--template", help="Print a hosts file to fill in, and stop.")
    ] = False,
    local: Annotated[
        bool, typer.Option("--local", help="A trial on 127.0.0.1, in place of --hosts.")
    ] = False,
    config_path: Annotated[Path | None, typer.Option("--config", help="TOML settings.")] = None,
    crs: Annotated[
        str | None, typer.Option(help="The projection of x_m and y_m, such as EPSG:32631.")
    ] = None,
    counts_path: Annotated[
        Path | None, typer.Option("--counts", help="Source-free counts to calibrate on.")
    ] = None,
    calibration_s: Annotated[
        int | None, typer.Option(min=1, help="Use the first seconds of --counts. Default: all.")
    ] = None,
    revise: Annotated[
        bool, typer.Option("--revise", help="Change the plan in DIR, keeping its history.")
    ] = False,
    replaced_names: Annotated[
        list[str] | None, typer.Option("--replace", help="Revise: new keys for this process.")
    ] = None,
    force: Annotated[
        bool, typer.Option("--force", help="Revise: allow retiring or moving many detectors.")
    ] = False,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Report; write nothing.")] = False,
) -> None:
    """Turn a site file into per-process configuration, keys and systemd units."""
    if template + local + (hosts_path is not None) != 1 and not revise:
        raise InputError("pass one of --hosts FILE, --template (prints that file) and --local")
    if (template or local) if revise else (replaced_names or force):
        raise InputError("--revise excludes --template and --local; --replace and --force need it")
    if calibration_s and not counts_path:
        raise InputError("--calibration-s needs --counts")
    if template:
        site = read_site(site_path, crs)
        write_hosts_template(sys.stdout, plan_network(site, read_config(config_path), b""))
        return
    if directory is None:
        raise InputError("missing DIR, the directory to write the plan to")
    if revise:
        site, master = _revise_plan(
            read_master(directory), site_path, hosts_path, config_path, crs, replaced_names, force
        )
    else:
        check_unplanned(directory)
        site, master = _create_plan(site_path, hosts_path, config_path, crs)
    calibration = counts_path and _read_calibration_inputs(
        master.network, site, counts_path, calibration_s
    )
    _print_summary(master)
    if dry_run:
        return
    changed_names, removed_names = write_plan_directory(directory, master)
    if calibration:
        calibrate_cluster(directory, calibration, master.network.layouts)
    typer.echo(f"Wrote revision {master.network.revision} to {directory}")
    if revise:
        _print_names("Copy the plan and restart", changed_names)
        _print_names("Stop", removed_names)


def _create_plan(
    site_path: Path, hosts_path: Path | None, config_path: Path | None, crs: str | None
) -> tuple[Site, MasterPlan]:
    site, config = read_site(site_path, crs), read_config(config_path)
    hosts = read_hosts(hosts_path) if hosts_path else None
    network = plan_network(site, config, secrets.token_bytes(SECRET_BYTES), count_cores())
    hosts = hosts or list_local_hosts(network)
    return site, MasterPlan(network, place_stations(network, hosts, None), hosts)


def _revise_plan(
    previous: MasterPlan,
    site_path: Path,
    hosts_path: Path | None,
    config_path: Path | None,
    crs: str | None,
    replaced_names: list[str] | None,
    force: bool,
) -> tuple[Site, MasterPlan]:
    network = previous.network
    if crs and network.crs not in (None, crs):
        raise InputError(f"--crs {crs}: the plan uses {network.crs}, which cannot change")
    config = read_config(config_path) if config_path else network.config
    if config.planner != network.config.planner:
        raise InputError(
            f"{config_path}: [planner] cannot change in a revision; "
            f"the plan has {structs.asdict(network.config.planner)}"
        )
    site = read_site(site_path, crs or network.crs)
    hosts = read_hosts(hosts_path) if hosts_path else previous.hosts
    network, changes = revise_network(structs.replace(network, config=config, crs=site.crs), site)
    _check_changes(site_path, changes, len(previous.placement.detector_names), force)
    placement = place_stations(network, hosts, previous.placement)
    network = replace_keys(network, previous.placement, placement, set(replaced_names or ()))
    _print_names("Added", changes.added_ids)
    _print_names("Moved", changes.moved_ids)
    _print_names("Retired", changes.retired_ids)
    _print_names("Outside every region, so the area is not monitored", changes.outside_ids)
    return site, MasterPlan(network, placement, hosts)


def _check_changes(site_path: Path, changes: Changes, detector_count: int, force: bool) -> None:
    limit = max(MAX_UNFORCED_COUNT, MAX_UNFORCED_SHARE * detector_count)
    if len(changes.moved_ids) + len(changes.retired_ids) > limit and not force:
        raise InputError(
            f"{site_path}: would retire {len(changes.retired_ids)} and move "
            f"{len(changes.moved_ids)} of {detector_count} detectors, discarding their learned "
            "backgrounds; the file must list the whole site. Pass --force if this is intended"
        )


def _read_calibration_inputs(
    network: Network, site: Site, counts_path: Path, calibration_s: int | None
) -> SiteInputs:
    first_s, counts = read_counts(counts_path, site)
    if calibration_s and calibration_s > len(counts):
        raise InputError(f"{counts_path}: has {len(counts)} s, less than --calibration-s")
    counts = counts[:calibration_s]
    if first_s < MIN_UNIX_TIME_S:
        # The engine distrusts a calibration by its age, so undated counts are taken to end now.
        first_s = int(time.time()) - len(counts)
    rows = {detector_id: row for row, detector_id in enumerate(site.ids)}
    columns = np.full(network.index_count, -1)
    for spec in (spec for layout in network.layouts for spec in list_active_specs(layout)):
        columns[spec.index] = rows[spec.id]
    return SiteInputs(
        site=site,
        config=network.config,
        first_s=first_s,
        start_s=first_s + len(counts),
        read_calibration_counts=lambda indexes: np.where(
            columns[indexes] >= 0, counts[:, columns[indexes]], NO_READING
        ),
    )


def _print_summary(master: MasterPlan) -> None:
    network, placement = master.network, master.placement
    node_names = {name for names in placement.node_names for name in names}
    typer.echo(
        f"Detectors: {len(placement.detector_names)}; regions: {len(network.layouts)}; "
        f"fusion nodes: {len(node_names)}; desks: {len(placement.desk_names)}"
    )
    depths = Counter(
        depth for topology in network.topologies for depth in measure_tree(topology.parents)[0]
    )
    typer.echo(
        "Detectors by hops to a fusion node: "
        + ", ".join(f"{depth}: {count}" for depth, count in sorted(depths.items()))
    )
    used_names = {*placement.detector_names.values(), *placement.desk_names, *node_names}
    _print_names(
        "Rows with nothing to run, so without a plan",
        [host.name for host in master.hosts if host.name not in used_names],
    )
    range_m = network.config.planner.radio_range_m
    _print_names(f"Out of radio range ({range_m:g} m), so not planned", network.unreachable_ids)
    _print_names(
        "Cut off if one relay or fusion node fails",
        [
            specs[detector].id
            for specs, topology in zip(
                map(list_active_specs, network.layouts), network.topologies, strict=True
            )
            for detector in list_fragile_detectors(topology.parents)
        ],
    )


def _print_names(label: str, names: Sequence[str]) -> None:
    if names:
        typer.echo(f"{label} ({len(names)}): {' '.join(names)}")
