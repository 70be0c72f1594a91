"""Known issues of the detector mesh."""

import pytest

from gammamesh.protocol.mesh.clock import MAX_CLOCK_ERROR_S, BeaconClock
from tests.protocol.mesh.region import HARSH
from tests.protocol.mesh.test_loaded_relays import assert_fence_keeps_reporting


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-loaded-relay-silences-fence.md")
def test_a_lossy_4_km_fence_keeps_reporting_after_its_end_replica_dies():
    assert_fence_keeps_reporting((100, 1, 39.0), HARSH)


@pytest.mark.xfail(
    raises=AssertionError, reason="journal/bug-delayed-beacon-confirms-slow-clock.md"
)
def test_two_delayed_first_beacons_do_not_confirm_a_slow_clock():
    clock = BeaconClock(lambda now: now - 2.8)
    for now in (-3.0, 0.0):
        clock.observe_beacon(-1.9, now)
    assert clock.offset_s is None or abs(clock.read_time(0.0)) <= MAX_CLOCK_ERROR_S
