"""A further source sounds beside a known, cleared or accepted one, also after their ids merge."""

import pytest
from msgspec.structs import replace

from gammamesh.desk.types.estimates import Estimate, is_compatible
from tests.desk.test_known_sources import CLINIC
from tests.desk.test_notifications import deliver_all
from tests.desk.virtual_desk import CONFIG, VirtualDesk, build_estimate


def report_pair(desk, offset_m, merged_into=None):
    """Source a stands, and b moves at `offset_m` from it."""
    desk.clock.time_s += 5
    standing = build_estimate("a", desk.clock.time_s)
    moving = replace(standing, incident="b", x_m=standing.x_m + offset_m, is_moving=True)
    desk.publish(0, standing, replace(moving, merged_into=merged_into))


def merge_pair(desk):
    for offset_m in (40, 20, 8):
        report_pair(desk, offset_m)
    report_pair(desk, 8, merged_into="a")
    desk.report()


def test_a_merge_does_not_undo_the_count_of_a_known_source(virtual_desk):
    virtual_desk.append_record("known_source", limits=replace(CLINIC, radius_m=150))
    report_pair(virtual_desk, 60)
    merge_pair(virtual_desk)
    assert virtual_desk["a"].changes == ["2 sources where Clinic has 1"]
    assert virtual_desk["a"].needs_attention


def test_a_merge_keeps_the_count_of_a_source_whose_estimate_is_old(virtual_desk):
    virtual_desk.append_record("known_source", limits=replace(CLINIC, radius_m=150))
    standing = build_estimate("a", virtual_desk.clock.time_s + 5)
    virtual_desk.clock.time_s += 5
    virtual_desk.publish(0, standing)
    virtual_desk.clock.time_s += 360
    parked = replace(build_estimate("b", virtual_desk.clock.time_s), x_m=standing.x_m + 60)
    for sources in ([parked], [replace(parked, merged_into="a")], []):
        virtual_desk.publish(0, standing, *sources)
        assert virtual_desk["a"].changes == ["2 sources where Clinic has 1"]
        virtual_desk.clock.time_s += 60
    virtual_desk.report(x_m=standing.x_m + 90)
    assert virtual_desk["a"].changes == ["2 sources where Clinic has 1"]


@pytest.mark.parametrize(
    ("is_acknowledged", "expected"), [(False, "alarm"), (True, "acknowledged")]
)
def test_the_all_clear_of_a_moving_source_does_not_cover_the_one_that_it_joins(
    virtual_desk, is_acknowledged, expected
):
    report_pair(virtual_desk, 60)
    virtual_desk.respond("b", "innocent")
    if is_acknowledged:
        virtual_desk.respond("a")
    merge_pair(virtual_desk)
    assert (virtual_desk["a"].attention, virtual_desk["a"].disposition) == (expected, None)
    virtual_desk.respond("a", "innocent")
    assert virtual_desk["a"].attention == "explained"


@pytest.mark.parametrize("source_count", [1, 2])
def test_each_further_rise_at_a_known_source_counts_as_a_source(virtual_desk, source_count):
    virtual_desk.append_record("known_source", limits=replace(CLINIC, source_count=source_count))
    virtual_desk.report()
    for count in (2, 3):
        virtual_desk.report(after_s=60, risen_s=virtual_desk.clock.time_s + 50)
        assert virtual_desk["a"].needs_attention == (count > source_count)


@pytest.mark.parametrize("is_third_source", [False, True])
def test_rises_and_incidents_count_together(virtual_desk, is_third_source):
    virtual_desk.append_record("known_source", limits=replace(CLINIC, radius_m=150, source_count=2))
    virtual_desk.report()
    virtual_desk.clock.time_s += 300
    first = build_estimate("a", virtual_desk.clock.time_s)
    second = replace(first, incident="b", x_m=first.x_m + 80)
    virtual_desk.publish(0, first, second)
    virtual_desk.clock.time_s += 60
    time_s = virtual_desk.clock.time_s
    risen_s = time_s - 5 if is_third_source else second.first_s
    virtual_desk.publish(0, replace(build_estimate("a", time_s), risen_s=risen_s), second)
    assert virtual_desk["a"].needs_attention == is_third_source


def test_a_rise_that_has_fallen_back_no_longer_counts(virtual_desk):
    limits = replace(CLINIC, source_count=2, max_strength_cps=100)
    virtual_desk.append_record("known_source", limits=limits)
    virtual_desk.report(strength_cps=20.0)
    for _ in range(2):
        risen_s = virtual_desk.clock.time_s + 50
        virtual_desk.report(after_s=60, strength_cps=60.0, risen_s=risen_s)
        virtual_desk.report(after_s=60, strength_cps=20.0, risen_s=risen_s)
    assert virtual_desk["a"].attention == "explained"


def test_the_rise_of_an_arriving_known_source_is_quiet(virtual_desk):
    virtual_desk.append_record("known_source", limits=CLINIC)
    virtual_desk.report()
    virtual_desk.report(risen_s=virtual_desk.clock.time_s + 3)
    assert virtual_desk["a"].attention == "explained"


def test_a_further_rise_is_no_better_fit_of_an_accepted_estimate():
    before = Estimate.from_source(build_estimate("a", 1000, 100.0), 1, 0.0)
    after = Estimate.from_source(build_estimate("a", 1030, 120.0), 2, 0.0)
    assert is_compatible(before, after)
    assert not is_compatible(before, replace(after, risen_s=1025))


def test_an_all_clear_that_only_the_peer_sent_is_withdrawn_once(clock):
    config, receiver = replace(CONFIG, webhook_events=("disposition",)), {}
    first, second = desks = [VirtualDesk(clock, index, config) for index in (0, 1)]
    for desk in desks:
        desk.report(after_s=0)
        desk.update()
    first.respond("a", "innocent")
    assert deliver_all(receiver, first) == ["disposition"]
    second.report(strength_cps=40.0)
    second.copy_records(first)
    assert deliver_all(receiver, second) == ["disposition", "updated"]
    second.report(strength_cps=400.0)
    assert len(deliver_all(receiver, second)) == 2
