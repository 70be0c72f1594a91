"""Repeats a region's acceptances, in order, until its log holds them."""

import math
from collections.abc import Callable

from gammamesh.model.decision import Acceptance
from gammamesh.protocol.codec.decision_codec import encode_acceptance
from gammamesh.protocol.codec.desk_messages import AcceptanceRequest

RETRY_INTERVAL_S = 3.0


class AcceptanceSender:
    def __init__(self) -> None:
        self._pending: list[tuple[Acceptance, Callable[[], None]]] = []
        self._retry_time = -math.inf

    def add_acceptance(self, acceptance: Acceptance, callback: Callable[[], None]) -> None:
        values = acceptance.x_m, acceptance.y_m, acceptance.radius_m
        if not (
            0 <= acceptance.key < 2**32
            and 0 <= acceptance.time_s < 2**40
            and all(map(math.isfinite, values))
            and acceptance.radius_m > 0
        ):
            raise ValueError(f"{acceptance} has a key, time_s, position or radius_m out of range")
        self._pending.append((acceptance, callback))

    def mark_logged(self, key: int, is_revoked: bool) -> None:
        """Complete the requests that this committed state of `key` satisfies or supersedes."""
        for item in [item for item in self._pending if item[0].key == key]:
            acceptance, callback = item
            if is_revoked or not acceptance.is_revoked:
                self._pending.remove(item)
                self._retry_time = -math.inf
                callback()

    def take_request(self, now: float) -> AcceptanceRequest | None:
        if now < self.get_deadline():
            return None
        self._retry_time = now + RETRY_INTERVAL_S
        return AcceptanceRequest(encode_acceptance(self._pending[0][0]))

    def get_deadline(self) -> float:
        return self._retry_time if self._pending else math.inf
