"""The internal states of incidents after a migration. tests/compatibility checks the decisions."""

import pytest
from msgspec.structs import replace

from gammamesh.engine import RegionMonitor
from gammamesh.engine.incidents.lifecycle import State
from gammamesh.engine.state.codec import FORMAT_VERSION, decode_state, encode_state
from gammamesh.model.citations import find_citation
from gammamesh.model.decision import Verdict
from tests.compatibility.engine_states import find_incident, read_recording, resume_monitor
from tests.compatibility.record_engine_state import (
    ACCEPTED_M,
    OPEN_M,
    RECORDED_S,
    REPORT,
    build_site,
)
from tests.engine.synthetic import CONFIG


def restore_monitor(version, index):
    """Return a monitor that has scored 500 s more, the release's decisions, and its own."""
    states, logged = read_recording({1: "0.1.0", 2: "fcaf8eb"}[version], "standing")
    assert states[index][0] == version
    site = build_site()
    monitor = resume_monitor(site, site.draw_counts(), states[index], logged[-1])
    return monitor, logged, monitor.advance(RECORDED_S + 500)


def get_states(monitor):
    data = monitor.export_state()
    assert data[0] == FORMAT_VERSION == 3
    return {incident.id: incident.state for incident in decode_state(data).incidents}


@pytest.mark.parametrize("index", [0, 1], ids=["full", "compact"])
def test_version_2_keeps_open_accepted_and_remote_incidents(index):
    monitor, logged, decisions = restore_monitor(2, index)
    opened, accepted = find_incident(logged, OPEN_M), find_incident(logged, ACCEPTED_M)
    assert all([source.incident for source in d.sources] == [opened] for d in decisions)
    expected = {opened: State.OPEN, accepted: State.ACCEPTED, REPORT.incident: State.REMOTE}
    assert get_states(monitor) == expected
    acceptance = next(decision.acceptance for decision in logged if decision.acceptance)
    revocation = monitor.accept_background(replace(acceptance, is_revoked=True))
    assert {source.incident for source in revocation.sources} == {opened, accepted}


def test_version_1_keeps_the_incidents_of_its_log():
    monitor, logged, decisions = restore_monitor(1, 0)
    expected = {find_incident(logged, OPEN_M), find_incident(logged, ACCEPTED_M)}
    assert all(decision.verdict is Verdict.ALARM for decision in decisions)
    assert all({source.incident for source in d.sources} == expected for d in decisions)
    assert get_states(monitor) == dict.fromkeys(expected, State.OPEN) | {"1-4": State.REMOTE}


def test_a_revocation_does_not_repeat_a_citation_that_a_split_may_have_passed_on():
    monitor, logged, _ = restore_monitor(2, 0)
    state, site = decode_state(monitor.export_state()), build_site()
    next(item for item in state.incidents if item.state is State.ACCEPTED).id = "2-1"
    monitor = RegionMonitor(site.layout, CONFIG, encode_state(replace(state, reference_m=0.0)))
    monitor.apply_decision(logged[-1])
    monitor.add_counts(monitor.resume_s, site.draw_counts()[monitor.resume_s :])
    monitor.advance(state.time_s + 60)
    acceptance = next(decision.acceptance for decision in logged if decision.acceptance)
    revocation = monitor.accept_background(replace(acceptance, is_revoked=True))
    citation = find_citation(revocation, "2-1")
    assert min(batch.first_s for batch in citation.batches) > acceptance.time_s
