"""A desk that has published decisions which a resume lost, through HTTP."""

import asyncio

import pytest

from gammamesh.model.decision import Reason, Verdict
from gammamesh.model.errors import InputError
from tests.desk.scripted_desk import CREDENTIALS, build_decision, build_source, wait_until
from tests.desk.test_acceptances import accept_incident, build_logged, list_states
from tests.desk.test_audit import invoke_audit
from tests.desk.test_decision_api import read_events

SHARED = [build_decision(0, sequence) for sequence in range(1, 11)]
LOST = [build_decision(0, sequence, build_source("0-11")) for sequence in range(11, 24)]


def build_gap(sequence, *sources, epoch=1):
    verdict = Verdict.ALARM if sources else Verdict.UNDECIDED
    return build_decision(
        0, sequence, *sources, epoch=epoch, verdict=verdict, reason=Reason.LOG_GAP
    )


LOGGED = [
    build_gap(11),
    build_decision(0, 12, build_source("0-12", x_m=300.0), epoch=1),
    *(build_gap(sequence) for sequence in range(13, 24)),
]
"""The log's own alarm begins and ends within the sequences that the desk already holds."""


@pytest.fixture
def lost_desk(desk):
    desk.publish(*SHARED, *LOST)
    return desk


def read_cursor(desk):
    return desk.http.get("/api/regions").headers["X-Cursor"]


def list_events(events):
    return [(name, data["epoch"], data["sequence"]) for _, name, data in events]


def test_the_log_has_its_own_decisions_and_shows_the_lost_ones_in_them(lost_desk):
    published = lost_desk.get_json("/api/regions/0/decisions")
    lost_desk.replace_decisions(*LOGGED)
    for _ in range(2):
        records = lost_desk.get_json("/api/regions/0/decisions")
        assert records[:10] == published[:10]
        assert [(item["sequence"], item["epoch"], item["verdict"]) for item in records[10:]] == [
            (item.sequence, 1, item.verdict) for item in LOGGED
        ]
        assert [item["replaces"] for item in records[10:]] == [[item] for item in published[10:]]
        status = lost_desk.get_json("/api/regions/0")
        assert (status["sequence"], status["open_incidents"]) == (23, [])
        lost_desk.restart()


def test_the_region_is_told_of_an_active_incident_that_it_has_lost(lost_desk):
    lost_desk.replace_decisions(*(build_gap(item.sequence) for item in LOST))
    wait_until(lambda: lost_desk.link.lost_sources)
    assert lost_desk.link.lost_sources[0] == (0, LOST[-1].sources[0])


def test_the_incidents_of_both_logs_need_a_response(lost_desk):
    lost_desk.replace_decisions(*LOGGED)
    lost_desk.publish(build_decision(0, 24, epoch=1))
    incidents = lost_desk.get_json("/api/incidents")
    assert [(item["incident"], item["state"], item["needs_attention"]) for item in incidents] == [
        ("0-11", "signal_lost", True),
        ("0-12", "signal_lost", True),
    ]
    for item in incidents:
        lost_desk.post_action(f"/api/incidents/{item['incident']}/acknowledge")
    assert not any(item["needs_attention"] for item in lost_desk.get_json("/api/incidents"))


def test_a_response_to_lost_decisions_does_not_cover_the_logs_own_on_any_desk(desk_pair):
    first, second = desk_pair
    weak, strong = build_source("0-1"), build_source("0-1", strength_cps=40.0)
    first.publish(*(build_decision(0, sequence, weak) for sequence in range(1, 5)))
    first.post_action("/api/incidents/0-1/acknowledge")
    logged = [build_gap(2, weak), build_decision(0, 3, strong, epoch=1), build_gap(4, strong)]
    first.replace_decisions(*logged)
    second.publish(build_decision(0, 1, weak), *logged)
    for desk in desk_pair:
        wait_until(lambda desk=desk: desk.get_json("/api/incidents/0-1")["records"])
        assert desk.get_json("/api/incidents/0-1")["changes"] == [
            "The strength rose from 3.6 to 40 cps"
        ]


@pytest.mark.parametrize("is_other_desk", [False, True])
def test_a_reader_of_lost_decisions_gets_the_logs_own_and_then_goes_on(
    lost_desk, create_desk, is_other_desk
):
    cursor, desk = read_cursor(lost_desk), lost_desk
    if is_other_desk:
        desk = create_desk().start()
        desk.publish(*SHARED, *LOGGED)
    else:
        desk.replace_decisions(*LOGGED)
    desk.publish(build_gap(24))
    events = read_events(desk, 14, cursor)
    assert list_events(events) == [
        *(("replacement", 1, sequence) for sequence in range(11, 24)),
        ("decision", 1, 24),
    ]
    desk.publish(build_gap(25))
    assert list_events(read_events(desk, 1, events[-1][0])) == [("decision", 1, 25)]


def test_a_reader_that_saw_no_lost_decision_gets_no_replacement(desk):
    desk.publish(*SHARED)
    cursor = read_cursor(desk)
    desk.publish(*LOST)
    desk.replace_decisions(*LOGGED)
    assert list_events(read_events(desk, 2, cursor)) == [("decision", 1, 11), ("decision", 1, 12)]


def test_a_desk_without_the_lost_log_replaces_a_decision_that_was_uncommitted_at_the_resume(
    lost_desk, create_desk
):
    desk = create_desk().start()
    uncommitted = build_decision(0, 11, log_index=build_gap(12).log_index - 3)
    desk.publish(*SHARED, uncommitted, build_gap(12))
    events = read_events(desk, 1, read_cursor(lost_desk))
    assert list_events(events)[0] == ("replacement", 0, 11)


def test_a_reader_of_the_resumed_log_is_not_served_the_lost_one(lost_desk, create_desk):
    desk = create_desk().start()
    desk.publish(*SHARED, *LOGGED[:2])
    cursor = read_cursor(desk)
    assert lost_desk.http.get("/api/regions", params={"cursor": cursor}).status_code == 503
    lost_desk.publish(build_decision(1, 1))
    assert [data["region"] for *_, data in read_events(lost_desk, 1, cursor)] == [1]


def test_a_reader_of_a_log_that_a_second_resume_lost_gets_the_first_log_again(create_desk):
    first, second = create_desk().start(), create_desk().start()
    first.publish(*SHARED, *LOGGED[:2])
    second.publish(*SHARED, *LOST, build_gap(24, epoch=2))
    events = list_events(read_events(second, 13, read_cursor(first)))
    assert events[10:] == [("replacement", 0, 11), ("replacement", 0, 12), ("decision", 0, 13)]


def test_an_acceptance_that_the_log_has_lost_is_pending_again(desk):
    desk.publish(build_decision(0, 1, build_source("0-1")))
    acceptance = accept_incident(desk)
    desk.publish(build_logged(2, acceptance))
    assert list_states(desk) == ["accepted"]
    desk.replace_decisions(build_gap(2, build_source("0-1")))
    assert list_states(desk) == ["pending"]
    desk.restart()
    assert wait_until(lambda: desk.link.acceptance_requests) == [(0, acceptance)]


def test_an_audit_of_a_lost_alarm_says_that_it_is_lost(lost_desk):
    lost_desk.replace_decisions(*LOGGED)
    with pytest.raises(InputError, match=r"undecided, not an alarm.*alarm, which a resume lost"):
        invoke_audit(0, 13, "--url", lost_desk.url, "--token", CREDENTIALS.viewer_token)


def test_an_incidents_history_keeps_and_marks_its_lost_decisions(lost_desk):
    lost_desk.replace_decisions(*LOGGED)
    history = lost_desk.get_json("/api/incidents/0-11/history")
    assert [(item["sequence"], item["is_lost"]) for item in history if item["source"]] == [
        (item.sequence, True) for item in LOST
    ]


def test_a_peer_lists_a_lost_threat_before_its_region_is_clear(desk_pair):
    first, second = desk_pair
    first.publish(build_decision(0, 1, build_source("0-1")))
    first.post_action("/api/incidents/0-1/disposition", disposition="threat")
    first.replace_decisions(build_gap(1))
    second.publish(build_gap(1))

    def list_incidents():
        return [(item["state"], item["disposition"]) for item in second.get_json("/api/incidents")]

    wait_until(lambda: list_incidents() == [("active", "threat")], 20)
    for desk in desk_pair:
        desk.publish(build_decision(0, 2, epoch=1))
    for _ in range(2):
        wait_until(lambda: list_incidents() == [("signal_lost", "threat")], 20)
        second.restart()


def test_a_resolved_lost_threat_closes_while_its_region_alarms_on_another_source(desk):
    desk.publish(build_decision(0, 1, build_source("0-1")))
    desk.post_action("/api/incidents/0-1/disposition", disposition="threat")
    desk.replace_decisions(build_gap(1))
    desk.publish(build_decision(0, 2, build_source("0-2", x_m=300.0), epoch=1))
    desk.post_action("/api/incidents/0-1/disposition", disposition="resolved")
    assert desk.get_json("/api/incidents/0-1")["state"] == "closed"
    desk.restart()
    assert desk.get_json("/api/incidents/0-1")["state"] == "closed"
    desk.publish(build_decision(0, 3, build_source("0-3", first_s=3900, last_s=3910), epoch=1))
    assert desk.get_json("/api/incidents/0-1")["needs_attention"]


def test_a_resolved_lost_threat_closes_at_a_peer_that_has_only_a_copy(desk_pair):
    first, second = desk_pair
    first.publish(build_decision(0, 1, build_source("0-1")))
    first.post_action("/api/incidents/0-1/disposition", disposition="threat")
    first.replace_decisions(build_gap(1))
    second.publish(build_gap(1))
    wait_until(lambda: second.get_json("/api/incidents"), 20)
    second.post_action("/api/incidents/0-1/disposition", disposition="resolved")
    wait_until(lambda: not any(desk.get_json("/api/incidents") for desk in desk_pair), 20)


@pytest.mark.parametrize("is_found_again", [False, True])
@pytest.mark.parametrize("is_copied_first", [False, True])
def test_a_peer_ends_its_copy_without_the_desk_that_saw_it(
    isolated_pair, is_found_again, is_copied_first
):
    first, second = isolated_pair.desks
    first.publish(*SHARED, LOST[0])
    first.post_action("/api/incidents/0-11/disposition", disposition="threat")
    first.replace_decisions(build_gap(11))
    wait_until(lambda: first.desk.log.by_kind["lost_sighting"])
    first.stop()
    records = list(first.desk.log.records)
    second.merge_records(records * is_copied_first)
    second.publish(*SHARED, *map(build_gap, range(11, 30)))
    if is_copied_first:
        assert wait_until(lambda: second.link.lost_sources, 20)[0] == (0, LOST[0].sources[0])
    sources = [build_source("0-30", first_s=3900, last_s=3910)] * is_found_again
    second.publish(build_decision(0, 30, *sources, epoch=1))
    second.merge_records(records)

    def list_incidents():
        items = second.get_json("/api/incidents")
        return [(item["incident"], item["state"], item["disposition"]) for item in items]

    expected = ("0-30", "active", "threat") if is_found_again else ("0-11", "signal_lost", "threat")
    for _ in range(2):
        wait_until(lambda: list_incidents() == [expected], 20)
        second.restart()


def test_a_peer_that_is_catching_up_ends_no_copy_with_a_decision_before_the_resume(isolated_pair):
    first, second = isolated_pair.desks
    first.publish(*SHARED, LOST[0])
    first.replace_decisions(build_gap(11))
    wait_until(lambda: first.desk.log.by_kind["lost_sighting"])
    (copy,) = first.desk.mirror.list_lost_histories(is_active=True)

    def find_ending():
        search = second.desk.mirror.find_ending(copy)
        return asyncio.run_coroutine_threadsafe(search, second._loop).result(20)

    for page in (SHARED[:3], SHARED[3:], [build_gap(11)]):
        second.publish(*page)
        assert find_ending() is None
    second.publish(build_decision(0, 12, epoch=1))
    assert find_ending().intervals[-1].end_sequence == 12
