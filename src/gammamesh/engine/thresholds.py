"""Divides the network's false-alarm budget into one region's thresholds."""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.site import RegionLayout

WEEK_S = 604_800
WEEKS_PER_YEAR = 52.18
NOISE_SHARE, FAULT_SHARE = 0.4, 0.5
"""Of the budget. The rest is for weather and for rescans of late readings."""

OVERSHOOT_NATS = 1.0
"""How much rarer than the bound alarms on noise are (`gammamesh evaluate lowered`).
It applies only in dry weather."""

MIN_CORROBORATION_NATS = 4.4
SUSPICIONS_PER_HOUR = 0.7
RESCAN_PENALTY_NATS = 2.3
RAIN_RELIEF_NATS = 1.3
_BOUNDARY_AGES_S = (8, 70, 100, 250)
_BOUNDARY_OFFSETS = (0.7, -1.0, -1.0, 2.0)


class Thresholds(NamedTuple):
    """In nats, except `trigger_sigmas`, the z value at which the screen calls the full test."""

    alarm: float
    corroboration: float
    suspicion: float
    trigger_sigmas: float

    def get_alarm(self, activity: float) -> float:
        return self.alarm + OVERSHOOT_NATS * min(20 * activity, 1.0)

    def get_corroboration(self, age_s: int, excess_ratio: float, activity: float) -> float:
        """Return the corroboration that a suspect needs `age_s` after its onset.

        A fault's corroboration drifts down, so most of the budget goes in the first seconds. Less
        of it is spent there, on suspects too old to meet the deadline, and on those far above
        the target (`excess_ratio`), which need little time. It is spent near the deadline instead,
        and while rain rises (`activity`), which is rare and leaves the least evidence.
        """
        offset = float(np.interp(age_s, _BOUNDARY_AGES_S, _BOUNDARY_OFFSETS))
        offset += 1.5 * math.log(min(max(excess_ratio / 40, 1), 10)) - RAIN_RELIEF_NATS * activity
        return max(self.corroboration + offset, 0.5 * self.corroboration)


def compute_thresholds(layout: RegionLayout, config: DetectionConfig) -> Thresholds:
    """Return the thresholds of `layout`'s share of the budget.

    A Shiryaev-Roberts statistic reaches e^h at most once in e^h seconds. A faulty detector's
    neighbors corroborate it to c nats with probability at most e^-c (Ville's inequality).
    """
    weekly_budget = config.false_alarms_per_week * layout.budget_share
    alarm = math.log(WEEK_S / (NOISE_SHARE * weekly_budget)) - OVERSHOOT_NATS
    alarm += config.threshold_offset_nats
    own_count = len(layout.list_owned_slots(layout.region))
    weekly_faults = own_count * config.detector_fault_fraction_per_year / WEEKS_PER_YEAR
    fault_ratio = max(weekly_faults / (FAULT_SHARE * weekly_budget), 1.0)
    # Small sites keep the city's level: one suspicion an hour is too many for a single region.
    suspicion = min(math.log(3600 / (SUSPICIONS_PER_HOUR * min(layout.budget_share, 0.005))), alarm)
    return Thresholds(
        alarm=alarm,
        corroboration=max(math.log(fault_ratio), MIN_CORROBORATION_NATS),
        suspicion=suspicion,
        trigger_sigmas=min(max(0.7 * math.sqrt(2 * max(alarm, 0) + 6), 4.0), 4.9),
    )
