"""Keeps a relay's false beacons from a detector's clock.

Relays rewrite beacons, so no tag can cover one. A beacon passes if it agrees with the detector's
own clock, or with a time verified earlier. Otherwise the detector sends a nonce, and the tagged
answer bounds the region's time by the round trip.
"""

import math
from collections.abc import Callable

from gammamesh.protocol.codec.mesh_uplink import NONCE_BITS
from gammamesh.protocol.mesh.clock import BEACON_TOLERANCE_S, MAX_CLOCK_ERROR_S

MAX_ROUND_TRIP_S = 30.0
"""A second for each hop of the longest route, in both directions."""
MIN_NONCE_INTERVAL_S = 2.0
MAX_DRIFT_RATE = 0.01
"""Covers a detector's oscillator and the slew of its region's time."""

Beacon = tuple[float, float]
"""(the region's time less `now`, `now` at its arrival)."""


class BeaconFilter:
    """Every offset is a time less `now`. `offset_s` is that of the verified time, if any."""

    __slots__ = ("_drifted_at", "_nonce_source", "_sent_times", "_withheld", "offset_s")

    def __init__(self, nonce_source: Callable[[int], bytes]) -> None:
        self.offset_s: float | None = None
        self._drifted_at = -math.inf
        self._nonce_source = nonce_source
        self._sent_times: dict[int, float] = {}
        self._withheld: list[Beacon] = []

    def list_nonces(self) -> list[int]:
        return list(self._sent_times)

    def take_nonce(self, now: float) -> int:
        """Return a nonce to send if a beacon is withheld and one is due, or 0."""
        sent_at = max(self._sent_times.values(), default=-math.inf)
        if not self._withheld or now < sent_at + MIN_NONCE_INTERVAL_S:
            return 0
        sent_times = self._sent_times.items()
        self._sent_times = {nonce: at for nonce, at in sent_times if now - at < MAX_ROUND_TRIP_S}
        nonce = int.from_bytes(self._nonce_source(NONCE_BITS // 8)) or 1
        self._sent_times[nonce] = now
        return nonce

    def receive_answer(
        self, nonce: int, issued_s: float, offset_s: float, own_offset_s: float, now: float
    ) -> None:
        """A replica had `nonce` at its time `issued_s`. `offset_s` is from the answer's beacon.

        A relay can widen either bound by a delay. So a verified time that is near the bounds
        follows the beacon only as fast as a drift can, and not while the own clock supports it.
        """
        sent_at = self._sent_times[nonce]
        if now - sent_at >= MAX_ROUND_TRIP_S:
            return
        min_s, max_s, known_s = issued_s - now, issued_s - sent_at, self.offset_s
        if known_s is None or not min_s - MAX_CLOCK_ERROR_S < known_s < max_s + MAX_CLOCK_ERROR_S:
            known_s = offset_s
        elif abs(known_s - own_offset_s) > MAX_CLOCK_ERROR_S or not min_s <= own_offset_s <= max_s:
            limit_s = min(MAX_DRIFT_RATE * (now - self._drifted_at), MAX_CLOCK_ERROR_S)
            known_s += min(max(offset_s - known_s, -limit_s), limit_s)
            self._drifted_at = now
        self.offset_s = min(max(known_s, min_s), max_s)

    def select_beacons(self, offset_s: float, own_offset_s: float, now: float) -> list[Beacon]:
        """Return this beacon if it passes, after the last withheld one if that now passes too."""
        if abs(offset_s - own_offset_s) <= BEACON_TOLERANCE_S:
            self.offset_s = offset_s
        beacons = [*self._withheld, (offset_s, now)]
        if not self._is_verified(offset_s, own_offset_s):
            self._withheld = beacons[-1:]
            return []
        self._withheld = []
        return [beacon for beacon in beacons if self._is_verified(beacon[0], own_offset_s)]

    def _is_verified(self, offset_s: float, own_offset_s: float) -> bool:
        return abs(offset_s - own_offset_s) <= MAX_CLOCK_ERROR_S or (
            self.offset_s is not None and abs(offset_s - self.offset_s) <= BEACON_TOLERANCE_S
        )
