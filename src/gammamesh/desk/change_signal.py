"""A change counter that many tasks can wait on."""

import asyncio
import contextlib


class ChangeSignal:
    def __init__(self) -> None:
        self.revision = 0
        self._event = asyncio.Event()

    def notify(self) -> None:
        self.revision += 1
        self._event.set()
        self._event = asyncio.Event()

    async def wait_for_change(self, seen_revision: int, timeout_s: float) -> None:
        """Return once `revision` differs from `seen_revision`, or after `timeout_s`."""
        if self.revision == seen_revision:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    await self._event.wait()
