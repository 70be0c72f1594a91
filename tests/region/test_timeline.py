import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.protocol.codec.packed import pack_readings, unpack_readings
from gammamesh.region.clock.timeline import Timeline, TimeMapping, correct_decision
from tests.protocol.codec.test_decision_codec import DECISIONS

START_S = 1_000_000


class Log:
    """One reading a second, whose count is its true second."""

    def __init__(self):
        self.timeline, self.readings = Timeline(), []
        self.true_s = self.log_s = START_S

    def run_for(self, duration_s):
        self.readings += [(0, self.log_s + age, self.true_s + age) for age in range(duration_s)]
        self.true_s, self.log_s = self.true_s + duration_s, self.log_s + duration_s

    def step(self, step_s):
        correction, jump_s = self.timeline.plan_step(step_s, self.log_s)
        if correction:
            self.timeline = self.timeline.add_correction(correction)
        if jump_s:
            self.timeline = self.timeline.add_gap(self.log_s, self.log_s + round(jump_s) - 1)
            self.log_s += round(jump_s)

    def read(self, first_s=0, last_s=2**32, pass_index=0):
        def read_log(first_log_s, last_log_s):
            return pack_readings([r for r in self.readings if first_log_s <= r[1] <= last_log_s])

        readings = self.timeline.read_site_readings(
            read_log, first_s, last_s, TimeMapping(pass_index)
        )
        return sorted(unpack_readings(readings))


@given(st.lists(st.integers(-5000, 5000).filter(lambda value: abs(value) > 2), max_size=12))
def test_site_time_follows_any_steps_while_log_time_never_falls(steps_s):
    log = Log()
    for step_s in steps_s:
        log.run_for(70)
        log_s, site_s = log.log_s, log.log_s - log.timeline.correction_s
        log.step(step_s)
        assert log.log_s >= log_s
        assert log.timeline.correction_s >= 0
        assert abs(log.log_s - log.timeline.correction_s - site_s - step_s) <= 2
    log.run_for(5)
    site_s = log.log_s - log.timeline.correction_s
    assert [count for *_, count in log.read(site_s - 5, site_s - 1)] == [
        *range(log.true_s - 5, log.true_s)
    ]
    spans = log.timeline.list_site_intervals(START_S, log.log_s)
    times_s = [time_s for _, time_s, _ in log.read()]
    assert len(times_s) == len(set(times_s))
    assert all(any(first <= time_s <= last for first, last in spans) for time_s in times_s)
    passes = [log.read(pass_index=index) for index in range(len(steps_s) + 1)]
    assert sorted(count for readings in passes for *_, count in readings) == [
        *range(START_S, log.true_s)
    ]


@pytest.mark.parametrize(
    "errors_s", [[3600], [-3600], [40], [-40], [3600, 3600], [-900, 500, -900]]
)
def test_a_step_that_is_undone_leaves_every_reading_at_its_true_second(errors_s):
    log = Log()
    for error_s in errors_s:
        log.run_for(100)
        log.step(error_s)
        log.run_for(700)
        log.step(-error_s)
    log.run_for(4000)
    assert log.read() == [(0, second, second) for second in range(START_S, log.true_s)]


def test_a_correction_of_drift_leaves_the_archive_in_place():
    log = Log()
    log.run_for(50)
    log.step(12)
    log.run_for(5000)
    before = log.read()
    log.step(-10)
    log.run_for(20)
    assert log.read()[: len(before) - 10] == before[:-10]


@given(DECISIONS, st.integers(0, 2**31))
def test_correcting_a_decision_is_reversible_and_moves_every_time(decision, correction_s):
    corrected = correct_decision(decision, correction_s)
    assert correct_decision(corrected, decision.time_correction_s) == decision

    def list_log_times(item):
        times_s = [item.time_s, *(item.gap_s or ()), *(part.since_s for part in item.unverified)]
        times_s += [s for part in item.sources + item.batches for s in (part.first_s, part.last_s)]
        times_s += [item.acceptance.time_s] if item.acceptance else []
        return [time_s + item.time_correction_s for time_s in times_s]

    assert list_log_times(corrected) == list_log_times(decision)
