"""Makes routine answers yield to the radio, the store and the answers that carry news."""

import asyncio
from collections.abc import Callable

from gammamesh.desk.change_signal import ChangeSignal


class TurnQueue:
    """Releases one caller in each turn of the event loop.

    That delays nobody while the loop has idle time. Otherwise the callers queue here, where they
    do not lengthen the turns, and clients that wait for each answer ask less often.
    """

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._signals: dict[object, ChangeSignal] = {}
        self._release: asyncio.Handle | None = None

    async def wait_for_turn(self, signal: ChangeSignal, has_news: Callable[[], bool]) -> None:
        """Return earlier if a change of `signal` makes `has_news` true, or at the timeout."""
        self._signals[key := object()] = signal
        self._schedule_release()
        try:
            await signal.wait_until(lambda: key not in self._signals or has_news(), self._timeout_s)
        finally:
            self._signals.pop(key, None)

    def _schedule_release(self) -> None:
        if self._signals and self._release is None:
            self._release = asyncio.get_running_loop().call_soon(self._release_oldest)

    def _release_oldest(self) -> None:
        self._release = None
        if self._signals:
            self._signals.pop(next(iter(self._signals))).notify()
        self._schedule_release()
