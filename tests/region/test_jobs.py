"""Jobs run in order and in bounded slices, and a suspended one can be cancelled."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gammamesh.engine.pacing import get_backlog_s, offer_pause
from gammamesh.evaluation.simulation.cpu import ChargingScheduler
from gammamesh.region.scoring.jobs import FAIR_SLICE_PERIOD, SLICE_S, JobQueue


def create_scheduler(step_duration_s):
    scheduler = ChargingScheduler()
    scheduler.step_duration_s = step_duration_s
    return scheduler


def create_job(steps, name, step_count):
    def run_steps():
        for index in range(step_count):
            steps.append((name, index))
            offer_pause()

    return run_steps


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 3), st.integers(0, 20))), st.floats(0, 0.03))
def test_each_queue_runs_its_jobs_in_order_and_no_turn_exceeds_a_slice_and_a_step(jobs, step_s):
    scheduler, steps = create_scheduler(step_s), [[] for _ in range(4)]
    queues = [JobQueue(scheduler) for _ in steps]
    for name, (index, step_count) in enumerate(jobs):
        queues[index].submit(create_job(steps[index], name, step_count))
    assert scheduler.time_s <= SLICE_S + step_s + 1e-9
    while scheduler.has_work:
        started_s = scheduler.time_s
        scheduler.start_turn()
        scheduler.run_slice()
        assert scheduler.time_s - started_s <= SLICE_S + step_s + 1e-9
    for index, actual in enumerate(steps):
        own = [(name, count) for name, (owner, count) in enumerate(jobs) if owner == index]
        assert actual == [(name, step) for name, count in own for step in range(count)]


def test_an_urgent_queue_gets_most_slices_and_starves_no_other():
    scheduler, steps = create_scheduler(2 * SLICE_S), []
    for name in ("other", "urgent"):
        queue = JobQueue(scheduler)
        queue.is_urgent = name == "urgent"
        queue.submit(create_job(steps, name, 100))
    steps.clear()
    for _ in range(10 * FAIR_SLICE_PERIOD):
        scheduler.start_turn()
        scheduler.run_slice()
    assert [name for name, _ in steps].count("other") == 10


def test_a_cancelled_job_is_unwound_and_the_queue_takes_new_ones():
    scheduler, steps = create_scheduler(2 * SLICE_S), []
    queue = JobQueue(scheduler)

    def pause_forever():
        try:
            while True:
                offer_pause()
        finally:
            steps.append("unwound")

    queue.submit(pause_forever)
    queue.submit(lambda: steps.append("dropped"))
    queue.cancel()
    scheduler.start_turn()
    queue.submit(lambda: steps.append("new"))
    assert steps == ["unwound", "new"]
    assert not scheduler.has_work


def test_an_exception_after_a_pause_reaches_the_loop():
    scheduler = create_scheduler(2 * SLICE_S)
    JobQueue(scheduler).submit(lambda: (offer_pause(), 1 / 0))
    with pytest.raises(ZeroDivisionError):
        scheduler.run_slice()


def test_the_backlog_lasts_from_the_first_job_until_the_queue_is_empty():
    scheduler, backlogs_s = create_scheduler(3.0), []
    queue = JobQueue(scheduler)

    def record_backlog():
        offer_pause()
        backlogs_s.append(get_backlog_s())

    for job_count in (3, 1):
        for _ in range(job_count):
            queue.submit(record_backlog)
        while scheduler.has_work:
            scheduler.start_turn()
            scheduler.run_slice()
    assert backlogs_s == [3, 6, 9, 3]
    assert get_backlog_s() == 0
