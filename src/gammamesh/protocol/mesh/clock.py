"""A detector's estimate of its region's log time."""

from collections.abc import Callable

MAX_CLOCK_ERROR_S = 2.0
"""A clock that is further from the beacons is bad. No stamp is further from the log time."""
MAX_BEACON_LEAD_S = 0.5
"""A clock is corrected from this lead on, until it has once agreed with the beacons.

The first beacons may all be delayed, so their lead is only a lower bound of the clock's error.
"""
MAX_CORRECTED_ERROR_S = 0.9
BEACON_TOLERANCE_S = 1.0
STEP_TOLERANCE_S = 0.5
MAX_SLEW_S = 0.02
"""Per beacon. Delay only makes a beacon look early, so the estimate falls slowly."""
MAX_BEACON_DELAY_S = 15.0
FORWARD_CONFIRMATION_S = 2.0
BACKWARD_CONFIRMATION_S = 20.0
"""Longer, since a backlog somewhere on the route looks like a backward step."""


class BeaconClock:
    """Tracks beacons on the monotonic clock, so a step of the wall clock shows at once.

    `offset_s` is log time minus `now`, or None until a beacon is confirmed by the wall clock or
    by a later beacon. `time_correction_s` is the region's log time less site time, and
    `correction_s` what must be added to the wall clock beyond that. `is_bad` says that the wall
    clock is over MAX_CLOCK_ERROR_S off.
    """

    __slots__ = (
        "_has_agreed",
        "_read_clock",
        "_step_offset_s",
        "_step_seen_at",
        "correction_s",
        "is_bad",
        "offset_s",
        "time_correction_s",
    )

    def __init__(self, read_clock: Callable[[float], float]) -> None:
        self._read_clock = read_clock
        self._step_offset_s: float | None = None
        self._step_seen_at = 0.0
        self.offset_s: float | None = None
        self.correction_s = self.time_correction_s = 0
        self.is_bad = self._has_agreed = False

    def observe_beacon(self, offset_s: float, now: float) -> None:
        """Take in a beacon that gives the region's time as `now + offset_s`."""
        current_s, lead_s = self.offset_s, now + offset_s - self.read_own_time(now)
        # A delay hides part of the lead, so a first beacon with a lead needs a second one.
        max_lead_s = STEP_TOLERANCE_S if current_s is None else BEACON_TOLERANCE_S
        if current_s is not None and abs(offset_s - current_s) <= BEACON_TOLERANCE_S:
            offset_s = max(offset_s, current_s - MAX_SLEW_S)
        elif not -BEACON_TOLERANCE_S <= lead_s <= max_lead_s:
            step_s = self._step_offset_s
            if step_s is None or abs(offset_s - step_s) > STEP_TOLERANCE_S:
                self._step_offset_s, self._step_seen_at = offset_s, now
                return
            if current_s is None:
                # A queue can explain a beacon that is a little behind the wall clock, but no more.
                is_backward = 0 < -lead_s < MAX_BEACON_DELAY_S
            else:
                is_backward = offset_s < current_s
            required_s = BACKWARD_CONFIRMATION_S if is_backward else FORWARD_CONFIRMATION_S
            if now - self._step_seen_at < required_s:
                return
        self.offset_s, self._step_offset_s = offset_s, None

    def is_beacon_behind(self, offset_s: float, time_correction_s: int, now: float) -> bool:
        """Return whether a beacon is behind this clock, or the wall clock while this has none."""
        current_s = self.offset_s
        if current_s is None:
            current_s = self._read_clock(now) + time_correction_s - now
        return offset_s < current_s - BEACON_TOLERANCE_S

    def read_time(self, now: float) -> float:
        """Return the wall clock plus a whole-second correction. Requires `offset_s`."""
        assert self.offset_s is not None
        own_time = self.read_own_time(now)
        error_s = now + self.offset_s - own_time
        tolerance_s = MAX_CORRECTED_ERROR_S if self.correction_s else MAX_CLOCK_ERROR_S
        is_first = not (self._has_agreed or self.correction_s)
        if is_first or abs(error_s - self.correction_s) > tolerance_s:
            max_lead_s = MAX_CLOCK_ERROR_S if self._has_agreed else MAX_BEACON_LEAD_S
            is_agreed = -MAX_CLOCK_ERROR_S <= error_s <= max_lead_s
            self.correction_s, self.is_bad = 0 if is_agreed else round(error_s), False
            self._has_agreed |= is_agreed
        self.is_bad |= abs(error_s) > MAX_CLOCK_ERROR_S
        return own_time + self.correction_s

    def read_own_time(self, now: float) -> float:
        """Return the log time according to the wall clock alone."""
        return self._read_clock(now) + self.time_correction_s
