"""What a long visit has once exceeded stays exceeded, although its track is thinned."""

import math

import pytest
from msgspec.structs import replace

from gammamesh.desk.store.database import _decode_row, _encode_row
from gammamesh.desk.types.histories import MAX_ESTIMATE_COUNT, RegionIncidentHistory
from tests.desk.test_known_sources import CLINIC

NOTCHED_M = (0, 0), (90, 0), (90, 60), (110, 60), (110, 0), (300, 0), (300, 300), (0, 300)
YARD = replace(CLINIC, x_m=None, y_m=None, radius_m=0, polygon_m=NOTCHED_M, expires_at=1e9)


def drive_in_circles(desk, count):
    for index in range(count):
        angle = math.tau * index / 8
        x_m, y_m = 200 + 50 * math.cos(angle), 150 + 50 * math.sin(angle)
        desk.report(x_m=x_m, y_m=y_m, strength_cps=9.9, is_moving=True)


@pytest.mark.parametrize(
    ("y_m", "peak_cps", "expected"), [(50.0, 9.9, "outside the area"), (70.0, 10.1, "Above the 10")]
)
def test_a_violation_on_a_straight_line_outlasts_the_thinning(
    virtual_desk, y_m, peak_cps, expected
):
    virtual_desk.append_record("known_source", limits=YARD)
    for x_m, strength_cps in (50.0, 9.9), (100.0, peak_cps), (150.0, 9.9):
        virtual_desk.report(x_m=x_m, y_m=y_m, strength_cps=strength_cps, is_moving=True)
    drive_in_circles(virtual_desk, 3 * MAX_ESTIMATE_COUNT)
    for desk in virtual_desk, virtual_desk.build_restarted():
        assert desk["a"].needs_attention
        assert expected in desk["a"].violation


def test_a_repeated_route_is_stored_once_and_stays_explained(virtual_desk):
    virtual_desk.append_record("known_source", limits=YARD)
    drive_in_circles(virtual_desk, 3 * MAX_ESTIMATE_COUNT)
    history = virtual_desk.histories[0]["a"]
    assert 0 < len(history.omitted) <= 16
    assert _decode_row(_encode_row(history), RegionIncidentHistory) == history
    assert virtual_desk["a"].attention == "explained"
