"""Chooses the slots that an acknowledgement confirms, since each one's tag costs every hop 5 B."""

import math
from collections.abc import Callable, Iterable

from gammamesh.protocol.mesh.router import ACK_PERIOD_S

MIN_PERIODIC_COUNT = 5
MAX_CYCLE_ACK_COUNT = 5
"""Every slot is confirmed within this many periodic acknowledgements."""
MAX_CONFIRMATION_AGE_S = (MAX_CYCLE_ACK_COUNT - 0.3) * ACK_PERIOD_S
"""An older confirmation is repeated with the next periodic one, whatever its link's share."""
PROOF_TIMEOUT_S = (MAX_CYCLE_ACK_COUNT + 1) * ACK_PERIOD_S
"""A detector then asks for its proof, since a lost ACK goes unnoticed among frequent ones."""
ABSENCE_TIMEOUT_S = 20.0
"""A slot that a burst of loss hides keeps its turn, unless its confirmation is this old."""
MAX_ROUTE_DELAY_S = 3
"""A new route's first readings are at most this old."""
MIN_REPEAT_INTERVAL_S = 2.0
MIN_IDLE_INTERVAL_S = 5.0
"""Time for an entry to reach its detector, and for that to stop asking."""


def compute_periodic_share(slot_count: int) -> float:
    """Return the share of a replica's `slot_count` slots that each periodic ACK confirms."""
    return min(max(MIN_PERIODIC_COUNT / max(slot_count, 1), 1 / MAX_CYCLE_ACK_COUNT), 1)


class AckSchedule:
    """The schedule of one link. Idle detectors go at once, since they wait to start or to exit."""

    __slots__ = ("_arrivals", "_confirmed_times", "_credit", "_nonces", "_time_correction_s")

    def __init__(self) -> None:
        self._time_correction_s = 0
        self._credit = 0.5
        self._confirmed_times: dict[int, float] = {}
        self._arrivals: dict[int, tuple[int, float]] = {}
        """For each slot that awaits a proof of its new route: the log time then, and when."""
        self._nonces: dict[int, int] = {}
        """The slots that do not wait for their turn, each with the nonce to answer or 0."""

    def is_unconfirmed(self, slot: int) -> bool:
        return slot not in self._confirmed_times

    def record_idle(self, slot: int, now: float, nonce: int = 0) -> None:
        """Note that `slot` waits for an entry, which has to answer `nonce` unless that is 0."""
        if nonce or now >= self._confirmed_times.get(slot, -math.inf) + MIN_IDLE_INTERVAL_S:
            self._nonces[slot] = nonce or self._nonces.get(slot, 0)

    def record_lost_proof(self, slot: int, now: float) -> None:
        """A status that crosses a new proof on its way asks for no further one."""
        if now >= self._confirmed_times.get(slot, -math.inf) + MIN_REPEAT_INTERVAL_S:
            self._nonces.setdefault(slot, 0)

    def record_arrivals(self, slots: Iterable[int], time_s: int, now: float) -> None:
        """Note that `slots` have changed their route at the log time `time_s`."""
        for slot in filter(self.is_unconfirmed, slots):
            self._arrivals.setdefault(slot, (time_s, now))

    def record_stale_proof(self, slot: int, time_s: int, now: float) -> None:
        """Note that the proof of `slot` lacks its newest seconds, as during a change of route."""
        self._arrivals[slot] = time_s, now

    def schedule_arrivals(self, get_head: Callable[[int], int]) -> set[int]:
        """Confirm and return the slots of which a reading from the new route has committed."""
        slots = {
            slot
            for slot, (time_s, _) in self._arrivals.items()
            if get_head(slot) >= time_s - MAX_ROUTE_DELAY_S
        }
        self._nonces = dict.fromkeys(slots, 0) | self._nonces
        return slots

    def take_slots(
        self, slots: set[int], time_correction_s: int, share: float, now: float
    ) -> dict[int, int]:
        """Return the due ones among `slots`, each with the nonce to answer or 0.

        Besides those that cannot wait, that is the `share` whose confirmations are the oldest.
        """
        times = self._confirmed_times | {slot: at for slot, (_, at) in self._arrivals.items()}
        due_slots = slots & self._nonces.keys()
        if time_correction_s != self._time_correction_s:
            due_slots = set(slots)
        elif share:
            count, self._credit = divmod(self._credit + share * len(slots) + 1e-9, 1)
            oldest_first = sorted(slots, key=lambda slot: (times.get(slot, -math.inf), slot))
            due_slots.update(oldest_first[: int(count)])
            oldest_at = now - MAX_CONFIRMATION_AGE_S
            due_slots.update(slot for slot in slots if times.get(slot, now) < oldest_at)
        self._confirmed_times = {
            slot: at
            for slot, at in self._confirmed_times.items()
            if slot in slots or now < at + ABSENCE_TIMEOUT_S
        } | dict.fromkeys(due_slots, now)
        self._arrivals = {
            slot: self._arrivals[slot] for slot in (slots - due_slots) & self._arrivals.keys()
        }
        nonces, self._nonces, self._time_correction_s = self._nonces, {}, time_correction_s
        return {slot: nonces.get(slot, 0) for slot in due_slots}
