"""Plan revisions: changing detectors and adding regions without invalidating stored data.

Regions, slots and indexes are only appended. A rectangle changes only when its region is split.
"""

import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import structs
from scipy.spatial import KDTree

from gammamesh.engine import MAX_CORRECTION_M
from gammamesh.model.config import Config
from gammamesh.model.errors import InputError
from gammamesh.model.site import DetectorSpec, RegionLayout, Site
from gammamesh.planning.topology.geometry import (
    Indexes,
    Points,
    find_near_rectangle,
    get_points,
    group_indexes,
    label_components,
)
from gammamesh.planning.topology.growth import Area, plan_districts, split_area
from gammamesh.planning.topology.link_revision import list_joined_links, revise_topology
from gammamesh.planning.topology.network import Network, list_active_specs
from gammamesh.planning.topology.region_topology import Topology, plan_topology
from gammamesh.planning.topology.regions import (
    MAX_REGION_SIZE,
    NO_REGION,
    adopt_detectors,
    list_neighbors,
    list_unreachable_ids,
    select_halo,
)

POSITION_TOLERANCE_M = 0.05
"""A smaller difference is rounding in the site file, not a move."""
EFFICIENCY_TOLERANCE = 0.01
"""A smaller relative difference is rounding in the site file, not another tube."""


class Changes(NamedTuple):
    """`outside_ids` are all planned detectors that lie in no rectangle.

    `resized_ids` have another efficiency. Like `moved_ids`, they get new indexes and slots.

    `parent_regions` maps each region that a split created to the region that was split.
    """

    added_ids: list[str]
    moved_ids: list[str]
    resized_ids: list[str]
    retired_ids: list[str]
    outside_ids: list[str]
    parent_regions: dict[int, int]


def revise_network(
    network: Network,
    site: Site,
    split_regions: Collection[int] = (),
    *,
    should_relink: bool = False,
    config: Config | None = None,
    reset_ids: Collection[str] = (),
    centered_regions: Collection[int] = (),
) -> tuple[Network, Changes]:
    """Return the next revision of `network`, with the detectors of `site`.

    A region is split if it is full or in `split_regions`. `should_relink` turns joined links into
    planned ones, which changes their relays' plans. `config` replaces that of `network`.
    The detectors in `reset_ids` get new indexes and slots, and so learn new backgrounds.
    The nodes and links of `centered_regions` are planned anew.
    """
    _check_regions("--split", split_regions, network)
    _check_regions("--center", centered_regions, network)
    config = config or network.config
    is_retuned = config.detection != network.config.detection
    network = structs.replace(network, config=config)
    previous = {spec.id: spec for layout in network.layouts for spec in list_active_specs(layout)}
    specs = _match_detectors(site, previous)
    points = get_points(specs)
    layouts = list(network.layouts)
    owners = _keep_owners(network, points, specs)
    _add_districts(network, layouts, points, owners)
    adopt_detectors(points, owners, network.config.planner.radio_range_m)
    parent_regions = _split_regions(network, layouts, points, owners, split_regions)
    active, changed, index_count = [], [], network.index_count
    for spec, owner in zip(specs, owners.tolist(), strict=True):
        if owner != NO_REGION:
            if owner != spec.region or spec.id in reset_ids:
                if spec.region not in (owner, parent_regions.get(owner)):
                    changed.append(spec)
                spec = structs.replace(spec, index=index_count, region=owner)
                if spec.id in reset_ids:
                    _check_reset(spec, previous[spec.id])
                index_count += 1
            active.append(spec)
    layouts = _revise_slots(network, layouts, active, reset_ids)
    topologies = [
        _revise_links(network, layout, should_relink, layout.region in centered_regions)
        for layout in layouts
    ]
    revision = network.revision + 1
    revised = structs.replace(
        network,
        layouts=tuple(layouts),
        topologies=tuple(topologies),
        unreachable_ids=list_unreachable_ids(site, layouts),
        index_count=index_count,
        region_revisions=tuple(
            network.region_revisions[region]
            if region < len(network.layouts)
            and layout == network.layouts[region]
            and not is_retuned
            else revision
            for region, layout in enumerate(layouts)
        ),
        revision=revision,
        joined_addresses=_record_joins(network, layouts, topologies),
    )
    active_ids = {spec.id for spec in active}
    outside_rows = np.flatnonzero(_find_containers(get_points(active), layouts) == NO_REGION)
    pairs = [(spec, previous[spec.id]) for spec in changed if spec.id in previous]
    return revised, Changes(
        added_ids=[spec.id for spec in changed if spec.id not in previous],
        moved_ids=[spec.id for spec, old in pairs if not _is_resized(spec, old)],
        resized_ids=[spec.id for spec, old in pairs if _is_resized(spec, old)],
        retired_ids=[name for name in previous if name not in active_ids],
        outside_ids=[active[row].id for row in outside_rows.tolist()],
        parent_regions=parent_regions,
    )


def _check_regions(option: str, regions: Collection[int], network: Network) -> None:
    region_count = len(network.layouts)
    if unknown := [region for region in regions if not 0 <= region < region_count]:
        raise InputError(f"{option} {unknown[0]}: regions are 0 to {region_count - 1}")


def _match_detectors(site: Site, previous: dict[str, DetectorSpec]) -> list[DetectorSpec]:
    """Return each site row's spec. Only one that keeps its background has an index and a region.

    An optional column that `site` lacks keeps its `previous` values.
    """
    labels = {
        "mast": site.masts,
        "place": site.places,
        "is_yard": site.yards,
        "is_spectrometer": site.spectrometers,
        "cps_per_usv_h": site.cps_per_usv_h,
    }
    height_m = site.height_m if site.has_heights else None
    columns = {"height_m": height_m, "efficiency": site.efficiency, **labels}
    absent_fields = [field for field, column in columns.items() if column is None]
    specs = []
    for row, detector_id in enumerate(site.ids):
        spec, old = site.build_spec(row, -1, NO_REGION), previous.get(detector_id)
        if old is not None:
            spec = structs.replace(spec, **{field: getattr(old, field) for field in absent_fields})
            if not (_is_moved(spec, old) or _is_resized(spec, old)):
                spec = structs.replace(old, **{field: getattr(spec, field) for field in labels})
        specs.append(spec)
    return specs


def _check_reset(spec: DetectorSpec, old: DetectorSpec) -> None:
    """Raise InputError if the engine would continue the background of `old` in `spec`."""
    distance_m = _compute_distance_m(spec, old)
    is_continued = distance_m <= MAX_CORRECTION_M and (distance_m or spec.region != old.region)
    if is_continued and not _is_resized(spec, old):
        raise InputError(
            f"detector {spec.id!r} would keep its simulated background through a split or a move "
            f"of up to {MAX_CORRECTION_M:g} m; make that change in a later revision, once the "
            "detector has learned its real background"
        )


def _compute_distance_m(spec: DetectorSpec, old: DetectorSpec) -> float:
    return math.dist((spec.x_m, spec.y_m, spec.height_m), (old.x_m, old.y_m, old.height_m))


def _is_moved(spec: DetectorSpec, old: DetectorSpec) -> bool:
    return _compute_distance_m(spec, old) > POSITION_TOLERANCE_M


def _is_resized(spec: DetectorSpec, old: DetectorSpec) -> bool:
    return not math.isclose(spec.efficiency, old.efficiency, rel_tol=EFFICIENCY_TOLERANCE)


def _find_containers(points: Points, layouts: Sequence[RegionLayout]) -> Indexes:
    """Return the region whose rectangle holds each point, or NO_REGION."""
    tree = KDTree(points)
    containers = np.full(len(points), NO_REGION)
    for layout in layouts:
        containers[find_near_rectangle(tree, layout.bounds_m, 0.0)] = layout.region
    return containers


def _keep_owners(network: Network, points: Points, specs: list[DetectorSpec]) -> Indexes:
    """Return each detector's region, or the one around it, if it reaches that region's nodes."""
    range_m = network.config.planner.radio_range_m
    owners = np.array([spec.region for spec in specs], np.intp)
    owners = np.where(owners == NO_REGION, _find_containers(points, network.layouts), owners)
    for region, members in enumerate(group_indexes(owners, len(network.layouts))):
        node_points = np.array(network.topologies[region].node_positions)
        is_reached = np.zeros(len(members), bool)
        if len(members):
            # A fusion node does not relay, so components are of detectors alone.
            labels = label_components(points[members], range_m)
            is_root = KDTree(node_points).query(points[members])[0] <= range_m
            is_reached = np.isin(labels, labels[is_root])
        if not is_reached.any():
            raise InputError(
                f"no detector is left in range of the fusion nodes of region {region}; "
                "keep one, or plan a new deployment"
            )
        owners[members[~is_reached]] = NO_REGION
    return owners


def _append_region(layouts: list[RegionLayout], owners: Indexes, area: Area, share: float) -> None:
    owners[area.members] = len(layouts)
    layouts.append(RegionLayout(len(layouts), area.bounds_m, (), (), area.spacing_m, share))


def _add_districts(
    network: Network, layouts: list[RegionLayout], points: Points, owners: Indexes
) -> None:
    """Append regions for the detectors outside all `layouts`, and redivide the budget."""
    is_owned = owners != NO_REGION
    areas = plan_districts(
        points,
        np.flatnonzero(is_owned),
        np.flatnonzero(~is_owned & (_find_containers(points, layouts) == NO_REGION)),
        [layout.bounds_m for layout in layouts],
        network.config.planner,
    )
    if areas:
        share = 1 / (len(layouts) + len(areas))
        layouts[:] = [structs.replace(layout, budget_share=share) for layout in layouts]
        for area in areas:
            _append_region(layouts, owners, area, share)


def _split_regions(
    network: Network,
    layouts: list[RegionLayout],
    points: Points,
    owners: Indexes,
    split_regions: Collection[int],
) -> dict[int, int]:
    """Shrink those and the full regions, and append the rest. Return each new region's parent.

    The parts divide their parent's budget share, so that no distant region's plan changes.
    """
    region_count = len(network.layouts)
    parent_regions = {}
    for region, members in enumerate(group_indexes(owners, region_count)):
        if len(members) <= MAX_REGION_SIZE and region not in split_regions:
            continue
        layout = layouts[region]
        kept, *parts = split_area(
            points,
            Area(layout.bounds_m, members, layout.spacing_m),
            np.array(network.topologies[region].node_positions),
            network.config.planner,
        )
        if not parts:
            raise InputError(f"region {region} cannot be split: it has too few distinct positions")
        share = layout.budget_share / (len(parts) + 1)
        layouts[region] = structs.replace(
            layout,
            bounds_m=kept.bounds_m,
            spacing_m=kept.spacing_m,
            budget_share=share,
            earlier_bounds_m=(*layout.earlier_bounds_m, layout.bounds_m),
        )
        # A group that is in no part reaches only this region's nodes, so it stays with them.
        for part in parts:
            parent_regions[len(layouts)] = region
            _append_region(layouts, owners, part, share)
    sizes = np.bincount(owners[owners != NO_REGION])
    if sizes.max() > MAX_REGION_SIZE:
        raise InputError(
            f"region {sizes.argmax()} would own {sizes.max()} detectors, above the "
            f"{MAX_REGION_SIZE} that its links can carry, and no cut divides them"
        )
    return parent_regions


def _revise_slots(
    network: Network,
    layouts: list[RegionLayout],
    active: list[DetectorSpec],
    reset_ids: Collection[str],
) -> list[RegionLayout]:
    """Return `layouts` with departed detectors retired, new ones appended, and their neighbors."""
    active_specs = {spec.index: spec for spec in active}
    tree = KDTree(get_points(active))
    owners = np.array([spec.region for spec in active], np.intp)
    detectors = []
    for layout, own in zip(layouts, group_indexes(owners, len(layouts)), strict=True):
        halo = select_halo(tree, owners, layout.region, layout.bounds_m, network.config.planner)
        kept = [
            active_specs.get(spec.index)
            or structs.replace(
                spec, retired=True, is_simulated=spec.is_simulated or spec.id in reset_ids
            )
            for spec in layout.detectors
        ]
        first_index = network.index_count if kept else 0
        members = [active[member] for member in np.concatenate([own, halo]).tolist()]
        detectors.append((*kept, *(spec for spec in members if spec.index >= first_index)))
    neighbors = list_neighbors([layout.bounds_m for layout in layouts], detectors)
    return [
        structs.replace(
            layout, detectors=detectors[layout.region], neighbors=neighbors[layout.region]
        )
        for layout in layouts
    ]


def _revise_links(
    network: Network, layout: RegionLayout, should_relink: bool, is_centered: bool
) -> Topology:
    specs, config = list_active_specs(layout), network.config.planner
    if is_centered:
        return plan_topology(get_points(specs), structs.replace(config, spread_nodes=False))
    if layout.region >= len(network.layouts):
        return plan_topology(get_points(specs), config)
    old_layout = network.layouts[layout.region]
    return revise_topology(
        network.topologies[layout.region],
        list_active_specs(old_layout),
        specs,
        config,
        should_relink=should_relink,
    )


def _record_joins(
    network: Network, layouts: list[RegionLayout], topologies: list[Topology]
) -> dict[int, tuple[int, ...]]:
    """Return `network.joined_addresses` with the joined links of this revision's detectors."""
    joined = dict(network.joined_addresses)
    for layout, topology in zip(layouts, topologies, strict=True):
        addresses = [spec.index for spec in list_active_specs(layout)]
        if addresses[-1] >= network.index_count:
            for relay, detector in list_joined_links(topology):
                if (address := addresses[detector]) >= network.index_count:
                    joined[addresses[relay]] = (*joined.get(addresses[relay], ()), address)
    return joined
