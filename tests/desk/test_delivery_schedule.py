"""The delivery schedule against modelled receivers, on a virtual clock."""

import itertools
from typing import NamedTuple

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gammamesh.desk.notifications.delivery_schedule import (
    MAX_DELAY_S,
    MAX_PAUSE_S,
    MAX_RETRY_S,
    DeliverySchedule,
)
from gammamesh.desk.types.notification import Notification, Summary

STEP_S = 0.25


class Response(NamedTuple):
    status_code: int = 204
    duration_s: float = 0.0
    retry_after_s: float | None = None


class Request(NamedTuple):
    started_s: float
    key: str
    response: Response


def build_notification(key, created_s=0.0, event="updated", outcome=None):
    """The incident is the part of `key` before its dot."""
    summary = Summary(
        outcome=outcome,
        dispositions=(),
        known_source=None,
        is_lost=False,
        estimate=("", 0),
        merged_incidents=(),
        renewal_count=0,
    )
    fields = {"event": event, "created_at": created_s, "cap_reference": "", "summary": summary}
    return Notification(key=key, incident=key.partition(".")[0], **fields)


def simulate_delivery(notifications, respond, duration_s):
    """Return every request. `respond` maps a key and a time to a Response."""
    schedule, requests, running, delivered_keys = DeliverySchedule(), [], [], set()
    notifications = sorted(notifications, key=lambda notification: notification.created_at)
    for now in (step * STEP_S for step in range(int(duration_s / STEP_S))):
        for request in list(running):
            started_s, key, response = request
            if started_s + response.duration_s > now:
                continue
            running.remove(request)
            if response.status_code == 204:
                delivered_keys.add(key)
                schedule.record_delivery(key, now)
            elif response.status_code == 429:
                schedule.record_pause(key, now, response.retry_after_s)
            else:
                schedule.record_failure(key, now, may_have_arrived=False)
        pending = [n for n in notifications if n.created_at <= now and n.key not in delivered_keys]
        for notification in schedule.start_attempts(pending, now):
            running.append(Request(now, notification.key, respond(notification.key, now)))
            requests.append(running[-1])
    return requests


def list_start_times_s(requests, key):
    return [request.started_s for request in requests if request.key == key]


def list_delivered_keys(requests):
    return [request.key for request in requests if request.response.status_code == 204]


OPENINGS = [build_notification(f"{index}.opened", index * 9 / 21) for index in range(21)]
BACKLOG = [build_notification(f"a.{index}") for index in range(20)]
THREAT = build_notification("a.threat", 1.0, "disposition", "threat")


@pytest.mark.parametrize(("retry_after_s", "pause_s"), [(120, 120), (1e9, MAX_PAUSE_S)])
def test_a_receiver_that_asks_for_a_pause_gets_one_request_after_each(retry_after_s, pause_s):
    response = Response(429, retry_after_s=retry_after_s)
    requests = simulate_delivery(OPENINGS, lambda *_: response, 2.5 * pause_s)
    expected_s = [0, pause_s, 2 * pause_s]
    assert [item.started_s for item in requests] == pytest.approx(expected_s, abs=1)


def test_new_incidents_do_not_shorten_the_backoff():
    alone, beside_others = (
        list_start_times_s(
            simulate_delivery(notifications, lambda *_: Response(503), 200), "0.opened"
        )
        for notifications in (OPENINGS[:1], OPENINGS)
    )
    assert alone == beside_others == [0, 1, 3, 7, 15, 31, 61, 91, 121, 151, 181]


@pytest.mark.parametrize("duration_s", [0, 10, 30])
def test_each_incident_is_retried_at_least_every_30_s(duration_s):
    requests = simulate_delivery(OPENINGS, lambda *_: Response(500, duration_s), 300)
    for notification in OPENINGS:
        times_s = [*list_start_times_s(requests, notification.key), 300]
        assert max(b - a for a, b in itertools.pairwise(times_s)) <= MAX_RETRY_S + STEP_S


@pytest.mark.parametrize(
    "response", [Response(204, 1), Response(204, 12), Response(400), Response(500, 30)]
)
def test_a_backlog_delays_a_threat_only_briefly(response):
    requests = simulate_delivery([*BACKLOG, THREAT], lambda *_: response, 20)
    assert list_start_times_s(requests, THREAT.key)[0] <= THREAT.created_at + MAX_DELAY_S + STEP_S


def test_a_threat_goes_second_to_a_receiver_that_accepts_one_request_a_minute():
    accepted_minutes = {0}

    def respond(key, now):
        if now // 60 in accepted_minutes:
            return Response(429, retry_after_s=60 - now % 60)
        accepted_minutes.add(now // 60)
        return Response()

    requests = simulate_delivery([*OPENINGS, *BACKLOG, THREAT], respond, 150)
    assert list_delivered_keys(requests) == ["a.0", THREAT.key]


@pytest.mark.parametrize("failure", [Response(503), Response(429, retry_after_s=40)])
def test_a_receiver_that_has_recovered_gets_a_short_backlog_in_order(failure):
    notifications = [*BACKLOG[:3], THREAT]
    requests = simulate_delivery(
        notifications, lambda _, now: failure if now < 100 else Response(), 200
    )
    assert list_delivered_keys(requests) == [notification.key for notification in notifications]


NOTIFICATION_FIELDS = st.tuples(
    st.sampled_from("abc"),
    st.integers(0, 40),
    st.sampled_from(["updated", "escalated"]),
    st.sampled_from([None, "threat", "false"]),
)
RESPONSES = st.builds(
    Response,
    st.sampled_from([204, 429, 500]),
    st.sampled_from([0, 1, 12]),
    st.sampled_from([None, 0, 7]),
)


@settings(max_examples=100, deadline=None, derandomize=True)
@given(st.lists(NOTIFICATION_FIELDS, min_size=1, max_size=8), st.lists(RESPONSES, max_size=10))
def test_each_notification_is_delivered_once_no_pause_is_ignored_and_no_all_clear_overtakes(
    fields, responses
):
    notifications = [
        build_notification(f"{incident}.{index}", *rest)
        for index, (incident, *rest) in enumerate(sorted(fields, key=lambda item: item[1]))
    ]
    remaining = iter(responses)
    requests = simulate_delivery(notifications, lambda *_: next(remaining, Response()), 400)
    delivered_keys = list_delivered_keys(requests)
    assert sorted(delivered_keys) == sorted(notification.key for notification in notifications)
    for started_s, _, (status_code, duration_s, retry_after_s) in requests:
        if status_code == 429:
            answered_s = started_s + max(duration_s, STEP_S)
            end_s = answered_s + (retry_after_s or 1)
            assert not any(answered_s <= item.started_s < end_s for item in requests)
    for earlier, later in itertools.combinations(notifications, 2):
        if earlier.incident == later.incident and later.is_all_clear:
            assert delivered_keys.index(earlier.key) < delivered_keys.index(later.key)
