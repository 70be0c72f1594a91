"""Supplies what earlier releases did not log: why an incident ended, and whether it moved."""

import math

from msgspec import Struct, structs

from gammamesh.desk.types.estimates import MOTION_TIMEOUT_S, Estimate
from gammamesh.model.decision import Decision, Source

MOVING_STEP_COUNT = 2


class _StoredMotion(Struct):
    anchor: Estimate
    step_count: int = 0


class StoredHistory(Struct):
    """The fields of a history in a desk database of version 2 that told its motion."""

    source: Source
    motion: _StoredMotion

    def restore_source(self) -> Source:
        """Return `source`, moving if that release showed it so."""
        is_recent = self.source.last_s - self.motion.anchor.time_s <= MOTION_TIMEOUT_S
        is_moving = self.motion.step_count >= MOVING_STEP_COUNT and is_recent
        return structs.replace(self.source, is_moving=is_moving)


def infer_acceptance_key(decision: Decision, source: Source) -> int | None:
    """Return the key of the acceptance for which `decision`, without `ended`, omits `source`."""
    if (acceptance := decision.acceptance) is None or acceptance.is_revoked:
        return None
    distance_m = math.hypot(acceptance.x_m - source.x_m, acceptance.y_m - source.y_m)
    return acceptance.key if distance_m <= acceptance.radius_m + source.radius_m else None
