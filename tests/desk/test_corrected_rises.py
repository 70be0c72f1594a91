"""Further sources in a region whose log time differs from site time."""

import pytest
from msgspec.structs import replace

from gammamesh.desk.types.histories import MAX_ESTIMATE_COUNT
from tests.desk.scripted_desk import build_decision
from tests.desk.test_known_sources import CLINIC, INCIDENT
from tests.desk.virtual_desk import build_estimate

CORRECTIONS_S = [0, 85, 3600]


def publish_sources(desk, log_s, correction_s, risen_s=0, second_onset_s=None, region=0, **fields):
    """Publish source a with `fields`, and b if it has an onset. All arguments are log time."""
    time_s = log_s - correction_s
    desk.clock.time_s = max(desk.clock.time_s, time_s)
    sources = [build_estimate("a", time_s, risen_s=risen_s, **fields)]
    if second_onset_s is not None:
        sources += [build_estimate("b", time_s, x_m=180.0, first_s=second_onset_s - correction_s)]
    desk.publish(region, *sources, time_s=time_s, time_correction_s=correction_s)


def register_sources(desk, source_count):
    limits = replace(CLINIC, radius_m=150, source_count=source_count, max_strength_cps=100)
    desk.append_record("known_source", limits=limits)


@pytest.mark.parametrize("correction_s", CORRECTIONS_S)
@pytest.mark.parametrize("lead_s", [0, 85])
def test_a_rise_counts_unless_it_is_the_onset_of_an_incident(virtual_desk, correction_s, lead_s):
    desk, start_s = virtual_desk, 10_100 + correction_s
    register_sources(desk, 2)
    publish_sources(desk, start_s, correction_s)
    onset_s = start_s + 300
    publish_sources(desk, onset_s - lead_s + 5, correction_s, onset_s - lead_s)
    publish_sources(desk, onset_s + 30, correction_s, onset_s - lead_s, onset_s)
    for item in (desk, desk.build_restarted()):
        assert item["a"].needs_attention == (lead_s > 0)


@pytest.mark.parametrize("correction_s", CORRECTIONS_S)
def test_the_rise_of_an_arriving_known_source_does_not_count(virtual_desk, correction_s):
    desk, start_s = virtual_desk, 10_100 + correction_s
    register_sources(desk, 1)
    publish_sources(desk, start_s, correction_s)
    publish_sources(desk, start_s + 5, correction_s, start_s + 3)
    assert desk["a"].attention == "explained"


@pytest.mark.parametrize("first_correction_s", CORRECTIONS_S)
@pytest.mark.parametrize("second_correction_s", CORRECTIONS_S)
@pytest.mark.parametrize("delay_s", [0, 60])
def test_rises_in_two_regions_are_compared_in_site_time(
    virtual_desk, first_correction_s, second_correction_s, delay_s
):
    desk, risen_s = virtual_desk, 10_100 + first_correction_s
    publish_sources(desk, risen_s + 5, first_correction_s, risen_s)
    desk.respond("a", "innocent")
    risen_s = 10_100 + second_correction_s + delay_s
    publish_sources(desk, risen_s + 5, second_correction_s, risen_s, region=1)
    assert desk["a"].needs_attention == (delay_s > 0)


@pytest.mark.parametrize(("old_s", "new_s"), [(0, 3600), (3600, 0), (0, 195)])
def test_a_change_of_the_correction_neither_adds_nor_hides_a_rise(virtual_desk, old_s, new_s):
    desk = virtual_desk
    publish_sources(desk, 14_005, old_s, 14_000)
    desk.respond("a", "innocent")
    publish_sources(desk, 14_100, new_s, 14_000)
    assert not desk["a"].needs_attention
    publish_sources(desk, 14_200, new_s, 14_195)
    assert desk["a"].needs_attention


@pytest.mark.parametrize("restated_s", [None, 14_100, 14_198])
@pytest.mark.parametrize("strength_cps", [4.0, 12.0])
def test_a_rise_after_a_step_back_counts(virtual_desk, restated_s, strength_cps):
    desk = virtual_desk
    register_sources(desk, 1)
    publish_sources(desk, 14_000, 0)
    if restated_s:
        publish_sources(desk, restated_s, 3600)
    publish_sources(desk, 14_200, 3600, 14_195, strength_cps=strength_cps)
    assert desk["a"].needs_attention


def test_a_rise_counts_if_a_step_back_dates_it_at_the_arrival(virtual_desk):
    register_sources(virtual_desk, 1)
    publish_sources(virtual_desk, 14_000, 0)
    publish_sources(virtual_desk, 14_200, 195, 14_195)
    assert virtual_desk["a"].needs_attention


def test_a_visit_after_a_step_back_still_counts_after_its_end(virtual_desk):
    desk = virtual_desk
    register_sources(desk, 1)
    publish_sources(desk, 14_000, 0)
    publish_sources(desk, 14_200, 3600, second_onset_s=14_170)
    publish_sources(desk, 14_300, 3600)
    assert (desk["a"].needs_attention, desk["b"].needs_attention) == (True, True)


def test_a_thinned_estimate_with_a_corrected_rise_can_be_accepted(desk):
    for sequence in range(1, MAX_ESTIMATE_COUNT + 3):
        source = build_estimate("0-1", 3500 + sequence, risen_s=4300)
        desk.publish(build_decision(0, sequence, source, time_correction_s=900))
        if sequence == 2:
            revision = desk.get_json(INCIDENT)["revision"]
    (history,) = desk.desk.incidents.index.list_histories("0-1")
    assert 2 not in [item.sequence for item in history.estimates]
    desk.post_action(f"{INCIDENT}/accept", text="Granite", revision=revision)


def test_a_rise_in_another_region_sounds_after_a_step_back(virtual_desk):
    publish_sources(virtual_desk, 14_005, 0, 14_000)
    virtual_desk.respond("a", "innocent")
    publish_sources(virtual_desk, 14_200, 3600, 14_195, region=1)
    assert virtual_desk["a"].needs_attention


@pytest.mark.parametrize("risen_s", [13_900, 14_000])
def test_an_old_rise_in_another_region_is_quiet_after_a_step_back(virtual_desk, risen_s):
    publish_sources(virtual_desk, 14_005, 0, 14_000)
    virtual_desk.respond("a", "innocent")
    publish_sources(virtual_desk, 14_200, 3600, risen_s, region=1)
    assert not virtual_desk["a"].needs_attention


def test_a_response_covers_a_rise_in_another_region_after_a_step_back(virtual_desk):
    publish_sources(virtual_desk, 14_005, 0, 14_000)
    publish_sources(virtual_desk, 14_200, 3600, 14_195, region=1)
    virtual_desk.respond("a", "innocent")
    publish_sources(virtual_desk, 14_300, 3600, 14_195, region=1)
    assert not virtual_desk["a"].needs_attention


@pytest.mark.parametrize("regions", [(0, 1), (1, 0)])
@pytest.mark.parametrize("correction_s", [0, 3600])
def test_two_regions_rises_count_in_either_order(virtual_desk, regions, correction_s):
    register_sources(virtual_desk, 2)
    for region in regions:
        publish_sources(virtual_desk, 13_800, 0, region=region)
    publish_sources(virtual_desk, 14_005, 0, 14_000, region=regions[0])
    assert not virtual_desk["a"].needs_attention
    publish_sources(virtual_desk, 14_200, correction_s, 14_195, region=regions[1])
    assert virtual_desk["a"].needs_attention


@pytest.mark.parametrize(("lead_s", "delay_s"), [(3600, 0), (0, 600)])
def test_a_timely_visit_counts_beside_a_source_that_is_dated_ahead(desk, lead_s, delay_s):
    """A visit that is only received late, from before the first source, is the control."""
    limits = replace(CLINIC, radius_m=150, expires_at=1e10)
    record = desk.desk.log.build_record("known_source", "", "A", None, limits=limits)
    desk.merge_records([replace(record, created_at=desk.clock.convert_site_time(0))])
    now_s = int(desk.clock.read_site_time())
    desk.publish(build_decision(0, 1, build_estimate("0-1", now_s + lead_s)))
    desk.publish(build_decision(1, 1, build_estimate("1-1", now_s - delay_s, x_m=180.0)))
    desk.publish(build_decision(1, 2, time_s=now_s - delay_s + 5))
    desk.restart()
    desk.publish(build_decision(0, 2, build_estimate("0-1", now_s + lead_s + 10)))
    assert [item["needs_attention"] for item in desk.get_json("/api/incidents")] == [lead_s > 0] * 2


@pytest.mark.parametrize("is_visitor_ahead", [False, True])
@pytest.mark.parametrize("correction_s", [0, 3600])
def test_a_new_visit_counts_while_the_desks_clock_and_one_regions_are_ahead(
    desk, correction_s, is_visitor_ahead
):
    """Region 1 has the true time. The link knows that its decisions are not late."""
    limits = replace(CLINIC, radius_m=150, expires_at=1e10)
    record = desk.desk.log.build_record("known_source", "", "A", None, limits=limits)
    desk.merge_records([replace(record, created_at=desk.clock.convert_site_time(0))])
    desk.link.are_decisions_new = True
    now_s, fields = int(desk.clock.read_site_time()), {"time_correction_s": correction_s}
    arrivals = [
        build_decision(0, 1, build_estimate("0-1", now_s)),
        build_decision(1, 1, build_estimate("1-1", now_s - 3400, x_m=180.0), **fields),
    ]
    for decision in arrivals[:: -1 if is_visitor_ahead else 1]:
        desk.publish(decision)
    desk.publish(build_decision(1, 2, time_s=now_s - 3300, **fields))
    for _ in range(2):
        violations = [item["violation"] for item in desk.get_json("/api/incidents")]
        assert violations == ["2 sources where Clinic has 1"] * 2
        desk.restart()


@pytest.mark.parametrize("correction_s", [0, 3600])
@pytest.mark.parametrize("is_restated", [False, True])
def test_rises_at_two_sources_after_a_step_back_both_count(virtual_desk, correction_s, is_restated):
    """Two sources, one arrival that both saw, and one more at each: five under a count of 4."""
    desk = virtual_desk
    limits = replace(CLINIC, radius_m=150, source_count=4, max_strength_cps=100)
    desk.append_record("known_source", limits=limits)

    def publish_rises(log_s, correction_s, first_risen_s, second_risen_s):
        time_s = log_s - correction_s
        desk.clock.time_s = max(desk.clock.time_s, time_s)
        first = build_estimate("a", time_s, risen_s=first_risen_s)
        second = build_estimate("b", time_s, x_m=180.0, risen_s=second_risen_s)
        desk.publish(0, first, second, time_s=time_s, time_correction_s=correction_s)

    publish_rises(13_800, 0, 0, 0)
    publish_rises(14_005, 0, 14_000, 14_000)
    if is_restated:
        publish_rises(14_100, correction_s, 14_000, 14_000)
    publish_rises(14_205, correction_s, 14_200, 14_000)
    publish_rises(14_505, correction_s, 14_200, 14_500)
    assert desk["a"].needs_attention
