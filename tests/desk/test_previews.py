"""A desk with a backlog shows a region's newest decision first, and the ordered log follows."""

import itertools

import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.desk.types.histories import ReceivedDecision, update_histories
from gammamesh.desk.types.preview import advance_preview
from gammamesh.model.decision import EndedIncident, EndReason, Reason, Verdict
from tests.desk.scripted_desk import build_decision, build_source, wait_until
from tests.desk.test_decision_api import list_positions, read_events

EARLIER = build_source("0-1", x_m=40.0)
VISITOR = build_source("0-2", x_m=200.0, first_s=3740, last_s=3750)
THREAT = build_source("0-4", y_m=200.0, first_s=3000, last_s=3100)
"""It has stood for longer than a replayed alarm is held back."""


def build_log(*listings):
    """Return the decisions that list each tuple of sources in turn."""
    decisions = []
    for sequence, (before, sources) in enumerate(itertools.pairwise([(), *listings]), 1):
        ids = {item.incident for item in before} - {item.incident for item in sources}
        ended = tuple(EndedIncident(incident=key, reason=EndReason.SIGNAL_LOST) for key in ids)
        decisions.append(build_decision(0, sequence, *sources, time_s=3760 + sequence, ended=ended))
    return decisions


LOG = build_log((EARLIER,), (EARLIER, VISITOR), (), (THREAT,), (THREAT,), ())


def publish_preview(desk, decision):
    changes = {"verdict": Verdict.UNDECIDED, "reason": Reason.CATCHING_UP}
    desk.link.status_changes[0] = changes | {"alarm_sequence": decision.sequence}
    mirror, revision = desk.desk.mirror, desk.desk.mirror.changed.revision
    desk._loop.call_soon_threadsafe(mirror.handle_preview, decision)
    wait_until(lambda: mirror.changed.revision != revision)


def finish_backlog(desk, decisions):
    desk.publish(*decisions)
    desk.link.status_changes.clear()


def read_states(desk):
    incidents = desk.get_json("/api/incidents")
    return {item["incident"]: (item["state"], item["attention"]) for item in incidents}


def list_events(desk):
    return [(item.incident, item.event) for item in list(desk.desk.outbox.notifications.values())]


@pytest.fixture
def previewing_desk(desk, monkeypatch):
    """It has decision 1 of LOG, and a preview of decision 5."""
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 0.0)
    desk.publish(LOG[0])
    wait_until(lambda: list_events(desk))
    publish_preview(desk, LOG[4])
    return desk


def test_the_present_alarm_precedes_the_backlog(previewing_desk):
    desk = previewing_desk
    status = desk.get_json("/api/regions/0", after=5)
    assert (status["verdict"], status["sequence"], status["is_complete"]) == ("alarm", 5, False)
    assert status["open_incidents"] == ["0-4"]
    assert read_states(desk) == {"0-1": ("signal_lost", "alarm"), "0-4": ("active", "alarm")}
    assert desk.http.get("/api/incidents").headers["X-Incomplete-Regions"] == "1"
    assert desk.http.get("/api/incidents/0-2").status_code == 503
    overview = desk.get_json("/api/overview")
    assert (overview["attention"]["sound"], overview["regions"][0][-1]) == ("alarm", False)
    wait_until(lambda: ("0-4", "opened") in list_events(desk))
    assert ("0-1", "signal_lost") not in list_events(desk)


def test_a_preview_is_never_clear(previewing_desk):
    publish_preview(previewing_desk, LOG[5])
    status = previewing_desk.get_json("/api/regions/0")
    assert (status["verdict"], status["sequence"], status["open_incidents"]) == ("undecided", 6, [])


def test_the_backlog_adds_its_incidents_and_keeps_a_response(previewing_desk):
    desk = previewing_desk
    desk.post_action("/api/incidents/0-4/disposition", disposition="threat")
    for decision in LOG[1:4]:
        desk.publish(decision)
        assert desk.get_json("/api/regions/0")["sequence"] == 5
        assert desk.http.get("/api/regions/0/decisions").status_code == 503
        assert read_states(desk) == {
            "0-1": ("signal_lost", "alarm"),
            "0-2": ("signal_lost", "alarm"),
            "0-4": ("active", "threat"),
        }
    finish_backlog(desk, LOG[4:5])
    assert read_states(desk)["0-4"] == ("active", "threat")
    assert [item["sequence"] for item in desk.get_json("/api/incidents/0-4/history")] == [4, 5]
    assert len(desk.get_json("/api/regions/0/decisions")) == 5
    assert desk.get_json("/api/regions/0")["is_complete"]
    assert list_events(desk).count(("0-4", "opened")) == 1


def test_a_stream_gets_no_status_ahead_of_its_decisions(previewing_desk):
    events = read_events(previewing_desk, 5, start="beginning", statuses=True)
    assert list_positions(events)[:2] == [(0, 1), (0, 1)]
    assert events[1][2]["verdict"] == "undecided"
    previewing_desk.deliver(*LOG[1:5])
    events = read_events(previewing_desk, 4, events[0][0])
    assert list_positions(events) == [(0, 2), (0, 3), (0, 4), (0, 5)]


def test_a_preview_outlasts_a_restart(previewing_desk):
    desk = previewing_desk
    desk.post_action("/api/incidents/0-4/acknowledge")
    desk.stop()
    desk.start(lost_regions=[0])
    status = desk.get_json("/api/regions/0")
    assert (status["verdict"], status["sequence"]) == ("undecided", 5)
    assert read_states(desk) == {"0-1": ("signal_lost", "alarm"), "0-4": ("active", "acknowledged")}


def test_a_resume_that_loses_a_preview_does_not_end_its_incident(previewing_desk):
    desk = previewing_desk
    fields = {"verdict": Verdict.UNDECIDED, "reason": Reason.LOG_GAP, "epoch": 1}
    gaps = [build_decision(0, sequence, **fields) for sequence in range(2, 7)]
    desk.publish(gaps[0])
    assert desk.get_json("/api/regions/0")["sequence"] == 5
    finish_backlog(desk, gaps[1:])
    desk.restart()
    assert read_states(desk)["0-4"] == ("active", "alarm")
    (replaced,) = desk.get_json("/api/regions/0/decisions")[4]["replaces"]
    assert replaced["sources"][0]["incident"] == "0-4"


@given(
    st.lists(st.sets(st.sampled_from([EARLIER, VISITOR, THREAT])), min_size=2, max_size=8),
    st.lists(st.integers(0, 3), max_size=12),
)
def test_shown_histories_match_the_newest_decision_and_never_go_back(listings, steps):
    """Step 0 fetches the next decision, and any other previews one that much further ahead."""
    log = [ReceivedDecision(item, 0.0, 0.0) for item in build_log(*listings)]
    logged, preview, sequence, newest, positions = {}, None, 0, 0, {}
    for step in [*steps, *[0] * len(log)]:
        if step and newest + step <= len(log):
            newest += step
            preview = advance_preview(preview, logged, log[newest - 1])
        elif not step and sequence < len(log):
            sequence += 1
            updated = list(update_histories(logged, log[sequence - 1]))
            logged |= {item.source.incident: item for item in updated}
            preview, newest = (preview, newest) if sequence < newest else (None, sequence)
        shown = dict(logged)
        if preview is not None:
            shown = {key: preview.select_history(item) for key, item in logged.items()}
            shown |= preview.histories
        expected = {item.incident for item in listings[newest - 1]} if newest else set()
        assert {key for key, item in shown.items() if item.is_active} == expected
        assert all(shown[key].position >= position for key, position in positions.items())
        positions = {key: item.position for key, item in shown.items()}


def test_a_preview_without_sources_begins_only_to_end_an_incident(desk):
    desk.publish(LOG[0])
    desk._loop.call_soon_threadsafe(desk.desk.mirror.handle_preview, build_decision(1, 9))
    publish_preview(desk, LOG[2])
    assert read_states(desk) == {"0-1": ("signal_lost", "alarm")}
    assert desk.get_json("/api/regions/1/decisions") == []
