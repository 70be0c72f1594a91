"""P1: an acknowledged reading survives any single crash and counts in every later decision.

Also the part of P2 that concerns readings: an alarm lists the batches that it used.
"""

import math
from itertools import combinations

import numpy as np

from gammamesh.evaluation.history.events import ArchiveRead, Decision, Fault
from gammamesh.evaluation.history.files import History
from gammamesh.evaluation.history.report import Report
from gammamesh.evaluation.history.tables import (
    Integers,
    ReplicaLog,
    Stamps,
    describe_readings,
    find_keys,
    pack_keys,
    unpack_keys,
)
from gammamesh.evaluation.history.views import RegionView, list_events

MAX_STAMP_ERROR_S = 2
"""A detector uses its own clock while that is within 2 s of the region's."""
ARCHIVE_LAG_S = 10.0
"""A follower may answer an archive read, so a reading is due only this long after its ack."""


def check_readings(history: History, views: list[RegionView], report: Report) -> None:
    losses = [fault for fault in list_events(history, Fault) if fault.stopped]
    for view in views:
        _check_stamps(history, view, losses, report)
        _check_copies(view, len(history.manifest.node_names[view.region]), report)
        _check_agreement(view, report)
        _check_totals(view, history.manifest.clock_error_s, report)
    _check_batches(history, views, report)
    for read in list_events(history, ArchiveRead):
        _check_archive_read(history.stamps, read, report)


def _find_stamped(stamps: Stamps, keys: Integers, counts: Integers) -> Integers:
    """Return the row of `stamps` with each key and count, or -1. A restart may repeat a key."""
    first_rows, rows = find_keys(stamps.keys, keys), np.full(len(keys), -1)
    pending = np.flatnonzero(first_rows >= 0)
    candidates = first_rows[pending]
    while len(pending):
        is_match = stamps.counts[candidates] == counts[pending]
        rows[pending[is_match]] = candidates[is_match]
        pending, candidates = pending[~is_match], candidates[~is_match] + 1
        is_repeat = stamps.keys.take(candidates, mode="clip") == keys[pending]
        is_repeat &= candidates < len(stamps.keys)
        pending, candidates = pending[is_repeat], candidates[is_repeat]
    return rows


def _check_stamps(history: History, view: RegionView, losses: list[Fault], report: Report) -> None:
    """Each acknowledged count has its true second, and no live detector is left waiting."""
    stamps, truth = view.stamps, history.true_counts
    detectors, times_s = unpack_keys(stamps.keys)
    is_acknowledged = np.isfinite(stamps.compute_ack_times())
    is_true = stamps.counts < 0
    for error_s in range(-MAX_STAMP_ERROR_S, MAX_STAMP_ERROR_S + 1):
        rows = times_s + error_s - history.manifest.start_s
        is_played = (rows >= 0) & (rows < len(truth))
        is_true |= is_played & (truth[rows.clip(0, len(truth) - 1), detectors] == stamps.counts)
    if len(wrong_keys := stamps.keys[is_acknowledged & ~is_true]):
        evidence = f"region {view.region}: {describe_readings(wrong_keys)}"
        report.add_violation("P1 count stored under a wrong second", evidence)
    stopped_until_s = np.full(len(history.manifest.detector_ids), -np.inf)
    for fault in sorted(losses, key=lambda fault: fault.end_s):
        stopped_until_s[[a for a in fault.stopped if a < len(stopped_until_s)]] = fault.end_s
    is_buffered = stamps.compute_stamp_times() > stopped_until_s[detectors]
    if len(waiting_keys := stamps.keys[is_buffered & ~is_acknowledged & (stamps.counts >= 0)]):
        evidence = f"region {view.region}: {describe_readings(waiting_keys)}"
        report.add_violation("P1 reading never acknowledged", evidence)
    report.counts["acknowledged readings"] += int((is_acknowledged & (stamps.counts >= 0)).sum())


def _check_copies(view: RegionView, replica_count: int, report: Report) -> None:
    """A majority of the disks hold each acknowledged reading, and none holds an invented one."""
    copy_counts = np.zeros(len(view.stamps.keys), np.int64)
    for rank, log in view.logs.items():
        name = f"region {view.region}, rank {rank}"
        if len(repeated_keys := log.keys[1:][np.diff(log.keys) == 0]):
            evidence = f"{name}: {describe_readings(repeated_keys)}"
            report.add_violation("P1 reading logged twice", evidence)
        keys, counts = log.keys[log.counts >= 0], log.counts[log.counts >= 0]
        rows = _find_stamped(view.stamps, keys, counts)
        if (rows < 0).any():
            evidence = f"{name}: {describe_readings(keys[rows < 0])}"
            report.add_violation("P1 logged count that no detector stamped", evidence)
        copy_counts[rows[rows >= 0]] += 1
        report.counts["readings on the replicas' disks"] += len(keys)
    is_due = np.isfinite(view.stamps.compute_ack_times()) & (view.stamps.counts >= 0)
    is_minority = (copy_counts > 0) & (2 * copy_counts < replica_count)
    for rule, is_broken in (
        ("P1 acknowledged reading lost", copy_counts == 0),
        ("P1 acknowledged reading on a minority", is_minority),
    ):
        if len(keys := view.stamps.keys[is_due & is_broken]):
            report.add_violation(rule, f"region {view.region}: {describe_readings(keys)}")


def _check_agreement(view: RegionView, report: Report) -> None:
    """Replicas hold the same readings at each committed log index."""
    for (rank, log), (other_rank, other) in combinations(view.logs.items(), 2):
        shared = np.intersect1d(log.entry_indexes, other.entry_indexes)
        first, second = (
            np.array([item.keys, item.counts, item.log_indexes])[
                :, np.isin(item.log_indexes, shared)
            ]
            for item in (log, other)
        )
        if not np.array_equal(first, second):
            evidence = f"region {view.region}: ranks {rank} and {other_rank}"
            report.add_violation("P1 replicas disagree", evidence)


def _check_totals(view: RegionView, clock_error_s: float, report: Report) -> None:
    """`reading_total` covers all that was acknowledged before the decision, and nothing twice."""
    stamps = view.stamps.select_rows(view.stamps.counts >= 0)
    ack_times_s = np.sort(stamps.compute_ack_times())
    stamp_times_s = np.sort(stamps.compute_stamp_times())
    confirmed = [
        seen
        for seen in view.statuses
        if seen.read.is_confirmed and seen.status.verdict != "undecided"
    ]
    for sequence, decision in view.decisions.items():
        # It was made after the second that it scores, and after any confirmed read that lacks it.
        earlier_reads_s = (read.start_s for read, status in confirmed if status.sequence < sequence)
        made_after_s = max([decision.time_s - MAX_STAMP_ERROR_S, *earlier_reads_s]) - clock_error_s
        arrival_s = view.arrivals_s.get(sequence, math.inf) + clock_error_s
        name = f"decision {view.region}/{sequence} counts {decision.reading_total} readings"
        if decision.reading_total < (due_count := np.searchsorted(ack_times_s, made_after_s)):
            evidence = f"{name}; {due_count} were acknowledged by {made_after_s:.2f} s"
            report.add_violation("P1 acknowledged reading not counted", evidence)
        if decision.reading_total > (limit := np.searchsorted(stamp_times_s, arrival_s)):
            evidence = f"{name}; {limit} existed at {arrival_s:.2f} s"
            report.add_violation("P1 more readings counted than measured", evidence)
        logged_counts = {_count_logged(log, decision) for log in view.logs.values()} - {None}
        if logged_counts - {decision.reading_total}:
            evidence = f"{name}; the logs hold {logged_counts} through {decision.log_index}"
            report.add_violation("P1 reading_total differs from the log", evidence)
        report.counts["decisions whose reading_total was recounted"] += bool(logged_counts)


def _count_logged(log: ReplicaLog, decision: Decision) -> int | None:
    """Return the number of counts through the decision's entry, unless the log has gaps there."""
    if np.searchsorted(log.entry_indexes, decision.log_index, "right") < decision.log_index:
        return None
    return int(((log.log_indexes <= decision.log_index) & (log.counts >= 0)).sum())


def _check_batches(history: History, views: list[RegionView], report: Report) -> None:
    manifest = history.manifest
    rows = {detector_id: row for row, detector_id in enumerate(manifest.detector_ids)}
    for decision in list_events(history, Decision):
        name = f"decision {decision.region}/{decision.sequence}"
        is_alarm = decision.verdict == "alarm"
        has_strengths = all(source.strength_cps > 0 for source in decision.sources)
        if not (is_alarm == bool(decision.sources) == bool(decision.batches) and has_strengths):
            report.add_violation("P2 sources or batches do not match the verdict", name)
        cited: dict[int, list[Integers]] = {}
        for batch in decision.batches:
            row = rows[batch.detector]
            keys = pack_keys(row, np.arange(batch.first_s, batch.last_s + 1))
            cited.setdefault(manifest.detector_regions[row], []).append(keys)
        for owner, runs in cited.items():
            keys = np.concatenate(runs)
            is_held = np.zeros(len(keys), np.bool_)
            for log in views[owner].logs.values():
                found = find_keys(log.keys, keys)
                is_earlier = log.log_indexes[found[found >= 0]] <= decision.log_index
                is_usable = is_earlier | (owner != decision.region)
                is_held[found >= 0] |= is_usable & (log.counts[found[found >= 0]] >= 0)
            if not is_held.all():
                evidence = f"{name}, from region {owner}: {describe_readings(keys[~is_held])}"
                report.add_violation("P2 alarm cites readings that the log lacks", evidence)
            if len(np.unique(keys)) < len(keys):
                report.add_violation("P2 alarm cites a reading twice", name)
            report.counts["readings cited by alarms"] += len(keys)


def _check_archive_read(stamps: Stamps, read: ArchiveRead, report: Report) -> None:
    counts = np.array(list(read.counts.values()), np.int64)
    times_s = read.first_s + np.arange(counts.shape[1])
    keys = pack_keys(np.array(list(read.counts))[:, None], times_s).ravel()
    counts = counts.ravel()
    name = f"{read.reader} on desk {read.desk} at {read.start_s:.2f} s"
    if len(wrong_keys := keys[(counts >= 0) & (_find_stamped(stamps, keys, counts) < 0)]):
        evidence = f"{name}: {describe_readings(wrong_keys)}"
        report.add_violation("P1 archive read returns a wrong count", evidence)
    rows = find_keys(stamps.keys, keys[counts < 0])
    absent = stamps.select_rows(rows[rows >= 0])
    is_due = (absent.counts >= 0) & (absent.compute_ack_times() < read.start_s - ARCHIVE_LAG_S)
    if is_due.any():
        evidence = f"{name}: {describe_readings(absent.keys[is_due])}"
        report.add_violation("P1 archive read omits acknowledged readings", evidence)
    report.counts["readings read through the desks"] += len(keys)
