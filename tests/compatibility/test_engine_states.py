"""A region continues from the engine states that releases wrote. See record_engine_state.py."""

import math

import pytest
from msgspec.structs import replace

from gammamesh.model.decision import Verdict
from tests.compatibility.engine_states import (
    COMPACT,
    FULL,
    find_incident,
    read_recording,
    resume_monitor,
)
from tests.compatibility.record_engine_state import (
    ACCEPTED_M,
    HOT_SLOTS,
    MOVING_S,
    OPEN_M,
    RECORDED_S,
    SCENARIOS,
    build_site,
    get_moving_position,
)
from tests.engine.synthetic import list_incidents

each_release = pytest.mark.parametrize("release", ["fcaf8eb", "2287582", "0.4.0", "0.5.0"])
each_export = pytest.mark.parametrize("index", [FULL, COMPACT], ids=["full", "compact"])


def resume_release(release, scenario, index, site=None):
    site = site or build_site(scenario)
    states, logged = read_recording(release, scenario)
    return resume_monitor(site, site.draw_counts(), states[index], logged[-1]), logged


def revoke_acceptance(monitor, logged):
    acceptance = next(decision.acceptance for decision in logged if decision.acceptance)
    return monitor.accept_background(replace(acceptance, is_revoked=True))


def get_source(decision, incident):
    (source,) = (source for source in decision.sources if source.incident == incident)
    return source


@each_release
@each_export
@pytest.mark.parametrize("scenario", SCENARIOS)
def test_open_incidents_keep_their_ids_and_an_accepted_one_stays_quiet(release, scenario, index):
    monitor, logged = resume_release(release, scenario, index)
    opened, accepted = find_incident(logged, OPEN_M), find_incident(logged, ACCEPTED_M)
    decisions = [logged[-1], *monitor.advance(RECORDED_S + 500)]
    assert [d.sequence for d in decisions] == [*range(len(logged), len(logged) + len(decisions))]
    assert list_incidents(decisions) == list_incidents(logged[-1:])
    assert list_incidents(decisions[-1:]) == [opened]
    for decision in decisions:
        source = get_source(decision, opened)
        assert math.dist((source.x_m, source.y_m), OPEN_M) < 25
        assert 7 < source.strength_cps < 14
    assert list_incidents([revoke_acceptance(monitor, logged)]) == sorted([opened, accepted])


@each_release
@each_export
def test_moving_source_is_followed_under_its_id(release, index):
    monitor, logged = resume_release(release, "moving", index)
    (incident,) = set(list_incidents(logged[-1:])) - {find_incident(logged, OPEN_M)}
    decision = monitor.advance(MOVING_S + 160)[-1]
    source = get_source(decision, incident)
    assert decision.time_s > MOVING_S + 130
    assert source.is_moving
    assert math.dist((source.x_m, source.y_m), get_moving_position(decision.time_s)) < 25


@each_release
@each_export
def test_stored_background_reveals_an_arrival_and_a_departure(release, index):
    site, arrival_m, change_s = build_site(), (250.0, 100.0), RECORDED_S + 1
    site.add_source(OPEN_M, -10, change_s)
    site.add_source(arrival_m, 6, change_s)
    monitor, logged = resume_release(release, "standing", index, site)
    decisions = monitor.advance(change_s + 90)
    incident = find_incident(decisions, arrival_m)
    assert incident not in list_incidents(logged)
    decisions += monitor.advance(change_s + 500)
    assert list_incidents(decisions[-1:]) == [incident]
    ended = [item.incident for decision in decisions for item in decision.ended]
    assert ended == [find_incident(logged, OPEN_M)]


@pytest.mark.parametrize(
    ("release", "scenario"), [("2287582", "rain"), ("0.4.0", "rain"), ("0.5.0", "fault")]
)
@each_export
def test_faulty_detector_stays_quarantined(release, scenario, index):
    """The state of fcaf8eb has no quarantine."""
    monitor, _ = resume_release(release, scenario, index)
    monitor.advance(RECORDED_S + 1)
    assert HOT_SLOTS[scenario] in monitor.get_health().quarantined_slots


@each_release
@pytest.mark.parametrize("export", ["export_state", "export_compact_state"])
def test_migrated_state_survives_a_further_restart(release, export):
    site = build_site()
    counts = site.draw_counts()
    states, logged = read_recording(release, "standing")
    monitor = resume_monitor(site, counts, states[FULL], logged[-1])
    last = [*logged, *monitor.advance(RECORDED_S + 100)][-1]
    monitor = resume_monitor(site, counts, getattr(monitor, export)(), last, RECORDED_S + 100)
    decisions = [last, *monitor.advance(RECORDED_S + 300)]
    opened, accepted = find_incident(logged, OPEN_M), find_incident(logged, ACCEPTED_M)
    assert all(list_incidents([decision]) == [opened] for decision in decisions)
    assert list_incidents([revoke_acceptance(monitor, logged)]) == sorted([opened, accepted])


def test_first_release_keeps_the_incidents_of_its_log():
    monitor, logged = resume_release("0.1.0", "standing", FULL)
    expected = sorted([find_incident(logged, OPEN_M), find_incident(logged, ACCEPTED_M)])
    decisions = [logged[-1], *monitor.advance(RECORDED_S + 500)]
    assert all(decision.verdict is Verdict.ALARM for decision in decisions)
    assert all(list_incidents([decision]) == expected for decision in decisions)
