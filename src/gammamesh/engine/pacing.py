"""Pause points, at which a caller that shares its thread with other work may suspend the engine.

Nothing touches a suspended engine, so its results do not depend on where it pauses. The engine
of another region may run meanwhile: no module-level buffer may be in use across a pause point.
"""

from collections.abc import Callable
from contextvars import ContextVar

PAUSE_HANDLER: ContextVar[Callable[[], None] | None] = ContextVar("pause_handler", default=None)


def offer_pause() -> None:
    """Call this between fits, at least once in 10 ms of CPU. Without a handler it does nothing."""
    if (handler := PAUSE_HANDLER.get()) is not None:
        handler()
