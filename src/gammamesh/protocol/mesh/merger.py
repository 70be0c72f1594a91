"""Merges one second of a relay's subtree into one block, waiting only as long as it must."""

import math

from gammamesh.protocol.codec.mesh_uplink import TIME_CODE_MASK, Block
from gammamesh.protocol.mesh.child import MAX_MISSED_ROUNDS, ChildLink

WAIT_MARGIN_S = 0.06
MAX_ROUND_LATENESS_S = 0.5


class RoundMerger:
    """A round opens with the relay's own reading, and is due once each timely child's is in.

    A lost frame holds it back only until that child's usual delay has passed. `deadline` is when
    to call `close_round`; it is inf between rounds. `readings` holds tagged counts by slot.
    """

    __slots__ = (
        "_awaited",
        "_expected_wait_s",
        "_last_wait_s",
        "_opened_at",
        "deadline",
        "early_readings",
        "readings",
        "time_code",
    )

    def __init__(self) -> None:
        self.deadline = math.inf
        self.time_code = 0
        self.readings: dict[int, int] = {}
        self.early_readings: dict[int, int] = {}
        """What children have already sent of the second after `time_code`."""
        self._awaited: list[ChildLink] = []
        self._opened_at = -math.inf
        self._last_wait_s = self._expected_wait_s = 0.0

    def open_round(
        self, time_s: int, slot: int, count: int, children: dict[int, ChildLink], ended_at: float
    ) -> None:
        """`early_readings` must be empty unless `time_s` follows the last round."""
        time_code = self.time_code = time_s & TIME_CODE_MASK
        self.readings, self.early_readings = self.early_readings, {}
        self.readings[slot] = count
        self._opened_at = ended_at
        if not children:
            self.deadline = -math.inf
            return
        self._awaited = [
            child
            for child in children.values()
            if child.timely_time_code is not None
            and 0 < time_code - child.timely_time_code & TIME_CODE_MASK <= MAX_MISSED_ROUNDS
        ]
        self._update_deadline()

    def merge_block(self, child: ChildLink, block: Block, is_newest: bool, now: float) -> bool:
        """Return False if `block` belongs to neither the open round nor the next, or conflicts.

        Only a replica can tell which of two counts of a slot is authentic, so both must reach it.
        """
        time_code, slots, counts = block
        distance = time_code - self.time_code & TIME_CODE_MASK
        elapsed_s = now - self._opened_at
        if is_newest and distance <= 1:
            child.record_round(time_code, elapsed_s - distance)
        if distance == 0 and self.readings:
            readings = self.readings
            if child in self._awaited:
                self._awaited.remove(child)
                self._update_deadline()
        elif distance == 1 and elapsed_s < 1 + MAX_ROUND_LATENESS_S:
            readings = self.early_readings
        else:
            return False
        return list(map(readings.setdefault, slots, counts)) == counts

    def close_round(self, now: float) -> dict[int, int]:
        wait_s = now - self._opened_at
        self._expected_wait_s = wait_s if wait_s < self._last_wait_s else self._last_wait_s
        self._last_wait_s = wait_s
        self.deadline = math.inf
        self._awaited.clear()
        readings, self.readings = self.readings, {}
        return readings

    def get_free_s(self, now: float) -> float:
        """Return the seconds until the next round is likely to need the transmitter."""
        due_at = self._opened_at + self._expected_wait_s
        if self.readings:
            return due_at - now
        return due_at + 1 - now if now < self._opened_at + 1 + MAX_ROUND_LATENESS_S else math.inf

    def _update_deadline(self) -> None:
        if self._awaited:
            delay_s = max([child.delay_s for child in self._awaited])
            self.deadline = self._opened_at + delay_s + WAIT_MARGIN_S
        else:
            self.deadline = -math.inf
