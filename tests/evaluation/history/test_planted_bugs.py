"""Each fault script passes on the real code, and fails once a bug is patched into that code."""

import numpy as np
import pytest

from gammamesh.consensus.node import RaftNode
from gammamesh.consensus.recovery import Recovery
from gammamesh.desk.link.status import StatusTracker
from gammamesh.engine import RegionMonitor
from gammamesh.evaluation.history.checker import check_history
from gammamesh.protocol.link.host import TICKS_PER_S
from gammamesh.region.log.received_ranges import ReceivedRangeIndex
from gammamesh.region.replica import Replica
from gammamesh.region.reports.reporter import DeskReporter
from tests.evaluation.history.simulated import SimulatedRun

CLEAR_TIMEOUT_S = 600


def wait_until_clear(run):
    for _ in range(CLEAR_TIMEOUT_S):
        run.run_for(1)
        if all(desk.read_status(0).verdict == "clear" for desk in run.cluster.desks):
            return
    raise AssertionError(f"the region is not clear after {CLEAR_TIMEOUT_S} s")


def run_with_slow_disks(run, duration_s):
    for node in run.nodes:
        node.fsync_ticks = 6 * TICKS_PER_S
    run.run_for(duration_s)


def lose_power(run):
    with run.kill_nodes(*run.nodes):
        run.run_for(5)
        for node in run.nodes:
            node.fsync_ticks = 1


def lose_power_with_slow_disks(run):
    """Once for each second of a write: at some, no acknowledgement is ahead of the disks."""
    run.run_for(15)
    for duration_s in range(23, 29):
        run_with_slow_disks(run, duration_s)
        lose_power(run)
        run.run_for(60)


def lose_power_after_acknowledgements(run):
    """Six times, each just after an acknowledgement, since those are many seconds apart."""
    run.run_for(15)
    for duration_s in range(23, 29):
        run_with_slow_disks(run, duration_s)
        run.run_until_acknowledgement(timeout_s=30)
        lose_power(run)
        run.run_for(40)
        run.cluster.desks[0].resume_region(0)  # Only a lost commit makes the region wait for that.
        run.run_for(20)


def acknowledge_before_fsync(monkeypatch):
    take_write, confirm_write = Replica.take_write, Replica.confirm_write

    def take_and_confirm_write(replica):
        if (write := take_write(replica)) is not None:
            confirm_write(replica, replica._served_at)
        return write

    monkeypatch.setattr(Replica, "take_write", take_and_confirm_write)
    monkeypatch.setattr(Replica, "confirm_write", lambda replica, now: None)


def cut_one_desk_as_a_source_appears(run):
    wait_until_clear(run)
    run.add_source(100)
    with run.isolate(run.cluster.desks[0].address):
        run.run_for(20)
    run.run_for(20)


def confirm_from_the_cache(monkeypatch):
    monkeypatch.setattr(
        StatusTracker, "add_waiter", lambda tracker, now, answer: answer(tracker.get_status(now))
    )


def cut_detectors(run):
    run.run_for(15)
    with run.isolate(*run.cluster.list_detector_addresses(0)[:5]):
        run.run_for(40)
    run.run_for(60)


def acknowledge_across_holes(monkeypatch):
    monkeypatch.setattr(Replica, "get_holes", lambda replica, slot: ())


def cut_leader(run):
    run.run_for(15)
    with run.isolate(run.cluster.find_leader(0).address):
        run.run_for(20)
    run.add_source(20)
    run.run_for(60)


def accept_resent_readings(monkeypatch):
    monkeypatch.setattr(ReceivedRangeIndex, "select_awaited", lambda ledger, readings, *_: readings)


def form_stale_majority(run):
    run.run_for(15)
    leader = run.cluster.find_leader(0)
    lagging, old = (node for node in run.nodes if node is not leader)
    image = old.database.export_image()
    with run.isolate(lagging.address):
        run.run_for(30)
    with run.kill_nodes(leader):
        with run.kill_nodes(old):
            old.replace_disk(image)
        run.run_for(40)
    run.run_for(90)


def vote_without_recovery(monkeypatch):
    def trust_the_disk(recovery, *_):
        recovery.is_voter, recovery.is_polling = True, False
        return 0

    monkeypatch.setattr(Recovery, "evaluate_poll", trust_the_disk)
    monkeypatch.setattr(RaftNode, "observe_witness", lambda *_: None)


def kill_followers(run):
    wait_until_clear(run)
    leader = run.cluster.find_leader(0)
    with run.kill_nodes(*(node for node in run.nodes if node is not leader)):
        run.run_for(25)
    run.run_for(40)


def confirm_without_a_quorum(monkeypatch):
    def answer_at_once(reporter, peer, poll, now):
        reporter._sessions[peer].last_poll_id = poll.poll_id
        reporter._sessions[peer].last_poll_at = now
        reporter._confirm_poll(peer, poll.poll_id, now)

    monkeypatch.setattr(DeskReporter, "_receive_poll", answer_at_once)


def restart_region_in_a_long_outage(run):
    wait_until_clear(run)
    with run.isolate_detectors():
        run.run_for(70)
        run.add_source(20, duration_s=60)
        run.run_for(560)
        with run.kill_nodes(*run.nodes):
            run.run_for(5)
        run.run_for(65)
    run.run_for(700)


def interrupt_backfill(run):
    wait_until_clear(run)
    with run.isolate_detectors():
        run.run_for(10)
        run.add_source(20, duration_s=30)
        run.run_for(110)
    run.run_for(10)
    with run.kill_nodes(run.cluster.find_leader(0)):
        run.run_for(10)
    run.run_for(400)


def score_late_readings_as_background(monkeypatch):
    """The ledger, the disks and `reading_total` stay correct."""
    add_readings, fresh_counts, newest_s = RegionMonitor.add_readings, {}, 0

    def add_fresh_readings(monitor, slots, times_s, counts):
        nonlocal newest_s
        newest_s = times_s.max(initial=newest_s)
        is_late = times_s < newest_s - 60
        for slot, count in zip(slots[~is_late], counts[~is_late], strict=True):
            fresh_counts.setdefault(slot, []).append(count)
        counts = counts.copy()
        counts[is_late] = [random.choice(fresh_counts[slot]) for slot in slots[is_late]]
        add_readings(monitor, slots, times_s, counts)

    random = np.random.default_rng(0)
    monkeypatch.setattr(RegionMonitor, "add_readings", add_fresh_readings)


CASES = [
    (lose_power_with_slow_disks, acknowledge_before_fsync, "P1 acknowledged reading lost"),
    (lose_power_after_acknowledgements, acknowledge_before_fsync, "P1 acknowledged reading lost"),
    (cut_one_desk_as_a_source_appears, confirm_from_the_cache, "P2 stale read"),
    (cut_detectors, acknowledge_across_holes, "P1 acknowledged reading lost"),
    (cut_leader, accept_resent_readings, "P1 reading logged twice"),
    (form_stale_majority, vote_without_recovery, "P1 acknowledged reading not counted"),
    (kill_followers, confirm_without_a_quorum, "P4 clear without a majority"),
    (
        restart_region_in_a_long_outage,
        score_late_readings_as_background,
        "P1 detectable source has no incident",
    ),
    (
        interrupt_backfill,
        score_late_readings_as_background,
        "P1 clear before a detectable source's incident",
    ),
]


def check_script(run_script):
    run = SimulatedRun()
    run_script(run)
    return check_history(run.finish())


@pytest.mark.parametrize("run_script", [case[0] for case in CASES])
def test_real_code_keeps_the_promises(run_script):
    report = check_script(run_script)
    assert report.violations == [], report.format_text()
    assert report.counts["acknowledged readings"] > 1000


@pytest.mark.parametrize(("run_script", "plant_bug", "expected_rule"), CASES)
def test_planted_bug_is_caught(monkeypatch, run_script, plant_bug, expected_rule):
    plant_bug(monkeypatch)
    report = check_script(run_script)
    assert expected_rule in {violation.rule for violation in report.violations}, (
        report.format_text()
    )
