"""`gammamesh plan`."""

import secrets
import socket
import sys
import time
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import Annotated, Literal

import numpy as np
import typer
from msgspec import structs

from gammamesh.cli import inputs
from gammamesh.engine import limit_calibration_s
from gammamesh.importers.config_file import read_config
from gammamesh.importers.counts.count_log import CountLog
from gammamesh.importers.counts.format import MAX_INTERVAL_S
from gammamesh.importers.hosts_file import Host, read_hosts
from gammamesh.model.config import Config
from gammamesh.model.errors import InputError
from gammamesh.model.reading import NO_READING
from gammamesh.model.site import Site
from gammamesh.planning.deployment.master import (
    MasterPlan,
    check_unplanned,
    create_master,
    list_relinked_regions,
    read_master,
    write_plan_directory,
)
from gammamesh.planning.deployment.placement import (
    extend_local_hosts,
    list_displaced_nodes,
    list_local_hosts,
    sort_pinned_nodes,
)
from gammamesh.planning.deployment.planner import pause_garbage_collection, plan_network
from gammamesh.planning.deployment.restarts import (
    clear_restarts,
    list_pending_restarts,
    list_stored_splits,
    record_splits,
)
from gammamesh.planning.deployment.summary import (
    describe_arrivals,
    describe_calibration_peaks,
    describe_changes,
    describe_network,
    format_names,
)
from gammamesh.planning.deployment.survey import write_hosts_template
from gammamesh.planning.topology.network import (
    SECRET_BYTES,
    Network,
    list_active_specs,
)
from gammamesh.planning.topology.revision import Changes, revise_network
from gammamesh.runtime.preparation import (
    SiteInputs,
    compute_calibration,
    write_calibrations,
)
from gammamesh.runtime.resources import PortAllocator, count_cores
from gammamesh.runtime.split_state_transfer import inherit_states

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
    counts_paths: Annotated[
        list[Path] | None,
        typer.Option("--counts", help="Source-free counts: a file or directory; repeatable."),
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
        bool, typer.Option("--force", help="Revise: allow moving many detectors, or a new unit.")
    ] = False,
    reset_config: Annotated[
        bool,
        typer.Option("--reset-config", help="Revise: default the settings that --config omits."),
    ] = False,
    split_regions: Annotated[
        list[int] | None, typer.Option("--split", help="Revise: divide this region.")
    ] = None,
    centered_regions: Annotated[
        list[int] | None,
        typer.Option("--center", help="Revise: move this region's nodes to its center."),
    ] = None,
    node_directories: Annotated[
        list[Path] | None,
        typer.Option(
            "--nodes",
            exists=True,
            file_okay=False,
            help="Revise: the data directory of a node of each region that is split.",
        ),
    ] = None,
    relink: Annotated[
        bool, typer.Option("--relink", help="Revise: let added detectors relay for earlier ones.")
    ] = False,
    detector_keys: Annotated[
        Literal["required"] | None,
        typer.Option(help="Revise: require the newest keys, and revoke those of replaced nodes."),
    ] = None,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Report; write nothing.")] = False,
    crs: inputs.CrsOption = None,
    columns: inputs.ColumnsOption = None,
    interval_s: inputs.IntervalOption = None,
    count_unit: inputs.UnitOption = None,
    time_zone: inputs.TimeZoneOption = None,
    date_order: inputs.DateOrderOption = None,
) -> None:
    """Turn a site file into per-process configuration, keys and systemd units."""
    mode_count = template + local + (hosts_path is not None)
    if not revise and (mode_count > 1 or not (mode_count or dry_run)):
        raise InputError("pass one of --hosts FILE, --template (prints that file) and --local")
    revision_options = replaced_names, force, reset_config, split_regions, node_directories, relink
    if local if revise else any(revision_options) or centered_regions:
        raise InputError(
            "--revise excludes --local; --replace, --force, --reset-config, --split, --center, "
            "--nodes and --relink need it"
        )
    if calibration_s and not counts_paths:
        raise InputError("--calibration-s needs --counts")
    is_written = not (template or dry_run)
    if directory is None and (revise or is_written):
        raise InputError("missing DIR, the directory of the plan")
    hosts, positions_m = read_hosts(hosts_path) if hosts_path else (None, {})
    allocate_port = partial(PortAllocator().allocate_port, socket.SOCK_DGRAM)
    previous = read_master(directory) if directory and revise else None
    if directory and previous:
        site = inputs.load_site(site_path, crs, columns, previous.network.crs)
        if not site.has_heights:
            inputs.print_note("Detectors that are already planned keep their heights")
        stored_splits = list_stored_splits(directory, len(previous.network.layouts))
        config = _revise_settings(previous.network, config_path, reset_config)
        hosts = hosts or previous.hosts
        real_ids = _find_newly_real_ids(previous, hosts, config)
        network, changes = revise_network(
            structs.replace(previous.network, crs=site.crs),
            site,
            [region for region in split_regions or () if region not in stored_splits],
            should_relink=relink,
            config=config,
            reset_ids=real_ids,
            centered_regions=centered_regions or (),
        )
        # After an interrupted revision, detectors may still lack the newest keys.
        detector_names = set(previous.placement.detector_names.values())
        if detector_keys and detector_names.isdisjoint(list_pending_restarts(directory)):
            network = network.revoke_earlier_region_keys()
        _check_changes(site_path, changes, len(previous.placement.detector_names), force)
        _check_unit(previous.network.config, network.config, force)
        _print_lines(describe_changes(previous, network, changes), template)
        label = "No longer simulated, so learning a new background"
        _print_lines(format_names(label, sorted(real_ids)), template)
        if changes.added_ids:
            hosts = extend_local_hosts(hosts, allocate_port)
        if is_written or node_directories:
            parents = changes.parent_regions
            network = inherit_states(previous, network, parents, directory, node_directories or ())
    else:
        if directory and not template:
            check_unplanned(directory)
        site, secret = inputs.load_site(site_path, crs, columns), secrets.token_bytes(SECRET_BYTES)
        network = plan_network(site, read_config(config_path), secret, count_cores())
        hosts = list_local_hosts(network, allocate_port) if local else hosts
    master = None
    if template:
        node_names = previous.placement.node_names if previous else []
        write_hosts_template(sys.stdout, network, hosts or (), node_names)
    elif hosts:
        hosts = sort_pinned_nodes(network, hosts, positions_m)
        master = create_master(network, hosts, previous, set(replaced_names or ()))
        names = list_displaced_nodes(network, master.placement, positions_m)
        _print_lines(format_names("Nodes whose x_m,y_m differ from survey/nodes.csv", names), True)
    site_inputs, skipped_s = None, 0
    if counts_paths:
        log = inputs.load_counts(
            counts_paths,
            site,
            columns,
            interval_s,
            count_unit,
            time_zone,
            date_order,
            is_partial=revise,
        )
        site_inputs, skipped_s = _build_calibration_inputs(network, site, log, calibration_s)
    _print_lines(describe_network(network, master), template)
    if not (directory and master and is_written):
        return
    # A new plan without its calibration would block the rerun, so that is computed first.
    calibration = site_inputs and compute_calibration(directory, site_inputs, network.layouts, True)
    if split_regions:
        record_splits(directory, split_regions, len(network.layouts))
    restarts = write_plan_directory(directory, master, previous)
    if calibration:
        write_calibrations(directory, calibration)
        _print_lines(describe_calibration_peaks(calibration.peaks))
        _print_lines(describe_arrivals(calibration.arrivals, skipped_s))
    if previous:
        if calibration:
            typer.echo("Regions that have already run keep their backgrounds, despite --counts")
        regions = [str(region) for region in list_relinked_regions(previous, master)]
        _print_lines(
            format_names("Run status --wait-s only after the last node of regions", regions)
        )
        label = "To keep a majority, use systemctl reload on the remaining nodes of regions"
        _print_lines(format_names(label, regions))
    typer.echo(f"Wrote revision {network.revision} to {directory}")
    _print_lines(format_names("Copy the plan and restart", restarts.changed_names))
    _print_lines(format_names("Of these, new", restarts.added_names))
    _print_lines(format_names("Stop", restarts.removed_names))
    clear_restarts(directory)


def _revise_settings(network: Network, config_path: Path | None, should_reset: bool) -> Config:
    config = Config(planner=network.config.planner) if should_reset else network.config
    config = read_config(config_path, config) if config_path else config
    old, new = network.config.planner, config.planner
    if new.replica_count != old.replica_count:
        raise InputError(
            f"{config_path}: [planner] replica_count cannot change in a revision; "
            f"the plan has {old.replica_count}"
        )
    if new.radio_range_m < old.radio_range_m:
        raise InputError(
            f"{config_path}: [planner] radio_range_m cannot fall in a revision, which keeps the "
            f"planned links; the plan has {old.radio_range_m:g}"
        )
    return config


def _find_newly_real_ids(previous: MasterPlan, hosts: list[Host], config: Config) -> set[str]:
    """Return the real detectors whose backgrounds were learned from simulated or played counts."""
    real_ids = {host.detector_id for host in hosts if host.role == "detector"}
    if config.desk.exercise or not previous.network.config.desk.exercise:
        real_ids -= {host.detector_id for host in previous.hosts if host.role == "detector"}
    layouts = previous.network.layouts
    return real_ids & {spec.id for layout in layouts for spec in list_active_specs(layout)}


def _check_unit(old: Config, new: Config, force: bool) -> None:
    old_m, new_m = old.detection.reference_distance_m, new.detection.reference_distance_m
    if old_m != new_m and not force:
        raise InputError(
            f"reference_distance_m from {old_m:g} to {new_m:g} changes the unit of every strength. "
            "The desks do not convert the limits of known sources and of responses, so one could "
            "cover a stronger source. Pass --force, and then enter those again"
        )


def _check_changes(site_path: Path, changes: Changes, detector_count: int, force: bool) -> None:
    limit = max(MAX_UNFORCED_COUNT, MAX_UNFORCED_SHARE * detector_count)
    moved_count = len(changes.moved_ids) + len(changes.resized_ids)
    if moved_count + len(changes.retired_ids) > limit and not force:
        raise InputError(
            f"{site_path}: would retire {len(changes.retired_ids)} and move or resize "
            f"{moved_count} of {detector_count} detectors, discarding their learned "
            "backgrounds; the file must list the whole site. Pass --force if this is intended"
        )


def _build_calibration_inputs(
    network: Network, site: Site, log: CountLog, calibration_s: int | None
) -> tuple[SiteInputs, int]:
    """Return the inputs, and the number of first seconds of `log` that they omit."""
    first_s, length_s = log.first_s, log.end_s - log.first_s
    if calibration_s and calibration_s > length_s:
        raise InputError(f"--counts: has {length_s} s, less than --calibration-s")
    length_s = calibration_s or length_s
    if first_s < MIN_UNIX_TIME_S:
        # The engine distrusts a calibration by its age, so undated counts are taken to end now.
        first_s = int(time.time()) - length_s
    if (lead_s := first_s + length_s - int(time.time())) > MAX_INTERVAL_S:
        raise InputError(
            f"--counts: the calibration ends {lead_s:,} s after this machine's present time; pass "
            "--time-zone if its timestamps are local times, or correct the clock that is wrong"
        )
    rows = {detector_id: row for row, detector_id in enumerate(site.ids)}
    columns = np.full(network.index_count, -1)
    for spec in (spec for layout in network.layouts for spec in list_active_specs(layout)):
        columns[spec.index] = rows[spec.id]
    if skipped_s := length_s - limit_calibration_s(network.layouts, length_s):
        inputs.print_note(f"Calibrating on the newest {length_s - skipped_s:,} of {length_s:,} s")
    site_inputs = SiteInputs(
        site=site,
        config=network.config,
        first_s=first_s + skipped_s,
        start_s=first_s + length_s,
        read_calibration_counts=lambda indexes: np.where(
            columns[indexes] >= 0,
            log.read_seconds(log.first_s + skipped_s, log.first_s + length_s, columns[indexes]),
            NO_READING,
        ),
    )
    return site_inputs, skipped_s


def _print_lines(lines: Iterable[str], is_to_stderr: bool = False) -> None:
    for line in lines:
        typer.echo(line, err=is_to_stderr)
