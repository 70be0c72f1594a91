"""The [detection] table. docs/detection.md explains each key."""

from typing import Annotated

from msgspec import Meta

from gammamesh.model.config.section import Fraction, Positive, Section


class DetectionConfig(Section, frozen=True):
    target_strength_cps: Positive = 3.5
    reference_distance_m: Positive = 25.0
    attenuation_length_m: Positive = 200.0
    saturation_cps: Positive = 30_000.0
    false_alarms_per_week: Positive = 0.1
    detector_fault_fraction_per_year: Fraction = 0.01
    # Added to every alarm threshold. Negative values break the false-alarm budget; evaluation
    # uses them to measure rates that are too low to observe at the default.
    threshold_offset_nats: Annotated[float, Meta(ge=-20, le=100)] = 0.0
    # The dense scan finds the same incidents at many times the cost, so it is off. Turn it on as
    # the reference for a change to the screen (journal/scan-screening.md).
    dense_scan: bool = False
