"""The rules that the desk, the engine and the replay report share."""

import pytest

from gammamesh.model.tolerances import compute_acceptance_limit_cps, compute_max_accepted_cps
from gammamesh.replay.summary import Incident, TrackPoint
from tests.desk.virtual_desk import build_estimate


@pytest.mark.parametrize(
    ("distance_m", "radius_m", "has_moved"),
    [(14, 2, False), (20, 2, True), (28, 20, False), (30, 20, True)],
)
def test_the_report_and_the_desk_agree_on_whether_a_source_has_moved(
    virtual_desk, distance_m, radius_m, has_moved
):
    sources = [build_estimate("a", 10_000, x_m=x_m, radius_m=radius_m) for x_m in (0, distance_m)]
    for source in sources:
        virtual_desk.publish(0, source)
    points = [TrackPoint(source.last_s, source) for source in sources]
    assert Incident(0, 0, 0, points, sources[0]).has_moved == has_moved
    assert (virtual_desk["a"].displacement_m > 0) == has_moved


@pytest.mark.parametrize(("high_cps", "expected_cps"), [(11, 10), (13, 10), (26, 20)])
def test_a_limit_bounds_the_accepted_strength_from_above(high_cps, expected_cps):
    limit_cps = compute_acceptance_limit_cps(10, high_cps)
    assert compute_max_accepted_cps(limit_cps) == pytest.approx(expected_cps)
