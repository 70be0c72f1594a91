"""Divides the network's false-alarm budget into one region's thresholds."""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.site import RegionLayout

HOUR_S, WEEK_S = 3600, 604_800
WEEKS_PER_YEAR = 52.18
NOISE_SHARE, FAULT_SHARE = 0.4, 0.5
"""Of the budget. The rest is for weather and for late readings."""

OVERSHOOT_NATS, FAULT_OVERSHOOT_NATS = 1.0, 0.5
"""How much rarer than their bounds false alarms are (`gammamesh evaluate lowered faults`).
For noise it applies only in dry weather."""

MIN_CORROBORATION_NATS = 3.9
SUSPICIONS_PER_HOUR = 0.7
RAIN_RELIEF_NATS, WET_RELIEF_NATS = 3.4, 1.7
"""[spec] Taken off a fault's odds while rain rises, 2% of the time, and in the 12% that is wet.

Each spends about 0.6 of the dry time's budget for faults.
"""

_BOUNDARY_AGES_S = (8, 70, 100, 250)
_BOUNDARY_OFFSETS = (0.7, -1.0, -1.0, 2.0)

DEADLINE_S = 90
"""[spec] The alarm's deadline."""

_WET_AGES_S, _WET_NATS = (45, 360, 10_000), (2.0, 10.0, 18.0)
"""[tuned] Added to the alarm threshold in rain, linear in log(age) (journal/rain-thresholds.md)."""

CITY_REGION_SHARE = 0.005
SEARCH_SQUARES, TRIGGER_SHARE, TRIGGER_SIGMAS = 6.0, 0.7, (3.5, 4.9)
"""[tuned] An alarm has z^2 = 2 nats + the first. The trigger is that share of z, bounded."""


class Thresholds(NamedTuple):
    """In nats, except `trigger_sigmas`, the z value at which the screen calls the full test.

    `alarm` includes the configured `offset`, and `get_corroboration` adds it.
    """

    alarm: float
    corroboration: float
    suspicion: float
    trigger_sigmas: float
    offset: float

    def get_alarm(self, age_s: int, *, is_wet: bool) -> float:
        """In rain, the model's errors outgrow the counting noise as an onset ages."""
        if not is_wet:
            return self.alarm
        log_age = math.log(max(age_s, 1))
        return self.alarm + float(np.interp(log_age, np.log(_WET_AGES_S), _WET_NATS))

    def get_corroboration(self, age_s: int) -> float:
        """Return by how much a source must beat its competitors `age_s` after its onset.

        Under a fault that margin drifts down, so a constant threshold would spend most of the
        budget in the first seconds. This one spends it near the deadline instead. It rises again,
        because a shower's side fits its model ever worse.
        """
        boundary = float(np.interp(age_s, _BOUNDARY_AGES_S, _BOUNDARY_OFFSETS))
        return self.corroboration + boundary + self.offset

    def get_fault_relief(self, age_s: int) -> float:
        """Return the late rise of `get_corroboration`, which does not apply against a fault.

        The bound on a fault's false alarms holds for a constant threshold at all ages together.
        """
        return self.get_corroboration(age_s) - self.get_corroboration(min(age_s, DEADLINE_S))


def compute_thresholds(layout: RegionLayout, config: DetectionConfig) -> Thresholds:
    """Return the thresholds of `layout`'s share of the budget.

    A Shiryaev-Roberts statistic reaches e^h at most once in e^h seconds. A faulty detector's
    neighbors corroborate it to c nats with probability at most e^-c (Ville's inequality).
    """
    weekly_budget = config.false_alarms_per_week * layout.budget_share
    alarm = math.log(WEEK_S / (NOISE_SHARE * weekly_budget)) - OVERSHOOT_NATS
    alarm += config.threshold_offset_nats
    own_count = sum(spec.region == layout.region and not spec.retired for spec in layout.detectors)
    weekly_faults = own_count * config.detector_fault_fraction_per_year / WEEKS_PER_YEAR
    fault_ratio = max(weekly_faults / (FAULT_SHARE * weekly_budget), 1.0)
    # Small sites keep the city's level: one suspicion an hour is too many for a single region.
    suspicions_per_s = SUSPICIONS_PER_HOUR / HOUR_S * min(layout.budget_share, CITY_REGION_SHARE)
    suspicion = min(-math.log(suspicions_per_s), alarm)
    alarm_sigmas = math.sqrt(2 * max(alarm, 0) + SEARCH_SQUARES)
    return Thresholds(
        alarm=alarm,
        corroboration=max(math.log(fault_ratio) - FAULT_OVERSHOOT_NATS, MIN_CORROBORATION_NATS),
        suspicion=suspicion,
        trigger_sigmas=float(np.clip(TRIGGER_SHARE * alarm_sigmas, *TRIGGER_SIGMAS)),
        offset=config.threshold_offset_nats,
    )
