"""A desk never looks better informed than it is."""

import threading
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gammamesh.cli.desk_access import format_decision
from gammamesh.desk.client import DeskClient
from gammamesh.desk.link.status import RepairBacklog
from gammamesh.desk.mirror.outages import OutageTracker, is_half_silent, select_cause
from gammamesh.desk.readiness import _find_unready_reason
from gammamesh.desk.store.database import DeskStore
from gammamesh.desk.types.revisions import decode_revision, encode_revision
from gammamesh.model.decision import Cause, Reason, Verdict
from gammamesh.model.status import DetectorFault, EngineHealth
from gammamesh.protocol.codec.packed import pack_readings
from gammamesh.region.ingest.silence import SilenceTracker
from tests.desk.scripted_desk import CREDENTIALS, HEALTHY, build_decision, build_source, wait_until
from tests.desk.test_conditions import STATUS
from tests.desk.test_link import LAYOUT, SLOT_COUNT, Cluster


@pytest.fixture
def cluster():
    cluster = Cluster()
    cluster.run_for(8)
    return cluster


def set_health(desk, region, **fields):
    desk.link.health[region] = replace(HEALTHY, engine=replace(HEALTHY.engine, **fields))


def test_hung_disk_hides_no_alarm_and_loses_nothing(desk, monkeypatch):
    may_finish, commit = threading.Event(), DeskStore._commit
    with monkeypatch.context() as patch:
        patch.setattr("gammamesh.desk.store.database.WRITE_TIMEOUT_S", 0.1)
        patch.setattr(DeskStore, "_commit", lambda *args: (may_finish.wait(), commit(*args)))
        try:
            desk.publish(build_decision(0, 1, build_source("0-1")))
            desk.post_action("/api/incidents/0-1/acknowledge")
            assert "a write took over" in desk.get_json("/api/health")["problems"][0]
        finally:
            may_finish.set()
    wait_until(lambda: not desk.desk.list_problems())
    desk.restart()
    assert desk.get_json("/api/incidents/0-1")["attention"] == "acknowledged"


def test_health_is_current_only_while_its_leader_answers(cluster):
    assert all(item.current_health for item in cluster.sample_statuses(90))
    cluster.cut_links(0)
    cluster.run_for(11)
    cluster.replicas[1].is_half_silent = cluster.replicas[2].is_half_silent = True
    cluster.run_for(6)
    status = cluster.get_status()
    assert (status.leader_rank, status.current_health) == (0, None)
    assert (status.verdict, status.reason) == (Verdict.UNDECIDED, Reason.DETECTORS_SILENT)


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"is_health_stale": True}, "does not report"),
        ({"repair_backlogs": (RepairBacklog(1, 0, 1800),)}, "lacks 1800 archive entries"),
    ],
)
def test_region_is_not_ready_with_stale_health_or_an_incomplete_archive(desk, changes, expected):
    client = SimpleNamespace(get_json=desk.get_json)
    assert _find_unready_reason(client, 0) is None
    desk.link.status_changes[0] = changes
    assert expected in _find_unready_reason(client, 0)


def test_clear_ends_when_its_evidence_ages_between_reports(cluster):
    cluster.evidence_lag_s = 14
    cluster.run_for(6)
    previous_age_s = 0
    while (age_s := cluster.get_status().confirmed_age_s) > previous_age_s:  # Until a report.
        previous_age_s = age_s
        cluster.run_for(0.1)
    cluster.cut_links(0, 1, 2)
    statuses = cluster.sample_statuses(10)
    assert 19 < max(s.evidence_age_s for s in statuses if s.verdict is Verdict.CLEAR) <= 20
    assert any(s.reason is Reason.EVIDENCE_GAP and s.leader_rank == 0 for s in statuses)


def test_paused_desk_does_not_blame_the_nodes(cluster):
    assert cluster.link.get_status(0, cluster.network.now + 30).reason is Reason.CATCHING_UP


def test_half_of_the_detectors_are_silent_after_18_s():
    tracker, results = SilenceTracker(LAYOUT), {}
    for time_s in range(100, 160):
        slots = range(SLOT_COUNT if time_s <= 130 else SLOT_COUNT // 2)
        tracker.record_entry(time_s, time_s, pack_readings([(slot, time_s, 30) for slot in slots]))
        results[time_s] = tracker.is_half_silent
    assert [results[time_s] for time_s in (110, 130, 147, 148)] == [None, False, False, True]


def test_half_silent_region_is_unwatched_under_any_reason(desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.mirror.outages.UNCONFIRMED_TIMEOUT_S", -1.0)
    desk.publish(build_decision(0, 1, verdict=Verdict.UNDECIDED, reason=Reason.NEIGHBOR_SOURCE))
    set_health(desk, 0, silent_slots=tuple(desk.plan.layouts[0].list_owned_slots(0)))
    assert desk.get_json("/api/regions/0")["is_unwatched"]


@pytest.mark.parametrize(
    ("fault", "is_unwatched"),
    [(DetectorFault.OFFLINE_ZEROS, True), (DetectorFault.OVERLOADED, False)],
)
def test_region_whose_counters_misreport_is_unwatched(desk, monkeypatch, fault, is_unwatched):
    monkeypatch.setattr("gammamesh.desk.mirror.outages.UNCONFIRMED_TIMEOUT_S", -1.0)
    desk.link.status_changes[0] = {"is_half_silent": False}
    desk.publish(build_decision(0, 1, build_source("0-1")))
    slots = tuple(desk.plan.layouts[0].list_owned_slots(0))
    set_health(desk, 0, quarantined_slots=slots, detector_faults=tuple((s, fault) for s in slots))
    assert desk.get_json("/api/regions/0")["is_unwatched"] is is_unwatched


def test_a_failover_leaves_misreporting_counters_unknown():
    engine = replace(HEALTHY.engine, quarantined_slots=tuple(range(SLOT_COUNT)))
    status = replace(STATUS, health=replace(HEALTHY, engine=engine), is_half_silent=False)
    assert is_half_silent(replace(status, is_health_stale=True), LAYOUT) is None


def test_outage_lasts_if_the_nodes_return_to_silent_detectors():
    tracker = OutageTracker(0.0)
    assert tracker.observe_status(0, replace(STATUS, evidence_age_s=40.0), None, 0.0)
    assert tracker.observe_status(0, replace(STATUS, is_half_silent=True), None, 1.0)


@pytest.mark.parametrize("fields", [{"evidence_age_s": 40.0}, {"is_half_silent": True}])
def test_outage_that_worsens_stays_unwatched(fields):
    tracker = OutageTracker(0.0)
    for now in (0.0, 30.0):
        tracker.observe_status(0, replace(STATUS, **fields), None, now)
    lost = replace(STATUS, reason=Reason.NO_QUORUM, confirmed_age_s=11.0, leader_rank=None)
    assert tracker.observe_status(0, lost, None, 31.0)
    assert not tracker.observe_status(0, replace(STATUS, is_half_silent=False), None, 32.0)


def test_evidence_age_is_not_understated_after_a_restart(create_desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.service.CHECKPOINT_INTERVAL_S", 0.05)
    desk = create_desk().start()
    desk.link.status_changes[0] = {"evidence_age_s": 300.0}
    desk.publish(build_decision(0, 1, time_s=int(desk.clock.read_site_time())))
    desk.get_json("/api/regions/0")
    statuses, store = desk.desk.statuses, desk.desk.store
    wait_until(lambda: store._load_state(4).evidence_times_s == statuses.evidence_times_s)
    desk.restart()
    desk.link.status_changes[0] = {"evidence_age_s": None}
    assert desk.get_json("/api/regions/0")["evidence_age_s"] >= 300


def test_clear_shows_coverage_that_was_lost_after_its_decision(desk):
    desk.publish(build_decision(0, 1))
    set_health(desk, 0, covered_fraction=0.8, slow_fraction=0.2)
    assert desk.get_json("/api/regions/0")["covered_fraction"] == 0.93
    desk.link.status_changes[0] = {"health_sequence": 1}
    assert desk.get_json("/api/regions/0")["covered_fraction"] == 0.8


def test_clear_does_not_show_the_empty_report_of_a_new_leader(desk):
    desk.publish(build_decision(0, 1))
    desk.link.health[0] = replace(HEALTHY, engine=EngineHealth())
    desk.link.status_changes[0] = {"health_sequence": 1}
    status = desk.get_json("/api/regions/0")
    assert (status["verdict"], status["covered_fraction"]) == ("clear", 0.93)


def test_coverage_that_silent_detectors_lost_is_a_detector_fault():
    health = replace(HEALTHY, engine=replace(HEALTHY.engine, silent_slots=tuple(range(12))))
    status = replace(STATUS, health=health, cause=Cause.OUTAGE)
    assert select_cause(status, Reason.COVERAGE_LOST) is Cause.DETECTOR


def test_alarm_keeps_its_reason_after_an_outage(desk):
    desk.publish(build_decision(0, 1, build_source("0-1"), reason=Reason.EVIDENCE_GAP))
    assert desk.get_json("/api/regions/0")["reason"] == "evidence_gap"


def test_starting_desk_answers_once_it_has_the_regions_decisions(desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 600.0)

    def restore_link():
        desk.publish(build_decision(0, 1))
        desk.link.lost_regions.clear()

    desk.link.lost_regions.add(0)
    threading.Timer(1.0, restore_link).start()
    assert desk.get_json("/api/regions")[0]["sequence"] == 1


def test_alarm_is_dated_by_its_decision_and_escalates_from_its_arrival(desk):
    arrived_at = time.time()
    desk.publish(build_decision(0, 1, build_source("0-1"), time_s=3000))
    incident, decided_at = desk.get_json("/api/incidents/0-1"), desk.clock.convert_site_time(3001)
    assert (incident["opened_at"], incident["attention_at"] >= arrived_at) == (decided_at, True)
    record = desk.get_json("/api/regions/0/decisions")[0] | {"received_s": 3801, "received_at": 9e8}
    prompt = record | {"received_s": 3001, "received_at": 9e8 - 800}
    assert format_decision(record, 1.0) == format_decision(prompt, 1.0)


def test_client_follows_a_desk_to_its_new_url(create_desk):
    first, second = create_desk().start(), create_desk().start()
    first.publish(build_decision(0, 1))
    second.publish(build_decision(0, 1), build_decision(0, 2))
    client = DeskClient(first.url, CREDENTIALS.viewer_token)
    events = client.follow_events(lambda cause: None, lambda: second.url)
    assert next(events)[1]["sequence"] == 1
    first.stop()
    assert next(events)[1]["sequence"] == 2


def test_revision_with_a_huge_integer_is_refused(desk):
    desk.publish(build_decision(0, 1, build_source("0-1")))
    revision = decode_revision(desk.get_json("/api/incidents/0-1")["revision"])
    body = {"operator": "A", "revision": encode_revision(replace(revision, epochs={"x": 2**70}))}
    assert desk.http.post("/api/incidents/0-1/acknowledge", json=body).status_code == 422


def test_a_restarted_desk_repeats_no_revision_of_the_overview(desk):
    """The console reloads its other documents only when that number changes."""
    desk.post_action("/api/handover")
    revision = desk.get_json("/api/overview")["revision"]
    desk.restart()
    assert desk.get_json("/api/overview")["revision"] > revision
