"""What a relay or a replica knows about one link that sends it readings."""

import math
from collections.abc import Collection

from gammamesh.protocol.codec.mesh_control import Nack
from gammamesh.protocol.codec.mesh_uplink import NACK_WINDOW, SEQUENCE_MASK

OVERDUE_S = 1.04
"""A child sends a batch every second."""
MAX_NACK_ATTEMPTS = 3
SEQUENCE_TIMEOUT_S = 12.0
"""After a longer silence, the sequence number may have wrapped or served another parent."""
ROSTER_PERIOD_S = 2.5
MAX_MISSED_ROUNDS = 3


class ChildLink:
    """`active_slots` holds the slots recently heard on this link, to which acknowledgements return.

    `timely_time_code` is that of the newest round that arrived in time, and `delay_s` a
    decaying maximum of such rounds' delays.
    """

    __slots__ = (
        "_heard_at",
        "_nack_attempt_count",
        "_recent_slots",
        "_roster_rotated_at",
        "_sequence",
        "active_slots",
        "delay_s",
        "missing_mask",
        "timely_time_code",
    )

    def __init__(self, now: float) -> None:
        self.active_slots: set[int] = set()
        self.delay_s = 0.0
        self.timely_time_code: int | None = None
        self._recent_slots: set[int] = set()
        self._roster_rotated_at = now
        self._heard_at = -math.inf
        self._sequence = self.missing_mask = self._nack_attempt_count = 0

    def record_sequence(self, sequence: int, now: float, repaired_mask: int = 0) -> bool:
        """Return whether `sequence` is the newest so far, and note any gap before it."""
        distance = sequence - self._sequence & SEQUENCE_MASK
        if now - self._heard_at > SEQUENCE_TIMEOUT_S:
            self.missing_mask = 0
        elif not 0 < distance <= NACK_WINDOW + 1:
            self.missing_mask &= ~(1 << SEQUENCE_MASK - distance)
            return False
        elif distance > 1 or self.missing_mask:
            gap_mask = (1 << distance - 1) - 1
            self.missing_mask = (self.missing_mask << distance | gap_mask) % (1 << NACK_WINDOW)
            self.missing_mask &= ~repaired_mask
            if gap_mask:
                self._nack_attempt_count = 0
        self._sequence, self._heard_at = sequence, now
        return True

    def is_overdue(self, now: float) -> bool:
        return now - self._heard_at > OVERDUE_S

    def take_nack(self, slot: int, now: float) -> Nack:
        """Return the request for the lost batches of this child, whose own slot is `slot`."""
        nack = Nack(slot, self._sequence, self.missing_mask, self.is_overdue(now))
        self._nack_attempt_count += 1
        if self._nack_attempt_count >= MAX_NACK_ATTEMPTS:
            self.missing_mask = 0
        return nack

    def record_round(self, time_code: int, delay_s: float, max_delay_s: float) -> None:
        """Nobody waits for a link whose rounds arrive over `max_delay_s` after their second."""
        if delay_s <= max_delay_s:
            self.timely_time_code = time_code
            excess_s = self.delay_s - delay_s
            self.delay_s = delay_s + 0.9 * excess_s if excess_s > 0 else delay_s

    def add_slots(self, slots: Collection[int]) -> Collection[int]:
        """Return those of `slots` that are new to `active_slots`."""
        self._recent_slots.update(slots)
        if self.active_slots.issuperset(slots):
            return ()
        new_slots = set(slots) - self.active_slots
        self.active_slots |= new_slots
        return new_slots

    def expire_slots(self, now: float) -> None:
        """Drop the slots that have been silent for a whole period. Call it before each ack."""
        if now - self._roster_rotated_at >= ROSTER_PERIOD_S:
            self.active_slots, self._recent_slots = self._recent_slots, set()
            self._roster_rotated_at = now
