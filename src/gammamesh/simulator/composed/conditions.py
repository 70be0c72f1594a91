"""The conditions under which a source arrives, and the disturbances that are mixed into them."""

from enum import StrEnum

from msgspec.structs import replace

from gammamesh.simulator.composed.composer import FOREVER_S, Composer
from gammamesh.simulator.composed.events import CALIBRATION_S, Emitter, FaultKind, Point
from gammamesh.simulator.composed.fields import draw_log_uniform

STARTUP_S = 900
"""A slow cell's deadline, so the time that a region may need for its first `clear`."""
PAST_STRENGTH_CPS = 20.0


class Condition(StrEnum):
    DRY = "dry"
    FIRST_SHOWER = "first_shower"
    LEARNED_SHOWER = "learned_shower"
    AFTER_SHOWER = "after_shower"
    GAP = "gap"
    GAP_IN_RAIN = "gap_in_rain"
    LATE_DATA = "late_data"
    OUTAGE = "outage"
    RESTART = "restart"
    LEADER_CHANGE = "leader_change"
    STACK = "stack"
    CONTAINER = "container"
    CANCELLED = "cancelled"
    BESIDE_HOTSPOT = "beside_hotspot"
    SICK_DETECTOR = "sick_detector"
    SUCCESSOR = "successor"
    MOVING = "moving"
    BEAMED = "beamed"
    PAST = "past"


def add_weather(composer: Composer, condition: Condition) -> int:
    """Add the showers that `condition` implies, and return the time at which sources arrive."""
    time_s = CALIBRATION_S + STARTUP_S + composer.draw_integer(0, 1800)
    has_history = condition is Condition.LEARNED_SHOWER or (
        condition in (Condition.AFTER_SHOWER, Condition.GAP_IN_RAIN) and composer.draw_boolean(0.5)
    )
    if has_history:
        time_s = composer.add_earlier_showers()
    match condition:
        case Condition.FIRST_SHOWER | Condition.LEARNED_SHOWER | Condition.GAP_IN_RAIN:
            return composer.draw_integer(time_s, composer.add_shower(time_s).end_s)
        case Condition.AFTER_SHOWER:
            return composer.add_shower(time_s).end_s + composer.draw_integer(0, 3600)
        case _:
            return time_s


def add_source(
    composer: Composer, condition: Condition, position_m: Point, time_s: int, strength_cps: float
) -> int:
    """Add a source that arrives at `time_s` with the local events of `condition`.

    Return the time from which the source is at rest and its readings have been sent.
    """
    emitter = Emitter(
        first_s=time_s,
        end_s=FOREVER_S,
        kind=condition.value,
        position_m=position_m,
        strength_cps=strength_cps,
    )
    before_s = time_s - composer.draw_duration(1, STARTUP_S)
    settled_s = time_s
    match condition:
        case Condition.GAP | Condition.GAP_IN_RAIN:
            settled_s += composer.draw_duration(60, 6300)
            composer.add_gap(position_m, before_s, settled_s)
        case Condition.LATE_DATA:
            settled_s += composer.draw_duration(30, 3000)
            composer.add_backlog(composer.draw_area(position_m), before_s, settled_s)
        case Condition.OUTAGE:
            settled_s += composer.draw_duration(15, 1800)
            composer.add_outage(position_m, before_s, settled_s)
        case Condition.RESTART | Condition.LEADER_CHANGE:
            settled_s += composer.draw_duration(1, 1200)
            composer.add_failover(position_m, settled_s, condition is Condition.RESTART)
        case Condition.STACK:
            _add_stack_near(composer, position_m, time_s + composer.draw_integer(-300, 120))
        case Condition.CONTAINER:
            composer.add_container(position_m, time_s)
        case Condition.CANCELLED:
            emitter = replace(emitter, is_cancelled=True)
        case Condition.BESIDE_HOTSPOT:
            first_s = time_s - composer.draw_item([0, composer.draw_duration(1, STARTUP_S)])
            end_s = composer.draw_item([FOREVER_S, time_s + composer.draw_integer(60, 900)])
            composer.add_hotspot(composer.draw_position_near(position_m, 200, 500), first_s, end_s)
        case Condition.SICK_DETECTOR:
            first_s = composer.draw_item([before_s, time_s + composer.draw_integer(0, 60)])
            end_s = composer.draw_item([FOREVER_S, time_s + composer.draw_integer(120, 900)])
            composer.add_fault(composer.draw_item(list(FaultKind)), position_m, first_s, end_s)
        case Condition.SUCCESSOR:
            composer.add_emitter(
                "predecessor",
                composer.draw_position_near(position_m, 100, 300),
                draw_log_uniform(composer.generator, 3.5, 50),
                time_s - STARTUP_S,
                time_s - composer.draw_item([0, composer.draw_duration(1, 600)]),
            )
        case Condition.MOVING:
            origin_m = composer.draw_position_near(position_m, 50, 250)
            emitter = replace(emitter, origin_m=origin_m, travel_s=composer.draw_duration(30, 900))
            settled_s = emitter.rest_s
        case Condition.BEAMED:
            emitter = replace(emitter, beam_gain=draw_log_uniform(composer.generator, 2, 10))
        case Condition.PAST:
            end_s = time_s + composer.draw_integer(200, 600)
            emitter = replace(emitter, end_s=end_s, strength_cps=PAST_STRENGTH_CPS)
            settled_s = end_s + composer.draw_duration(10, 3000)
            composer.add_backlog(composer.list_columns(position_m, 250), before_s, settled_s)
            if composer.draw_boolean(0.5):
                composer.add_failover(position_m, composer.draw_integer(end_s, settled_s), True)
        case _:
            pass
    composer.events.append(emitter)
    return settled_s


def add_disturbances(composer: Composer, position_m: Point, time_s: int) -> None:
    """Add each kind of disturbance with probability 0.1, near `position_m` and `time_s`."""

    def draw_interval() -> tuple[Point, int, int]:
        first_s = time_s + composer.draw_integer(-600, 600)
        nearby_m = composer.draw_position_near(position_m, 0, 150)
        return nearby_m, first_s, first_s + composer.draw_duration(20, 600)

    for add_event in (composer.add_gap, composer.add_congestion, composer.add_outage):
        if composer.draw_boolean(0.1):
            add_event(*draw_interval())
    if composer.draw_boolean(0.1):
        nearby_m, first_s, end_s = draw_interval()
        composer.add_backlog(composer.draw_area(nearby_m), first_s, end_s)
    if composer.draw_boolean(0.1):
        composer.add_fault(composer.draw_item(list(FaultKind)), *draw_interval())
    if composer.draw_boolean(0.1):
        _add_stack_near(composer, *draw_interval()[:2])
    if composer.draw_boolean(0.1):
        composer.add_shower(draw_interval()[1])
    if composer.draw_boolean(0.1):
        composer.add_failover(position_m, draw_interval()[2], composer.draw_boolean(0.5))


def _add_stack_near(composer: Composer, position_m: Point, time_s: int) -> None:
    """Add a stack that arrives at `time_s`, or one from before the calibration that leaves then."""
    first_s, end_s = composer.draw_item([(time_s, FOREVER_S), (-FOREVER_S, time_s)])
    composer.add_stack(composer.draw_position_near(position_m, 5, 40), first_s, end_s)
