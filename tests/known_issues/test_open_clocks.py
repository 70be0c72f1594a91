"""Clock faults after which readings have the wrong seconds."""

import pytest

from gammamesh.evaluation.simulation.clock_faults import ramp_clocks
from gammamesh.protocol.link.host import TICKS_PER_S
from tests.protocol.mesh.test_stamping import start_recorder
from tests.region.test_region_time import (
    allow_wrong_time,
    list_misdated_readings,
    set_clock_errors,
    start_cluster,
)


def run_clock_fault(cluster, error_s):
    for value_s, duration_s in (error_s, 110), (0, 130):
        set_clock_errors(cluster, cluster.nodes[0], value_s)
        cluster.run_for(duration_s)


@pytest.mark.xfail(
    raises=AssertionError, reason="a second fault is taken for the reversal of a correction"
)
@pytest.mark.parametrize("errors_s", [(3600, 7200), (-1200, 1200)])
def test_readings_between_two_clock_faults_keep_their_seconds(errors_s):
    cluster = start_cluster()
    allow_wrong_time(cluster)
    run_clock_fault(cluster, errors_s[0])
    interval_s = int(cluster.time_s) - 30, int(cluster.time_s) - 10
    expected = cluster.nodes[0][0].replica.read_readings(*interval_s)
    if not expected or list_misdated_readings(cluster, expected):
        pytest.fail("the readings are misdated before the second fault")
    run_clock_fault(cluster, errors_s[1])
    assert cluster.nodes[0][0].replica.read_readings(*interval_s) == expected


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-drifting-leader-clock.md")
def test_an_oscillator_that_suddenly_runs_20_percent_fast_keeps_its_node_within_2_s():
    """The error depends on the time until the next sample, so the drift starts at three phases."""
    for start_s in 75, 82, 89:
        cluster = start_cluster()
        allow_wrong_time(cluster)
        cluster.run_for(start_s)
        node, step_s = cluster.nodes[0][0], 1 / TICKS_PER_S
        ramp_clocks(cluster, {node.address: step_s}, step_s / 0.2, is_drift=True)
        assert not cluster.run_until(lambda node=node: abs(node.get_time_error_s()) > 2, 30)


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-second-stamped-twice.md")
def test_a_restart_with_a_slow_clock_and_late_beacons_stamps_no_second_twice():
    old = start_recorder(100, clock_error_s=0, beacon_delay_s=0)
    old.record_count(30, 200, 200)
    assert start_recorder(200, clock_error_s=-8, beacon_delay_s=8).get_floor() > old.last_s
