import itertools

import pytest

from gammamesh.region.clock import DISAGREEMENT_TIMEOUT_S, MIN_REPORT_COUNT, RegionClock

TRUE_OFFSET = 5000.0


def create_clock(error_s=0.0):
    wall = {"time": TRUE_OFFSET + error_s}
    return RegionClock(0, 3, lambda: wall["time"], 0.0), wall


@pytest.mark.parametrize("errors_s", [*itertools.permutations([0, 0, 300]), (-300, 0, 0)])
def test_one_wrong_clock_is_outvoted(errors_s):
    clock, _ = create_clock(errors_s[0])
    for rank in (1, 2) * MIN_REPORT_COUNT:
        clock.observe_peer(rank, TRUE_OFFSET + errors_s[rank], None, 0.0)
        clock.update(-1, 0.0)
        assert clock.get_time(0.0) in (None, TRUE_OFFSET)
    assert clock.get_time(0.0) == TRUE_OFFSET
    assert clock.is_wall_clock_wrong() == bool(errors_s[0])


def test_two_clocks_that_disagree_take_the_earlier_after_a_timeout():
    clock, wall = create_clock(300)
    clock.observe_peer(1, TRUE_OFFSET, None, 0.0)
    clock.update(-1, 0.0)
    assert clock.get_time(0.0) is None
    wall["time"] += DISAGREEMENT_TIMEOUT_S
    clock.update(-1, DISAGREEMENT_TIMEOUT_S)
    assert clock.offset == TRUE_OFFSET


@pytest.mark.parametrize("step_s", [-300, 300])
def test_region_time_ignores_a_step_of_one_wall_clock(step_s):
    clock, wall = create_clock()
    for rank in (1, 2):
        clock.observe_peer(rank, TRUE_OFFSET, None, 0.0)
    clock.update(-1, 0.0)
    wall["time"] += step_s
    clock.update(-1, 0.0)
    assert clock.offset == TRUE_OFFSET
    assert clock.is_wall_clock_wrong()


def test_region_time_starts_after_the_log():
    clock, _ = create_clock()
    clock.observe_peer(1, TRUE_OFFSET, None, 0.0)
    clock.update(9000, 0.0)
    assert clock.get_time(0.0) == 9001


def test_delayed_reports_do_not_overrule_a_right_clock():
    clock, _ = create_clock()
    for delay_s in (3.0, 0.2):
        for rank in (1, 2):
            clock.observe_peer(rank, TRUE_OFFSET - delay_s, TRUE_OFFSET - delay_s, 0.0)
        clock.update(-1, 0.0)
        assert clock.offset in (None, TRUE_OFFSET)
    assert clock.offset == TRUE_OFFSET
