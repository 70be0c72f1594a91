"""Pause points, at which a caller that shares its thread with other work may suspend the engine.

Nothing touches a suspended engine, so its results do not depend on where it pauses. The engine
of another region may run meanwhile: no module-level buffer may be in use across a pause point.

Only `get_backlog_s` lets time change a result: an engine that is behind defers its tests of the
past, shortens its searches and skips retests. See journal/scoring-backlog.md.
"""

from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass
from functools import partial

from greenlet import getcurrent, greenlet

from gammamesh.engine.background.readings import LATE_S

MAX_SEARCH_BACKLOG_S = 4.0

PAUSE_HANDLER: ContextVar[Callable[[], None] | None] = ContextVar("pause_handler", default=None)
BACKLOG_READER: ContextVar[Callable[[], float]] = ContextVar("backlog_reader", default=float)


def offer_pause() -> None:
    """Call this between fits, at least once in 10 ms of CPU. Without a handler it does nothing."""
    if (handler := PAUSE_HANDLER.get()) is not None:
        handler()


def get_backlog_s() -> float:
    """Return for how long the caller has had work for this engine without a break, or 0."""
    return BACKLOG_READER.get()()


def is_behind() -> bool:
    """Return whether searches must stop early, so that the engine can reach the present."""
    return get_backlog_s() > MAX_SEARCH_BACKLOG_S


def is_far_behind() -> bool:
    """Return whether only the essential tests may run. A leader reruns seconds that are so late."""
    return get_backlog_s() > LATE_S


class BackgroundCall:
    """Runs `function` in parts, so that its caller can do more urgent work between them.

    `function` must share no mutable state with that work. It reads a backlog of 0. If it holds no
    reference to this object, then deleting this object unwinds it.
    """

    def __init__(self, function: Callable[[], None]) -> None:
        self._greenlet = greenlet(partial(_run_with_pauses, function))

    def resume(self, max_backlog_s: float) -> bool:
        """Run until the caller's backlog reaches `max_backlog_s`. Return whether it has ended."""
        self._greenlet.parent = getcurrent()
        while not self._greenlet.dead and get_backlog_s() < max_backlog_s:
            self._greenlet.switch()
            offer_pause()
        return bool(self._greenlet.dead)


def _run_with_pauses(function: Callable[[], None]) -> None:
    PAUSE_HANDLER.set(_switch_to_parent)
    function()


def _switch_to_parent() -> None:
    parent = getcurrent().parent
    assert parent is not None
    parent.switch()


@dataclass(slots=True)
class LogGate:
    """Keeps a leader's decisions behind readings that they count, although its engine pauses.

    The leader sets `is_overtaken` once its log has readings that the running call lacks. That call
    then stops, and decides nothing. While `is_held`, the call is deciding or has decided, and the
    leader appends no readings.
    """

    is_overtaken: bool = False
    is_held: bool = False
