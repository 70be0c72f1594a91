"""Divides the network's false-alarm budget into one region's thresholds."""

import math
from typing import NamedTuple

from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.site import RegionLayout

WEEK_S = 604_800
WEEKS_PER_YEAR = 52.18
NOISE_SHARE, FAULT_SHARE = 0.4, 0.5
"""Of the budget. The rest is for weather and for rescans of late readings."""

MIN_CORROBORATION_NATS = 4.4
SUSPICIONS_PER_HOUR = 0.7
RESCAN_PENALTY_NATS = 2.3


class Thresholds(NamedTuple):
    """In nats, except `trigger_sigmas`, the z value at which the screen calls the full test."""

    alarm: float
    corroboration: float
    suspicion: float
    trigger_sigmas: float


def compute_thresholds(layout: RegionLayout, config: DetectionConfig) -> Thresholds:
    """Return the thresholds of `layout`'s share of the budget.

    A Shiryaev-Roberts statistic reaches e^h at most once in e^h seconds. A faulty detector's
    neighbors corroborate it to c nats with probability at most e^-c (Ville's inequality).
    """
    weekly_budget = config.false_alarms_per_week * layout.budget_share
    alarm = math.log(WEEK_S / (NOISE_SHARE * weekly_budget)) + config.threshold_offset_nats
    own_count = len(layout.list_owned_slots(layout.region))
    weekly_faults = own_count * config.detector_fault_fraction_per_year / WEEKS_PER_YEAR
    fault_ratio = max(weekly_faults / (FAULT_SHARE * weekly_budget), 1.0)
    # Small sites keep the city's level: one suspicion an hour is too many for a single region.
    suspicion = min(math.log(3600 / (SUSPICIONS_PER_HOUR * min(layout.budget_share, 0.005))), alarm)
    return Thresholds(
        alarm=alarm,
        corroboration=max(math.log(fault_ratio), MIN_CORROBORATION_NATS),
        suspicion=suspicion,
        trigger_sigmas=min(max(0.7 * math.sqrt(2 * max(alarm, 0) + 6), 3.5), 4.9),
    )
