"""Routes of patients who walk, and of cargo that drives in, parks and leaves."""

import math
from collections.abc import Callable
from typing import NamedTuple

from gammamesh.simulator.composed.composer import Composer
from gammamesh.simulator.composed.events import Point, Traveler

Waypoint = tuple[int, float, float]

MAX_TURN_RAD = 1.75
MAX_LEG_S = 60
TURN_ATTEMPT_COUNT = 30
STOP_RANGE_S = (10, 30)
SHIELDING_RATIO_RANGE = (1.3, 2.0)
MAX_SCATTER_SD = 0.18


class Gait(NamedTuple):
    """A leg lasts `mean_leg_s` on average, and a stop follows it with `stop_probability`."""

    kind: str
    speed_range_m_s: tuple[float, float]
    mean_leg_s: float
    stop_probability: float


WALKING = Gait("patient", (0.9, 1.6), 35, 0.5)
DRIVING = Gait("cargo", (3, 7), 25, 0)


def draw_traveler(
    composer: Composer,
    gait: Gait,
    strength_cps: float,
    position_m: Point,
    times_s: tuple[int, int, int, int],
    is_allowed: Callable[[Point], bool],
) -> Traveler:
    """Return a traveler whose turning points satisfy `is_allowed`, unless it is enclosed.

    `times_s` are those at which it appears, reaches `position_m`, leaves it, and vanishes.
    """
    uniform = composer.generator.uniform
    first_s, arrival_s, departure_s, end_s = times_s
    speed_m_s, heading = uniform(*gait.speed_range_m_s), uniform(0, 2 * math.pi)

    def draw_route(heading: float, duration_s: int) -> list[Waypoint]:
        """Return the waypoints after `position_m`, with times that count from 0."""
        route: list[Waypoint] = []
        time_s, (x_m, y_m) = 0, position_m
        while time_s < duration_s:
            for attempt in range(TURN_ATTEMPT_COUNT):
                # Later attempts turn further, so that a route leaves a dead end.
                turn = uniform(-1, 1) * (MAX_TURN_RAD * bool(route) + attempt / 4)
                leg_s = min(math.ceil(composer.generator.exponential(gait.mean_leg_s)), MAX_LEG_S)
                leg_s = min(leg_s, duration_s - time_s)
                next_x_m = x_m + speed_m_s * leg_s * math.cos(heading + turn)
                next_y_m = y_m + speed_m_s * leg_s * math.sin(heading + turn)
                if is_allowed((next_x_m, next_y_m)):
                    break
            time_s, x_m, y_m, heading = time_s + leg_s, next_x_m, next_y_m, heading + turn
            route.append((time_s, x_m, y_m))
            if time_s < duration_s and composer.draw_boolean(gait.stop_probability):
                time_s = min(time_s + composer.draw_integer(*STOP_RANGE_S), duration_s)
                route.append((time_s, x_m, y_m))
        return route

    approach = draw_route(heading + math.pi, arrival_s - first_s)
    waypoints = [(arrival_s - time_s, x_m, y_m) for time_s, x_m, y_m in reversed(approach)]
    waypoints += [(time_s, *position_m) for time_s in sorted({arrival_s, departure_s})]
    waypoints += [(departure_s + t, x, y) for t, x, y in draw_route(heading, end_s - departure_s)]
    return Traveler(
        first_s=first_s,
        end_s=end_s,
        kind=gait.kind,
        position_m=position_m,
        strength_cps=strength_cps,
        travel_s=end_s - first_s,
        scatter_sd=uniform(0, MAX_SCATTER_SD),
        is_neighbor=True,
        waypoints=tuple(waypoints),
        shielding_ratio=uniform(*SHIELDING_RATIO_RANGE),
    )
