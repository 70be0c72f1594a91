"""The [planner] table."""

from gammamesh.model.config.section import Positive, PositiveInt, Section


class PlannerConfig(Section, frozen=True):
    detectors_per_region: PositiveInt = 100
    replica_count: PositiveInt = 3
    halo_m: Positive = 70.0
    radio_range_m: Positive = 150.0
