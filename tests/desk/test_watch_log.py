"""The recorded statuses, and the shares of time that a report derives from them."""

import asyncio
import contextlib
import shutil
import time
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gammamesh.desk.store.database import open_store
from gammamesh.desk.types.watch_log import STATES, sum_durations
from gammamesh.desk.watch_log import MAX_GAP_S, WatchLog
from gammamesh.model.decision import Cause, Verdict
from tests.desk.scripted_desk import build_decision, wait_until

STATUSES = {
    "clear": SimpleNamespace(is_unwatched=False, cause=None, verdict=Verdict.CLEAR),
    "undecided_rain": SimpleNamespace(is_unwatched=False, cause=Cause.RAIN, verdict=None),
    "unwatched": SimpleNamespace(is_unwatched=True, cause=None, verdict=Verdict.ALARM),
}
HOUR_AT = 1_700_002_800


def record_samples(directory, samples, desk_index=0):
    """`samples` are (Unix time, each region's state). Return the segments."""

    async def record(log):
        for unix_time, states in samples:
            await log.observe_statuses([STATUSES[state] for state in states], unix_time)
        return await log.read_segments(0, 2e9)

    with contextlib.closing(open_store(directory, "test", 2)) as store:
        return asyncio.run(record(WatchLog(store, desk_index, [])))


@settings(max_examples=40, deadline=None, derandomize=True)
@given(
    st.lists(
        st.tuples(
            st.sampled_from([1, 2, 9, 11]), st.tuples(*[st.sampled_from(list(STATUSES))] * 2)
        ),
        min_size=1,
        max_size=30,
    ),
    st.integers(-60, 0),
    st.integers(1, 200),
)
def test_durations_equal_a_count_of_seconds(tmp_path_factory, steps, from_s, duration_s):
    times = (HOUR_AT - 40 + np.cumsum([step_s for step_s, _ in steps])).tolist()
    samples = [(at, states) for at, (_, states) in zip(times, steps, strict=True)]
    period = range(HOUR_AT + from_s, HOUR_AT + from_s + duration_s)
    expected = np.zeros((2, len(STATES)))
    for (start_at, states), end_at in zip(samples, times[1:], strict=False):
        if end_at - start_at <= MAX_GAP_S:
            for region, state in enumerate(states):
                expected[region, STATES.index(state)] += len(
                    set(range(start_at, end_at)) & {*period}
                )
    segments = record_samples(tmp_path_factory.mktemp("desk"), samples)
    assert sum_durations(segments, 2, period.start, period.stop) == pytest.approx(expected)


def test_a_region_is_watched_if_either_desk_watches_it(tmp_path):
    times = range(HOUR_AT, HOUR_AT + 101, 5)
    views = ("clear", "unwatched"), ("unwatched", "undecided_rain")
    segments = [
        segment
        for index, states in enumerate(views)
        for segment in record_samples(tmp_path / str(index), [(at, states) for at in times], index)
    ]
    durations_s = sum_durations(segments, 3, 0, 2e9)
    assert [STATES[index] for index in durations_s[:2].argmax(1)] == ["clear", "undecided_rain"]
    assert durations_s.sum(1).tolist() == [100, 100, 0]


@pytest.mark.xfail(raises=AssertionError, reason="each hour is taken from only one desk")
def test_an_hour_in_which_the_desks_restart_in_turn_is_recorded_whole(tmp_path):
    segments = []
    for index, times in enumerate([range(0, 61, 5), range(40, 101, 5)]):
        samples = [(HOUR_AT + time_s, ("clear", "clear")) for time_s in times]
        segments += record_samples(tmp_path / str(index), samples, index)
    assert sum_durations(segments, 2, 0, 2e9).sum(1).tolist() == [100, 100]


def test_a_clock_that_steps_back_counts_no_second_twice(tmp_path):
    times = [*range(HOUR_AT, HOUR_AT + 61, 5), *range(HOUR_AT + 30, HOUR_AT + 91, 5)]
    segments = record_samples(tmp_path, [(at, ("clear", "clear")) for at in times])
    assert sum_durations(segments, 2, 0, 2e9).sum(1).tolist() == [90, 90]


def test_an_outage_is_reported_also_by_a_desk_that_has_lost_its_disk(desk_pair, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.service.INSPECTION_INTERVAL_S", 0.05)
    first, second = desk_pair
    decisions = [build_decision(region, 1) for region in range(4)]
    for desk in desk_pair:
        desk.link.lost_regions.add(1)
        desk.publish(*decisions)
    period = {"from": time.time() + 2.2, "to": time.time() + 2.7}
    wait_until(lambda: first.desk.watch_log.list_end_times(period["to"]))
    second.stop()
    shutil.rmtree(second.directory)
    second.start().publish(*decisions)
    second.get_json("/api/report")
    first.stop()
    second.restart()
    report = second.get_json("/api/report", **period)
    assert [item["unwatched"] for item in report["region_shares"]] == [0, 1, 0, 0]
    assert (report["site_shares"]["clear"], report["site_shares"]["unrecorded"]) == (0.75, 0)


def test_a_report_has_the_peers_recording_up_to_the_request(desk_pair):
    first, second = desk_pair
    decisions = [build_decision(region, 1) for region in range(4)]
    second.link.lost_regions.add(1)
    for desk in desk_pair:
        desk.publish(*decisions)
    time.sleep(0.3)  # The shared snapshot of the statuses lasts 0.2 s.
    period = {"from": first.get_json("/api/report")["created_at"], "to": time.time()}
    assert second.get_json("/api/report", **period)["region_shares"][1]["clear"] == 1
