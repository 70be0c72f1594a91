"""The [detection] table."""

from gammamesh.model.config.section import Positive, Section


class DetectionConfig(Section, frozen=True):
    target_strength_cps: Positive = 3.5
    reference_distance_m: Positive = 25.0
    false_alarms_per_week: Positive = 0.1
