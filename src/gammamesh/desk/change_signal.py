"""A change counter that many tasks can wait on."""

import asyncio
import contextlib
from collections.abc import Callable


class ChangeSignal:
    def __init__(self, revision: int = 0) -> None:
        self.revision = revision
        self._event = asyncio.Event()

    def notify(self) -> None:
        self.revision += 1
        self._event.set()
        self._event = asyncio.Event()

    async def wait_for_change(self, seen_revision: int, timeout_s: float) -> None:
        """Return once `revision` differs from `seen_revision`, or after `timeout_s`."""
        await self.wait_until(lambda: self.revision != seen_revision, timeout_s)

    async def wait_until(self, is_ready: Callable[[], bool], timeout_s: float) -> None:
        """Return once a change has made `is_ready` true, or after `timeout_s`."""
        if not is_ready():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    while not is_ready():
                        await self._event.wait()
