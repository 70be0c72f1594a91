"""The kinds of component, and the prior probability of each one's level and changes."""

import math
from enum import StrEnum
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, compile_kernel
from gammamesh.engine.detection.thresholds import Thresholds
from gammamesh.engine.parameters import PARAMETERS

ABSENT = -math.inf
"""The log level of a component that is not there."""

STRENGTH_MIXTURE = (0.6, 1.0, 0.2), (0.3, 1.7, 0.9), (0.1, 30.0, 2.5)
"""[spec] Weight, median relative to the typical strength, and standard deviation of the log."""

COINCIDENCE_NATS = 13.8, 9.8
"""[spec] The cost of a further source in each second near another's change, and in that second.
They bound the spurious incidents for each true source, so they do not depend on the site's size."""


class Kind(StrEnum):
    """The level of a source or a beam is a strength in cps. The others' are of the background."""

    SOURCE = "source"
    BEAM = "beam"
    """What a source adds along a gap in its shielding, which is too narrow for its harmonics."""
    SHADOW = "shadow"
    """An obstruction, such as a container stack or a ship."""
    RAIN = "rain"
    """A local shower, or the edge of one. The region's common rain belongs to the window."""
    FAULT = "fault"
    """A step of one counter, or of the counters on one mast."""
    GROUP = "group"
    """A step of adjacent counters by the same fraction."""


class Prior(NamedTuple):
    """Each cost in nats is -log(rate per region-second).

    `scatter_sd` is the typical relative scatter of the detectors about the signature. `levels` is
    a lognormal mixture of (weight, median, sd). `removal_nats` is the cost of the end of a
    component that has stood since before the first counts. `wet_nats` is added to an arrival in
    rain. `relief_nats` are subtracted from an arrival near another change in time, and from one in
    the same second.
    """

    arrival_nats: float
    scatter_sd: float
    levels: tuple[tuple[float, float, float], ...]
    removal_nats: float = math.inf
    change_nats: float = PARAMETERS.change_nats
    step_nats: float = 0.0
    ramp_nats: float = 0.0
    wet_nats: float = 0.0
    relief_nats: tuple[float, float] = (0.0, 0.0)

    def evaluate_levels(self, log_levels: Floats) -> Floats:
        """Return log(sqrt(2 pi) p), its gradient and a positive precision [3] at each log level.

        p = sum(weight N(log(median), sd^2)). The precision is the mean of 1 / sd^2 under the
        mixture's responsibilities, as in an EM step.
        """
        return _evaluate_mixture(np.array(self.levels, float), log_levels)


@compile_kernel
def _evaluate_mixture(mixture: Floats, log_levels: Floats) -> Floats:
    results = np.empty((len(log_levels), 3))
    for row, log_level in enumerate(log_levels):
        density = gradient = precision = 1e-300
        for index in range(len(mixture)):
            weight, median, sd = mixture[index]
            error = (log_level - math.log(median)) / sd
            term = weight / sd * math.exp(-0.5 * min(error * error, 1000))
            density += term
            gradient -= term * error / sd
            precision += term / sd**2
        results[row, 0] = math.log(density)
        results[row, 1], results[row, 2] = gradient / density, precision / density
    return results


Priors = dict[Kind, Prior]


def build_priors(thresholds: Thresholds, typical_cps: float) -> Priors:
    """Return the priors of a region whose faint sources have a strength of `typical_cps`.

    A source's arrival costs the alarm threshold, so a scene that gains by a source has crossed it.
    A rival's cost is lower by the margin that a source must have over that rival. The other
    values are [tuned] (journal/scene-fit.md).
    """
    alarm_nats = thresholds.alarm
    fault_nats = alarm_nats - thresholds.corroboration - thresholds.offset
    near_nats, same_nats = (max(alarm_nats - nats, 0) for nats in COINCIDENCE_NATS)
    fault_relief = near_nats, max(same_nats - 3, 0)
    strengths = tuple((weight, ratio * typical_cps, sd) for weight, ratio, sd in STRENGTH_MIXTURE)
    return {
        Kind.SOURCE: Prior(
            alarm_nats,
            0.09,
            strengths,
            removal_nats=alarm_nats + 1.2,
            ramp_nats=PARAMETERS.gradual_arrival_nats,
            relief_nats=(near_nats, same_nats),
        ),
        Kind.BEAM: Prior(
            alarm_nats, 0.3, ((1, 300 * typical_cps, 2.5),), relief_nats=(0, max(alarm_nats - 3, 0))
        ),
        Kind.SHADOW: Prior(
            PARAMETERS.change_nats,
            0.2,
            ((1, 0.2, 0.45),),
            removal_nats=alarm_nats - PARAMETERS.open_ground_nats,
            change_nats=11,
            step_nats=1.5,
            relief_nats=(0, 6),
        ),
        Kind.RAIN: Prior(alarm_nats - 3.8, 0.25, ((1, 0.2, 1.0),), change_nats=12, step_nats=30),
        Kind.FAULT: Prior(
            fault_nats, 0.05, ((1, 0.4, 1.3),), ramp_nats=2, wet_nats=2.5, relief_nats=fault_relief
        ),
        Kind.GROUP: Prior(
            fault_nats + 6.5,
            0.08,
            ((1, 0.25, 0.8),),
            ramp_nats=4,
            wet_nats=2.5,
            relief_nats=fault_relief,
        ),
    }


def evaluate_scale_prior(sd: float, typical_sd: float, weight: float) -> float:
    """Return the scaled inverse chi-square log density of log(`sd`), relative to its mode.

    `weight` is its degrees of freedom: -weight (log(r) + 1 / (2 r^2) - 1 / 2), r = sd / typical_sd.
    """
    return -weight * (math.log(sd / typical_sd) + (typical_sd / sd) ** 2 / 2 - 0.5)
