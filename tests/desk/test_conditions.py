"""The site's attention state: outages, causes, limits, counters and places."""

import json

import pytest
from msgspec.structs import replace

from gammamesh.desk.geocoder import ReverseGeocoder
from gammamesh.desk.geography import Geography
from gammamesh.desk.link.status import RegionStatus
from gammamesh.desk.mirror.outages import OutageTracker, select_cause
from gammamesh.desk.site_map import Outline
from gammamesh.desk.types.wording import CAUSE_TEXTS, REASON_TEXTS
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from gammamesh.model.decision import Cause, Reason, Verdict
from tests.desk.scripted_desk import HEALTHY, build_decision, build_plan, build_source, wait_until

ALARM = build_decision(0, 2, build_source("0-2"))
STATUS = RegionStatus(
    verdict=Verdict.UNDECIDED,
    reason=Reason.GATHERING_EVIDENCE,
    sequence=1,
    evidence_age_s=2.0,
    confirmed_age_s=1.0,
    leader_rank=0,
    health=HEALTHY,
    repair_backlogs=(),
)


@pytest.fixture
def desk(desk, monkeypatch):
    """A desk whose four regions are clear, and which caches no status."""
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.SNAPSHOT_LIFETIME_S", 0.0)
    desk.publish(*(build_decision(region, 1) for region in range(4)))
    return desk


def get_attention(desk):
    return desk.get_json("/api/overview")["attention"]


def list_kinds(desk):
    return [condition["kind"] for condition in get_attention(desk)["conditions"]]


def build_undecided(region, reason=Reason.GATHERING_EVIDENCE, **fields):
    return build_decision(region, 2, verdict=Verdict.UNDECIDED, reason=reason, **fields)


def test_the_banner_rounds_a_radius_as_the_card_does(desk):
    desk.publish(build_decision(0, 2, build_source("0-2", radius_m=10.5)))
    (condition,) = desk.get_json("/api/overview")["attention"]["conditions"]
    assert "within 11 m" in condition["detail"]


def test_outage_shows_beside_an_alarm_and_sounds_until_it_is_acknowledged(desk):
    assert (list_kinds(desk), get_attention(desk)["sound"]) == (["clear"], None)
    desk.publish(ALARM)
    desk.link.lost_regions.add(1)
    alarm, outage = get_attention(desk)["conditions"]
    assert alarm["detail"].startswith("Incident 0-2, within 14 m, 3.6 cps")
    assert (outage["title"], outage["needs_maintenance"]) == ("Region 1 unwatched", True)
    desk.post_action("/api/incidents/0-2/acknowledge")
    assert get_attention(desk)["sound"] == "outage"
    desk.post_action("/api/outages/acknowledge", regions=[1, 2])
    assert (list_kinds(desk), get_attention(desk)["sound"]) == (["incident", "unwatched"], None)
    desk.link.lost_regions.add(2)
    assert get_attention(desk)["sound"] == "outage"
    desk.link.lost_regions.clear()
    assert list_kinds(desk) == ["incident"]
    desk.link.lost_regions.add(1)
    assert get_attention(desk)["sound"] == "outage"


@pytest.mark.parametrize("is_lost", [True, False], ids=["no-quorum", "no-readings"])
def test_unwatched_region_claims_no_coverage(desk, is_lost):
    desk.publish(build_decision(1, 2, build_source("1-2"), excluded_strength_cps=3.5))
    assert desk.get_json("/api/overview")["health"]["coverage_versions"][1] > 0
    desk.link.lost_regions.update([1] * is_lost)
    desk.link.status_changes[1] = {"evidence_age_s": 42.0}
    status, overview = desk.get_json("/api/regions/1"), desk.get_json("/api/overview")
    assert (status["is_unwatched"], status["covered_fraction"], status["blind_fraction"]) == (
        1,
        0,
        1,
    )
    assert overview["health"]["coverage_versions"][1] == 0
    assert desk.http.get("/api/regions/1/coverage").status_code == 503
    assert overview["attention"]["counts"] == {
        "alarm": 0,
        "unwatched": 1,
        "undecided": 0,
        "clear": 3,
    }
    assert overview["attention"]["blind_fraction"] == pytest.approx(0.25, abs=0.03)


def test_alarm_does_not_hide_that_half_of_its_region_is_silent(desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.mirror.outages.UNCONFIRMED_TIMEOUT_S", -1.0)
    desk.publish(ALARM)
    slots = desk.plan.layouts[0].list_owned_slots(0)
    for divisor, expected in ((3, ["incident"]), (2, ["incident", "unwatched"])):
        engine = replace(HEALTHY.engine, silent_slots=tuple(slots[::divisor]))
        desk.link.health[0] = replace(HEALTHY, engine=engine)
        assert list_kinds(desk) == expected


def test_undecided_regions_name_cause_and_limit_ahead_of_an_explained_source(desk):
    desk.publish(
        ALARM,
        build_undecided(1, cause=Cause.RAIN, excluded_strength_cps=5.7),
        build_undecided(2, cause=Cause.RAIN, excluded_strength_cps=6.2501),
        build_undecided(3, Reason.SUSPECT),
    )
    desk.post_action("/api/incidents/0-2/disposition", disposition="innocent")
    attention = get_attention(desk)
    suspect, rain, explained = attention["conditions"]
    assert (suspect["cause"], explained["kind"]) == ("possible_source", "explained")
    assert (rain["title"], rain["regions"]) == ("2 regions not yet decided: rain", [1, 2])
    assert "Sources of 6.26 cps or more are excluded" in rain["detail"]
    assert attention["counts"] == {"alarm": 1, "unwatched": 0, "undecided": 3, "clear": 0}
    assert "maintenance" not in " ".join(item["detail"] for item in attention["conditions"])
    statuses = desk.get_json("/api/regions")
    assert [status["cause"] for status in statuses] == [None, "rain", "rain", "possible_source"]
    (decision,) = desk.get_json("/api/regions/1/decisions", after=1)
    assert decision["excluded_strength_cps"] == statuses[1]["excluded_strength_cps"] == 5.7


def test_every_reason_and_cause_has_words_and_the_desks_own_are_outages():
    assert (REASON_TEXTS.keys(), CAUSE_TEXTS.keys()) == (set(Reason), set(Cause))
    in_rain = replace(STATUS, cause=Cause.RAIN)
    for reason in ("no_quorum", "unreachable", "catching_up", "scoring_fault", "log_gap"):
        assert select_cause(in_rain, Reason(reason)) is Cause.OUTAGE


@pytest.mark.parametrize(
    ("fields", "quiet_s", "unwatched_s"),
    [
        ({"reason": Reason.UNREACHABLE, "confirmed_age_s": None}, 60, 61),
        ({"reason": Reason.NO_QUORUM, "confirmed_age_s": 15.0}, 1000, None),
        ({"reason": Reason.NO_QUORUM, "confirmed_age_s": 21.0}, None, 0),
        ({"reason": Reason.CATCHING_UP}, 60, 61),
        ({"reason": Reason.DETECTORS_SILENT}, 20, 21),
        ({"reason": Reason.SCORING_FAULT}, None, 0),
        ({"reason": Reason.LOG_GAP}, None, 0),
        ({"reason": Reason.CALIBRATING, "evidence_age_s": None}, 60, 61),
        ({"reason": Reason.COVERAGE_LOST}, 1000, None),
    ],
)
def test_start_or_failover_is_no_outage_until_it_lasts(fields, quiet_s, unwatched_s):
    tracker, status = OutageTracker(0.0), replace(STATUS, **fields)
    tracker.observe_status(0, status, None, 0.0)
    for now, expected in ((quiet_s, False), (unwatched_s, True)):
        if now is not None:
            assert tracker.observe_status(0, status, None, now) == expected


def test_region_that_has_not_answered_since_the_start_is_no_interruption(desk):
    desk.link.lost_regions.add(1)
    desk.link.status_changes[1] = {"confirmed_age_s": None}
    (condition,) = get_attention(desk)["conditions"]
    assert (condition["cause"], condition["sound"]) == ("startup", None)


def test_forged_readings_sound_at_once_and_name_their_link(desk):
    desk.publish(build_undecided(1, Reason.GATHERING_EVIDENCE))
    desk.link.status_changes[1] = {"reason": Reason.FORGED_READINGS, "forging_slots": (0,)}
    status = desk.get_json("/api/regions/1")
    (link,) = status["forging_links"]
    assert (status["is_unwatched"], status["cause"]) == (True, "detector")
    (condition,) = (item for item in get_attention(desk)["conditions"] if item["sound"])
    assert f"Forged readings arrive through {link}" in condition["detail"]


def test_reason_of_an_outage_that_has_ended_goes(desk):
    time_s = int(desk.clock.read_site_time())
    desk.publish(
        build_undecided(1, Reason.EVIDENCE_GAP, time_s=time_s - 100, cause=Cause.RAIN),
        build_undecided(2, Reason.EVIDENCE_GAP, time_s=time_s + 100),
    )
    assert [(item["reason"], item["cause"]) for item in desk.get_json("/api/regions")[1:3]] == [
        ("gathering_evidence", "rain"),
        ("evidence_gap", "outage"),
    ]


def test_health_names_the_nodes_that_are_down_or_do_not_answer(desk):
    desk.link.lost_regions.update([1, 2])
    desk.link.status_changes = {1: {"answering_ranks": (1,)}, 3: {"leader_rank": 2}}
    regions = desk.get_json("/api/health")["regions"]
    assert [[node["state"] for node in region["nodes"]] for region in regions[1:]] == [
        ["down", "no_quorum", "down"],
        ["unknown"] * 3,
        ["unknown", "follower", "leader"],
    ]
    expected = [f"node-{index}" for index in (3, 5, 6, 7, 8)]
    assert desk.get_json("/api/overview")["health"]["impaired_nodes"] == expected


def test_a_starting_desk_names_no_node_until_its_region_is_overdue(desk, monkeypatch):
    def get_health():
        return desk.get_json("/api/overview")["health"]

    with monkeypatch.context() as patch:
        for name in "START_TIMEOUT_S", "UNCONFIRMED_TIMEOUT_S":
            patch.setattr(f"gammamesh.desk.mirror.outages.{name}", 1e6)
        desk.link.status_changes[1] = {"confirmed_age_s": None, "answering_ranks": (1,)}
        desk.link.lost_regions.add(1)
        wait_until(lambda: get_health()["unreported_regions"] == [1])
        assert get_health()["impaired_nodes"] == []
    desk.link.status_changes[1] = {"answering_ranks": (1,)}
    wait_until(lambda: get_health()["impaired_nodes"] == ["node-3", "node-5"])


def test_escalation_shows_and_sounds_without_a_webhook(create_desk):
    desk = create_desk(config=Config(desk=DeskConfig(escalation_s=0.1))).start()
    desk.publish(build_decision(0, 1, build_source("0-1")))
    wait_until(lambda: get_attention(desk)["sound"] == "escalated")
    assert get_attention(desk)["conditions"][0]["title"].startswith("Escalated. Alarm: ")


def test_handover_shows_lost_signals_violations_and_outages(desk):
    desk.publish(ALARM, build_decision(1, 2, build_source("1-2")), build_decision(1, 3))
    desk.post_action("/api/incidents/0-2/disposition", disposition="false")
    desk.publish(build_decision(0, 3, build_source("0-2", strength_cps=40.0)))
    desk.link.lost_regions.add(3)
    text = json.dumps(desk.get_json("/api/handover")["conditions"])
    assert all(part in text for part in ("Signal lost", "rose from 3.6 to 40", "3 unwatched"))


def build_square(name, size_m):
    ring = [(0, 0), (size_m, 0), (size_m, size_m), (0, size_m), (0, 0)]
    return Outline("yard", name, True, [ring])


def test_place_is_the_smallest_outline_then_the_site_column_then_the_nearest_name():
    layouts = build_plan().layouts
    detectors = tuple(
        replace(item, place="Gate 3" * (item.x_m > 300)) for item in layouts[0].detectors
    )
    geography = Geography([replace(layouts[0], detectors=detectors)], None)
    road = Outline("other", "Quay Road", False, [[(0, 240), (50, 240)]])
    geocoder = ReverseGeocoder(
        geography, [build_square("Terminal", 100), build_square("Shed", 20), road]
    )
    positions = [(10, 10), (50, 50), (360, 50), (20, 200), (-900, 0)]
    expected = ["Shed", "Terminal", "Gate 3", "Near Quay Road", None]
    assert [geocoder.find_place(0, *position) for position in positions] == expected


def test_an_outage_outlasts_a_restart_of_the_desk(desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 0.0)
    monkeypatch.setattr("gammamesh.desk.mirror.outages.UNCONFIRMED_TIMEOUT_S", 40.0)
    store = desk.desk.store

    def restart_without_contact():
        desk.stop()
        desk.start(lost_regions=range(4))
        unheard = {"confirmed_age_s": None, "evidence_age_s": None}
        desk.link.status_changes = dict.fromkeys(range(4), unheard)
        return [item["is_unwatched"] for item in desk.get_json("/api/regions")]

    desk.link.lost_regions.add(1)
    wait_until(lambda: store._select_counters("unwatched."))
    assert restart_without_contact() == [False, True, False, False]
    assert get_attention(desk)["sound"] == "outage"
    desk.link.lost_regions.clear()
    desk.link.status_changes = {}
    wait_until(lambda: not desk.desk.store._select_counters("unwatched."))
    assert restart_without_contact() == [False] * 4


def test_a_region_that_the_desk_knew_before_its_start_gets_no_start_timeout():
    tracker = OutageTracker(0.0, known_regions=[0])
    status = replace(STATUS, reason=Reason.UNREACHABLE, confirmed_age_s=None, leader_rank=None)
    assert [tracker.observe_status(0, status, None, now) for now in (20, 21)] == [False, True]


def test_an_outage_of_nodes_names_them_and_blames_no_detector_while_it_ends(desk, monkeypatch):
    desk.link.status_changes[1] = {"answering_ranks": (1,)}
    desk.link.lost_regions.add(1)
    assert "No answer from node-3, node-5." in get_attention(desk)["conditions"][0]["detail"]
    desk.publish(build_undecided(1, Reason.DETECTORS_SILENT))
    desk.link.status_changes[1] = {"answering_ranks": (1,), "is_half_silent": True}
    desk.link.lost_regions.clear()
    (outage,) = get_attention(desk)["conditions"]
    assert (outage["kind"], outage["needs_maintenance"]) == ("unwatched", False)
    assert "node-3, node-5" in outage["detail"]
    assert "silent" not in outage["detail"]
    assert desk.get_json("/api/regions/1")["reason"] == "evidence_gap"
    monkeypatch.setattr("gammamesh.desk.mirror.outages.RECOVERY_TIMEOUT_S", 0.0)
    (outage,) = get_attention(desk)["conditions"]
    assert outage["detail"].startswith("Half or more of the detectors are silent")
    assert outage["needs_maintenance"]


@pytest.mark.parametrize(("covered", "blind"), [(0.55, 0.09), (0.99, 0.0), (0.2, 0.6)])
def test_the_cells_of_the_map_have_the_shares_of_the_status(desk, covered, blind):
    shares = {
        "covered_fraction": covered,
        "slow_fraction": 1 - covered - blind,
        "blind_fraction": blind,
    }
    engine = replace(HEALTHY.engine, rain_fraction=0.4, background_cps=90.0, **shares)
    desk.link.health[1] = replace(HEALTHY, engine=engine)
    desk.publish(build_undecided(1, cause=Cause.RAIN))
    status = desk.get_json("/api/regions/1")
    cells = "".join(desk.get_json("/api/regions/1/coverage")["rows"])
    for cell_class, name in enumerate(("blind", "slow", "covered")):
        share = cells.count(str(cell_class)) / len(cells)
        assert share == pytest.approx(status[f"{name}_fraction"], abs=0.002)


@pytest.mark.parametrize(
    ("cause", "expected"),
    [(Cause.OUTAGE, ["rain", "outage"]), (Cause.POSSIBLE_SOURCE, ["possible_source", "rain"])],
)
def test_the_widest_cause_heads_the_undecided_regions_after_a_possible_source(
    desk, cause, expected
):
    desk.publish(build_undecided(0, cause=cause))
    desk.publish(*(build_undecided(region, cause=Cause.RAIN) for region in (1, 2, 3)))
    assert [condition["cause"] for condition in get_attention(desk)["conditions"]] == expected
