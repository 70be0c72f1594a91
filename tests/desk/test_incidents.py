"""The incident state machine, without I/O."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.desk.incidents.transitions import TRANSITIONS, Response
from gammamesh.desk.types.histories import MAX_ESTIMATE_COUNT
from tests.desk.scripted_desk import build_plan
from tests.desk.virtual_desk import VirtualClock, VirtualDesk, build_estimate, run_coroutine

ALL_CLEARS = ["false", "innocent", "resolved"]


@pytest.fixture
def desk(virtual_desk):
    """A desk with the incident "a" at (100, 120) m and 4 cps."""
    virtual_desk.report()
    return virtual_desk


def get_cell(incident):
    return incident.state, incident.attention


def test_table_has_every_response_and_never_closes_a_present_source():
    assert TRANSITIONS.keys() == set(Response)
    assert {row.present[0] for row in TRANSITIONS.values()} == {"active"}


@pytest.mark.parametrize("disposition", ALL_CLEARS)
def test_lost_signal_stays_open_until_a_disposition(desk, disposition):
    desk.drop_all()
    assert (get_cell(desk["a"]), desk["a"].x_m) == (("signal_lost", "alarm"), 100.0)
    desk.respond()
    assert get_cell(desk["a"]) == ("signal_lost", "acknowledged")
    desk.respond("a", "threat")
    assert get_cell(desk["a"]) == ("signal_lost", "threat")
    desk.respond("a", disposition)
    assert get_cell(desk["a"]) == ("closed", "closed")
    assert not desk.projection.open_incidents


@pytest.mark.parametrize("disposition", [None, "threat", *ALL_CLEARS])
@pytest.mark.parametrize("is_answered_after_loss", [False, True])
@pytest.mark.parametrize(("region", "after_s"), [(0, 1), (0, 120), (1, 120)])
def test_any_return_sounds(desk, disposition, is_answered_after_loss, region, after_s):
    desk.respond("a", disposition)
    desk.drop_all()
    if is_answered_after_loss:
        desk.respond("a", disposition)
    desk.report(region=region, after_s=after_s)
    incident = desk["a"]
    is_overdue = disposition in (None, "threat") and not is_answered_after_loss and after_s > 60
    assert (get_cell(incident), incident.changes) == (
        ("active", "escalated" if is_overdue else "alarm"),
        ["The signal has returned"],
    )
    assert incident.disposition == (disposition if disposition == "threat" else None)
    assert incident.acknowledged_by is None


def test_an_incident_that_a_fault_fits_better_says_so_and_still_sounds(desk):
    assert not desk["a"].may_be_fault
    desk.report(may_be_fault=True)
    assert (desk["a"].may_be_fault, desk["a"].needs_attention) == (True, True)


@pytest.mark.parametrize("disposition", [None, "threat", *ALL_CLEARS])
@pytest.mark.parametrize(
    ("fields", "change"),
    [
        ({"strength_cps": 9.0}, "rose from 4 to 9 cps"),
        ({"strength_cps": 6.5, "x_m": 112.0}, "rose from 4 to 6.5 cps"),
        ({"strength_cps": 2000.0}, "rose from 4 to 2,000 cps"),
        ({"saturated": True}, "at least"),
        ({"x_m": 120.0}, "moved by 20 m"),
    ],
)
def test_step_up_or_displacement_sounds_even_after_it_reverts(desk, disposition, fields, change):
    desk.respond("a", disposition)
    desk.report(**fields)
    assert desk["a"].needs_attention
    desk.report()
    desk.drop_all()
    assert (desk["a"].needs_attention, change in desk["a"].changes[0]) == (True, True)
    desk.respond()
    assert (desk["a"].needs_attention, desk["a"].state) == (False, "signal_lost")


def test_estimates_within_their_errors_stay_quiet_for_a_day(desk):
    desk.respond("a", "innocent")
    for step in range(3 * MAX_ESTIMATE_COUNT):
        desk.report(after_s=240, strength_cps=3.4 + step % 4 * 0.4, x_m=95.0 + step % 11)
        assert get_cell(desk["a"]) == ("active", "explained")


def test_brief_excursion_outlasts_the_thinning_of_estimates(desk):
    desk.respond()
    desk.report(strength_cps=9.0)
    for step in range(3 * MAX_ESTIMATE_COUNT):
        desk.report(strength_cps=3.8 + step % 3 * 0.2, x_m=99.0 + step % 5)
    assert desk["a"].needs_attention


def test_slow_creep_sounds(desk):
    desk.respond()
    for step in range(1, 9):
        desk.report(after_s=600, strength_cps=4.0 * 1.1**step)
    assert desk["a"].needs_attention


@pytest.mark.parametrize(
    "estimates",
    [
        [(4.5, 2.5, 8.2), (3.9, 2.8, 5.3), (6.5, 5.3, 8.1)],
        [(3.4, 2.0, 5.7), (3.9, 2.6, 5.8), (5.5, 4.3, 7.0)],
    ],
)
def test_second_source_sounds_after_a_response_to_a_wide_first_interval(virtual_desk, estimates):
    for index, (cps, low_cps, high_cps) in enumerate(estimates):
        virtual_desk.report(strength_cps=cps, strength_low_cps=low_cps, strength_high_cps=high_cps)
        assert virtual_desk["a"].needs_attention == (index != 1)
        if index == 0:
            virtual_desk.respond("a", "false")


def test_step_up_after_a_decline_sounds(virtual_desk):
    virtual_desk.report(strength_cps=2000.0)
    virtual_desk.respond("a", "innocent")
    virtual_desk.report(strength_cps=4.0)
    assert not virtual_desk["a"].needs_attention
    virtual_desk.report(strength_cps=1500.0)
    assert virtual_desk["a"].changes == [
        "The strength fell to 4 and came back to 1,500 cps, so it may be a new source"
    ]


def test_displacement_inside_a_wide_first_circle_sounds(virtual_desk):
    virtual_desk.report(radius_m=80.0)
    virtual_desk.respond()
    virtual_desk.report(x_m=130.0, radius_m=5.0)
    assert not virtual_desk["a"].needs_attention
    virtual_desk.report(x_m=90.0, radius_m=5.0)
    assert virtual_desk["a"].changes == ["The position moved by 40 m"]


@pytest.fixture
def moving_desk(desk):
    """The source drives east at 6 m/s, and is acknowledged at x = 160 m."""
    desk.report(x_m=130.0, is_moving=True)
    desk.report(x_m=160.0, is_moving=True)
    assert desk["a"].is_moving
    desk.respond()
    return desk


def test_response_to_a_moving_source_covers_its_track_across_a_border(moving_desk):
    for x_m in range(190, 400, 30):
        moving_desk.report(x_m=float(x_m), strength_cps=2.5 + x_m % 60 / 8, is_moving=True)
    moving_desk.drop_all(after_s=2)
    for x_m in range(400, 600, 30):
        moving_desk.report(region=1, after_s=4, x_m=float(x_m), is_moving=True)
    incident = moving_desk["a"]
    assert (get_cell(incident), incident.regions, incident.x_m) == (
        ("active", "acknowledged"),
        [0, 1],
        580.0,
    )


@pytest.mark.parametrize(
    "fields",
    [
        {"x_m": 380.0},
        {"x_m": 200.0, "after_s": 600},
        {"x_m": 700.0, "region": 1},
        {"x_m": 190.0, "strength_cps": 40.0},
    ],
    ids=["jump", "after-rest", "jump-at-border", "stronger"],
)
def test_response_to_a_moving_source_covers_nothing_else(moving_desk, fields):
    moving_desk.report(**fields, is_moving=True)
    assert moving_desk["a"].needs_attention


def test_a_parked_source_that_steps_up_sounds_again(moving_desk):
    moving_desk.report(x_m=180.0, strength_cps=4.2)
    assert not moving_desk["a"].needs_attention
    moving_desk.report(x_m=180.0, after_s=240, strength_cps=7.0)
    assert moving_desk["a"].changes == ["The strength rose from 4.2 to 7 cps"]


def test_one_displacement_does_not_make_a_source_moving(desk):
    desk.report(x_m=130.0)
    desk.respond()
    desk.report(x_m=160.0)
    assert desk["a"].needs_attention


def test_handover_of_a_stationary_source_is_no_return(desk):
    desk.respond("a", "innocent")
    desk.drop_all()
    desk.report(region=1, after_s=3)
    desk.report(region=0)
    assert get_cell(desk["a"]) == ("active", "explained")


def test_threat_sounds_each_time_it_loses_its_signal(desk):
    desk.respond("a", "threat")
    for _ in range(2):
        assert get_cell(desk["a"]) == ("active", "threat")
        desk.drop_all()
        assert (desk["a"].attention, desk["a"].changes) == ("alarm", ["The signal has been lost"])
        desk.respond()
        assert get_cell(desk["a"]) == ("signal_lost", "threat")
        desk.report(after_s=30)
        desk.respond()


@pytest.mark.parametrize("order", [("threat", "false"), ("false", "threat")])
def test_threat_wins_over_a_concurrent_all_clear(desk, order):
    seen = desk.projection.find_entry("a").revision
    for disposition in order:
        desk.respond("a", disposition, seen)
    assert desk["a"].disposition == "threat"


def test_alarm_escalates_after_the_timeout_each_time(desk, clock):
    for strength_cps in (40.0, 400.0):
        assert desk["a"].attention == "alarm"
        clock.time_s += 59
        assert desk["a"].attention == "alarm"
        clock.time_s += 1
        assert (desk["a"].attention, desk["a"].needs_attention) == ("escalated", True)
        desk.respond()
        desk.report(strength_cps=strength_cps)


def test_queue_has_threats_first_then_the_strongest_whether_or_not_they_sound(virtual_desk):
    strengths = {"cleared": 9000, "seen": 500, "threat": 5, "weak": 4, "strong": 2000}
    sources = [build_estimate(name, 10_000, float(cps)) for name, cps in strengths.items()]
    virtual_desk.publish(0, *sources)
    for name, disposition in (("cleared", "innocent"), ("seen", None), ("threat", "threat")):
        virtual_desk.respond(name, disposition)
    order = [incident.incident for incident in virtual_desk.projection.list_by_severity()]
    assert order == ["threat", "strong", "seen", "weak", "cleared"]


@given(st.permutations([0, 0, 0, 1, 1, 2, 2]))
def test_merges_give_the_same_incident_in_any_order_of_regions(regions):
    def build(name, **fields):
        return [build_estimate(name, fields.pop("time_s", 9990), **fields)]

    logs = {
        0: iter([build("b"), build("b", merged_into="c"), []]),
        1: iter([build("c"), build("c", x_m=111.0, time_s=9995)]),
        2: iter([build("a"), build("a", merged_into="b")]),
    }
    with pytest.MonkeyPatch.context() as patch:
        desk = VirtualDesk(VirtualClock(patch))
        for region in regions:
            desk.publish(region, *next(logs[region]))
        (entry,) = desk.projection.entries.values()
        incident = entry.incident
        assert (incident.incident, incident.merged_incidents, incident.x_m) == (
            "c",
            ["a", "b"],
            111,
        )
        assert desk["a"] == incident == desk.build_restarted()["b"]


def test_mutual_merge_has_one_survivor_with_both_incidents_records(desk):
    desk.report("b", region=1, after_s=0)
    desk.respond("b")
    desk.report("a", merged_into="b")
    desk.report("b", region=1, merged_into="a")
    assert list(desk.projection.open_incidents) == ["a"]
    assert desk["a"].acknowledged_by == "Operator 1"


def test_merge_does_not_extend_an_all_clear_to_a_stronger_source(desk):
    desk.respond("a", "false")
    desk.report("b", region=1, strength_cps=2000.0)
    desk.report("b", region=1, strength_cps=2000.0, merged_into="a")
    assert (desk["a"].needs_attention, desk["a"].disposition) == (True, None)


@pytest.mark.parametrize("neighbor_id", ["a", "b"])
@pytest.mark.parametrize("owner_duration_s", [0, 20])
@pytest.mark.parametrize("delay_s", [0, 2, 40])
def test_neighbors_brief_estimate_never_replaces_the_owners(
    virtual_desk, neighbor_id, owner_duration_s, delay_s
):
    desk, time_s = virtual_desk, virtual_desk.clock.time_s
    owner = {"x_m": 380.0, "strength_cps": 2000.0, "statistic": 4000.0 * (owner_duration_s + 1)}
    desk.report(after_s=0, first_s=time_s - owner_duration_s, **owner)
    neighbor = {"x_m": 456.0, "strength_cps": 81.0, "statistic": 60.0, "merged_into": "a"}
    neighbor["merged_into"] = "a" if neighbor_id == "b" else None
    desk.report(neighbor_id, delay_s, 1, first_s=time_s + delay_s, **neighbor)
    assert (desk["a"].x_m, desk["a"].strength_cps) == (380.0, 2000.0)
    desk.drop_all(region=1)
    desk.drop_all(region=0, after_s=0)
    assert (desk["a"].state, desk["a"].x_m) == ("signal_lost", 380.0)


def test_changes_and_track_describe_the_shown_estimate_not_the_neighbors(desk):
    desk.respond("a", "false")
    desk.report(strength_cps=1600.0, statistic=9e4)
    desk.report("b", 0, 1, x_m=190.0, strength_cps=68.0, merged_into="a")
    desk.report(strength_cps=3100.0, statistic=9e5)
    assert desk["a"].changes == ["The strength rose from 4 to 3,100 cps"]
    assert [point.x_m for point in desk["a"].track] == [100.0]


def test_estimate_of_a_region_that_is_down_does_not_hold_a_source_that_moved_on(desk):
    desk.report(statistic=5000.0)
    desk.report(region=1, after_s=60, x_m=500.0)
    assert desk["a"].x_m == 500.0


def test_long_track_is_bounded_and_keeps_its_corner(virtual_desk):
    path = [(5.0 * step, 0.0) for step in range(150)] + [(745.0, 5.0 * s) for s in range(1, 150)]
    for x_m, y_m in path:
        virtual_desk.report(after_s=1, x_m=x_m, y_m=y_m)
    positions = [(point.x_m, point.y_m) for point in virtual_desk["a"].track]
    assert len(positions) == MAX_ESTIMATE_COUNT
    assert {path[0], (745.0, 0.0), path[-1]} <= set(positions)


def test_lost_threat_names_the_operator_who_acknowledged_the_loss(desk):
    desk.respond("a", "threat")
    desk.drop_all()
    seen = desk.projection.find_entry("a").revision
    run_coroutine(desk.log.append("acknowledgement", "a", "Operator 2", None, seen=seen))
    assert (desk["a"].disposition_by, desk["a"].acknowledged_by) == ("Operator 1", "Operator 2")


def test_second_escalation_is_dated_from_the_second_alarm(desk, clock):
    desk.respond()
    desk.update()
    desk.report(after_s=1000, strength_cps=400.0)
    desk.update()
    clock.time_s += 60
    desk.update()
    notification = desk.outbox.find_latest_notification("a")
    assert (notification.event, notification.sent_at) == ("escalated", clock.time_s)


def test_an_old_record_from_a_cut_off_desk_sounds_before_it_escalates(desk, clock):
    other = desk.build_restarted()
    other.index = 1
    other.respond("a", "threat")
    desk.drop_all()
    desk.respond()
    clock.time_s += 3600
    desk.copy_records(other)
    assert desk["a"].attention == "alarm"
    clock.time_s += 61
    assert desk["a"].attention == "escalated"


def test_an_incident_beyond_its_regions_detectors_names_the_nearest_one(virtual_desk):
    """A split leaves an incident in the log of the region that gave its position away."""
    layouts = build_plan().layouts
    own_ids = {item.id for item in layouts[0].detectors}
    detector = next(item for item in layouts[-1].detectors[::-1] if item.id not in own_ids)
    virtual_desk.report(x_m=detector.x_m + 1, y_m=detector.y_m)
    assert virtual_desk["a"].nearest_detector == detector.id
