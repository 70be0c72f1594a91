"""The scenario of each campaign. `index` cycles through a campaign's conditions."""

import dataclasses
import math

from gammamesh.simulator.composed.composer import FOREVER_S, SEPARATION_M, Composer
from gammamesh.simulator.composed.conditions import (
    STARTUP_S,
    Condition,
    add_disturbances,
    add_source,
    add_weather,
)
from gammamesh.simulator.composed.events import (
    CALIBRATION_S,
    DAY_S,
    TARGET_STRENGTH_CPS,
    Emitter,
    FaultKind,
    Point,
    Scenario,
    Survey,
)
from gammamesh.simulator.composed.fields import draw_log_uniform

READY_S = CALIBRATION_S + STARTUP_S
WEEK_S = 7 * DAY_S
STALE_S = 1800
DRY_WATCH_S = 2 * 3600
"""Sources are watched for a false `clear` until this long after the last shower has decayed."""
DELAY_WATCH_S = 900
LONG_GAP_S = 2 * 3600
FIRST_SHOWER_WATCH_S = 4 * 3600
MAX_SHOWER_AGE_S = 4 * 3600
"""A longer dry spell is cut to this, to save its simulation."""
SPEED_RANGE_M_S = (0.5, 12)
STRONG_RANGE_CPS = (20, 100)
PLAIN_RANGE_CPS = (7, 25)
WEATHERS = (Condition.DRY, Condition.FIRST_SHOWER, Condition.LEARNED_SHOWER)
CONTAINER_WEATHERS = (Condition.DRY, Condition.DRY, *WEATHERS)
DELAY_CONDITIONS = (*WEATHERS[1:], Condition.AFTER_SHOWER, Condition.GAP)


def compose_mixture(composer: Composer, index: int) -> Scenario:
    """Sources under one condition and random disturbances."""
    condition = list(Condition)[index % len(Condition)]
    return _compose_watched_sources(composer, condition, add_weather(composer, condition))


def compose_containers(composer: Composer, index: int) -> Scenario:
    """Sources that arrive in containers, dry or in rain, with random disturbances."""
    time_s = add_weather(composer, CONTAINER_WEATHERS[index % len(CONTAINER_WEATHERS)])
    return _compose_watched_sources(composer, Condition.CONTAINER, time_s)


def _compose_watched_sources(composer: Composer, condition: Condition, time_s: int) -> Scenario:
    """Watch for 25 to 60 minutes, and until `DRY_WATCH_S` after any rain has decayed."""
    settled_s = time_s
    has_companion = condition in (Condition.BESIDE_HOTSPOT, Condition.SUCCESSOR, Condition.MOVING)
    for position_m in composer.draw_separate_positions(1 if has_companion else 3):
        arrival_s = time_s + composer.draw_integer(0, 60)
        strength_cps = composer.draw_strength()
        settled_s = max(
            settled_s, add_source(composer, condition, position_m, arrival_s, strength_cps)
        )
        if condition is not Condition.PAST:
            add_disturbances(composer, position_m, arrival_s)
    end_s = settled_s + composer.draw_integer(1500, 3600)
    if composer.get_dry_time() > CALIBRATION_S:
        end_s = max(end_s, composer.get_dry_time() + DRY_WATCH_S)
    return composer.build_scenario(end_s)


def compose_failovers(composer: Composer, index: int) -> Scenario:
    """Two sources under one condition, and a restart or leader change in every region."""
    excluded = (Condition.RESTART, Condition.LEADER_CHANGE, Condition.CANCELLED, Condition.PAST)
    conditions = [condition for condition in Condition if condition not in excluded]
    condition = conditions[index % len(conditions)]
    time_s = end_s = add_weather(composer, condition)
    source_count = 1 if condition in (Condition.BESIDE_HOTSPOT, Condition.SUCCESSOR) else 2
    for number, position_m in enumerate(composer.draw_separate_positions(4)):
        settled_s = time_s
        if number < source_count:
            settled_s = add_source(
                composer, condition, position_m, time_s, composer.draw_strength()
            )
        failover_s = composer.draw_item([time_s, settled_s]) + composer.draw_duration(1, 1500) - 30
        composer.add_failover(position_m, failover_s, composer.draw_boolean(0.5))
        end_s = max(end_s, settled_s, failover_s)
    return composer.build_scenario(end_s + 1200)


def compose_hotspot(composer: Composer, index: int) -> Scenario:
    """A strong source whose readings are late and whose region, or a neighbor, has no leader."""
    position_m = composer.draw_position()
    time_s = add_weather(composer, Condition.FIRST_SHOWER if index % 4 == 3 else Condition.DRY)
    composer.add_hotspot(position_m, time_s)
    composer.add_congestion(position_m, time_s, time_s + composer.draw_integer(60, 600))
    if composer.draw_boolean(0.5):
        first_s = time_s + composer.draw_integer(-60, 60)
        end_s = first_s + composer.draw_duration(20, 400)
        composer.add_backlog(composer.draw_area(position_m), first_s, end_s)
    for kind in (FaultKind.WRAPPING, FaultKind.ZERO_WHEN_SATURATED):
        if composer.draw_boolean(0.2):
            composer.add_fault(kind, position_m, CALIBRATION_S, FOREVER_S)
    failed_m = composer.draw_item([position_m, position_m, composer.draw_position()])
    first_s = time_s + composer.draw_integer(-30, 30)
    end_s = first_s + composer.draw_duration(8, 400)
    composer.add_outage(failed_m, first_s, end_s)
    composer.add_failover(failed_m, end_s, composer.draw_boolean(0.5))
    return composer.build_scenario(time_s + 1500)


def compose_succession(composer: Composer, index: int) -> Scenario:
    """A source that leaves, and another that arrives 100 to 300 m away within 10 minutes."""
    time_s = add_weather(composer, WEATHERS[index % len(WEATHERS)])
    position_m = composer.draw_position()
    add_source(composer, Condition.SUCCESSOR, position_m, time_s, composer.draw_strength())
    return composer.build_scenario(time_s + 900)


def compose_removals(composer: Composer, index: int) -> Scenario:
    """Three sources that stand for 5 to 60 minutes and leave, in dry weather or in rain."""
    condition = WEATHERS[index % len(WEATHERS)]
    time_s = add_weather(composer, condition)
    time_s += 3600 if condition is Condition.DRY else 0
    for position_m in composer.draw_separate_positions(3):
        end_s = time_s + composer.draw_integer(0, 120)
        first_s = max(CALIBRATION_S, end_s - composer.draw_duration(300, 3600))
        strength_cps = draw_log_uniform(composer.generator, TARGET_STRENGTH_CPS, 50)
        composer.add_emitter(condition.value, position_m, strength_cps, first_s, end_s)
    return composer.build_scenario(max(time_s + 120, composer.get_dry_time()) + STALE_S + 60)


def compose_survey(composer: Composer, index: int) -> Scenario:
    """An operator accepts a source as background. She revokes that, or a second source joins it.

    Half of the scenarios have a restart or leader change after the acceptance.
    """
    time_s = add_weather(composer, Condition.DRY)
    position_m = composer.draw_position()
    composer.add_emitter("accepted", position_m, composer.draw_strength(), time_s)
    accepted_s = time_s + composer.draw_integer(600, 1800)
    changed_s = accepted_s + composer.draw_duration(60, 3600)
    is_revoked = index % 3 != 2
    end_s = changed_s if is_revoked else FOREVER_S
    composer.events.append(Survey(first_s=accepted_s, end_s=end_s, position_m=position_m))
    if not is_revoked:
        composer.add_emitter("beside_accepted", position_m, composer.draw_strength(), changed_s)
    if composer.draw_boolean(0.5):
        failover_s = composer.draw_integer(accepted_s + 1, changed_s + 300)
        composer.add_failover(position_m, failover_s, composer.draw_boolean(0.5))
    return composer.build_scenario(changed_s + 1500)


def compose_standing_sources(composer: Composer, index: int) -> Scenario:
    """Two sources that stand for 25 hours of natural weather and faults."""
    time_s = add_weather(composer, Condition.DRY)
    for position_m in composer.draw_separate_positions(2):
        composer.add_emitter("standing", position_m, composer.draw_strength(), time_s)
    composer.add_natural_events(time_s + DAY_S + 3600)
    return composer.build_scenario(time_s + DAY_S + 3600)


def compose_gradual_sources(composer: Composer, index: int) -> Scenario:
    """Two sources that grow from nothing, grow after their alarm, or decay to nothing.

    That takes an hour to three days of natural weather and faults.
    """
    time_s, ramp_s = add_weather(composer, Condition.DRY), composer.draw_duration(3600, 3 * DAY_S)
    for position_m in composer.draw_separate_positions(2):
        strength_cps = draw_log_uniform(composer.generator, 2 * TARGET_STRENGTH_CPS, 100)
        kind, first_cps, final_cps = (
            ("appearing", 0, strength_cps),
            ("growing", composer.draw_strength(), 4 * strength_cps),
            ("decaying", strength_cps, 0),
        )[index % 3]
        composer.events.append(
            Emitter(
                first_s=time_s,
                end_s=FOREVER_S,
                kind=kind,
                position_m=position_m,
                strength_cps=first_cps,
                final_strength_cps=final_cps,
                ramp_s=ramp_s,
            )
        )
    composer.add_natural_events(time_s + ramp_s)
    return composer.build_scenario(max(time_s + ramp_s, composer.get_dry_time()) + STALE_S + 60)


def compose_quiet_week(composer: Composer, index: int) -> Scenario:
    """A week of natural weather and faults, without a source."""
    composer.add_natural_events(CALIBRATION_S + WEEK_S)
    return composer.build_scenario(CALIBRATION_S + WEEK_S)


def compose_yard(composer: Composer, index: int) -> Scenario:
    """Six hours in which stacks come and go at 30 positions. Half stood in the calibration."""
    last_move_s = CALIBRATION_S + 6 * 3600
    for _ in range(30):
        position_m = composer.draw_position()
        time_s = (
            -FOREVER_S
            if composer.draw_boolean(0.5)
            else composer.draw_integer(READY_S, last_move_s)
        )
        while time_s < last_move_s:
            end_s = max(time_s, CALIBRATION_S) + composer.draw_duration(1200, 6 * 3600)
            composer.add_stack(position_m, time_s, end_s if end_s < last_move_s else FOREVER_S)
            time_s = end_s + composer.draw_duration(1200, 6 * 3600)
    if index % 4 == 3:
        composer.add_shower(composer.draw_integer(READY_S, last_move_s))
    return composer.build_scenario(last_move_s + 2400)


def compose_declared_yard(composer: Composer, index: int) -> Scenario:
    """As `compose_yard`, on a site whose file declares the yard."""
    return dataclasses.replace(compose_yard(composer, index), is_yard=True)


def compose_dry_sources(composer: Composer, index: int) -> Scenario:
    """A dry hour or more without a source, then a target source in each region."""
    time_s = READY_S + composer.draw_integer(3600, 5400)
    for position_m in composer.draw_separate_positions(4):
        arrival_s = time_s + composer.draw_integer(0, 60)
        composer.add_emitter(Condition.DRY.value, position_m, TARGET_STRENGTH_CPS, arrival_s)
    return composer.build_scenario(time_s + 960)


def compose_weather_sources(composer: Composer, index: int) -> Scenario:
    """Target sources in rising rain, in the hour after it or in a dry gap of the whole site."""
    condition = DELAY_CONDITIONS[index % len(DELAY_CONDITIONS)]
    time_s = end_s = add_weather(composer, condition)
    if condition is Condition.GAP:
        end_s += composer.draw_duration(60, 6300)
        composer.add_site_gap(time_s - composer.draw_duration(1, STARTUP_S), end_s)
    for position_m in composer.draw_separate_positions(4):
        composer.add_emitter(condition.value, position_m, TARGET_STRENGTH_CPS, time_s)
    is_first_shower = condition is Condition.FIRST_SHOWER
    return composer.build_scenario(
        end_s + (FIRST_SHOWER_WATCH_S if is_first_shower else DELAY_WATCH_S), condition.value
    )


def compose_long_gap(composer: Composer, index: int) -> Scenario:
    """Target sources arrive while the whole site is unread for `LONG_GAP_S`, dry or in a shower."""
    end_s, has_shower = READY_S + LONG_GAP_S, index % 2 == 1
    composer.add_site_gap(READY_S, end_s)
    if has_shower:
        composer.add_shower(composer.draw_integer(READY_S, end_s - 1))
    for position_m in composer.draw_separate_positions(4):
        arrival_s = composer.draw_integer(READY_S, end_s - 1)
        composer.add_emitter(Condition.GAP.value, position_m, TARGET_STRENGTH_CPS, arrival_s)
    return composer.build_scenario(end_s + DELAY_WATCH_S, "first shower" if has_shower else "dry")


def compose_any_weather(composer: Composer, index: int) -> Scenario:
    """Target sources at a uniform time of a week with a shower a day, without its dry spells."""
    is_first_day = composer.draw_boolean(DAY_S / WEEK_S)
    time_s = READY_S if is_first_day else composer.add_earlier_showers()
    composer.add_shower(time_s)
    time_s += min(round(composer.generator.exponential(DAY_S)), MAX_SHOWER_AGE_S)
    for position_m in composer.draw_separate_positions(4):
        composer.add_emitter("any_weather", position_m, TARGET_STRENGTH_CPS, time_s)
    return composer.build_scenario(time_s + DELAY_WATCH_S)


def compose_hotspot_neighbors(composer: Composer, index: int) -> Scenario:
    """Up to 3 target sources 200 to 500 m from a hotspot that arrives with them, or before."""
    hotspot_m = composer.draw_position()
    lead_s = composer.draw_item([0, composer.draw_duration(1, STARTUP_S)])
    composer.add_hotspot(hotspot_m, READY_S)
    positions_m: list[Point] = []
    for _ in range(100):
        candidate_m = composer.draw_position_near(hotspot_m, 200, 500)
        if all(math.dist(candidate_m, other_m) > SEPARATION_M for other_m in positions_m):
            positions_m.append(candidate_m)
    for position_m in positions_m[:3]:
        kind = Condition.BESIDE_HOTSPOT.value
        composer.add_emitter(kind, position_m, TARGET_STRENGTH_CPS, READY_S + lead_s)
    return composer.build_scenario(READY_S + lead_s + DELAY_WATCH_S)


def compose_simultaneous_sources(composer: Composer, index: int) -> Scenario:
    """2 to 4 plain sources, 100 to 300 m apart, that arrive in one second or during one gap."""
    positions_m, count = [composer.draw_position()], 2 + index % 3
    for _ in range(100):
        candidate_m = composer.draw_position_near(positions_m[0], 100, 300)
        if all(math.dist(candidate_m, other_m) > 100 for other_m in positions_m):
            positions_m.append(candidate_m)
    gap_s = composer.draw_item([0, composer.draw_duration(60, 1800)])
    if gap_s:
        composer.add_site_gap(READY_S, READY_S + gap_s)
    for position_m in positions_m[:count]:
        strength_cps = draw_log_uniform(composer.generator, *PLAIN_RANGE_CPS)
        arrival_s = READY_S + composer.draw_integer(0, gap_s)
        composer.add_emitter("simultaneous", position_m, strength_cps, arrival_s)
    return composer.build_scenario(READY_S + gap_s + DELAY_WATCH_S)


def compose_uneven_background(composer: Composer, index: int) -> Scenario:
    """A plain source in each region, among detectors whose background is always low."""
    for position_m in composer.draw_separate_positions(4):
        composer.add_low_background(position_m)
        strength_cps = draw_log_uniform(composer.generator, *PLAIN_RANGE_CPS)
        arrival_s = READY_S + composer.draw_integer(0, 60)
        composer.add_emitter("uneven", position_m, strength_cps, arrival_s)
    return composer.build_scenario(READY_S + 60 + DELAY_WATCH_S)


def compose_passage(composer: Composer, index: int) -> Scenario:
    """A source of 1 to 10 times the target strength that moves at a speed in `SPEED_RANGE_M_S`."""
    strength_cps = TARGET_STRENGTH_CPS * draw_log_uniform(composer.generator, 1, 10)
    speed_m_s = draw_log_uniform(composer.generator, *SPEED_RANGE_M_S)
    first_s = READY_S + composer.draw_integer(0, 60)
    end_s = composer.add_passage(Condition.MOVING.value, strength_cps, speed_m_s, first_s)
    return composer.build_scenario(end_s + 300)


def compose_strong_source(composer: Composer, index: int) -> Scenario:
    """A source in `STRONG_RANGE_CPS` that stands, or travels in a vehicle at 5 to 12 m/s."""
    strength_cps = draw_log_uniform(composer.generator, *STRONG_RANGE_CPS)
    first_s = READY_S + composer.draw_integer(0, 60)
    if index % 2:
        speed_m_s = composer.generator.uniform(5, SPEED_RANGE_M_S[1])
        composer.add_passage("strong_in_vehicle", strength_cps, speed_m_s, first_s)
    else:
        composer.add_emitter("strong_standing", composer.draw_position(), strength_cps, first_s)
    return composer.build_scenario(first_s + 300)


def compose_showers(composer: Composer, index: int) -> Scenario:
    """Three showers, hours apart, without a source."""
    time_s = READY_S
    for _ in range(3):
        time_s = composer.add_shower(time_s).end_s + composer.draw_integer(9000, 12_000)
    return composer.build_scenario(time_s - 5400)
