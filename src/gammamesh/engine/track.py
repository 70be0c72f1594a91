"""A source that the region subtracts, whether it is its own incident or a neighbor's."""

import math
from dataclasses import dataclass

from gammamesh.engine.arrays import Floats
from gammamesh.engine.evidence import CitedReadings
from gammamesh.engine.exclusions import Exclusion
from gammamesh.engine.fit import Estimate
from gammamesh.engine.motion import Surroundings
from gammamesh.engine.motion_filter import MotionFilter
from gammamesh.model.decision import Source

NORMAL_95 = 1.96


@dataclass(eq=False, slots=True, kw_only=True)
class Track:
    """The source has been stationary since `segment_s`, and was last seen at `last_s`.

    `published` is its record in the region's last decision, and `reported` that in a neighbor's.
    `fading_s` is the second since which its signal has been missing. `is_doubtful` means that
    the last fit may be the edge of a stronger source whose own readings have not arrived.
    """

    estimate: Estimate
    excess_cps: Floats
    first_s: int
    segment_s: int
    last_s: int
    opened_s: int
    due_s: int
    incident: str | None = None
    merged_into: str | None = None
    published: Source | None = None
    published_s: int = 0
    reported: Source | None = None
    last_published: Source | None = None
    is_doubtful: bool = False
    moved_s: int | None = None
    fading_s: int | None = None
    hold_s: int = 0
    settled_cps: float = 0.0
    updated_s: int = 0
    fitted_s: int = 0
    min_fit_length_s: int = 0
    citation: CitedReadings | None = None
    surroundings: Surroundings | None = None
    motion: MotionFilter | None = None
    offset: Exclusion | None = None
    mask: Exclusion | None = None

    @property
    def was_published(self) -> bool:
        return self.last_published is not None


def convert_to_source(estimate: Estimate, incident: str, first_s: int, last_s: int) -> Source:
    factor = math.exp(NORMAL_95 * estimate.log_sd)
    return Source(
        incident=incident,
        x_m=round(estimate.point[0], 2),
        y_m=round(estimate.point[1], 2),
        radius_m=round(estimate.radius_m, 2),
        strength_cps=_round_significant(estimate.strength_cps),
        strength_low_cps=_round_significant(estimate.strength_cps / factor),
        strength_high_cps=_round_significant(estimate.strength_cps * factor),
        first_s=first_s,
        last_s=last_s,
        statistic=round(estimate.statistic, 1),
        saturated=estimate.saturated,
    )


def convert_to_estimate(source: Source, attenuation_per_m: float) -> Estimate:
    strength_cps = max(source.strength_cps, 1e-6)
    return Estimate(
        point=(source.x_m, source.y_m),
        radius_m=source.radius_m,
        strength_cps=strength_cps,
        log_sd=math.log(max(source.strength_high_cps / strength_cps, 1.1)) / NORMAL_95,
        statistic=source.statistic,
        attenuation_per_m=attenuation_per_m,
        saturated=source.saturated,
    )


def _round_significant(value: float) -> float:
    return float(f"{value:.4g}")
