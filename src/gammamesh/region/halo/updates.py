"""Decides when the sender broadcasts its state, its layout and its pins, and in which form.

A request only changes what the next update holds, and all updates share one budget. So the bytes
do not grow with the number of replicas that have missed one.
"""

import math
from collections import deque
from itertools import pairwise
from typing import NamedTuple

from gammamesh.model.decision import Decision
from gammamesh.model.intervals import Interval, merge_intervals
from gammamesh.protocol.codec.halo_messages import (
    HaloLayout,
    HaloRequest,
    HaloUpdate,
    PinCursor,
    PinNotice,
    StateStep,
    compute_digest,
)
from gammamesh.region.halo.state import HaloState, encode_state
from gammamesh.region.log.pins import get_cursor, list_pinned_intervals
from gammamesh.region.log.store import CONTEXT_S

BYTES_PER_S, FRAME_BYTES, MAX_INTERVAL_S = 24.0, 25, 9.0
"""The next update waits for the air time of the last at this rate, but not beyond the interval."""
URGENT_CREDIT_S = 9.0
"""An update with another set of incidents or acceptances may be this much earlier."""
RELAY_INTERVAL_S = 10.0
"""New estimates of relayed sources, which are far from the receivers, wait this long."""
LAYOUT_INTERVAL_S = 7.0
MAX_STEP_COUNT = 3
CITED_NOTICE_INTERVAL_S, PIN_NOTICE_INTERVAL_S = 30.0, 120.0
"""After a new decision, and without one. Readings expire only once a notice has covered them."""
NOTICE_HISTORY_S = 400.0
"""A notice covers the decisions of this long, so that it replaces the lost ones before it."""


class _Citations(NamedTuple):
    applied_at: float
    sequence: int
    intervals: dict[int, list[Interval]]


class PinNotices:
    """What the recent decisions cite. `halo_slots` has each neighbor's slots in this region."""

    def __init__(
        self, halo_slots: dict[int, frozenset[int]], last: Decision | None, now: float
    ) -> None:
        self._halo_slots = halo_slots
        self._recent: deque[_Citations] = deque()
        self._after = get_cursor(last)
        """The decision before those of `_recent`."""
        self._sent_at, self._sent_sequence = now - PIN_NOTICE_INTERVAL_S, -1

    def record_decision(self, decision: Decision, now: float) -> None:
        if decision.epoch != self._after.epoch:
            self.restart(decision)
            return
        intervals = {
            region: list_pinned_intervals([decision], slots)
            for region, slots in self._halo_slots.items()
        }
        self._recent.append(_Citations(now, decision.sequence, intervals))
        self._drop_old_citations(now)

    def restart(self, last: Decision | None) -> None:
        self._recent.clear()
        self._after = get_cursor(last)

    def is_due(self, now: float) -> bool:
        has_decision = self._get_sequence() != self._sent_sequence
        interval_s = CITED_NOTICE_INTERVAL_S if has_decision else PIN_NOTICE_INTERVAL_S
        return now >= self._sent_at + interval_s

    def take_notice(self, now: float) -> PinNotice:
        self._drop_old_citations(now)
        self._sent_at, self._sent_sequence = now, self._get_sequence()
        merged = {
            region: merge_intervals(
                (interval for item in self._recent for interval in item.intervals[region]),
                CONTEXT_S,
            )
            for region in self._halo_slots
        }
        cited = tuple((region, tuple(items)) for region, items in merged.items() if items)
        return PinNotice(self._after, self._sent_sequence, cited)

    def _get_sequence(self) -> int:
        return self._recent[-1].sequence if self._recent else self._after.sequence

    def _drop_old_citations(self, now: float) -> None:
        while self._recent and self._recent[0].applied_at < now - NOTICE_HISTORY_S:
            self._after = PinCursor(self._after.epoch, self._recent.popleft().sequence)


class UpdateScheduler:
    """`state` is the last that was broadcast, in site time, and `state_digest` names it."""

    def __init__(self, region: int, layout: HaloLayout, notices: PinNotices) -> None:
        self.notices = notices
        self._region = region
        self._layout = layout
        self._states: deque[tuple[bytes, HaloState]] = deque(maxlen=MAX_STEP_COUNT)
        self._states.append((compute_digest(HaloState()), HaloState()))
        self._requested_digests: set[bytes] = set()
        self._layout_due_at = math.inf
        self._layout_allowed_at = self._allowed_at = self._state_sent_at = -math.inf

    @property
    def state(self) -> HaloState:
        return self._states[-1][1]

    @property
    def state_digest(self) -> bytes:
        return self._states[-1][0]

    def request_all(self, due_at: float) -> None:
        """Have an update from `due_at` on hold all that a restarted neighbor lacks."""
        self._layout_due_at = min(self._layout_due_at, max(due_at, self._layout_allowed_at))

    def receive_request(self, request: HaloRequest, now: float) -> None:
        if request.needs_layout:
            self.request_all(now)
        elif request.state_digest is not None and request.state_digest != self.state_digest:
            self._requested_digests.add(request.state_digest)

    def take_update(self, state: HaloState, sent_s: int, now: float) -> HaloUpdate | None:
        """Return the update that is due for the current `state`. Then call `charge_bytes`."""
        is_whole = now >= self._layout_due_at
        has_changed = state != self.state
        if has_changed and state.summarize() != self.state.summarize():
            is_due = now >= self._allowed_at - URGENT_CREDIT_S
        else:
            is_due = now >= self._allowed_at and (
                is_whole
                or bool(self._requested_digests)
                or state.sources != self.state.sources
                or (has_changed and now >= self._state_sent_at + RELAY_INTERVAL_S)
                or self.notices.is_due(now)
            )
        if not is_due:
            return None
        update = HaloUpdate(sent_s)
        if is_whole:
            self._layout_due_at, self._layout_allowed_at = math.inf, now + LAYOUT_INTERVAL_S
            update.layout = self._layout
        if is_whole or self.notices.is_due(now):
            update.notice = self.notices.take_notice(now)
        if is_whole or has_changed or self._requested_digests:
            update.steps = self._take_steps(state, sent_s, is_whole)
            update.state_digest, self._state_sent_at = self.state_digest, now
        return update

    def charge_bytes(self, byte_count: int, now: float) -> None:
        interval_s = min((byte_count + FRAME_BYTES) / BYTES_PER_S, MAX_INTERVAL_S)
        self._allowed_at = max(self._allowed_at, now) + interval_s

    def _take_steps(self, state: HaloState, sent_s: int, is_whole: bool) -> tuple[StateStep, ...]:
        """Return the differences since the oldest requested state, or else `state` whole."""
        states, requested = list(self._states), self._requested_digests
        self._requested_digests = set()
        if state != self.state:
            requested.add(self.state_digest)
            states.append((compute_digest(state), state))
            self._states.append(states[-1])
        whole = (build_whole_step(state, self._region, sent_s),)
        indexes = {digest: index for index, (digest, _) in enumerate(states)}
        if is_whole or not requested <= indexes.keys():
            return whole
        steps = tuple(
            StateStep(digest, encode_state(following, base, self._region, sent_s))
            for (digest, base), (_, following) in pairwise(
                states[min(map(indexes.__getitem__, requested)) :]
            )
        )
        return min(whole, steps or whole, key=_measure_bytes)


def build_whole_step(state: HaloState, region: int, sent_s: int) -> StateStep:
    return StateStep(None, encode_state(state, HaloState(), region, sent_s))


def _measure_bytes(steps: tuple[StateStep, ...]) -> int:
    return sum(len(step.data) + len(step.base_digest or b"") + 1 for step in steps)
