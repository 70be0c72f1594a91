"""The incident state machine, without I/O."""

import itertools
from collections import defaultdict

import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.desk.geography import Geography
from gammamesh.desk.incidents.board import IncidentBoard
from gammamesh.desk.incidents.records import KnownSourceLimits, Record
from gammamesh.desk.incidents.sightings import MAX_TRACK_POINT_COUNT, Receipt, update_sightings
from gammamesh.desk.schema import KnownSource
from tests.desk.scripted_desk import build_decision, build_plan, build_source

LIMITS = KnownSourceLimits(
    name="Clinic", x_m=100, y_m=120, radius_m=40, max_strength_cps=10, expires_at=2000
)
CLINIC = KnownSource(id="k", limits=LIMITS, operator="Operator 1", created_at=0, valid_until=2000)


class Scenario:
    def __init__(self, known_sources=()):
        self.known_sources = known_sources
        self.unix_time = 1000.0
        self.sightings = defaultdict(dict)
        self.records = defaultdict(list)
        self.sequences = defaultdict(lambda: itertools.count(1))
        self.board = self.build_board()

    def build_board(self) -> IncidentBoard:
        """Return the board as a restarted desk builds it."""
        board = IncidentBoard(Geography(build_plan().layouts, None), 3.5, self.records)
        for sightings in self.sightings.values():
            board.add_sightings(sightings.values())
        board.refresh(self.known_sources, self.unix_time)
        return board

    def decide(self, region, *sources, **fields):
        decision = build_decision(region, next(self.sequences[region]), *sources, **fields)
        receipt = Receipt(decision, decision.time_s, self.unix_time)
        changed = list(update_sightings(self.sightings[region], receipt))
        self.sightings[region].update((item.source.incident, item) for item in changed)
        self.board.add_sightings(changed)
        self.board.refresh(self.known_sources, self.unix_time)

    def respond(self, incident_id, disposition=None, is_concurrent=False):
        incident = self[incident_id]
        seen_ids = () if is_concurrent else tuple(record.id for record in incident.records)
        record = Record(
            id=f"{incident_id}.{len(self.records[incident_id])}",
            kind="disposition" if disposition else "acknowledgement",
            subject=incident_id,
            operator="Operator 1",
            created_at=self.unix_time,
            desk=0,
            disposition=disposition,
            supersedes=seen_ids,
            while_quiet=incident.known_source is not None,
            peak_strength_cps=incident.peak_strength_cps,
        )
        self.records[incident_id].append(record)
        self.board.invalidate([incident_id])
        self.board.refresh(self.known_sources, self.unix_time)

    def __getitem__(self, incident_id):
        self.board.refresh(self.known_sources, self.unix_time)
        return self.board.find_incident(incident_id)


@pytest.mark.parametrize("disposition", ["false", "innocent", "resolved"])
def test_lost_signal_stays_open_until_a_disposition(disposition):
    scenario = Scenario()
    scenario.decide(0, build_source("a", x_m=130.0))
    scenario.decide(0)
    assert (scenario["a"].state, scenario["a"].x_m) == ("signal_lost", 130.0)
    assert scenario["a"].needs_attention
    scenario.respond("a")
    assert (scenario["a"].state, scenario["a"].needs_attention) == ("signal_lost", False)
    scenario.respond("a", "threat")
    assert scenario["a"].state == "signal_lost"
    scenario.respond("a", disposition)
    assert scenario["a"].state == "closed"
    assert not scenario.board.open_incidents


def test_disposition_never_hides_a_source_that_is_still_detected():
    scenario = Scenario()
    scenario.decide(0, build_source("a"))
    scenario.respond("a", "innocent")
    assert scenario["a"].state == "active"
    scenario.decide(0)
    assert scenario["a"].state == "closed"
    scenario.decide(1, build_source("a"))
    assert list(scenario.board.open_incidents) == ["a"]


@pytest.mark.parametrize("order", [("threat", "false"), ("false", "threat")])
def test_threat_wins_over_a_concurrent_all_clear(order):
    scenario = Scenario()
    scenario.decide(0, build_source("a"))
    for disposition in order:
        scenario.respond("a", disposition, is_concurrent=True)
    assert scenario["a"].disposition == "threat"


def test_all_clear_lapses_when_the_source_grows_much_stronger():
    scenario = Scenario()
    scenario.decide(0, build_source("a", strength_cps=4.0))
    scenario.respond("a")
    scenario.respond("a", "innocent")
    scenario.decide(0, build_source("a", strength_cps=11.0))
    assert not scenario["a"].needs_attention
    scenario.decide(0, build_source("a", strength_cps=13.0))
    assert (scenario["a"].needs_attention, scenario["a"].disposition) == (True, None)
    scenario.respond("a")
    scenario.decide(0)
    assert (scenario["a"].needs_attention, scenario["a"].state) == (False, "signal_lost")


def test_source_that_crosses_a_border_stays_one_active_incident():
    scenario = Scenario()
    scenario.decide(0, build_source("a", x_m=380.0))
    scenario.decide(1, build_source("a", x_m=420.0, last_s=3740))
    scenario.decide(0)
    incident = scenario["a"]
    assert (incident.state, incident.region, incident.regions) == ("active", 1, [0, 1])
    assert [point.x_m for point in incident.track] == [380.0, 420.0]


@given(st.permutations([0, 0, 0, 1, 1, 2, 2]))
def test_merges_give_the_same_incident_in_any_order_of_regions(regions):
    logs = {
        0: iter([[build_source("b")], [build_source("b", merged_into="c")], []]),
        1: iter([[build_source("c")], [build_source("c", x_m=111.0, last_s=3750)]]),
        2: iter([[build_source("a")], [build_source("a", merged_into="b")]]),
    }
    scenario = Scenario()
    for region in regions:
        scenario.decide(region, *next(logs[region]))
    (incident,) = scenario.board.incidents.values()
    assert (incident.incident, incident.merged_incidents, incident.x_m) == ("c", ["a", "b"], 111.0)
    assert scenario["a"] is incident
    assert scenario.build_board().incidents == scenario.board.incidents


def test_mutual_merge_has_one_survivor_with_both_incidents_records():
    scenario = Scenario()
    scenario.decide(1, build_source("b"))
    scenario.respond("b")
    scenario.decide(0, build_source("a", merged_into="b"))
    scenario.decide(1, build_source("b", merged_into="a"))
    assert list(scenario.board.open_incidents) == ["a"]
    assert scenario["a"].acknowledged_by == "Operator 1"


def test_long_track_is_bounded_and_keeps_its_corner():
    scenario = Scenario()
    path = [(5.0 * step, 0.0) for step in range(150)] + [(745.0, 5.0 * s) for s in range(1, 150)]
    for time_s, (x_m, y_m) in enumerate(path):
        scenario.decide(0, build_source("a", x_m=x_m, y_m=y_m, last_s=time_s))
    positions = [(point.x_m, point.y_m) for point in scenario["a"].track]
    assert len(positions) == MAX_TRACK_POINT_COUNT
    assert {path[0], (745.0, 0.0), path[-1]} <= set(positions)


@pytest.mark.parametrize(
    ("sources", "unix_time", "violation"),
    [
        ([build_source("a", x_m=150.0)], 1000, "outside the area"),
        ([build_source("a", strength_cps=11.0)], 1000, "Above the 10 cps"),
        ([build_source("a", saturated=True)], 1000, "Above the 10 cps"),
        ([build_source("a"), build_source("b", y_m=150.0)], 1000, "2 sources"),
        ([build_source("a")], 2000, "has ended"),
    ],
)
def test_known_source_is_quiet_until_it_exceeds_a_limit(sources, unix_time, violation):
    scenario = Scenario([CLINIC])
    scenario.decide(0, build_source("a"))
    assert (scenario["a"].known_source, scenario["a"].needs_attention) == ("Clinic", False)
    scenario.respond("a", "innocent")
    scenario.unix_time = unix_time
    scenario.decide(0, *sources)
    assert all(incident.needs_attention for incident in scenario.board.incidents.values())
    scenario.decide(0, build_source("a"))
    assert violation in scenario["a"].violation
    assert scenario["a"].needs_attention
    assert scenario.build_board().incidents == scenario.board.incidents


def test_known_source_covers_successive_visits_but_no_other_position():
    scenario = Scenario([CLINIC])
    scenario.decide(0, build_source("a"))
    scenario.decide(0)
    later = {"first_s": 4000, "last_s": 4030}
    scenario.decide(0, build_source("b", **later), build_source("c", x_m=300.0, **later))
    assert [scenario[name].needs_attention for name in "abc"] == [False, False, True]
