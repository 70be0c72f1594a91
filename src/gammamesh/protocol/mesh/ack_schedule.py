"""Chooses the slots that an acknowledgement confirms, since each one's tag costs every hop 5 B."""

import math
from collections.abc import Iterable

MIN_PERIODIC_COUNT = 8
MAX_CYCLE_ACK_COUNT = 6
"""Every slot is confirmed within this many periodic acknowledgements."""
ABSENCE_TIMEOUT_S = 20.0
"""A slot that a burst of loss hides keeps its turn, unless its confirmation is this old."""
FOLLOW_UP_S = 2.5
"""Time for a slot's newest readings to commit."""
MIN_IDLE_INTERVAL_S = 5.0
"""Time for an entry to reach its detector, and for that to stop asking."""


def compute_periodic_share(slot_count: int) -> float:
    """Return the share of a replica's `slot_count` slots that each periodic ACK confirms."""
    return min(max(MIN_PERIODIC_COUNT / max(slot_count, 1), 1 / MAX_CYCLE_ACK_COUNT), 1)


class AckSchedule:
    """The schedule of one link. Idle detectors go at once, since they wait to start or to exit."""

    __slots__ = ("_confirmed_times", "_credit", "_due_times", "_nonces", "_time_correction_s")

    def __init__(self) -> None:
        self._time_correction_s = 0
        self._credit = 0.5
        self._confirmed_times: dict[int, float] = {}
        self._due_times: dict[int, float] = {}
        """The slots that do not wait for their turn."""
        self._nonces: dict[int, int] = {}

    def is_unconfirmed(self, slot: int) -> bool:
        return slot not in self._confirmed_times

    def record_idle(self, slot: int, now: float, nonce: int = 0) -> None:
        """Note that `slot` waits for an entry, which has to answer `nonce` unless that is 0."""
        if nonce:
            self._nonces[slot] = nonce
        if nonce or now >= self._confirmed_times.get(slot, -math.inf) + MIN_IDLE_INTERVAL_S:
            self._due_times[slot] = now

    def record_recovery(self, slots: Iterable[int], now: float) -> None:
        """Confirm `slots` soon, which have changed their route."""
        for slot in filter(self.is_unconfirmed, slots):
            self._due_times.setdefault(slot, now + FOLLOW_UP_S)

    def take_slots(
        self, slots: set[int], time_correction_s: int, share: float, now: float
    ) -> dict[int, int]:
        """Return the due ones among `slots`, each with the nonce to answer or 0.

        Besides those that cannot wait, that is the `share` whose confirmations are the oldest.
        """
        times = self._confirmed_times
        due_slots = {slot for slot, at in self._due_times.items() if at <= now and slot in slots}
        if time_correction_s != self._time_correction_s:
            due_slots = set(slots)
        elif share:
            count, self._credit = divmod(self._credit + share * len(slots) + 1e-9, 1)
            oldest_first = sorted(slots, key=lambda slot: (times.get(slot, -math.inf), slot))
            due_slots.update(oldest_first[: int(count)])
        self._confirmed_times = {
            slot: at for slot, at in times.items() if slot in slots or now < at + ABSENCE_TIMEOUT_S
        }
        self._confirmed_times |= dict.fromkeys(due_slots, now)
        self._due_times = {
            slot: at for slot, at in self._due_times.items() if at > now and slot in slots
        }
        nonces, self._nonces, self._time_correction_s = self._nonces, {}, time_correction_s
        return {slot: nonces.get(slot, 0) for slot in due_slots}
