"""Runs long jobs in slices between the turns of an event loop. See journal/scoring-in-slices.md."""

import math
from collections import deque
from collections.abc import Callable

from greenlet import greenlet

from gammamesh.engine import BACKLOG_READER, PAUSE_HANDLER

SLICE_S = 0.01
"""Work that can wait stops at its next pause point once a turn has lasted this long."""
MAX_UNRESTED_S, REST_FACTOR = 0.1, 2.0
"""A longer slice is followed by a rest of this multiple of its excess. Otherwise, in a row of long
steps, the radio links idle, and their late acknowledgements cause retransmissions."""
FAIR_SLICE_PERIOD = 4
"""One slice in this many ignores urgency, so that no queue starves."""

Job = Callable[[], object]


class Scheduler:
    """Shares the time of one event loop among its job queues.

    The loop calls `start_turn` before any work, and `run_slice` while `has_work`, each time after
    `get_rest_s`. The default clock stands still, so each job ends within the call that submits it.
    """

    def __init__(self, read_clock: Callable[[], float] = lambda: 0.0) -> None:
        self.read_clock = read_clock
        self._waiting: deque[JobQueue] = deque()
        self._slice_count = 0
        self._rested_at = -math.inf
        self.start_turn()

    @property
    def has_work(self) -> bool:
        return bool(self._waiting)

    def start_turn(self) -> None:
        self._turn_deadline = self.read_clock() + SLICE_S

    def is_turn_over(self) -> bool:
        return self.read_clock() >= self._turn_deadline

    def get_rest_s(self) -> float:
        return max(self._rested_at - self.read_clock(), 0.0)

    def get_longest_turn_ms(self) -> int:
        """Return the CPU time of the longest recent turn, or 0 if the loop does not measure it."""
        return 0

    def finish_step(self) -> bool:
        """Note that a job has reached a pause point. Return whether it has to pause."""
        return self.is_turn_over()

    def add_queue(self, queue: "JobQueue") -> None:
        """Run `queue` at once if this turn has time that no other queue awaits, or else later."""
        if not (self._waiting or self.is_turn_over() or self.get_rest_s()):
            self._resume_queue(queue)
        if queue.has_work:
            self._waiting.append(queue)

    def remove_queue(self, queue: "JobQueue") -> None:
        if queue in self._waiting:
            self._waiting.remove(queue)

    def run_slice(self) -> list["JobQueue"]:
        """Run the waiting queues in turn, urgent ones first. Return those that have ended a job."""
        self._slice_count += 1
        is_fair, progressed = self._slice_count % FAIR_SLICE_PERIOD == 0, []
        while self._waiting:
            queue = next((q for q in self._waiting if is_fair or q.is_urgent), self._waiting[0])
            self._waiting.remove(queue)
            if self._resume_queue(queue):
                progressed.append(queue)
            if queue.has_work:
                self._waiting.append(queue)
            if self.is_turn_over():
                break
        return progressed

    def _resume_queue(self, queue: "JobQueue") -> bool:
        started_at, has_progressed = self.read_clock(), queue.resume()
        ended_at = self.read_clock()
        self._rested_at = ended_at + REST_FACTOR * (ended_at - started_at - MAX_UNRESTED_S)
        return has_progressed


class JobQueue:
    """Runs its jobs in order, each in a greenlet that `offer_pause` can suspend.

    An exception of a job reaches whoever submitted or resumed it. A job submits no job.
    `step_count` counts the pause points that the jobs have passed.
    """

    def __init__(self, scheduler: Scheduler) -> None:
        self.is_urgent = False
        self.step_count = 0
        self._scheduler = scheduler
        self._jobs: deque[Job] = deque()
        self._started: greenlet | None = None
        self._busy_since = 0.0

    @property
    def has_work(self) -> bool:
        return bool(self._jobs) or self.is_suspended

    @property
    def is_suspended(self) -> bool:
        """Whether a job has started and not ended."""
        return bool(self._started)

    def submit(self, job: Job) -> None:
        had_work = self.has_work
        self._jobs.append(job)
        if not had_work:
            self._busy_since = self._scheduler.read_clock()
            self._scheduler.add_queue(self)

    def resume(self) -> bool:
        """Run until the turn is over or no job is left. Return whether a job has ended."""
        has_progressed = False
        while self.has_work:
            if not self._started:
                self._started = greenlet(self._run_next_job)
            self._started.switch()
            has_progressed |= self._started.dead
            if not self._started.dead or self._scheduler.is_turn_over():
                break
        return has_progressed

    def cancel(self) -> None:
        """Drop every job, and unwind the suspended one, which no garbage collection would free."""
        self._jobs.clear()
        self._scheduler.remove_queue(self)
        if self._started:
            self._started.throw()

    def _run_next_job(self) -> None:
        PAUSE_HANDLER.set(self._pause)
        BACKLOG_READER.set(lambda: self._scheduler.read_clock() - self._busy_since)
        self._jobs.popleft()()

    def _pause(self) -> None:
        self.step_count += 1
        if self._scheduler.finish_step():
            assert self._started is not None and self._started.parent is not None
            self._started.parent.switch()
