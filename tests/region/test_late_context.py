"""Late readings are tested beside the archived readings of their time."""

import math

import pytest

from gammamesh.model.decision import Reason, Verdict
from gammamesh.protocol.codec.packed import pack_readings
from gammamesh.region.scoring.engine_checkpoint import EngineCheckpoint
from gammamesh.region.scoring.scorer import LogSegment, Scorer
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite

ONSET_S = START_S + 170


class ScriptedLog:
    """A leader's scorer on a log with one entry, and one segment, for each call of `append`."""

    def __init__(self, site, counts):
        self.entries, self.decisions, self._site = [], [], site
        self.gap_count = 0
        """The archive lacks this many of the first entries."""
        state = site.create_monitor(counts).export_state()
        self.restart(
            EngineCheckpoint(state=state, log_index=0, time_s=START_S - 1, sequence=0, decisions=())
        )

    def restart(self, checkpoint=None):
        sequence, time_s = len(self.decisions), START_S - 1 + len(self.entries)
        if checkpoint is None:
            checkpoint = self.scorer.export_checkpoint(len(self.entries), time_s, sequence)
        self.scorer = Scorer(self._site.layout, CONFIG, self._raise_fault)
        self.scorer.load(checkpoint, self)
        self.scorer.restore(sequence, time_s)
        self.scorer.take_over([], time_s)

    def append(self, readings):
        time_s = START_S + len(self.entries)
        self.decisions += self.scorer.score([pack_readings(readings)], time_s)
        self.entries.append(readings)

    def read_packed_readings(self, first_s, last_s, last_index=None):
        entries = self.entries[self.gap_count : last_index]
        return pack_readings(
            [item for entry in entries for item in entry if first_s <= item[1] <= last_s]
        )

    def find_complete_s(self, span_s=None):
        return self.gap_count and START_S + self.gap_count

    def read_segment(self, after_index):
        assert after_index == len(self.entries)
        return LogSegment(pack_readings([]), after_index, START_S - 1 + after_index, True)

    def _raise_fault(self, fault, error):
        raise error


def play_counts(site, counts, late_slots, cut_s, has_restart=False, actions=()):
    """Deliver the readings of `late_slots` from `cut_s[0]` up to `cut_s[1]` after that.

    `actions` maps a second to a function of the log.
    """
    log, held = ScriptedLog(site, counts), []
    for time_s in range(START_S, site.end_s):
        readings = [(slot, time_s, count) for slot, count in enumerate(counts[time_s].tolist())]
        if cut_s[0] <= time_s < cut_s[1]:
            held += [item for item in readings if item[0] in late_slots]
            readings = [item for item in readings if item[0] not in late_slots]
        else:
            readings, held = readings + held[:40], held[40:]
        if has_restart and time_s == cut_s[1] - 20:
            log.restart()
        if time_s in actions:
            actions[time_s](log)
        log.append(readings)
    assert not held
    return log.decisions


def add_source_beside(site, slot, strength_cps, duration_s):
    point = tuple(site.points[slot] + 6)
    site.add_source(point, strength_cps, ONSET_S, ONSET_S + duration_s)
    return point


@pytest.mark.parametrize(("duration_s", "has_restart"), [(900, False), (420, True)])
def test_a_source_beside_a_cut_off_detector_alarms_late(duration_s, has_restart):
    site = SyntheticSite(duration_s + 300)
    point = add_source_beside(site, 44, 4, 60)
    cut_s = START_S + 150, START_S + 150 + duration_s
    decisions = play_counts(site, site.draw_counts(), {44}, cut_s, has_restart)
    alarm = next(decision for decision in decisions if decision.sources)
    assert alarm.reason is Reason.PAST_SOURCE
    assert math.dist(point, (alarm.sources[0].x_m, alarm.sources[0].y_m)) < 25
    assert len({batch.slot for batch in alarm.batches}) > 8


@pytest.mark.parametrize("late_slot", [0, 44])
def test_late_readings_do_not_repeat_an_alarm_of_their_time(late_slot):
    site = SyntheticSite(1300)
    add_source_beside(site, 55, 15, 60)
    cut_s = START_S + 150, START_S + 1050
    decisions = play_counts(site, site.draw_counts(), {late_slot}, cut_s)
    alarms = [decision for decision in decisions if decision.sources]
    assert alarms and alarms[-1].time_s < cut_s[1]


def install_snapshot(log):
    time_s = START_S - 1 + len(log.entries)
    snapshot = log.scorer.export_snapshot(len(log.entries), time_s, len(log.decisions))
    log.gap_count = len(log.entries)
    log.restart(snapshot)


def repair_archive(log):
    log.gap_count = 0


def play_backfill_into_gap(actions):
    """Return the source's position, and the decisions since slot 44 delivered its readings."""
    site = SyntheticSite(1300)
    point, cut_s = add_source_beside(site, 44, 4, 60), (START_S + 150, START_S + 570)
    actions = {START_S + 500: install_snapshot} | actions
    decisions = play_counts(site, site.draw_counts(), {44}, cut_s, actions=actions)
    return point, [decision for decision in decisions if decision.time_s >= cut_s[1]]


@pytest.mark.parametrize("has_restart", [False, True])
def test_late_readings_in_a_gap_of_the_archive_are_scored_after_its_repair(has_restart):
    restart = {START_S + 700: ScriptedLog.restart} if has_restart else {}
    point, decisions = play_backfill_into_gap({START_S + 850: repair_archive} | restart)
    assert {item.verdict for item in decisions if item.time_s < START_S + 850} == {
        Verdict.UNDECIDED
    }
    alarm = next(decision for decision in decisions if decision.sources)
    assert alarm.reason is Reason.PAST_SOURCE
    assert math.dist(point, (alarm.sources[0].x_m, alarm.sources[0].y_m)) < 25
    assert len({batch.slot for batch in alarm.batches}) > 8


def test_late_readings_in_a_gap_that_is_never_repaired_are_logged_as_unscored(monkeypatch):
    monkeypatch.setattr("gammamesh.region.scoring.held_readings.MAX_HELD_AGE_S", 450)
    _, decisions = play_backfill_into_gap({})
    index = next(i for i, item in enumerate(decisions) if item.reason is Reason.EVIDENCE_GAP)
    assert decisions[index].gap_s[0] <= ONSET_S <= decisions[index].gap_s[1] - 60
    assert Verdict.CLEAR not in {item.verdict for item in decisions[:index]}
    assert decisions[-1].verdict is Verdict.CLEAR
