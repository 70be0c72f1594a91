"""What `plan` tells the engineer about a network and about a revision."""

import math
from collections import Counter
from collections.abc import Iterator, Sequence

from msgspec import structs
from scipy.spatial.distance import pdist

from gammamesh.engine import CalibrationPeak
from gammamesh.model.config import Config
from gammamesh.model.decision import Source
from gammamesh.planning.deployment.master import MasterPlan
from gammamesh.planning.topology.network import Network, list_active_specs
from gammamesh.planning.topology.revision import Changes
from gammamesh.planning.topology.routes import (
    list_fragile_detectors,
    measure_failover_depth,
    measure_tree,
)

MAX_FAILOVER_HOP_COUNT = 12
MAX_NODE_SPAN_M = 500.0
"""The spread nodes of a compact region are about 250 m apart. They need a direct radio path."""


def format_names(label: str, names: Sequence[str], separator: str = " ") -> Iterator[str]:
    """Yield one line, unless `names` is empty."""
    if names:
        yield f"{label} ({len(names)}): {separator.join(names)}"


def describe_network(network: Network, master: MasterPlan | None) -> Iterator[str]:
    """Without `master`, each replica counts as a fusion node and there are two desks."""
    node_count, desk_count = len(network.layouts) * network.config.planner.replica_count, 2
    if master is not None:
        node_count = len({name for names in master.placement.node_names for name in names})
        desk_count = len(master.placement.list_desks())
    depths = Counter(
        depth for topology in network.topologies for depth in measure_tree(topology.parents)[0]
    )
    yield (
        f"Detectors: {depths.total()}; regions: {len(network.layouts)}; "
        f"fusion nodes: {node_count}; desks: {desk_count}"
    )
    yield "Detectors by hops to a fusion node: " + ", ".join(
        f"{depth}: {count}" for depth, count in sorted(depths.items())
    )
    if master is not None:
        if master.is_exercise:
            yield "This plan is an exercise: its desks send CAP messages with the status Exercise"
        used_names = set(master.placement.list_process_names().values())
        yield from format_names(
            "Rows with nothing to run, so without a plan",
            [host.name for host in master.hosts if host.name not in used_names],
        )
    if master is not None:
        generations = map(master.network.list_region_key_generations, range(len(network.layouts)))
        yield from format_names(
            "Once every process runs this plan, revise with --detector-keys required to revoke a "
            "replaced node's key of regions",
            [str(region) for region, accepted in enumerate(generations) if len(accepted) > 1],
        )
    yield from _describe_radio_risks(network)


def _describe_radio_risks(network: Network) -> Iterator[str]:
    range_m = network.config.planner.radio_range_m
    yield from format_names(
        f"Out of radio range ({range_m:g} m), so not planned", network.unreachable_ids
    )
    yield from format_names(
        "Cut off if one relay or fusion node fails",
        [
            specs[detector].id
            for specs, topology in zip(
                map(list_active_specs, network.layouts), network.topologies, strict=True
            )
            for detector in list_fragile_detectors(topology.parents)
        ],
    )
    yield from format_names(
        "Routes so long after a node's failure that detectors may read as silent; revise with "
        "--split, regions",
        [
            str(region)
            for region, topology in enumerate(network.topologies)
            if measure_failover_depth(topology.parents) > MAX_FAILOVER_HOP_COUNT
        ],
    )
    spans_m = [pdist(topology.node_positions).max(initial=0) for topology in network.topologies]
    yield from format_names(
        f"Fusion nodes over {MAX_NODE_SPAN_M:g} m apart, perhaps across water; survey their "
        "radio path, or revise with --center",
        [
            f"region {region} ({span_m:.0f} m)"
            for region, span_m in enumerate(spans_m)
            if span_m > MAX_NODE_SPAN_M
        ],
        ", ",
    )


def describe_calibration_peaks(peaks: Sequence[CalibrationPeak]) -> Iterator[str]:
    for peak in peaks:
        yield (
            f"Possible source in the counts: about {peak.strength_cps:.3g} cps within "
            f"{peak.radius_m:.0f} m of x {peak.point[0]:.0f} m, y {peak.point[1]:.0f} m; "
            "its region is undecided until a survey accepts it"
        )


def describe_arrivals(sources: Sequence[Source], skipped_s: int = 0) -> Iterator[str]:
    """Times count from second `skipped_s` of the counts. A source of several regions comes once."""
    listed: list[Source] = []
    for source in sorted(sources, key=lambda item: -item.statistic):
        if all(
            math.hypot(source.x_m - item.x_m, source.y_m - item.y_m)
            > source.radius_m + item.radius_m
            or max(source.onset_s, item.onset_s) > min(source.last_s, item.last_s)
            for item in listed
        ):
            listed.append(source)
    for source in sorted(listed, key=lambda item: item.onset_s):
        yield (
            f"A source arrives at second {skipped_s + source.onset_s} of the counts: about "
            f"{source.strength_cps:.3g} cps within {source.radius_m:.0f} m of x {source.x_m:.0f} "
            f"m, y {source.y_m:.0f} m; a part of it may be learned as background, so use "
            "other counts or a shorter --calibration-s"
        )


def _list_changed_settings(old: Config, new: Config) -> list[str]:
    """The values of the [desk] table are left out, because they may hold credentials."""
    return [
        f"{table}.{key}" + f" from {old_value} to {value}" * (table != "desk")
        for table, section in structs.asdict(new).items()
        for key, value in structs.asdict(section).items()
        if (old_value := getattr(getattr(old, table), key)) != value
    ]


def describe_changes(previous: MasterPlan, network: Network, changes: Changes) -> Iterator[str]:
    yield from format_names(
        "Changed settings", _list_changed_settings(previous.network.config, network.config), "; "
    )
    yield from format_names("Added", changes.added_ids)
    yield from format_names("Moved", changes.moved_ids)
    yield from format_names("Changed efficiency", changes.resized_ids)
    yield from format_names("Retired", changes.retired_ids)
    for layout in network.layouts[len(previous.network.layouts) :]:
        parent = changes.parent_regions.get(layout.region)
        origin = "a new district" if parent is None else f"split from region {parent}"
        yield f"Region {layout.region}: {origin}, {len(list_active_specs(layout))} detectors"
    for names, old, new in zip(
        previous.placement.node_names, previous.network.topologies, network.topologies, strict=False
    ):
        for name, old_m, (x_m, y_m) in zip(
            names, old.node_positions, new.node_positions, strict=True
        ):
            if old_m != (x_m, y_m):
                yield f"Move {name}, with its disk, to x {x_m:.0f} m, y {y_m:.0f} m"
    yield from format_names(
        "Outside every region, so the area is not monitored", changes.outside_ids
    )
