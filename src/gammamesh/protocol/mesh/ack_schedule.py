"""Chooses the slots that an acknowledgement confirms, since each one's tag costs every hop 4 B."""

import math

MIN_PERIODIC_COUNT = 2
MAX_CYCLE_ACK_COUNT = 8
"""Every slot of a link is confirmed within this many acknowledgements."""
MAX_IDLE_COUNT = 16


class AckSchedule:
    """The schedule of one link. Idle detectors go first, since they wait to start or to exit."""

    __slots__ = ("_ack_count", "_confirmed_counts", "_idle_slots", "_nonces", "_time_correction_s")

    def __init__(self) -> None:
        self._ack_count = self._time_correction_s = 0
        self._confirmed_counts: dict[int, int] = {}
        """The `_ack_count` of each slot's last confirmation."""
        self._idle_slots: set[int] = set()
        self._nonces: dict[int, int] = {}

    def record_idle(self, slot: int, nonce: int = 0) -> None:
        """Note that `slot` waits for an entry, which has to answer `nonce` unless that is 0."""
        self._idle_slots.add(slot)
        if nonce:
            self._nonces[slot] = nonce

    def take_slots(self, slots: set[int], time_correction_s: int) -> dict[int, int]:
        """Return the due ones among `slots`, each with the nonce to answer or 0."""
        counts = self._confirmed_counts
        oldest_first = sorted(slots, key=lambda slot: (counts.get(slot, 0), slot))
        periodic_count = max(MIN_PERIODIC_COUNT, math.ceil(len(slots) / MAX_CYCLE_ACK_COUNT))
        if time_correction_s != self._time_correction_s:
            periodic_count = len(slots)
        idle = [slot for slot in oldest_first if slot in self._idle_slots]
        due_slots = {*oldest_first[:periodic_count], *idle[:MAX_IDLE_COUNT]}
        due_slots.update(slot for slot in idle if slot not in counts or slot in self._nonces)
        due = {slot: self._nonces.get(slot, 0) for slot in due_slots}
        self._ack_count += 1
        self._confirmed_counts = {slot: counts[slot] for slot in slots & counts.keys()}
        self._confirmed_counts |= dict.fromkeys(due, self._ack_count)
        self._idle_slots, self._nonces, self._time_correction_s = set(), {}, time_correction_s
        return due
