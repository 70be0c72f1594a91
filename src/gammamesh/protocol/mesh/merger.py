"""Times a relay's round, which waits for its children's only as long as it must."""

import math
from collections.abc import Iterable

from gammamesh.protocol.codec.mesh_uplink import TIME_CODE_MASK
from gammamesh.protocol.mesh.child import MAX_MISSED_ROUNDS, ChildLink

WAIT_MARGIN_S = 0.06
MAX_CHILD_DELAY_S = 0.45
"""A relay that waited longer would itself be too late for its parent."""
MAX_ROUND_LATENESS_S = 0.5
MAX_STRAGGLER_SHARE = 0.4
STRAGGLER_DELAY_S = 0.1


class RoundMerger:
    """A round opens with the relay's own reading, and is due once each timely child's is in.

    A lost frame holds it back only until that child's usual delay has passed. `deadline` is when
    to call `close_round`; it is inf between rounds.
    """

    __slots__ = (
        "_awaited",
        "_expected_wait_s",
        "_last_wait_s",
        "_opened_at",
        "deadline",
        "time_code",
    )

    def __init__(self) -> None:
        self.deadline = math.inf
        self.time_code = 0
        self._awaited: list[ChildLink] = []
        self._opened_at = -math.inf
        self._last_wait_s = self._expected_wait_s = 0.0

    def open_round(self, time_s: int, children: Iterable[ChildLink], ended_at: float) -> None:
        time_code = self.time_code = time_s & TIME_CODE_MASK
        self._opened_at = ended_at
        self._awaited = [
            child
            for child in children
            if child.timely_time_code is not None
            and 0 < time_code - child.timely_time_code & TIME_CODE_MASK <= MAX_MISSED_ROUNDS
        ]
        if len(self._awaited) > 1:
            self._drop_stragglers()
        self._update_deadline()

    def record_child_round(self, child: ChildLink, time_code: int, now: float) -> bool:
        """Return whether the round of `child` is in time for the open round, or early."""
        distance = time_code - self.time_code & TIME_CODE_MASK
        elapsed_s = now - self._opened_at
        if distance <= 1:
            child.record_round(time_code, elapsed_s - distance, MAX_CHILD_DELAY_S)
        if distance:
            return distance == 1 and elapsed_s < 1 + MAX_ROUND_LATENESS_S
        if child in self._awaited:
            self._awaited.remove(child)
            self._update_deadline()
        return self.deadline < math.inf

    def close_round(self, now: float) -> None:
        wait_s = now - self._opened_at
        self._expected_wait_s = wait_s if wait_s < self._last_wait_s else self._last_wait_s
        self._last_wait_s = wait_s
        self.deadline = math.inf
        self._awaited.clear()

    def get_free_s(self, now: float) -> float:
        """Return the seconds until the next round is likely to need the transmitter."""
        due_at = self._opened_at + self._expected_wait_s
        if self.deadline < math.inf:
            return due_at - now
        return due_at + 1 - now if now < self._opened_at + 1 + MAX_ROUND_LATENESS_S else math.inf

    def _drop_stragglers(self) -> None:
        """A few slots that are a hop slower than the rest go with the next round."""
        awaited = sorted(self._awaited, key=lambda child: -child.delay_s)
        remaining = MAX_STRAGGLER_SHARE * sum(len(child.active_slots) for child in awaited)
        for child in awaited:
            if (remaining := remaining - len(child.active_slots)) < 0:
                max_delay_s = child.delay_s + STRAGGLER_DELAY_S
                self._awaited = [item for item in awaited if item.delay_s <= max_delay_s]
                return

    def _update_deadline(self) -> None:
        if self._awaited:
            delay_s = max([child.delay_s for child in self._awaited])
            self.deadline = self._opened_at + delay_s + WAIT_MARGIN_S
        else:
            self.deadline = -math.inf
