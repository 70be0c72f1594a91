"""Builders and checks that test_calibration_peaks.py shares with other modules."""

import math

from gammamesh.model.decision import Cause, Reason

POINT = (195.0, 234.0)


def assert_listed(decision, point=POINT):
    assert (decision.reason, decision.cause) == (Reason.UNVERIFIED, Cause.POSSIBLE_SOURCE)
    assert decision.excluded_strength_cps is None
    (item,) = decision.unverified
    assert math.dist((item.x_m, item.y_m), point) < item.radius_m < 40
