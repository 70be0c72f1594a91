"""The two clocks of a process: monotonic time for timeouts, and site time for readings."""

import time

from msgspec import Struct


class SiteClock(Struct, frozen=True):
    """Site time is `site_origin_s` at Unix time `unix_origin_s`, and runs `speed` times as fast.

    The default is that of a deployment: site time is Unix time. `previous` is the clock of the run
    that this one continues, which converts the times before the origin.
    """

    speed: float = 1.0
    site_origin_s: float = 0.0
    unix_origin_s: float = 0.0
    previous: "SiteClock | None" = None

    def get_now(self) -> float:
        """Return monotonic seconds, scaled by `speed`. They include suspends of the machine."""
        return time.clock_gettime(time.CLOCK_BOOTTIME) * self.speed

    def read_site_time(self) -> float:
        return self.convert_unix_time(time.time())

    def convert_monotonic_time(self, now: float) -> float:
        """Return the site time at `now`, which a busy process may have taken seconds ago."""
        return self.read_site_time() - (self.get_now() - now)

    def sleep_until(self, site_time_s: float) -> None:
        time.sleep(max(site_time_s - self.read_site_time(), 0) / self.speed)

    def convert_site_time(self, site_time_s: float) -> float:
        if self.previous is not None and site_time_s < self.site_origin_s:
            return min(self.previous.convert_site_time(site_time_s), self.unix_origin_s)
        return self.unix_origin_s + (site_time_s - self.site_origin_s) / self.speed

    def convert_unix_time(self, unix_time_s: float) -> float:
        if self.previous is not None and unix_time_s < self.unix_origin_s:
            return min(self.previous.convert_unix_time(unix_time_s), self.site_origin_s)
        return self.site_origin_s + (unix_time_s - self.unix_origin_s) * self.speed
