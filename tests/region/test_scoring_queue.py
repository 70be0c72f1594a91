"""What the replica reads of its engine while a job is suspended."""

from itertools import count
from types import SimpleNamespace
from unittest.mock import Mock

from gammamesh.engine import offer_pause
from gammamesh.model.status import EngineHealth
from gammamesh.protocol.codec.packed import join_readings
from gammamesh.region.scoring.jobs import SLICE_S, JobQueue, Scheduler
from gammamesh.region.scoring.queue import ScoringQueue
from gammamesh.region.scoring.scorer import Scorer


def test_a_new_leader_reports_the_health_that_it_had_as_a_follower():
    health, scorer = EngineHealth(covered_fraction=0.9, blind_fraction=0.1), Mock(Scorer)
    scorer.get_health.return_value = health
    scorer.follow_readings.side_effect = scorer.take_over.side_effect = lambda *_: offer_pause()
    scheduler = Scheduler(count(step=SLICE_S).__next__)
    jobs = JobQueue(scheduler)
    queue = ScoringQueue(scorer, jobs, SimpleNamespace())
    queue.follow_readings(join_readings([]), 100)
    while scheduler.has_work:
        scheduler.run_slice()
    queue.take_over([], SimpleNamespace(time_s=100, reading_total=0))
    scheduler.run_slice()
    assert jobs.is_suspended
    assert queue.get_health() == health
