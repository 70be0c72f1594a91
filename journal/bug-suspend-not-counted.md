# A suspend is not counted as time

**Found by** a reading of the code. It was not shown on a suspended machine.

**Cause.** `CLOCK_MONOTONIC` stops during a suspend. A desk would wake with a fresh confirmation and a young evidence age, and a
node or detector with a log time that is behind by the suspend.

**Fix.** `SiteClock.get_now` reads `CLOCK_BOOTTIME`, so a suspend is a pause like any other. A hypervisor that stops all of a guest's
clocks is still invisible to it.

**Cost.** None.

**Test.** `test_monotonic_time_includes_a_suspend_of_the_machine` in `tests/region/test_region_time.py`.
