"""A planned and calibrated site. Runs that differ only in noise and faults share one."""

from functools import cache
from random import Random
from typing import NamedTuple

from gammamesh.engine import calibrate_region
from gammamesh.model.config import Config
from gammamesh.model.config.planner import PlannerConfig
from gammamesh.model.site import RegionLayout, Site
from gammamesh.planning.deployment.planner import Deployment, plan_deployment
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.ground_truth.scenario import LayoutName, Scenario
from gammamesh.simulator.ground_truth.world import World

START_S = 3600
"""The site time at which every run starts. The seconds before it calibrate the regions."""


class SiteSpec(NamedTuple):
    detector_count: int = 100
    detectors_per_region: int = 100
    replica_count: int = 3
    node_link_count: int = 8
    layout: LayoutName = "grid"
    seed: int = 0
    spread_nodes: bool = False


class PreparedSite(NamedTuple):
    """`calibrations` is indexed by region."""

    site: Site
    config: Config
    deployment: Deployment
    calibrations: tuple[bytes, ...]


@cache
def prepare_site(spec: SiteSpec) -> PreparedSite:
    site = generate_site(spec.layout, spec.detector_count, spec.seed)
    config = Config(
        planner=PlannerConfig(
            detectors_per_region=spec.detectors_per_region,
            replica_count=spec.replica_count,  # type: ignore[arg-type]
            node_link_count=spec.node_link_count,
            spread_nodes=spec.spread_nodes,
        ),
    )
    deployment = plan_deployment(
        site,
        config,
        detector_host_count=1,
        assign_endpoint=lambda name, _: (name, 0),
        nonce_source=Random(spec.seed).randbytes,
    )
    calibrations = calibrate_site(site, config, deployment.layouts, spec.seed)
    return PreparedSite(site, config, deployment, calibrations)


def calibrate_site(
    site: Site, config: Config, layouts: tuple[RegionLayout, ...], seed: int
) -> tuple[bytes, ...]:
    """Return each region's calibration from the source-free seconds before `START_S`."""
    counts = World(site, Scenario(seed=seed)).draw_counts(0, START_S)
    return tuple(
        calibrate_region(
            layout, config.detection, counts[:, [detector.index for detector in layout.detectors]]
        )
        for layout in layouts
    )
